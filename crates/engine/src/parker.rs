//! Puts an idle worker to sleep, and wakes it. The worker first spins for a moment, because waking
//! a sleeping processor takes as long as a host's turn. Then it sleeps on a futex, to leave the
//! core to others.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::time::Duration;

use rustix::thread::futex::{self, Flags};

use crate::traps::wall_clock;

const SPIN_WAIT: Duration = Duration::from_micros(200);

const EMPTY: u32 = 0;
const NOTIFIED: u32 = 1;
const PARKED: u32 = 2;

#[derive(Default)]
#[repr(align(64))]
pub struct Parker(AtomicU32);

impl Parker {
    pub fn unpark(&self) {
        if self.0.swap(NOTIFIED, AcqRel) == PARKED {
            futex::wake(&self.0, Flags::PRIVATE, 1).expect("the word is mapped");
        }
    }

    pub fn is_notified(&self) -> bool {
        self.0.load(Relaxed) == NOTIFIED
    }

    /// Returns once [`Self::unpark`] has been called, even if that was before this call.
    pub fn park(&self, may_spin: bool) {
        let until = wall_clock() + SPIN_WAIT;
        while may_spin && !self.is_notified() && wall_clock() < until {
            (0..32).for_each(|_| std::hint::spin_loop());
        }
        while self.0.compare_exchange(EMPTY, PARKED, Acquire, Acquire) != Err(NOTIFIED) {
            let _look_again = futex::wait(&self.0, Flags::PRIVATE, PARKED, None);
        }
        self.0.swap(EMPTY, AcqRel);
    }
}
