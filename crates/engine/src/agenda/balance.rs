//! Which worker takes which ripe hosts, how early, and for how long. None of this can change a
//! result.
//!
//! Workers stay busy only while the front keeps moving. So a host ripens early enough to be done
//! before the front gets to it, a busy one takes short turns and stays as far ahead as it may, and
//! a worker takes only as many hosts as it can finish well within one step of the front. A host
//! stays with the worker that ran it last, unless that one is busy while another isn't, or the
//! host is about to hold the front up. Workers for which there isn't enough work stand by.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use tidelock_protocol::mailbox::Processes;
use tidelock_protocol::{Instant, Span};

use super::board::Board;
use super::desk::Start;
use crate::traps::wall_clock;

const MOST_TURNS: usize = Processes::MAILBOXES_PER_PACK as usize;
/// Less work than this isn't worth a second worker, or a return to the agenda.
const LEAST_BATCH_NS: u64 = 120_000;
/// While a host runs, the front can't pass where it started.
const LONGEST_TURN_NS: u64 = 2_000_000;
/// The speed of the front is measured over this much work.
const SAMPLE_NS: u64 = 50_000_000;
/// How many workers stay on duty for each that was busy meanwhile.
const RESERVE: f64 = 1.2;
/// So many hardly get in each other's way, and are at hand when many hosts get busy at once.
const LEAST_ON_DUTY: usize = 16;

pub struct Balance {
    workers: usize,
    /// How many of them, from the first on, take hosts. Each more is one more to wait for.
    on_duty: AtomicUsize,
    /// So many may have hosts that no other worker can run.
    always_on_duty: usize,
    step: Span,
    /// Virtual nanoseconds for each real millisecond, were all workers busy.
    speed: AtomicU64,
    /// The front, and the real time.
    sample_start: Mutex<(Instant, Duration)>,
    sample_work_ns: AtomicU64,
}

/// How a host is best run, going by its last turns.
#[derive(Clone, Copy)]
pub struct Gait {
    /// The real time that a turn takes.
    cost_ns: u64,
    /// How long before it can be heard it should ripen. At least a step.
    pub lead: Span,
    /// The most virtual time that a turn should cover. At least a step.
    pub stride: Span,
}

/// The hosts that a worker is to run back to back.
pub struct Batch {
    pub starts: Vec<Start>,
    /// Whatever is ripe by here may join.
    pub reach: Instant,
    /// No host that can't be heard before this may join.
    heard_before: Instant,
    work_ns: u64,
    most_work_ns: u64,
}

impl Balance {
    pub fn new(workers: usize, always_on_duty: usize, step: Span) -> Self {
        Self {
            workers,
            on_duty: AtomicUsize::new(workers),
            always_on_duty,
            step,
            speed: AtomicU64::new(1_000_000),
            sample_start: Mutex::new((Instant::ZERO, wall_clock())),
            sample_work_ns: AtomicU64::new(0),
        }
    }

    /// It suits a lone worker for good: every host runs as late, and so as seldom, as it can.
    pub fn first_gait(&self) -> Gait {
        Gait { cost_ns: LEAST_BATCH_NS, lead: self.step, stride: Span::MAX }
    }

    /// A turn has `covered` so much virtual time, of a host whose latencies add up to `span`.
    pub fn learn(&self, gait: Gait, took: Duration, covered: Span, span: Span) -> Gait {
        let took_ns = u32::try_from(took.as_nanos()).unwrap_or(u32::MAX).max(1).into();
        let cost_ns = gait.cost_ns.midpoint(took_ns);
        if self.workers == 1 {
            return Gait { cost_ns, ..gait };
        }
        let advance_during_turn = Span::from_nanos(self.speed.load(Relaxed)) * cost_ns / 1_000_000;
        let stride = (covered * LONGEST_TURN_NS / took_ns).max(self.step);
        let lead = (self.step * 2 + advance_during_turn * 3).max(span - stride);
        Gait { cost_ns, lead, stride }
    }

