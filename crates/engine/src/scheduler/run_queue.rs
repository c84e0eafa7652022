//! One worker's or one pack's hosts, ordered by how soon each will hold the LBTS back.
//!
//! A waiting host has two times that matter. Its EOT gives its priority, and `runnable_at`, which
//! is earlier by the host's lead time, says when to consider it at all. Lead times differ, so no
//! single order serves both. A host is first kept in `later`, sorted by `runnable_at`, and is moved
//! to `soon`, sorted by EOT, when that time comes near. The host with the smallest EOT is always
//! among those that are moved, so the queue's bound can be read from `soon` alone.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tidelock_protocol::deadlines::Deadlines;
use tidelock_protocol::{HostId, Instant, Span};

use super::Latency;
use super::balance::{Batch, CostEstimate};

#[derive(Default)]
#[repr(align(128))]
pub struct RunQueue {
    /// The hosts of a pack share a real process, so none is runnable while others are running.
    is_pack: bool,
    hosts: FxHashMap<HostId, QueuedHost>,
    /// Waiting hosts that are not yet close to being runnable, by `runnable_at`.
    later: Deadlines<HostId>,
    /// Waiting hosts that are runnable, or would be if this queue's smallest EOT were the LBTS.
    /// Maps `(EOT, host)` to the host's `runnable_at`.
    soon: BTreeMap<(Instant, HostId), Instant>,
    /// How many of the hosts are in a turn.
    running: usize,
    /// The smallest EOT that the running hosts had when their turns began.
    running_lbts: Option<Instant>,
    /// The latest safe time that this queue has seen. The LBTS never falls, so a host that is
    /// runnable by this time stays runnable.
    safe_time: Instant,
}

pub struct QueuedHost {
    latency: Latency,
    next_event: Instant,
    estimate: CostEstimate,
    /// Any turn that begins before this may take very long.
    starts_until: Instant,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    Running { since: Instant },
    Stopped,
}

/// A host that has been chosen for a turn.
#[derive(Clone, Copy)]
pub struct Dispatch {
    pub host: HostId,
    pub downlink: Span,
    /// The time of its first event.
    pub since: Instant,
    /// The turn should end here for the sake of load balance, even if a later horizon is safe.
    pub until: Instant,
}

/// What other workers need to know of a run queue.
#[derive(Clone, Copy)]
pub struct QueueSummary {
    /// The smallest EOT of the queue's hosts, running or waiting.
    pub lbts: Instant,
    /// The smallest EOT of its waiting hosts.
    pub waiting: Instant,
    /// When the first waiting host becomes runnable. If one already is, this may be any such host's
    /// time.
    pub runnable_at: Instant,
}

impl QueueSummary {
    pub fn and(self, other: Self) -> Self {
        Self {
            lbts: self.lbts.min(other.lbts),
            waiting: self.waiting.min(other.waiting),
            runnable_at: self.runnable_at.min(other.runnable_at),
        }
    }

    pub fn has_runnable(self, safe_time: Instant) -> bool {
        is_runnable(self.runnable_at, safe_time)
    }
}

/// Subtracting a lead time saturates at time zero, so a host whose time is zero is runnable at
/// once.
fn is_runnable(runnable_at: Instant, safe_time: Instant) -> bool {
    runnable_at < safe_time || runnable_at == Instant::ZERO
}

impl QueuedHost {
    pub fn new(latency: Latency, estimate: CostEstimate) -> Self {
        let (next_event, starts_until) = (Instant::NEVER, Instant::ZERO);
        Self { latency, next_event, estimate, starts_until, state: State::Waiting }
    }

    fn round_trip(&self) -> Span {
        self.latency.uplink + self.latency.downlink
    }

    /// The earliest output time: no packet that the host has yet to send reaches the core before
    /// it.
    fn eot(&self) -> Instant {
        self.next_event + self.latency.uplink
    }

    /// Takes the host out of `soon` if it is there. Returns its time in `later` if it is there
    /// instead, and otherwise [`Instant::NEVER`].
    fn leave(&self, id: HostId, soon: &mut BTreeMap<(Instant, HostId), Instant>) -> Instant {
        let is_listed = self.state == State::Waiting && self.next_event != Instant::NEVER;
        let may_be_soon = soon.last_key_value().is_some_and(|(&(eot, _), _)| self.eot() <= eot);
        match is_listed && !(may_be_soon && soon.remove(&(self.eot(), id)).is_some()) {
            true => self.runnable_at(),
            false => Instant::NEVER,
        }
    }

