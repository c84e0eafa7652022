//! Whose job a worker gets next: by priority and then by the users' fair shares, within the window, or a slow job to race.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidelock_inputs::Hash;
use tokio::time::Instant;

use super::agenda::{Lane, LaneState};
use super::choose::Asker;
use super::roster::Member;
use super::{Assignment, Dispatcher, Scope};
use crate::job::{OrderId, WorkerId};

/// A new dispatcher leaves standing orders alone for a lease, or at most this long, so that workers
/// can tell it which jobs they have.
const MAX_GRACE: Duration = Duration::from_secs(10);

/// What users and their orders have of the workers.
#[derive(Default)]
pub(super) struct Shares {
    pub users: BTreeMap<String, Usage>,
    /// By order, how many of its jobs are being run.
    orders: BTreeMap<OrderId, usize>,
    /// The `time` that the user who was served last had had by then. Nobody is counted as having had
    /// less, so a user saves nothing up by being away (start-time fair queueing).
    clock: Duration,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Usage {
    /// Those that are being run.
    pub jobs: usize,
    /// The expected time of all the jobs so far. It decides between users with equally many.
    time: Duration,
}

/// One job's part in that.
pub(super) struct Charge {
    user: String,
    order: OrderId,
    time: Duration,
}

impl Shares {
    pub fn charge(&mut self, user: String, order: OrderId, time: Duration) -> Charge {
        let (usage, time) =
            (self.users.entry(user.clone()).or_default(), time.max(Duration::from_millis(1)));
        self.clock = self.clock.max(usage.time);
        *usage = Usage { jobs: usage.jobs + 1, time: self.clock + time };
        *self.orders.entry(order).or_default() += 1;
        Charge { user, order, time }
    }

    /// The job takes no processor any more. One that was handed back, or never arrived, `is_free`.
    pub fn end(&mut self, Charge { user, order, time }: Charge, is_free: bool) {
        let usage = self.users.get_mut(&user).expect("it was charged");
        usage.jobs -= 1;
        usage.time -= if is_free { time } else { Duration::ZERO };
        let jobs = self.orders.remove(&order).expect("it was charged");
        self.orders.extend((jobs > 1).then_some((order, jobs - 1)));
    }
}

impl Dispatcher {
    /// Whether there may be a job for any worker. While there is none, no worker need be considered.
    pub fn has_work(&mut self, now: Instant) -> bool {
        let lanes = self.lanes_by_share(now);
        let passes_window = |(sweep, order): &(Hash, OrderId)| {
            let agenda = &self.agendas[sweep];
            !agenda.lanes[order].again.is_empty() || !agenda.postponed.is_empty()
        };
        self.has_room() && !(lanes.is_empty() && self.overdue.is_empty() && self.lagging.is_empty())
            || lanes.iter().any(passes_window)
    }

    fn has_room(&self) -> bool {
        self.scope == Scope::Process || self.window.has_room(self.leases.len() as u64)
    }

    pub(super) fn assign(
        &mut self,
        worker: WorkerId,
        free_bytes: u64,
        now: Instant,
    ) -> Option<Assignment> {
        let member = self.roster.member(worker);
        let is_trial = |job| self.leases[job].assignment.job.is_trial();
        if member.jobs.iter().any(is_trial) || !self.roster.has_processor_for(member) {
            return None;
        }
        let has_room = self.has_room();
        let mut chosen = None;
        for (sweep, order) in self.lanes_by_share(now) {
            if !self.may_serve(self.roster.member(worker), sweep, order, now) {
                continue;
            }
            chosen = has_room
                .then(|| self.race(worker, free_bytes, Some((sweep, order)), now))
                .flatten();
            if chosen.is_some() {
                break;
            }
            let takes_fresh = has_room && !self.leaves_to_quicker(worker, sweep, order, now);
            let agenda = self.agendas.get_mut(&sweep).expect("it is active");
            let (member, terms) = (self.roster.member(worker), &agenda.lanes[&order].terms.clone());
            let run_bytes = agenda.costs.memory_bytes.value as u64;
            // Smaller jobs must not take the memory as it comes free, or this one would never fit.
            if agenda.costs.room_on(&member.profile) > free_bytes
                && agenda.lanes[&order].queued() > 0
            {
                return None;
            }
            let asker = Asker { member, roster: &self.roster, sweep, terms, run_bytes, now };
            let job = agenda.take_again(order, &asker);
            let job = job.or_else(|| takes_fresh.then(|| agenda.take_fresh(order, &asker))?);
            self.pardons.extend(agenda.resume_postponed(order, &asker));
            if let Some(job) = job {
                chosen = Some(agenda.assignment(order, job, &asker));
                break;
            }
        }
        let assignment =
            chosen.or_else(|| has_room.then(|| self.race(worker, free_bytes, None, now))?)?;
        let workers = self.roster.present(assignment.job.policy.lease, now).count().max(1);
        let neighbours = self.neighbours(self.roster.member(worker), assignment.sweep, now);
        let assignment = Assignment {
            jobs_to_come: Some(self.queued_jobs() / workers),
            neighbours,
            ..assignment
        };
        self.lease(worker, assignment.clone(), now);
        Some(assignment)
    }

