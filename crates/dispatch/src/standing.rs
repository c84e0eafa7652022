//! What a dispatcher can tell that the ledger can't: who is working, and why nobody is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelock_inputs::Hash;
use tokio::time::Instant;

use super::Dispatcher;
use super::messages::{Obstacle, Overview, Share, Standing};
use super::queue::count_distinct;
use super::roster::Member;
use crate::job::{OrderId, Terms};

/// For the fleet's status, a worker counts until it has been silent this long.
const PRESENCE: Duration = Duration::from_secs(10);

impl Dispatcher {
    /// How an order on these `terms` fares, though the dispatcher may not have read it yet.
    pub fn standing(
        &mut self,
        sweep: Hash,
        order: OrderId,
        terms: &Terms,
        now: Instant,
    ) -> Standing {
        let measured =
            self.agendas.get(&sweep).map(|agenda| agenda.costs.memory_bytes.value as u64);
        let run_bytes = measured.filter(|&bytes| bytes > 0).unwrap_or(terms.memory_bytes);
        let present = Vec::from_iter(self.roster.present(terms.policy.lease, now));
        let reason = |member: &&Member| match member.profile.refusal(terms, run_bytes) {
            Some(refusal) => Some(format!("a worker {}", refusal.explain(terms, run_bytes))),
            None => match member.obstacles.get(&sweep)? {
                Obstacle::Lasting(problem) => Some(format!("a worker says: {problem}")),
                Obstacle::Damage => None,
            },
        };
        let reasons = present.iter().map(reason).collect::<Option<BTreeSet<_>>>();
        let refusal = reasons.filter(|reasons| !reasons.is_empty());
        let doubts_inputs =
            |member: &&Member| member.obstacles.get(&sweep) == Some(&Obstacle::Damage);
        Standing {
            dispatcher: Some(self.id),
            workers: present.len(),
            refusal: refusal.map(|reasons| Vec::from_iter(reasons.into_iter().take(3)).join("; ")),
            doubts_inputs: present.iter().any(doubts_inputs),
            is_withdrawn: self.is_withdrawn(sweep, order),
            slow_cpu: self.slow_cpu((sweep, order), now),
            bottleneck: Some(self.recent_time.bottleneck(now)),
        }
    }

    pub fn overview(&self, now: Instant) -> Overview {
        let mut shares = BTreeMap::<&String, Share>::new();
        for (user, usage) in self.shares.users.iter().filter(|(_, usage)| usage.jobs > 0) {
            shares.entry(user).or_default().jobs = usage.jobs;
        }
        for sweep in &self.active {
            // Several orders may ask for one run.
            let mut queued = BTreeMap::<&String, Vec<_>>::new();
            for lane in self.agendas[sweep].lanes.values().filter(|lane| lane.queued() > 0) {
                let spans = lane.fresh.spans().chain(lane.again.keys().map(|run| (run, 0)));
                queued.entry(&lane.terms.user).or_default().extend(spans);
            }
            for (user, spans) in queued {
                shares.entry(user).or_default().queued_runs += count_distinct(spans);
            }
        }
        Overview {
            workers: self.roster.present(PRESENCE, now).count(),
            window: self.window.size(),
            shares: shares
                .into_iter()
                .map(|(user, share)| Share { user: user.clone(), ..share })
                .collect(),
        }
    }
}
