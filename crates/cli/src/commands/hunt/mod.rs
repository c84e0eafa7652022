mod before;
mod shrink_new;

use std::cell::RefCell;
use std::convert::Infallible;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use regex::Regex;
use tidelock_hunt::{FreshSeeds, Goal, Known, Like, Rate, Search, Strategy, Tally, budget};
use tidelock_report::triage::Triage;
use tidelock_scenario::{Course, Scenario, stops_at_first_failure};
use tidelock_sweep::{History, Policy, Proposal, Settled, Submitter, Sweep};

use self::before::Trials;
use self::shrink_new::Shrinker;
use crate::error::{Exit, Result};
use crate::json;
use crate::output::{advise, conclude};
use crate::sweeping::answer::{Results, SweepAnswer};
use crate::sweeping::triage::triage;
use crate::sweeping::{
    Junit, KnownFailures, SessionOptions, VARIABLES, log_warnings, unless_refused,
    until_interrupted,
};

const USED_UP: &str = "note: the core time is used up, so the runs that were under way are dropped";
const KEEPS_GENERATORS: &str = "note: a branch has new chaos, and new random numbers from the kernel and the Antithesis SDK. \
    A generator that a program has seeded earlier goes on as it did";
const STATUS_PERIOD: Duration = Duration::from_secs(5);
/// This many failures give a rate to within about a half.
const FAILURES_FOR_A_RATE: u64 = 20;

/// Search for a failure, with chaos; or check a fix
#[derive(clap::Args)]
#[command(after_long_help = format!("{EXAMPLES}\n\n{VARIABLES}"), after_help = EXAMPLES)]
pub struct Hunt {
    /// A YAML file
    scenario: PathBuf,
    #[command(flatten)]
    settings: crate::arguments::Settings,
    #[command(flatten)]
    session: SessionOptions,
    #[command(flatten)]
    junit: Junit,
    #[command(flatten)]
    known: KnownFailures,
    /// The processor time that all runs may take together, those in the store included
    #[arg(long, value_name = "TIME", default_value = "10min", value_parser = humantime::parse_duration)]
    core_time: Duration,
    /// The most runs to make, those in the store included
    #[arg(long, value_name = "N")]
    runs: Option<NonZeroU64>,
    /// Look only for failures whose signature matches. Others are listed, and the hunt goes on
    #[arg(long, value_name = "REGEX")]
    until: Option<Regex>,
    /// Use up the core time, whatever is found
    #[arg(long)]
    keep_going: bool,
    // On a planted bug of five steps it took 88 to 100 runs a find, and fresh seeds 271 to 274. Off
    // because on the held-out bugs it cost 1.06 times as much, and later 0.88 to 0.97 on the whole
    // corpus, against an aim of a third. Turn it on if a failure takes several steps that show in
    // the output. See journal/search.md.
    /// Also branch from rare lines and assertions, which pays if a failure takes several steps that show
    #[arg(long, conflicts_with = "like")]
    branches: bool,
    // Tells a fix from a narrower window: 20 of 53 runs failed before, 4 of 200 with a false fix,
    // and none of 200 with the true one. Off because it needs a failing run. Turn it on after a
    // fix. See journal/search.md.
    /// Check a fix: try this failing run's kind of chaos on the programs as they are now
    #[arg(long, value_name = "RUN")]
    like: Option<PathBuf>,
    /// Spend this share of the core time, such as 20%, on shrinking each new failure. `report` shows the results
    #[arg(long, value_name = "PERCENT", conflicts_with = "like", value_parser = share)]
    shrink: Option<f64>,
    /// Of the search. Its fresh seeds are those after N million
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// Print the result as one JSON object, even if that is an error
    #[arg(long)]
    json: bool,
}

const EXAMPLES: &str = "\
It stops at the first failure, and exits with 1. Stopped at any moment and started again, it goes on
where it was.

Examples:
  tidelock hunt db.yaml --core-time 1h
  tidelock hunt db.yaml --store night.store --core-time 8h --keep-going --known known.yaml
  tidelock hunt db.yaml --like db-41.run --store fixed.store";

fn share(text: &str) -> std::result::Result<f64, &'static str> {
    let percent = text.strip_suffix('%').and_then(|number| number.parse::<f64>().ok());
    let percent = percent.filter(|&percent| 0.0 < percent && percent < 100.0);
    percent.map(|percent| percent / 100.0).ok_or("write a share between 0% and 100%, such as 20%")
}

/// What a hunt leaves when it has made its last run.
struct Ended {
    exit: Exit,
    tally: Tally,
    triage: Triage,
    sweep: Sweep,
    runs: Vec<Arc<History>>,
    /// Those of the store as a whole.
    problems: Vec<String>,
}

