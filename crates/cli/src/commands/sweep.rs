use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use tidelock_hunt::Known;
use tidelock_scenario::Course;
use tidelock_sweep::{
    Bottleneck, Choice, History, MAX_LEASE, MIN_LEASE, Policy, Proposal, Seeds, Settled, State,
    Submitter,
};
use tokio::sync::watch;

use crate::error::{Error, Exit, Result};
use crate::json;
use crate::output::{advise, conclude, is_quiet};
use crate::sweeping::answer::{self, Cancellation, Results, SweepAnswer};
use crate::sweeping::triage::triage;
use crate::sweeping::{
    Junit, KnownFailures, Runs, Session, SessionOptions, VARIABLES, findings, log_warnings,
    unless_refused, until_interrupted,
};

/// Run a scenario with many seeds, store each run, and group the failures by cause
#[derive(clap::Args)]
#[command(after_long_help = format!("{EXAMPLES}\n\n{VARIABLES}"), after_help = EXAMPLES)]
pub struct Sweep {
    /// A YAML file. Leave it out to go on with what the store holds
    #[arg(requires = "seeds")]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    settings: crate::arguments::Settings,
    /// Such as 1..2000, which includes both ends, or 7,41
    #[arg(long, value_name = "FIRST..LAST")]
    seeds: Option<Seeds>,
    #[command(flatten)]
    session: SessionOptions,
    #[command(flatten)]
    junit: Junit,
    #[command(flatten)]
    known: KnownFailures,
    // Finds what calm seeds don't: three planted races in 13, 60 and 21 of 200 seeds, against none
    // in 1,500 calm runs, and an example's seed costs 1.02 to 1.16 times a calm one. Off because
    // its delays fail checks of timing or throughput. Turn it on to look for bugs. See
    // journal/chaos.md.
    /// Have chaos, as if the scenario said `chaos: true`
    #[arg(long, requires = "scenario")]
    chaos: bool,
    /// Stop as soon as a seed fails, in a way that is not --known
    #[arg(long)]
    stop_at_first_failure: bool,
    // Saves room: a sweep of 6,000 full Driftnets kept 30 runs, when one took 405 MB. Off because a
    // screened seed has no trace, and so is not finished. Turn it on if the store can't take every
    // trace. See journal/hunt.md.
    /// Keep no trace of a seed that passes. It is then screened, not finished
    #[arg(long)]
    keep_failing_only: bool,
    // Gives those seeds another chance of a result. Off because such a seed may kill more workers.
    // Turn it on once the cause is mended. See journal/bugs/healthy-set-aside.md.
    /// Try again the seeds that were set aside, or that checkers failed before any had passed
    #[arg(long)]
    retry: bool,
    // Repairs the whole store, beyond `--seeds`. Off because it reads all that is stored. Turn it
    // on after `tidelock verify` has found damage. See journal/bugs/branch-not-repaired.md.
    /// First read all that is stored, repair damaged inputs, and make again every run whose trace is damaged
    #[arg(long)]
    verify: bool,
    /// How long a worker may be silent before its seeds go to others
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = lease)]
    lease: Duration,
    // Frees this machine while the workers go on. Off because the exit status then says nothing of
    // the seeds. Turn it on for a long sweep that you will attach to later. See journal/jobs.md.
    /// Order the seeds from the fleet, and leave
    #[arg(long, requires = "fleet", conflicts_with_all = ["stop_at_first_failure", "junit", "known", "end_with_submitter"])]
    detach: bool,
    /// Call off what detached sweeps have ordered for this store. Its results stay
    #[arg(long, requires = "fleet", conflicts_with_all = ["scenario", "seeds", "detach", "retry", "verify", "junit", "known"])]
    cancel: bool,
    /// Print the result as one JSON object, even if that is an error
    #[arg(long)]
    json: bool,
}

/// A seed takes some 200 bytes of memory, and a stranger's store can ask for millions with one empty file.
const MAX_UNNAMED_SEEDS: usize = 1_000_000;

const TICK: Duration = Duration::from_millis(200);

const EXAMPLES: &str = "\
Stopped at any moment and started again, it goes on where it was. Exits with 1 if a seed failed or
gave two digests, else with 3 if one was stopped, and else with 4 if one is left without a result.

Examples:
  tidelock sweep relay.yaml --seeds 1..2000 --stop-at-first-failure
  tidelock sweep relay.yaml --seeds 1..2000 --store relay --fleet fleet.json";

