//! What `stat`, `statx` and `statfs` report.

use linux_raw_sys::general::*;
use tidelock_protocol::world::DiskFault;

use super::dentry::Dentry;
use super::inode::{Body, Timestamp, Volume};
use super::room;
use crate::prelude::*;

const BLOCK_BYTES: u64 = 4096;
pub(super) const SECTOR_BYTES: u64 = 512;

/// `struct stat`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub struct Stat {
    device: u64,
    number: u64,
    links: u64,
    mode: u32,
    uid: u32,
    gid: u32,
    padding: u32,
    represented_device: u64,
    size: u64,
    block_bytes: u64,
    sectors: u64,
    accessed: Timestamp,
    modified: Timestamp,
    changed: Timestamp,
    unused: [u64; 3],
}

/// `struct statx`. A timestamp's nanoseconds are 32 bits there, followed by 32 of zero.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub struct Statx {
    mask: u32,
    block_bytes: u32,
    attributes: u64,
    links: u32,
    uid: u32,
    gid: u32,
    mode: u32,
    number: u64,
    size: u64,
    sectors: u64,
    attributes_mask: u64,
    accessed: Timestamp,
    born: Timestamp,
    changed: Timestamp,
    modified: Timestamp,
    represented_device: [u32; 2],
    device: [u32; 2],
    mount: u64,
    /// What `O_DIRECT` asks of addresses, and of offsets.
    direct_alignment: [u32; 2],
    unused: [u64; 12],
}

/// `struct statfs`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub struct StatFs {
    magic: u64,
    block_bytes: u64,
    blocks: u64,
    free_blocks: u64,
    available_blocks: u64,
    inodes: u64,
    free_inodes: u64,
    id: u64,
    name_bytes: u64,
    fragment_bytes: u64,
    flags: u64,
    unused: [u64; 4],
}

impl Stat {
    pub(super) fn used_bytes(&self) -> u64 {
        self.sectors * SECTOR_BYTES
    }

    pub fn of(kernel: &Kernel, dentry: &Dentry) -> Self {
        let attributes = dentry.attributes.get();
        let links = match &dentry.body {
            Body::Dir(dir) if attributes.links > 0 => dir.borrow().links(),
            Body::Pseudo(pseudo) if dentry.is_dir() => pseudo.links(kernel),
            _ => attributes.links,
        };
        let (represented_device, used_bytes) = match &dentry.body {
            Body::Regular(content) => (0, content.borrow().image.used_bytes()),
            Body::Dir(_) => (0, BLOCK_BYTES),
            &Body::Special(device) => (device, 0),
            _ => (0, 0),
        };
        Self {
            device: dentry.device(),
            number: dentry.shown_number(),
            links: links.into(),
            mode: attributes.mode,
            uid: attributes.uid,
            gid: attributes.gid,
            padding: 0,
            represented_device: represented_device.into(),
            size: dentry.size(),
            block_bytes: BLOCK_BYTES,
            sectors: used_bytes / SECTOR_BYTES,
            accessed: attributes.accessed,
            modified: attributes.modified,
            changed: attributes.changed,
            unused: [0; 3],
        }
    }
}

impl Statx {
    pub fn of(kernel: &Kernel, dentry: &Dentry, wanted: u32) -> Self {
        let basic = Stat::of(kernel, dentry);
        let tells_alignment = wanted & STATX_DIOALIGN != 0
            && dentry.kind() == S_IFREG
            && dentry.volume == Volume::Disk;
        let mount_root = if dentry.is_mount_root() { STATX_ATTR_MOUNT_ROOT } else { 0 };
        let split = |device: u64| {
            [device >> 8 & 0xfff, device & 0xff | device >> 12 & 0xfff00].map(|part| part as u32)
        };
        Self {
            mask: STATX_BASIC_STATS
                | STATX_BTIME
                | STATX_MNT_ID
                | if tells_alignment { STATX_DIOALIGN } else { 0 },
            block_bytes: BLOCK_BYTES as u32,
            attributes: (mount_root | dentry.attributes.get().flags & STATX_ATTR_NODUMP).into(),
            links: basic.links as u32,
            uid: basic.uid,
            gid: basic.gid,
            mode: basic.mode,
            number: basic.number,
            size: basic.size,
            sectors: basic.sectors,
            attributes_mask: (STATX_ATTR_MOUNT_ROOT | STATX_ATTR_NODUMP).into(),
            accessed: basic.accessed,
            born: dentry.attributes.get().born,
            changed: basic.changed,
            modified: basic.modified,
            represented_device: split(basic.represented_device),
            device: split(basic.device),
            mount: dentry.mount_id().into(),
            direct_alignment: [if tells_alignment { SECTOR_BYTES as u32 } else { 0 }; 2],
            unused: [0; 12],
        }
    }
}

impl StatFs {
    pub fn of(kernel: &mut Kernel, dentry: &Dentry) -> Self {
        const VALID_AND_NOATIME: u64 = 0x20 | 0x400;
        const ST_RDONLY: u64 = 1;
        let (total_bytes, most_free_bytes) = super::sizes::room_of_tmpfs(kernel, dentry)
            .unwrap_or((room::total_bytes(kernel, dentry.volume), u64::MAX));
        let blocks = if dentry.volume.stores_files() { total_bytes / BLOCK_BYTES } else { 0 };
        // To see no room is as good a reason to give up as `ENOSPC`.
        let is_full = super::disk::faults::meet(kernel, dentry, DiskFault::Full).is_err();
        let free_bytes =
            if is_full { 0 } else { room::Account::of(kernel, dentry.volume).free_bytes() };
        let free_blocks = blocks.min(free_bytes.min(most_free_bytes) / BLOCK_BYTES);
        let is_read_only = super::disk::faults::meet(kernel, dentry, DiskFault::ReadOnly).is_err();
        let magic = match (&dentry.body, dentry.kind()) {
            (Body::Foreign(_), S_IFIFO) => PIPEFS_MAGIC,
            (Body::Foreign(_), S_IFSOCK) => SOCKFS_MAGIC,
            _ => dentry.volume.format().1,
        };
        Self {
            magic: magic.into(),
            block_bytes: BLOCK_BYTES,
            blocks,
            free_blocks,
            available_blocks: free_blocks,
            inodes: room::total_names(kernel),
            free_inodes: room::total_names(kernel) - kernel.filesystem.names_added,
            id: dentry.device(),
            name_bytes: super::directory::NAME_BYTES as u64,
            fragment_bytes: BLOCK_BYTES,
            flags: VALID_AND_NOATIME | if is_read_only { ST_RDONLY } else { 0 },
            unused: [0; 4],
        }
    }
}
