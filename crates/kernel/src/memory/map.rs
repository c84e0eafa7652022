//! Making, removing and protecting mappings: the list and the real process change together.

use core::ops::Range;

use linux_raw_sys::general::{CAP_IPC_LOCK, RLIMIT_AS, RLIMIT_DATA, RLIMIT_MEMLOCK};
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use super::mapping::{CodeVariant, Mapping, VmFlags};
use super::space::{GUEST_RANGES, LOWEST_ADDRESS, is_guests};
use super::{AddressSpace, HOST_BYTES, code, growth, page_down, page_up};
use crate::platform::Protection;
use crate::prelude::*;
use crate::sysctl::Limit;
use crate::task::Limits;

/// Where `MAP_32BIT` puts things.
const LOW_RANGE: Range<u64> = 1 << 30..1 << 31;

#[derive(Clone, Copy)]
pub enum Placement {
    /// At this address if it is free and not zero, and else wherever there is room.
    Near(u64),
    /// The same, below 2 GiB.
    Low(u64),
    /// At this address, if it is free.
    Exactly(u64),
    /// At this address, in place of whatever is there.
    Over(u64),
}

/// Maps `bytes`, a whole number of pages, with `mapping` as it would be at address zero.
pub fn map(
    kernel: &mut Kernel,
    placement: Placement,
    bytes: u64,
    mut mapping: Mapping,
) -> Result<u64> {
    growth::recall_rooms(kernel);
    let space = kernel.spaces.memory_here();
    mapping.vm_flags |= space.future_vm_flags;
    if let Placement::Over(start) = placement
        && let Some(parts) = around_the_shim(start..start.saturating_add(bytes), &mapping)
    {
        for part in parts {
            map(kernel, Placement::Over(part.start), part.end - part.start, mapping.clone())?;
        }
        return Ok(start);
    }
    let address = place(kernel.spaces.memory_here(), placement, code::room_below(&mapping), bytes)?;
    let pages = address..address + bytes;
    admit(kernel, pages.clone(), &mapping)?;
    kernel.spaces.memory_here().break_pins(&pages);
    install(kernel, pages, mapping.moved_by(address));
    code::heed_shared_stores(kernel, address);
    Ok(address)
}

/// Fails as [`map`] would for want of room or by a limit.
pub fn require_room(
    kernel: &mut Kernel,
    placement: Placement,
    bytes: u64,
    mapping: &Mapping,
) -> Result<(), Errno> {
    let address = place(kernel.spaces.memory_here(), placement, 0, bytes)?;
    admit(kernel, address..address + bytes, mapping)
}

/// A sanitizer maps all the addresses that it doesn't use as inaccessible. Such a mapping may span
/// the shim, where nothing else can be mapped anyway, so it is split into the parts on either side.
fn around_the_shim(pages: Range<u64>, mapping: &Mapping) -> Option<[Range<u64>; 2]> {
    let is_fence = mapping.protection.is_empty() && mapping.source().is_none();
    let parts = [pages.start..GUEST_RANGES[0].end, GUEST_RANGES[1].start..pages.end];
    (is_fence && parts.iter().all(|part| !part.is_empty() && is_guests(part))).then_some(parts)
}