    /// The lead time is capped at the round trip, because with a longer one the host's next event
    /// would still lie beyond its horizon.
    fn runnable_at(&self) -> Instant {
        self.eot() - self.next_estimate().lead_time.min(self.round_trip())
    }

    fn next_estimate(&self) -> CostEstimate {
        if self.next_event < self.starts_until { self.estimate.at_worst() } else { self.estimate }
    }
}

impl RunQueue {
    pub fn new(is_pack: bool) -> Self {
        Self { is_pack, ..Self::default() }
    }

    /// Whether this is a pack that some worker is running.
    pub fn is_taken(&self) -> bool {
        self.is_pack && self.running > 0
    }

    /// Takes in a host that belongs in neither `later` nor `soon`: one that has no event, or is
    /// running.
    pub fn adopt(&mut self, id: HostId, host: QueuedHost) {
        assert!(host.next_event == Instant::NEVER, "an adopted host would not be listed");
        assert!(self.hosts.insert(id, host).is_none(), "a host is on a run queue twice");
    }

    /// Notes an event at time `at`. If that is now the first event of a waiting host, returns the
    /// summary of that host alone, for the caller to publish.
    pub fn expect(&mut self, id: HostId, at: Instant) -> Option<QueueSummary> {
        let host = self.hosts.get_mut(&id).filter(|host| at < host.next_event)?;
        if host.state != State::Waiting {
            host.next_event = at;
            return None;
        }
        let old = host.leave(id, &mut self.soon);
        host.next_event = at;
        let (eot, runnable_at) = (host.eot(), host.runnable_at());
        self.later.change(id, old, runnable_at);
        let runnable_at = if self.is_taken() { Instant::NEVER } else { runnable_at };
        Some(QueueSummary { lbts: eot, waiting: eot, runnable_at })
    }

    /// Notes that a running host is starting a slow program `until` that time.
    pub fn expect_slow_start(&mut self, id: HostId, until: Instant) {
        self.host(id).starts_until = until;
    }

    /// Marks a running host as stopped for good.
    pub fn retire(&mut self, id: HostId) {
        self.host(id).state = State::Stopped;
    }

    /// The LBTS has been past all events, because of a pause, and is about to fall.
    pub fn forget_safe_time(&mut self) {
        self.safe_time = Instant::ZERO;
    }

    /// Drops every event from `end` on.
    pub fn forget_from(&mut self, end: Instant) {
        for (&id, host) in self.hosts.iter_mut().filter(|(_, host)| host.next_event >= end) {
            self.later.change(id, host.leave(id, &mut self.soon), Instant::NEVER);
            host.next_event = Instant::NEVER;
        }
    }

    /// Offers the runnable hosts to `batch`, and marks those that it takes as running.
    pub fn start(&mut self, batch: &mut Batch) {
        let before = batch.dispatches.len();
        let min_eot = self.pick(batch);
        self.count_running(batch.dispatches.len() - before, min_eot);
    }

    /// As [`Self::start`], but also moves those hosts to the queue `to`.
    pub fn migrate(&mut self, batch: &mut Batch, to: &mut Self) {
        let before = batch.dispatches.len();
        let min_eot = self.pick(batch);
        for Dispatch { host: id, .. } in &batch.dispatches[before..] {
            to.adopt(*id, self.hosts.remove(id).expect("it was picked here"));
        }
        to.count_running(batch.dispatches.len() - before, min_eot);
    }

    /// Removes a waiting host, runnable or not, if its next event is no later than `latest`.
    pub fn take_out(&mut self, id: HostId, latest: Instant) -> Option<QueuedHost> {
        let host = self
            .hosts
            .get(&id)
            .filter(|host| host.state == State::Waiting && host.next_event <= latest)?;
        self.later.change(id, host.leave(id, &mut self.soon), Instant::NEVER);
        self.hosts.remove(&id)
    }

    /// Takes in a host from [`Self::take_out`], and marks it as running.
    pub fn start_early(&mut self, id: HostId, host: QueuedHost, until: Instant) -> Dispatch {
        let (since, downlink) = (host.next_event, host.latency.downlink);
        self.count_running(1, host.eot());
        self.adopt(
            id,
            QueuedHost { state: State::Running { since }, next_event: Instant::NEVER, ..host },
        );
        Dispatch { host: id, downlink, since, until }
    }

