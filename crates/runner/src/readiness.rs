//! Finds the time that `--fork-at ready` stands for, by running a scenario until then.

use std::ops::ControlFlow;
use std::path::Path;

use tidelock_protocol::notice::EndReason;
use tidelock_protocol::record::State;
use tidelock_protocol::world::lifecycle::{Barrier, Collection, Effect, Lifecycle};
use tidelock_protocol::world::{HostFault, World};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::Start;
use tidelock_trace::{Detail, Durability};

use crate::{Attempt, Finished, Options, Result};

/// No barrier of a scenario has this number.
const ALL_READY: Barrier = Barrier { id: u32::MAX, collector: HostId(0) };

pub enum Readiness {
    /// The first instant after the last process has become ready, and what the run did until then.
    At(Instant, Start),
    /// The name of a host with a process that never did.
    Never(String),
    NothingToAwait,
}

/// The processes that `faults_after` names, or else all that have a `ready`, each by its host and its place.
pub(crate) fn awaited(world: World<'_>) -> Vec<(HostId, u32)> {
    let plans = Vec::from_iter(world.hosts().map(|host| (host, world.plan(host))));
    let mut collections = plans.iter().flat_map(|(_, plan)| &plan.collections);
    let of_faults = collections.find(|collection| collection.effect == Effect::BeginFaults);
    let is_awaited = |lifecycle: &Lifecycle| match of_faults {
        Some(faults) => lifecycle.when_ready.iter().any(|barrier| barrier.id == faults.barrier),
        None => lifecycle.ready.is_shown(),
    };
    let of_hosts = plans.iter().flat_map(|(host, plan)| {
        let places = (0..).zip(&plan.processes).filter(|(_, one)| is_awaited(&one.lifecycle));
        places.map(|(place, _)| (*host, place))
    });
    of_hosts.collect()
}

impl Attempt<'_> {
    /// Leaves a folder at `out`, which is no run.
    pub fn find_readiness(
        mut self,
        out: &Path,
        options: Options,
        watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
    ) -> Result<Readiness> {
        let awaited = awaited(self.resolved.world());
        if awaited.is_empty() {
            return Ok(Readiness::NothingToAwait);
        }
        self.resolved.table = self.resolved.world().with_plans(|host, plan| {
            for (place, process) in (0..).zip(&mut plan.processes) {
                let is_awaited = awaited.binary_search(&(host, place)).is_ok();
                process.lifecycle.when_ready.extend(is_awaited.then_some(ALL_READY));
            }
            plan.collections.extend((host == ALL_READY.collector).then_some(Collection {
                barrier: ALL_READY.id,
                needed: awaited.len() as u32,
                effect: Effect::EndRun(EndReason::Done),
            }));
        });
        let (detail, durability) = (Detail::VerdictOnly, Durability::Scratch);
        let run = self.run(out, Options { detail, durability, ..options }, watch)?;
        Ok(readiness_in(&run, &awaited))
    }
}

pub(crate) fn readiness_in(run: &Finished, awaited: &[(HostId, u32)]) -> Readiness {
    let mut last = None;
    for (host, place) in awaited {
        let mut states = run.hosts[host.index()].states.get(place).into_iter().flatten();
        match states.find(|(_, state)| matches!(state, State::Ready | State::Finished)) {
            Some(&(at, _)) => last = last.max(Some(at + Span::from_nanos(1))),
            None => return Readiness::Never(run.manifest.hosts[host.index()].name.clone()),
        }
    }
    last.map_or(Readiness::NothingToAwait, |at| Readiness::At(at, start_of(run)))
}

pub(crate) fn start_of(run: &Finished) -> Start {
    let mut start = Start::default();
    for (id, host) in (0..).map(HostId).zip(&run.hosts) {
        for process in &host.processes {
            start.started.entry((id, process.planned)).or_insert(process.started);
        }
        for (&place, states) in &host.states {
            let first = |wanted| states.iter().find(|(_, state)| *state == wanted);
            start.ready.extend(first(State::Ready).map(|&(at, _)| ((id, place), at)));
            start.finished.extend(first(State::Finished).map(|&(at, _)| ((id, place), at)));
        }
    }
    let strikes = run.hosts.iter().flat_map(|host| &host.strikes);
    let harms =
        strikes.filter(|(_, strike)| !matches!(strike.fault, HostFault::Sync | HostFault::Quiet));
    Start { first_strike: harms.map(|&(at, _)| at).min(), ..start }
}
