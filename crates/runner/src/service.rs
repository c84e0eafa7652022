//! Adds up the time that a service spent in each state, as its supervisor recorded them.

use std::collections::BTreeMap;
use std::ops::Range;

use tidelock_protocol::record::{Hold, State, Status, Wait};
use tidelock_protocol::world::{Conditions, ProcessPlan, World};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::HostSummary;
use tidelock_trace::summary::Process;

/// A process of the scenario, through all its starts.
pub struct Service<'a> {
    pub starts: Vec<&'a Process>,
    states: &'a [(Instant, State)],
}

/// A recovery that took too long.
pub struct Overrun {
    pub began: Instant,
    pub ran_out: Instant,
    /// When it got ready, if it did in the end.
    pub ready_at: Option<Instant>,
}

/// A recovery that the end of the run, or the service's shutdown, has cut off.
pub struct Recovery {
    pub began: Instant,
    pub cut_off: Instant,
    /// Not counting pauses.
    pub taken: Span,
    /// Its host had been away, by the scenario's churn.
    pub is_return: bool,
}

impl<'a> Service<'a> {
    pub fn of(summary: &'a HostSummary, place: u32) -> Self {
        let starts = summary.processes.iter().filter(|it| it.planned == place).collect();
        Self { starts, states: summary.states.get(&place).map_or(&[], Vec::as_slice) }
    }

    /// Its state at the end of the run, or just before it was shut down.
    pub fn last_state(&self) -> State {
        let mut states = self.states.iter().map(|&(_, state)| state);
        states.rfind(|&state| state != State::ShutDown).unwrap_or(State::INITIAL)
    }

    /// Whether churn has cut its work short, and no start has had as long as `time` before `end`.
    pub fn was_hurried_by_churn(&self, time: Span, end: Instant) -> bool {
        let lasted =
            |start: &&Process| start.end.as_ref().map_or(end, |own| own.at) - start.started;
        self.states.iter().any(|&(_, state)| state == State::HeldDown(Hold::Away))
            && self.starts.iter().map(lasted).all(|lasted| lasted < time)
    }

    pub fn is_stopping(&self) -> bool {
        self.states.last().is_some_and(|&(_, state)| state == State::Stopping)
    }

    /// Whether a fault is why it isn't running at the end. Once it has started, only a fault makes
    /// it wait for others again, and those are judged themselves.
    pub fn is_kept_down(&self) -> bool {
        let state = self.last_state();
        state.is_halted() || state == State::Waiting(Wait::Others) && !self.starts.is_empty()
    }

    /// Its states up to `end`, each with its time. One may take no time at all.
    fn intervals(&self, end: Instant) -> impl Iterator<Item = (Range<Instant>, State)> {
        let ends = self.states.iter().skip(1).map(|&(at, _)| at).chain([end]);
        let all = self.states.iter().zip(ends).take_while(move |((at, _), _)| *at <= end);
        all.map(move |(&(at, state), until)| (at..until.min(end), state))
    }

    /// For how much of `time` it could run.
    pub fn running_time(&self, time: Range<Instant>) -> Span {
        let running = self.intervals(time.end).filter(|(_, state)| !state.is_halted());
        let parts = running.map(|(it, _)| it.end.max(time.start) - it.start.max(time.start));
        parts.fold(Span::ZERO, |sum, part| sum + part)
    }

    /// The recoveries between its first readiness and `end` that took longer than `allowed`. The tries of a restart
    /// policy and the delays between them add up, and a fault that ends one begins the count anew.
    pub fn overruns(&self, end: Instant, allowed: Span) -> Vec<Overrun> {
        let mut overruns = Vec::<Overrun>::new();
        // When the recovery that is under way began, and how long it has taken.
        let mut recovery = None;
        for (during, state) in self.intervals(end).skip_while(|&(_, state)| !is_ready(state)) {
            if state == State::Starting {
                recovery.get_or_insert((during.start, Span::ZERO));
            }
            let Some((began, taken)) = &mut recovery else { continue };
            match state {
                State::Starting | State::Waiting(Wait::Retry) => {
                    let ran_out = during.start + (allowed.max(*taken) - *taken);
                    if *taken <= allowed && ran_out < during.end {
                        overruns.push(Overrun { began: *began, ran_out, ready_at: None });
                    }
                    *taken += during.end - during.start;
                }
                State::Frozen => {}
                _ => {
                    if let Some(overrun) = overruns.last_mut().filter(|_| *taken > allowed) {
                        overrun.ready_at = is_ready(state).then_some(during.start);
                    }
                    recovery = None;
                }
            }
        }
        overruns
    }

