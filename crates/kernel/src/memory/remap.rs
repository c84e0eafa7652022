//! `mremap`: resizing and moving part of one mapping.

use core::ops::Range;

use super::map::{Placement, admit, install, place, unmap};
use super::mapping::{CodeVariant, Mapping, VmFlags};
use crate::prelude::*;

#[derive(Clone, Copy)]
pub enum Destination {
    InPlace,
    /// In place if there is room.
    Anywhere,
    Elsewhere {
        placement: Placement,
        /// The old pages stay mapped, without their contents.
        keeps_old: bool,
    },
}

/// An empty `old` asks for a second view of shared memory.
pub fn remap(
    kernel: &mut Kernel,
    old: Range<u64>,
    new_bytes: u64,
    destination: Destination,
) -> SyscallResult {
    let space = kernel.spaces.memory_here();
    let (whole, mapping) = space.at(old.start).ok_or(Errno::EFAULT)?;
    let (whole_end, mapping) = (whole.end, mapping.clone());
    let wanted_end = old.start.saturating_add(new_bytes);
    let kept = old.start..old.end.min(wanted_end);
    let may_stay = !matches!(destination, Destination::Elsewhere { .. });
    if may_stay && wanted_end <= old.end {
        unmap(kernel, wanted_end..old.end);
        return Ok(old.start);
    }
    if old.is_empty() && !mapping.vm_flags.contains(VmFlags::SHARED) {
        return Err(Errno::EINVAL.into());
    }
    let may_not_grow = wanted_end > old.end && mapping.vm_flags.contains(VmFlags::DONT_EXPAND);
    if kept.end > whole_end || may_not_grow || mapping.vm_flags.contains(VmFlags::VDSO) {
        return Err(Errno::EFAULT.into());
    }
    if may_stay && space.is_free(&(old.end..wanted_end)) {
        admit(kernel, old.end..wanted_end, &mapping)?;
        install(kernel, old.end..wanted_end, mapping);
        return Ok(old.start);
    }
    let (placement, keeps_old) = match destination {
        Destination::InPlace => return Err(Errno::ENOMEM.into()),
        Destination::Anywhere => (Placement::Near(0), false),
        Destination::Elsewhere { placement, keeps_old } => (placement, keeps_old),
    };
    let address = place(kernel.spaces.memory_here(), placement, 0, new_bytes)?;
    if address < old.end && old.start < address + new_bytes {
        return Err(Errno::EINVAL.into());
    }
    let added = address + (kept.end - kept.start)..address + new_bytes;
    admit(kernel, added.clone(), &mapping)?;
    let space = kernel.spaces.memory_here();
    let loans = Vec::from_iter(space.loans.iter().filter(|(at, _)| kept.contains(at)));
    space.break_pins(&(address..added.end));
    let touched = space.watch.as_ref().map(|watch| watch.touched_within(&kept));
    let written = space.footprint().map(|own| own.moved(&kept, address));
    let resident = space.residency.begin_move(&kept, address);
    space.break_pins(&old);
    let moved = carry(kernel, kept.clone(), address, mapping.clone());
    if let Some((watch, runs)) = kernel.spaces.memory_here().watch.as_ref().zip(touched) {
        let moved = |at| at - old.start + address;
        runs.into_iter().for_each(|run| watch.touch(moved(run.start)..moved(run.end)));
    }
    if let Some((own, written)) = kernel.spaces.memory_here().footprint().zip(written) {
        own.restore(written);
    }
    for (at, page) in loans {
        kernel.spaces.memory_here().loans.add(at - old.start + address, &page);
    }
    if !added.is_empty() {
        install(kernel, added, moved);
    }
    kernel.spaces.memory_here().residency.end_move(kept, resident);
    if keeps_old {
        // The real pages have moved away, so `install` must not count on them.
        kernel.spaces.memory_here().clear(old.clone());
        install(kernel, old, mapping);
    } else {
        unmap(kernel, old);
    }
    Ok(address)
}

/// Puts the contents of `pages` at `address`, and returns the mapping as it is there.
fn carry(kernel: &mut Kernel, pages: Range<u64>, address: u64, mapping: Mapping) -> Mapping {
    let mut moved = mapping.moved_by(address.wrapping_sub(pages.start));
    let destination = address..address + (pages.end - pages.start);
    if pages.is_empty() {
        return moved;
    }
    match &mut moved.view {
        // Its jumps wouldn't reach the trampolines from there.
        Some(view) if view.code_variant == CodeVariant::Fast => {
            view.code_variant = CodeVariant::Standalone;
            install(kernel, destination, moved.clone());
        }
        _ => {
            unmap(kernel, destination.clone());
            kernel.spaces.memory_here().merged.follow(&pages, address);
            kernel.platform.move_pages(pages, address);
            kernel.spaces.memory_here().set(destination, moved.clone());
        }
    }
    moved
}
