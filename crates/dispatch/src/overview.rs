//! A fleet's orders and workers, for its status. Keepers and clients may be of different versions, so a new
//! field needs a default.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelock_inputs::Hash;
use tidelock_ledger::Stall;
use tokio::time::Instant;

use super::agenda::{LaneState, REPAIRS};
use super::messages::{Certificate, Obstacle};
use super::queue::count_distinct;
use super::roster::Member;
use super::{Dispatcher, Lease};
use crate::job::OrderId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    /// How many take jobs.
    pub workers: usize,
    /// The most jobs that are handed out at a time.
    pub window: u64,
    pub shares: Vec<Share>,
    /// Those that have runs left, the most urgent first.
    #[serde(default)]
    pub orders: Vec<OrderStatus>,
    /// By name.
    #[serde(default)]
    pub worker_list: Vec<WorkerStatus>,
    /// Why no run finishes, if workers have long been unable to store any.
    #[serde(default)]
    pub stall: Option<Stall>,
}

/// One user's part of a fleet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub user: String,
    /// Those that workers have now.
    pub jobs: usize,
    /// About how many runs no worker has yet.
    pub queued_runs: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OrderStatus {
    pub id: String,
    pub store: String,
    pub user: String,
    /// `sweep`, `hunt`, or `repair` for the store's lost runs.
    pub kind: String,
    /// Of the Tidelock that must make its runs.
    pub version: String,
    pub priority: i32,
    pub ends_with_submitter: bool,
    /// All that it has asked for so far.
    pub runs: usize,
    /// Those that need nothing more. `None` until a new keeper has compared the order with the results.
    pub done_runs: Option<usize>,
    pub running_runs: usize,
    pub queued_runs: usize,
    /// Those that wait for a file from a submitter, or for a machine that is fit for them.
    pub waiting_runs: usize,
    /// These two hold if it keeps as many workers as it has now. A hunt has no end that is known.
    pub runs_per_hour: Option<u64>,
    pub seconds_left: Option<u64>,
    /// Why none of the workers may run it.
    pub refusal: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub name: String,
    pub version: String,
    pub certificate: Option<Certificate>,
    pub state: WorkerState,
    pub jobs: usize,
    pub slots: usize,
    /// How many times as long as is typical its last jobs have taken, at least.
    pub slowness: Option<f64>,
    /// For each store whose standing order it may not run, why.
    pub refusals: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WorkerState {
    Busy,
    #[default]
    Idle,
    /// It has ended no job since one of its own was overdue.
    Stalled,
    Draining,
}

impl WorkerState {
    pub const ALL: [Self; 4] = [Self::Busy, Self::Idle, Self::Stalled, Self::Draining];

    pub fn name(self) -> &'static str {
        match self {
            Self::Busy => "busy",
            Self::Idle => "idle",
            Self::Stalled => "stalled",
            Self::Draining => "draining",
        }
    }
}

impl Dispatcher {
    pub fn overview(&self, now: Instant) -> Overview {
        let mut leases = BTreeMap::<_, Vec<_>>::new();
        for lease in self.leases.values() {
            for order in self.awaiting(&lease.assignment) {
                leases.entry(order).or_default().push(lease);
            }
        }
        let mut orders = Vec::new();
        for (&sweep, agenda) in
            self.agendas.iter().filter(|(_, agenda)| agenda.awake_since.is_some())
        {
            for &order in agenda.lanes.keys() {
                let leases = leases.remove(&(sweep, order)).unwrap_or_default();
                let status = self.order_status(sweep, order, &leases, now);
                orders.extend(status.map(|status| ((sweep, order), status)));
            }
        }
        orders
            .sort_by_key(|(_, status)| (std::cmp::Reverse(status.priority), status.store.clone()));
        let (keys, orders): (Vec<_>, _) = orders.into_iter().unzip();
        let workers = self.roster.at_hand(now).chain(self.roster.draining(now));
        let mut worker_list =
            Vec::from_iter(workers.map(|member| self.worker_status(member, &keys, now)));
        worker_list.sort_by(|one, other| one.name.cmp(&other.name));
        let (workers, window) = (self.roster.at_hand(now).count(), self.window.size());
        Overview {
            workers,
            window,
            shares: self.user_shares(),
            orders,
            worker_list,
            stall: self.roster.stall(now),
        }
    }

    fn user_shares(&self) -> Vec<Share> {
        let mut shares = BTreeMap::<&String, Share>::new();
        for (user, usage) in self.shares.users.iter().filter(|(_, usage)| usage.jobs > 0) {
            shares.entry(user).or_default().jobs = usage.jobs;
        }
        for sweep in &self.active {
            // Several orders may ask for one run.
            let mut queued = BTreeMap::<&String, Vec<_>>::new();
            for lane in self.agendas[sweep].lanes.values().filter(|lane| lane.queued() > 0) {
                queued.entry(&lane.terms.user).or_default().extend(lane.queued_spans());
            }
            for (user, spans) in queued {
                shares.entry(user).or_default().queued_runs += count_distinct(spans);
            }
        }
        shares.into_iter().map(|(user, share)| Share { user: user.clone(), ..share }).collect()
    }

