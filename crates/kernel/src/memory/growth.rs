//! Stacks that grow down, to the very page that an instruction or a call touches.
//!
//! A handler reaches the caller's memory without the list of mappings. So before each attempt the room
//! below each stack is lent to `UserMemory`, which maps what it touches there, and afterwards the list
//! catches up. The rooms are found anew only for another process, or after a change of mappings or limits.

use core::ops::Range;

use linux_raw_sys::general::{CAP_IPC_LOCK, RLIMIT_AS, RLIMIT_MEMLOCK, RLIMIT_STACK};
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use super::map::{admit, install};
use super::mapping::{Mapping, VmFlags};
use super::{AddressSpace, HOST_BYTES, page_up};
use crate::prelude::*;
use crate::task::Process;
use crate::user::StackRoom;

/// A stack stops this far from the mapping below it, unless that is inaccessible or a stack too.
pub(super) const STACK_GAP_BYTES: u64 = 256 * PAGE_BYTES;
/// What Linux maps below a new program's arguments, if the limit allows.
pub(super) const MIN_STACK_BYTES: u64 = 128 << 10;

/// The caller's limits on its stack, its address space and its locked memory.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Limits {
    stack_bytes: u64,
    space_bytes: u64,
    locked_bytes: u64,
}

impl Limits {
    fn of_caller(kernel: &mut Kernel) -> Self {
        let limits = Self::of(kernel.process());
        match kernel.credentials().can(CAP_IPC_LOCK) {
            true => Self { locked_bytes: u64::MAX, ..limits },
            false => limits,
        }
    }

    fn of(process: &Process) -> Self {
        let [stack_bytes, space_bytes, locked_bytes] =
            [RLIMIT_STACK, RLIMIT_AS, RLIMIT_MEMLOCK].map(|it| process.limits.current(it));
        Self { stack_bytes, space_bytes, locked_bytes }
    }
}

/// The free pages into which the stack that starts at `start` may grow, and its mapping.
fn room_below(space: &AddressSpace, limits: Limits, start: u64) -> Option<(Range<u64>, &Mapping)> {
    let is_stack = |mapping: &Mapping| mapping.vm_flags.contains(VmFlags::GROWS_DOWN);
    let (stack, mapping) = space.at(start).filter(|(_, mapping)| is_stack(mapping))?;
    let gap = space.gap_at(start - 1)?;
    let keeps_distance =
        space.at(gap.start - 1).is_some_and(|(_, it)| !it.protection.is_empty() && !is_stack(it));
    let mut spare_bytes = limits.space_bytes.saturating_sub(space.mapped_bytes());
    let is_locked = |mapping: &Mapping| mapping.vm_flags.contains(VmFlags::LOCKED);
    if is_locked(mapping) {
        let locked_bytes = space.bytes_where(0..USER_END, is_locked);
        spare_bytes = spare_bytes.min(limits.locked_bytes.saturating_sub(locked_bytes));
    }
    let lowest = (stack.end.saturating_sub(limits.stack_bytes))
        .max(start.saturating_sub(spare_bytes))
        .max(gap.start + if keeps_distance { STACK_GAP_BYTES } else { 0 });
    Some((page_up(lowest)..start, mapping))
}

/// An instruction has touched `page`, which is free.
pub(super) fn grow_stack(kernel: &mut Kernel, page: u64) -> Option<()> {
    let limits = Limits::of_caller(kernel);
    let space = kernel.spaces.memory_here();
    let (room, mapping) = room_below(space, limits, space.gap_at(page)?.end)?;
    let (pages, mapping) = room.contains(&page).then(|| (page..room.end, mapping.clone()))?;
    if space.at(pages.end)?.0.end - page > HOST_BYTES {
        let gibibytes = HOST_BYTES >> 30;
        kernel.stop("OutOfMemory", &format!("a stack has outgrown its host's {gibibytes} GiB"));
    }
    admit(kernel, pages.clone(), &mapping).ok()?;
    install(kernel, pages, mapping);
    Some(())
}

impl Kernel {
    /// Whether a stack would grow to the free `address`, where the process would then find zeros.
    pub(crate) fn is_room_of_stack(&self, space: SpaceId, pid: Pid, address: u64) -> bool {
        let (space, limits) = (self.spaces.memory(space), self.tasks.process(pid).map(Limits::of));
        let room = || room_below(space, limits?, space.gap_at(address)?.end);
        room().is_some_and(|(pages, _)| pages.contains(&address))
    }

    /// Has the caller's stacks grow to whatever `attempt` touches. Uses may nest.
    #[inline]
    pub(crate) fn growing_stacks<T>(&mut self, attempt: impl FnOnce(&mut Self) -> T) -> T {
        let is_nested = lend_rooms(self);
        let result = attempt(self);
        if is_nested {
            lend_rooms(self);
        } else {
            recall_rooms(self);
        }
        result
    }
}

/// Returns whether they were lent already.
#[inline(always)]
fn lend_rooms(kernel: &mut Kernel) -> bool {
    let were_lent = recall_rooms(kernel);
    if Some((kernel.pid(), kernel.spaces.here())) != kernel.user.stack_rooms().owner
        || kernel.spaces.memory_here().stack_rooms.is_none()
    {
        find_rooms(kernel);
    }
    kernel.user.stack_rooms().is_lent.set(true);
    were_lent
}

#[inline(never)]
fn find_rooms(kernel: &mut Kernel) {
    let (owner, limits) = ((kernel.pid(), kernel.spaces.here()), Limits::of_caller(kernel));
    // Whether a limit on locked memory holds depends on the thread, and not only on its process.
    let is_for_all_threads = Limits::of(kernel.process()).locked_bytes == u64::MAX;
    let space = kernel.spaces.memory_here();
    if space.stack_rooms.as_ref().is_none_or(|(found_under, _)| *found_under != limits) {
        let rooms = space.stack_starts().filter_map(|start| room_below(space, limits, start));
        let rooms = rooms
            .map(|(pages, stack)| StackRoom::new(pages, stack.real_protection(kernel.platform)));
        space.stack_rooms = Some((limits, rooms.collect()));
    }
    space.stack_rooms.iter().for_each(|(_, rooms)| kernel.user.stack_rooms().replace(rooms));
    kernel.user.stack_rooms().owner = is_for_all_threads.then_some(owner);
}

/// Lists what stacks have grown by, and returns whether the rooms were lent. A call that both touches
/// memory and changes mappings does this in between.
#[inline(always)]
pub(super) fn recall_rooms(kernel: &mut Kernel) -> bool {
    let were_lent = kernel.user.stack_rooms().is_lent.take();
    if kernel.user.stack_rooms().has_grown() {
        list_growth(kernel);
    }
    were_lent
}

#[cold]
#[inline(never)]
fn list_growth(kernel: &mut Kernel) {
    for pages in kernel.user.stack_rooms().take_growth() {
        let space = kernel.spaces.memory_here();
        let mapping = space.at(pages.end).expect("the stack is still there").1.clone();
        space.set(pages, mapping);
    }
}