    /// Ends a host's turn. `learn` updates its estimate, given the virtual time that the turn
    /// covered and the host's round trip.
    pub fn release(
        &mut self,
        id: HostId,
        learn: impl FnOnce(CostEstimate, Span, Span) -> CostEstimate,
    ) {
        let host = self.host(id);
        assert!(host.state != State::Waiting, "a host ends a turn that it was not given");
        if let State::Running { since } = host.state {
            host.estimate = learn(host.estimate, host.next_event - since, host.round_trip());
            host.state = State::Waiting;
            let next_event = std::mem::replace(&mut host.next_event, Instant::NEVER);
            self.expect(id, next_event);
        }
        self.running = self.running.checked_sub(1).expect("its turn was counted");
        self.running_lbts.take_if(|_| self.running == 0);
    }

    pub fn summary(&mut self) -> QueueSummary {
        let waiting = self.promote_runnable();
        let mut runnable_at = self.later.first().map_or(Instant::NEVER, |(at, _)| at);
        for &soon in self.soon.values() {
            runnable_at = runnable_at.min(soon);
            if is_runnable(runnable_at, self.safe_time) {
                break;
            }
        }
        QueueSummary {
            lbts: self.running_lbts.map_or(waiting, |it| it.min(waiting)),
            waiting,
            runnable_at: if self.is_taken() { Instant::NEVER } else { runnable_at },
        }
    }

    /// Checks the summary, on which the LBTS rests, against every host.
    #[cfg(test)]
    pub fn check_invariants(&mut self) {
        let summary = self.summary();
        let waiting = || self.hosts.values().filter(|host| host.state == State::Waiting);
        let with_event = waiting().filter(|host| host.next_event != Instant::NEVER);
        assert_eq!(with_event.count(), self.later.count() + self.soon.len());
        assert_eq!(summary.waiting, waiting().map(QueuedHost::eot).min().unwrap_or(Instant::NEVER));
        for host in self.hosts.values() {
            if let State::Running { since } = host.state {
                assert!(summary.lbts <= since + host.latency.uplink, "the LBTS passes a turn");
            }
        }
    }

    /// Moves hosts from `later` to `soon`, and returns the smallest EOT of all waiting hosts.
    fn promote_runnable(&mut self) -> Instant {
        let mut min_eot = self.soon.first_key_value().map_or(Instant::NEVER, |(first, _)| first.0);
        while let Some((runnable_at, id)) = self.later.first()
            && is_runnable(runnable_at, min_eot.max(self.safe_time))
        {
            self.later.change(id, runnable_at, Instant::NEVER);
            let eot = self.hosts[&id].eot();
            self.soon.insert((eot, id), runnable_at);
            min_eot = min_eot.min(eot);
        }
        min_eot
    }

    /// Offers runnable hosts to `batch` in order of EOT, and returns the smallest EOT of those that
    /// it took.
    fn pick(&mut self, batch: &mut Batch) -> Instant {
        self.safe_time = self.safe_time.max(batch.safe_time);
        self.promote_runnable();
        let mut min_eot = Instant::NEVER;
        let runnable =
            self.soon.iter().filter(|&(_, &runnable_at)| is_runnable(runnable_at, batch.safe_time));
        let runnable: Vec<_> = runnable.take(batch.free_places()).map(|(&key, _)| key).collect();
        for (eot, id) in runnable {
            let host = self.hosts.get_mut(&id).expect("it is listed here");
            assert!(host.state == State::Waiting, "a host would have two turns at once");
            assert!(host.eot() == eot, "a host is listed under another time than its own");
            let since = host.next_event;
            let start = Dispatch {
                host: id,
                since,
                downlink: host.latency.downlink,
                until: since + host.estimate.max_advance,
            };
            if batch.offer(start, eot, host.next_estimate()) {
                (host.state, host.next_event) = (State::Running { since }, Instant::NEVER);
                self.soon.remove(&(eot, id));
                min_eot = min_eot.min(eot);
            }
        }
        min_eot
    }

    fn count_running(&mut self, hosts: usize, min_eot: Instant) {
        self.running += hosts;
        self.running_lbts = Some(self.running_lbts.map_or(min_eot, |it| it.min(min_eot)));
    }

    fn host(&mut self, id: HostId) -> &mut QueuedHost {
        self.hosts.get_mut(&id).expect("a running host stays on its run queue")
    }
}