    pub fn measure_speed(&self, work: Duration, front: impl FnOnce() -> Instant) {
        let work_ns = self.sample_work_ns.fetch_add(work.as_nanos() as u64, Relaxed);
        if work_ns >= SAMPLE_NS
            && let Some(mut start) = self.sample_start.try_lock()
            && let front = front()
            && start.0 < front
            && front != Instant::NEVER
        {
            let now = wall_clock();
            let (old_front, then) = std::mem::replace(&mut *start, (front, now));
            let busy = Duration::from_nanos(work_ns).div_duration_f64(now - then);
            let needed = ((busy * RESERVE) as usize).saturating_add(2);
            self.set_on_duty(needed.max(self.on_duty() - 1).max(LEAST_ON_DUTY));
            let advance = (front - old_front) * self.on_duty() as u64;
            self.speed.store(advance.as_nanos() / (work_ns / 1_000_000), Relaxed);
            self.sample_work_ns.store(0, Relaxed);
        }
    }

    pub fn on_duty(&self) -> usize {
        self.on_duty.load(Relaxed)
    }

    pub fn set_on_duty(&self, workers: usize) {
        self.on_duty.store(workers.clamp(self.always_on_duty, self.workers), Relaxed);
    }

    /// Fills a batch for `worker`. `draw` offers it the ripe hosts of the worker that it is given.
    pub fn deal(
        &self,
        board: &Board,
        worker: usize,
        reach: Instant,
        mut draw: impl FnMut(usize, &mut Batch),
    ) -> Batch {
        let half_a_step_ns =
            self.step.as_nanos().saturating_mul(500_000) / self.speed.load(Relaxed).max(1);
        let mut batch = Batch {
            starts: Vec::new(),
            reach,
            heard_before: reach + self.step,
            work_ns: 0,
            most_work_ns: half_a_step_ns.max(LEAST_BATCH_NS),
        };
        let on_duty = self.on_duty();
        if worker >= on_duty {
            return batch;
        }
        if let Some(other) = stranded(board, worker, batch.heard_before, on_duty) {
            draw(other, &mut batch);
        }
        batch.heard_before = Instant::NEVER;
        draw(worker, &mut batch);
        if let Some(other) = to_relieve(board, worker, &batch) {
            if !batch.starts.is_empty() {
                batch.most_work_ns = LEAST_BATCH_NS;
            }
            draw(other, &mut batch);
        }
        batch
    }
}

/// A worker, busy or off duty, with a waiting host that can be heard `before` a time, if `worker`
/// has none such.
fn stranded(board: &Board, worker: usize, before: Instant, on_duty: usize) -> Option<usize> {
    let is_urgent = |worker| board.read(worker).waiting < before;
    let others = board
        .workers()
        .filter(|&other| is_urgent(other) && (other >= on_duty || !board.is_idle(other)));
    others
        .min_by_key(|&other| board.read(other).waiting)
        .filter(|_| board.read_all(worker).waiting >= before)
}

/// Whose hosts a worker should add to a batch that is still small: an idle worker's, which then
/// needn't be roused, or if the batch is empty a busy one's.
fn to_relieve(board: &Board, worker: usize, batch: &Batch) -> Option<usize> {
    let others = board.workers().filter(|&other| other != worker && batch.work_ns < LEAST_BATCH_NS);
    others
        .filter(|&other| board.read(other).has_ripe(batch.reach))
        .filter(|&other| batch.starts.is_empty() || board.is_idle(other))
        .min_by_key(|&other| (board.is_idle(other), board.read(other).waiting))
}

/// Names the idle workers on duty that have ripe hosts, and one more if any other worker has some
/// that aren't pinned to it.
pub fn rouse(board: &Board, reach: Instant, on_duty: usize, to_rouse: &mut Vec<usize>) {
    let mut needs_help = false;
    for worker in board.workers().filter(|&worker| board.read_all(worker).has_ripe(reach)) {
        match worker < on_duty && board.set_idle(worker, false) {
            true => to_rouse.push(worker),
            false => needs_help |= board.read(worker).has_ripe(reach),
        }
    }
    to_rouse.extend((0..on_duty).find(|&worker| needs_help && board.set_idle(worker, false)));
}

impl Batch {
    pub fn free_places(&self) -> usize {
        MOST_TURNS - self.starts.len()
    }

    /// Returns whether it takes the host.
    pub fn offer(&mut self, start: Start, heard_at: Instant, Gait { cost_ns, .. }: Gait) -> bool {
        let fits = self.starts.is_empty() || self.work_ns + cost_ns <= self.most_work_ns;
        let is_taken = fits && heard_at < self.heard_before;
        if is_taken {
            self.starts.push(start);
            self.work_ns += cost_ns;
        }
        is_taken
    }
}
