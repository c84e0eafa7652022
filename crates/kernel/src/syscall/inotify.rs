//! inotify(7).

use linux_raw_sys::general::*;

use crate::filesystem::inotify::Inotify;
use crate::filesystem::{Access, Walk};
use crate::prelude::*;

syscalls![inotify_init, inotify_init1, inotify_add_watch, inotify_rm_watch];

fn inotify_init(kernel: &mut Kernel) -> SyscallResult {
    inotify_init1(kernel, 0)
}

fn inotify_init1(kernel: &mut Kernel, flags: u32) -> SyscallResult {
    super::allow_only(flags, IN_CLOEXEC | IN_NONBLOCK)?;
    let instance = Rc::new(Inotify::new(kernel)?);
    kernel.open_object(instance, O_RDONLY | flags)
}

fn inotify_add_watch(kernel: &mut Kernel, fd: Fd, path: Text, mask: u32) -> SyscallResult {
    const MODES: u32 = IN_MASK_ADD | IN_MASK_CREATE;
    const OPTIONS: u32 = MODES | IN_ONLYDIR | IN_DONT_FOLLOW | IN_EXCL_UNLINK | IN_ONESHOT;
    super::allow_only(
        mask,
        IN_ALL_EVENTS | IN_UNMOUNT | IN_Q_OVERFLOW | IN_IGNORED | IN_ISDIR | OPTIONS,
    )?;
    if mask == 0 || mask & MODES == MODES {
        return Err(Errno::EINVAL.into());
    }
    let (_, instance) = kernel.object_at::<Inotify>(fd)?;
    let flags = if mask & IN_DONT_FOLLOW != 0 { AT_SYMLINK_NOFOLLOW } else { 0 };
    let dentry = Walk::find_text(kernel, Fd::WORKING_DIRECTORY, path, flags)?;
    if mask & IN_ONLYDIR != 0 && !dentry.is_dir() {
        return Err(Errno::ENOTDIR.into());
    }
    dentry.require(kernel.credentials(), Access::READ)?;
    instance.add_watch(kernel, &dentry, mask)
}

fn inotify_rm_watch(kernel: &mut Kernel, fd: Fd, watch: i32) -> SyscallResult {
    kernel.object_at::<Inotify>(fd)?.1.remove_watch(kernel, watch)
}
