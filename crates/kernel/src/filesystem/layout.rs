//! What every host has in place of the machine's own: mount points, scratch directories, devices, and
//! the files in `/etc` that describe a machine. Each is a [`Builtin`] until it is first looked up.

use linux_raw_sys::general::*;
use tidelock_protocol::lower::{Answer, Question, SCRATCH_DIRS, split_image};

use super::content::Content;
use super::dentry::Dentry;
use super::directory::Dir;
use super::image::Image;
use super::inode::{Attributes, Body, Inode, Volume};
use super::lower::{LowerVisibility, Origin};
use super::pseudo::PseudoEntry;
use super::{device, etc, order_command};
use crate::prelude::*;

pub enum Builtin {
    /// The lower layer's directory, or an empty one if it has none.
    Dir,
    /// A directory that anyone may write, and that starts all but empty.
    Scratch(Volume),
    Devices,
    /// The same, but left out of listings, since Linux has no such directory.
    OwnDevices,
    Program(fn() -> Vec<u8>),
    Pseudo(Volume),
    Device(u32),
    /// The socket that `syslog` sends to.
    SystemLog,
    Link(&'static str),
    Fixed(&'static [u8]),
    Text(fn(&Kernel) -> String),
    Absent,
}

/// The first three are not for images, which have what their layers give them.
const ROOT: &[(&str, Builtin)] = &[
    ("run", Builtin::Scratch(Volume::Run)),
    ("tmp", Builtin::Scratch(Volume::Disk)),
    ("var", Builtin::Dir),
    ("dev", Builtin::Devices),
    ("etc", Builtin::Dir),
    ("proc", Builtin::Pseudo(Volume::Proc)),
    ("sys", Builtin::Pseudo(Volume::Sys)),
    // How programs tell that the machine is a container.
    (".dockerenv", Builtin::Absent),
];

const VAR: &[(&str, Builtin)] = &[
    ("lock", Builtin::Link("/run/lock")),
    ("run", Builtin::Link("/run")),
    ("tmp", Builtin::Scratch(Volume::Disk)),
];

/// The first entry is not for images, since a container has none.
const DEV: &[(&str, Builtin)] = &[
    ("log", Builtin::SystemLog),
    ("fd", Builtin::Link("/proc/self/fd")),
    ("full", Builtin::Device(device::FULL)),
    ("net", Builtin::Devices),
    ("null", Builtin::Device(device::NULL)),
    ("ptmx", Builtin::Device(device::TERMINAL_MULTIPLEXER)),
    ("pts", Builtin::Pseudo(Volume::Terminals)),
    ("random", Builtin::Device(device::RANDOM)),
    ("shm", Builtin::Scratch(Volume::SharedMemory)),
    ("stderr", Builtin::Link("/proc/self/fd/2")),
    ("stdin", Builtin::Link("/proc/self/fd/0")),
    ("stdout", Builtin::Link("/proc/self/fd/1")),
    ("tidelock", Builtin::OwnDevices),
    ("tty", Builtin::Device(device::OWN_TERMINAL)),
    ("urandom", Builtin::Device(device::URANDOM)),
    ("zero", Builtin::Device(device::ZERO)),
];

/// The entries that lie over the lower layer's directory at `path`.
pub fn builtins(path: &[u8]) -> &'static [(&'static str, Builtin)] {
    let (image, path) = split_image(path);
    match path {
        b"" if image.is_empty() => ROOT,
        b"" => &ROOT[3..],
        b"/dev" => &DEV[usize::from(!image.is_empty())..],
        b"/dev/net" => &[("tun", Builtin::Device(device::TUN))],
        b"/dev/tidelock" => &[
            ("channel", Builtin::Device(device::ORDERS)),
            ("composer", Builtin::Program(|| tidelock_composer::PROGRAM.into())),
            ("order", Builtin::Program(order_command::program)),
        ],
        b"/etc" => etc::ENTRIES,
        b"/run" if image.is_empty() => &[("lock", Builtin::Scratch(Volume::Run))],
        b"/var" if image.is_empty() => VAR,
        _ => &[],
    }
}

/// A container runtime provides these, so an image's own are leftovers. The exception is `gai.conf`,
/// which images have only as a comment.
const OVER_IMAGES: [&str; 6] =
    ["gai.conf", "hostname", "hosts", "machine-id", "mtab", "resolv.conf"];

pub fn is_in_scratch_dir(path: &[u8]) -> bool {
    let mut rests = SCRATCH_DIRS.iter().filter_map(|it| path.strip_prefix(it.as_bytes()));
    rests.any(|rest| rest.starts_with(b"/"))
}

impl Builtin {
    /// One of `S_IF*`.
    pub fn kind(&self) -> Option<u32> {
        match self {
            Self::Dir | Self::Scratch(_) | Self::Devices | Self::OwnDevices | Self::Pseudo(..) => {
                Some(S_IFDIR)
            }
            Self::Device(_) => Some(S_IFCHR),
            Self::SystemLog => Some(S_IFSOCK),
            Self::Link(_) => Some(S_IFLNK),
            Self::Fixed(_) | Self::Text(_) | Self::Program(_) => Some(S_IFREG),
            Self::Absent => None,
        }
    }

    /// Whether an image's own entry of this name takes its place.
    pub fn yields_to_image(&self, name: &str) -> bool {
        match self {
            Self::Scratch(_)
            | Self::Devices
            | Self::OwnDevices
            | Self::Pseudo(..)
            | Self::Device(_) => false,
            _ => !OVER_IMAGES.contains(&name),
        }
    }

    pub fn instantiate(
        &self,
        kernel: &Kernel,
        origin: &Origin,
        parent: &Dentry,
        name: &[u8],
    ) -> Option<Rc<Inode>> {
        let path = origin.path_of(name);
        let dir = |reach| Dir::body(Some(Origin { path: path.clone(), reach, withheld: 0 }));
        let (here, user) = (parent.volume, kernel.plan.uid);
        let (volume, permissions, owner, body) = match *self {
            Self::Dir => {
                let exists = kernel.platform.ask(Question::Stat, &path) == Answer::Directory;
                (
                    here,
                    0o755,
                    user,
                    dir(if exists { LowerVisibility::All } else { LowerVisibility::Nothing }),
                )
            }
            Self::Scratch(volume) => (volume, 0o1777, 0, dir(LowerVisibility::Mentioned)),
            Self::Devices | Self::OwnDevices => {
                (Volume::Dev, 0o755, user, dir(LowerVisibility::Nothing))
            }
            Self::Pseudo(volume) => (
                volume,
                0o555,
                0,
                Body::Pseudo(PseudoEntry::top(kernel.filesystem.pseudo_roots, volume)),
            ),
            Self::Device(number) => (here, 0o666, 0, Body::Special(number)),
            Self::SystemLog => (here, 0o666, 0, Body::Special(0)),
            Self::Link(target) => (here, 0o777, user, Body::Link(target.as_bytes().into())),
            Self::Fixed(bytes) => (here, 0o644, user, Content::body(Image::generated(bytes))),
            Self::Text(write) => {
                (here, 0o644, user, Content::body(Image::generated(write(kernel).as_bytes())))
            }
            Self::Program(write) => (here, 0o755, 0, Content::body(Image::generated(&write()))),
            Self::Absent => return None,
        };
        let attributes = Attributes::installed(kernel, self.kind()? | permissions, owner);
        Some(Inode::new(parent.number_of_child(name), volume, attributes, body))
    }
}
