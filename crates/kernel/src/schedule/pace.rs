//! What a call costs in virtual time.
//!
//! Computation is free, so a loop that waits for the clock would stop it for ever if calls were
//! free too. They cost a little; and while a thread neither blocks nor moves data, each call that
//! repeats a recent one costs a fixed share of the time that it has spun so far, up to a cap. A
//! spinner thus overshoots its event by little, and makes few calls in a simulated second. A loop
//! over many descriptors repeats nothing recent, and stays cheap.

use syscalls::Sysno;

use crate::prelude::*;

pub const CALL_COST: Span = Span::from_nanos(1_000);
pub const CLOCK_READ_COST: Span = Span::from_nanos(50);
/// A loop of up to forty calls still looks at its event once a millisecond.
const COST_CAP: Span = Span::from_micros(25);
const SHARE_OF_SPIN: u64 = 256;
/// After this long a thread is reported as a spinner.
const LONG_SPIN: Span = Span::from_millis(100);

#[derive(Default)]
pub struct Pace {
    spun: Span,
    total: Span,
    is_reported: bool,
    /// Hashes of recent calls, each in the place that its other bits choose.
    recent: [u16; 32],
}

impl Pace {
    /// `subject` tells the call from others: its number and what it is about.
    pub fn charge(&mut self, least: Span, subject: u64) -> Span {
        let hash = subject.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 43;
        // Two places, so that two calls of one loop don't keep pushing each other out.
        let (place, hash) = ((hash >> 16) as usize, hash as u16);
        if self.recent[place] != hash && self.recent[place ^ 1] != hash {
            self.recent[place ^ 1] = core::mem::replace(&mut self.recent[place], hash);
            self.total += least;
            return least;
        }
        let cost = (self.spun / SHARE_OF_SPIN).clamp(least, COST_CAP);
        self.spun += cost;
        self.total += cost;
        cost
    }

    pub fn add_to_total(&mut self, time: Span) {
        self.total += time;
    }

    pub fn total(&self) -> Span {
        self.total
    }

    pub fn rest(&mut self) {
        self.spun = Span::ZERO;
    }

    /// Whether the thread should let the others run after every call.
    pub fn is_spinning(&self) -> bool {
        self.spun > CALL_COST * SHARE_OF_SPIN * 2
    }

    /// True once in a thread's life, when it has first spun for long.
    pub fn take_report(&mut self) -> bool {
        let is_due = self.spun >= LONG_SPIN && !self.is_reported;
        self.is_reported |= is_due;
        is_due
    }
}

/// Whether a call that returned `value` did work, as opposed to looking for some.
pub fn is_work(call: Sysno, value: u64) -> bool {
    use Sysno::*;
    match call {
        read | readv | pread64 | preadv | preadv2 | recvfrom | recvmsg | recvmmsg | getdents64
        | write | writev | pwrite64 | pwritev | pwritev2 | sendto | sendmsg | sendmmsg
        | sendfile | splice | getrandom | copy_file_range => value > 0,
        accept | accept4 | connect | mmap | mprotect | brk | clone | clone3 => true,
        mkdir | mkdirat | mknod | mknodat | link | linkat | symlink | symlinkat | unlink
        | unlinkat | rmdir | rename | renameat | renameat2 => true,
        _ => false,
    }
}

pub fn is_clock_read(call: Sysno) -> bool {
    matches!(call, Sysno::clock_gettime | Sysno::gettimeofday | Sysno::time)
}
