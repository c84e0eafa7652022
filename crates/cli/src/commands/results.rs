use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tidelock_hunt::Known;
use tidelock_report::triage::Triage;
use tidelock_sweep::{History, Policy, State};
use tidelock_untrusted::Escaped;

use crate::error::{Error, Exit, Result};
use crate::output::{advise, note, print};
use crate::sweeping::triage::triage;
use crate::sweeping::{Junit, KnownFailures, Runs, StoreAddress, findings, log_warnings};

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
With --known it also exits with 1 if a failure is new. Otherwise it exits with 4 if a seed is unreachable.

Examples:
  tidelock results night.store --failures --known known.yaml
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
    /// Print each failure once, with its text, its last lines and faults, and its smallest run
    #[arg(long, conflicts_with = "all")]
    failures: bool,
    #[command(flatten)]
    known: KnownFailures,
    #[command(flatten)]
    junit: Junit,
}

impl Results {
    pub fn execute(self) -> Result<Exit> {
        self.junit.make_room()?;
        log_warnings();
        let known = self.known.read(&self.address)?;
        let (requested, (survey, trouble), split, doubts, known, triage) =
            self.address.with_sweep(async |sweep| {
                let (requested, survey) = (sweep.requested().await?, sweep.survey().await?);
                let (split, known) =
                    (sweep.split().await?, known.map(|known| known.applied_to(&sweep)));
                let problems =
                    Vec::from_iter(survey.1.iter().chain(&split).map(ToString::to_string));
                let runs: Runs<'_> = &|| Box::new(findings::with_pending(&survey.0, &requested));
                let has_examples = self.json || self.failures || self.junit.is_wanted();
                let triage =
                    triage(&sweep, runs, !problems.is_empty(), known.as_ref(), has_examples).await;
                self.junit.write(&sweep, runs, &ANY_RESULT, &problems, &triage)?;
                Ok((requested, survey, split, sweep.doubts().await?, known, triage))
            })?;
        print(|out| match self.failures {
            true => self.print_failures(&triage, out),
            false => self.print_runs(
                findings::with_pending(&survey, &requested),
                &triage,
                known.as_ref(),
                out,
            ),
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
        for doubt in doubts.into_iter().chain(findings::unconfirmed(survey.values())) {
            note(format_args!("warning: {}", Escaped::field(doubt)));
        }
        let unmet = findings::Unmet::of(findings::with_pending(&survey, &requested), false);
        unmet.lines().for_each(note);
        if known.is_some() && !self.failures {
            triage.comparison().lines().for_each(note);
        }
        advise(findings::totals(findings::with_pending(&survey, &requested)));
        let mut exit = Exit::Passed;
        for error in trouble.into_iter().chain(split) {
            exit = Error::from(error).report();
        }
        let has_news = |known: Known| {
            unmet.is_new_failure(&known) || survey.values().any(|run| known.is_exceeded_by(&run))
        };
        if has_lost_runs || known.is_some_and(has_news) {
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

    fn print_runs(
        &self,
        runs: impl Iterator<Item = Arc<History>>,
        triage: &Triage,
        known: Option<&Known>,
        out: &mut dyn Write,
    ) -> Result<()> {
        let findings = triage.into();
        for history in runs {
            let (seed, state) = (&history.name, history.state());
            if self.json {
                if self.all || matches!(state, State::Finished(_)) {
                    writeln!(out, "{}", findings::to_json(&history, &findings, known))?;
                }
            } else if self.all || !matches!(state, State::Pending) {
                let digests =
                    Vec::from_iter(findings::digests(&state).iter().map(ToString::to_string));
                let rest =
                    format!("{}  {}", digests.join("  "), findings::causes(&state).join("; "));
                writeln!(out, "{seed:<8} {:<9} {}", findings::status(&state), rest.trim())?;
            }
        }
        Ok(())
    }

    fn print_failures(&self, triage: &Triage, out: &mut dyn Write) -> Result<()> {
        if self.json {
            let absent = triage.not_seen.iter().flatten().map(|absent| json!(absent));
            for line in triage.findings.iter().map(|finding| json!(finding)).chain(absent) {
                writeln!(out, "{line}")?;
            }
            return Ok(());
        }
        for finding in &triage.findings {
            let command = finding
                .smallest
                .iter()
                .map(|run| format!("  smallest run:\n    {}\n", run.command));
            let (heading, command) = (finding.heading(triage.runs), command.collect::<String>());
            writeln!(out, "{heading}{command}{}", finding.details())?;
        }
        Ok(write!(out, "{}", triage.absences())?)
    }
}
