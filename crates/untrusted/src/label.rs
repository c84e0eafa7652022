//! Marks a run, a store or a report as Tidelock's own, even for a user who may not open it. Linux lets
//! anybody list the names of a file's extended attributes.

use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{XattrFlags, fsetxattr, listxattr};

const NAME: &str = "user.tidelock";
/// Linux's `XATTR_LIST_MAX`.
const MAX_LIST_BYTES: usize = 64 << 10;

/// Does nothing on a file system without such attributes.
pub fn put_on(file: impl AsFd) {
    fsetxattr(file, NAME, b"", XattrFlags::empty()).ok();
}

pub fn is_on(path: &Path) -> bool {
    let mut names = vec![0; MAX_LIST_BYTES];
    let length = listxattr(path, &mut names[..]).unwrap_or(0);
    names[..length].split(|&byte| byte == 0).any(|name| name == NAME.as_bytes())
}