fn lease(text: &str) -> std::result::Result<Duration, &'static str> {
    let sensible = MIN_LEASE..=MAX_LEASE;
    let time = humantime::parse_duration(text).ok();
    time.filter(|time| sensible.contains(time)).ok_or("write a time from 1s to 1h")
}

impl Sweep {
    pub fn execute(mut self) -> Result<Exit> {
        if let Some(scenario) = &self.scenario {
            self.session.default_store(scenario, "sweep")?;
        }
        self.junit.make_room()?;
        let known = self.known.read(&self.session.address())?;
        let proposal = self.scenario.as_deref().map(|path| self.propose(path)).transpose()?;
        log_warnings();
        until_interrupted(self.sweep(proposal.as_ref(), known))
    }

    fn propose(&self, path: &Path) -> Result<Proposal> {
        let course = Course { chaos: self.chaos, ..Course::default() };
        let scenario = self.known.apply_to(self.settings.load(path)?)?.on_course(course)?;
        scenario.notices().iter().for_each(|notice| advise(format_args!("note: {notice}")));
        let seeds = self.seeds.as_ref().expect("a scenario requires them");
        self.session.propose(scenario, Choice::of_seeds(seeds))
    }

    async fn sweep(&self, proposal: Option<&Proposal>, known: Option<Known>) -> Result<Exit> {
        let session = self.session.open(proposal, self.verify).await?;
        let store = self.session.store();
        if self.cancel {
            let orders = session.sweep.withdraw(|_| true).await?;
            if self.json {
                let state = answer::Progress::Cancelled;
                return json::conclude(
                    Exit::Passed,
                    Cancellation { store, state, withdrawn_orders: orders },
                );
            }
            return conclude(Exit::Passed, format_args!("{orders} orders withdrawn"));
        }
        if self.verify {
            tidelock_sweep::repair(&session.sweep, session.setup()).await?;
        }
        let mut submitter = self.attach(&session).await?;
        let known = known.map(|known| known.applied_to(&session.sweep));
        let excused = known.clone().unwrap_or_default();
        let mut watcher = |history: &History| {
            let stops = self.stop_at_first_failure && excused.is_news(history);
            if stops { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        if self.detach {
            submitter.submit(&mut watcher).await?;
            if self.json {
                let runs: Runs<'_> = &|| Box::new(submitter.histories());
                let triage = &Default::default();
                return json::conclude(
                    Exit::Passed,
                    SweepAnswer::queued(store, Results { runs, triage, known: None }),
                );
            }
            let totals = findings::totals(submitter.histories());
            return conclude(Exit::Passed, format_args!("queued; {totals}"));
        }
        Progress::complete(&mut submitter, watcher).await?;
        let Settled { survey, policy, refusal } = submitter.settle().await?;
        let (survey, policy) = (&survey, &policy);
        let unmet = findings::Unmet::of(survey.values(), refusal.is_some());
        let exit = findings::status_of_all(
            survey.values(),
            policy,
            unmet.is_new_failure(&excused),
            &excused,
        )
        .into();
        let runs: Runs<'_> = &|| Box::new(survey.values());
        let triage = triage(
            &session.sweep,
            runs,
            refusal.is_some(),
            known.as_ref(),
            self.junit.is_wanted() || self.json,
        )
        .await;
        let summary =
            findings::summary(&session.sweep, survey, policy, &unmet, &triage.comparison());
        let problems = Vec::from_iter(refusal.iter().map(ToString::to_string));
        self.junit.write(&session.sweep, runs, policy, &problems, &triage)?;
        let exit = unless_refused(exit, refusal);
        if self.json {
            let results = Results { runs, triage: &triage, known: known.as_ref() };
            return json::conclude(
                exit,
                SweepAnswer::ended(store, results, exit, &unmet, &problems),
            );
        }
        conclude(exit, summary)
    }

    fn policy(&self) -> Policy {
        let usual = self.session.policy();
        let keeps_passing = usual.keeps_passing && !self.keep_failing_only;
        Policy { keeps_passing, lease: self.lease, ..usual }
    }

    async fn attach(&self, session: &Session<'_>) -> Result<Submitter> {
        let (sweep, workers) = (&session.sweep, session.workers().await?);
        let local_runner = session.runner().await?;
        let seeds = match &self.seeds {
            Some(seeds) => seeds,
            None => &sweep.requested().await?,
        };
        if seeds.is_empty() {
            let help = "give --seeds; or, if a hunt made this store, go on with `tidelock hunt`";
            let problem = format_args!("no seeds have been asked of {}", self.session.store());
            return Err(Error::new(Exit::BadInput, problem).help(help));
        }
        if self.seeds.is_none() && seeds.len() > MAX_UNNAMED_SEEDS {
            let problem = format_args!("{} asks for {} seeds", self.session.store(), seeds.len());
            let help = format_args!("if you want so many, give --seeds {seeds:.20}");
            return Err(Error::new(Exit::BadInput, problem).help(help));
        }
        let mut submitter =
            Submitter::attach(sweep, workers, local_runner, seeds, self.policy(), self.verify)
                .await?;
        if self.retry {
            submitter.retry_set_aside().await?;
        }
        if submitter.histories().any(|history| !matches!(history.state(), State::Pending)) {
            advise(format_args!("resuming: {}", findings::totals(submitter.histories())));
        }
        Ok(submitter)
    }
}

/// Moves the bar by what is stored. A seed is shown later, if it awaits a second run or the submitter is busy with another.
async fn advance(bar: ProgressBar, count_done: impl Fn() -> usize) -> Infallible {
    loop {
        let began = Instant::now();
        bar.set_position(count_done() as u64);
        // Each count goes through all seeds.
        tokio::time::sleep(TICK.max(50 * began.elapsed())).await;
    }
}

/// Names the bottleneck beside the bar, or in a line now and then, even while no seed is finished.
async fn report(bar: ProgressBar, bottleneck: watch::Receiver<Option<Bottleneck>>) -> Infallible {
    const LINE_PERIOD_S: u64 = 5;
    let mut until_line_s = crate::attendant::QUIET_TIME.as_secs();
    loop {
        for _ in 0..std::mem::replace(&mut until_line_s, LINE_PERIOD_S) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            bar.set_prefix(
                bottleneck.borrow().map_or(String::new(), |it| format!("; bottleneck: {it}")),
            );
        }
        if bar.is_hidden() {
            let (done, all) = (bar.position(), bar.length().unwrap_or_default());
            advise(format_args!("{done} of {all} seeds{}{}", bar.message(), bar.prefix()));
        }
    }
}

/// A bar on a terminal. Each new cause is told at once.
pub(super) struct Progress {
    bar: ProgressBar,
    failures: usize,
    causes: BTreeSet<String>,
}

impl Progress {
    /// Has the `submitter` make its runs, and shows how far it is. The `watcher` may stop it.
    pub(super) async fn complete(
        submitter: &mut Submitter,
        mut watcher: impl FnMut(&History) -> ControlFlow<()>,
    ) -> Result<()> {
        let mut progress = Self::new(submitter.asked_runs());
        let reporting = report(progress.bar.clone(), submitter.bottleneck());
        let advancing = advance(progress.bar.clone(), submitter.count_of_done());
        let watcher = &mut |history: &History| {
            progress.show(history);
            watcher(history)
        };
        tokio::select! {
            done = submitter.complete(watcher) => Ok(done?),
            never = reporting => match never {},
            never = advancing => match never {},
        }
    }

    fn new(seeds: usize) -> Self {
        let style = ProgressStyle::with_template(
            "{wide_bar} {pos} of {len} seeds{msg}, {eta} left{prefix}",
        );
        let target =
            if is_quiet() { ProgressDrawTarget::hidden() } else { ProgressDrawTarget::stderr() };
        let bar = ProgressBar::with_draw_target(Some(seeds as u64), target)
            .with_style(style.expect("the template is valid"));
        bar.enable_steady_tick(TICK);
        let bar = bar.with_finish(indicatif::ProgressFinish::AndClear);
        Self { bar, failures: 0, causes: BTreeSet::new() }
    }

    fn show(&mut self, history: &History) {
        let (bar, state) = (&self.bar, history.state());
        for cause in
            findings::causes(&state).into_iter().filter(|it| self.causes.insert(it.clone()))
        {
            let status = findings::status(&state);
            bar.suspend(|| advise(format_args!("seed {} {status}: {cause}", history.name)));
        }
        if history.has_failed() {
            self.failures += 1;
            bar.set_message(format!(", {} failed", self.failures));
        }
    }
}
