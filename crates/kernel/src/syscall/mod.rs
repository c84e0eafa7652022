//! The syscalls, a module for each family. Handlers decode arguments and check them as Linux
//! does; the subsystems do the work.

#[macro_use]
mod declare;
mod timeout;

// Descriptors and memory.
mod aio;
mod descriptor;
mod epoll;
mod event_file;
pub(crate) mod io_uring;
mod memory;
mod numa;
mod poll;
mod splice;
mod texts;
mod transfer;

// Paths and files.
mod attribute;
mod content;
mod inotify;
mod name;
mod path;
mod xattr;

// Threads, processes, signals and time.
mod clock;
mod credentials;
mod futex;
mod ids;
mod ipc;
mod keys;
mod process;
mod ptrace;
mod scheduling;
mod seccomp;
mod settings;
mod signal;
mod system;
mod timer;
mod wait;

// Sockets.
mod message;
mod socket;

use syscalls::Sysno;
use tidelock_protocol::call::{Kind, Signature};
use tidelock_protocol::io_uring::Opcode;

use crate::prelude::{Errno, Fd};

pub(crate) use declare::{Handler, Syscall, kinds_of, refine};

/// What the calls that take no directory pass to their `*at` forms.
const HERE: Fd = Fd::WORKING_DIRECTORY;

const FAMILIES: &[&[Syscall]] = &[
    // Descriptors and memory.
    aio::SYSCALLS,
    descriptor::SYSCALLS,
    epoll::SYSCALLS,
    event_file::SYSCALLS,
    io_uring::SYSCALLS,
    memory::SYSCALLS,
    numa::SYSCALLS,
    poll::SYSCALLS,
    splice::SYSCALLS,
    transfer::SYSCALLS,
    // Paths and files.
    attribute::SYSCALLS,
    content::SYSCALLS,
    xattr::SYSCALLS,
    inotify::SYSCALLS,
    name::SYSCALLS,
    path::SYSCALLS,
    // Threads, processes, signals and time.
    clock::SYSCALLS,
    credentials::SYSCALLS,
    futex::SYSCALLS,
    ids::SYSCALLS,
    ipc::SYSCALLS,
    keys::SYSCALLS,
    process::SYSCALLS,
    ptrace::SYSCALLS,
    scheduling::SYSCALLS,
    seccomp::SYSCALLS,
    settings::SYSCALLS,
    signal::SYSCALLS,
    system::SYSCALLS,
    timer::SYSCALLS,
    wait::SYSCALLS,
    // Sockets.
    message::SYSCALLS,
    socket::SYSCALLS,
];

static TABLE: [Option<Syscall>; 512] = {
    let mut table = [None; 512];
    let mut family = 0;
    while family < FAMILIES.len() {
        let mut index = 0;
        while index < FAMILIES[family].len() {
            let syscall = FAMILIES[family][index];
            assert!(table[syscall.number as usize].is_none(), "a syscall is declared twice");
            table[syscall.number as usize] = Some(syscall);
            index += 1;
        }
        family += 1;
    }
    table
};

pub(crate) fn find(number: u64) -> Option<&'static Syscall> {
    TABLE.get(number as usize)?.as_ref()
}

pub fn is_implemented(number: u16) -> bool {
    find(number.into()).is_some()
}

/// `None` if Linux has no such call. One that we lack is shown with six raw arguments.
pub fn signature(number: u16) -> Option<Signature> {
    if let Some(opcode) = Opcode::of_number(number) {
        return Some(io_uring::signature(opcode));
    }
    let name = Sysno::new(number.into())?.name();
    let arguments = find(number.into()).map_or(&[Kind::Pointer; 6][..], |call| call.arguments);
    Some(Signature { name, arguments })
}

/// `EINVAL` if any other flag is set.
fn allow_only(flags: u32, allowed: u32) -> Result<(), Errno> {
    if flags & !allowed == 0 { Ok(()) } else { Err(Errno::EINVAL) }
}
