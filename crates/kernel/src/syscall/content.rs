//! Calls on a file's bytes as a whole: their size, their room, their durability and their locks.

use core::ops::Range;

use linux_raw_sys::general::*;
use tidelock_protocol::layout::PAGE_BYTES;

use super::allow_only;
use crate::file::OpenFile;
use crate::filesystem::disk::{self, Integrity, WHOLE_FILE};
use crate::filesystem::{self, Access, Body, OpenHow, Volume, Walk, locks, names};
use crate::page::{page_down, page_up};
use crate::prelude::*;

syscalls![
    truncate,
    ftruncate,
    fallocate,
    fsync,
    fdatasync,
    sync,
    syncfs,
    sync_file_range,
    fadvise64,
    readahead,
    flock(_, Flock),
    memfd_create
];

fn truncate(kernel: &mut Kernel, path: Text, size: i64) -> SyscallResult {
    let size = u64::try_from(size).map_err(|_| Errno::EINVAL)?;
    let enter = |kernel: &mut Kernel| Walk::find_text(kernel, Fd::WORKING_DIRECTORY, path, 0);
    kernel.with_state(enter, |kernel, dentry| {
        if is_generated_file(dentry) {
            return Ok(dentry.require(kernel.credentials(), Access::WRITE).map(|()| 0)?);
        }
        let file =
            dentry.regular().ok_or(if dentry.is_dir() { Errno::EISDIR } else { Errno::EINVAL })?;
        dentry.require(kernel.credentials(), Access::WRITE)?;
        dentry.require_writable_mount(kernel)?;
        if dentry.is_running(kernel) {
            return Err(Errno::ETXTBSY.into());
        }
        filesystem::leases::await_break(kernel, dentry, O_WRONLY)?;
        file.resize(kernel, size)?;
        Ok(0)
    })
}

fn ftruncate(kernel: &mut Kernel, fd: Fd, size: i64) -> SyscallResult {
    let size = u64::try_from(size).map_err(|_| Errno::EINVAL)?;
    let dentry = filesystem::usable_node(kernel, fd)?;
    let may_write = open_file(kernel, fd)?.is_writable();
    if may_write && is_generated_file(&dentry) {
        return Ok(0);
    }
    let file = dentry.regular().filter(|_| may_write).ok_or(Errno::EINVAL)?;
    disk::faults::before_change(kernel, &dentry)?;
    file.resize(kernel, size)?;
    Ok(0)
}

/// One of `/proc` or `/sys`, which takes no notice of being truncated.
fn is_generated_file(dentry: &filesystem::Dentry) -> bool {
    matches!(dentry.body, filesystem::Body::Pseudo(_)) && dentry.kind() == S_IFREG
}

fn open_file(kernel: &mut Kernel, fd: Fd) -> Result<&OpenFile> {
    let file = kernel.usable_file(fd)?;
    Ok(&kernel.files[file])
}

fn fallocate(kernel: &mut Kernel, fd: Fd, mode: u32, offset: i64, length: i64) -> SyscallResult {
    let dentry = filesystem::usable_node(kernel, fd)?;
    if offset < 0 || length <= 0 {
        return Err(Errno::EINVAL.into());
    }
    let is_ext4 = dentry.volume == Volume::Disk;
    let is_supported = match (mode & !FALLOC_FL_KEEP_SIZE, mode & FALLOC_FL_KEEP_SIZE != 0) {
        (0, _) | (FALLOC_FL_PUNCH_HOLE, true) => true,
        (FALLOC_FL_ZERO_RANGE, _) | (FALLOC_FL_COLLAPSE_RANGE | FALLOC_FL_INSERT_RANGE, false) => {
            is_ext4
        }
        _ => false,
    };
    if !is_supported {
        return Err(Errno::EOPNOTSUPP.into());
    }
    if !open_file(kernel, fd)?.is_writable() {
        return Err(Errno::EBADF.into());
    }
    let file = dentry.regular().ok_or(if dentry.kind() == S_IFIFO {
        Errno::ESPIPE
    } else {
        Errno::ENODEV
    })?;
    let bytes = offset as u64..offset.checked_add(length).ok_or(Errno::EFBIG)? as u64;
    disk::faults::before_change(kernel, &dentry)?;
    let is_in_blocks = ((offset | length) as u64).is_multiple_of(PAGE_BYTES);
    match mode & !FALLOC_FL_KEEP_SIZE {
        FALLOC_FL_PUNCH_HOLE => file.punch(kernel, bytes)?,
        FALLOC_FL_COLLAPSE_RANGE if is_in_blocks && bytes.end < dentry.size() => {
            file.shift(kernel, bytes.end, bytes.start)?
        }
        FALLOC_FL_INSERT_RANGE if is_in_blocks && bytes.start < dentry.size() => {
            file.shift(kernel, bytes.start, bytes.end)?
        }
        FALLOC_FL_COLLAPSE_RANGE | FALLOC_FL_INSERT_RANGE => return Err(Errno::EINVAL.into()),
        _ => file.allocate(kernel, bytes, mode)?,
    }
    Ok(0)
}

