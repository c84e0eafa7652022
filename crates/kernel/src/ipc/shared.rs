//! System V shared memory. The mappings themselves are the record of who is attached, so `fork`,
//! `execve`, `munmap` and exit need no bookkeeping here.

use tidelock_protocol::layout::PAGE_BYTES;

use super::{IpcPerm, Kind, READ, Table, WRITE, seconds};
use crate::memory;
use crate::memory_file::Extent;
use crate::platform::Protection;
use crate::prelude::*;
use crate::sysctl::Limit;
use crate::task::futex::SharedMemory;

/// In a segment's mode: it goes with its last attachment.
const SHM_DEST: u32 = 0o1000;

pub struct Segment {
    extent: Rc<Extent>,
    bytes: u64,
    attached_s: u64,
    detached_s: u64,
    creator: Pid,
    last_user: Pid,
}

/// `struct shmid64_ds`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub struct ShmidDs {
    permissions: IpcPerm,
    bytes: u64,
    times_s: [u64; 3],
    pids: [u32; 2],
    attachments: u64,
    unused: [u64; 2],
}

impl Kind for Segment {
    /// First drops the segments that are marked `SHM_DEST` and no longer attached.
    fn table(kernel: &mut Kernel) -> &mut Table<Self> {
        let mut table = core::mem::take(&mut kernel.ipc.segments);
        table.entries.retain(|_, entry| {
            entry.permissions.mode & SHM_DEST == 0
                || memory::attachments(kernel, &entry.body.extent) > 0
        });
        kernel.ipc.segments = table;
        &mut kernel.ipc.segments
    }
}

pub fn get(kernel: &mut Kernel, key: i32, bytes: u64, flags: u32) -> SyscallResult {
    const SHM_HUGETLB: u32 = 0o4000;
    let segments = Segment::table(kernel).entries.values().map(|entry| entry.body.bytes);
    let pages: u64 = segments.chain([bytes]).map(|bytes| bytes.div_ceil(PAGE_BYTES)).sum();
    let make = |kernel: &mut Kernel| match bytes {
        _ if !(1..=kernel.sysctl.get(Limit::ShmMax)).contains(&bytes) => Err(Errno::EINVAL.into()),
        _ if pages > kernel.sysctl.get(Limit::ShmAll) => Err(Errno::ENOSPC.into()),
        // The host has no huge pages set aside.
        _ if bytes > memory::HOST_BYTES || flags & SHM_HUGETLB != 0 => Err(Errno::ENOMEM.into()),
        _ => {
            let (extent, creator) = (kernel.memory_file.allocate(), kernel.pid());
            Ok(Segment { extent, bytes, attached_s: 0, detached_s: 0, creator, last_user: Pid(0) })
        }
    };
    Segment::get(kernel, key, flags, |segment| bytes <= segment.bytes, make)
}

pub fn attach(kernel: &mut Kernel, id: i32, address: u64, flags: u32) -> SyscallResult {
    const SHM_RDONLY: u32 = 0o10000;
    const SHM_RND: u32 = 0o20000;
    const SHM_REMAP: u32 = 0o40000;
    const SHM_EXEC: u32 = 0o100000;
    let has = |flag| flags & flag != 0;
    let address = if has(SHM_RND) { address & !(PAGE_BYTES - 1) } else { address };
    if !address.is_multiple_of(PAGE_BYTES) || (address == 0 && has(SHM_REMAP)) {
        return Err(Errno::EINVAL.into());
    }
    let mut protection = Protection::READ;
    protection.set(Protection::WRITE, !has(SHM_RDONLY));
    protection.set(Protection::EXECUTE, has(SHM_EXEC));

    let (pid, now) = (kernel.pid(), seconds(kernel));
    let entry = Segment::open(kernel, id, if has(SHM_RDONLY) { READ } else { READ | WRITE })?;
    (entry.body.last_user, entry.body.attached_s) = (pid, now);
    let (extent, bytes) = (entry.body.extent.clone(), entry.body.bytes);
    let name = format!("/SYSV{:08x}", entry.permissions.key).into_bytes();
    memory::attach(
        kernel,
        (address != 0).then_some(address),
        has(SHM_REMAP),
        extent,
        bytes,
        protection,
        name,
    )
}

pub fn detach(kernel: &mut Kernel, address: u64) -> SyscallResult {
    let (pid, now) = (kernel.pid(), seconds(kernel));
    let Some((extent, 0)) = kernel.shared_location(address) else {
        return Err(Errno::EINVAL.into());
    };
    let mut segments = Segment::table(kernel).entries.values_mut().map(|entry| &mut entry.body);
    let segment = segments.find(|segment| segment.extent.id() == extent).ok_or(Errno::EINVAL)?;
    (segment.last_user, segment.detached_s) = (pid, now);
    let bytes = segment.bytes;
    memory::detach(kernel, address, bytes);
    // If the segment was marked `SHM_DEST`, this frees its memory.
    Segment::table(kernel);
    Ok(0)
}

pub fn remove(kernel: &mut Kernel, id: i32) -> SyscallResult {
    let permissions = &mut Segment::own(kernel, id)?.permissions;
    (permissions.key, permissions.mode) = (0, permissions.mode | SHM_DEST);
    Ok(0)
}

/// Nothing is ever swapped out, so only the mode shows it.
pub fn set_locked(kernel: &mut Kernel, id: i32, is_locked: bool) -> SyscallResult {
    const SHM_LOCKED: u32 = 0o2000;
    let mode = &mut Segment::own(kernel, id)?.permissions.mode;
    *mode = *mode & !SHM_LOCKED | if is_locked { SHM_LOCKED } else { 0 };
    Ok(0)
}

pub fn status(kernel: &mut Kernel, id: i32) -> Result<ShmidDs> {
    let view = kernel.view().clone();
    let entry = Segment::open(kernel, id, READ)?;
    let (segment, extent) = (&entry.body, entry.body.extent.clone());
    Ok(ShmidDs {
        permissions: entry.permissions,
        bytes: segment.bytes,
        times_s: [segment.attached_s, segment.detached_s, entry.changed_s],
        pids: [segment.creator.0, segment.last_user.0].map(|id| view.show(id)),
        attachments: memory::attachments(kernel, &extent) as u64,
        unused: [0; 2],
    })
}

/// `/proc/sysvipc/shm`.
pub fn listing(kernel: &mut Kernel) -> String {
    const TITLES: &str =
        "key shmid perms size cpid lpid nattch uid gid cuid cgid atime dtime ctime rss swap";
    Segment::table(kernel);
    kernel.ipc.segments.listing(TITLES, |segment, owners, changed_s| {
        let Segment { bytes, attached_s, detached_s, creator, last_user, extent } = segment;
        let shown = |pid: &Pid| kernel.view().show(pid.0).into();
        let users = [shown(creator), shown(last_user), memory::attachments(kernel, extent) as u64];
        [&[*bytes], &users[..], owners, &[*attached_s, *detached_s, changed_s, 0, 0]].concat()
    })
}