pub(super) fn place(
    space: &AddressSpace,
    placement: Placement,
    room_below: u64,
    bytes: u64,
) -> Result<u64, Errno> {
    let pages_at = |address: u64| address..address.saturating_add(bytes);
    let (hint, bounds) = match placement {
        Placement::Near(hint) => (hint, 0..space.ceiling),
        Placement::Low(hint) => {
            (if pages_at(hint).end <= LOW_RANGE.end { hint } else { 0 }, LOW_RANGE)
        }
        Placement::Exactly(address) | Placement::Over(address) => {
            let pages = pages_at(address);
            return match placement {
                _ if pages.end > USER_END => Err(Errno::ENOMEM),
                _ if address % PAGE_BYTES != 0 => Err(Errno::EINVAL),
                _ if address < LOWEST_ADDRESS => Err(Errno::EPERM),
                _ if !is_guests(&pages) => Err(Errno::ENOMEM),
                Placement::Exactly(_)
                    if !space.within(pages).all(|it| code::is_trampolines(it.1)) =>
                {
                    Err(Errno::EEXIST)
                }
                _ => Ok(address),
            };
        }
    };
    let wanted = page_down(hint).max(LOWEST_ADDRESS);
    if hint >= PAGE_BYTES && space.has_room_at(&pages_at(wanted)) {
        return Ok(wanted);
    }
    space.highest_room(bounds, room_below, bytes, PAGE_BYTES).ok_or(Errno::ENOMEM)
}

/// Decides whether the process may have `mapping` at `pages`.
///
/// How much memory it has really touched depends on the machine, so the limit is on what it could
/// touch. Linux refuses a single request for more than all memory, and has the OOM killer deal with
/// many smaller ones. In that case we stop the run, before the real machine runs out.
pub(super) fn admit(
    kernel: &mut Kernel,
    pages: Range<u64>,
    mapping: &Mapping,
) -> Result<(), Errno> {
    let bytes = pages.end - pages.start;
    let space = kernel.spaces.memory_here();
    let (replaced_mapped, replaced_committed) = space.usage(pages.clone());
    let mapped = space.mapped_bytes() - replaced_mapped + bytes;
    let committed = space.committed_bytes() - replaced_committed + bytes;
    let commits_more = mapping.is_committed() && bytes > replaced_committed;
    if space.mapping_count() as u64 > kernel.sysctl.get(Limit::MaxMapCount) {
        return Err(Errno::ENOMEM);
    }
    if bytes > replaced_mapped && mapping.vm_flags.contains(VmFlags::LOCKED) {
        may_lock(kernel, pages, bytes)
            .map_err(|errno| if errno == Errno::ENOMEM { Errno::EAGAIN } else { errno })?;
    }
    let limits = &kernel.process().limits;
    if bytes > replaced_mapped && mapped > limits.current(RLIMIT_AS) {
        return Err(Errno::ENOMEM);
    }
    if commits_more && (bytes > HOST_BYTES || committed > limits.current(RLIMIT_DATA)) {
        return Err(Errno::ENOMEM);
    }
    if commits_more {
        super::measure_host(kernel, bytes - replaced_committed);
        kernel.on_memory_growth(committed);
    }
    if commits_more && committed > HOST_BYTES && kernel.process().is_alive() {
        let gibibytes = HOST_BYTES >> 30;
        kernel.stop(
            "OutOfMemory",
            &format!("the process has allocated more than its host's {gibibytes} GiB"),
        );
        return Err(Errno::ENOMEM);
    }
    Ok(())
}

/// Decides whether the process may lock `bytes` within `pages`, besides what it has locked elsewhere.
pub fn may_lock(kernel: &mut Kernel, pages: Range<u64>, bytes: u64) -> Result<(), Errno> {
    let limit = kernel.process().limits.current(RLIMIT_MEMLOCK);
    if limit == Limits::UNLIMITED || kernel.credentials().can(CAP_IPC_LOCK) {
        return Ok(());
    }
    let space = kernel.spaces.memory_here();
    let locked = |pages| space.bytes_where(pages, |it| it.vm_flags.contains(VmFlags::LOCKED));
    let elsewhere = locked(0..USER_END) - if pages.is_empty() { 0 } else { locked(pages) };
    match limit {
        0 => Err(Errno::EPERM),
        _ if elsewhere.saturating_add(bytes) > limit => Err(Errno::ENOMEM),
        _ => Ok(()),
    }
}

