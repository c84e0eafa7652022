//! Keeps slow machines from holding up an order's end. While many runs are queued, every worker helps.
//! For the last ones, two rules apply:
//!
//! 1. A slow worker leaves a job to the quick ones if they would finish it sooner, though it must wait for them.
//! 2. On a fleet that has slow workers, an idle worker races a job whose holders may all be slow.
//!
//! journal/slow-machines.md has the figures.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelock_inputs::Hash;
use tokio::time::Instant;

use super::roster::{Member, slots};
use super::{Dispatcher, Lease};
use crate::job::{OrderId, Purpose, WorkerId};

/// A worker is slow if its jobs take this many times what is typical of their sweeps.
const SLOW: f64 = 1.5;
/// What looks slower than this is more likely a long seed.
const MAX_SLOWNESS: f64 = 4.0;
/// A worker is only as slow as the quickest of its last jobs, so that a long seed doesn't count against it.
const JUDGED_JOBS: usize = 3;
/// The time of a shorter job says more of its circumstances than of its machine, and there is little to gain.
const MIN_JOB_TIME: Duration = Duration::from_secs(2);
/// A racer must gain at least this share of a job's time.
const MIN_GAIN: f64 = 0.25;
/// If a quarter of the machines are slow, so many unknown ones are all slow once in 64 times.
const MAX_HOLDERS: u32 = 3;

/// For each of a worker's last jobs, how many times as long it took as is typical of its sweep.
#[derive(Default)]
pub(super) struct Record(Vec<f64>);

/// In the order in which workers are given jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pace {
    Quick,
    Unknown,
    Slow,
}

/// What the rules need to know of the fleet as a whole. It is renewed at each tick.
#[derive(Default)]
pub(super) struct Field {
    /// The slowness of the slowest worker, if any is slow.
    slowest: Option<f64>,
    /// For each order with a queue, how many slots of quicker workers it can count on.
    quick_slots: BTreeMap<(Hash, OrderId), f64>,
}

impl Record {
    pub fn slowness(&self) -> Option<f64> {
        self.0.iter().copied().reduce(f64::min)
    }

    pub fn pace(&self) -> Pace {
        match self.slowness() {
            None => Pace::Unknown,
            Some(slowness) if slowness < SLOW => Pace::Quick,
            Some(_) => Pace::Slow,
        }
    }
}

impl Member {
    /// Workers that have made no long run are ranked by their probes, in steps of 1.4 times. A probe is too rough to
    /// decide more than who is asked first.
    pub(super) fn rank_by_pace(&self) -> (Pace, Option<u32>) {
        let (pace, probe_us) = (self.record.pace(), u64::from(self.profile.probe_us));
        (pace, probe_us.pow(2).checked_ilog2().filter(|_| pace == Pace::Unknown))
    }
}

impl Dispatcher {
    /// Returns what the job takes on a typical worker, unless its time says nothing of a machine.
    fn typical_time(&self, lease: &Lease) -> Option<Duration> {
        let job = &lease.assignment.job;
        let time = self.agendas[&lease.assignment.sweep].costs.typical_time_of(job.tasks.len());
        let is_plain = matches!(job.purpose, Purpose::Run | Purpose::Rerun) && !job.is_trial();
        (is_plain && time >= MIN_JOB_TIME).then_some(time)
    }

    /// Notes that the runs of a job, which is still leased, `took` so long. If it hasn't finished, that counts
    /// only if it is slow already.
    pub(super) fn judge_pace(&mut self, job: super::JobId, took: Duration, has_finished: bool) {
        let lease = &self.leases[&job];
        let Some(typical) = self.typical_time(lease) else { return };
        let slowness = took.div_duration_f64(typical).min(MAX_SLOWNESS);
        if has_finished || slowness >= SLOW {
            let Record(jobs) = &mut self.roster.member_mut(lease.worker).record;
            jobs.truncate(JUDGED_JOBS - 1);
            jobs.insert(0, slowness);
        }
    }

    pub(super) fn survey_field(&mut self, now: Instant) {
        let slow = self.roster.at_hand(now).filter(|member| member.record.pace() == Pace::Slow);
        let slowest = slow.filter_map(|member| member.record.slowness()).reduce(f64::max);
        self.field = Field { slowest, quick_slots: BTreeMap::new() };
        if slowest.is_none() {
            return;
        }
        let queues = Vec::from_iter(self.queues().map(|(order, _)| order));
        for &(sweep, order) in &queues {
            let is_quick = |member: &&Member| {
                member.record.pace() != Pace::Slow
                    && member.stalled_since.is_none()
                    && self.may_serve(member, sweep, order, now)
            };
            let slots = slots(self.roster.at_hand(now).filter(is_quick));
            self.field.quick_slots.insert((sweep, order), slots as f64 / queues.len() as f64);
        }
    }

    /// The first rule. Whatever keeps the quick workers from the order, it waits no longer than this one would take.
    pub(super) fn leaves_to_quicker(
        &self,
        worker: WorkerId,
        sweep: Hash,
        order: OrderId,
        now: Instant,
    ) -> bool {
        let (record, agenda) = (&self.roster.member(worker).record, &self.agendas[&sweep]);
        let Some(slowness) = record.slowness().filter(|_| record.pace() == Pace::Slow) else {
            return false;
        };
        let (lane, runs) = (&agenda.lanes[&order], agenda.job_runs(order).max(1));
        let typical = agenda.costs.typical_time_of(runs);
        // An order that has come since the last tick is judged after the next.
        let slots = self.field.quick_slots.get(&(sweep, order)).copied().unwrap_or(f64::INFINITY);
        let wait = lane.queued().div_ceil(runs) as f64 / slots;
        // A hunt's queue is always short, since its runs are chosen as they are needed.
        lane.has_seeds()
            && typical >= MIN_JOB_TIME
            && wait + 1.0 < slowness
            && lane.moved.is_some_and(|moved| now < moved + typical.mul_f64(slowness))
    }

    /// The second rule. Returns the jobs that a worker which isn't slow may well finish first, the oldest first.
    pub(super) fn find_lagging(&self, now: Instant) -> Vec<super::JobId> {
        let Some(slowest) = self.field.slowest else { return Vec::new() };
        let may_lag = |lease: &&Lease| {
            let slowness = self.roster.member(lease.worker).record.slowness().unwrap_or(slowest);
            let is_far_from_its_end = |typical: Duration| {
                now + typical.mul_f64(1.0 + MIN_GAIN) < lease.taken + typical.mul_f64(slowness)
            };
            slowness >= SLOW && self.typical_time(lease).is_some_and(is_far_from_its_end)
        };
        let (mut lagging, others): (Vec<_>, Vec<_>) = self.leases.values().partition(may_lag);
        let holders = |lease: &Lease| {
            let agenda = &self.agendas[&lease.assignment.sweep];
            lease.assignment.job.runs().map(|run| agenda.holders(run)).max().unwrap_or(0)
        };
        let rivals = others.into_iter().filter(|lease| holders(lease) > 1);
        let in_good_hands = BTreeSet::from_iter(rivals.flat_map(Lease::runs));
        lagging.retain(|lease| {
            holders(lease) < MAX_HOLDERS && !lease.runs().any(|run| in_good_hands.contains(&run))
        });
        lagging.sort_by_cached_key(|lease| (holders(lease), lease.taken));
        lagging.into_iter().map(|lease| lease.assignment.id).collect()
    }
}
