//! Stacks that grow down, to the very page that an instruction or a call touches.
//!
//! A handler reaches the caller's memory without the list of mappings. So before each attempt the room
//! below each stack is lent to `UserMemory`, which maps what it touches there, and afterwards the list
//! catches up.

use core::ops::Range;

use linux_raw_sys::general::{RLIMIT_AS, RLIMIT_STACK};
use tidelock_protocol::layout::PAGE_BYTES;

use super::map::{admit, install, unmap};
use super::mapping::{Mapping, VmFlags};
use super::{AddressSpace, page_down, page_up};
use crate::prelude::*;
use crate::task::Limits;
use crate::user::StackRoom;

/// A stack stops this far from the mapping below it, unless that is inaccessible or a stack too.
const STACK_GAP_BYTES: u64 = 256 * PAGE_BYTES;
/// Even with no limit: beyond this it is runaway recursion, which should crash and not hog.
const MAX_STACK_BYTES: u64 = 1 << 30;
/// What Linux maps below a new program's arguments.
pub(super) const MIN_STACK_BYTES: u64 = 128 << 10;

/// The free pages into which the stack that starts at `start` may grow, and its mapping.
fn room_below<'a>(
    space: &'a AddressSpace,
    limits: &Limits,
    start: u64,
) -> Option<(Range<u64>, &'a Mapping)> {
    let is_stack = |mapping: &Mapping| mapping.vm_flags.contains(VmFlags::GROWS_DOWN);
    let (stack, mapping) = space.at(start).filter(|(_, mapping)| is_stack(mapping))?;
    let gap = space.gap_at(start - 1)?;
    let keeps_distance =
        space.at(gap.start - 1).is_some_and(|(_, it)| !it.protection.is_empty() && !is_stack(it));
    let spare_bytes = limits.current(RLIMIT_AS).saturating_sub(space.mapped_bytes());
    let lowest = (stack.end.saturating_sub(limits.current(RLIMIT_STACK).min(MAX_STACK_BYTES)))
        .max(start.saturating_sub(spare_bytes))
        .max(gap.start + if keeps_distance { STACK_GAP_BYTES } else { 0 });
    Some((page_up(lowest)..start, mapping))
}

/// An instruction has touched `page`, which is free.
pub(super) fn grow_stack(kernel: &mut Kernel, page: u64) -> Option<()> {
    let limits = kernel.process().limits.clone();
    let space = kernel.spaces.memory_here();
    let (room, mapping) = room_below(space, &limits, space.gap_at(page)?.end)?;
    let (pages, mapping) = room.contains(&page).then(|| (page..room.end, mapping.clone()))?;
    admit(kernel, pages.clone(), &mapping).ok()?;
    install(kernel, pages, mapping);
    Some(())
}

impl Kernel {
    /// Has the caller's stacks grow to whatever `attempt` touches. Uses may nest.
    #[inline]
    pub(crate) fn growing_stacks<T>(&mut self, attempt: impl FnOnce(&mut Self) -> T) -> T {
        let is_nested = self.user.has_growing_stack().then(|| lend_rooms(self));
        let result = attempt(self);
        match is_nested {
            Some(true) => drop(lend_rooms(self)),
            Some(false) => drop(recall_rooms(self)),
            None => {}
        }
        result
    }
}

/// Returns whether any were lent already.
#[cold]
fn lend_rooms(kernel: &mut Kernel) -> bool {
    let were_lent = recall_rooms(kernel);
    let limits = kernel.process().limits.clone();
    let space = &*kernel.spaces.memory_here();
    let rooms = space.stack_starts().filter_map(|start| room_below(space, &limits, start));
    kernel.user.lend_stack_rooms(
        rooms.map(|(pages, it)| StackRoom::new(pages, it.real_protection(kernel.platform))),
    );
    were_lent
}

/// Lists what stacks have grown by, and returns whether any room was lent. A call that both touches
/// memory and changes mappings does this in between.
pub(super) fn recall_rooms(kernel: &mut Kernel) -> bool {
    let (rooms, space) = (kernel.user.recall_stack_rooms(), kernel.spaces.memory_here());
    for pages in rooms.iter().map(StackRoom::used).filter(|pages| !pages.is_empty()) {
        let mapping = space.at(pages.end).expect("the stack is still there").1.clone();
        space.set(pages, mapping);
    }
    !rooms.is_empty()
}

/// `pid` has a new limit on its stack. The main stack is mapped ahead of its use, so what lies beyond the
/// limit is taken back, up to the lowest page that holds anything.
pub fn obey_stack_limit(kernel: &mut Kernel, pid: Pid) {
    let process = kernel.process_of(pid);
    let (limit, threads) = (process.limits.current(RLIMIT_STACK), process.threads.clone());
    let Some(context) = threads.into_iter().find_map(|tid| kernel.scheduler.get(tid)) else {
        return;
    };
    kernel.user.note_stack(true);
    kernel.spaces.do_in(context.space(), move |kernel| {
        let space = kernel.spaces.memory_here();
        let is_main = |(_, it): &(_, &Mapping)| it.vm_flags.contains(VmFlags::MAIN_STACK);
        let Some((stack, _)) = space.at(space.stack_start).filter(is_main) else { return };
        let lowest = page_down(space.stack_start - MIN_STACK_BYTES);
        let excess = stack.start..page_up(stack.end.saturating_sub(limit)).min(lowest);
        let mut bytes = [0; PAGE_BYTES as usize];
        let is_blank = |&page: &u64| {
            kernel.platform.read(page, &mut bytes).is_ok() && bytes == [0; PAGE_BYTES as usize]
        };
        let blank = excess.clone().step_by(PAGE_BYTES as usize).take_while(is_blank).count() as u64;
        unmap(kernel, excess.start..excess.start + blank * PAGE_BYTES);
    });
}
