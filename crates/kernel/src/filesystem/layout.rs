//! What every host has in place of the machine's own: mount points, scratch folders, devices, and
//! the files in `/etc` that describe a machine. Each is a [`Seed`] until it is first looked up.

use linux_raw_sys::general::*;
use tidelock_protocol::lower::{Answer, Question, SCRATCH_FOLDERS};

use super::content::Content;
use super::disk::Disk;
use super::folder::Folder;
use super::image::Image;
use super::inode::{Attributes, Body, Inode, Volume};
use super::lower::{Origin, Reach};
use super::made::{self, Made};
use super::node::Node;
use super::walk::Walk;
use super::{device, etc};
use crate::prelude::*;

pub enum Seed {
    /// The lower layer's folder, or an empty one if it has none.
    Folder,
    /// A folder that anyone may write, and that starts all but empty.
    Scratch(Volume),
    Devices,
    Made(Volume, &'static made::Shape),
    Device(u32),
    Link(&'static str),
    Fixed(&'static [u8]),
    Text(fn(&Kernel) -> String),
    Absent,
}

const ROOT: &[(&str, Seed)] = &[
    ("dev", Seed::Devices),
    ("etc", Seed::Folder),
    ("proc", Seed::Made(Volume::Proc, &made::PROC)),
    ("run", Seed::Scratch(Volume::Run)),
    ("sys", Seed::Made(Volume::Sys, &made::SYS)),
    ("tmp", Seed::Scratch(Volume::Disk)),
    ("var", Seed::Folder),
    // How programs tell that the machine is a container.
    (".dockerenv", Seed::Absent),
];

const VAR: &[(&str, Seed)] = &[
    ("lock", Seed::Link("/run/lock")),
    ("run", Seed::Link("/run")),
    ("tmp", Seed::Scratch(Volume::Disk)),
];

const DEV: &[(&str, Seed)] = &[
    ("fd", Seed::Link("/proc/self/fd")),
    ("full", Seed::Device(device::FULL)),
    ("null", Seed::Device(device::NULL)),
    ("ptmx", Seed::Device(device::TERMINAL_MULTIPLEXER)),
    ("pts", Seed::Made(Volume::Terminals, &made::TERMINALS)),
    ("random", Seed::Device(device::RANDOM)),
    ("shm", Seed::Scratch(Volume::SharedMemory)),
    ("stderr", Seed::Link("/proc/self/fd/2")),
    ("stdin", Seed::Link("/proc/self/fd/0")),
    ("stdout", Seed::Link("/proc/self/fd/1")),
    ("tty", Seed::Device(device::OWN_TERMINAL)),
    ("urandom", Seed::Device(device::URANDOM)),
    ("zero", Seed::Device(device::ZERO)),
];

/// The entries that lie over the lower layer's folder at `path`.
pub fn seeds(path: &[u8]) -> &'static [(&'static str, Seed)] {
    match path {
        b"" => ROOT,
        b"/dev" => DEV,
        b"/etc" => etc::ENTRIES,
        b"/run" => &[("lock", Seed::Scratch(Volume::Run))],
        b"/var" => VAR,
        _ => &[],
    }
}

pub fn is_in_scratch_folder(path: &[u8]) -> bool {
    let mut rests = SCRATCH_FOLDERS.iter().filter_map(|it| path.strip_prefix(it.as_bytes()));
    rests.any(|rest| rest.starts_with(b"/"))
}

impl Seed {
    /// One of `S_IF*`.
    pub fn kind(&self) -> Option<u32> {
        match self {
            Self::Folder | Self::Scratch(_) | Self::Devices | Self::Made(..) => Some(S_IFDIR),
            Self::Device(_) => Some(S_IFCHR),
            Self::Link(_) => Some(S_IFLNK),
            Self::Fixed(_) | Self::Text(_) => Some(S_IFREG),
            Self::Absent => None,
        }
    }

    pub fn grow(
        &self,
        kernel: &Kernel,
        origin: &Origin,
        parent: &Node,
        name: &[u8],
    ) -> Option<Rc<Inode>> {
        let path = origin.path_of(name);
        let folder = |reach| Folder::body(Some(Origin { path: path.clone(), reach, withheld: 0 }));
        let (here, user) = (parent.volume, kernel.plan.uid);
        let (volume, permissions, owner, body) = match *self {
            Self::Folder => {
                let exists = kernel.platform.ask(Question::Stat, &path) == Answer::Directory;
                (here, 0o755, user, folder(if exists { Reach::All } else { Reach::Nothing }))
            }
            Self::Scratch(volume) => (volume, 0o1777, 0, folder(Reach::Mentioned)),
            Self::Devices => (Volume::Dev, 0o755, user, folder(Reach::Nothing)),
            Self::Made(volume, shape) => (volume, 0o555, 0, Body::Made(Made::top(shape))),
            Self::Device(number) => (here, 0o666, 0, Body::Special(number)),
            Self::Link(target) => (here, 0o777, user, Body::Link(target.as_bytes().into())),
            Self::Fixed(bytes) => (here, 0o644, user, Content::body(Image::made(bytes))),
            Self::Text(write) => {
                (here, 0o644, user, Content::body(Image::made(write(kernel).as_bytes())))
            }
            Self::Absent => return None,
        };
        let attributes = Attributes::installed(self.kind()? | permissions, owner);
        Some(Inode::new(parent.number_of_child(name), volume, attributes, body))
    }
}

/// Makes the root and the working directory.
pub fn plant(kernel: &mut Kernel) -> (Node, Node) {
    kernel.filesystem.disk = Disk::if_power_may_fail(kernel);
    let attributes = Attributes::installed(S_IFDIR | 0o755, kernel.plan.uid);
    let origin = Origin { path: [].into(), reach: Reach::All, withheld: 0 };
    let root =
        Node::new(None, b"", Inode::new(2, Volume::Disk, attributes, Folder::body(Some(origin))));
    let add_folder = |parent: &Node, name: &str, origin| {
        let (name, body) = (name.as_bytes(), Folder::body(origin));
        let inode = Inode::new(parent.number_of_child(name), Volume::Disk, attributes, body);
        let folder = Node::new(Some(parent), name, inode);
        parent.cover_origin(name, folder.clone());
        folder
    };
    let path = kernel.plan.working_directory.clone();
    let (above, name) = path.rsplit_once('/').unwrap_or_default();
    let mut parent = root.clone();
    for name in above.split('/').filter(|name| !name.is_empty()) {
        let existing =
            parent.child(kernel, name.as_bytes()).ok().flatten().filter(|node| node.is_folder());
        parent = existing.unwrap_or_else(|| add_folder(&parent, name, None));
    }
    let template = template(kernel, &root);
    (root, add_folder(&parent, name, template))
}

fn template(kernel: &mut Kernel, root: &Node) -> Option<Origin> {
    let path = kernel.plan.template.clone()?.into_bytes();
    // A daemon refuses keys and data that others can read, and the lower layer doesn't tell which
    // those are. Where no other user can need them, all of the template is private.
    let user = kernel.plan.uid;
    let is_alone = user != 0 && kernel.plan.processes.iter().all(|process| process.uid == user);
    kernel.filesystem.scratch_targets.insert(path.clone());
    let folder = Walk::unchecked(kernel, root).node(root.clone(), &path, true).ok()?;
    let (path, withheld) = (folder.path().into(), if is_alone { 0o077 } else { 0 });
    folder.is_folder().then_some(Origin { path, reach: Reach::All, withheld })
}
