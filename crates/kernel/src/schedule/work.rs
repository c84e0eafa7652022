//! The work of threads whose execution is counted: what it costs in virtual time, and where the seed
//! preempts it.
//!
//! A thread runs for a slice, and then pays for it. It pays before a call too, so the call happens
//! when the work before it is done. Each of the host's `cpus` works at the host's speed, so that many
//! threads can be paying at once, as far as their affinities allow.

use tidelock_protocol::counted::{Slice, Update};
use tidelock_protocol::random::Random;
use xxhash_rust::xxh3::xxh3_64;

use super::pace::CALL_COST;
use super::recent::RecentCalls;
use super::{Affinity, Scheduler, ThreadContext};
use crate::platform::{Platform, Registers};
use crate::prelude::*;
use crate::timers::Timers;
use crate::user::UserMemory;

const NANOS_PER_SECOND: u128 = 1_000_000_000;
/// An ordinary slice lasts at least this long. It may last up to 16 times as long, since its work is
/// spread over that many counters.
const SLICE: Span = Span::from_micros(20);
const MIN_SLICE_WORK: u64 = 256;
/// A quick processor gets shorter slices, so that its threads are cut as often for the same work.
const MAX_SLICE_WORK: u64 = 40_000;
/// Most cuts come within this many instructions of the start of a block. One in four comes within
/// twice as many, and so on, up to the longest block.
const USUAL_CUT: u64 = 8;
const MAX_CUT_DOUBLINGS: u32 = 9;
/// With several processors, one cut in so many is put off until the next unlocked update, if that comes
/// within [`MAX_SEEK`] instructions. Few instructions are updates, and only a cut at one can lose it.
const CUTS_PER_SEEK: u64 = 4;
const MAX_SEEK: u32 = 64;
/// Seeking is slow, so it gets rarer in a thread that keeps finding no update.
const FAILED_SEEKS_PER_DOUBLING: u32 = 16;
const MAX_FAILED_SEEKS: u32 = 6 * FAILED_SEEKS_PER_DOUBLING;
/// A thread is probed when this many slices with no call between have ended in a state seen before.
const MIN_REPEATS: u32 = 4;
/// A loop that takes and drops a lock must not always be parked holding it.
const MAX_CUT_BEFORE_PROBE: u64 = 256;
/// Each probe that finds no cycle multiplies the repeats that are needed by four, up to this many
/// times.
const MAX_FAILED_PROBES: u32 = 6;

/// The host's processors.
#[derive(Clone, Copy)]
pub struct Processors {
    pub count: u32,
    /// Units of work a second, for each.
    pub speed: u64,
}

impl Processors {
    /// Calls keep the whole host busy, and so does work that is shorter than one.
    fn do_in_parallel(self, work: Span) -> bool {
        self.count > 1 && work >= CALL_COST
    }
}

/// One of several processors.
#[derive(Clone, Copy, Default)]
pub(super) struct Cpu {
    /// When it will have done the work that it has been given.
    busy_until: Instant,
    /// The last to run of the threads that are confined to it alone.
    last_pinned: Option<Tid>,
}

/// One counted thread's account.
#[derive(Default)]
pub struct Work {
    /// Done, and not yet paid for.
    debt: Span,
    /// Work that amounts to less than a nanosecond and is carried forward, in units of work times
    /// 10⁹.
    remainder: u64,
    paid: Span,
    /// It lasts until a call or its own end, however often the thread is seen in between.
    slice: Option<Slice>,
    /// The address of the call that it has yet to make, because it had to pay first.
    postponed_call: Option<u64>,
    early_load: Option<EarlyLoad>,
    /// The states in which slices have ended.
    seen: RecentCalls,
    /// A long loop has too many states for `seen`. So one is kept at each doubling of the `slices` since the
    /// last call or parking, as in Brent's algorithm.
    kept_state: u64,
    slices: u64,
    repeats: u32,
    failed_probes: u32,
    failed_seeks: u32,
}

/// The first half of an unlocked update, after which its thread was preempted.
struct EarlyLoad {
    rip: u64,
    update: Update,
    value: [u8; 8],
}

impl ThreadContext {
    fn work(&mut self) -> &mut Work {
        self.work.get_or_insert_default()
    }

    /// Whether it is about to make the call that it had come to.
    pub fn is_back_at_call(&self) -> bool {
        self.work.as_ref().is_some_and(|work| work.postponed_call == Some(self.registers.rip))
    }

    /// The part of its CPU time that was counted.
    pub(super) fn counted_time(&self) -> Span {
        self.work.as_ref().map_or(Span::ZERO, |work| work.paid)
    }

