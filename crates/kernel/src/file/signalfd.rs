//! `signalfd`: the signals of whichever thread reads it, as a file.

use core::cell::Cell;

use linux_raw_sys::general::{SI_KERNEL, SI_SIGIO};

use super::{Object, Transfer};
use crate::prelude::*;
use crate::signal::{self, Info, Signal, SignalSet};

pub struct SignalFd {
    wanted: Cell<SignalSet>,
}

/// `struct signalfd_siginfo`.
#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
struct SignalFdSigInfo {
    number: i32,
    errno: i32,
    code: i32,
    pid: u32,
    uid: u32,
    fd: u32,
    timer: u32,
    band: u32,
    overruns: u32,
    trap_number: u32,
    status: u32,
    int: u32,
    pointer: u64,
    user_time: u64,
    system_time: u64,
    address: u64,
    rest: [u64; 6],
}

impl From<Info> for SignalFdSigInfo {
    fn from(info: Info) -> Self {
        let [first, pointer, user_time, system_time] = info.words;
        let (low, high, int) = (first as u32, (first >> 32) as u32, pointer as u32);
        let head =
            Self { number: info.number(), errno: info.errno, code: info.code, ..Self::default() };
        let has_own_code = (1..SI_KERNEL as i32).contains(&info.code);
        match info.signal() {
            _ if info.timer().is_some() => {
                Self { timer: low, overruns: high, int, pointer, ..head }
            }
            Signal::SIGCHLD if has_own_code => {
                Self { pid: low, uid: high, status: int, user_time, system_time, ..head }
            }
            signal if has_own_code && SignalSet::FAULTS.contains(signal) => {
                Self { address: first, ..head }
            }
            _ if has_own_code || info.code == SI_SIGIO => Self { band: low, fd: int, ..head },
            _ => Self { pid: low, uid: high, int, pointer, ..head },
        }
    }
}

impl SignalFd {
    pub fn new(wanted: SignalSet) -> Self {
        Self { wanted: Cell::new(wanted) }
    }

    pub fn set_wanted(&self, kernel: &mut Kernel, wanted: SignalSet) {
        self.wanted.set(wanted);
        kernel.notify(Channel::SIGNALS, Events::READABLE);
    }
}

impl Object for SignalFd {
    fn details(&self, _: &Kernel) -> String {
        format!("sigmask:\t{:016x}\n", self.wanted.get().0)
    }

    fn describe(&self, _: &Kernel) -> Vec<u8> {
        b"anon_inode:[signalfd]".into()
    }

    fn read(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        let buffer = &mut transfer.buffer;
        if buffer.remaining() < size_of::<SignalFdSigInfo>() {
            return Err(Errno::EINVAL.into());
        }
        while buffer.remaining() >= size_of::<SignalFdSigInfo>()
            && let Some(info) = signal::take(kernel, self.wanted.get())
        {
            let before = buffer.done() as u64;
            match buffer.put(&kernel.user, SignalFdSigInfo::from(info).as_bytes()) {
                Err(_) if before > 0 => return Ok(before),
                put => put?,
            }
        }
        match buffer.done() {
            0 if transfer.is_nonblocking => Err(Errno::EAGAIN.into()),
            0 => Err(kernel.block_on(Channel::SIGNALS, Events::IN)),
            bytes => Ok(bytes as u64),
        }
    }

    fn channel(&self) -> Option<Channel> {
        Some(Channel::SIGNALS)
    }

    fn readiness(&self, kernel: &mut Kernel, _: FileId) -> Events {
        let is_idle = (signal::pending(kernel) & self.wanted.get()).is_empty();
        if is_idle { Events::empty() } else { Events::IN }
    }
}
