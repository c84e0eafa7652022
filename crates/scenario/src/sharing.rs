//! What all seeds share if they [fork](crate::Fork) at some time, though it would have varied between them: chaos,
//! drawn faults, and the random generators of the processes that have begun.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::{HostId, Instant, Span};

use crate::Scenario;
use crate::document::{Fault, FinalState, Process};
use crate::faults::{self, file_name};
use crate::frozen::Draw;

/// A notice names no more processes than this.
const MAX_NAMES: usize = 12;

/// A process of the scenario: its host, and its place in that host's list.
pub(crate) type Member = (HostId, u32);

/// How a run began, as its records show.
#[derive(Default)]
pub struct Start {
    /// When each process first started.
    pub started: BTreeMap<Member, Instant>,
    /// When each was first ready.
    pub ready: BTreeMap<Member, Instant>,
    /// When each first finished its work.
    pub finished: BTreeMap<Member, Instant>,
    /// When a fault first struck.
    pub first_strike: Option<Instant>,
}

impl Scenario {
    /// Returns when chaos ends, if a fork `at` that time would leave no seed any of its own.
    pub fn end_of_chaos_before(&self, at: Instant) -> Option<Instant> {
        self.has_chaos().then(|| self.time_of_chaos().end).filter(|&end| end <= at)
    }

    /// Says what all seeds share by a fork `at` that time. Without the shared run's `start`, it goes by the scenario alone.
    pub fn shared_by_fork(&self, at: Instant, start: Option<&Start>) -> Vec<String> {
        let mut notices = Vec::new();
        if self.may_have_chaos_before(at, start) {
            notices.push(format!("all seeds have the same chaos until the fork, at {at}"));
        }
        let numbered = (1..).zip(&self.document.faults);
        let shared = numbered.filter(|(_, fault)| self.shared_by_forks_after(fault) < at);
        let names = Vec::from_iter(shared.map(|(number, fault): (u32, _)| {
            format!("fault {number} (`do: {}`)", fault.kind.name())
        }));
        if !names.is_empty() {
            notices.push(format!(
                "what is drawn before the fork is the same in all seeds, for {}",
                names.join(", ")
            ));
        }
        let has_begun = |(member, process): &(Member, &Process)| match start {
            // It draws nothing until the system is set up.
            Some(start) if self.composer() == Some(member.0) => {
                member.1 == 0
                    && start
                        .ready
                        .get(member)
                        .is_some_and(|&ready| ready + Span::from_millis(1) < at)
            }
            Some(start) => start.started.get(member).is_some_and(|&started| started < at),
            None => earliest_start(process) < at,
        };
        if let Some(names) = self.names_of(self.members().filter(has_begun)) {
            let verb = if start.is_some() { "began" } else { "can begin" };
            notices.push(format!(
                "these {verb} before the fork, so a random generator that they seed by then is the same in all seeds: {names}. \
                 A workload among them makes the same choices in every run, unless it starts after the fork"
            ));
        }
        notices.extend(self.fork().and_then(|fork| self.notice_of_frozen(fork)));
        notices
    }

    pub(crate) fn may_have_chaos_before(&self, at: Instant, start: Option<&Start>) -> bool {
        let may_have_struck =
            start.is_none_or(|start| start.first_strike.is_some_and(|first| first < at));
        let waits_for_fork = self.document.general.faults_after.is_some();
        self.has_chaos() && self.time_of_chaos().start < at && may_have_struck && !waits_for_fork
    }

    /// Returns the latest fork that shares nothing but the servers' start, and the word that `--fork-at` takes for it.
    /// `start` is that of any seed, in which all awaited processes were `ready` at that time, if any are awaited.
    pub fn harmless_fork(
        &self,
        start: &Start,
        ready: Option<Instant>,
    ) -> Option<(Instant, String)> {
        let (at, word) = self.fork_after_servers(start, ready)?;
        let fork = self.fork_at(at, ready.filter(|&ready| at <= ready).and(Some(start)));
        let is_tested =
            |draw| matches!(draw, Draw::SeedPlaceholder | Draw::Fragile | Draw::Churners);
        (!self.frozen_by(fork).any(is_tested)).then_some((at, word))
    }

