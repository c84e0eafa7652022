//! The steps of a run: resolve, simulate, judge and publish.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde_json::json;
use tidelock_engine::{Echo, Summary};
use tidelock_inputs::{Calls, Fact, Inputs, Listing, Source, first_closed_folder};
use tidelock_protocol::Instant;
use tidelock_protocol::world::World;
use tidelock_scenario::{Mount, Requirement, Resolved, Scenario};
use tidelock_trace::{Draft, HostSummary, Manifest, Publication, Settings, Verdict};

use crate::checks::Evidence;
use crate::checks::catalog;
use crate::checks::unread::make_whole;
use crate::controls::Control;
use crate::costs::{Stopwatch, costs_of, stats_of};
use crate::memo_file::MemoFile;
use crate::packing::Packer;
use crate::plan::Plan;
use crate::simulator::{Onlooker, Simulated, Simulator};
use crate::snapshots::Planner;
use crate::{
    Interruption, Options, Original, Profile, Result, Snapshots, WarmState, check_processor,
    checks, excerpt, files, interruption, metering, moments, recipe, strikes, verdict, version,
};

/// A scenario that is ready to run: every draw is made, and every program found.
pub struct Attempt<'a> {
    pub(crate) scenario: &'a Scenario,
    pub(crate) resolved: Resolved,
    pub(crate) source: Source,
    /// What was looked at to prepare files, to find the programs, and to read the catalogs.
    looked_at: Listing,
    catalogs: catalog::Catalogs,
    echo: Option<&'a Echo<'a>>,
    follows_output: bool,
    on_guests_gone: Option<&'a dyn Fn()>,
    snapshots: Option<Snapshots>,
    interruption: Option<Interruption<'a>>,
    original: Option<&'a Original>,
    onlooker: Option<&'a dyn Onlooker>,
    pub(crate) part: excerpt::Part<'a>,
}

pub struct Finished {
    pub manifest: Manifest,
    pub hosts: Vec<HostSummary>,
    pub wall: Duration,
    pub profile: Option<Profile>,
    /// Why it had to begin again, each time.
    pub restarts: Vec<String>,
    /// The time of the snapshot at which it began, and those of the ones that it saved.
    pub restored_at: Option<Instant>,
    pub saved_at: Vec<Instant>,
    /// Why it saved no more, if something went wrong.
    pub snapshot_failure: Option<String>,
}

impl<'a> Attempt<'a> {
    pub fn new(scenario: &'a Scenario, seed: u64, source: Source) -> Result<Self> {
        for check in scenario.checks().iter().filter(|_| scenario.are_checkers_allowed()) {
            if let Requirement::Checker(checker) = &check.requirement {
                checks::checker::look_for(checker, scenario)?;
            }
        }
        let (mut source, mut looked_at, mut files) = (source, Listing::default(), None);
        if let Some(preparation) = scenario.preparation(seed)? {
            let (prepared, inputs) = crate::prepare::files_of(&preparation, &source)?;
            (files, looked_at) = (Some(prepared.files.clone()), inputs);
            source = source.with_prepared(prepared);
        }
        let mut failure = None;
        let mut look = |path: &str| {
            files::look(&source, &mut looked_at, Path::new(path)).unwrap_or_else(|error| {
                failure.get_or_insert(error);
                tidelock_scenario::Found::Nothing
            })
        };
        let resolved = match files {
            Some(files) => scenario.resolve_with(seed, files, &mut look),
            None => scenario.resolve(seed, &mut look),
        };
        if let Some(error) = failure {
            return Err(error.into());
        }
        let resolved = resolved?;
        let catalogs = catalog::read_all(scenario, resolved.world(), (&source, &mut looked_at))?;
        Ok(Self {
            scenario,
            resolved,
            source,
            looked_at: looked_at.without_prepared(),
            catalogs,
            echo: None,
            follows_output: false,
            on_guests_gone: None,
            snapshots: None,
            interruption: None,
            original: None,
            onlooker: None,
            part: excerpt::Part::default(),
        })
    }

    /// Gives `echo` all output as it is written if it `follows`, and otherwise the hosts' last output if
    /// the attempt ends with no result.
    pub fn with_echo(self, echo: &'a Echo<'a>, follows: bool) -> Self {
        Self { echo: Some(echo), follows_output: follows, ..self }
    }

    /// Has `tell` called when only storing and judging the run are left, unless that may take a control.
    pub fn on_guests_gone(self, tell: &'a dyn Fn()) -> Self {
        Self { on_guests_gone: Some(tell), ..self }
    }

    /// Has the run begin at the latest snapshot whose past is its own, and save those that come later.
    pub fn with_snapshots(self, snapshots: Snapshots) -> Self {
        Self { snapshots: Some(snapshots), ..self }
    }

    /// Has an interrupted run leave what it has simulated. It still ends with an error.
    pub fn kept_after(self, interruption: Interruption<'a>) -> Self {
        Self { interruption: Some(interruption), ..self }
    }