/// Puts `mapping`, which is already shifted to suit, at `pages`, with no checks.
pub(super) fn install(kernel: &mut Kernel, pages: Range<u64>, mut mapping: Mapping) {
    code::choose_code_variant(kernel, &pages, &mut mapping);
    let space = kernel.spaces.memory_here();
    let old = space.at(pages.start).filter(|(range, _)| pages.end <= range.end);
    if !old.is_some_and(|(_, old)| mapping.is_realised_by(old)) {
        mapping.realise(kernel.platform, pages.clone());
    }
    let bereft = code::served_from(space, pages.clone());
    space.set(pages, mapping);
    code::drop_detours_of(kernel, &bereft);
}

/// Any range will do: what isn't the guest's is left alone.
pub fn unmap(kernel: &mut Kernel, pages: Range<u64>) {
    let pages = code::with_trampolines(kernel.spaces.memory_here(), pages);
    for allowed in GUEST_RANGES {
        let part = pages.start.max(allowed.start)..pages.end.min(allowed.end);
        if !part.is_empty() {
            super::residency::look_before_discard(kernel, &part);
            kernel.platform.unmap(part.clone());
            kernel.spaces.memory_here().merged.forget(part.clone());
            let bereft = code::served_from(kernel.spaces.memory_here(), part.clone());
            kernel.spaces.memory_here().clear(part);
            code::drop_detours_of(kernel, &bereft);
        }
    }
}

/// As on Linux, the pages before a hole or a refusal do change.
pub fn protect(
    kernel: &mut Kernel,
    pages: Range<u64>,
    protection: Protection,
) -> Result<(), Errno> {
    if protection.contains(Protection::WRITE) {
        super::follow::will_be_writable(kernel, pages.clone())?;
        code::drop_detours_around(kernel, pages.clone());
    }
    let space = kernel.spaces.memory_here();
    let mapped = space.mapped_prefix(pages.clone());
    for (part, old) in space.pieces(mapped.clone()) {
        if protection.contains(Protection::WRITE) && old.vm_flags.contains(VmFlags::NEVER_WRITABLE)
        {
            return Err(Errno::EACCES);
        }
        if old.protection == protection {
            continue;
        }
        let is_unchanged = !old.vm_flags.contains(VmFlags::WAS_WRITABLE);
        // Once it may hold the program's own stores, it is too late to leave a copy of the file.
        let leaves_copy =
            protection.contains(Protection::WRITE) && code::without_copy(&old).is_some();
        let mut new = old.with_protection(protection);
        if leaves_copy && let Some(view) = &mut new.view {
            view.code_variant = CodeVariant::Original;
        }
        admit(kernel, part.clone(), &new)?;
        if leaves_copy || is_unchanged && code::needs_patches(kernel.spaces.memory_here(), &new) {
            install(kernel, part.clone(), new);
            code::heed_shared_stores(kernel, part.start);
        } else {
            new.realise_protection(kernel.platform, part.clone());
            kernel.spaces.memory_here().set(part, new);
        }
    }
    if mapped == pages { Ok(()) } else { Err(Errno::ENOMEM) }
}

/// Returns the break, which stays where it was if it can't move.
pub fn move_break(kernel: &mut Kernel, wanted: u64) -> u64 {
    let space = kernel.spaces.memory_here();
    let heap = space.heap.clone();
    let (old_end, new_end) = (page_up(heap.end), page_up(wanted));
    if wanted < heap.start {
        return heap.end;
    }
    if new_end > old_end {
        let keeps_its_distance = space.is_free(&(old_end..new_end.saturating_add(PAGE_BYTES)));
        let zeros = Mapping::zeros(Protection::READ | Protection::WRITE, VmFlags::HEAP);
        if !keeps_its_distance
            || map(kernel, Placement::Over(old_end), new_end - old_end, zeros).is_err()
        {
            return heap.end;
        }
    }
    unmap(kernel, new_end..old_end);
    kernel.spaces.memory_here().heap.end = wanted;
    wanted
}
