//! Measures what it costs to find each bug of bench/corpus, whose README has the results.

mod bug;
mod search;
mod table;

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use rayon::prelude::*;

use self::bug::{Bug, Variant};
use self::search::{Method, Search, Trial};
use self::table::Table;
use crate::setup::build_driftnet;

#[derive(clap::Args)]
pub struct Corpus {
    /// Only these bugs, or the half `tuning` or `held-out`
    names: Vec<String>,
    // `sweep` and `hunt` are off because they serve only to compare `hunt --branches` with fresh
    // seeds. Add them after a change to the search. Their figures are in journal/search.md.
    #[arg(long, value_delimiter = ',', default_value = "plain,by-hand,chaos")]
    methods: Vec<Method>,
    /// For each bug and method. With 0, the bugs are only set up, in target/corpus
    #[arg(long, default_value_t = 10)]
    trials: u64,
    /// Trial N runs the seeds after N million
    #[arg(long, default_value_t = 0)]
    first_trial: u64,
    /// The core-seconds after which a trial gives up
    #[arg(long, default_value_t = 30.0)]
    cap: f64,
    /// The same for a control [default: a fifth of the cap]
    #[arg(long)]
    control_cap: Option<f64>,
    /// Begin no more trials of a bug, or of its control, once a method has found the bug so often
    #[arg(long)]
    finds: Option<usize>,
    /// How many trials run at once [default: one for each processor]
    #[arg(long)]
    jobs: Option<usize>,
    // Keeps the trials of a measurement that is cut short: one without it lost nearly four
    // core-hours. Off because it needs a file's name. Turn it on for any long one. See
    // journal/corpus.md.
    /// Keep each trial in this file as it ends, and go on from those that are there
    #[arg(long)]
    log: Option<PathBuf>,
}

impl Corpus {
    pub fn run(&self) -> Result<()> {
        let bugs = self.chosen_bugs()?;
        build_driftnet()?;
        rayon::ThreadPoolBuilder::new().num_threads(self.jobs.unwrap_or(0)).build_global()?;
        let variants = bugs.iter().flat_map(|bug| [(bug, Variant::Buggy), (bug, Variant::Control)]);
        variants.clone().par_bridge().try_for_each(|(bug, variant)| bug.set_up(variant))?;

        let (trials, log) = self.open_log()?;
        let mut searches: Vec<_> =
            variants.flat_map(|(bug, variant)| self.searches(bug, variant)).collect();
        searches.retain(|search| !trials.iter().any(|trial| search.gave(trial)));
        // A measurement that is cut short then has some trials of every bug.
        searches.sort_by_key(|search| search.trial);
        let trials = Mutex::new(trials);
        let done = || trials.lock().expect("no trial panics");
        searches.into_iter().par_bridge().try_for_each(|search| {
            let finds = done().iter().filter(|trial| search.was_found_by(trial)).count();
            if self.finds.is_none_or(|enough| finds < enough) {
                let trial = search.run()?;
                (&log).write_all((serde_json::to_string(&trial)? + "\n").as_bytes())?;
                done().push(trial);
            }
            anyhow::Ok(())
        })?;
        let trials = done();
        print!("{}", Table { bugs: &bugs, methods: &self.methods, trials: &trials });
        let is_blamed = |trial: &Trial| trial.is_control && !trial.others.is_empty();
        ensure!(
            !trials.iter().any(is_blamed),
            "a control has failed; bench/corpus/README.md lists the known causes"
        );
        Ok(())
    }

    fn chosen_bugs(&self) -> Result<Vec<Bug>> {
        let is_called = |bug: &Bug, name: &String| bug.name == *name || bug.half == name;
        let mut bugs = Bug::all()?;
        for name in &self.names {
            ensure!(bugs.iter().any(|bug| is_called(bug, name)), "bench/corpus has no {name}");
        }
        bugs.retain(|bug| {
            self.names.is_empty() || self.names.iter().any(|name| is_called(bug, name))
        });
        Ok(bugs)
    }

    fn searches<'a>(&self, bug: &'a Bug, variant: Variant) -> Vec<Search<'a>> {
        let cap_s = match variant {
            Variant::Buggy => self.cap,
            Variant::Control => self.control_cap.unwrap_or(self.cap / 5.0),
        };
        let is_wanted = |method: &&Method| variant == Variant::Buggy || **method != Method::Plain;
        let trials = self.first_trial..self.first_trial + self.trials;
        let search = |&method| {
            trials.clone().map(move |trial| Search { bug, variant, method, trial, cap_s })
        };
        self.methods.iter().filter(is_wanted).flat_map(search).collect()
    }

    /// The trials that the log has already, and the file for further ones.
    fn open_log(&self) -> Result<(Vec<Trial>, File)> {
        let Some(path) = &self.log else { return Ok((Vec::new(), tempfile::tempfile()?)) };
        let log = File::options().create(true).append(true).open(path)?;
        let trials = fs::read_to_string(path)?
            .lines()
            .map(serde_json::from_str)
            .collect::<Result<_, _>>()?;
        Ok((trials, log))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_planted_bug_is_found() -> Result<()> {
        tidelock_tests::binary("tidelock");
        let bugs = Bug::all()?;
        let bug = bugs.iter().find(|bug| bug.name == "reused-ids").expect("it is in the corpus");
        let (variant, method) = (Variant::Buggy, Method::ByHand);
        bug.set_up(variant)?;
        assert!(Search { bug, variant, method, trial: 0, cap_s: 60.0 }.run()?.found.is_some());
        Ok(())
    }

    /// Any change to Tidelock deals the seeds anew, so a control that can fail rightly is left out.
    #[test]
    fn no_control_is_blamed() -> Result<()> {
        const SEEDS: u64 = 10;
        tidelock_tests::binary("tidelock");
        Bug::all()?.par_iter().filter(|bug| !bug.facts.has_other_bugs).try_for_each(|bug| {
            bug.set_up(Variant::Control)?;
            for method in [Method::ByHand, Method::Chaos] {
                let scenario = bug.scenario(Variant::Control, method);
                for seed in 1..=SEEDS {
                    let (_, failures) = search::run_seed(&scenario, seed)?;
                    ensure!(failures.is_empty(), "{scenario:?}, seed {seed}: {failures:?}");
                }
            }
            Ok(())
        })
    }
}
