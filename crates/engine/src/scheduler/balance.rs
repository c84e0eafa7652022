//! Load balancing: which worker takes which runnable hosts, how early, and for how long. Nothing
//! here can change a result.
//!
//! Workers stay busy only while the LBTS keeps rising, and it can't pass the start of a turn that
//! is still running. Hence these rules:
//!
//! - A host becomes runnable early enough that its turn will be over before the LBTS reaches it.
//! - A host that computes a lot takes short turns, and stays as far ahead of the LBTS as is safe.
//! - A host that is starting a slow program may compute for long in any turn, however short its last was. So it
//!   runs alone and as early as is safe, where it overlaps most other such turns.
//! - A batch holds only as much work as takes about half of the real time in which the LBTS rises
//!   by one lookahead.
//! - A host stays with the worker that ran it last, whose caches are warm. It is stolen only if
//!   that worker is busy while another has nothing to do, or if the host is about to hold the LBTS
//!   back.
//! - A worker takes the free pack that will hold the LBTS back soonest, and prefers one that it ran last.
//! - If there is too little work for all the workers, only the first few stay **active**.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use tidelock_protocol::mailbox::Processes;
use tidelock_protocol::{Instant, Span};

use super::bounds::PublishedBounds;
use super::run_queue::Dispatch;
use crate::traps::wall_clock;

const MAX_TURNS: usize = Processes::MAILBOXES_PER_PACK as usize;
/// Less work than this isn't worth waking a second worker, or another call to the scheduler.
const MIN_BATCH_NS: u64 = 120_000;
/// A worker wakes with cold caches too, so batches are long. This keeps them well under a beat.
const MAX_BATCH_NS: u64 = 4_000_000;
/// The real time that one turn should take at most, since the LBTS can't pass a running turn.
const MAX_TURN_NS: u64 = 2_000_000;
/// The speed of the LBTS is measured over this much real work.
const SAMPLE_NS: u64 = 50_000_000;
/// How many workers stay active for each that was busy during the last sample.
const RESERVE: f64 = 1.2;
/// This many workers contend little, and are at hand when many hosts become busy at once.
const MIN_ACTIVE: usize = 16;

pub struct Balancer {
    workers: usize,
    /// Only the workers with a lower index than this take hosts. Each extra one is another thread
    /// that may hold the LBTS back.
    active: AtomicUsize,
    lookahead: Span,
    /// How far the LBTS would rise, in virtual nanoseconds per real millisecond, if all active
    /// workers were busy.
    speed: AtomicU64,
    /// The LBTS and the wall clock when the current sample began.
    sample_start: Mutex<(Instant, Duration)>,
    sample_work_ns: AtomicU64,
}

/// How to schedule a host, estimated from its last turns.
#[derive(Clone, Copy)]
pub struct CostEstimate {
    /// The real time that a turn takes.
    cost_ns: u64,
    /// How long before its EOT the host should become runnable. At least the lookahead.
    pub lead_time: Span,
    /// The most virtual time that one turn should cover. At least the lookahead.
    pub max_advance: Span,
}

impl CostEstimate {
    /// The estimate for a host whose next turn may be very long.
    pub fn at_worst(self) -> Self {
        Self { cost_ns: MAX_BATCH_NS, lead_time: Span::MAX, ..self }
    }
}

/// The hosts that a worker is to run back to back.
pub struct Batch {
    pub dispatches: Vec<Dispatch>,
    /// A host may join the batch if it is runnable at this time.
    pub safe_time: Instant,
    /// A host may join only if its EOT is before this.
    eot_limit: Instant,
    work_ns: u64,
    max_work_ns: u64,
}

impl Balancer {
    pub fn new(workers: usize, lookahead: Span) -> Self {
        Self {
            workers,
            active: AtomicUsize::new(workers),
            lookahead,
            speed: AtomicU64::new(1_000_000),
            sample_start: Mutex::new((Instant::ZERO, wall_clock())),
            sample_work_ns: AtomicU64::new(0),
        }
    }

    /// With a single worker this estimate is kept: every host runs as late as it can, and so as
    /// seldom.
    pub fn first_estimate(&self) -> CostEstimate {
        CostEstimate { cost_ns: MIN_BATCH_NS, lead_time: self.lookahead, max_advance: Span::MAX }
    }

    /// Updates a host's estimate after a turn that `took` so much real time and `covered` so much
    /// virtual time.
    pub fn learn(
        &self,
        estimate: CostEstimate,
        took: Duration,
        covered: Span,
        round_trip: Span,
    ) -> CostEstimate {
        let took_ns = u32::try_from(took.as_nanos()).unwrap_or(u32::MAX).max(1).into();
        let cost_ns = estimate.cost_ns.midpoint(took_ns);
        if self.workers == 1 {
            return CostEstimate { cost_ns, ..estimate };
        }
        let advance_during_turn = Span::from_nanos(self.speed.load(Relaxed)) * cost_ns / 1_000_000;
        let max_advance = (covered * MAX_TURN_NS / took_ns).max(self.lookahead);
        let lead_time =
            (self.lookahead * 2 + advance_during_turn * 3).max(round_trip - max_advance);
        CostEstimate { cost_ns, lead_time, max_advance }
    }