    /// The recovery that was under way at the service's shutdown, or else at `end`. It is counted as in [`Self::overruns`].
    pub fn open_recovery(&self, end: Instant) -> Option<Recovery> {
        let (mut open, mut is_return) = (None, false);
        for (during, state) in self.intervals(end).skip_while(|&(_, state)| !is_ready(state)) {
            match state {
                State::Stopping | State::ShutDown => break,
                State::Starting | State::Waiting(Wait::Retry) => {
                    if state == State::Starting {
                        let (began, taken) = (during.start, Span::ZERO);
                        open.get_or_insert(Recovery { began, cut_off: began, taken, is_return });
                    }
                    if let Some(recovery) = &mut open {
                        recovery.taken += during.end - during.start;
                        recovery.cut_off = during.end;
                    }
                }
                State::Frozen => {}
                State::Waiting(_) => open = None,
                _ => (open, is_return) = (None, state == State::HeldDown(Hold::Away)),
            }
        }
        open
    }

    /// Whether, in a control that goes on, the `recovery` is over by `due`, or a further fault ends its process.
    pub fn is_cleared(&self, recovery: &Recovery, due: Instant) -> bool {
        let later = self.states.iter().skip_while(|&&(at, _)| at < recovery.began);
        let mut own = later.skip_while(|&&(_, state)| state != State::Starting);
        own.any(|&(at, state)| {
            let is_ended = matches!(state, State::HeldDown(_)) && recovery.cut_off <= at;
            at <= due && (is_ready(state) || is_ended)
        })
    }

    /// How much time faults had cost it by `end`: while they halted it, and in work that they undid.
    fn time_lost(&self, end: Instant) -> Span {
        let (mut lost, mut work) = (Span::ZERO, Span::ZERO);
        for (during, state) in self.intervals(end) {
            let length = during.end - during.start;
            match state {
                State::HeldDown(_) => lost += length + std::mem::take(&mut work),
                State::Frozen => lost += length,
                State::Starting => work += length,
                _ => {}
            }
        }
        lost
    }

    pub fn first_ready(&self) -> Option<Instant> {
        self.states.iter().find(|&&(_, state)| is_ready(state)).map(|&(at, _)| at)
    }

    /// Whether it waits for its next try at the end, and its last two starts that no fault has ended have both exited with 0.
    pub fn keeps_exiting(&self) -> bool {
        let ends = self.starts.iter().rev().filter_map(|start| start.end.as_ref());
        let own = ends.filter(|end| end.excuse.is_none()).take(2);
        own.filter(|end| end.status == Status::Exited(0) && end.is_restarted).count() == 2
            && self.last_state() == State::Waiting(Wait::Retry)
    }

    /// The start whose own process has failed, if the service is waiting `at` that time to try it again.
    pub fn awaits_retry(&self, planned: &ProcessPlan, at: Instant) -> Option<&'a Process> {
        let (_, state) = self.states.iter().rfind(|&&(entered, _)| entered <= at)?;
        let start = self.starts.iter().rfind(|start| start.started <= at)?;
        let status = start.end.as_ref()?.status;
        let has_failed = status != Status::Exited(0) && !planned.expects(status);
        (*state == State::Waiting(Wait::Retry) && has_failed).then_some(start)
    }

    /// The state that the service entered when this `start` was over, if it came to that.
    pub fn state_that_ended(&self, start: &Process) -> Option<State> {
        let later = self.states.iter().filter(|&&(at, _)| start.started < at);
        let is_up = |state| matches!(state, State::Starting | State::Ready | State::Frozen);
        later.map(|&(_, state)| state).find(|&state| !is_up(state))
    }

    /// Whether the start that was under way `at` that time has failed, and was the last.
    pub fn stays_down_after(&self, at: Instant) -> bool {
        self.starts.last().is_some_and(|last| last.started < at)
            && matches!(self.last_state(), State::Failed | State::Waiting(Wait::Retry))
    }
}

