//! Mapped files that are [spilled](crate::memory_file). Their bytes move to a real disk, and each process that
//! maps them makes its real mappings anew. No guest can tell.

use super::mapping::{Mapping, VmFlags};
use crate::memory_file::Extent;
use crate::platform::Protection;
use crate::prelude::*;

/// No other work is deferred, so nothing touches the old mappings before they are replaced.
pub(super) fn move_stranded(kernel: &mut Kernel) {
    let mut moved = BTreeMap::<SpaceId, Vec<Rc<Extent>>>::new();
    for extent in kernel.memory_file.take_stranded() {
        let mut views = kernel.spaces.in_use().flat_map(|(_, space)| space.views_of(&extent));
        if views.any(|(_, mapping)| may_have_own_pages(mapping)) {
            continue;
        }
        extent.move_to_windows();
        for (id, space) in kernel.spaces.in_use() {
            if space.views_of(&extent).next().is_some() {
                moved.entry(id).or_default().push(extent.clone());
            }
        }
    }
    for (id, extents) in moved {
        kernel
            .spaces
            .do_in(id, move |kernel| extents.iter().for_each(|extent| remap(kernel, extent)));
    }
    // The kernel goes on in the real process in which it would have been.
    kernel.spaces.do_in(kernel.spaces.here(), |_| {});
}

/// A new real mapping would lose private changes, and a debugger's breakpoints.
fn may_have_own_pages(mapping: &Mapping) -> bool {
    mapping.vm_flags.contains(VmFlags::WAS_WRITABLE)
        || mapping.protection.contains(Protection::EXECUTE)
}

fn remap(kernel: &mut Kernel, extent: &Extent) {
    let space = &*kernel.spaces.memory_here();
    for (pages, mapping) in space.views_of(extent) {
        mapping.realise(kernel.platform, pages.clone());
        mapping.realise_protection(kernel.platform, pages.clone());
        for dirty in space.freely_writable(pages, mapping) {
            kernel.platform.protect(dirty, mapping.real_protection(kernel.platform));
        }
    }
}