    pub fn measure_speed(&self, work: Duration, lbts: impl FnOnce() -> Instant) {
        let work_ns = self.sample_work_ns.fetch_add(work.as_nanos() as u64, Relaxed);
        if work_ns >= SAMPLE_NS
            && let Some(mut start) = self.sample_start.try_lock()
            && let lbts = lbts()
            && start.0 < lbts
            && lbts != Instant::NEVER
        {
            let now = wall_clock();
            let (old_lbts, then) = std::mem::replace(&mut *start, (lbts, now));
            let busy = Duration::from_nanos(work_ns).div_duration_f64(now - then);
            let needed = ((busy * RESERVE) as usize).saturating_add(2);
            self.set_active(needed.max(self.active() - 1).max(MIN_ACTIVE));
            let advance = (lbts - old_lbts) * self.active() as u64;
            self.speed.store(advance.as_nanos() / (work_ns / 1_000_000), Relaxed);
            self.sample_work_ns.store(0, Relaxed);
        }
    }

    pub fn active(&self) -> usize {
        self.active.load(Relaxed)
    }

    pub fn set_active(&self, workers: usize) {
        self.active.store(workers.min(self.workers), Relaxed);
    }

    /// Chooses a batch for `worker`: first another worker's urgent hosts, then its own, and then
    /// more of another's if the batch is still small. `draw(other, batch)` offers the batch the
    /// runnable hosts of the worker `other`. `own_eot` is the smallest EOT of the worker's own.
    pub fn fill_batch(
        &self,
        bounds: &PublishedBounds,
        worker: usize,
        own_eot: Instant,
        safe_time: Instant,
        mut draw: impl FnMut(usize, &mut Batch),
    ) -> Batch {
        let half_lookahead_ns =
            self.lookahead.as_nanos().saturating_mul(500_000) / self.speed.load(Relaxed).max(1);
        let mut batch = Batch {
            dispatches: Vec::new(),
            safe_time,
            eot_limit: safe_time + self.lookahead,
            work_ns: 0,
            max_work_ns: half_lookahead_ns.clamp(MIN_BATCH_NS, MAX_BATCH_NS),
        };
        let active = self.active();
        if worker >= active {
            return batch;
        }
        if own_eot >= batch.eot_limit
            && let Some(other) = urgent_victim(bounds, batch.eot_limit, active)
        {
            draw(other, &mut batch);
        }
        batch.eot_limit = Instant::NEVER;
        draw(worker, &mut batch);
        if let Some(other) = spare_victim(bounds, worker, &batch) {
            if !batch.dispatches.is_empty() {
                batch.max_work_ns = MIN_BATCH_NS;
            }
            draw(other, &mut batch);
        }
        batch
    }
}

/// A worker to steal from because it has a waiting host whose EOT is `before` the given time, and
/// is too busy or inactive to run it.
fn urgent_victim(bounds: &PublishedBounds, before: Instant, active: usize) -> Option<usize> {
    let is_urgent = |worker| bounds.read(worker).waiting < before;
    let others = bounds
        .workers()
        .filter(|&other| is_urgent(other) && (other >= active || !bounds.is_idle(other)));
    others.min_by_key(|&other| bounds.read(other).waiting)
}

/// A worker to steal from because the batch is still small. That is an idle one, which then needn't
/// be woken, or a busy one if the batch is empty.
fn spare_victim(bounds: &PublishedBounds, worker: usize, batch: &Batch) -> Option<usize> {
    let others = bounds.workers().filter(|&other| other != worker && batch.work_ns < MIN_BATCH_NS);
    others
        .filter(|&other| bounds.read(other).has_runnable(batch.safe_time))
        .filter(|&other| batch.dispatches.is_empty() || bounds.is_idle(other))
        .min_by_key(|&other| (bounds.is_idle(other), bounds.read(other).waiting))
}

/// Adds to `to_wake` each idle, active worker that has runnable hosts. If any other worker has
/// runnable hosts, or a free pack has, adds one more idle worker to help.
pub fn wake(bounds: &PublishedBounds, safe_time: Instant, active: usize, to_wake: &mut Vec<usize>) {
    let mut needs_help = bounds.runnable_packs(safe_time).next().is_some();
    for worker in bounds.workers().filter(|&worker| bounds.read(worker).has_runnable(safe_time)) {
        match worker < active && bounds.set_idle(worker, false) {
            true => to_wake.push(worker),
            false => needs_help = true,
        }
    }
    to_wake.extend((0..active).find(|&worker| needs_help && bounds.set_idle(worker, false)));
}

impl Batch {
    pub fn free_places(&self) -> usize {
        MAX_TURNS - self.dispatches.len()
    }

    /// Adds the host if it fits, and returns whether it did. The first host fits whatever it costs.
    pub fn offer(
        &mut self,
        start: Dispatch,
        eot: Instant,
        CostEstimate { cost_ns, .. }: CostEstimate,
    ) -> bool {
        let fits = self.dispatches.is_empty() || self.work_ns + cost_ns <= self.max_work_ns;
        let is_taken = fits && eot < self.eot_limit;
        if is_taken {
            self.dispatches.push(start);
            self.work_ns += cost_ns;
        }
        is_taken
    }
}