#[derive(serde::Serialize)]
struct Answer<'a> {
    #[serde(flatten)]
    sweep: SweepAnswer<'a>,
    /// How many runs had a failure that was looked for.
    found: u64,
    /// What has been spent of `--core-time`.
    cpu_total_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    fix: Option<Fix>,
}

/// What `--like` has shown.
#[derive(serde::Serialize)]
struct Fix {
    /// The failure is gone, or at least rarer.
    fixed: bool,
    before: Option<Rate>,
    now: Rate,
    /// It is `None` if some of the store's runs were left out.
    text: Option<String>,
}

impl Hunt {
    pub fn execute(mut self) -> Result<Exit> {
        // Mended programs can't join the store of the hunt that found their bug.
        self.session
            .default_store(&self.scenario, if self.like.is_some() { "like" } else { "hunt" })?;
        self.junit.make_room()?;
        let known = self.known.read(&self.session.address())?.unwrap_or_default();
        let scenario = self.known.apply_to(self.settings.load(&self.scenario)?)?;
        scenario.notices().iter().for_each(|notice| advise(format_args!("note: {notice}")));
        log_warnings();
        match &self.like {
            Some(run) => self.check_fix(scenario, run, known),
            None => self.search(scenario, known),
        }
    }

    fn search(&self, scenario: Scenario, known: Known) -> Result<Exit> {
        let scenario = scenario.on_course(Course { chaos: true, ..Course::default() })?;
        let goal = self.goal(self.until.clone(), 1, known);
        let search = Search::new(self.seed, goal.runs, scenario.end_of_branching(), self.branches);
        if self.branches {
            advise(KEEPS_GENERATORS);
        }
        let path = scenario.absolute_path();
        let to_shrink = self
            .shrink
            .map(|_| Scenario::parse(scenario.text(), &path, scenario.side_files()))
            .transpose()?;
        let untried = tidelock_scenario::Untried::of(&scenario);
        let proposal = self.session.propose(scenario, search.choice())?;
        let mut ended = until_interrupted(self.hunt(&proposal, goal, Box::new(search)))?;
        if let Some(scenario) = &to_shrink {
            let (address, jobs) = (self.session.address(), self.session.worker.jobs());
            Shrinker { scenario, address, jobs }
                .shrink_new(&mut ended.triage, self.time_for_shrinking())?;
        }
        self.write_junit(&ended)?;
        if self.json {
            return self.answer(&ended, None);
        }
        let Ended { exit, tally, triage, .. } = ended;
        let others = tally.has_found_only_others().then_some("\nbut runs failed in other ways");
        conclude(
            exit,
            tally.summary(
                &(tally.untried(&untried) + &triage.shrunk_faults() + &triage.comparison()),
            ) + others.unwrap_or_default(),
        )
    }

    fn check_fix(&self, mut scenario: Scenario, run: &Path, mut known: Known) -> Result<Exit> {
        let (recipe, signatures) = before::read(run, &mut known)?;
        // The run may be from a hunt with `--known`.
        if !stops_at_first_failure(recipe.scenario.text()) {
            let outlasting = self.settings.load(&self.scenario)?.outlasting_failures()?;
            if recipe.scenario.is_same_test_as(&outlasting) {
                scenario = outlasting;
            }
        }
        // A shrunk run has its strikes as faults, so how often it fails says nothing of this scenario.
        let is_same_test = recipe.scenario.is_same_test_as(&scenario);
        if !is_same_test {
            advise(
                "note: the run's scenario has other hosts, faults or settings, so no rates are compared",
            );
            advise("help: give --like a run of this scenario, such as the one that was shrunk");
        } else if recipe.scenario.text() != scenario.text() {
            advise(
                "note: the scenario's text differs from the run's, which may itself change the rate",
            );
        }
        let chaos = !is_same_test || recipe.scenario.begins_with_chaos();
        let scenario = scenario.on_course(Course { chaos, ..Course::default() })?;
        let goal = self.goal(self.until.clone().or(Some(signatures)), FAILURES_FOR_A_RATE, known);
        let like = Box::new(Like::new(FreshSeeds::new(self.seed, goal.runs), &recipe, chaos));
        let proposal = self.session.propose(scenario, like.choice())?;
        let (seed, jobs, checkers) =
            (self.seed, self.session.worker.jobs(), self.session.worker.checkers);
        let old_programs = Trials { run, seed, goal: &goal, jobs, checkers };
        let shares_start = proposal.fork().is_some();
        let before = if is_same_test && !shares_start { old_programs.measure()? } else { None };

        let ended = until_interrupted(self.hunt(&proposal, goal, like))?;
        self.write_junit(&ended)?;
        if self.json {
            let comparison = ended.tally.compared_with(before.as_ref(), ended.exit == Exit::Passed);
            let (before, now, text) = (comparison.before, comparison.now, comparison.to_string());
            let is_whole = !ended.tally.is_partial;
            let fix = Fix {
                fixed: is_whole && comparison.shows_fix(),
                before,
                now,
                text: is_whole.then_some(text),
            };
            return self.answer(&ended, Some(fix));
        }
        let Ended { exit, tally, triage, .. } = ended;
        let mut text = match tally.is_partial {
            true => format!(
                "{}\nnot shown: the runs that are left out may be failures",
                tally.summary(&triage.comparison())
            ),
            false => format!(
                "{}\n{}",
                tally.summary(&triage.comparison()),
                tally.compared_with(before.as_ref(), exit == Exit::Passed)
            ),
        };
        // A rebuilt program may show the same bug under another signature.
        if tally.has_found_only_others() {
            text += "\nbut runs failed in other ways, which may be the same bug";
        }
        conclude(exit, text)
    }

