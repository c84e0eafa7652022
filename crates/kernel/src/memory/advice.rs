//! What `madvise` and `mlock` do to mappings. Nothing is ever paged out here, so only the advice
//! that a program could notice has any effect.

use core::ops::Range;

use super::map::{install, unmap};
use super::mapping::{Mapping, VmFlags};
use super::residency::look_before_discard;
use crate::filesystem::Dentry;
use crate::filesystem::room::Supply;
use crate::platform::Protection;
use crate::prelude::*;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Advice {
    /// It only concerns speed.
    Hint,
    Discard,
    DiscardEvenIfLocked,
    /// `MADV_FREE`. Linux may discard these pages at any time, and we do so at once.
    Free,
    /// Punches a hole in shared memory.
    Remove,
    /// Touches the pages with this access.
    Populate(Protection),
    Set(VmFlags, bool),
}

/// As on Linux, a hole is reported but doesn't keep the advice from the pages after it.
pub fn advise(kernel: &mut Kernel, pages: Range<u64>, advice: Advice) -> Result<(), Errno> {
    for (part, mapping) in kernel.spaces.memory_here().pieces(pages.clone()) {
        check(&part, &mapping, advice)?;
        match advice {
            Advice::Hint => {}
            Advice::Populate(Protection::WRITE) => {
                kernel.platform.note_stores(part.clone());
                kernel.spaces.memory_here().make_resident(part.clone());
                kernel.user.admit_store(part.clone());
                if mapping.lacks_room(&Supply::now(kernel), &part, Protection::WRITE) {
                    return Err(Errno::EFAULT);
                }
            }
            Advice::Populate(_) => {
                super::watch::populate(kernel, part, mapping.vm_flags.contains(VmFlags::SHARED));
            }
            Advice::Discard | Advice::DiscardEvenIfLocked | Advice::Free => {
                if !mapping.vm_flags.intersects(VmFlags::SHARED | VmFlags::VDSO) {
                    look_before_discard(kernel, &part);
                    kernel.spaces.memory_here().note_discard(&part);
                    kernel.spaces.memory_here().discard(kernel.platform, part.clone(), &mapping);
                }
                kernel.spaces.memory_here().watch.iter().for_each(|it| it.forget(part.clone()));
            }
            Advice::Remove => {
                look_before_discard(kernel, &part);
                kernel.spaces.memory_here().note_discard(&part);
                let end = mapping.end_of_source(&part);
                let offsets = mapping.offset_at(part.start)..mapping.offset_at(end);
                match (mapping.dentry().and_then(Dentry::regular), mapping.extent()) {
                    _ if offsets.is_empty() => {}
                    (Some(file), _) => file.punch(kernel, offsets)?,
                    (None, Some(extent)) => {
                        extent.erase(offsets);
                        kernel.platform.discard(part.start..end);
                    }
                    (None, None) => {}
                }
            }
            Advice::Set(vm_flags, value) => set_traits(kernel, part, vm_flags, value),
        }
    }
    kernel.spaces.memory_here().require_mapped(pages)
}

fn check(pages: &Range<u64>, mapping: &Mapping, advice: Advice) -> Result<(), Errno> {
    let is_locked = mapping.vm_flags.contains(VmFlags::LOCKED);
    let is_anonymous = mapping.view.is_none();
    match advice {
        Advice::Discard | Advice::Free | Advice::Remove if is_locked => Err(Errno::EINVAL),
        Advice::Free | Advice::Set(VmFlags::WIPED_ON_FORK, true) if !is_anonymous => {
            Err(Errno::EINVAL)
        }
        Advice::Remove if is_anonymous => Err(Errno::EINVAL),
        Advice::Remove if !mapping.writes_through() => Err(Errno::EACCES),
        Advice::Remove if mapping.vm_flags.contains(VmFlags::DONT_EXPAND) => Err(Errno::ENODEV),
        Advice::Populate(access) if !mapping.protection.contains(access) => Err(Errno::EINVAL),
        Advice::Populate(_) if mapping.end_of_source(pages) < pages.end => Err(Errno::EFAULT),
        _ => Ok(()),
    }
}

pub fn set_traits(kernel: &mut Kernel, pages: Range<u64>, vm_flags: VmFlags, value: bool) {
    let space = kernel.spaces.memory_here();
    for (part, mut mapping) in space.pieces(pages) {
        mapping.vm_flags.set(vm_flags, value);
        space.set(part, mapping);
    }
}

/// The work that a forked copy of `space` must do before it runs, if there is any.
pub fn after_fork(space: &super::AddressSpace) -> Option<fn(&mut Kernel)> {
    const NOT_COPIED: VmFlags =
        VmFlags::NOT_INHERITED.union(VmFlags::WIPED_ON_FORK).union(VmFlags::LOCKED);
    let has_work = !space.future_vm_flags.is_empty()
        || space.iter().any(|(_, mapping)| mapping.vm_flags.intersects(NOT_COPIED));
    has_work.then_some(|kernel| {
        kernel.spaces.memory_here().future_vm_flags = VmFlags::empty();
        set_traits(kernel, 0..u64::MAX, VmFlags::LOCKED, false);
        for (pages, mapping) in kernel.spaces.memory_here().pieces(0..u64::MAX) {
            if mapping.vm_flags.contains(VmFlags::NOT_INHERITED) {
                unmap(kernel, pages);
            } else if mapping.vm_flags.contains(VmFlags::WIPED_ON_FORK) {
                install(kernel, pages, mapping);
            }
        }
    })
}
