//! No run waits for good for the workers that have it. Once all of them are overdue, a worker that has
//! nothing else to do is given it too, and each further one waits twice as long. An order that waits only
//! for overdue jobs is *held up*, and gets one such worker even if that has other orders to serve.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelock_inputs::Hash;
use tokio::time::Instant;

use super::choose::Asker;
use super::pace::Pace;
use super::{Assignment, Dispatcher, Lease};
use crate::RunName;
use crate::job::{OrderId, WorkerId};

/// The wait for a further racer doubles no more often than this.
const MAX_DOUBLINGS: u32 = 10;

impl Dispatcher {
    /// Notes the workers that have stalled, and the jobs that may be raced.
    pub(super) fn find_overdue(&mut self, now: Instant) {
        let (mut overdue, timely): (Vec<_>, Vec<_>) =
            self.leases.values().partition(|lease| self.is_overdue(lease, now));
        // The oldest is raced first, so an order whose runs are merely long takes racers ever more rarely.
        overdue.sort_by_key(|lease| lease.taken);
        let mut held_up =
            BTreeSet::from_iter(overdue.iter().flat_map(|lease| self.awaiting(&lease.assignment)));
        held_up.retain(|&order| !timely.iter().any(|lease| self.awaits(order, &lease.assignment)));
        self.held_up = held_up;
        let racers = timely.into_iter().filter(|lease| lease.assignment.job.is_backup);
        let raced = BTreeSet::from_iter(racers.flat_map(Lease::runs));
        self.overdue.clear();
        for lease in overdue {
            self.roster.member_mut(lease.worker).stalled_since.get_or_insert(now);
            let is_raced = lease.runs().any(|run| raced.contains(&run));
            self.overdue.extend((!is_raced).then_some(lease.assignment.id));
        }
    }

    /// Orders may overlap, so one also waits for another's job that has a run of its own.
    fn awaits(&self, (sweep, order): (Hash, OrderId), given: &Assignment) -> bool {
        let is_its = |run| self.agendas[&sweep].lanes[&order].includes(run);
        sweep == given.sweep && (order == given.order || given.job.runs().any(is_its))
    }

    pub(super) fn awaiting(&self, given: &Assignment) -> impl Iterator<Item = (Hash, OrderId)> {
        self.orders_of(given.sweep).filter(|&order| self.awaits(order, given))
    }

    fn orders_of(&self, sweep: Hash) -> impl Iterator<Item = (Hash, OrderId)> {
        self.agendas[&sweep].lanes.keys().map(move |&order| (sweep, order))
    }

    /// Returns the processor time of the slow jobs for which `order` waits.
    pub(super) fn slow_cpu(&self, order: (Hash, OrderId), now: Instant) -> Duration {
        let slow = self.leases.values().filter(|lease| now - lease.taken > self.patience(lease));
        let own = slow.filter(|lease| self.awaiting(&lease.assignment).any(|it| it == order));
        own.map(|lease| lease.cpu).fold(Duration::ZERO, Duration::saturating_add)
    }

    /// Returns after how long the job is slow. When the store is slow for every job, none is a straggler.
    fn patience(&self, lease: &Lease) -> Duration {
        let Assignment { sweep, job, .. } = &lease.assignment;
        let (agenda, term) = (&self.agendas[sweep], job.policy.lease);
        let trial = u32::from(job.is_trial());
        let expected = agenda.costs.time_of(job.tasks.len() + (trial * job.control_runs) as usize)
            + term * trial;
        term.max(2 * expected) + 2 * self.window.storing()
    }

    /// A job whose lease is about to end is no straggler.
    fn is_overdue(&self, lease: &Lease, now: Instant) -> bool {
        let Assignment { sweep, job, .. } = &lease.assignment;
        let holders = job.runs().next().map_or(0, |run| self.agendas[sweep].holders(run));
        let doublings = holders.saturating_sub(1).min(MAX_DOUBLINGS);
        now - lease.taken > self.patience(lease) * (1 << doublings)
            && now - lease.renewed < job.policy.lease / 2
    }

    /// Returns a job of the runs that some slow job still owes. If the worker could serve a `rival` order, that must
    /// be a job for another, which is held up.
    pub(super) fn race(
        &mut self,
        worker: WorkerId,
        free_bytes: u64,
        rival: Option<(Hash, OrderId)>,
        now: Instant,
    ) -> Option<Assignment> {
        let member = self.roster.member(worker);
        let is_sound = member.stalled_since.is_none();
        let may_outpace = is_sound && rival.is_none() && member.record.pace() != Pace::Slow;
        let lagging = if may_outpace { &self.lagging[..] } else { &[] };
        let is_due = |order: &(Hash, OrderId)| {
            rival.is_none_or(|rival| is_sound && rival != *order && self.held_up.contains(order))
        };
        // The slow job's own order may have been withdrawn, so any order may want its runs.
        let race = self.overdue.iter().chain(lagging).find_map(|job| {
            let slow = &self.leases.get(job)?.assignment;
            let mut orders = self.orders_of(slow.sweep).filter(is_due);
            orders.find_map(|(_, order)| self.race_against(slow, order, worker, free_bytes, now))
        })?;
        for jobs in [&mut self.overdue, &mut self.lagging] {
            jobs.retain(|job| self.leases.get(job).is_some_and(|lease| !lease.overlaps(&race)));
        }
        self.held_up = &self.held_up - &self.awaiting(&race).collect();
        Some(race)
    }

    fn race_against(
        &self,
        slow: &Assignment,
        order: OrderId,
        worker: WorkerId,
        free_bytes: u64,
        now: Instant,
    ) -> Option<Assignment> {
        let (sweep, roster) = (slow.sweep, &self.roster);
        let (agenda, member) = (&self.agendas[&sweep], roster.member(worker));
        let run_bytes = agenda.costs.memory_bytes.value as u64;
        if agenda.costs.room_on(&member.profile) > free_bytes
            || !self.may_serve(member, sweep, order, now)
            || member.jobs.iter().any(|job| self.leases[job].overlaps(slow))
        {
            return None;
        }
        let terms = &agenda.lanes[&order].terms;
        let asker = Asker { member, roster, sweep, terms, run_bytes, now };
        Some(agenda.assignment(order, agenda.take_held(order, &slow.job, &asker)?, &asker))
    }
}

impl Lease {
    pub(super) fn runs(&self) -> impl Iterator<Item = (Hash, &RunName)> {
        self.assignment.job.runs().map(|run| (self.assignment.sweep, run))
    }

    fn overlaps(&self, other: &Assignment) -> bool {
        self.runs().any(|own| other.job.runs().any(|run| own == (other.sweep, run)))
    }
}
