//! Workers on one host share its process ids and memory, and each knows only its own runs. So a run that lacks
//! room there leaves no record. Its worker says so, and the host gets fewer jobs of that sweep at once. Only when
//! that is down to one does a lack of room count.

use std::collections::BTreeMap;

use tidelock_inputs::Hash;
use tokio::time::Instant;

use super::Dispatcher;
use super::roster::{Member, slots};
use crate::job::WorkerId;

/// For each host on which a sweep's runs have lacked room, how many of its jobs that may have.
#[derive(Default)]
pub(super) struct Limits(BTreeMap<String, f64>);

impl Dispatcher {
    fn limit_on(&self, member: &Member, sweep: Hash) -> Option<usize> {
        self.agendas[&sweep].limits.0.get(member.profile.host()).map(|&limit| limit as usize)
    }

    fn jobs_beside(&self, member: &Member, sweep: Hash) -> usize {
        let holders = self.leases.values().filter(|lease| lease.assignment.sweep == sweep);
        let hosts = holders.map(|lease| self.roster.member(lease.worker).profile.host());
        hosts.filter(|&host| host == member.profile.host()).count()
    }

    pub(super) fn host_has_room(&self, member: &Member, sweep: Hash) -> bool {
        self.limit_on(member, sweep).is_none_or(|limit| self.jobs_beside(member, sweep) < limit)
    }

    /// As [`Assignment::neighbours`](super::Assignment::neighbours).
    pub(super) fn neighbours(&self, member: &Member, sweep: Hash, now: Instant) -> usize {
        let is_neighbour = |other: &&Member| {
            other.profile.host() == member.profile.host() && other.profile.id != member.profile.id
        };
        let all = slots(self.roster.at_hand(now).filter(is_neighbour));
        self.limit_on(member, sweep).map_or(all, |limit| all.min(limit - 1))
    }

    /// The worker's job has been released. If it `was_crowded`, the host keeps as many as it still has. Otherwise
    /// it gets an eighth more for each round of jobs, and at least one, since all of them may have failed together.
    pub(super) fn adjust_limit(&mut self, worker: WorkerId, sweep: Hash, was_crowded: bool) {
        let member = self.roster.member(worker);
        let left = was_crowded.then(|| self.jobs_beside(member, sweep).max(1) as f64);
        let Limits(limits) = &mut self.agendas.get_mut(&sweep).expect("it had a job").limits;
        match (left, limits.get_mut(member.profile.host())) {
            (Some(left), Some(limit)) => *limit = left.min(*limit),
            (Some(left), None) => _ = limits.insert(member.profile.host().into(), left),
            (None, Some(limit)) => *limit += limit.recip().max(1.0 / 8.0),
            (None, None) => {}
        }
    }
}
