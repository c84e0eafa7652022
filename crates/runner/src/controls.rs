//! Settles what a run's own trace can't show, by a *control*: the same seed with one thing changed.
//!
//! A launcher whose daemon gave up makes the same calls as a step whose job is done. A wrapper that
//! passes on its server's status makes the same calls as one that passes on its cleanup's. But runs
//! are deterministic, so we can see what either would have done otherwise.

use std::collections::BTreeSet;

use tidelock_protocol::record::{State, Status};
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::summary::End;
use tidelock_trace::{Draft, HostSummary, Manifest};

use crate::cause::{Cause, Causes, Way};
use crate::{Error, Result};

/// No more than this many wrappers of a run get a control.
const MAX_WRAPPERS: usize = 4;
/// A job that does the same work with and without faults takes the same time, to within this.
const JITTER: Span = Span::from_millis(100);
/// Where a manifest's settings have the [`Launchers`].
const LAUNCHERS: &str = "launchers";

/// Runs the world in a table, and keeps only its events.
pub type Simulate<'a> = dyn FnMut(&[u8]) -> Result<Draft> + 'a;

/// A guest may do in a control what it never came to in the run, and be too much for the machine.
pub fn blame_control(mut error: Error) -> Error {
    use tidelock_engine::Error::{Guest, Machine};
    if let Error::Engine(Guest(text) | Machine(text)) = &mut error {
        text.push_str("\nThat was in a control: the seed, run again with one thing changed.");
    }
    error
}

/// The processes, by their host's number and their place in its plan, that a control has shown to
/// leave a daemon. A host that is replayed alone must be told of them.
#[derive(Default)]
pub struct Launchers(BTreeSet<(u32, u32)>);

impl Launchers {
    pub fn of(manifest: &Manifest) -> Self {
        let listed = manifest.settings.get(LAUNCHERS).cloned();
        Self(listed.and_then(|it| serde_json::from_value(it).ok()).unwrap_or_default())
    }

    pub fn add_to(&self, settings: &mut serde_json::Value) {
        if !self.0.is_empty() {
            settings[LAUNCHERS] = serde_json::json!(self.0);
        }
    }

    /// Puts them into the plans of `table`.
    pub fn mark(&self, table: &mut Vec<u8>) {
        if !self.0.is_empty() {
            *table = world_in(table).with_plans(|host, plan| {
                for (place, process) in (0..).zip(&mut plan.processes) {
                    process.lifecycle.is_launcher = self.0.contains(&(host.0, place));
                }
            });
        }
    }

    /// Adds those that a run which `ended` then has taken for steps. If there are any, it must begin again.
    pub fn find_more(
        &mut self,
        world: World<'_>,
        hosts: &[HostSummary],
        ended: Instant,
        simulate: &mut Simulate<'_>,
    ) -> Result<bool> {
        let (mut doubts, known) = (Vec::new(), self.0.len());
        for (host, summary) in world.hosts().zip(hosts) {
            let starts = summary.processes.iter();
            let took =
                starts.filter_map(|it| Some((it.planned, it.may_have_lost_daemon? - it.started)));
            doubts.extend(took.map(|(place, took)| (host, place, took)));
        }
        // Most controls need no longer than the run took, and its stop time may be far later.
        for stop_time in BTreeSet::from([ended, world.stop_time()]) {
            if !doubts.is_empty() {
                let control = simulate(&world.without_faults(stop_time))?;
                doubts.retain(|&(host, place, took)| {
                    let answer = is_launcher(&control.hosts[host.index()], place, took);
                    self.0.extend((answer == Some(true)).then_some((host.0, place)));
                    answer.is_none()
                });
            }
        }
        Ok(self.0.len() > known)
    }
}

/// Whether the process at `place` leaves a daemon, which is still there after the time that it `took`
/// with faults. Nobody knows yet if it has not ended.
fn is_launcher(control: &HostSummary, place: u32, took: Span) -> Option<bool> {
    let last = control.processes.iter().rfind(|it| it.planned == place)?;
    last.end.as_ref().filter(|end| end.status != Status::Running)?;
    let mut states = control.states.get(&place)?.iter();
    let is_soon_over =
        states.any(|&(at, it)| it == State::Finished && at <= last.started + took + JITTER);
    Some(last.has_left_daemon && !is_soon_over)
}

fn world_in(table: &[u8]) -> World<'_> {
    World::new(table).expect("the builder wrote it")
}

/// Finds out whether wrappers failed for their descendants' defects. The run fails either way.
pub struct Wrappers<'a> {
    world: World<'a>,
    simulate: &'a mut Simulate<'a>,
    controls: usize,
}

/// A process that has failed, and one of its failed descendants.
#[derive(Clone, Copy)]
pub struct Wrapper<'a> {
    pub id: u32,
    pub end: &'a End,
    pub cause: &'a Cause,
    /// The place of that descendant among them. A control is the same up to there.
    pub place: usize,
}

impl<'a> Wrappers<'a> {
    pub fn new(world: World<'a>, simulate: &'a mut Simulate<'a>) -> Self {
        Self { world, simulate, controls: 0 }
    }

    /// Whether the wrapper is known not to fail if that descendant, and nothing else, succeeds.
    pub fn heeds(&mut self, host: HostId, wrapper: Wrapper<'_>) -> Result<bool> {
        if self.controls == MAX_WRAPPERS {
            return Ok(false);
        }
        self.controls += 1;
        let Wrapper { id, cause, place, .. } = wrapper;
        let defect = &cause.failed[place];
        let control = (self.simulate)(&self.world.with_plans(|other, plan| {
            plan.forced_success = (other == host).then_some((defect.id, defect.at));
        }))?;
        let streams = control.streams()?;
        let records = streams.records(host, self.world.name(host));
        let Some(control) = Causes::follow(records, id, defect.at)? else { return Ok(false) };
        // One that has become another program has got past where it failed.
        let fails = control.program == cause.program
            && (matches!(control.status, Status::Exited(1..)) || control.status == cause.status);
        // A later failure that is gone as well, if only by a shift in time, may have been the reason.
        let mut later = cause.failed[place + 1..].iter();
        let recurs = |way: &Way| control.failed.iter().skip(place).any(|it| it.way == *way);
        Ok(!fails && later.all(|it| defect.ancestors.contains(&it.id) || recurs(&it.way)))
    }
}
