//! Which runs of one order a certain worker is given next.

use std::time::Duration;

use tidelock_inputs::Hash;
use tidelock_ledger::Fact;
use tidelock_store::shared_reruns::Cover;
use tokio::time::Instant;

use super::Assignment;
use super::agenda::{Agenda, LaneState, REPAIRS};
use super::roster::{Member, Roster, slots};
use crate::attempt::{Entry, Event};
use crate::blame::{self, Ruling, Witnesses};
use crate::history::Need;
use crate::job::{Job, OrderId, Purpose, Terms, WorkerId};
use crate::{History, RunName, State};

/// A worker that asks for a job of one order, among all the others.
pub(super) struct Asker<'a> {
    pub member: &'a Member,
    pub roster: &'a Roster,
    pub sweep: Hash,
    pub terms: &'a Terms,
    pub run_bytes: u64,
    pub now: Instant,
}

#[expect(clippy::large_enum_variant, reason = "nearly every pick is a job, and none is kept")]
enum Pick {
    /// The order wants nothing of the run any more, or not now.
    Drop,
    /// The run is for another worker, or for later.
    Leave,
    Take(Job),
}

/// The most runs that make one job.
#[derive(Clone, Copy)]
struct JobSizes {
    of_new_runs: usize,
    of_lost_runs: usize,
}

impl Witnesses for Asker<'_> {
    fn has_other_worker(&self, patience: Duration, is_known: impl Fn(&Member) -> bool) -> bool {
        self.roster.present(self.terms.policy.lease, self.now).any(|other| {
            !is_known(other)
                && !other.has_stalled_for(patience, self.now)
                && self
                    .roster
                    .refusal(other, self.sweep, self.terms, self.run_bytes, self.now)
                    .is_none()
                && !other.obstacles.contains_key(&self.sweep)
        })
    }

    fn silence_of(&self, worker: WorkerId) -> Duration {
        self.roster.silence_of(worker, self.now)
    }
}

impl Agenda {
    /// A job of runs that have had a turn before.
    pub fn take_again(&mut self, order: OrderId, asker: &Asker) -> Option<Job> {
        let (size, mut job, mut settled) = (self.job_sizes(order, asker), None, Vec::new());
        for (run, &since) in &self.lanes[&order].again {
            match self.pick(order, run, since, asker) {
                Pick::Drop => {}
                Pick::Leave => continue,
                Pick::Take(next) if self.join(&mut job, &next, size) => {}
                Pick::Take(_) => break,
            }
            settled.push(run.clone());
        }
        let lane = self.lanes.get_mut(&order).expect("it was there above");
        settled.iter().for_each(|run| _ = lane.again.remove(run));
        job
    }

    /// A job of runs that have not.
    pub fn take_fresh(&mut self, order: OrderId, asker: &Asker) -> Option<Job> {
        let (size, mut job) = (self.job_sizes(order, asker), None);
        while let Some(run) = self.lanes[&order].fresh.front().cloned() {
            let is_left = match self.pick(order, &run, asker.now, asker) {
                Pick::Drop => false,
                Pick::Leave => true,
                Pick::Take(next) if self.join(&mut job, &next, size) => false,
                Pick::Take(_) => break,
            };
            let lane = self.lanes.get_mut(&order).expect("it was there above");
            lane.fresh.pop_front();
            lane.again.extend(is_left.then_some((run, asker.now)));
        }
        job
    }

    /// A job of those runs of the `slow` one for which the order still waits.
    pub fn take_held(&self, order: OrderId, slow: &Job, asker: &Asker) -> Option<Job> {
        let (lane, runs, mut job) = (&self.lanes[&order], slow.tasks.len(), None);
        let is_its = |run: &&RunName| {
            lane.state == LaneState::Open && (order == REPAIRS || lane.includes(run))
        };
        for run in slow.runs().filter(is_its) {
            if let Some(next) =
                self.lack(order, run).and_then(|need| self.job_for(need, run, asker))
            {
                self.join(&mut job, &next, JobSizes { of_new_runs: runs, of_lost_runs: runs });
            }
        }
        job.map(|job| Job { is_backup: true, ..job })
    }

    pub fn assignment(&self, order: OrderId, job: Job, asker: &Asker) -> Assignment {
        Assignment {
            id: fastrand::u64(..),
            sweep: asker.sweep,
            store: self.name.clone(),
            order,
            build: self.lanes[&order].terms.build.clone(),
            memory_bytes: self.costs.room_on(&asker.member.profile),
            jobs_to_come: None,
            neighbours: 0,
            job,
        }
    }

