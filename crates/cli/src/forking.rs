//! `--fork-at`, which `run`, `sweep` and `hunt` share.

use tidelock_protocol::Instant;
use tidelock_runner::{Attempt, Options, Readiness, source_of};
use tidelock_scenario::{Course, Fork, ForkTime, Scenario, Start};
use tidelock_untrusted::private::temporary_folder;

use crate::attempt;
use crate::error::{Error, Exit, Result};
use crate::output::advise;

#[derive(Clone, clap::Args)]
pub struct Forking {
    // Many seeds then pay for one start: journal/forks.md has the figures. Off because no seed then tries
    // another start. Turn it on if the start is most of a run, and is not what you test.
    /// Until this time, or until the processes are ready, all seeds share the run of the scenario's own seed
    #[arg(long, value_name = "TIME|ready", requires = "scenario")]
    fork_at: Option<ForkTime>,
}

impl Forking {
    pub fn is_given(&self) -> bool {
        self.fork_at.is_some()
    }

    /// For one run. `options` are for the run that finds out when the scenario is ready.
    pub fn apply_to(&self, scenario: Scenario, options: Options) -> Result<Scenario> {
        Ok(self.forked(scenario, options)?.0)
    }

    /// The same for a sweep or a hunt. It says what their seeds share, by this option or by the scenario's own `fork`.
    pub fn apply_to_seeds(&self, scenario: Scenario, options: Options) -> Result<Scenario> {
        let (scenario, start) = self.forked(scenario, options)?;
        let Some(at) = scenario.fork().map(Fork::at) else { return Ok(scenario) };
        if let Some(end) = scenario.end_of_chaos_before(at) {
            let problem = format_args!(
                "chaos is over at {end}, so with a fork at {at} no seed would have any of its own"
            );
            let begins = scenario.time_of_chaos().start;
            let help =
                format_args!("fork by {begins}, when it begins, or give `chaos` a later `between`");
            return Err(Error::new(Exit::BadInput, problem).help(help));
        }
        for notice in scenario.shared_by_fork(at, start.as_ref()) {
            advise(format_args!("note: {notice}"));
        }
        Ok(scenario)
    }

    /// Also returns the shared start, if it had to be run.
    fn forked(&self, scenario: Scenario, options: Options) -> Result<(Scenario, Option<Start>)> {
        let (at, start) = match self.fork_at {
            None => return Ok((scenario, None)),
            Some(ForkTime::At(at)) if scenario.could_start_spare_draws(at) => {
                match run_until_ready(&scenario, options)? {
                    Readiness::At(ready, start) if at <= ready => (at, Some(start)),
                    _ => (at, None),
                }
            }
            Some(ForkTime::At(at)) => (at, None),
            Some(ForkTime::Ready) => {
                let (at, start) = require_ready(&scenario, run_until_ready(&scenario, options)?)?;
                (at, Some(start))
            }
        };
        if at >= scenario.stop_time() {
            let problem = format_args!("with a fork at {at}, all seeds would have the same run");
            let help = format_args!("fork before the stop time, which is {}", scenario.stop_time());
            return Err(Error::new(Exit::BadInput, problem).help(help));
        }
        let course = with_fork(&scenario, scenario.fork_at(at, start.as_ref()));
        Ok((scenario.on_course(course)?, start))
    }
}

fn with_fork(scenario: &Scenario, fork: Fork) -> Course {
    Course { fork: Some(fork), ..scenario.course().clone() }
}

fn run_until_ready(scenario: &Scenario, options: Options) -> Result<Readiness> {
    // A scenario that is parsed again runs no checkers.
    let start = Scenario::parse(scenario.text(), &scenario.absolute_path(), scenario.side_files())?;
    let start =
        start.on_course(with_fork(scenario, Fork::new(scenario.stop_time(), scenario.seed())))?;
    let attempt = Attempt::new(&start, start.seed(), source_of(scenario)?)?;
    let scratch = temporary_folder(&std::env::temp_dir(), ".tidelock-")?;
    let out = scratch.path().join("start");
    attempt::watched(start.stop_time(), |watch| attempt.find_readiness(&out, options, watch))
}

fn require_ready(scenario: &Scenario, found: Readiness) -> Result<(Instant, Start)> {
    let (problem, help) = match found {
        Readiness::At(at, start) => {
            advise(format_args!(
                "note: ready at {at}; `--fork-at {at}` spares the run that has shown it"
            ));
            return Ok((at, start));
        }
        Readiness::Never(host) => (
            format!(
                "a process of {host} is never ready with the scenario's seed, {}",
                scenario.seed()
            ),
            "`tidelock run` shows why",
        ),
        Readiness::NothingToAwait => (
            "nothing in the scenario says when it is ready".into(),
            "give its servers a `ready`, or give --fork-at a time",
        ),
    };
    Err(Error::new(Exit::BadInput, problem).help(help))
}
