//! xattr(7). The lower layer has none.

use linux_raw_sys::general::*;

use crate::filesystem::{self, Access, Dentry, Volume, Walk, inotify};
use crate::prelude::*;

/// Declares a call in its three forms: by path, by the path of a link itself, and by descriptor.
macro_rules! forms {
    ($action:ident($($argument:ident: $type:ty),*): $by_path:ident, $by_link:ident, $by_fd:ident) => {
        fn $by_path(kernel: &mut Kernel, path: Text, $($argument: $type),*) -> SyscallResult {
            let dentry = Walk::find_text(kernel, Fd::WORKING_DIRECTORY, path, 0)?;
            $action(kernel, &dentry, $($argument),*)
        }

        fn $by_link(kernel: &mut Kernel, path: Text, $($argument: $type),*) -> SyscallResult {
            let dentry = Walk::find_text(kernel, Fd::WORKING_DIRECTORY, path, AT_SYMLINK_NOFOLLOW)?;
            $action(kernel, &dentry, $($argument),*)
        }

        fn $by_fd(kernel: &mut Kernel, fd: Fd, $($argument: $type),*) -> SyscallResult {
            let dentry = filesystem::usable_node(kernel, fd)?;
            $action(kernel, &dentry, $($argument),*)
        }
    };
}

forms!(get(name: Text, into: u64, size: usize): getxattr, lgetxattr, fgetxattr);
forms!(set(name: Text, value: UserPtr<u8>, size: usize, flags: u32): setxattr, lsetxattr, fsetxattr);
forms!(list(into: u64, size: usize): listxattr, llistxattr, flistxattr);
forms!(remove(name: Text): removexattr, lremovexattr, fremovexattr);

syscalls![
    getxattr,
    lgetxattr,
    fgetxattr,
    setxattr,
    lsetxattr,
    fsetxattr,
    listxattr,
    llistxattr,
    flistxattr,
    removexattr,
    lremovexattr,
    fremovexattr,
];

fn get(kernel: &mut Kernel, dentry: &Dentry, name: Text, into: u64, size: usize) -> SyscallResult {
    let name = admitted_name(kernel, dentry, name, Access::READ)?;
    answer(
        kernel,
        dentry.extended_attributes.borrow().get(&name).ok_or(Errno::ENODATA)?,
        into,
        size,
    )
}

fn list(kernel: &Kernel, dentry: &Dentry, into: u64, size: usize) -> SyscallResult {
    let sees_all = kernel.credentials().can(CAP_SYS_ADMIN);
    let all = dentry.extended_attributes.borrow();
    let visible = all.keys().filter(|name| sees_all || !name.starts_with(b"trusted."));
    answer(
        kernel,
        &visible.flat_map(|name| name.iter().copied().chain([0])).collect::<Vec<_>>(),
        into,
        size,
    )
}

fn set(
    kernel: &mut Kernel,
    dentry: &Dentry,
    name: Text,
    value: UserPtr<u8>,
    size: usize,
    flags: u32,
) -> SyscallResult {
    super::allow_only(flags, XATTR_CREATE | XATTR_REPLACE)?;
    if size > XATTR_SIZE_MAX as usize {
        return Err(Errno::E2BIG.into());
    }
    let name = admitted_name(kernel, dentry, name, Access::WRITE)?;
    if name.starts_with(b"system.") {
        // As on a file system mounted without access control lists.
        return Err(Errno::EOPNOTSUPP.into());
    }
    let value = kernel.user.read_array(value, size)?;
    match dentry.extended_attributes.borrow().contains_key(&name) {
        true if flags & XATTR_CREATE != 0 => return Err(Errno::EEXIST.into()),
        false if flags & XATTR_REPLACE != 0 => return Err(Errno::ENODATA.into()),
        _ => {}
    }
    if dentry.volume == Volume::Disk && !fits_on_ext4(dentry, &name, &value) {
        return Err(Errno::ENOSPC.into());
    }
    change(kernel, dentry, name, Some(value))
}

