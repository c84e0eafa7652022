//! Recognises a thread that only waits, though it keeps entering the kernel: it polls and finds
//! nothing, or passes fences, and its registers and innermost frames keep coming back.
//!
//! A simulated second of such a loop is ten million calls ([`super::pace`]). So a poller that provably
//! only waits *naps* between two rounds. Any *disturbance* ends the nap at once: a timer, a packet, or a step of a thread that isn't
//! idle itself. The poller is thus no later than if it had gone on polling.

use syscalls::Sysno;
use tidelock_protocol::record::Returned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::glimpse::Glimpse;
use super::{Call, Scheduler, ThreadContext};
use crate::platform::Registers;
use crate::prelude::*;
use crate::timers::Timers;
use crate::user::UserMemory;

/// After a disturbance a loop makes a whole round, and at least this many calls, before it rests. It
/// may look at its flag only every so many calls.
const MIN_QUIET_CALLS: u64 = 64;
/// A fence's trap stands for 1,024 fences, which take as long as this many calls. Other
/// instructions count the same.
const CALLS_A_FENCE_TRAP: u64 = 256;
/// The most entries to the kernel that a round may have.
const MAX_ROUND: u32 = 1 << 12;

/// How a thread has entered the kernel to no effect.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Vain {
    /// With the hash of what the call read and wrote. A search for one file after another is no wait.
    Poll(u64),
    /// A fence, or an emulated instruction that only computes.
    Instruction,
}

impl Vain {
    /// For a poll that has read these strings, and whose other data have this `hash`.
    pub fn poll(text: &[u8], hash: u64) -> Self {
        Self::Poll(xxh3_64_with_seed(text, hash))
    }
}

/// It lasts until its thread reads the clock, or does anything but enter the kernel in vain.
#[derive(Default)]
pub struct Idleness {
    /// A state that we hope to see again. If it doesn't come back within `patience` entries, another
    /// takes its place, as in Brent's search for a cycle.
    landmark: Option<Box<Glimpse>>,
    patience: u32,
    entries_since_landmark: u32,
    /// Whether the landmark keeps coming back.
    is_repeating: bool,
    pub has_polled: bool,
    pub quiet: Quiet,
}

/// What has been seen since the last disturbance.
#[derive(Default)]
pub struct Quiet {
    disturbances: u64,
    landmarks: u64,
    pub calls: u64,
    /// The hash of the thread's whole state at the last landmark, if that was taken.
    pub whole_state: Option<u64>,
    pub proof: Option<Proof>,
}

/// A thread's whole state has come back, so its loop can't end while its memory stays as it was.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Proof {
    /// The hash of that memory.
    pub memory: u64,
    /// Whether other processes can write to some of it.
    pub is_shared: bool,
}

impl Idleness {
    /// Returns whether a thread with these `registers`, whose call had this `hash`, is at the landmark.
    #[inline]
    fn visit(&mut self, registers: &Registers, hash: u64, user: &UserMemory) -> bool {
        self.entries_since_landmark += 1;
        if self.landmark.as_mut().is_some_and(|landmark| landmark.is_like(registers, hash, user)) {
            self.patience = MAX_ROUND.min(2 * core::mem::take(&mut self.entries_since_landmark));
            self.is_repeating = true;
            return true;
        }
        if self.entries_since_landmark > self.patience {
            let patience = MAX_ROUND.min(2 * self.entries_since_landmark);
            self.landmark = Some(Glimpse::take(registers, hash, user));
            (self.patience, self.entries_since_landmark) = (patience, 0);
            (self.is_repeating, self.quiet) = Default::default();
        }
        false
    }
}

impl ThreadContext {
    pub fn idleness(&mut self) -> &mut Idleness {
        self.idleness.get_or_insert_default()
    }

    #[inline]
    pub(super) fn may_be_idle(&self) -> bool {
        self.pace.is_spinning() || self.idleness.is_some()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.idleness.as_ref().is_some_and(|idleness| idleness.is_repeating)
    }
}

impl Scheduler {
    /// Whether no other thread is ready, or would become so by a step of the running one.
    #[inline]
    pub fn is_running_alone(&self) -> bool {
        !self.has_other_ready() && self.parked.is_empty() && self.napping.is_empty()
    }

    /// What [`Self::end_call`] does for a call that moves nothing, if the thread [runs alone](Self::is_running_alone).
    #[inline]
    pub fn end_lone_poll(&mut self, number: Sysno, result: Returned) -> bool {
        self.note_call();
        let context = self.current();
        context.counters.note_call(number, result);
        context.may_be_idle()
    }

    /// What [`Self::next_step`] does when such a thread goes back to its own code.
    #[inline]
    pub fn return_alone(&mut self) {
        self.steps += 1;
        self.disturbances += u64::from(!self.current().is_idle());
    }

