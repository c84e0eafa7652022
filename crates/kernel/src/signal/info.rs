//! Why a signal was sent: the part of `siginfo_t` that Linux keeps.

use linux_raw_sys::general::{CLD_CONTINUED, CLD_EXITED, CLD_KILLED, CLD_STOPPED};
use linux_raw_sys::general::{SI_KERNEL, SI_SIGIO, SI_TIMER};

use super::Signal;
use crate::prelude::*;
use crate::task::Change;
use crate::time::{self, Clock};

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Info {
    number: i32,
    pub errno: i32,
    pub code: i32,
    padding: u32,
    /// A union, of which `code` and the signal select the member.
    pub words: [u64; 4],
}

/// The whole of `siginfo_t`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct PaddedSigInfo(Info, [u64; 10]);

fn pair(low: u32, high: u32) -> u64 {
    u64::from(low) | u64::from(high) << 32
}

impl Info {
    /// A child's change of state, as `waitid` and the parent's handler see it.
    pub fn from_child(kernel: &mut Kernel, child: Pid, change: Change, signal: Signal) -> Self {
        let (code, status) = match change {
            Change::Exited(code) => (CLD_EXITED, code),
            Change::Killed(signal) => (CLD_KILLED, signal.number()),
            Change::Stopped(signal) => (CLD_STOPPED, signal.number()),
            Change::Continued => (CLD_CONTINUED, Signal::SIGCONT.number()),
        };
        let uid = kernel.process_of(child).credentials.uid.real;
        let mut info = Self::from_process(signal, code as i32, child, uid, status.into());
        info.words[2] = time::ticks(kernel.clock(Clock::ProcessCpu(child)));
        info
    }

    pub fn new(signal: Signal, code: i32, words: [u64; 4]) -> Self {
        Self { number: signal.number().into(), errno: 0, code, padding: 0, words }
    }

    pub fn kernel(signal: Signal) -> Self {
        Self::new(signal, SI_KERNEL as i32, [0; 4])
    }

    pub fn from_process(signal: Signal, code: i32, sender: Pid, uid: u32, value: u64) -> Self {
        Self::new(signal, code, [pair(sender.0, uid), value, 0, 0])
    }

    pub fn from_caller(kernel: &Kernel, signal: Signal, code: i32) -> Self {
        Self::from_process(signal, code, kernel.pid(), kernel.credentials().uid.real, 0)
    }

    pub fn from_timer(signal: Signal, id: i32, value: u64) -> Self {
        Self::new(signal, SI_TIMER, [pair(id as u32, 0), value, 0, 0])
    }

    /// What a guest wrote, as the cause of `signal`.
    pub fn with_signal(self, signal: Signal) -> Self {
        Self { number: signal.number().into(), ..self }
    }

    pub fn number(&self) -> i32 {
        self.number
    }

    pub fn signal(&self) -> Signal {
        Signal::new(self.number).expect("what a guest wrote has been through `with_signal`")
    }

    /// The process that sent this, if one did.
    pub fn sender(&self) -> Option<Pid> {
        (self.code <= 0 && self.code != SI_TIMER).then_some(Pid(self.words[0] as u32))
    }

    /// Translates the id of the sender or the child, if it has one.
    pub fn with_ids(mut self, translate: impl FnOnce(u32) -> u32) -> Self {
        let is_of_child = self.number == i32::from(Signal::SIGCHLD.number())
            && (CLD_EXITED..=CLD_CONTINUED).contains(&(self.code as u32));
        if is_of_child || self.sender().is_some() && self.code != SI_SIGIO {
            self.words[0] = pair(translate(self.words[0] as u32), (self.words[0] >> 32) as u32);
        }
        self
    }

    /// The id of the POSIX timer that sent this.
    pub fn timer(&self) -> Option<i32> {
        (self.code == SI_TIMER).then_some(self.words[0] as i32)
    }

    pub(super) fn set_overruns(&mut self, overruns: i32) {
        self.words[0] = pair(self.words[0] as u32, overruns as u32);
    }

    pub fn padded(self) -> PaddedSigInfo {
        PaddedSigInfo(self, [0; 10])
    }
}
