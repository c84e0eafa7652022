//! Makes every real call that names memory act as if no page were parked. [`linux::call`] sends them all
//! here, so the rest of the shim needn't know.

use core::ops::Range;

use linux_raw_sys::general::{MADV_DONTNEED, PROT_NONE};
use syscalls::{Errno, Sysno};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::parking::State;

use super::list::{self, List};
use super::{shared_heap, stores, unvisited, visit, wait_for_room};
use crate::{bytes, linux};

#[inline(always)]
pub fn names_memory(number: Sysno) -> bool {
    use Sysno::*;
    matches!(number, mmap | munmap | mprotect | madvise | mremap | pread64 | pwrite64 | clone)
}

/// # Safety
/// As for [`linux::call`].
#[inline(always)]
pub unsafe fn call(number: Sysno, arguments: &[usize]) -> Result<usize, Errno> {
    if matches!(number, Sysno::mmap | Sysno::mprotect | Sysno::clone) {
        wait_for_room();
    }
    // SAFETY: the caller answers for the call.
    let make = || unsafe { linux::direct(number, arguments) };
    unvisited(|| match number {
        Sysno::clone => fork(&make),
        _ if List::own().entries().is_empty() && !shared_heap::was_parked() => make(),
        _ => among_parked_pages(number, arguments, &make),
    })
}

type Call<'a> = dyn Fn() -> Result<usize, Errno> + 'a;

/// The child counts as a holder of the list before it exists, so the engine never finds the list unheld.
fn fork(make: &Call) -> Result<usize, Errno> {
    visit::count_holder(1);
    stores::past().update(|past| stores::Past { has_forked: true, ..past });
    let pid = make()?;
    if pid == 0 {
        shared_heap::let_go();
    }
    Ok(pid)
}

#[inline(never)]
fn among_parked_pages(number: Sysno, arguments: &[usize], make: &Call) -> Result<usize, Errno> {
    let result = adapt(number, arguments, make);
    // To other advice than that, `ENOMEM` only means that the range has holes.
    if result != Err(Errno::ENOMEM) || number == Sysno::madvise && !discards(arguments) {
        return result;
    }
    // The guest needs the real mappings that parked pages take up.
    for list in [Some(List::own()), shared_heap::list()].into_iter().flatten() {
        list.runs(0..u64::MAX).try_for_each(|run| list::bring_back(run).map(drop))?;
    }
    adapt(number, arguments, make)
}

fn discards(arguments: &[usize]) -> bool {
    arguments[2] == MADV_DONTNEED as usize
}

fn adapt(number: Sysno, arguments: &[usize], make: &Call) -> Result<usize, Errno> {
    let range = |start: usize, bytes: usize| {
        arguments[start] as u64..arguments[start].saturating_add(arguments[bytes]) as u64
    };
    let (list, pages) = (List::own(), range(0, 1));
    match number {
        Sysno::mmap | Sysno::munmap => make().inspect(|_| forget(pages)),
        Sysno::mprotect => protect(pages, arguments[2] as u32),
        Sysno::madvise if discards(arguments) => {
            for run in list.runs(pages) {
                list::restore_protections(run, PROT_NONE)?;
                list::set_state(run, State::Dropped);
            }
            make()
        }
        Sysno::mremap => {
            list.runs(pages).try_for_each(|run| list::bring_back(run).map(drop))?;
            make().inspect(|_| forget(range(4, 2)))
        }
        Sysno::pread64 | Sysno::pwrite64 => {
            touch(range(1, 2));
            make()
        }
        _ => make(),
    }
}

/// Whatever was mapped at `pages` is gone.
pub fn forget(pages: Range<u64>) {
    unvisited(|| List::own().runs(pages).for_each(|run| list::set_state(run, State::Dropped)));
}

/// Parked pages stay parked, and get the protection when they come back.
fn protect(pages: Range<u64>, protection: u32) -> Result<usize, Errno> {
    let mut start = pages.start;
    for run in List::own().runs(pages.clone()) {
        list::protect(start..list::pages_of(run).start, protection)?;
        start = list::pages_of(run).end;
        for entry in run {
            entry.update(|page| page.with_protection(protection));
        }
    }
    list::protect(start..pages.end.max(start), protection)
}

/// Linux would answer `EFAULT` for a parked page, where a load brings it back.
fn touch(buffer: Range<u64>) {
    let first_page = buffer.start - buffer.start % PAGE_BYTES;
    for page in (first_page..buffer.end).step_by(PAGE_BYTES as usize) {
        // SAFETY: it writes only that byte, and survives a bad address.
        if unsafe { bytes::guest_copy(&mut 0, page as *const u8, 1) }.is_null() {
            return;
        }
    }
}
