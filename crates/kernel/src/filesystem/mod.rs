//! A host's file system: one tree, which fills itself from the read-only lower layer as paths are
//! looked up, and keeps every change to itself.
//!
//! A [`Dentry`] is a name in the tree and an [`Inode`] is what it names. Both are counted references,
//! so a file lives on while anything has it open or mapped. Only names, bytes and the executable
//! bit come from the machine; every number, time, owner and order is made here.

mod accounts;
pub mod assertions;
pub mod containers;
mod content;
mod context;
pub mod damage;
mod dentry;
pub mod device;
mod directory;
pub mod disk;
mod dnotify;
mod etc;
mod handle;
pub mod hard_links;
mod image;
mod inode;
pub mod inotify;
pub mod ioctl;
mod layout;
pub mod leases;
mod linker;
pub mod locks;
mod log_copies;
pub mod logs;
mod lower;
mod mapped;
pub mod mirror;
mod mounts;
pub mod names;
mod open;
pub mod order_command;
mod persistence;
pub mod pseudo;
pub mod room;
mod seeding;
pub mod sharing;
pub mod sizes;
pub mod status;
mod stored;
mod texts;
mod touches;
mod unchanged;
mod unread;
mod walk;

use crate::id_map::IdMap;
use crate::prelude::*;

pub use content::Pages;
pub use context::{FsContext, start_context};
pub use dentry::Dentry;
pub use directory::Listed;
pub use etc::renew_hosts_file;
pub use handle::{DirHandle, RegularHandle, seek};
pub use inode::{Access, Attributes, Body, Timestamp, Volume};
pub use linker::on_mapping;
pub use logs::on_syslog;
pub use mapped::{MappedFile, Mappings, keep_open, release_unmapped};
pub use mounts::{Mounted, mount_table, replace_root};
pub use names::{SocketFile, bind_socket, find_socket};
pub use open::{OpenHow, open_executable};
pub use persistence::{crash, export, mount};
pub use walk::{Last, Walk};

#[derive(Default)]
pub struct Filesystem {
    /// The root, and the first working directory of the scenario's processes, from their first use on.
    top: Option<(Dentry, Dentry)>,
    /// The top directories of `/proc`, `/sys` and `/dev/pts`.
    pseudo_roots: pseudo::Roots,
    contexts: IdMap<Pid, context::SharedContext>,
    disk: Option<Box<disk::Disk>>,
    disk_errors: disk::faults::WritebackErrors,
    /// On which calls wait for a slow or hung disk, once one has.
    device_channel: Option<Channel>,
    /// How many calls have met a fault that fails only a share of them.
    flaky_calls: u64,
    inodes_created: u64,
    /// The names that guests have added less those that they have removed.
    names_added: u64,
    room: room::Room,
    /// Targets of the lower layer's links that lead into a scratch directory such as `/tmp`.
    scratch_targets: BTreeSet<Vec<u8>>,
    /// What was written to the files in `/proc` and `/sys` that only store their value, by inode
    /// number.
    settings: BTreeMap<u64, Vec<u8>>,
    mounts: mounts::Mounts,
    /// By their places in the plan, from their first starts on.
    containers: BTreeMap<u32, containers::ContainerFiles>,
    logs: logs::Logs,
    libraries: linker::Libraries,
    kept_open: mapped::KeptOpen,
    locks: locks::Locks,
    leases: leases::Leases,
    notices: Vec<dnotify::Notice>,
    watches: inotify::Watches,
}

impl Filesystem {
    /// Every return to a guest reads this field, so a host that wakes prefetches it.
    pub const DISK_OFFSET: usize = core::mem::offset_of!(Self, disk);

    pub fn new(pseudo_roots: pseudo::Roots) -> Self {
        Self { pseudo_roots, ..Self::default() }
    }

    /// The text of `/proc/locks`.
    pub fn lock_listing(&self, waits: &crate::wait::Waits, view: &crate::task::View) -> String {
        let locks = self.locks.rows(waits, view).chain(self.leases.rows(waits, view)).zip(1..);
        locks
            .flat_map(|(rows, number)| {
                rows.into_iter().map(move |row| format!("{number}: {row}\n"))
            })
            .collect()
    }
}

/// The dentry behind an open file. One is made up for an object outside the tree, such as a pipe.
pub fn dentry_of(kernel: &Kernel, file: FileId) -> Dentry {
    let file = &kernel.files[file];
    file.dentry.clone().unwrap_or_else(|| Dentry::foreign(kernel, file.object.clone()))
}

pub fn usable_node(kernel: &mut Kernel, fd: Fd) -> Result<Dentry> {
    let file = kernel.usable_file(fd)?;
    Ok(dentry_of(kernel, file))
}

/// The commands of `fcntl` that concern the file rather than the descriptor.
pub fn control(kernel: &mut Kernel, fd: Fd, command: u32, argument: u64) -> SyscallResult {
    use linux_raw_sys::general::*;
    let file = kernel.usable_file(fd)?;
    match command {
        F_GETLK | F_SETLK | F_SETLKW | F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW => {
            locks::control(kernel, fd, command, UserPtr::new(argument))
        }
        F_GET_SEALS => Ok(dentry_of(kernel, file).regular().ok_or(Errno::EINVAL)?.seals()?.into()),
        F_ADD_SEALS if !kernel.files[file].is_writable() => Err(Errno::EPERM.into()),
        F_ADD_SEALS => {
            dentry_of(kernel, file)
                .regular()
                .ok_or(Errno::EINVAL)?
                .seal(kernel, argument as u32)?;
            Ok(0)
        }
        F_GET_RW_HINT => {
            let hint = u64::from(dentry_of(kernel, file).write_hint.get());
            Ok(kernel.user.write(UserPtr::new(argument), &hint).map(|()| 0)?)
        }
        F_SET_RW_HINT => match kernel.user.read(UserPtr::<u64>::new(argument))? {
            hint if hint > RWH_WRITE_LIFE_EXTREME.into() => Err(Errno::EINVAL.into()),
            hint => {
                dentry_of(kernel, file).write_hint.set(hint as u8);
                Ok(0)
            }
        },
        F_GETLEASE => Ok(leases::get(&kernel.filesystem, file).into()),
        F_SETLEASE => leases::set(kernel, fd, file, argument as u32),
        F_NOTIFY => dnotify::request(kernel, fd, file, argument as u32),
        _ => Err(Errno::EINVAL.into()),
    }
}

/// A descriptor for `file` has been closed, in the table that has this id.
pub fn on_close(kernel: &mut Kernel, file: FileId, table: u64) {
    locks::on_close(kernel, file, table);
    dnotify::on_close(&mut kernel.filesystem, file, table);
}

/// The last reference to an open file is gone.
pub fn on_release(kernel: &mut Kernel, file: FileId) {
    locks::on_release(kernel, file);
    leases::on_release(kernel, file);
    dnotify::on_release(&mut kernel.filesystem, file);
    if let Some(dentry) = kernel.files[file].dentry.clone() {
        disk::closed(kernel, &dentry);
        inotify::closed(kernel, &dentry, kernel.files[file].flags);
    }
}
