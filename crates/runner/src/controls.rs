//! Settles what a run's own trace can't show, by a *control*: the same seed with one thing changed.
//!
//! A launcher whose daemon gave up makes the same calls as a step whose job is done. A wrapper that
//! passes on its server's status makes the same calls as one that passes on its cleanup's. But runs
//! are deterministic, so we can see what either would have done otherwise.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::record::{State, Status};
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::summary::End;
use tidelock_trace::{Draft, HostSummary, Manifest};

use crate::Result;
use crate::cause::{Causes, Failed, Suspects};

/// Of the commands that failed after a defect, no more than this many are tried.
const MAX_RIVALS: usize = 4;
/// Where a manifest's settings have the [`Launchers`].
const LAUNCHERS: &str = "launchers";

/// Runs the world in a table, and keeps only its events.
pub type Simulate<'a> = dyn FnMut(&[u8]) -> Result<Draft> + 'a;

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
            let starts = summary.processes.iter().filter(|it| it.may_have_lost_daemon);
            let took = starts.filter_map(|it| Some((it.planned, it.end.as_ref()?.at - it.started)));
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
    let is_soon_over = states.any(|&(at, it)| it == State::Finished && at <= last.started + took);
    Some(last.has_left_daemon && !is_soon_over)
}

fn world_in(table: &[u8]) -> World<'_> {
    World::new(table).expect("the builder wrote it")
}

/// Why a wrapper failed, one of whose descendants has reported a defect.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Blame {
    /// It would not have failed if that descendant had succeeded, and only then.
    Defect,
    /// It would not have failed if the commands that failed later had succeeded, and only then.
    Rival,
    /// It heeds neither, or both.
    Unknown,
}

/// Finds out why wrappers failed. The same software, failing in the same way, is tried only once.
pub struct Wrappers<'a> {
    world: World<'a>,
    simulate: &'a mut Simulate<'a>,
    known: BTreeMap<String, Blame>,
}

impl<'a> Wrappers<'a> {
    pub fn new(world: World<'a>, simulate: &'a mut Simulate<'a>) -> Self {
        Self { world, simulate, known: BTreeMap::new() }
    }

    pub fn blame(
        &mut self,
        host: HostId,
        id: u32,
        end: &End,
        suspects: &Suspects,
    ) -> Result<Blame> {
        let plan = self.world.plan(host);
        let commands = Vec::from_iter(plan.processes.iter().map(|it| &it.arguments));
        let software = (commands, &plan.image, &plan.files, &plan.template);
        let ways = suspects.rival.iter().chain([&suspects.defect]);
        let ways = ways.map(|it| (&it.program, it.status, &it.reason));
        let key = format!("{:?}", (software, Vec::from_iter(ways), end.status));
        if let Some(&known) = self.known.get(&key) {
            return Ok(known);
        }
        let blame = self.try_suspects(host, id, suspects)?;
        self.known.insert(key, blame);
        Ok(blame)
    }

    fn try_suspects(&mut self, host: HostId, id: u32, suspects: &Suspects) -> Result<Blame> {
        let heeds_defect =
            self.failure_despite(host, id, std::slice::from_ref(&suspects.defect))?.is_none();
        Ok(match (heeds_defect, self.heeds_rivals(host, id, suspects)?) {
            (true, false) => Blame::Defect,
            (false, true) => Blame::Rival,
            _ => Blame::Unknown,
        })
    }

    /// Makes one after another succeed, until the wrapper no longer fails or none is left.
    fn heeds_rivals(&mut self, host: HostId, id: u32, suspects: &Suspects) -> Result<bool> {
        let (mut forced, mut next) = (Vec::new(), suspects.rival.clone());
        while let Some(rival) = next.filter(|_| forced.len() < MAX_RIVALS) {
            forced.push(rival);
            let Some((control, end)) = self.failure_despite(host, id, &forced)? else {
                return Ok(true);
            };
            let causes = Causes::read(control.streams()?.records(host, self.world.name(host)))?;
            let left = causes.get(id, &end).and_then(|it| it.suspects.as_ref());
            next = left
                .filter(|it| it.defect.id == suspects.defect.id)
                .and_then(|it| it.rival.clone());
        }
        Ok(false)
    }

    /// A control in which the `forced` processes exit with 0, and how `id` fails in it, if it does.
    fn failure_despite(
        &mut self,
        host: HostId,
        id: u32,
        forced: &[Failed],
    ) -> Result<Option<(Draft, End)>> {
        let control = (self.simulate)(&self.world.with_plans(|other, plan| {
            let own = forced.iter().filter(|_| other == host);
            plan.forced_successes = own.map(|it| (it.id, it.at)).collect();
        }))?;
        let summary = &control.hosts[host.index()];
        let starts = summary.processes.iter().filter_map(|it| Some((it.leader, it.end.as_ref()?)));
        let ends = starts.chain(summary.crashes.iter().map(|(id, end)| (*id, end)));
        let is_later = |end: &End| forced.iter().any(|it| it.at <= end.at);
        let ends = ends.filter(|&(other, end)| other == id && is_later(end));
        let end = ends.map(|(_, end)| end).min_by_key(|end| end.at).cloned();
        Ok(end.filter(|end| matches!(end.status, Status::Exited(1..))).map(|end| (control, end)))
    }
}