    /// A worker that has come since runs were postponed may be fit for them. Returns the facts that
    /// give those runs another chance.
    pub fn resume_postponed(&mut self, order: OrderId, asker: &Asker) -> Vec<Fact> {
        let is_due = |(run, since): &(&RunName, &Option<Instant>)| {
            let is_lost = || order == REPAIRS && self.history(run).is_lost();
            **since < Some(asker.member.joined)
                && (self.lanes[&order].includes(run) || is_lost())
                && !blame::has_tried(&self.history(run), asker.member.profile.id)
        };
        let due = Vec::from_iter(self.postponed.iter().filter(is_due).map(|(run, _)| run.clone()));
        due.iter().for_each(|run| _ = self.postponed.remove(run));
        let forgive =
            |run| Entry::now(Event::Forgiven(self.history(run).forgivable(false))).to_body(run);
        due.iter().map(|run| Fact::of_sweep(asker.sweep, forgive(run))).collect()
    }

    pub fn job_runs(&self, order: OrderId) -> usize {
        let lane = &self.lanes[&order];
        // A hunt goes by processor time, but runs that mostly wait must spread over the workers too.
        let asked = lane.terms.job_runs.map(|runs| runs.min(self.costs.runs_in_job_time()));
        asked.unwrap_or_else(|| self.costs.job_runs(lane.ordered))
    }

    /// Lost runs come all at once, and in numbers that no order has foretold.
    fn job_sizes(&self, order: OrderId, asker: &Asker) -> JobSizes {
        let workers = asker.roster.present(asker.terms.policy.lease, asker.now);
        let slots = slots(workers.take(self.lost.len()));
        JobSizes {
            of_new_runs: self.job_runs(order),
            of_lost_runs: self.costs.repair_runs(self.lost.len(), slots),
        }
    }

    fn pick(&self, order: OrderId, run: &RunName, since: Instant, asker: &Asker) -> Pick {
        let Some(need) = self.need(order, run) else { return Pick::Drop };
        if need == Need::Rerun && self.cover_of(order, &self.history(run)) == Cover::Promised {
            return Pick::Leave;
        }
        let may_wait = asker.now < since + asker.terms.policy.lease;
        let is_left = |job: &Job| {
            job.purpose == Purpose::Rerun && may_wait && leaves_rerun(&self.history(run), asker)
        };
        self.job_for(need, run, asker).filter(|job| !is_left(job)).map_or(Pick::Leave, Pick::Take)
    }

    /// Returns the job of this one run, unless it is for another worker, or for later.
    fn job_for(&self, need: Need, run: &RunName, asker: &Asker) -> Option<Job> {
        let (history, policy) = (self.history(run), asker.terms.policy);
        let purpose = match blame::rule(&history, asker.member.profile.id, policy.lease, asker) {
            Ruling::NotHereOrNow => return None,
            Ruling::GiveUp(purpose) => {
                return Some(Job::new(vec![history.task()], purpose, policy));
            }
            Ruling::Try if need == Need::Result => Purpose::Run,
            Ruling::Try => Purpose::Rerun,
        };
        // The waits and takeovers that led to a lost run's result say nothing against the run.
        let is_untroubled = history.is_lost() && history.failed_attempts().next().is_none();
        Some(Job {
            is_retry: history.has_failed_attempts() && !is_untroubled,
            abandonments: self.abandoned.get(run).map_or(0, |abandoned| abandoned.times),
            control: self.control.clone(),
            passes: self.passes.clone(),
            control_runs: blame::control_runs(&history),
            first_failure: (self.first_failure.clone())
                .filter(|first| self.lanes.values().any(|lane| lane.includes(first))),
            ..Job::new(vec![history.task()], purpose, history.policy(policy))
        })
    }

    /// Adds the one run of `next` to `job`, if they can go together. A run that has met trouble gets
    /// a job of its own.
    fn join(&self, job: &mut Option<Job>, next: &Job, sizes: JobSizes) -> bool {
        let Some(job) = job else {
            *job = Some(next.clone());
            return true;
        };
        let is_plain = |job: &Job| {
            let is_alone = self.abandoned.get(&job.tasks[0].run).is_some_and(|run| run.is_alone);
            let is_run = matches!(job.purpose, Purpose::Run | Purpose::Rerun);
            is_run && !job.is_retry && !is_alone && job.abandonments < crate::job::SUSPECT_AFTER
        };
        let are_alike = (&job.purpose, job.policy, job.abandonments)
            == (&next.purpose, next.policy, next.abandonments);
        let is_repair =
            self.lost.contains(&job.tasks[0].run) && self.lost.contains(&next.tasks[0].run);
        let size = if is_repair { sizes.of_lost_runs } else { sizes.of_new_runs };
        let fits = job.tasks.len() < size && are_alike && is_plain(job) && is_plain(next);
        job.tasks.extend(next.tasks.iter().filter(|_| fits).cloned());
        fits
    }
}

/// Whether the asker has made the first run, and another worker could make the second.
fn leaves_rerun(history: &History, asker: &Asker) -> bool {
    let State::Finished(first) = history.state() else { return false };
    let is_first = |member: &Member| member.profile.name == first.worker;
    is_first(asker.member) && asker.has_other_worker(Duration::ZERO, is_first)
}
