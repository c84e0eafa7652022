//! What a syscall costs in virtual time, and how busy-waiting is detected.
//!
//! Computation takes no virtual time. If syscalls were free too, a loop that polls the clock would
//! stop the clock for ever. So each call costs a little.
//!
//! A thread makes *progress* when it blocks, moves data or changes something ([`is_work`]). Until then, a call
//! that repeats a recent one is a *poll*, and a thread that keeps polling is *spinning*. Nothing can tell a loop
//! that waits from a job that polls between its parts, so polls cost no more than on Linux, unless the scenario
//! says that its loops only wait. See [`Tariff`].
//!
//! A loop may also wait by reading one file again and again, or by sleeping for almost no time. A
//! little of that is ordinary, so it counts as progress until it has been repeated many times in a
//! row.
//!
//! On a real processor no two reads of the clock take quite the same time. Entropy sources such as
//! jitterentropy measure that, and refuse to start without it, so a long run of reads gets some
//! jitter from the seed. Ordinary reads get none, which keeps the times in the trace easy to
//! compress. Such a source reads the clock tens of thousands of times, and would look like a
//! spinner, so each thread also has an allowance of reads that stay cheap.

use syscalls::Sysno;
use tidelock_protocol::random::Random;

use super::recent::RecentCalls;
use super::round::Round;
use crate::prelude::*;

pub const CALL_COST: Span = Span::from_nanos(1_000);
pub const CLOCK_READ_COST: Span = Span::from_nanos(50);
/// Linux is hardly ever quicker than these.
pub(super) const POLL_COST: Span = Span::from_nanos(100);
const CLOCK_POLL_COST: Span = Span::from_nanos(25);
/// So many polls after any progress cost what other calls do. Ordinary programs make a few, and the times in
/// their traces then stay easy to compress.
const ORDINARY_POLLS: u32 = 16;
/// This many reads of the clock after any progress have no jitter. jitterentropy gives up after 30
/// equal intervals.
const STEADY_CLOCK_READS: u32 = 16;
/// A thread that reads the clock more often than this, and moves no new data, is watching it. Python's start reads
/// it some dozens of times, for locks.
const MAX_STRAY_READS: u32 = 256;
const MAX_JITTER_NS: u64 = 31;
/// So many of a thread's reads with jitter are never taken for spinning. AWS-LC starts with 67,000.
const CHEAP_JITTERED_READS: u32 = 1 << 17;
/// The most that one iteration of a polling loop may cost, if we can tell how many calls it has.
const MAX_ROUND: Span = Span::from_micros(960);
/// The most that one call may cost. If we can't tell a loop's length, one of up to forty calls
/// still iterates once a millisecond.
const COST_CAP: Span = Span::from_micros(25);
/// The same after [`AGE_OF_SPIN`], so that a simulated hour takes a third of the calls.
const AGED_COST_CAP: Span = Span::from_micros(100);
const AGE_OF_SPIN: Span = Span::from_millis(300_000);
const SHARE_OF_SPIN: u64 = 256;
/// After this long a thread is reported as a spinner.
const LONG_SPIN: Span = Span::from_millis(100);
/// Calls that all differ stay cheap for this long. The thread may just be closing every descriptor.
const LONG_SEARCH: Span = Span::from_millis(2_000);
/// A wait with a nearer deadline than this is a way of spinning.
const MIN_SLEEP: Span = Span::from_micros(10);
/// How often in a row a thread may do the very same work, and have it count.
const MAX_REPEATED_WORK: u32 = 10_000;

/// How polls are priced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tariff {
    /// At [`POLL_COST`] or [`CLOCK_POLL_COST`], however long the loop has run.
    Fixed,
    /// At 1/256 of the time that the thread has spun, so that it overshoots what it waits for by only a small
    /// share of its wait. The price is capped, and the cap is lower for a loop of many calls (a long [`Round`]),
    /// so that the loop still checks its condition about once a millisecond.
    Rising,
}

#[derive(Default)]
pub struct CallPricing {
    /// What the calls since the last progress have cost: `spun` for those that repeated a recent
    /// call, and `searched` for the others.
    spun: Span,
    searched: Span,
    repeated_work: u32,
    /// Since it last blocked or did any work, new or not.
    polls: u32,
    /// Since the last progress.
    clock_reads: u32,
    /// Since it last moved new data.
    clock_reads_without_data: u32,
    /// The reads since any other call that had one stack pointer, and which.
    reads_in_row: (u32, u64),
    /// Its counted work since it last moved new data, slept or was parked, less an allowance for each call.
    pub computed: Span,
    /// How many of its [`CHEAP_JITTERED_READS`] the thread has used.
    cheap_reads: u32,
    total: Span,
    is_reported: bool,
    round: Round,
    calls: RecentCalls,
    work: RecentCalls,
}

impl CallPricing {
    /// Returns the cost of a call whose base price is `least`. `subject` identifies the call: a
    /// hash of its number and of what it is about.
    pub fn charge(&mut self, least: Span, subject: u64, tariff: Tariff) -> Span {
        self.round.count_call(least <= CLOCK_READ_COST);
        if least > CLOCK_READ_COST {
            self.reads_in_row.0 = 0;
        }
        if self.calls.insert(subject) {
            self.round.note_fresh(subject);
            if !self.round.is_closed() && self.searched < LONG_SEARCH {
                self.searched += least;
                self.total += least;
                return least;
            }
        }
        self.polls = self.polls.saturating_add(1);
        let cost = match tariff {
            Tariff::Fixed if self.polls > ORDINARY_POLLS => least.min(POLL_COST),
            Tariff::Fixed => least,
            Tariff::Rising => self.risen_price(least),
        };
        self.spun += cost;
        self.total += cost;
        cost
    }

