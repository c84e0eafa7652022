//! The ioctls that concern an inode, whatever has it open, and the flags of chattr(1).

use linux_raw_sys::general::*;
use linux_raw_sys::ioctl::{
    FICLONE, FICLONERANGE, FIGETBSZ, FIOQSIZE, FS_IOC_FIEMAP, FS_IOC_GETFLAGS, FS_IOC_SETFLAGS,
};

use super::status::Stat;
use super::{Dentry, Volume, dentry_of};
use crate::prelude::*;

/// Only other programs heed the first, and no file's `atime` moves. A new file gets its directory's.
pub(super) const INHERITED_FLAGS: u32 = FS_NODUMP_FL | FS_NOATIME_FL;
/// ext4 only remembers these too.
const IDLE_FLAGS: u32 = FS_SECRM_FL | FS_UNRM_FL | FS_COMPR_FL | FS_NOTAIL_FL | FS_TOPDIR_FL;
const GUARDING_FLAGS: u32 = FS_IMMUTABLE_FL | FS_APPEND_FL;
const WRITING_FLAGS: u32 = FS_SYNC_FL | FS_DIRSYNC_FL | FS_JOURNAL_DATA_FL | FS_PROJINHERIT_FL;

/// `None` if `request` is for the open file's own object to answer.
pub fn for_any_inode(
    kernel: &mut Kernel,
    file: FileId,
    request: u32,
    argument: u64,
) -> Option<SyscallResult> {
    Some(match request {
        FIGETBSZ | FIOQSIZE | FS_IOC_GETFLAGS | FS_IOC_SETFLAGS => {
            answer(kernel, &dentry_of(kernel, file), request, UserPtr::new(argument)).map(|()| 0)
        }
        // As on the many file systems that neither share extents nor tell where they lie.
        FICLONE => refuse_clone(kernel, argument, file),
        FICLONERANGE => match kernel.user.read(UserPtr::<[u64; 4]>::new(argument)) {
            Ok([source, ..]) => refuse_clone(kernel, source, file),
            Err(errno) => Err(errno.into()),
        },
        FS_IOC_FIEMAP => Err(Errno::EOPNOTSUPP.into()),
        _ => return None,
    })
}

/// Linux checks both files before it asks the file system, which can't clone.
fn refuse_clone(kernel: &mut Kernel, source: u64, sink: FileId) -> SyscallResult {
    let source = kernel.usable_file(Fd(source as _))?;
    let [from, to] = [source, sink].map(|file| dentry_of(kernel, file));
    let (source, sink) = (&kernel.files[source], &kernel.files[sink]);
    let is_allowed = source.is_readable() && sink.is_writable() && sink.flags & O_APPEND == 0;
    let errno = match (from.kind(), to.kind()) {
        _ if from.volume != to.volume => Errno::EXDEV,
        // Pipes have a file system of their own, and so do sockets.
        (one, other) if from.volume == Volume::Foreign && one != other => Errno::EXDEV,
        (S_IFDIR, _) | (_, S_IFDIR) => Errno::EISDIR,
        (S_IFREG, S_IFREG) if is_allowed => Errno::EOPNOTSUPP,
        (S_IFREG, S_IFREG) => Errno::EBADF,
        _ => Errno::EINVAL,
    };
    Err(errno.into())
}

fn answer(kernel: &mut Kernel, dentry: &Dentry, request: u32, number: UserPtr<u32>) -> Result<()> {
    let extents = if dentry.volume == Volume::Disk { FS_EXTENT_FL } else { 0 };
    Ok(match request {
        FIGETBSZ if matches!(dentry.volume, Volume::Proc | Volume::Terminals) => {
            kernel.user.write(number, &1024)
        }
        FIGETBSZ => kernel.user.write(number, &4096),
        _ if !matches!(dentry.kind(), S_IFREG | S_IFDIR) => return Err(Errno::ENOTTY.into()),
        FIOQSIZE => kernel.user.write(number.cast(), &Stat::of(kernel, dentry).used_bytes()),
        _ if !dentry.volume.stores_files() => return Err(Errno::ENOTTY.into()),
        FS_IOC_GETFLAGS => kernel.user.write(number, &(dentry.attributes.get().flags | extents)),
        _ => return set_flags(kernel, dentry, kernel.user.read(number)? & !extents),
    }?)
}

fn set_flags(kernel: &mut Kernel, dentry: &Dentry, flags: u32) -> Result<()> {
    let may_guard = kernel.credentials().can(CAP_LINUX_IMMUTABLE);
    if !dentry.is_callers(kernel) || flags & GUARDING_FLAGS != 0 && !may_guard {
        return Err(Errno::EPERM.into());
    }
    let of_ext4 = if dentry.volume == Volume::Disk { IDLE_FLAGS | WRITING_FLAGS } else { 0 };
    if flags & !(INHERITED_FLAGS | GUARDING_FLAGS | of_ext4) != 0 {
        return Err(Errno::EOPNOTSUPP.into());
    }
    if flags & (GUARDING_FLAGS | WRITING_FLAGS) != 0 {
        return Err(Error::unsupported("ioctl:inode_flags", Errno::EOPNOTSUPP));
    }
    dentry.change(kernel, |attributes| attributes.flags = flags);
    Ok(())
}