    pub(super) fn unpaid_work(&self) -> Span {
        self.work.as_ref().map_or(Span::ZERO, |work| work.debt)
    }

    /// It has done this much since its slice started.
    pub fn add_work(&mut self, units: u64, processors: Processors) {
        let (work, speed) = (self.work(), u128::from(processors.speed));
        let scaled = u128::from(units) * NANOS_PER_SECOND + u128::from(work.remainder);
        work.debt += Span::from_nanos((scaled / speed) as u64);
        work.remainder = (scaled % speed) as u64;
    }

    /// It will come to the call at these registers again, once it has paid. The horizon may be the only reason, so
    /// coming back must be no work. That ends a retry, whose steps would charge the call's instruction again.
    pub fn postpone_call(&mut self, registers: &Registers) {
        self.interrupt(registers);
        let work = self.work();
        work.postponed_call = Some(registers.rip);
        work.slice = work.slice.map(|slice| Slice { is_retry: false, ..slice });
    }

    /// Its slice has ended with these registers, perhaps in the middle of an unlocked `update`.
    pub fn end_slice(&mut self, registers: &Registers, update: Option<Update>, user: &UserMemory) {
        let work = self.work();
        work.early_load = update.and_then(|update| {
            let mut value = [0; 8];
            // As on Linux, a clean page becomes dirty before the load. Else the update would start again.
            user.admit_store(update.address..update.address.checked_add(update.bytes.into())?);
            user.peek_bytes(update.address, &mut value[..update.bytes.into()]).ok()?;
            Some(EarlyLoad { rip: registers.rip, update, value })
        });
        if work.slice.is_some_and(|slice| slice.seek > 0) {
            work.failed_seeks =
                if update.is_some() { 0 } else { MAX_FAILED_SEEKS.min(work.failed_seeks + 1) };
        }
        let state = registers.fingerprint(0);
        if work.slice.take().is_some_and(|slice| slice.is_probed) {
            (work.repeats, work.failed_probes) = (0, MAX_FAILED_PROBES.min(work.failed_probes + 1));
        } else if !work.seen.insert(state) {
            work.repeats += 1;
        } else if work.slices > 0 && state == work.kept_state {
            work.repeats += MIN_REPEATS;
        }
        work.slices += 1;
        if work.slices.is_power_of_two() {
            work.kept_state = state;
        }
    }

    /// The unlocked update whose second half comes next, if any.
    pub fn half_update(&self) -> Option<Update> {
        let load = self.work.as_ref()?.early_load.as_ref()?;
        (load.rip == self.registers.rip).then_some(load.update)
    }

    /// The second half of an unlocked update. The value that the first half loaded is put back, for
    /// the instruction to overwrite before anyone else can look. Signals come between instructions,
    /// so if one has come, the first half never happened.
    fn finish_update(&mut self, platform: &dyn Platform) {
        if let Some(EarlyLoad { rip, update, value }) = self.work().early_load.take()
            && self.registers.rip == rip
        {
            let _then_it_faults = platform.write(update.address, &value[..update.bytes.into()]);
        }
    }

    /// If it is between the halves of an unlocked update, the first never happened.
    pub(super) fn undo_half_update(&mut self) {
        if let Some(work) = &mut self.work {
            work.early_load = None;
        }
    }

    /// It is about to be parked. It is probed again as soon as it goes on. The time that it is parked pays for its last slice.
    pub(super) fn note_cycle(&mut self, period: u32) {
        let (times_parked, is_trailed) = (self.times_parked(), self.parking.churner.wants_trail());
        if let Some(work) = &mut self.work {
            let draw = xxh3_64(&times_parked.to_le_bytes()) as u32;
            let (cut, trailed_cut) = (1 + draw % period.max(1), is_trailed.then_some(draw));
            work.slices = 0;
            work.slice = Some(Slice {
                is_retry: true,
                trailed_cut,
                period,
                cut,
                ..Slice::of(MIN_SLICE_WORK as u32)
            });
            (work.debt, work.repeats, work.failed_probes) = (Span::ZERO, MIN_REPEATS, 0);
        }
    }
}

impl Scheduler {
    fn cpus(&mut self, processors: Processors) -> &mut [Cpu] {
        self.cpus.resize(processors.count as usize, Cpu::default());
        &mut self.cpus
    }

    /// The current thread goes on with its own code. One processor switches threads only between
    /// instructions, so an update was never begun if the thread's only processor has run another since.
    pub fn resume(&mut self, processors: Processors, affinity: &Affinity, platform: &dyn Platform) {
        let tid = self.tid();
        if let Some(cpu) = affinity.only_cpu()
            && self.cpus(processors)[cpu as usize].last_pinned.replace(tid) != Some(tid)
        {
            self.current().undo_half_update();
        }
        self.current().finish_update(platform);
    }

