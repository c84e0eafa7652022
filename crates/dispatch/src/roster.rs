//! The workers that a dispatcher has heard from: which are there, and which wait for a job.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelock_inputs::Hash;
use tidelock_ledger::Stall;
use tokio::time::Instant;

use super::messages::{Call, JobId, Obstacle, Profile, Refusal, Wish};
use super::pace::Record;
use crate::job::{Terms, WorkerId};

/// A worker that has no job and has been silent this long is forgotten.
const MEMORY: Duration = Duration::from_secs(300);
/// Where no lease says otherwise, a worker counts until it has been silent this long.
const PRESENCE: Duration = Duration::from_secs(10);
/// So many workers of a machine may always have jobs, so that a rehearsal has several on any machine.
const MIN_BUSY_WORKERS: usize = 4;

pub struct Member {
    pub profile: Profile,
    pub joined: Instant,
    sequence: u64,
    /// When its last call began, or ended.
    heard: Instant,
    /// The wish of the call that has yet to be answered.
    pub open_call: Option<Wish>,
    has_left: bool,
    pub(super) is_draining: bool,
    pub(super) record: Record,
    pub jobs: BTreeSet<JobId>,
    /// When a job of its own became overdue, if it has ended none since.
    pub stalled_since: Option<Instant>,
    /// By sweep, until when it takes no job of it.
    pub rests: BTreeMap<Hash, Instant>,
    /// By sweep, what has kept it from its last job.
    pub obstacles: BTreeMap<Hash, Obstacle>,
    /// By its last call, with the time of that call.
    stall: Option<(Stall, Instant)>,
}

/// Workers that share their processors. Runs that share a processor spoil each other's caches: 17
/// workers on 8 processors finish little more than half of what 12 do.
#[derive(Default)]
struct Machine {
    busy_workers: usize,
    /// By the latest word, on which no job has been handed out yet.
    has_idle_processor: bool,
}

pub struct Roster {
    members: BTreeMap<WorkerId, Member>,
    machines: BTreeMap<String, Machine>,
    /// Nothing is known of any worker before this.
    began: Instant,
    /// When a worker last reported a job that has stored a run.
    last_stored: Option<Instant>,
}

impl Member {
    /// Whether it takes jobs, as far as a `lease` of silence can tell.
    pub fn is_present(&self, lease: Duration, now: Instant) -> bool {
        !self.is_draining && self.is_alive(lease, now)
    }

    fn is_alive(&self, lease: Duration, now: Instant) -> bool {
        !self.has_left && (self.open_call.is_some() || now < self.heard + lease)
    }

    /// Whether it has ended no job for `patience` since one was overdue.
    pub fn has_stalled_for(&self, patience: Duration, now: Instant) -> bool {
        self.stalled_since.is_some_and(|since| now - since > patience)
    }
}

impl Roster {
    pub fn new(now: Instant) -> Self {
        Self { members: BTreeMap::new(), machines: BTreeMap::new(), began: now, last_stored: None }
    }

    /// Returns `false` for a call that a later one has passed on its way.
    pub fn hear(&mut self, call: &Call, now: Instant) -> bool {
        let member = self.members.entry(call.worker.id).or_insert_with(|| Member {
            profile: call.worker.clone(),
            joined: now,
            sequence: 0,
            heard: now,
            open_call: None,
            has_left: false,
            is_draining: false,
            record: Record::default(),
            jobs: BTreeSet::new(),
            stalled_since: None,
            rests: BTreeMap::new(),
            obstacles: BTreeMap::new(),
            stall: None,
        });
        if call.sequence < member.sequence {
            return false;
        }
        (member.sequence, member.heard, member.open_call) = (call.sequence, now, Some(call.wish));
        member.profile.memory_bytes = call.worker.memory_bytes;
        member.stall = call.stall.clone().map(|stall| (stall, now));
        if call.ended.iter().any(|report| report.cost.is_some()) {
            self.last_stored = Some(now);
        }
        member.has_left = call.wish == Wish::Leave;
        member.is_draining = call.wish == Wish::Drain;
        let machine = self.machines.entry(member.profile.machine.clone()).or_default();
        machine.has_idle_processor = call.has_idle_processor;
        true
    }

    /// The worker's call has been answered, or broken off.
    pub fn close_call(&mut self, worker: WorkerId, now: Instant) {
        if let Some(member) = self.members.get_mut(&worker) {
            (member.open_call, member.heard) = (None, now);
        }
    }

    pub fn member(&self, worker: WorkerId) -> &Member {
        &self.members[&worker]
    }

    pub fn member_mut(&mut self, worker: WorkerId) -> &mut Member {
        self.members.get_mut(&worker).expect("a worker with a job or a call is never forgotten")
    }

    pub fn present(&self, lease: Duration, now: Instant) -> impl Iterator<Item = &Member> {
        self.members.values().filter(move |member| member.is_present(lease, now))
    }