    fn queued_jobs(&self) -> usize {
        let of_sweep = |sweep| {
            let agenda = &self.agendas[sweep];
            agenda
                .lanes
                .iter()
                .map(|(&order, lane)| lane.queued().div_ceil(agenda.job_runs(order).max(1)))
        };
        self.active.iter().flat_map(of_sweep).sum()
    }

    /// The orders that have runs queued.
    pub(super) fn queues(&self) -> impl Iterator<Item = ((Hash, OrderId), &Lane)> {
        let lanes = self.active.iter().flat_map(|sweep| {
            self.agendas[sweep].lanes.iter().map(|(&order, lane)| ((*sweep, order), lane))
        });
        lanes.filter(|(_, lane)| lane.queued() > 0)
    }

    pub(super) fn may_serve(
        &self,
        member: &Member,
        sweep: Hash,
        order: OrderId,
        now: Instant,
    ) -> bool {
        let agenda = &self.agendas[&sweep];
        let run_bytes = agenda.costs.memory_bytes.value as u64;
        let is_fit = |terms| self.roster.refusal(member, sweep, terms, run_bytes, now).is_none();
        agenda.lanes.get(&order).is_some_and(|lane| is_fit(&lane.terms))
            && member.rests.get(&sweep).is_none_or(|&until| until <= now)
            && self.host_has_room(member, sweep)
    }

    /// The orders that may have a job, by priority, and then first those of the user who has the fewest. Among one
    /// user's orders the same holds, and between equals the one that has waited longest is first.
    fn lanes_by_share(&mut self, now: Instant) -> Vec<(Hash, OrderId)> {
        let mut lanes = Vec::new();
        self.active.retain(|sweep| {
            let agenda = self.agendas.get_mut(sweep).expect("it is active");
            let Some(began) = agenda.awake_since else { return false };
            let mut is_active = false;
            for order in Vec::from_iter(agenda.lanes.keys().copied()) {
                let lane = &agenda.lanes[&order];
                let grace = MAX_GRACE.min(lane.terms.policy.lease);
                if lane.state == LaneState::Inherited && now < began + grace {
                    is_active = true;
                    continue;
                }
                if lane.state != LaneState::Open {
                    agenda.open(order, now);
                    let runs = agenda.job_runs(order);
                    let bytes = agenda.costs.bytes.value * runs as f64;
                    self.window.expect(agenda.costs.time_of(runs), bytes, now);
                }
                let lane = &agenda.lanes[&order];
                if lane.queued() > 0 || !agenda.postponed.is_empty() {
                    let user = self.shares.users.get(&lane.terms.user).copied().unwrap_or_default();
                    let jobs = self.shares.orders.get(&order).copied().unwrap_or(0);
                    lanes.push((
                        (Reverse(lane.terms.priority), user, jobs, lane.turn),
                        *sweep,
                        order,
                    ));
                    is_active = true;
                }
            }
            is_active
        });
        lanes.sort();
        lanes.into_iter().map(|(_, sweep, order)| (sweep, order)).collect()
    }
}
