use std::time::Duration;

use tidelock_sweep::{Policy, State};

use tidelock_untrusted::Escaped;

use crate::error::{Error, Exit, Result};
use crate::output::{note, print};
use crate::sweeping::{Junit, StoreAddress, findings, log_warnings};

/// Asks for no trace and no rerun.
const ANY_RESULT: Policy = Policy {
    keeps_passing: false,
    screens: true,
    rerun_percent: 0.0,
    lease: Duration::ZERO,
    notes_moments: false,
    first_run: None,
    first_failure: None,
};

/// Print a line for each seed of a sweep
#[derive(clap::Args)]
#[command(after_help = "\
In a folder or a bucket it reads the traces for rot, or a share of them if the store is large. Exits with 1
if a seed is lost or gave two results, the store has gone back, or the sweep has two answers for one path.
Otherwise it exits with 4 if a seed is unreachable.

Example:
  tidelock results relay.store --json | jq 'select(.outcome != \"passed\")'")]
pub struct Results {
    #[command(flatten)]
    address: StoreAddress,
    /// As JSON, and only the seeds that are finished
    #[arg(long)]
    json: bool,
    /// Leave out no seed, not even those that are still to be run
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    junit: Junit,
}

impl Results {
    pub fn execute(self) -> Result<Exit> {
        self.junit.make_room()?;
        log_warnings();
        let (requested, (survey, trouble), split, doubts) =
            self.address.with_sweep(async |sweep| {
                let (requested, survey) = (sweep.requested().await?, sweep.survey().await?);
                let split = sweep.split().await?;
                let problems =
                    Vec::from_iter(survey.1.iter().chain(&split).map(ToString::to_string));
                self.junit.write(
                    &sweep,
                    &|| Box::new(findings::with_pending(&survey.0, &requested)),
                    &ANY_RESULT,
                    &problems,
                )?;
                Ok((requested, survey, split, sweep.doubts().await?))
            })?;
        print(|out| {
            for history in findings::with_pending(&survey, &requested) {
                let (seed, history) = (&history.name, &*history);
                match history.state() {
                    State::Finished(_) if self.json => {
                        writeln!(out, "{}", findings::to_json(history))?
                    }
                    _ if self.json && self.all => writeln!(out, "{}", findings::to_json(history))?,
                    State::Pending if !self.all => {}
                    _ if self.json => {}
                    state => {
                        let digests =
                            findings::digests(&state).into_iter().map(|digest| digest.to_string());
                        let rest: Vec<String> = digests.collect();
                        let causes = findings::causes(&state).join("; ");
                        writeln!(
                            out,
                            "{seed:<8} {:<9} {}",
                            findings::status(&state),
                            format!("{}  {causes}", rest.join("  ")).trim()
                        )?;
                    }
                }
            }
            Ok(())
        })?;
        let mut has_lost_runs = false;
        for history in survey.values() {
            let Some(loss) = history.loss().map(Escaped::field) else { continue };
            note(format_args!(
                "warning: seed {} is lost, and must be run again: {loss}",
                history.name
            ));
            has_lost_runs = true;
        }
        doubts.iter().for_each(|doubt| note(format_args!("warning: {}", Escaped::field(doubt))));
        findings::Unmet::of(findings::with_pending(&survey, &requested), false)
            .lines()
            .for_each(note);
        note(findings::totals(findings::with_pending(&survey, &requested)));
        let mut exit = Exit::Passed;
        for error in trouble.into_iter().chain(split) {
            exit = Error::from(error).report();
        }
        if has_lost_runs {
            exit = Exit::Failed;
        }
        for history in survey.values().filter(|it| matches!(it.state(), State::Diverged(_))) {
            note(format_args!(
                "error: NONDETERMINISM: seed {} gave different results",
                history.name
            ));
            exit = Exit::Failed;
        }
        Ok(exit)
    }
}
