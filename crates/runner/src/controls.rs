//! Settles what a run's own trace can't show, by a *control*: the same seed with one thing changed.
//!
//! A launcher whose daemon gave up makes the same calls as a step whose job is done. A wrapper that
//! passes on its server's status makes the same calls as one that passes on its cleanup's. But runs
//! are deterministic, so we can see what either would have done otherwise.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tidelock_protocol::record::{State, Status};
use tidelock_protocol::world::{HostPlan, World};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::{Draft, HostSummary, Manifest};

use crate::cause::{Cause, Causes, Failed};
use crate::{Error, Result};

/// No more than this many of a wrapper's defects are tried, or commands made to succeed in one control.
const MAX_SUSPECTS: usize = 4;
/// A script may branch between two starts that fail alike. After this many excuses, the rest share them.
const MAX_EXCUSES: usize = 8;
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

/// Why a wrapper failed, one of whose descendants has reported a defect. The gravest is last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blame {
    /// It waited for that descendant, took no notice of its status, and failed for a later command.
    Rival,
    Unknown,
    /// It would not have failed if that descendant had succeeded, and only then.
    Defect,
}

/// Finds out why wrappers failed. The same command, failing in the same ways, is not tried for ever.
pub struct Wrappers<'a> {
    world: World<'a>,
    simulate: &'a mut Simulate<'a>,
    /// The last answer, and the number of tries.
    known: BTreeMap<String, (Blame, usize)>,
}

/// A wrapper, and one of its defects.
#[derive(Clone, Copy)]
struct Case<'a> {
    host: HostId,
    id: u32,
    cause: &'a Cause,
    /// The place of the defect among its failed descendants. Each control is the same up to there.
    place: usize,
}

impl Case<'_> {
    fn defect(&self) -> &Rc<Failed> {
        &self.cause.failed[self.place]
    }

    /// Whether the wrapper has replaced itself with another program since the defect.
    fn is_inherited(&self) -> bool {
        self.place < self.cause.inherited
    }

    /// What has failed after the defect, in the run or a control, other than those that pass it on.
    fn rivals<'a>(&'a self, cause: &'a Cause) -> impl DoubleEndedIterator<Item = &'a Rc<Failed>> {
        let Failed { id, ancestors, .. } = &**self.defect();
        let later = cause.failed.iter().skip(self.place);
        later.filter(move |it| it.id != *id && !ancestors.contains(&it.id))
    }

    /// A wrapper that has become another program in a `control` has got past where it failed.
    fn fails_in(&self, control: &Cause) -> bool {
        (matches!(control.status, Status::Exited(1..)) || control.status == self.cause.status)
            && control.program == self.cause.program
    }
}

impl<'a> Wrappers<'a> {
    pub fn new(world: World<'a>, simulate: &'a mut Simulate<'a>) -> Self {
        Self { world, simulate, known: BTreeMap::new() }
    }