    /// The `leases` are all that have a run of the order, whichever order they are for. Returns `None` if it has no run left.
    fn order_status(
        &self,
        sweep: Hash,
        order: OrderId,
        leases: &[&Lease],
        now: Instant,
    ) -> Option<OrderStatus> {
        let agenda = &self.agendas[&sweep];
        let (lane, is_repair) = (&agenda.lanes[&order], order == REPAIRS);
        // A run whose lease has lapsed is queued again, and stays so if its worker comes back.
        // So each run counts once, in the first of these states that it has.
        let leased = leases.iter().flat_map(|lease| lease.assignment.job.runs());
        let mut taken = BTreeSet::from_iter(leased.filter(|run| is_repair || lane.includes(run)));
        let running = taken.len();
        let stuck = agenda.waiting.iter().chain(agenda.postponed.keys());
        taken.extend(stuck.filter(|run| lane.includes(run)));
        let waiting = taken.len() - running;
        let left =
            count_distinct(taken.iter().map(|&run| (run, 0)).chain(lane.queued_spans()).collect());
        let (queued, is_known) = (left - taken.len(), lane.state == LaneState::Open);
        if left == 0 && (is_known || is_repair) {
            return None;
        }
        let (runs, terms) = (lane.runs_asked().max(left), &lane.terms);
        let processors = |lease: &&Lease| {
            let member = self.roster.member(lease.worker);
            (member.profile.processors as f64 / member.jobs.len().max(1) as f64).max(1.0)
        };
        let processors = leases.iter().map(processors).sum::<f64>() / leases.len() as f64;
        let run_s = agenda.costs.wall_time_on(processors.max(1.0)).as_secs_f64();
        let has_rate = !leases.is_empty() && run_s > 0.0;
        let rest_s = |lease: &&Lease| {
            let whole_s = run_s * lease.assignment.job.tasks.len() as f64;
            (whole_s - (now - lease.taken).as_secs_f64()).max(0.0)
        };
        let mean_s =
            (run_s * queued as f64 + leases.iter().map(rest_s).sum::<f64>()) / leases.len() as f64;
        let left_s = leases.iter().map(rest_s).fold(mean_s, f64::max);
        let kind = if is_repair {
            "repair"
        } else if lane.has_seeds() {
            "sweep"
        } else {
            "hunt"
        };
        Some(OrderStatus {
            id: order.to_string(),
            store: agenda.name.clone(),
            user: terms.user.clone(),
            kind: kind.into(),
            version: terms.build.version.clone(),
            priority: terms.priority,
            ends_with_submitter: terms.ends_with_submitter,
            runs,
            done_runs: is_known.then_some(runs - left),
            running_runs: running,
            queued_runs: queued,
            waiting_runs: waiting,
            runs_per_hour: has_rate.then(|| (3600.0 * leases.len() as f64 / run_s) as u64),
            seconds_left: (has_rate && kind != "hunt").then(|| left_s.ceil() as u64),
            refusal: self.refusal_by_all(self.roster.at_hand(now), sweep, terms, now),
        })
    }

    fn worker_status(
        &self,
        member: &Member,
        orders: &[(Hash, OrderId)],
        now: Instant,
    ) -> WorkerStatus {
        let refusal = |(sweep, order): &(Hash, OrderId)| {
            let agenda = &self.agendas[sweep];
            let has_damage = member.obstacles.get(sweep) == Some(&Obstacle::Damage);
            let damage = has_damage.then(|| "says: an input is missing or damaged".into());
            let reason =
                self.refusal_by(member, *sweep, &agenda.lanes[order].terms, now).or(damage)?;
            Some((agenda.name.clone(), reason))
        };
        let state = match member {
            Member { is_draining: true, .. } => WorkerState::Draining,
            Member { jobs, .. } if jobs.is_empty() => WorkerState::Idle,
            Member { stalled_since: Some(_), .. } => WorkerState::Stalled,
            _ => WorkerState::Busy,
        };
        WorkerStatus {
            name: member.profile.name.clone(),
            version: member.profile.allowed.version.clone(),
            certificate: member.profile.certificate.clone(),
            state,
            jobs: member.jobs.len(),
            slots: member.profile.jobs,
            slowness: member.record.slowness().map(|slowness| (slowness * 100.0).round() / 100.0),
            refusals: orders.iter().filter_map(refusal).collect(),
        }
    }
}