    fn risen_price(&self, least: Span) -> Span {
        let cap = if self.spun < AGE_OF_SPIN { COST_CAP } else { AGED_COST_CAP };
        match self.spun / SHARE_OF_SPIN {
            share if share <= least => least,
            share => share.min(cap).min(MAX_ROUND / self.round.length()).max(least),
        }
    }

    pub fn charge_clock_read(&mut self, subject: u64, tariff: Tariff, jitter: &mut Random) -> Span {
        self.clock_reads = self.clock_reads.saturating_add(1);
        self.clock_reads_without_data = self.clock_reads_without_data.saturating_add(1);
        if self.clock_reads <= STEADY_CLOCK_READS {
            return self.charge(CLOCK_READ_COST, subject, tariff);
        }
        let jitter = Span::from_nanos(jitter.below(MAX_JITTER_NS + 1));
        self.total += jitter;
        let least = if tariff == Tariff::Fixed { CLOCK_POLL_COST } else { CLOCK_READ_COST };
        if self.cheap_reads == CHEAP_JITTERED_READS {
            return self.charge(least, subject, tariff) + jitter;
        }
        self.cheap_reads += 1;
        self.round.count_call(true);
        self.total += least;
        least + jitter
    }

    pub fn add_to_total(&mut self, time: Span) {
        self.total += time;
    }

    /// The thread has spent this long in a nap, in place of spinning.
    pub fn note_nap(&mut self, time: Span) {
        self.spun += time;
    }

    pub fn total(&self) -> Span {
        self.total
    }

    /// The thread has done work, which `fingerprint` identifies by the call and its data. Network
    /// traffic counts as progress even if it repeats, or a server that often gets the same request
    /// would slow down. Returns whether it counts as new.
    pub fn note_work(&mut self, fingerprint: u64, is_traffic: impl FnOnce() -> bool) -> bool {
        let is_fresh = self.work.insert(fingerprint) || is_traffic();
        self.note_progress(is_fresh);
        if is_fresh {
            (self.clock_reads_without_data, self.computed) = Default::default();
        }
        is_fresh
    }

    /// The thread has asked for memory. That is work, unless it keeps doing so between reads of the
    /// clock, as a benchmark does that runs for a fixed time. Such a loop is spinning.
    pub fn note_allocation(&mut self, fingerprint: u64) {
        let is_fresh = self.work.insert(fingerprint);
        if self.clock_reads == 0 || self.cheap_reads < CHEAP_JITTERED_READS {
            self.note_progress(is_fresh && self.clock_reads == 0);
        }
    }

    /// The thread blocks in `call`, until `deadline` at the latest. A `connect` may be refused at
    /// once, and counts as work if it isn't.
    pub fn note_wait(&mut self, call: u64, now: Instant, deadline: Instant) {
        let is_sleep = deadline >= now + MIN_SLEEP && call != Sysno::connect as u64;
        self.note_progress(is_sleep);
        if is_sleep {
            self.computed = Span::ZERO;
        }
    }

    fn note_progress(&mut self, is_fresh: bool) {
        self.polls = 0;
        self.repeated_work = if is_fresh { 0 } else { self.repeated_work.saturating_add(1) };
        if self.repeated_work <= MAX_REPEATED_WORK {
            (self.spun, self.searched, self.clock_reads, self.round) = Default::default();
        }
    }

    /// Whether the thread has made more polls since its last progress than ordinary programs do.
    pub fn is_polling(&self) -> bool {
        self.polls > ORDINARY_POLLS
    }

    /// Whether the thread should let the others run after every call.
    pub fn is_spinning(&self) -> bool {
        self.spun > CALL_COST * SHARE_OF_SPIN * 2
    }

    /// Whether it has read the clock many times since it last made progress.
    pub fn is_watching_clock(&self) -> bool {
        self.clock_reads > STEADY_CLOCK_READS
    }

    /// Whether it has just read the clock three times from one frame.
    pub fn is_timing_a_step(&self) -> bool {
        self.reads_in_row() > 2
    }

    /// Whether it has done that, or has read the clock many times since it last moved new data.
    pub fn is_timing_itself(&self) -> bool {
        self.is_timing_a_step() || self.clock_reads_without_data > MAX_STRAY_READS
    }

    /// It reads the clock with this stack pointer. Returns [`Self::reads_in_row`].
    pub fn count_read_in_row(&mut self, rsp: u64) -> u32 {
        let (reads, frame) = self.reads_in_row;
        self.reads_in_row = (if frame == rsp { reads.saturating_add(1) } else { 1 }, rsp);
        self.reads_in_row.0
    }

    pub fn reads_in_row(&self) -> u32 {
        self.reads_in_row.0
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
        | sendfile | splice | getrandom | copy_file_range | io_uring_enter | io_submit | tee
        | vmsplice => value > 0,
        msgsnd | msgrcv | mq_timedsend | mq_timedreceive => true,
        accept | accept4 | connect | mmap | mprotect | brk | clone | clone3 => true,
        mkdir | mkdirat | mknod | mknodat | link | linkat | symlink | symlinkat | unlink
        | unlinkat | rmdir | rename | renameat | renameat2 => true,
        _ => false,
    }
}

pub fn is_allocation(call: Sysno) -> bool {
    matches!(call, Sysno::mmap | Sysno::mprotect | Sysno::brk)
}

pub fn is_clock_read(call: Sysno) -> bool {
    matches!(call, Sysno::clock_gettime | Sysno::gettimeofday | Sysno::time)
}
