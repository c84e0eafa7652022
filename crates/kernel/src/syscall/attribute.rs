//! Calls that read and change a file's attributes.

use linux_raw_sys::general::*;

use super::{HERE, allow_only};
use crate::filesystem::hard_links::{self, Seen};
use crate::filesystem::status::{Stat, StatFs, Statx};
use crate::filesystem::{self, Access, Attributes, Dentry, Timestamp, Walk, inotify};
use crate::prelude::*;

syscalls![
    stat(_, Stat),
    lstat(_, Stat),
    fstat(_, Stat),
    newfstatat(_, _, Stat, At),
    statx(_, _, At, _, _),
    statfs,
    fstatfs,
    chmod(_, Mode),
    fchmod(_, Mode),
    fchmodat(_, _, Mode),
    fchmodat2,
    chown,
    lchown,
    fchown,
    fchownat,
    utime,
    utimes,
    futimesat,
    utimensat,
    quotactl
];

const LOOKUP_FLAGS: u32 = AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH;

fn stat(kernel: &mut Kernel, path: Text, into: UserPtr<Stat>) -> SyscallResult {
    newfstatat(kernel, HERE, path, into, 0)
}

fn lstat(kernel: &mut Kernel, path: Text, into: UserPtr<Stat>) -> SyscallResult {
    newfstatat(kernel, HERE, path, into, AT_SYMLINK_NOFOLLOW)
}

fn fstat(kernel: &mut Kernel, fd: Fd, into: UserPtr<Stat>) -> SyscallResult {
    kernel.process().descriptors.get(fd)?;
    newfstatat(kernel, fd, Text(0), into, AT_EMPTY_PATH)
}

fn newfstatat(
    kernel: &mut Kernel,
    fd: Fd,
    path: Text,
    into: UserPtr<Stat>,
    flags: u32,
) -> SyscallResult {
    let dentry = find_for_status(kernel, fd, path, flags)?;
    let status = Stat::of(kernel, &dentry);
    kernel.user.write(into, &status)?;
    Ok(0)
}

fn statx(
    kernel: &mut Kernel,
    fd: Fd,
    path: Text,
    flags: u32,
    mask: u32,
    into: UserPtr<Statx>,
) -> SyscallResult {
    if mask & STATX__RESERVED != 0 || flags & AT_STATX_SYNC_TYPE == AT_STATX_SYNC_TYPE {
        return Err(Errno::EINVAL.into());
    }
    let dentry = find_for_status(kernel, fd, path, flags)?;
    let status = Statx::of(kernel, &dentry, mask);
    kernel.user.write(into, &status)?;
    Ok(0)
}

fn find_for_status(kernel: &mut Kernel, fd: Fd, path: Text, flags: u32) -> Result<Dentry> {
    allow_only(flags, LOOKUP_FLAGS | AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE)?;
    let dentry = match path.0 == 0 && flags & AT_EMPTY_PATH != 0 {
        true => Walk::find(kernel, fd, b"", flags)?,
        false => Walk::find_text(kernel, fd, path, flags)?,
    };
    filesystem::sharing::on_status(kernel, &dentry);
    let is_of_descriptor = flags & AT_EMPTY_PATH != 0 && dentry.opens.get() > 0;
    hard_links::on_status(
        &dentry,
        if is_of_descriptor { Seen::ByDescriptor } else { Seen::ByName },
    );
    Ok(dentry)
}

fn statfs(kernel: &mut Kernel, path: Text, into: UserPtr<StatFs>) -> SyscallResult {
    let dentry = Walk::find_text(kernel, HERE, path, 0)?;
    let status = StatFs::of(kernel, &dentry);
    kernel.user.write(into, &status)?;
    Ok(0)
}

fn fstatfs(kernel: &mut Kernel, fd: Fd, into: UserPtr<StatFs>) -> SyscallResult {
    let file = kernel.process().descriptors.get(fd)?.file;
    let status = StatFs::of(kernel, &filesystem::dentry_of(kernel, file));
    kernel.user.write(into, &status)?;
    Ok(0)
}

