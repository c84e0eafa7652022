//! Congestion control for the shelves. Only so many jobs are handed out at a time, the *window*, and
//! the rest wait in their orders, where they cost the shelves nothing. One window serves all sweeps.
//!
//! It is sized by how long each job takes to store, as TCP Vegas does by round trips. While the line
//! at the shelves is empty, the window doubles in the time that a job takes (slow start). After that
//! it follows Little's law: it is the shelves' rate of jobs, times the time that a job would take if
//! the line had the length that we aim for. That keeps them busy, and no busier.

use std::time::Duration;

use tokio::time::Instant;

use crate::backpressure::JobCost;

/// Any shelves are given this many jobs at a time.
const MIN_SIZE: u64 = 16;
/// What the shelves are taken to manage each second, until they have shown more.
const INITIAL_JOBS_PER_S: f64 = 32.0;
const INITIAL_BYTES_PER_S: f64 = 128e6;
/// The same for each of many shelves. With two copies, each takes twice this.
const INITIAL_BYTES_PER_SHELF_S: f64 = 32e6;
/// Slow start lasts while storing takes less than this share of the time that we aim for.
const SLOW_START_LATENESS: f64 = 1.0 / 3.0;
/// The share of its error that the window corrects in the time of one job. More would oscillate,
/// since a change shows only a job's time later.
const GAIN: f64 = 0.5;
/// For one job. Shelves that have stalled make every job late, and must be left a part of the window.
const MAX_DECREASE: f64 = 0.75;
/// The weight of each job in the moving averages.
const SMOOTHING: f64 = 1.0 / 16.0;
/// A worker can claim any time.
const MAX_JOB_TIME: Duration = Duration::from_secs(1 << 20);
/// Shorter jobs than this can wait for slow start. No window doubles more often for lack of word from the shelves.
const PATIENCE: Duration = Duration::from_secs(3);
/// For longer jobs, the window doubles so often up to the first round. So the jobs of one step are running, and
/// show how busy their machines are, before the next.
const STEP_PERIOD: Duration = Duration::from_millis(400);

pub(super) struct Window {
    pub shelves: usize,
    size: u64,
    /// By how many jobs it should grow, or shrink if this is negative.
    change: f64,
    /// The time that a job takes to store, as a share of what we aim for.
    lateness: f64,
    /// The least time that any job took to store, as a share of [`JobCost::prompt_storing`].
    base_lateness: f64,
    /// From when a job is taken until it is stored.
    job_time: Duration,
    /// The part of that which is spent storing.
    storing: Duration,
    /// How many jobs to hand out while none has been stored. Long jobs can't wait for slow start.
    first_round: u64,
    /// When a job was last stored, or a worker was heard to be waiting for the shelves.
    last_used: Instant,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            shelves: 0,
            size: MIN_SIZE,
            change: 0.0,
            lateness: 0.0,
            base_lateness: f64::INFINITY,
            job_time: Duration::ZERO,
            storing: Duration::ZERO,
            first_round: 0,
            last_used: now,
        }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn has_room(&self, in_flight: u64) -> bool {
        in_flight < self.size
    }

    /// What it has lately taken to store a job.
    pub fn storing(&self) -> Duration {
        self.storing
    }

    /// Jobs that an earlier dispatcher has handed out show how large its window was.
    pub fn admit(&mut self, in_flight: u64) {
        self.size = self.size.max(in_flight);
    }

    /// Tells it what a new order's jobs will be like. That counts only if no others are being stored, or the
    /// shelves take those with ease.
    pub fn expect(&mut self, simulation: Duration, bytes: f64, now: Instant) {
        let Self { shelves, size, .. } = *self;
        if self.base_lateness.is_infinite() || self.is_overdue(now) {
            *self = Self { shelves, size, job_time: simulation, ..Self::new(now) };
        }
        if simulation > PATIENCE && self.lateness < SLOW_START_LATENESS {
            let bytes_per_s = INITIAL_BYTES_PER_S.max(INITIAL_BYTES_PER_SHELF_S * shelves as f64);
            let jobs_per_s = INITIAL_JOBS_PER_S.min(bytes_per_s / bytes);
            self.first_round = self.first_round.max((jobs_per_s * simulation.as_secs_f64()) as u64);
        }
    }

    pub fn hear_of_waiting(&mut self, now: Instant) {
        self.last_used = now;
    }

    pub fn add(&mut self, cost: JobCost, now: Instant) {
        let [simulation, storing] =
            [cost.simulation, cost.storing].map(|time| time.min(MAX_JOB_TIME));
        let [simulation_s, storing_s, prompt_s] =
            [simulation, storing, cost.prompt_storing()].map(|time| time.as_secs_f64());
        // Shelves may be slow however little they are asked, and then to ask less is no use.
        self.base_lateness = self.base_lateness.min(storing_s / prompt_s);
        let target_s = prompt_s * (4.0 * self.base_lateness).max(1.0);
        self.lateness += SMOOTHING * (storing_s / target_s - self.lateness);
        self.change += if self.lateness.max(storing_s / target_s / 2.0) < SLOW_START_LATENESS {
            1.0
        } else {
            // A second counts the same in any job, or a few that wait very long would go unnoticed.
            (GAIN * (target_s - storing_s) / (simulation_s + target_s)).max(-MAX_DECREASE)
        };
        let smooth = |mean: Duration, time: Duration| {
            mean.mul_f64(1.0 - SMOOTHING) + time.mul_f64(SMOOTHING)
        };
        self.job_time = smooth(self.job_time, simulation + storing);
        self.storing = smooth(self.storing, storing);
        (self.first_round, self.last_used) = (0, now);
    }

    /// `holds_back` is whether a worker would get a job if the window were larger.
    pub fn adjust(&mut self, in_flight: u64, holds_back: bool, now: Instant) {
        let change = self.change as i64;
        self.change -= change as f64;
        let is_overdue = self.is_overdue(now);
        let is_step_due = now - self.last_used > STEP_PERIOD && self.size < self.first_round;
        if holds_back && (is_overdue || is_step_due) {
            let most = if is_overdue { u64::MAX } else { self.first_round };
            (self.size, self.last_used) = (self.size.saturating_mul(2).min(most), now);
            return;
        }
        // Room that no worker has used says nothing of the shelves.
        let most = self.size.max(2 * in_flight);
        let used = if change < 0 { self.size.min(in_flight) } else { self.size };
        self.size = used.saturating_add_signed(change).min(most).max(MIN_SIZE);
    }

    /// Jobs may take far longer than expected, or their workers may be gone.
    fn is_overdue(&self, now: Instant) -> bool {
        now - self.last_used > 2 * self.job_time + PATIENCE
    }
}

#[test]
fn long_jobs_open_it_to_what_all_shelves_take() {
    for (shelves, size) in [(0, 64), (3, 64), (30, 480), (500, 3200)] {
        let began = Instant::now();
        let mut window = Window { shelves, ..Window::new(began) };
        window.expect(Duration::from_secs(100), 200e6, began);
        for second in 0..60 {
            window.adjust(window.size, true, began + Duration::from_secs(second));
        }
        assert_eq!(window.size, size);
    }
}