fn is_ready(state: State) -> bool {
    matches!(state, State::Ready | State::Finished)
}

/// Since when nothing has been wrong anywhere in the run, as seen from `at`: no fault in force, and no
/// service held up by one or waiting for its `start_time`. It is `at` if something still is.
pub fn calm_since(world: World<'_>, hosts: &[HostSummary], at: Instant) -> Instant {
    let origin = hosts.iter().find_map(|host| host.fault_origin);
    let world = origin.map_or(world, |origin| world.with_faults_from(origin));
    let mut since = Instant::ZERO;
    for (host, summary) in world.hosts().zip(hosts) {
        let mut timeline = world.timeline(host).take_while(|it| it.since <= at);
        if let (Some(first), Some(last)) = (timeline.next(), timeline.last()) {
            let is_mended = last == Conditions { since: last.since, ..first };
            since = since.max(if is_mended { last.since } else { at });
        }
        let is_missing = |state: &State| state.is_halted() || *state == State::INITIAL;
        for place in 0..world.plan(host).processes.len() as u32 {
            let service = Service::of(summary, place);
            let first = service.states.first().map_or(at, |it| it.0);
            let outages = service.intervals(at).filter(|(_, state)| is_missing(state));
            since = outages.fold(since.max(first), |since, (it, _)| since.max(it.end));
        }
        let faults = summary.faults_in_force.iter().filter(|it| it.start <= at);
        since = faults.fold(since, |since, it| since.max(it.end));
    }
    since.min(at)
}

/// Finds how much faults have put a start off, also by way of the processes that it comes after.
pub struct Delays<'a> {
    world: World<'a>,
    hosts: &'a [HostSummary],
    of_barriers: BTreeMap<u32, Span>,
}

impl<'a> Delays<'a> {
    pub fn new(world: World<'a>, hosts: &'a [HostSummary]) -> Self {
        Self { world, hosts, of_barriers: BTreeMap::new() }
    }

    /// The time that the service had lost by `end`. The scenario has no circle of waits.
    pub fn of(&mut self, host: HostId, place: u32, end: Instant) -> Span {
        let lifecycle = self.world.plan(host).processes.swap_remove(place as usize).lifecycle;
        let behind_barrier = lifecycle.after_barrier.map(|id| self.of_barrier(id));
        let behind_own = lifecycle.after_own.iter().map(|&other| self.until_ready(host, other));
        let inherited = behind_own.chain(behind_barrier).max().unwrap_or_default();
        inherited + Service::of(&self.hosts[host.index()], place).time_lost(end)
    }

    fn until_ready(&mut self, host: HostId, place: u32) -> Span {
        let ready = Service::of(&self.hosts[host.index()], place).first_ready();
        self.of(host, place, ready.unwrap_or(self.world.stop_time()))
    }

    fn of_barrier(&mut self, id: u32) -> Span {
        if let Some(&known) = self.of_barriers.get(&id) {
            return known;
        }
        let mut longest = Span::ZERO;
        for host in self.world.hosts() {
            for (place, process) in (0..).zip(self.world.plan(host).processes) {
                if process.lifecycle.when_ready.iter().any(|it| it.id == id) {
                    longest = longest.max(self.until_ready(host, place));
                } else if process.lifecycle.when_started.iter().any(|it| it.id == id)
                    && let Some(first) =
                        Service::of(&self.hosts[host.index()], place).starts.first()
                {
                    longest = longest.max(self.of(host, place, first.started));
                }
            }
        }
        self.of_barriers.insert(id, longest);
        longest
    }
}
