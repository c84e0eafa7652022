//! Calls that open or inspect a path, or move the process to one.

use linux_raw_sys::general::*;

use super::HERE;
use crate::filesystem::{self, Access, Dentry, DirHandle, Listed, OpenHow, Walk};
use crate::prelude::*;

syscalls![
    open(_, Open, Mode),
    creat(_, Mode),
    openat(_, _, Open, Mode),
    openat2,
    access(_, AccessMode),
    faccessat(_, _, AccessMode),
    faccessat2(_, _, AccessMode, _),
    readlink(_, Data, _),
    readlinkat(_, _, Data, _),
    getdents,
    getdents64,
    getcwd(Data, _),
    chdir,
    fchdir,
    chroot,
    umask(Mode),
    name_to_handle_at
];

const OPEN_FLAGS: u32 = O_ACCMODE
    | O_CREAT
    | O_EXCL
    | O_NOCTTY
    | O_TRUNC
    | O_APPEND
    | O_NONBLOCK
    | O_SYNC
    | FASYNC
    | O_DIRECT
    | O_LARGEFILE
    | O_NOATIME
    | O_TMPFILE
    | PATH_FLAGS;
const PATH_FLAGS: u32 = O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;

fn open(kernel: &mut Kernel, path: Text, flags: u32, mode: u32) -> SyscallResult {
    openat(kernel, HERE, path, flags, mode)
}

fn creat(kernel: &mut Kernel, path: Text, mode: u32) -> SyscallResult {
    openat(kernel, HERE, path, O_CREAT | O_WRONLY | O_TRUNC, mode)
}

fn openat(kernel: &mut Kernel, fd: Fd, path: Text, flags: u32, mode: u32) -> SyscallResult {
    let flags = flags & if flags & O_PATH != 0 { PATH_FLAGS } else { OPEN_FLAGS };
    open_as(kernel, fd, path, OpenHow { flags, permissions: mode, restrictions: 0 })
}

fn openat2(
    kernel: &mut Kernel,
    fd: Fd,
    path: Text,
    how: UserPtr<[u64; 3]>,
    size: usize,
) -> SyscallResult {
    const SCOPES: u32 = RESOLVE_BENEATH | RESOLVE_IN_ROOT;
    const RESTRICTIONS: u32 =
        SCOPES | RESOLVE_NO_XDEV | RESOLVE_NO_MAGICLINKS | RESOLVE_NO_SYMLINKS | RESOLVE_CACHED;
    let [flags, mode, restrictions] =
        kernel.user.read_extensible(how, size, size_of::<[u64; 3]>())?;
    let within = |word: u64, allowed: u32| {
        (word & !u64::from(allowed) == 0).then_some(word as u32).ok_or(Errno::EINVAL)
    };
    let flags = within(flags, if flags as u32 & O_PATH != 0 { PATH_FLAGS } else { OPEN_FLAGS })?;
    let permissions = within(mode, if flags & (O_CREAT | __O_TMPFILE) != 0 { 0o7777 } else { 0 })?;
    let restrictions = within(restrictions, RESTRICTIONS)?;
    if restrictions & SCOPES == SCOPES {
        return Err(Errno::EINVAL.into());
    }
    if restrictions & RESOLVE_CACHED != 0 && flags & (O_CREAT | O_TRUNC | __O_TMPFILE) != 0 {
        return Err(Errno::EAGAIN.into());
    }
    open_as(kernel, fd, path, OpenHow { flags, permissions, restrictions })
}

fn open_as(kernel: &mut Kernel, fd: Fd, path: Text, opening: OpenHow) -> SyscallResult {
    let flags = opening.flags;
    let is_bad_tmpfile =
        flags & __O_TMPFILE != 0 && (flags & O_DIRECTORY == 0 || flags & O_ACCMODE == O_RDONLY);
    if is_bad_tmpfile || flags & O_CREAT != 0 && flags & O_DIRECTORY != 0 {
        return Err(Errno::EINVAL.into());
    }
    kernel.with_state(
        |kernel| kernel.user.read_path(path),
        |kernel, path| {
            kernel.install_when_opened(flags & O_CLOEXEC != 0, |kernel| {
                opening.open(kernel, fd, path)
            })
        },
    )
}

fn access(kernel: &mut Kernel, path: Text, mode: u32) -> SyscallResult {
    faccessat2(kernel, HERE, path, mode, 0)
}

fn faccessat(kernel: &mut Kernel, fd: Fd, path: Text, mode: u32) -> SyscallResult {
    faccessat2(kernel, fd, path, mode, 0)
}

fn faccessat2(kernel: &mut Kernel, fd: Fd, path: Text, mode: u32, flags: u32) -> SyscallResult {
    let access = Access::from_bits(mode).ok_or(Errno::EINVAL)?;
    super::allow_only(flags, AT_EACCESS | AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH)?;
    let dentry = Walk::find_text(kernel, fd, path, flags)?;
    if access.contains(Access::WRITE) {
        dentry.require_writable_mount(kernel)?;
    }
    dentry.require_as(kernel.credentials(), access, flags & AT_EACCESS == 0)?;
    Ok(0)
}

fn readlink(kernel: &mut Kernel, path: Text, into: UserPtr<u8>, size: i32) -> SyscallResult {
    readlinkat(kernel, HERE, path, into, size)
}