    /// The gravest blame for any defect that the descendants of `id` have reported, and who did.
    pub fn blame<'c>(
        &mut self,
        (host, plan): (HostId, &HostPlan),
        id: u32,
        cause: &'c Cause,
    ) -> Result<Option<(Blame, &'c Failed)>> {
        let (mut tried, mut gravest) = (BTreeSet::new(), None);
        for (place, defect) in cause.failed.iter().enumerate().rev() {
            if defect.is_defect
                && !plan.lets_crash(&defect.way.program)
                && tried.insert(&defect.way)
            {
                let blame = match tried.len() {
                    ..=MAX_SUSPECTS => self.recall_or_try(plan, Case { host, id, cause, place })?,
                    _ => Blame::Unknown,
                };
                gravest = gravest.filter(|&(it, _)| it >= blame).or(Some((blame, &**defect)));
                if blame == Blame::Defect {
                    break;
                }
            }
        }
        Ok(gravest)
    }

    fn recall_or_try(&mut self, plan: &HostPlan, case: Case<'_>) -> Result<Blame> {
        let commands = Vec::from_iter(plan.processes.iter().map(|it| &it.arguments));
        let software = (commands, &plan.image, &plan.files, &plan.template);
        let wrapper = (case.cause.planned, &case.cause.program, case.cause.status);
        let rivals = || case.rivals(case.cause).map(|it| &it.way);
        let ways = (&case.defect().way, BTreeSet::from_iter(rivals()), rivals().next_back());
        let since = (case.cause.has_retried(case.defect()), case.is_inherited());
        let key = format!("{:?}", (software, wrapper, ways, since));
        let (known, tries) = self.known.get(&key).copied().unwrap_or((Blame::Rival, 0));
        if known != Blame::Rival || tries == MAX_EXCUSES {
            return Ok(known);
        }
        let blame = if case.is_inherited() { self.try_exec(case)? } else { self.try_case(case)? };
        self.known.insert(key, (blame, tries + 1));
        Ok(blame)
    }

    fn try_case(&mut self, case: Case<'_>) -> Result<Blame> {
        let rivals = self.saviours(case, case.rivals(case.cause).next_back(), |_| true)?;
        // A wait that is cut short changes all that follows, and so may save it by chance.
        let is_past_defect = rivals.is_some() && case.cause.has_retried(case.defect());
        // Without the defect it may get further, and fail for what the run never came to.
        let is_new = |failed: &Failed| case.rivals(case.cause).all(|it| it.way != failed.way);
        let heeds_defect =
            !is_past_defect && self.saviours(case, Some(case.defect()), is_new)?.is_some();
        Ok(match (heeds_defect, rivals) {
            (true, None) if !case.defect().is_in_doubt => Blame::Defect,
            (false, Some(rivals)) if self.were_held_for_defect(case, &rivals)? => Blame::Rival,
            _ => Blame::Unknown,
        })
    }

    /// `server || exec report` is the same program as `test-for-feature || exec old-server`. If the
    /// command is the same without the defect, any other end is due to a mere shift in time.
    fn try_exec(&mut self, case: Case<'_>) -> Result<Blame> {
        if case.cause.has_retried(case.defect()) {
            return Ok(Blame::Rival);
        }
        let Failed { id, at, .. } = **case.defect();
        let control = self.control(case, |plan| plan.forced_successes = vec![(id, at)])?;
        let is_saved =
            control.is_some_and(|it| it.command != case.cause.command && !case.fails_in(&it));
        Ok(if is_saved { Blame::Unknown } else { Blame::Rival })
    }

    /// Makes `first` succeed, and then one rival after another, until the wrapper no longer fails.
    /// Gives them all if it comes to that.
    fn saviours(
        &mut self,
        case: Case<'_>,
        first: Option<&Rc<Failed>>,
        may_force: impl Fn(&Failed) -> bool,
    ) -> Result<Option<Vec<Rc<Failed>>>> {
        let (mut forced, mut next) = (Vec::new(), first.cloned());
        while let Some(failed) = next.filter(|_| forced.len() < MAX_SUSPECTS) {
            forced.push(failed);
            let control = self.control(case, |plan| {
                plan.forced_successes = forced.iter().map(|it| (it.id, it.at)).collect();
            })?;
            let Some(control) = control.filter(|it| case.fails_in(it)) else {
                return Ok(Some(forced));
            };
            next = case.rivals(&control).rfind(|it| may_force(it)).cloned();
        }
        Ok(None)
    }

    /// A test for a feature is over before the next command begins. A command that runs beside the
    /// defect, as a server's client or the rest of a pipeline does, may have failed for want of it.
    fn were_held_for_defect(&mut self, case: Case<'_>, rivals: &[Rc<Failed>]) -> Result<bool> {
        let Failed { id, at, .. } = **case.defect();
        let control = self.control(case, |plan| plan.withheld_exit = Some((id, at)))?;
        let mut failed = control.iter().flat_map(|control| case.rivals(control));
        Ok(failed.all(|it| rivals.iter().all(|rival| rival.way != it.way)))
    }

    /// What becomes of the wrapper if its host's plan is as `edit` leaves it.
    fn control(&mut self, case: Case<'_>, edit: impl Fn(&mut HostPlan)) -> Result<Option<Cause>> {
        let control = (self.simulate)(&self.world.with_plans(|host, plan| {
            if host == case.host {
                edit(plan);
            }
        }))?;
        let streams = control.streams()?;
        let records = streams.records(case.host, self.world.name(case.host));
        Causes::follow(records, case.id, case.defect().at)
    }
}