    /// The current thread has entered the kernel in vain, and will go on with these `registers`. Returns whether
    /// that ends a round in which it could have seen all that has happened.
    #[inline]
    pub fn ends_idle_round(
        &mut self,
        vain: Vain,
        registers: &Registers,
        user: &UserMemory,
    ) -> bool {
        let hash = if let Vain::Poll(hash) = vain { hash } else { 0 };
        let disturbances = self.disturbances;
        let idleness = self.current().idleness();
        idleness.has_polled |= vain != Vain::Instruction;
        let is_landmark = idleness.visit(registers, hash, user);
        let quiet = &mut idleness.quiet;
        if quiet.disturbances != disturbances {
            *quiet = Quiet { disturbances, ..Quiet::default() };
        }
        quiet.calls += if vain == Vain::Instruction { CALLS_A_FENCE_TRAP } else { 1 };
        quiet.landmarks += u64::from(is_landmark);
        is_landmark && quiet.landmarks > 1 && quiet.calls >= MIN_QUIET_CALLS
    }

    /// The other idle threads that can reach the memory of the current one. Their steps are no
    /// disturbance, and yet may change what it waits for.
    fn idle_neighbours(&self, proof: Proof) -> impl Iterator<Item = (Tid, &Quiet)> {
        let space = self.get(self.tid()).map(|it| it.space);
        self.threads().filter_map(move |(tid, it)| {
            let is_near = tid != self.tid() && (proof.is_shared || Some(it.space) == space);
            Some((tid, &it.idleness.as_ref().filter(|_| is_near && it.is_idle())?.quiet))
        })
    }

    /// The current thread has a new `proof`. Its neighbours' proofs about other memory are out of date.
    pub fn note_proof(&mut self, proof: Proof) {
        let is_stale = |(_, quiet): &(_, &Quiet)| quiet.proof.is_some_and(|it| it != proof);
        for tid in Vec::from_iter(self.idle_neighbours(proof).filter(is_stale).map(|it| it.0)) {
            self.context_of(tid).idleness().quiet = Quiet::default();
        }
        self.current().idleness().quiet.proof = Some(proof);
    }

    /// Whether only a disturbance can change the memory that the current thread's `proof` is about.
    pub fn do_neighbours_agree(&self, proof: Proof) -> bool {
        self.idle_neighbours(proof)
            .all(|(_, quiet)| quiet.disturbances == self.disturbances && quiet.proof == Some(proof))
    }

    /// The current thread has done something else than wait.
    #[inline]
    pub fn end_idleness(&mut self) {
        if self.get_mut(self.tid()).and_then(|context| context.idleness.take()).is_some() {
            self.disturb();
        }
    }

    /// The current thread is preempted. If it was polling, it may have left its loop.
    pub fn end_polling(&mut self) {
        if self.current().idleness.as_ref().is_some_and(|idleness| idleness.has_polled) {
            self.end_idleness();
        }
    }

    /// Something has happened that an idle thread may be waiting for.
    #[inline]
    pub fn disturb(&mut self) {
        self.disturbances += 1;
        while let Some((tid, _)) = self.napping.pop() {
            self.wake(tid);
        }
    }

    /// A timer fires. That is a disturbance, unless it ends a nap.
    #[inline]
    pub fn note_timer(&mut self, at: Instant) {
        match self.nap_ends.remove(&at) {
            Some(tid) if self.napping.contains(&(tid, at)) => {
                self.napping.retain(|&nap| nap != (tid, at));
                self.wake(tid);
            }
            Some(_) => {}
            None => self.disturb(),
        }
    }

    /// Blocks the current thread, which is between two calls, until `end` or the next disturbance.
    pub fn nap(&mut self, now: Instant, mut end: Instant, timers: &mut Timers) {
        let tid = self.tid();
        while self.nap_ends.contains_key(&end) {
            end += Span::from_nanos(1);
        }
        self.nap_ends.insert(end, tid);
        self.napping.push((tid, end));
        timers.arm(end, |_, _| {}, 0);
        self.rest(now, move |kernel| {
            let (time, context) = (kernel.now - now, kernel.scheduler.current());
            context.pace.note_nap(time);
            context.parking.proofs.earn(time);
        });
    }
}

/// Whether a call that gave `result` looked for something and found nothing. `None` if it did neither
/// that nor anything else that could end a wait.
pub fn is_vain_poll(call: &Call, syscall: Option<Sysno>, result: Returned) -> Option<bool> {
    use Sysno::*;
    let is_nothing = |errno: u16| {
        [Errno::EAGAIN, Errno::ENOENT].iter().any(|it| it.into_raw() == i32::from(errno))
    };
    Some(match (syscall, result) {
        _ if call.has_waited() => false,
        (Some(getpid | getppid | gettid | rt_sigprocmask), _) => return None,
        (_, Returned::Errno(errno)) => is_nothing(errno),
        (Some(syscall), Returned::Value(0)) => {
            matches!(syscall, poll | ppoll | select | pselect6 | wait4 | sched_yield)
                || matches!(syscall, epoll_wait | epoll_pwait | epoll_pwait2)
        }
        _ => false,
    })
}