    pub fn with_onlooker(self, onlooker: &'a dyn Onlooker) -> Self {
        Self { onlooker: Some(onlooker), ..self }
    }

    /// Spares the run the searches that its `original` has made.
    pub fn replaying(self, original: &'a Original) -> Self {
        Self { original: Some(original), ..self }
    }

    pub fn resolved(&self) -> &Resolved {
        &self.resolved
    }

    /// What was looked at to find the programs.
    pub fn looked_at(&self) -> &Listing {
        &self.looked_at
    }

    /// Leaves a whole run at `out`, or nothing. `watch` is told the virtual time now and then,
    /// and may interrupt.
    pub fn run(
        self,
        out: &Path,
        options: Options,
        watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
    ) -> Result<Finished> {
        self.run_warm(&mut WarmState::default(), out, options, watch)
    }

    /// The same, for one of many runs in a process.
    pub fn run_warm(
        self,
        warm_state: &mut WarmState,
        out: &Path,
        options: Options,
        watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
    ) -> Result<Finished> {
        check_processor()?;
        let stopwatch = Stopwatch::start();
        let inputs = warm_state.inputs(self.source.clone(), Calls::Direct)?;
        let watch = self.shared(watch);
        let simulator = self.simulator(warm_state, &inputs, out, options, &watch);
        let mut run = Run { attempt: &self, options, simulator, stopwatch, is_made_whole: false };

        let simulated = run.simulate()?;
        let verdict = run.judge_unless_interrupted(&simulated)?;
        run.publish(simulated, verdict)
    }

    /// Runs only until the last of its [snapshots](Self::with_snapshots) is saved, and leaves nothing at `out`.
    pub fn run_start(
        self,
        warm_state: &mut WarmState,
        out: &Path,
        options: Options,
        watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
    ) -> Result<()> {
        check_processor()?;
        let inputs = &warm_state.inputs(self.source.clone(), Calls::Direct)?;
        let watch = &self.shared(watch);
        self.simulator(warm_state, inputs, out, options, watch).run_start(&self.resolved.table)
    }

    /// Returns `watch` in a form that the simulator and the checks can both call.
    fn shared(
        &self,
        watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
    ) -> impl Fn(Instant) -> ControlFlow<()> {
        let watch = RefCell::new(watch);
        // One flag must decide both that the run is cut short and that it is no result.
        move |at| match (watch.borrow_mut()(at), self.interruption) {
            (flow, None) => flow,
            (_, Some(kept)) if kept.has_come.load(Relaxed) => ControlFlow::Break(()),
            (_, Some(_)) => ControlFlow::Continue(()),
        }
    }

    fn simulator<'b>(
        &'b self,
        warm_state: &'b mut WarmState,
        inputs: &'b Inputs,
        out: &'b Path,
        options: Options,
        watch: &'b dyn Fn(Instant) -> ControlFlow<()>,
    ) -> Simulator<'b> {
        let hosts = self.resolved.world().host_count();
        let mut for_engine = options.for_engine(self.scenario, hosts);
        let recall = || Packer::recall(self.scenario, &self.looked_at, hosts, options);
        let mut packer = (options.pack_mode.is_packed() || for_engine.weighs_packing).then(recall);
        // A disturbed run is a test, of the searches and of confirmation too.
        let original = self.original.filter(|_| !options.is_disturbed);
        if let (Some(packer), Some(original)) = (&mut packer, original) {
            packer.expect_digest_of(original);
        }
        // Packed hosts are confirmed from time zero, which would undo what a snapshot gains.
        if self.snapshots.is_some() {
            packer.take_if(|packer| !packer.is_needed());
            for_engine.weighs_packing = false;
        }
        if !options.is_disturbed {
            let subject = (self.scenario.text(), &self.looked_at);
            warm_state.hints.recall(MemoFile::about("metering", subject));
        }
        Simulator {
            out,
            inputs,
            options: tidelock_engine::Options {
                follows_output: self.follows_output,
                keeps_interrupted: self.interruption.is_some(),
                ..for_engine
            },
            plan: Plan {
                packer,
                snapshots: Planner::new(self.snapshots.clone(), for_engine, self.resolved.world()),
                findings: original.map(|original| &original.manifest().settings),
                ..Plan::plain(&mut warm_state.hints, for_engine)
            },
            on_guests_gone: self.on_guests_gone,
            part: self.part,
            pool: &mut warm_state.pool,
            watch,
            onlooker: self.onlooker,
            restarts: Vec::new(),
        }
    }
}

/// An attempt that is under way.
struct Run<'a> {
    attempt: &'a Attempt<'a>,
    options: Options,
    simulator: Simulator<'a>,
    stopwatch: Stopwatch,
    /// Whether `hosts/` was given old bytes that no guest had read.
    is_made_whole: bool,
}

