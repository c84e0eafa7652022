//! The engine's side of a desk: calls a process to it, and takes turns with it over the papers.

#![allow(unsafe_code)]

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use rustix::process::{Pid, Signal, getpgid, kill_process};
use rustix::thread::futex;
use tidelock_protocol::parking::{self, Papers, SUMMONS};

use crate::shared_memory::SharedMemory;

/// A process ignores a summons while it changes a mapping, so the summons is repeated this often.
const PATIENCE: futex::Timespec = futex::Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
const MAX_SUMMONSES: u32 = 2_000;

pub struct Desk<'a> {
    shared: &'a SharedMemory,
    index: usize,
    /// The run's process group, outside which nobody is signalled.
    group: Pid,
}

pub fn holders(shared: &SharedMemory) -> &[AtomicU32] {
    // SAFETY: they are in the mapping, and atomic.
    unsafe { &(*shared.parking_area()).holders }
}

impl<'a> Desk<'a> {
    /// The caller sees to it that only one thread has the desk with this `index`.
    pub fn new(shared: &'a SharedMemory, index: usize, group: Pid) -> Self {
        Self { shared, index, group }
    }

    fn owner(&self) -> &AtomicU32 {
        // SAFETY: it is in the mapping, and atomic.
        unsafe { &(*self.shared.parking_area()).desks[self.index].owner }
    }

    pub fn papers(&mut self) -> &mut Papers {
        // SAFETY: any bytes are papers, and a process has them only during `summon` and `pass`.
        unsafe { &mut (*self.shared.parking_area()).desks[self.index].papers }
    }

    /// Has the process come and fill in the papers. Returns false if it has gone, or doesn't come.
    pub fn summon(&mut self, pid: u32) -> bool {
        let summoned = &self.shared.control_block().parking.summoned[self.index];
        self.owner().store(parking::Desk::PROCESS, Release);
        summoned.store(pid, Release);
        for _ in 0..MAX_SUMMONSES {
            let Some(guest) = self.guest(pid).filter(|_| summoned.load(Acquire) != 0) else {
                break;
            };
            const { assert!(Signal::URG.as_raw() == SUMMONS as i32) };
            let _may_have_gone = kill_process(guest, Signal::URG);
            self.wait_a_while();
        }
        summoned.compare_exchange(pid, 0, AcqRel, Relaxed).is_err() && self.wait_for(pid)
    }

    /// Gives the papers to the process that is at the desk, and waits for them. Returns false if it has gone.
    pub fn pass(&mut self, pid: u32) -> bool {
        self.owner().store(parking::Desk::PROCESS, Release);
        futex::wake(self.owner(), futex::Flags::empty(), 1).expect("the desk is mapped");
        self.wait_for(pid)
    }

    fn wait_for(&self, pid: u32) -> bool {
        while !self.wait_a_while() {
            if self.guest(pid).is_none() {
                return self.owner().load(Acquire) != parking::Desk::PROCESS;
            }
        }
        true
    }

    /// Returns whether the papers are back.
    fn wait_a_while(&self) -> bool {
        let away = parking::Desk::PROCESS;
        let _look_again = futex::wait(self.owner(), futex::Flags::empty(), away, Some(&PATIENCE));
        self.owner().load(Acquire) != away
    }

    fn guest(&self, pid: u32) -> Option<Pid> {
        Pid::from_raw(pid.try_into().ok()?).filter(|&pid| getpgid(Some(pid)) == Ok(self.group))
    }
}