fn readlinkat(
    kernel: &mut Kernel,
    fd: Fd,
    path: Text,
    into: UserPtr<u8>,
    size: i32,
) -> SyscallResult {
    if size <= 0 {
        return Err(Errno::EINVAL.into());
    }
    let path = kernel.user.read_path(path)?;
    let dentry = Walk::find(kernel, fd, &path, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH)?;
    if path.is_empty() && dentry.kind() != S_IFLNK {
        return Err(Errno::ENOENT.into());
    }
    let mut target = dentry.link_target(kernel)?;
    target.truncate(size as usize);
    kernel.user.write_bytes(into.address(), &target)?;
    Ok(target.len() as u64)
}

fn getdents(kernel: &mut Kernel, fd: Fd, into: UserPtr<u8>, size: usize) -> SyscallResult {
    read_dir(kernel, fd, into, size, |record, name, kind| {
        record[..name.len()].copy_from_slice(name);
        record[record.len() - 1] = kind;
    })
}

fn getdents64(kernel: &mut Kernel, fd: Fd, into: UserPtr<u8>, size: usize) -> SyscallResult {
    read_dir(kernel, fd, into, size, |record, name, kind| {
        record[0] = kind;
        record[1..][..name.len()].copy_from_slice(name);
    })
}

/// The two kinds of record start alike. `finish` puts the name and the type into the rest.
fn read_dir(
    kernel: &mut Kernel,
    fd: Fd,
    into: UserPtr<u8>,
    size: usize,
    finish: fn(&mut [u8], &[u8], u8),
) -> SyscallResult {
    const HEAD_BYTES: usize = 18;
    let file = kernel.usable_file(fd)?;
    let dir = kernel.files[file].object_as::<DirHandle>().ok_or(Errno::ENOTDIR)?;
    let (mut records, position) = (Vec::new(), kernel.files[file].position);
    let mut ends = Vec::new();
    let has_more = dir.read_entries(kernel, file, |entry: &Listed, next| {
        let (start, length) =
            (records.len(), (HEAD_BYTES + entry.name.len() + 2).next_multiple_of(8));
        if start + length > size as u32 as usize {
            return false;
        }
        records.extend_from_slice([entry.number, next].as_bytes());
        records.extend_from_slice((length as u16).as_bytes());
        records.resize(start + length, 0);
        finish(&mut records[start + HEAD_BYTES..], &entry.name, (entry.kind >> 12) as u8);
        ends.push(records.len());
        true
    })?;
    if has_more && records.is_empty() {
        return Err(Errno::EINVAL.into());
    }
    let written = kernel.user.write_until_fault(into.address(), &records);
    let whole = &ends[..ends.partition_point(|&end| end <= written)];
    kernel.files[file].position = position + whole.len() as u64;
    match whole.last() {
        None if !records.is_empty() => Err(Errno::EFAULT.into()),
        end => Ok(end.map_or(0, |&end| end as u64)),
    }
}

fn getcwd(kernel: &mut Kernel, into: UserPtr<u8>, size: usize) -> SyscallResult {
    let context = kernel.fs_context();
    if context.directory.is_removed() {
        return Err(Errno::ENOENT.into());
    }
    let mut path = kernel.filesystem.path_in(&context.root, &context.directory);
    path.push(0);
    if path.len() > PATH_MAX as usize {
        return Err(Errno::ENAMETOOLONG.into());
    }
    if path.len() > size {
        return Err(Errno::ERANGE.into());
    }
    kernel.user.write_bytes(into.address(), &path)?;
    Ok(path.len() as u64)
}

fn chdir(kernel: &mut Kernel, path: Text) -> SyscallResult {
    let dentry = Walk::find_text(kernel, HERE, path, 0)?;
    enter(kernel, dentry)
}

fn fchdir(kernel: &mut Kernel, fd: Fd) -> SyscallResult {
    let file = kernel.process().descriptors.get(fd)?.file;
    enter(kernel, filesystem::dentry_of(kernel, file))
}

fn enter(kernel: &mut Kernel, dentry: Dentry) -> SyscallResult {
    let directory = searchable(kernel, dentry)?;
    kernel.fs_context().directory = directory;
    filesystem::inotify::end_unheld(kernel);
    Ok(0)
}

fn chroot(kernel: &mut Kernel, path: Text) -> SyscallResult {
    let dentry = Walk::find_text(kernel, HERE, path, 0)?;
    let root = searchable(kernel, dentry)?;
    kernel.credentials().require(CAP_SYS_CHROOT)?;
    kernel.fs_context().root = root;
    Ok(0)
}

fn searchable(kernel: &Kernel, dentry: Dentry) -> Result<Dentry, Errno> {
    if !dentry.is_dir() {
        return Err(Errno::ENOTDIR);
    }
    dentry.require(kernel.credentials(), Access::EXECUTE).map(|()| dentry)
}

fn umask(kernel: &mut Kernel, mask: u32) -> SyscallResult {
    let before = core::mem::replace(&mut kernel.fs_context().umask, mask & 0o777);
    Ok(before.into())
}

/// Answers as for any file system that can't be exported.
fn name_to_handle_at(
    kernel: &mut Kernel,
    fd: Fd,
    path: Text,
    _handle: u64,
    _mount: u64,
    flags: u32,
) -> SyscallResult {
    Walk::find_text(kernel, fd, path, super::name::following_only_if_asked(flags))?;
    Err(Errno::EOPNOTSUPP.into())
}