    fn answer(&self, ended: &Ended, fix: Option<Fix>) -> Result<Exit> {
        let Ended { exit, tally, triage, runs, problems, .. } = ended;
        let known = self.known.is_given().then_some(&tally.goal.known);
        let results = Results { runs: &|| Box::new(runs.iter().cloned()), triage, known };
        let sweep =
            SweepAnswer::ended(self.session.store(), results, *exit, tally.unmet(), problems);
        json::conclude(
            *exit,
            Answer { sweep, found: tally.found(), cpu_total_s: tally.spent().as_secs_f64(), fix },
        )
    }

    fn time_for_shrinking(&self) -> Duration {
        self.shrink.map_or(Duration::ZERO, |share| self.core_time.mul_f64(share))
    }

    fn write_junit(&self, Ended { sweep, runs, problems, triage, .. }: &Ended) -> Result<()> {
        self.junit.write(
            sweep,
            &|| Box::new(runs.iter().cloned()),
            &self.policy(),
            problems,
            triage,
        )
    }

    fn policy(&self) -> Policy {
        Policy { notes_moments: true, ..self.session.policy() }
    }

    fn goal(&self, signatures: Option<Regex>, failures: u64, known: Known) -> Goal {
        Goal {
            core_time: self.core_time - self.time_for_shrinking(),
            runs: self.runs.map_or(u64::MAX, u64::from),
            signatures,
            known,
            failures: if self.keep_going { u64::MAX } else { failures },
        }
    }

    async fn hunt(&self, proposal: &Proposal, goal: Goal, how: Box<dyn Strategy>) -> Result<Ended> {
        let session = self.session.open(Some(proposal), false).await?;
        let (sweep, workers) = (&session.sweep, session.workers().await?);
        let tally = RefCell::new(Tally::new(goal, self.policy(), how, sweep.clone(), advise));
        let local_runner = session.runner().await?;
        let mut submitter =
            Submitter::guided(sweep, workers, local_runner, self.policy(), &tally).await?;
        if tally.borrow().runs() > 0 {
            advise(format_args!("resuming: {}", tally.borrow().status()));
        }
        let meter = tally.borrow_mut().begin(sweep.store.fleet().is_some());
        let overspending =
            budget::run_out_on_fleet(submitter.slow_cpu(), || tally.borrow().allowance());
        let exploring = submitter.explore(&tally, self.session.worker.jobs());
        tokio::select! {
            done = exploring => done?,
            () = meter.run_out() => advise(USED_UP),
            () = overspending => {
                advise(USED_UP);
                submitter.withdraw(true).await;
            }
            never = report(&tally) => match never {},
        }
        let Settled { survey, refusal, .. } = submitter.settle().await?;
        let mut tally = tally.into_inner();
        tally.is_partial = refusal.is_some();
        let (runs, problems) =
            (tally.runs_in(&survey), Vec::from_iter(refusal.iter().map(ToString::to_string)));
        let known = self.known.is_given().then_some(&tally.goal.known);
        let is_detailed = self.junit.is_wanted() || self.shrink.is_some() || self.json;
        let all = &|| Box::new(runs.iter().cloned()) as _;
        let triage = triage(sweep, all, tally.is_partial, known, is_detailed).await;
        let exit = unless_refused(tally.conclude(&runs).into(), refusal);
        Ok(Ended { exit, tally, triage, sweep: sweep.clone(), runs, problems })
    }
}

async fn report(tally: &RefCell<Tally>) -> Infallible {
    loop {
        tokio::time::sleep(STATUS_PERIOD).await;
        advise(tally.borrow().status());
    }
}
