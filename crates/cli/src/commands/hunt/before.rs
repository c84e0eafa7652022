//! For `--like`: how often the old programs fail with the run's kind of chaos. One failing run says
//! nothing of that, so it is measured, if those programs can still be had.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use regex::Regex;
use tidelock_hunt::{Baseline, FreshSeeds, Goal, Known, Like, OldTrial, Strategy};
use tidelock_runner::{Attempt, Bundled, Options, Original, Recipe, cost_of, first_strikes};
use tidelock_scenario::Course;
use tidelock_sweep::RunName;
use tidelock_trace::{Durability, Manifest, Outcome};

use crate::checkers::Checkers;
use crate::error::{Error, Exit, Result};
use crate::output::advise;
use crate::{attempt, original, provenance};

/// The old programs get this share of the core time, on top of it.
const SHARE: u32 = 3;
/// A worker for fewer hosts than this would mostly wait.
const HOSTS_PER_WORKER: usize = 64;

/// How the failing run was made, and a pattern for the failures that are to be fixed, which are no longer `known`.
/// This needs none of its programs.
pub fn read(run: &Path, known: &mut Known) -> Result<(Recipe, Regex)> {
    let (recipe, manifest) = if run.is_file() {
        Bundled::open(run).map(|bundle| (bundle.recipe, bundle.manifest))?
    } else {
        let manifest = Manifest::read_even_if_digest_only(run)?;
        (Recipe::in_folder(run, &manifest)?, manifest)
    };
    let sought = known.seek(&manifest.verdict.signatures());
    let signatures = Vec::from_iter(sought.iter().map(|signature| regex::escape(signature)));
    if signatures.is_empty() {
        let problem = format_args!("{} did not fail", run.display());
        return Err(
            Error::new(Exit::BadInput, problem).help("give --like a run that shows the bug")
        );
    }
    if manifest.format != tidelock_trace::FORMAT {
        advise(
            "note: an earlier release made this run, so its signatures may match no failure now",
        );
        advise(format_args!("help: {}", original::JUDGE_AGAIN));
    }
    let pattern = Regex::new(&format!("^(?:{})$", signatures.join("|")));
    Ok((recipe, pattern.map_err(|error| Error::new(Exit::BadInput, error))?))
}

pub struct Trials<'a> {
    pub run: &'a Path,
    pub seed: u64,
    pub goal: &'a Goal,
    pub jobs: usize,
    pub checkers: Checkers,
}

impl Trials<'_> {
    /// The runs are not kept.
    pub fn measure(&self) -> Result<Option<Baseline>> {
        const ACTIVITY: &str = "measuring how often the old programs fail";
        let Ok(original) = original::open_for_other_seeds(self.run) else {
            advise("note: the run's programs are gone, so their rate of failure can't be measured");
            advise("help: give --like a run that was fetched from a store, or a bundle");
            return Ok(None);
        };
        let is_own = provenance::was_made_by_user(original.manifest(), &original.recipe);
        let checkers = Checkers { allow_checkers: self.checkers.allow_checkers || is_own };
        checkers.admit(original.recipe.scenario.text())?;
        let Original { recipe, source, .. } = original;
        let seeds = FreshSeeds::new(self.seed, self.goal.runs);
        let mut like = Like::new(seeds, &recipe, recipe.scenario.begins_with_chaos());
        let (chaos, mut scenario) = (recipe.scenario.course().chaos, recipe.scenario);
        checkers.apply_to(&mut scenario);

        advise(ACTIVITY);
        let heeding = crate::attendant::heed();
        heeding.show(ACTIVITY.into());
        let is_interrupted = attempt::interruption()?;
        let watch = &mut |_| match is_interrupted.load(Ordering::Relaxed) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        };
        let (mut trials, mut failures, mut spent, goal) =
            (Vec::new(), 0, Duration::ZERO, self.goal);
        while failures < goal.failures
            && (trials.len() as u64) < goal.runs
            && spent < goal.core_time / SHARE
        {
            let scratch = original::scratch_folder(self.run)?;
            let out = scratch.path().join("run");
            let RunName { seed, branches } = like.propose(1).remove(0);
            scenario = scenario.on_course(Course { chaos, branches, fork: None })?;
            let prepare = || Attempt::new(&scenario, seed, source.clone());
            let attempt = prepare()?;
            let hosts = attempt.resolved().world().host_count();
            let workers = Some((hosts / HOSTS_PER_WORKER).clamp(1, self.jobs));
            let options =
                Options { workers, durability: Durability::Scratch, ..Options::default() };
            let (Manifest { verdict, ended_ns: ended, .. }, hosts) = match attempt
                .run(&out, options, watch)
            {
                Ok(finished) => (finished.manifest, finished.hosts),
                Err(error) if is_interrupted.load(Ordering::Relaxed) => return Err(error.into()),
                Err(error) => {
                    advise(format_args!("note: the old programs can't be run further: {error}"));
                    break;
                }
            };
            let has_failed = goal.is_met_by(&verdict.signatures());
            failures += u64::from(has_failed);
            let failed = has_failed.then(prepare).transpose()?;
            trials.push(OldTrial {
                first_strikes: failed.map(|it| first_strikes(it.resolved(), &hosts, ended)),
                has_passed: verdict.outcome == Outcome::Passed,
                tested: verdict.tested,
                ended,
            });
            spent += cost_of(&out).unwrap_or_default();
        }
        Ok((!trials.is_empty()).then(|| Baseline::of(&trials, &scenario)))
    }
}
