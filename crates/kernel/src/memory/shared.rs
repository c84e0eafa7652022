//! Memory that processes share without a file: it lives in an extent of the host's memory file.

use tidelock_protocol::layout::USER_END;

use super::map::{Placement, map, unmap};
use super::mapping::{Mapping, Source, VmFlags};
use super::page_up;
use crate::memory_file::{Extent, MemoryFile};
use crate::platform::Protection;
use crate::prelude::*;
use crate::task::futex::SharedMemory;

pub fn share_zeros(
    memory_file: &mut MemoryFile,
    bytes: u64,
    protection: Protection,
    vm_flags: VmFlags,
) -> Mapping {
    let (name, extent) =
        (b"/dev/zero".to_vec(), memory_file.allocate_at_least(bytes.min(USER_END)));
    Mapping::of(Source::Shared { name, extent, bytes }, 0, protection, vm_flags)
}

/// The memory of an open file that is not in the file system, such as an io_uring.
pub fn share_object(
    name: Vec<u8>,
    extent: Rc<Extent>,
    bytes: u64,
    protection: Protection,
    vm_flags: VmFlags,
) -> Mapping {
    let vm_flags = vm_flags | VmFlags::SHARED | VmFlags::DONT_EXPAND;
    Mapping::of(Source::Shared { name, extent, bytes }, 0, protection, vm_flags)
}

/// Maps a System V segment.
pub fn attach(
    kernel: &mut Kernel,
    address: Option<u64>,
    replace: bool,
    extent: Rc<Extent>,
    bytes: u64,
    protection: Protection,
    name: Vec<u8>,
) -> Result<u64> {
    let placement = match address {
        None => Placement::Near(0),
        Some(address) if replace => Placement::Over(address),
        Some(address) => Placement::Exactly(address),
    };
    let mut vm_flags = VmFlags::SHARED;
    vm_flags.set(VmFlags::NEVER_WRITABLE, !protection.contains(Protection::WRITE));
    let mapping = Mapping::of(Source::Shared { name, extent, bytes }, 0, protection, vm_flags);
    match map(kernel, placement, page_up(bytes), mapping) {
        Err(Error::Errno(Errno::EEXIST)) => Err(Errno::EINVAL.into()),
        result => result.inspect(|_| crate::filesystem::release_unmapped(kernel)),
    }
}

/// Unmaps what is left of the segment that was attached at `address`.
pub fn detach(kernel: &mut Kernel, address: u64, bytes: u64) {
    let pieces = kernel.spaces.memory_here().pieces(address..address + page_up(bytes));
    for (pages, mapping) in &pieces {
        if mapping.view == pieces[0].1.view {
            unmap(kernel, pages.clone());
        }
    }
}

/// How many mappings of `extent` the host's processes have.
pub fn attachments(kernel: &Kernel, extent: &Extent) -> usize {
    kernel.spaces.in_use().map(|(_, space)| space.views_of(extent).count()).sum()
}

impl SharedMemory for Kernel {
    fn touch_for_writing(&mut self, address: u64) {
        let Some((_, mapping)) = self.spaces.memory_here().at(address) else { return };
        if mapping.dentry().is_some() && mapping.protection.contains(Protection::WRITE) {
            self.user.admit_store(address..address + 1);
            let byte = &mut [0];
            let read = self.platform.read(address, byte);
            let _fails_beyond_the_file = read.and_then(|()| self.platform.write(address, byte));
        }
    }

    fn shared_location(&mut self, address: u64) -> Option<(u64, u64)> {
        let (_, mapping) = self.spaces.memory_here().at(address)?;
        let object =
            match mapping.source().filter(|_| mapping.vm_flags.contains(VmFlags::SHARED))? {
                // A file is known by its inode, which stays when it is copied up. No extent has such an id.
                Source::Input { dentry, .. } | Source::Written { dentry, .. } => {
                    (dentry.volume as u64 + 1) << 56 | dentry.number
                }
                source => source.extent()?.id(),
            };
        Some((object, mapping.offset_at(address)))
    }
}