pub(super) fn sync_file(kernel: &mut Kernel, fd: Fd, integrity: Integrity) -> SyscallResult {
    sync_range(kernel, fd, WHOLE_FILE, integrity)
}

pub(super) fn sync_range(
    kernel: &mut Kernel,
    fd: Fd,
    bytes: Range<u64>,
    integrity: Integrity,
) -> SyscallResult {
    let dentry = filesystem::usable_node(kernel, fd)?;
    if dentry.volume == Volume::Sys && dentry.kind() == S_IFREG {
        return Ok(0);
    }
    if matches!(dentry.body, Body::Pseudo(_)) || !matches!(dentry.kind(), S_IFREG | S_IFDIR) {
        return Err(Errno::EINVAL.into());
    }
    let submitted =
        disk::delays::wait_to_sync(kernel, core::slice::from_ref(&dentry), bytes.clone())?;
    match kernel.object_at::<filesystem::RegularHandle>(fd) {
        Ok((_, handle)) => handle.sync(kernel, bytes, integrity, &submitted)?,
        Err(_) => disk::sync(kernel, &dentry, bytes, integrity, &submitted)?,
    }
    Ok(0)
}

fn fsync(kernel: &mut Kernel, fd: Fd) -> SyscallResult {
    sync_file(kernel, fd, Integrity::File)
}

fn fdatasync(kernel: &mut Kernel, fd: Fd) -> SyscallResult {
    sync_file(kernel, fd, Integrity::Data)
}

fn sync(kernel: &mut Kernel) -> SyscallResult {
    let submitted = disk::delays::wait_to_sync_all(kernel)?;
    disk::sync_submitted(kernel, &submitted);
    Ok(0)
}

fn syncfs(kernel: &mut Kernel, fd: Fd) -> SyscallResult {
    if filesystem::usable_node(kernel, fd)?.volume != Volume::Disk {
        return Ok(0);
    }
    let submitted = disk::delays::wait_to_sync_all(kernel)?;
    if let Ok((_, handle)) = kernel.object_at::<filesystem::RegularHandle>(fd) {
        disk::faults::sync_volume(kernel, &handle.volume_errors_seen, &submitted)?;
    } else if let Ok((_, handle)) = kernel.object_at::<filesystem::DirHandle>(fd) {
        disk::faults::sync_volume(kernel, &handle.volume_errors_seen, &submitted)?;
    } else {
        disk::faults::sync_volume(kernel, &Default::default(), &submitted)?;
    }
    Ok(0)
}

/// A length of zero means "to the end of the file".
pub(super) fn span(offset: i64, length: i64) -> Range<u64> {
    let end = if length == 0 { i64::MAX } else { offset.saturating_add(length) };
    let [start, end] = [offset, end].map(|at| at.clamp(0, WHOLE_FILE.end as i64) as u64);
    start..end
}

