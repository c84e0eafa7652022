//! `/proc/PID/ns`. A host has one namespace of each kind, with the number that Linux gives its first.

use linux_raw_sys::general::{O_CLOEXEC, S_IFREG};

use super::Shape::{Jump, Private};
use super::Table;
use crate::file::Object;
use crate::filesystem::Dentry;
use crate::prelude::*;

struct Namespace {
    kind: &'static str,
    inode: u64,
}

const USER: Namespace = Namespace { kind: "user", inode: 4026531837 };
const NS_GET_USERNS: u32 = 0xb701;
const NS_GET_PARENT: u32 = 0xb702;

macro_rules! links {
    ($($name:literal $kind:literal $inode:literal,)*) => {&[$((
        $name,
        Private(&Jump(|kernel, _| Ok(Dentry::foreign(kernel, Rc::new(Namespace { kind: $kind, inode: $inode }))))),
    )),*]};
}

pub const LINKS: Table = links! {
    "cgroup" "cgroup" 4026531835,
    "ipc" "ipc" 4026531839,
    "mnt" "mnt" 4026531841,
    "net" "net" 4026531840,
    "pid" "pid" 4026531836,
    "pid_for_children" "pid" 4026531836,
    "time" "time" 4026531834,
    "time_for_children" "time" 4026531834,
    "user" "user" 4026531837,
    "uts" "uts" 4026531838,
};

impl Object for Namespace {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        format!("{}:[{}]", self.kind, self.inode).into()
    }

    fn mode_and_inode(&self) -> (u32, u64) {
        (S_IFREG | 0o444, self.inode)
    }

    /// The first namespaces have no parents, and belong to the first user namespace.
    fn ioctl(&self, kernel: &mut Kernel, _: FileId, request: u32, _: u64) -> SyscallResult {
        match (request, self.kind) {
            (NS_GET_USERNS, "user") | (NS_GET_PARENT, "user" | "pid") => Err(Errno::EPERM.into()),
            (NS_GET_USERNS, _) => kernel.open_object(Rc::new(USER), O_CLOEXEC),
            (NS_GET_PARENT, _) => Err(Errno::EINVAL.into()),
            _ if request >> 8 & 0xff == NS_GET_PARENT >> 8 => {
                Err(Error::unsupported("ioctl:nsfs", Errno::ENOTTY))
            }
            _ => Err(Errno::ENOTTY.into()),
        }
    }

    fn reopen(self: Rc<Self>, kernel: &mut Kernel, flags: u32) -> Result<FileId> {
        Ok(kernel.files.open(self, flags))
    }
}