    /// The current thread's slice, which begins now unless it has one.
    pub fn slice(&mut self, now: Instant, processors: Processors) -> Slice {
        let work = self.current().work();
        if let Some(slice) = work.slice {
            return slice;
        }
        let is_probed = work.repeats >= MIN_REPEATS << (2 * work.failed_probes);
        let cuts_per_seek = CUTS_PER_SEEK << (work.failed_seeks / FAILED_SEEKS_PER_DOUBLING);
        let usual = u128::from(processors.speed) * u128::from(SLICE.as_nanos()) / NANOS_PER_SECOND;
        let usual = (usual as u64).clamp(MIN_SLICE_WORK, MAX_SLICE_WORK);
        let slice = if is_probed {
            let cut = self.preemption.below(MAX_CUT_BEFORE_PROBE) as u32;
            Slice { cut, is_probed, ..Slice::of(usual as u32) }
        } else {
            let has_other_ready =
                self.has_other_ready() || self.cpus.iter().any(|cpu| cpu.busy_until > now);
            let slice = draw_slice(usual, has_other_ready, &mut self.preemption);
            let may_seek = slice.cut > 0 && processors.count > 1;
            let seeks = may_seek && self.preemption.below(cuts_per_seek) == 0;
            Slice { seek: if seeks { MAX_SEEK } else { 0 }, ..slice }
        };
        *self.current().work().slice.insert(slice)
    }

    /// The current thread is at a call. If it can pay for its work at once, and be done before
    /// `limit`, it does so. Returns the time at which it may then make the call.
    pub fn catch_up(
        &mut self,
        now: Instant,
        limit: Instant,
        processors: Processors,
    ) -> Option<Instant> {
        let debt = self.current().work().debt;
        if debt > Span::ZERO {
            if processors.do_in_parallel(debt) || now + debt >= limit {
                return None;
            }
            self.take_debt();
            self.stay_busy_until(now + debt);
        }
        // Coming back to a postponed call is a step, so this must be one too.
        self.steps += 1;
        self.churn.note_headway();
        self.current().parking.churner = Default::default();
        let work = self.current().work();
        (work.slice, work.postponed_call, work.repeats, work.slices) = (None, None, 0, 0);
        Some(now + debt)
    }

    /// The current thread's slice is over. Unless that was a retry, it has found no cycle, and so is computing.
    pub fn note_preemption(&mut self) {
        if !self.current().work().slice.is_some_and(|slice| slice.is_retry) {
            self.churn.note_headway();
        }
    }

    fn take_debt(&mut self) -> Span {
        let context = self.current();
        let debt = core::mem::take(&mut context.work().debt);
        context.work().paid += debt;
        context.pace.computed += debt;
        debt
    }

    /// Gives the current thread's work to the first of its processors to be free, and has the thread
    /// wait until it is done. No other thread runs while all the processors are busy.
    pub fn pay(
        &mut self,
        now: Instant,
        processors: Processors,
        affinity: &Affinity,
        timers: &mut Timers,
    ) {
        let (tid, debt) = (self.tid(), self.take_debt());
        if !processors.do_in_parallel(debt) {
            return self.stay_busy_until(now + debt);
        }
        let cpus = self.cpus(processors);
        let allowed = (0..).zip(&mut *cpus).filter(|&(number, _)| affinity.allows(number));
        let (_, cpu) = allowed.min_by_key(|(_, cpu)| cpu.busy_until).expect("it may use one");
        cpu.busy_until = cpu.busy_until.max(now) + debt;
        let end = cpu.busy_until;
        let first_free = cpus.iter().map(|cpu| cpu.busy_until).fold(end, Instant::min);
        self.stay_busy_until(first_free);
        self.change(tid, |context| context.is_working = true);
        let release = |kernel: &mut Kernel, tid| {
            kernel.scheduler.change(Tid(tid as u32), |context| context.is_working = false);
        };
        timers.arm(end, release, tid.0.into());
    }
}

/// While other threads could run, every other slice has a length of any magnitude and is cut at any
/// instruction. Each call starts a slice, so the code just after a call is preempted most often.
fn draw_slice(usual_work: u64, has_other_ready: bool, random: &mut Random) -> Slice {
    let (work, cut) = if has_other_ready && random.below(2) == 0 {
        let doublings = (random.draw().trailing_zeros() / 2).min(MAX_CUT_DOUBLINGS);
        (random.log_uniform(1, usual_work), random.below(USUAL_CUT << doublings))
    } else {
        (usual_work, 0)
    };
    Slice { cut: cut as u32, ..Slice::of(work as u32) }
}
