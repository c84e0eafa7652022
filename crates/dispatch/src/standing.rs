//! What a dispatcher can tell a submitter that the ledger can't: who is working, and why nobody is.

use std::collections::BTreeSet;

use tidelock_inputs::Hash;
use tokio::time::Instant;

use super::Dispatcher;
use super::messages::{Obstacle, Standing};
use super::roster::{Member, slots};
use crate::job::{OrderId, Terms};

impl Dispatcher {
    /// How an order on these `terms` fares, though the dispatcher may not have read it yet.
    pub fn standing(
        &mut self,
        sweep: Hash,
        order: OrderId,
        terms: &Terms,
        now: Instant,
    ) -> Standing {
        self.attendance.hear(sweep, order);
        let bottleneck = Some(self.recent_time.bottleneck(now));
        let present = Vec::from_iter(self.roster.present(terms.policy.lease, now));
        let doubts_inputs =
            |member: &&Member| member.obstacles.get(&sweep) == Some(&Obstacle::Damage);
        Standing {
            dispatcher: Some(self.id),
            workers: present.len(),
            refusal: self.refusal_by_all(present.iter().copied(), sweep, terms, now),
            doubts_inputs: present.iter().any(doubts_inputs),
            is_withdrawn: self.is_withdrawn(sweep, order),
            slow_cpu: self.slow_cpu((sweep, order), now),
            bottleneck,
            capacity: self.capacity(&present, sweep, order, terms, now),
            stall: self.roster.stall(now),
        }
    }

    /// Returns how many runs of the order the `present` workers would have at once: in the slots that it has and
    /// those that are idle, or in its user's share of all if that is more.
    fn capacity(
        &self,
        present: &[&Member],
        sweep: Hash,
        order: OrderId,
        terms: &Terms,
        now: Instant,
    ) -> usize {
        let is_fit = |member: &&Member| self.refusal_by(member, sweep, terms, now).is_none();
        let fit = present.iter().copied().filter(is_fit);
        let slots = slots(fit.clone());
        let is_others = |job: &&u64| self.leases[job].assignment.order != order;
        let taken = fit.flat_map(|member| &member.jobs).filter(is_others).count();
        let rivals = self.queues().map(|(_, lane)| &lane.terms);
        let rivals = rivals.filter(|rival| rival.priority >= terms.priority);
        let users = BTreeSet::from_iter(rivals.chain([terms]).map(|terms| &terms.user));
        let agenda = self.agendas.get(&sweep).filter(|agenda| agenda.lanes.contains_key(&order));
        let job_runs = agenda.map_or(1, |agenda| agenda.job_runs(order));
        slots.saturating_sub(taken).max(slots / users.len()).saturating_mul(job_runs)
    }

    /// Returns why the worker may not run an order on these `terms`. It completes "a worker …".
    pub(super) fn refusal_by(
        &self,
        member: &Member,
        sweep: Hash,
        terms: &Terms,
        now: Instant,
    ) -> Option<String> {
        let measured =
            self.agendas.get(&sweep).map(|agenda| agenda.costs.memory_bytes.value as u64);
        let run_bytes = measured.filter(|&bytes| bytes > 0).unwrap_or(terms.memory_bytes);
        if let Some(refusal) = self.roster.refusal(member, sweep, terms, run_bytes, now) {
            return Some(refusal.explain(terms, run_bytes));
        }
        match member.obstacles.get(&sweep)? {
            Obstacle::Lasting(problem) => Some(format!("says: {problem}")),
            Obstacle::Damage => None,
        }
    }

    /// Returns some of their reasons, if there are `workers` and each has one.
    pub(super) fn refusal_by_all<'a>(
        &self,
        workers: impl Iterator<Item = &'a Member>,
        sweep: Hash,
        terms: &Terms,
        now: Instant,
    ) -> Option<String> {
        let reasons = workers.map(|member| self.refusal_by(member, sweep, terms, now));
        let reasons =
            reasons.collect::<Option<BTreeSet<_>>>().filter(|reasons| !reasons.is_empty())?;
        Some(
            Vec::from_iter(reasons.iter().take(3).map(|reason| format!("a worker {reason}")))
                .join("; "),
        )
    }
}