    fn fork_after_servers(
        &self,
        start: &Start,
        ready: Option<Instant>,
    ) -> Option<(Instant, String)> {
        let has_signals = self.members().any(|(_, process)| process.ready.is_some());
        let is_server = |(member, process): &(Member, &Process)| {
            is_like_server(process)
                && process.ready.is_some() == has_signals
                && !start.finished.contains_key(member)
        };
        let (servers, mut workloads): (Vec<_>, Vec<_>) = self.members().partition(is_server);
        // A step that is over before any server is up has only prepared them.
        let first_up = *servers.iter().filter_map(|(member, _)| start.ready.get(member)).min()?;
        workloads
            .retain(|(member, _)| start.finished.get(member).is_none_or(|&end| end > first_up));
        let of_faults = self.document.faults.iter().map(|fault| self.shared_by_forks_after(fault));
        let first_draw = of_faults.min().unwrap_or(Instant::NEVER);

        if let Some(ready) = ready {
            let begins = |(member, process): &(Member, &Process)| match process.after {
                Some(_) => start.started.get(member).copied().unwrap_or(Instant::NEVER),
                None => earliest_start(process),
            };
            let workloads_follow =
                workloads.iter().map(begins).min().is_some_and(|first| ready <= first);
            if workloads_follow && ready <= first_draw && self.does_chaos_follow(ready) {
                return Some((ready, "ready".into()));
            }
        }
        // If nothing begins later, the workload is among the processes that look like servers.
        let last_start = self.members().map(|(_, process)| earliest_start(process)).max()?;
        let starts = workloads.iter().map(|(_, process)| earliest_start(process));
        let of_chaos = self.has_chaos().then(|| self.time_of_chaos().start);
        let at = starts.chain(of_chaos).fold(last_start.min(first_draw), Instant::min);
        (at > Instant::ZERO).then(|| (at, at.to_string()))
    }

    /// Whether all of every seed's chaos comes after the time at which the awaited processes are `ready`.
    fn does_chaos_follow(&self, ready: Instant) -> bool {
        let (general, chaos) = (&self.document.general, self.time_of_chaos());
        let signalling = self.members().filter(|(_, process)| process.ready.is_some());
        let mut signalling = signalling.map(|(member, _)| member);
        let waits = general.faults_after.is_some()
            || signalling.all(|member| self.lifecycles.does_chaos_await(member));
        !self.has_chaos() || ready <= chaos.start || (waits && ready < chaos.end)
    }

    /// Returns the latest fork that leaves all of the draws of a listed `fault` to each seed.
    fn shared_by_forks_after(&self, fault: &Fault) -> Instant {
        if !fault.is_drawn() {
            Instant::NEVER
        } else if fault.is_triggered() {
            // Hosts know such a fault from the start.
            Instant::ZERO
        } else if self.document.general.faults_after.is_some() {
            Instant::NEVER
        } else {
            *faults::window(&self.document, fault).start()
        }
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = (Member, &Process)> {
        (0..).map(HostId).zip(&self.hosts.all).flat_map(|(id, host)| {
            let places = (0..).zip(&host.written(&self.document).processes);
            places.map(move |(place, process)| ((id, place), process))
        })
    }

    /// Each as `GROUP/PROGRAM`, with the likely workloads first.
    fn names_of<'a>(&self, members: impl Iterator<Item = (Member, &'a Process)>) -> Option<String> {
        let name = |((host, _), process): (Member, &'a Process)| {
            (is_like_server(process), self.hosts.all[host.index()].group(), file_name(process))
        };
        let all = BTreeSet::from_iter(members.map(name));
        let shown =
            all.iter().take(MAX_NAMES).map(|(_, group, program)| format!("{group}/{program}"));
        let rest = (all.len() > MAX_NAMES).then(|| format!("and {} more", all.len() - MAX_NAMES));
        (!all.is_empty()).then(|| Vec::from_iter(shown.chain(rest)).join(", "))
    }
}

fn is_like_server(process: &Process) -> bool {
    let reports_setup = process.ready.as_ref().is_some_and(|ready| ready.setup_complete.is_some());
    process.expected() == FinalState::Running && !process.may_order() && !reports_setup
}

pub(crate) fn earliest_start(process: &Process) -> Instant {
    process.start_time.as_ref().map_or(Instant::ZERO, |start| start.low.instant())
}
