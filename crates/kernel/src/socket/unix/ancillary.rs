//! What a message carries besides its bytes: open files, and who sent it.

use linux_raw_sys::general::{CAP_SETGID, CAP_SETUID, CAP_SYS_ADMIN};
use linux_raw_sys::net::{SCM_CREDENTIALS, SCM_RIGHTS, SOL_SOCKET};

use crate::prelude::*;
use crate::socket::{Incoming, MessageFlags, control};
use crate::task::View;

/// Linux's `SCM_MAX_FD`.
const MAX_FILES: usize = 253;

/// `struct ucred`.
#[derive(Clone, Copy, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Credentials {
    pid: u32,
    uid: u32,
    gid: u32,
}

impl Credentials {
    pub const NOBODY: Self = Self { pid: 0, uid: u32::MAX, gid: u32::MAX };
    /// Of a message that was sent while neither end asked for them.
    pub const UNKNOWN: Self = Self { pid: 0, uid: 65_534, gid: 65_534 };

    pub fn shown_in(self, view: &View) -> Self {
        Self { pid: view.show(self.pid), ..self }
    }

    /// Only the privileged may claim to be what they aren't.
    fn check(mut self, kernel: &Kernel) -> Result<Self, Errno> {
        self.pid = kernel.view().find(self.pid);
        let is_own_pid = self.pid == kernel.pid().0;
        let own = kernel.credentials();
        if !((is_own_pid || own.can(CAP_SYS_ADMIN))
            && (own.uid.holds(self.uid) || own.can(CAP_SETUID))
            && (own.gid.holds(self.gid) || own.can(CAP_SETGID)))
        {
            return Err(Errno::EPERM);
        }
        kernel.tasks.exists(Pid(self.pid)).then_some(self).ok_or(Errno::ESRCH)
    }
}

/// Who made one end of a connection, for `SO_PEERCRED` and `SO_PEERGROUPS`.
#[derive(Clone)]
pub struct Owner {
    pub credentials: Credentials,
    pub groups: Vec<u32>,
}

impl Owner {
    pub fn current(kernel: &Kernel) -> Self {
        let pid = kernel.pid().0;
        let own = kernel.credentials();
        let credentials = Credentials { pid, uid: own.uid.effective, gid: own.gid.effective };
        Self { credentials, groups: own.groups.to_vec() }
    }
}

pub struct Ancillary {
    /// Once the message is queued, it holds a reference to each.
    pub files: Vec<FileId>,
    pub credentials: Credentials,
    /// The sender gave them in a control message.
    pub claims_credentials: bool,
}

impl Ancillary {
    pub fn parse(kernel: &mut Kernel, control: &[u8]) -> Result<Self> {
        let pid = kernel.pid().0;
        let own = kernel.credentials();
        let real = Credentials { pid, uid: own.uid.real, gid: own.gid.real };
        let (mut claimed, mut files) = (None, Vec::new());
        for message in control::parse(control) {
            let message = message?;
            let (fds, _) = message.data.as_chunks();
            match message.kind {
                _ if message.level != SOL_SOCKET => {}
                SCM_CREDENTIALS => claimed = Some(message.value::<Credentials>()?.check(kernel)?),
                SCM_RIGHTS if files.len() + fds.len() <= MAX_FILES => {
                    for fd in fds.iter().map(|&fd| Fd(i32::from_ne_bytes(fd))) {
                        let file = kernel.file(fd)?;
                        if !kernel.files[file].object.can_be_sent() {
                            return Err(Errno::EINVAL.into());
                        }
                        files.push(file);
                    }
                }
                _ => return Err(Errno::EINVAL.into()),
            }
        }
        Ok(Self {
            files,
            credentials: claimed.unwrap_or(real),
            claims_credentials: claimed.is_some(),
        })
    }
}

/// Gives the receiver descriptors for as many of the files as it has room for.
pub fn install(kernel: &mut Kernel, files: &[FileId], message: &mut Incoming) {
    let room = message.control.room_for_data().unwrap_or(0) / size_of::<Fd>();
    let close_on_exec = message.flags.contains(MessageFlags::CLOSE_ON_EXEC);
    let fds: Vec<Fd> = (files.iter().take(room))
        .map_while(|&file| {
            kernel.files.retain(file);
            kernel.install(file, close_on_exec).ok()
        })
        .collect();
    message.control.is_truncated |= fds.len() < files.len();
    if !fds.is_empty() {
        message.control.put(SOL_SOCKET, SCM_RIGHTS, fds.as_slice());
    }
}

/// Drops the references that messages held. A file may be a socket with files in its own queue,
/// to any depth, so this loops where it could recurse.
pub fn release(kernel: &mut Kernel, files: Vec<FileId>) {
    let table = &mut kernel.sockets.unix;
    table.orphans.extend(files);
    if !core::mem::replace(&mut table.is_releasing_orphans, true) {
        while let Some(file) = kernel.sockets.unix.orphans.pop() {
            kernel.release_file(file);
        }
        kernel.sockets.unix.is_releasing_orphans = false;
    }
}