impl Run<'_> {
    fn simulate(&mut self) -> Result<Simulated> {
        let Attempt { resolved, part, echo, .. } = self.attempt;
        let table_of_part = part.table(resolved.world());
        let table = table_of_part.as_ref().unwrap_or(&resolved.table);
        let mut simulated =
            self.simulator.run(table, self.options.detail_for(self.attempt.scenario), *echo)?;
        self.is_made_whole = self.options.stores_whole_files
            && make_whole(&mut simulated.draft, resolved.world(), self.simulator.inputs)?;
        Ok(simulated)
    }

    /// An interruption that comes before the verdict has the draft kept, as no result.
    fn judge_unless_interrupted(&mut self, simulated: &Simulated) -> Result<Verdict> {
        let Some(interruption) = self.attempt.interruption else { return self.judge(simulated) };
        let (scenario, inputs) = (self.attempt.scenario, self.simulator.inputs);
        let (ended, payloads) = (simulated.summary.end, self.options.keeps_payloads);
        let stopwatch = self.stopwatch;
        let keep = || {
            let stats = stats_of(ended, stopwatch.wall());
            let known = Publication { ended, payloads, stats, ..Publication::default() };
            interruption::publish(&simulated.draft, scenario, inputs, known)
        };
        interruption.during(|| self.judge(simulated), keep)
    }

    fn judge(&mut self, Simulated { draft, summary, .. }: &Simulated) -> Result<Verdict> {
        let Attempt { scenario, resolved, source, catalogs, .. } = self.attempt;
        let Simulator { inputs, watch, .. } = self.simulator;
        let (watch, patterns) = (&mut || watch(summary.end), Default::default());
        let evidence =
            &mut Evidence { scenario, resolved, draft, inputs, source, catalogs, patterns, watch };
        let control = &mut |control: Control<'_>| self.simulator.control(control);
        let write_out = || strikes::written_out(scenario, resolved, draft, source);
        verdict::judge(evidence, &write_out, control, self.options)
    }

    fn publish(self, simulated: Simulated, verdict: Verdict) -> Result<Finished> {
        let Self { attempt, options, simulator, stopwatch, is_made_whole } = self;
        let (Simulated { draft, summary, profile }, world) = (simulated, attempt.resolved.world());
        if let Some(since) = options.moments_since {
            moments::attach(&draft, world, since)?;
        }
        let mut listing = simulator.inputs.listing().without_prepared();
        listing.merge(&attempt.looked_at)?;
        let settings = Settings {
            counted: metering::onsets_among(&draft.hosts),
            watched: metering::watched_among(&draft.hosts),
            whole_files: is_made_whole,
            ..recipe::attach(attempt.scenario, &draft)?
        };
        if (simulator.watch)(summary.end).is_break() && attempt.interruption.is_none() {
            return Err(tidelock_engine::Error::Interrupted.into());
        }
        let mut stats = stats_of(summary.end, stopwatch.wall());
        stats.extend(costs_of(&summary, stopwatch.cpu(), &simulator));
        let (hosts, mut caveats) = (draft.hosts.clone(), caveats_of(world, &draft, &summary));
        caveats.extend(closed_folder_among(&listing, attempt.scenario));
        let manifest = draft.publish(Publication {
            version: version().into(),
            verdict,
            caveats,
            ended: summary.end,
            payloads: options.keeps_payloads,
            settings,
            inputs: json!(listing),
            stats,
            durability: options.durability,
        })?;
        Ok(Finished {
            manifest,
            hosts,
            wall: stopwatch.wall(),
            profile,
            restarts: simulator.restarts,
            restored_at: summary.snapshots.restored_at,
            saved_at: summary.snapshots.saved_at,
            snapshot_failure: summary.snapshots.failure,
        })
    }
}

/// Returns a warning if guests have listed a folder of the scenario's that holds one which this user may not enter.
fn closed_folder_among(listing: &Listing, scenario: &Scenario) -> Option<String> {
    let mut listed = listing.iter().filter(|(.., fact)| matches!(fact, Fact::Entries(_)));
    listed.find_map(|(_, guest, _)| {
        let real_place =
            |mount: &Mount| Some(mount.real.join(guest.as_path().strip_prefix(&mount.guest).ok()?));
        let name = first_closed_folder(&scenario.places().mounts.iter().find_map(real_place)?)?;
        let folder = guest.as_path().join(name.as_path());
        Some(format!("you may not enter {folder:?}, so guests see it even if it is a run"))
    })
}

fn caveats_of(world: World<'_>, draft: &Draft, summary: &Summary) -> Vec<String> {
    let mut caveats = Vec::from_iter(summary.caveats.iter().map(|caveat| caveat.text().into()));
    caveats.extend(world.hosts().zip(&draft.left_out).find_map(|(host, left_out)| {
        let (name, path) = (world.name(host), checks::excerpt(left_out.example()?));
        Some(format!("hosts/{name} can't hold {path:?}, or not all of it; only the trace has that"))
    }));
    caveats.extend(world.hosts().zip(&draft.left_out).find_map(|(host, left_out)| {
        let (name, path) = (world.name(host), checks::excerpt(left_out.unread.keys().next()?));
        Some(format!(
            "hosts/{name} has zeros for the old bytes of {path:?}, as for all that no program has read"
        ))
    }));
    caveats
}
