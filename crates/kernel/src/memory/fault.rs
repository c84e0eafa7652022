//! Page faults, as Linux would see them. The real process differs from our list in two ways: its
//! stacks don't grow, and its pages past the end of a file are merely inaccessible.

use core::ops::Range;

use linux_raw_sys::general::{
    BUS_ADRERR, RLIMIT_STACK, SEGV_ACCERR, SEGV_MAPERR, SIGBUS, SIGSEGV, UIO_MAXIOV,
};
use tidelock_protocol::call::{Kind, Pointee};
use tidelock_protocol::layout::PAGE_BYTES;

use super::map::{admit, install};
use super::mapping::{Mapping, VmFlags};
use super::{page_down, page_up};
use crate::platform::{Exception, Protection};
use crate::prelude::*;
use crate::user::IoVec;

/// A stack stops this far from the mapping below it.
const STACK_GAP_BYTES: u64 = 256 * PAGE_BYTES;
/// Even with no limit: beyond this it is runaway recursion, which should crash and not hog.
const MAX_STACK_BYTES: u64 = 1 << 30;

pub enum Fault {
    /// The instruction will work now.
    Resolved,
    Signal(Exception),
}

pub fn examine_fault(kernel: &mut Kernel, exception: Exception) -> Fault {
    if exception.trap_number != Exception::PAGE_FAULT {
        return Fault::Signal(exception);
    }
    let access = match exception.error_code {
        code if code & Exception::WRITE != 0 => Protection::WRITE,
        code if code & Exception::FETCH != 0 => Protection::EXECUTE,
        _ => Protection::READ,
    };
    let (signal, code) = match kernel.spaces.memory_here().at(exception.address) {
        Some((pages, mapping))
            if mapping.protection.in_effect().contains(access)
                && exception.address >= mapping.end_of_source(pages) =>
        {
            (SIGBUS, BUS_ADRERR)
        }
        Some(_) => (SIGSEGV, SEGV_ACCERR),
        None => match grow_stack(kernel, page_down(exception.address)) {
            Some(()) => return Fault::Resolved,
            None => (SIGSEGV, SEGV_MAPERR),
        },
    };
    Fault::Signal(Exception { signal: signal as i32, code: code as i32, ..exception })
}

/// Linux grows a stack when a call touches what lies below it. A call of ours can't go on after such a
/// fault, so stacks are grown beforehand, to the buffers that its `arguments` name.
#[cold]
pub fn grow_stacks_to_buffers(kernel: &mut Kernel, kinds: &[Kind], arguments: &[u64; 6]) {
    for (kind, pair) in kinds.iter().zip(arguments.windows(2)) {
        let (address, length) = (pair[0], pair[1]);
        let mut buffers = Vec::new();
        match kind {
            Kind::To(Pointee::Data) => buffers.push(IoVec { base: address, length }),
            Kind::To(Pointee::IoVecs) if length <= UIO_MAXIOV.into() => {
                buffers.resize(length as usize, IoVec::new_zeroed());
                // If they can't be read, the call fails by itself.
                let _ = kernel.user.overhear(address, buffers.as_mut_slice().as_mut_bytes());
            }
            _ => {}
        }
        for buffer in buffers.iter().filter(|buffer| buffer.length > 0) {
            grow_stack(kernel, page_down(buffer.base));
        }
    }
}

/// Whether the present call has failed at an address to which Linux would have grown a stack.
#[cold]
pub fn has_missed_stack(kernel: &mut Kernel) -> bool {
    kernel.user.take_bad_address().is_some_and(|it| stack_growth(kernel, page_down(it)).is_some())
}

fn grow_stack(kernel: &mut Kernel, page: u64) -> Option<()> {
    let (pages, mapping) = stack_growth(kernel, page)?;
    admit(kernel, pages.clone(), &mapping).ok()?;
    install(kernel, pages, mapping);
    Some(())
}

/// What to add to a stack so that it covers `page`, if one may grow so far.
fn stack_growth(kernel: &mut Kernel, page: u64) -> Option<(Range<u64>, Mapping)> {
    let limit = kernel.process().limits.current(RLIMIT_STACK).min(MAX_STACK_BYTES);
    let space = kernel.spaces.memory_here();
    let gap = space.gap_at(page)?.clone();
    let (stack, mapping) =
        space.at(gap.end).filter(|(_, above)| above.vm_flags.contains(VmFlags::GROWS_DOWN))?;
    let lowest = page_up(stack.end.saturating_sub(limit)).max(gap.start + STACK_GAP_BYTES);
    if page < lowest {
        return None;
    }
    // Some pages ahead, so that a call finds a buffer that the program hasn't touched yet.
    Some(((page - STACK_GAP_BYTES).max(lowest)..gap.end, mapping.clone()))
}
