//! `--fork-at`, which `run`, `sweep` and `hunt` share.

use tidelock_protocol::Instant;
use tidelock_runner::{Attempt, Options, Readiness, source_of};
use tidelock_scenario::{Course, Fork, ForkTime, Scenario};
use tidelock_untrusted::private::temporary_folder;

use crate::attempt;
use crate::error::{Error, Exit, Result};
use crate::output::note;

#[derive(clap::Args)]
pub struct Forking {
    // Many seeds then pay for one start: journal/forks.md has the figures. Off because no seed then tries
    // another start. Turn it on if the start is most of a run, and is not what you test.
    /// Until this time, or until the processes are ready, all seeds share the run of the scenario's own seed
    #[arg(long, value_name = "TIME|ready", requires = "scenario")]
    fork_at: Option<ForkTime>,
}

impl Forking {
    /// `options` are for the run that finds out when the scenario is ready.
    pub fn apply_to(&self, scenario: Scenario, options: Options) -> Result<Scenario> {
        let at = match self.fork_at {
            None => return Ok(scenario),
            Some(ForkTime::At(at)) => at,
            Some(ForkTime::Ready) => time_of_readiness(&scenario, options)?,
        };
        if at >= scenario.stop_time() {
            let problem = format_args!("with a fork at {at}, all seeds would have the same run");
            let help = format_args!("fork before the stop time, which is {}", scenario.stop_time());
            return Err(Error::new(Exit::BadInput, problem).help(help));
        }
        let course = forking_at(&scenario, at);
        Ok(scenario.on_course(course)?)
    }
}

fn forking_at(scenario: &Scenario, at: Instant) -> Course {
    Course { fork: Some(Fork::new(at, scenario.seed())), ..scenario.course().clone() }
}

fn time_of_readiness(scenario: &Scenario, options: Options) -> Result<Instant> {
    // A scenario that is parsed again runs no checkers.
    let start = Scenario::parse(scenario.text(), &scenario.absolute_path(), scenario.side_files())?;
    let start = start.on_course(forking_at(scenario, scenario.stop_time()))?;
    let attempt = Attempt::new(&start, start.seed(), source_of(scenario)?)?;
    let scratch = temporary_folder(&std::env::temp_dir(), ".tidelock-")?;
    let out = scratch.path().join("start");
    let found =
        attempt::watched(start.stop_time(), |watch| attempt.find_readiness(&out, options, watch))?;
    let (problem, help) = match found {
        Readiness::At(at) => {
            note(format_args!(
                "note: ready at {at}; `--fork-at {at}` spares the run that has shown it"
            ));
            return Ok(at);
        }
        Readiness::Never(host) => (
            format!(
                "a process of {host} is never ready with the scenario's seed, {}",
                start.seed()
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
