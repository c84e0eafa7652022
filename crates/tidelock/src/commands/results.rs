use tidelock_sweep::{CheckLevel, State};

use crate::error::{Exit, Result};
use crate::output::{note, print};
use crate::sweeping::{findings, with_sweep};

/// Print a line for each seed of a sweep
#[derive(clap::Args)]
#[command(after_help = "\
Exits with 1 if a seed gave two results.

Example:
  tidelock results relay.store --json | jq 'select(.outcome != \"passed\")'")]
pub struct Results {
    /// A folder, or s3://BUCKET/PREFIX
    store: String,
    // For scripts; off, as people read text. Gain not measured; no journal entry.
    /// As JSON, and only the seeds that are finished
    #[arg(long)]
    json: bool,
    // Shows what is left to run; off to keep the list short. Gain not measured; no journal entry.
    /// Leave out no seed, not even those that are still to be run
    #[arg(long)]
    all: bool,
    // Saves reading every trace, which for a large store may take hours; the gain was not measured.
    // Off because it can call a rotten seed finished. Turn it on only to watch a large store's
    // progress. See journal/bugs/rotten-trace-finished.md.
    /// Don't read the traces, and so take for finished a seed whose trace has rotted
    #[arg(long)]
    quick: bool,
}

impl Results {
    pub fn execute(self) -> Result<Exit> {
        let check_level = if self.quick { CheckLevel::Quick } else { CheckLevel::Thorough };
        let (requested, survey) = with_sweep(&self.store, async |sweep| {
            Ok((sweep.requested().await?, sweep.survey(None, check_level).await?))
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
                            findings::results(&state).into_iter().map(|it| it.digest.to_string());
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
        for (seed, loss) in survey.iter().filter_map(|(seed, it)| Some((seed, it.loss()?))) {
            note(format_args!("warning: seed {seed} must be run again: {loss}"));
        }
        findings::Unmet::of(findings::with_pending(&survey, &requested), false)
            .lines()
            .for_each(note);
        note(findings::totals(findings::with_pending(&survey, &requested)));
        let mut exit = Exit::Passed;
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
