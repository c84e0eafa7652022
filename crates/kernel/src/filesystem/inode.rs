//! What a name stands for: its type, its attributes, and who may do what with it.

use core::cell::{Cell, RefCell};

use linux_raw_sys::general::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::content::Content;
use super::directory::Dir;
use super::disk::Transactions;
use super::hard_links::Identity;
use super::pseudo::PseudoEntry;
use crate::file::{Object, Pipe};
use crate::prelude::*;

/// The bit that is set in the number of each inode that no guest created.
const DERIVED_NUMBER: u64 = 1 << 52;
use crate::task::Credentials;

pub struct Inode {
    /// Unique in the host, and never reused.
    pub number: u64,
    pub volume: Volume,
    pub body: Body,
    pub attributes: Cell<Attributes>,
    pub extended_attributes: RefCell<BTreeMap<Vec<u8>, Vec<u8>>>,
    pub(super) transactions: Cell<Transactions>,
    /// The id of the plan's mount whose root it is.
    pub(super) planned_mount: Cell<Option<u32>>,
    /// See [`super::hard_links`].
    pub(super) are_links_joined: Cell<bool>,
    pub(super) identity: Cell<Identity>,
    /// How many dentries refer to it.
    pub(super) dentries: Cell<u32>,
    /// How many open files refer to it.
    pub opens: Cell<u32>,
    /// `O_TMPFILE` made it, so it may be linked although it has no links.
    pub awaits_name: Cell<bool>,
    /// How long its data is expected to last. Only a real disk could care.
    pub write_hint: Cell<u8>,
}

#[expect(clippy::large_enum_variant, reason = "most inodes are regular files")]
pub enum Body {
    Regular(RefCell<Content>),
    Dir(RefCell<Dir>),
    Link(Box<[u8]>),
    Fifo(Rc<Pipe>),
    /// With its device number, which is zero for a socket. The mode tells which it is.
    Special(u32),
    Pseudo(PseudoEntry),
    /// An object outside the tree, as reached through `/proc/PID/fd`.
    Foreign(Rc<dyn Object>),
}

/// Which mounted file system an inode appears to be on. It stands for Linux's superblock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Volume {
    Disk,
    Proc,
    Sys,
    Cgroup,
    Dev,
    Terminals,
    SharedMemory,
    Run,
    /// That of `memfd_create`.
    Memory,
    Foreign,
}

#[derive(Clone, Copy)]
pub struct Attributes {
    /// The type and the permissions.
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    pub links: u32,
    /// `FS_*_FL`.
    pub flags: u32,
    /// Reading doesn't move it, as under `noatime`.
    pub accessed: Timestamp,
    pub modified: Timestamp,
    pub changed: Timestamp,
    pub born: Timestamp,
}

/// A time since the Unix epoch, laid out as `struct timespec`. It may be negative.
#[derive(Clone, Copy, PartialEq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Timestamp {
    pub seconds: i64,
    pub nanos: i64,
}

bitflags::bitflags! {
    /// The bits are those of `access`, and of each third of a mode.
    #[derive(Clone, Copy, PartialEq, Eq)]
    pub struct Access: u32 {
        const EXECUTE = 1;
        const WRITE = 2;
        const READ = 4;
    }
}

impl Access {
    /// What an open file with these flags may do.
    pub fn of_flags(flags: u32) -> Self {
        match flags & O_ACCMODE {
            O_RDONLY => Self::READ,
            O_WRONLY => Self::WRITE,
            O_RDWR => Self::READ | Self::WRITE,
            _ => Self::empty(),
        }
    }
}

impl Timestamp {
    /// The time of every file that exists when the run starts. It is a day earlier, so that no file
    /// seems to have just changed.
    fn installed(kernel: &Kernel) -> Self {
        Self { seconds: kernel.plan.date.0.as_secs() as i64 - 86_400, nanos: 0 }
    }

    pub fn now(kernel: &Kernel) -> Self {
        let time = kernel.clocks.coarse_realtime(kernel.now);
        Self { seconds: time.as_secs() as i64, nanos: time.subsec_nanos() as i64 }
    }
}

impl Attributes {
    pub fn new(mode: u32, (uid, gid): (u32, u32), time: Timestamp) -> Self {
        Self {
            mode,
            uid,
            gid,
            links: 1,
            flags: 0,
            accessed: time,
            modified: time,
            changed: time,
            born: time,
        }
    }

    /// For what is there at the start. The group has the owner's number.
    pub fn installed(kernel: &Kernel, mode: u32, owner: u32) -> Self {
        Self::new(mode, (owner, owner), Timestamp::installed(kernel))
    }

    /// The mode without the bits that make a program run as its owner or group.
    pub fn unprivileged_mode(&self) -> u32 {
        self.mode & !(S_ISUID | if self.mode & S_IXGRP != 0 { S_ISGID } else { 0 })
    }
}

impl Inode {
    pub fn new(number: u64, volume: Volume, attributes: Attributes, body: Body) -> Rc<Self> {
        if let Body::Regular(content) = &body
            && volume != Volume::Disk
        {
            content.borrow_mut().image.place = super::image::Place::Memory;
        }
        let (extended_attributes, opens, awaits_name, write_hint) = Default::default();
        let attributes = Cell::new(attributes);
        Rc::new(Self {
            number,
            volume,
            body,
            attributes,
            extended_attributes,
            transactions: Cell::default(),
            planned_mount: Cell::new(None),
            are_links_joined: Cell::new(false),
            identity: Cell::new(Identity::UNSEEN),
            dentries: Cell::new(0),
            opens,
            awaits_name,
            write_hint,
        })
    }