/// Quotas belong to a block device, and a host has none that can be named.
fn quotactl(kernel: &mut Kernel, command: u32, device: Text) -> SyscallResult {
    const KINDS: u32 = 3;
    const SYNC: u32 = 0x80_0001;
    match (command >> 8, device) {
        _ if command & 0xff >= KINDS => Err(Errno::EINVAL.into()),
        (SYNC, Text(0)) => Ok(0),
        (_, Text(0)) => Err(Errno::ENODEV.into()),
        _ => Walk::find_text(kernel, HERE, device, 0).and(Err(Errno::ENOTBLK.into())),
    }
}

fn change(
    kernel: &mut Kernel,
    dentry: &Dentry,
    edit: impl FnOnce(&mut Attributes),
) -> SyscallResult {
    dentry.require_writable_mount(kernel)?;
    let before = (dentry.mode(), dentry.owner());
    filesystem::sharing::before_permissions(kernel, dentry);
    dentry.change(kernel, edit);
    if before != (dentry.mode(), dentry.owner()) {
        filesystem::sharing::on_permissions(kernel, dentry);
    }
    inotify::happened(kernel, dentry, IN_ATTRIB);
    Ok(0)
}

fn chmod(kernel: &mut Kernel, path: Text, mode: u32) -> SyscallResult {
    fchmodat2(kernel, HERE, path, mode, 0)
}

fn fchmod(kernel: &mut Kernel, fd: Fd, mode: u32) -> SyscallResult {
    let dentry = filesystem::usable_node(kernel, fd)?;
    set_mode(kernel, &dentry, mode)
}

fn fchmodat(kernel: &mut Kernel, fd: Fd, path: Text, mode: u32) -> SyscallResult {
    fchmodat2(kernel, fd, path, mode, 0)
}

fn fchmodat2(kernel: &mut Kernel, fd: Fd, path: Text, mode: u32, flags: u32) -> SyscallResult {
    allow_only(flags, LOOKUP_FLAGS)?;
    let dentry = Walk::find_text(kernel, fd, path, flags)?;
    set_mode(kernel, &dentry, mode)
}

fn set_mode(kernel: &mut Kernel, dentry: &Dentry, mode: u32) -> SyscallResult {
    if dentry.kind() == S_IFLNK {
        return Err(Errno::EOPNOTSUPP.into());
    }
    if !dentry.is_callers(kernel)
        || dentry.regular().is_some_and(|it| it.is_sealed_against_mode(mode))
    {
        return Err(Errno::EPERM.into());
    }
    let who = kernel.credentials();
    let forbidden = if who.in_group(dentry.owner().1) || who.can(CAP_FSETID) { 0 } else { S_ISGID };
    change(kernel, dentry, |attributes| {
        attributes.mode = attributes.mode & S_IFMT | mode & 0o7777 & !forbidden
    })
}

fn chown(kernel: &mut Kernel, path: Text, uid: i32, gid: i32) -> SyscallResult {
    fchownat(kernel, HERE, path, uid, gid, 0)
}

fn lchown(kernel: &mut Kernel, path: Text, uid: i32, gid: i32) -> SyscallResult {
    fchownat(kernel, HERE, path, uid, gid, AT_SYMLINK_NOFOLLOW)
}

fn fchown(kernel: &mut Kernel, fd: Fd, uid: i32, gid: i32) -> SyscallResult {
    let dentry = filesystem::usable_node(kernel, fd)?;
    set_owner(kernel, &dentry, uid, gid)
}

fn fchownat(
    kernel: &mut Kernel,
    fd: Fd,
    path: Text,
    uid: i32,
    gid: i32,
    flags: u32,
) -> SyscallResult {
    allow_only(flags, LOOKUP_FLAGS)?;
    let dentry = Walk::find_text(kernel, fd, path, flags)?;
    set_owner(kernel, &dentry, uid, gid)
}