/// As on Linux, this commits no metadata, so it makes only overwritten blocks durable.
fn sync_file_range(
    kernel: &mut Kernel,
    fd: Fd,
    offset: i64,
    length: i64,
    flags: u32,
) -> SyscallResult {
    let dentry = filesystem::usable_node(kernel, fd)?;
    allow_only(flags, SYNC_FILE_RANGE_WRITE_AND_WAIT)?;
    if offset < 0 || length < 0 || offset.checked_add(length).is_none() {
        return Err(Errno::EINVAL.into());
    }
    match flags {
        _ if !matches!(dentry.kind(), S_IFREG | S_IFDIR) => return Err(Errno::ESPIPE.into()),
        0 => {}
        SYNC_FILE_RANGE_WRITE => disk::start_write_back(kernel, &dentry, span(offset, length)),
        _ => {
            let _submitted = disk::delays::wait_to_sync(
                kernel,
                core::slice::from_ref(&dentry),
                span(offset, length),
            )?;
            let written = disk::write_back(kernel, &dentry, span(offset, length));
            match kernel.object_at::<filesystem::RegularHandle>(fd) {
                Ok((_, handle)) => handle.errors_seen.report(kernel, &dentry, written)?,
                Err(_) => written?,
            }
        }
    }
    Ok(0)
}

/// Every file is in memory, so to drop pages only starts to write back the dirty ones, and forgets
/// the lost ones that lie wholly within the range.
fn fadvise64(kernel: &mut Kernel, fd: Fd, offset: i64, length: i64, advice: u32) -> SyscallResult {
    let dentry = filesystem::usable_node(kernel, fd)?;
    if dentry.kind() == S_IFIFO {
        return Err(Errno::ESPIPE.into());
    }
    if length < 0 || advice > POSIX_FADV_NOREUSE {
        return Err(Errno::EINVAL.into());
    }
    if advice == POSIX_FADV_DONTNEED {
        let bytes = span(offset, length);
        let end = if bytes.end >= dentry.size() { WHOLE_FILE.end } else { page_down(bytes.end) };
        disk::faults::drop_unmapped_pages(kernel, &dentry, page_up(bytes.start)..end)?;
        disk::start_write_back(kernel, &dentry, bytes);
    } else if advice == POSIX_FADV_WILLNEED {
        dentry.note_cached(span(offset, length));
    }
    Ok(0)
}

fn readahead(kernel: &mut Kernel, fd: Fd, offset: i64, length: i64) -> SyscallResult {
    if !open_file(kernel, fd)?.is_readable() {
        return Err(Errno::EBADF.into());
    }
    filesystem::usable_node(kernel, fd)?.regular().ok_or(Errno::EINVAL)?;
    fadvise64(kernel, fd, offset, length, POSIX_FADV_WILLNEED)
}

fn flock(kernel: &mut Kernel, fd: Fd, operation: u32) -> SyscallResult {
    let kind = match operation & !LOCK_NB {
        LOCK_SH => F_RDLCK,
        LOCK_EX => F_WRLCK,
        LOCK_UN => F_UNLCK,
        _ => return Err(Errno::EINVAL.into()),
    };
    let file = kernel.usable_file(fd)?;
    if kind != F_UNLCK && kernel.files[file].flags & O_ACCMODE == O_ACCMODE {
        return Err(Errno::EBADF.into());
    }
    locks::flock(kernel, file, kind, operation & LOCK_NB == 0)
}

fn memfd_create(kernel: &mut Kernel, name: Text, flags: u32) -> SyscallResult {
    const PREFIX: &[u8] = b"memfd:";
    if flags & MFD_HUGETLB != 0 {
        return Err(Error::unsupported("memfd_create:MFD_HUGETLB", Errno::EINVAL));
    }
    let (permissions, seals) = match flags & !MFD_CLOEXEC {
        0 | MFD_EXEC => (0o777, F_SEAL_SEAL),
        rest if rest & !MFD_EXEC == MFD_ALLOW_SEALING => (0o777, 0),
        rest if rest & !MFD_ALLOW_SEALING == MFD_NOEXEC_SEAL => (0o666, F_SEAL_EXEC),
        _ => return Err(Errno::EINVAL.into()),
    };
    let name =
        kernel.user.read_text(name, NAME_MAX as usize + 1 - PREFIX.len())?.ok_or(Errno::EINVAL)?;
    let dentry = names::create_in_memory(kernel, &[PREFIX, &name].concat(), permissions);
    dentry.regular().inspect(|file| file.start_with_seals(seals));
    let file = OpenHow::with_flags(O_RDWR).open_dentry(kernel, &dentry)?;
    Ok(kernel.install(file, flags & MFD_CLOEXEC != 0)?.0 as u64)
}