    /// The number of an entry that no guest created. It follows from the name, so that a directory
    /// can be listed without loading its entries, and fits the integers of JavaScript.
    pub fn number_of_child(&self, name: &[u8]) -> u64 {
        Self::number_below(self.number, name)
    }

    /// The same in the directory that has the number `parent`.
    pub(super) fn number_below(parent: u64, name: &[u8]) -> u64 {
        xxh3_64_with_seed(name, parent) >> 12 | DERIVED_NUMBER
    }

    /// Whether its number is not one that follows from a name.
    pub fn is_made_by_guest(&self) -> bool {
        self.number & DERIVED_NUMBER == 0
    }

    pub fn mode(&self) -> u32 {
        self.attributes.get().mode
    }

    /// One of `S_IF*`.
    pub fn kind(&self) -> u32 {
        self.mode() & S_IFMT
    }

    pub fn is_dir(&self) -> bool {
        self.kind() == S_IFDIR
    }

    pub fn owner(&self) -> (u32, u32) {
        let Attributes { uid, gid, .. } = self.attributes.get();
        (uid, gid)
    }

    pub fn links(&self) -> u32 {
        self.attributes.get().links
    }

    pub fn device(&self) -> u64 {
        self.volume.device().into()
    }

    pub fn size(&self) -> u64 {
        match &self.body {
            Body::Regular(content) => content.borrow().size(),
            Body::Dir(_) => 4096,
            Body::Link(target) => target.len() as u64,
            Body::Fifo(_) | Body::Special(_) | Body::Pseudo(_) => 0,
            Body::Foreign(object) => object.size(),
        }
    }

    /// Sets or removes an extended attribute, and returns its old value.
    pub(super) fn swap_extended(&self, name: Vec<u8>, value: Option<Vec<u8>>) -> Option<Vec<u8>> {
        let all = &mut *self.extended_attributes.borrow_mut();
        match value {
            Some(value) => all.insert(name, value),
            None => all.remove(&name),
        }
    }

    /// Whether the caller owns the inode or has `CAP_FOWNER`.
    pub fn is_callers(&self, kernel: &Kernel) -> bool {
        let credentials = kernel.credentials();
        self.owner().0 == credentials.uid.filesystem || credentials.can(CAP_FOWNER)
    }

    pub fn require(&self, credentials: &Credentials, access: Access) -> Result<(), Errno> {
        self.require_as(credentials, access, false)
    }

    /// With `as_real_user`, judges as `access` does.
    pub fn require_as(
        &self,
        credentials: &Credentials,
        access: Access,
        as_real_user: bool,
    ) -> Result<(), Errno> {
        let mode = self.mode();
        let grants = |shift: u32| Access::from_bits_truncate(mode >> shift).contains(access);
        // A closed file is refused only when it is opened.
        if matches!(&self.body, Body::Pseudo(entry) if entry.is_closed() && self.is_dir()) {
            return Err(Errno::EACCES);
        }
        let is_callers_own = matches!(&self.body, Body::Pseudo(entry) if entry.is_callers_own());
        if grants(0) && grants(3) && grants(6) || is_callers_own && grants(6) {
            return Ok(());
        }
        let who = credentials;
        let (uid, gid) = match as_real_user {
            true => (who.uid.real, who.gid.real),
            false => (who.uid.filesystem, who.gid.filesystem),
        };
        let can = |capability| if as_real_user { uid == 0 } else { who.can(capability) };
        let (owner, group) = self.owner();
        let is_member = group == gid || who.groups.contains(&group);
        let is_granted = grants(if owner == uid { 6 } else { 3 * u32::from(is_member) });
        let would_run = access.contains(Access::EXECUTE) && !self.is_dir();
        let is_overridden = can(CAP_DAC_OVERRIDE) && (!would_run || mode & 0o111 != 0)
            || can(CAP_DAC_READ_SEARCH) && !would_run && !access.contains(Access::WRITE);
        if is_granted || is_overridden { Ok(()) } else { Err(Errno::EACCES) }
    }
}

impl Volume {
    /// What every host has mounted, parents first.
    pub const MOUNTED: [(Self, &str); 8] = [
        (Self::Disk, "/"),
        (Self::Proc, "/proc"),
        (Self::Sys, "/sys"),
        (Self::Cgroup, "/sys/fs/cgroup"),
        (Self::Dev, "/dev"),
        (Self::Terminals, "/dev/pts"),
        (Self::SharedMemory, "/dev/shm"),
        (Self::Run, "/run"),
    ];

    /// The major number times 256, plus the minor one.
    pub fn device(self) -> u32 {
        if self == Self::Disk { 0x801 } else { 20 + self as u32 }
    }

    pub(super) fn mount_id(self) -> u32 {
        self as u32 + 1
    }

    /// The type's name and magic number.
    pub fn format(self) -> (&'static str, u32) {
        match self {
            Self::Disk => ("ext4", EXT4_SUPER_MAGIC),
            Self::Proc => ("proc", PROC_SUPER_MAGIC),
            Self::Sys => ("sysfs", SYSFS_MAGIC),
            Self::Cgroup => ("cgroup2", CGROUP2_SUPER_MAGIC),
            Self::Terminals => ("devpts", DEVPTS_SUPER_MAGIC),
            Self::Dev | Self::SharedMemory | Self::Run | Self::Memory => ("tmpfs", TMPFS_MAGIC),
            Self::Foreign => ("anon_inodefs", ANON_INODE_FS_MAGIC),
        }
    }

    /// Whether guests can keep files on it.
    pub fn stores_files(self) -> bool {
        matches!(self.format().1, EXT4_SUPER_MAGIC | TMPFS_MAGIC)
    }
}