    /// Why `member` may not run an order on these `terms`. `run_bytes` is only an estimate. So a worker that seems too
    /// small leaves the sweep to larger ones, and tries it if there is none.
    pub(super) fn refusal(
        &self,
        member: &Member,
        sweep: Hash,
        terms: &Terms,
        run_bytes: u64,
        now: Instant,
    ) -> Option<Refusal> {
        let is_fit = |other: &Member| {
            other.profile.refusal(terms, run_bytes).is_none()
                && !other.has_stalled_for(terms.policy.lease, now)
                && !other.obstacles.contains_key(&sweep)
        };
        member.profile.refusal(terms, run_bytes).filter(|&refusal| {
            refusal != Refusal::Memory || self.present(terms.policy.lease, now).any(is_fit)
        })
    }

    /// The longest stall of a worker that has a job, if no worker has stored a run for as long.
    pub(super) fn stall(&self, now: Instant) -> Option<Stall> {
        let busy = self.at_hand(now).filter(|member| !member.jobs.is_empty());
        let stalls = busy.filter_map(|member| {
            let (Stall { age, problem }, heard) = member.stall.as_ref()?;
            let age = age.saturating_add(now - *heard);
            let age = self.last_stored.map_or(age, |stored| age.min(now - stored));
            Some(Stall { age, problem: format!("on {}, {problem}", member.profile.name) })
        });
        stalls.max_by_key(|stall| stall.age).filter(Stall::is_long)
    }

    /// The workers that take jobs.
    pub(super) fn at_hand(&self, now: Instant) -> impl Iterator<Item = &Member> {
        self.present(PRESENCE, now)
    }

    pub(super) fn draining(&self, now: Instant) -> impl Iterator<Item = &Member> {
        self.members
            .values()
            .filter(move |member| member.is_draining && member.is_alive(PRESENCE, now))
    }

    /// Quick workers come first, and stalled ones last. Among equals the latest caller is first, since it is the
    /// likeliest to be alive and to have the files.
    pub fn asking(&self) -> Vec<WorkerId> {
        let asks = |member: &&Member| matches!(member.open_call, Some(Wish::Job { .. }));
        let mut asking = Vec::from_iter(self.members.values().filter(asks));
        asking.sort_by_key(|member| {
            (member.stalled_since.is_some(), member.rank_by_pace(), std::cmp::Reverse(member.heard))
        });
        asking.into_iter().map(|member| member.profile.id).collect()
    }

    /// For how long this dispatcher could have heard from the worker, and has not.
    pub fn silence_of(&self, worker: WorkerId, now: Instant) -> Duration {
        match self.members.get(&worker) {
            Some(member) if member.open_call.is_some() => Duration::ZERO,
            member => now - member.map_or(self.began, |member| member.heard),
        }
    }

    /// A run waits for its disk now and then, so three workers may be busy on two processors. More
    /// get a job only while a processor is idle, as when the others wait for the store.
    pub fn has_processor_for(&self, member: &Member) -> bool {
        let Profile { machine, processors, jobs, .. } = &member.profile;
        let most = MIN_BUSY_WORKERS.max(processors.saturating_mul(3) / 2 / jobs.max(&1));
        let machine = &self.machines[machine];
        !member.jobs.is_empty() || machine.busy_workers < most || machine.has_idle_processor
    }

    pub fn add_job(&mut self, worker: WorkerId, job: JobId) {
        let (member, machine) = self.with_machine(worker);
        machine.busy_workers += usize::from(member.jobs.is_empty());
        machine.has_idle_processor = false;
        member.jobs.insert(job);
    }

    pub fn remove_job(&mut self, worker: WorkerId, job: JobId) {
        let (member, machine) = self.with_machine(worker);
        assert!(member.jobs.remove(&job));
        machine.busy_workers -= usize::from(member.jobs.is_empty());
    }

    fn with_machine(&mut self, worker: WorkerId) -> (&mut Member, &mut Machine) {
        let member = self.members.get_mut(&worker).expect("it has called");
        let machine = self.machines.get_mut(&member.profile.machine).expect("it has called");
        (member, machine)
    }

    /// The dispatcher itself has stood still for so long, which was no worker's silence.
    pub fn excuse(&mut self, pause: Duration, now: Instant) {
        self.began = now.min(self.began + pause);
        self.members.values_mut().for_each(|member| member.heard = now.min(member.heard + pause));
    }

    pub fn forget_the_gone(&mut self, now: Instant) {
        let before = self.members.len();
        self.members.retain(|_, member| {
            !member.jobs.is_empty() || member.open_call.is_some() || now < member.heard + MEMORY
        });
        if self.members.len() < before {
            let used =
                BTreeSet::from_iter(self.members.values().map(|member| &member.profile.machine));
            self.machines.retain(|name, _| used.contains(name));
        }
    }
}

/// Returns how many runs the `workers` can make at once.
pub(super) fn slots<'a>(workers: impl Iterator<Item = &'a Member>) -> usize {
    workers.map(|worker| worker.profile.jobs).fold(0, usize::saturating_add)
}