/// ext4 keeps small attributes in the spare end of the inode, and all the others in one block.
fn fits_on_ext4(dentry: &Dentry, name: &[u8], value: &[u8]) -> bool {
    const ROOM_IN_INODE: usize = 88;
    const ROOM_IN_BLOCK: usize = 4060;
    const ENTRY_BYTES: usize = 16;
    let stored_bytes = |(name, value): (&[u8], &[u8])| {
        let without_namespace = name.splitn(2, |&byte| byte == b'.').last().unwrap_or_default();
        ENTRY_BYTES + without_namespace.len().next_multiple_of(4) + value.len().next_multiple_of(4)
    };
    let all = dentry.extended_attributes.borrow();
    let others = all.iter().map(|(name, value)| (&name[..], &value[..])).filter(|it| it.0 != name);
    let (mut in_inode, mut in_block) = (0, 0);
    for bytes in others.chain([(name, value)]).map(stored_bytes) {
        *(if in_inode + bytes <= ROOM_IN_INODE { &mut in_inode } else { &mut in_block }) += bytes;
    }
    in_block <= ROOM_IN_BLOCK
}

fn remove(kernel: &mut Kernel, dentry: &Dentry, name: Text) -> SyscallResult {
    let name = admitted_name(kernel, dentry, name, Access::WRITE)?;
    dentry.extended_attributes.borrow().get(&name).ok_or(Errno::ENODATA)?;
    change(kernel, dentry, name, None)
}

fn change(
    kernel: &mut Kernel,
    dentry: &Dentry,
    name: Vec<u8>,
    value: Option<Vec<u8>>,
) -> SyscallResult {
    dentry.require_writable_mount(kernel)?;
    dentry.set_extended(kernel, name, value);
    crate::filesystem::sharing::on_change(kernel, dentry);
    inotify::happened(kernel, dentry, IN_ATTRIB);
    Ok(0)
}

/// With a size of zero, only tells how much room the answer needs.
fn answer(kernel: &Kernel, bytes: &[u8], into: u64, size: usize) -> SyscallResult {
    match size {
        0 => {}
        _ if size < bytes.len() => return Err(Errno::ERANGE.into()),
        _ => kernel.user.write_bytes(into, bytes)?,
    }
    Ok(bytes.len() as u64)
}

/// Reads a name, and applies the rules of its namespace.
fn admitted_name(kernel: &Kernel, dentry: &Dentry, name: Text, access: Access) -> Result<Vec<u8>> {
    let name = kernel.user.read_text(name, XATTR_NAME_MAX as usize + 1)?;
    let name = name.filter(|name| !name.is_empty()).ok_or(Errno::ERANGE)?;
    let is_administrator = kernel.credentials().can(CAP_SYS_ADMIN);
    let is_allowed = match name.split_inclusive(|&byte| byte == b'.').next().unwrap_or_default() {
        _ if !dentry.volume.stores_files() => return Err(Errno::EOPNOTSUPP.into()),
        namespace @ (b"user." | b"trusted." | b"security.") if namespace == name => {
            return Err(Errno::EINVAL.into());
        }
        b"user." if matches!(dentry.kind(), S_IFREG | S_IFDIR) => {
            dentry.require(kernel.credentials(), access).map(|()| true)?
        }
        b"user." => false,
        b"trusted." => is_administrator,
        b"security." => is_administrator || access == Access::READ,
        b"system."
            if matches!(&name[..], b"system.posix_acl_access" | b"system.posix_acl_default") =>
        {
            true
        }
        _ => return Err(Errno::EOPNOTSUPP.into()),
    };
    match is_allowed {
        true => Ok(name),
        false if access == Access::READ => Err(Errno::ENODATA.into()),
        false => Err(Errno::EPERM.into()),
    }
}