fn set_owner(kernel: &mut Kernel, dentry: &Dentry, uid: i32, gid: i32) -> SyscallResult {
    let (who, (owner, group)) = (kernel.credentials(), dentry.owner());
    let or_kept = |id: i32, old| if id == -1 { old } else { id as u32 };
    let (new_owner, new_group) = (or_kept(uid, owner), or_kept(gid, group));
    let is_owners_right = who.uid.filesystem == owner
        && new_owner == owner
        && (new_group == group || who.in_group(new_group));
    if (uid, gid) != (-1, -1) && !is_owners_right && !who.can(CAP_CHOWN) {
        return Err(Errno::EPERM.into());
    }
    change(kernel, dentry, |attributes| {
        (attributes.uid, attributes.gid) = (new_owner, new_group);
        if attributes.mode & S_IFMT != S_IFDIR {
            attributes.mode = attributes.unprivileged_mode();
        }
    })
}

fn utime(kernel: &mut Kernel, path: Text, times: UserPtr<[i64; 2]>) -> SyscallResult {
    let times = kernel.user.read_optional(times)?;
    set_times(
        kernel,
        HERE,
        path,
        times.map(|times| times.map(|seconds| Timestamp { seconds, nanos: 0 })),
        0,
    )
}

fn utimes(kernel: &mut Kernel, path: Text, times: UserPtr<[[i64; 2]; 2]>) -> SyscallResult {
    futimesat(kernel, HERE, path, times)
}

fn futimesat(
    kernel: &mut Kernel,
    fd: Fd,
    path: Text,
    times: UserPtr<[[i64; 2]; 2]>,
) -> SyscallResult {
    let stamp =
        |[seconds, micros]: [i64; 2]| Timestamp { seconds, nanos: micros.saturating_mul(1000) };
    let times = kernel.user.read_optional(times)?;
    set_times(kernel, fd, path, times.map(|times| times.map(stamp)), 0)
}

fn utimensat(
    kernel: &mut Kernel,
    fd: Fd,
    path: Text,
    times: UserPtr<[Timestamp; 2]>,
    flags: u32,
) -> SyscallResult {
    let times = kernel.user.read_optional(times)?;
    set_times(kernel, fd, path, times, flags)
}

fn set_times(
    kernel: &mut Kernel,
    fd: Fd,
    path: Text,
    times: Option<[Timestamp; 2]>,
    flags: u32,
) -> SyscallResult {
    const NOW: i64 = UTIME_NOW as i64;
    const OMIT: i64 = UTIME_OMIT as i64;
    let times = times.unwrap_or([Timestamp { seconds: 0, nanos: NOW }; 2]);
    if times.iter().all(|time| time.nanos == OMIT) {
        return Ok(0);
    }
    let is_by_descriptor = path.0 == 0 && fd != HERE;
    allow_only(flags, if is_by_descriptor { 0 } else { LOOKUP_FLAGS })?;
    let dentry = match is_by_descriptor {
        true => filesystem::usable_node(kernel, fd)?,
        false => Walk::find_text(kernel, fd, path, flags)?,
    };
    if times.iter().any(|time| !matches!(time.nanos, 0..1_000_000_000 | NOW | OMIT)) {
        return Err(Errno::EINVAL.into());
    }
    if !dentry.is_callers(kernel) {
        if times.iter().any(|time| time.nanos != NOW) {
            return Err(Errno::EPERM.into());
        }
        dentry.require(kernel.credentials(), Access::WRITE)?;
    }
    dentry.require_writable_mount(kernel)?;
    dentry.end_unseen_stores(kernel);
    dentry.change(kernel, |attributes| {
        for (stamp, time) in
            [&mut attributes.accessed, &mut attributes.modified].into_iter().zip(times)
        {
            match time.nanos {
                OMIT => {}
                NOW => *stamp = attributes.changed,
                _ => *stamp = time,
            }
        }
    });
    let event = match times.map(|time| time.nanos) {
        [OMIT, _] => IN_MODIFY,
        [_, OMIT] => IN_ACCESS,
        _ => IN_ATTRIB,
    };
    filesystem::sharing::on_change(kernel, &dentry);
    inotify::happened(kernel, &dentry, event);
    Ok(0)
}
