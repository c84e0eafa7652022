use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tidelock_protocol::Instant;
use tidelock_report::triage::Shrunk;
use tidelock_runner::cost_of;
use tidelock_shrink::{Budget, Conclusion, Explainer, Explanation, Odds, Place, Step};
use tidelock_trace::Failure;
use tidelock_untrusted::Escaped;
use tidelock_untrusted::private::temporary_folder;

use crate::error::{Error, Exit, Result};
use crate::output::{advise, conclude, note};
use crate::own_files::OwnFiles;
use crate::progress::{CoreClock, Progress};
use crate::provenance;
use crate::shrinking::{DEFAULT_TRIES, Shrinking};
use crate::variants::{Case, Subject};

const BAR_WIDTH: u32 = 24;
const LISTED_FAULTS: usize = 12;

/// Find when and where a failure became certain
#[derive(clap::Args)]
#[command(after_help = "\
Runs the seed again into other futures, and looks for the same failure on the same host. Prints the
last moment at which the run could still have gone well, what happened then, and the command that
puts gdb there. `tidelock report` then shows this too. A run that is too dear is first shrunk into
RUN.small, and that is explained. After Ctrl-C it prints the best so far.

Example:
  tidelock explain run41 --core-time 5min")]
pub struct Explain {
    #[command(flatten)]
    subject: Subject,
    /// How much processor time it may use
    #[arg(long, value_name = "TIME", default_value = "10min", value_parser = humantime::parse_duration)]
    core_time: Duration,
    /// Explain this very run, even if a smaller one would tell more in the same time
    #[arg(long)]
    no_shrink: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Explain {
    pub fn execute(self) -> Result<Exit> {
        let (clock, mut case) = (CoreClock::start(), self.subject.open()?);
        let may_shrink =
            !self.no_shrink && case.admit_files(OwnFiles { allow_files: false }).is_ok();
        let mut shrunk = None;
        let explanation = loop {
            if let Some(found) = self.explain(&case, &clock, may_shrink && shrunk.is_none())? {
                break found;
            }
            let (smaller, found) = self.shrink(&case)?;
            (case, shrunk) = (smaller, Some(found));
        };
        if let runs @ 1.. = explanation.unconfined_runs {
            note(format_args!(
                "warning: {runs} runs read other files of yours than this one did, and count as \
                 going well; if you trust the scenario, give --allow-checkers"
            ));
        }
        let mut json = json!(explanation);
        json["failure"] = json!(case.failure);
        if let Some(shrunk) = &shrunk {
            json["shrunk"] =
                json!({ "run": case.run.folder().to_string_lossy(), "faults": shrunk.faults });
        }
        provenance::note_explanation(case.run.manifest(), &json.to_string());
        let exit = if explanation.is_interrupted { Exit::NoResult } else { Exit::Passed };
        match self.json {
            true => conclude(exit, json),
            false => {
                conclude(exit, describe(&case, &explanation, shrunk.as_ref()).unwrap_or_default())
            }
        }
    }

    /// Returns `None` if the run `may_shrink`, and that would be cheaper.
    fn explain(
        &self,
        case: &Case,
        clock: &Arc<CoreClock>,
        may_shrink: bool,
    ) -> Result<Option<Explanation>> {
        let scratch = temporary_folder(&std::env::temp_dir(), ".tidelock-explain-")?;
        let whole = case.whole()?;
        let progress = Progress::new(clock.clone(), Some(self.core_time), "0 runs");
        let report = |runs, likeliest: Option<(&str, Instant)>| {
            let best = likeliest.map(|(host, at)| format!(", likeliest so far: {host} at {at}"));
            progress.set(format!("{runs} runs{}", best.unwrap_or_default()));
        };
        let budget = Budget { core_time: self.core_time, spent: &|| clock.now() };
        let explained = case.launch(scratch.path(), whole.hosts.len(), |launcher| {
            let explainer =
                Explainer::new(whole.clone(), &case.run, &case.failure, launcher, budget, &report)?;
            let cost = cost_of(case.run.folder()).filter(|_| may_shrink);
            if cost.is_some_and(|cost| explainer.is_better_shrunk(cost)) {
                return Ok(None);
            }
            explainer.explain().map(Some)
        })?;
        explained.map_err(|error| match error {
            tidelock_shrink::Error::NotReproduced(_) => {
                Error::new(Exit::Failed, error).help("`tidelock replay` shows what differs")
            }
            _ => Error::caused_by(Exit::NoResult, &error),
        })
    }

    /// Shrinks for half of the core time, into a new folder beside the run.
    fn shrink(&self, case: &Case) -> Result<(Case, Shrunk)> {
        let run = case.run.folder().components().as_path();
        let run = if run.file_name().is_some() { run.into() } else { std::fs::canonicalize(run)? };
        let endings =
            ["small".into()].into_iter().chain((2..).map(|number| format!("small{number}")));
        let mut folders = endings.map(|ending| run.with_added_extension(ending));
        let out =
            folders.find(|folder| folder.symlink_metadata().is_err()).expect("they never end");
        advise(format_args!(
            "note: this run is too dear to explain as it is, so it is first shrunk into {}",
            out.display()
        ));
        let shrinking =
            Shrinking::new(case, &out).map_err(|error| error.help("give --no-shrink"))?;
        let found = shrinking.search(DEFAULT_TRIES, Some(self.core_time / 2))?;
        if let Some(error) = &found.stopped_by {
            let help = format_args!("the smallest so far is in {}", shrinking.best_file.display());
            return Err(Error::caused_by(Exit::NoResult, error).help(help));
        }
        shrinking.store(&found)?;
        Ok((case.in_smaller(out.clone())?, found.shrunk))
    }
}

fn describe(
    case: &Case,
    found: &Explanation,
    shrunk: Option<&Shrunk>,
) -> std::result::Result<String, std::fmt::Error> {
    let Failure { host, at_ns, signature, .. } = &case.failure;
    let mut text = format!("failure: {}", Escaped::field(signature));
    host.iter().try_for_each(|host| write!(text, ", on {}", Escaped::field(host)))?;
    at_ns.iter().try_for_each(|at| write!(text, ", at {at}"))?;
    text += "\n\n";
    if let Some(Shrunk { from, to, faults, .. }) = shrunk {
        let folder = Escaped::field(case.run.folder().display());
        writeln!(
            text,
            "This is about {folder}, which fails alike. It was shrunk from {from} to {to}."
        )?;
        for fault in faults.iter().take(LISTED_FAULTS) {
            writeln!(text, "  - {}", Escaped::field(fault))?;
        }
        text += "\n";
    }
    writeln!(text, "{}", conclusion(found))?;
    for Step { at_ns, host, text: what, is_needed } in &found.steps {
        let mark = if *is_needed { '*' } else { ' ' };
        writeln!(text, "{mark} {at_ns} {}: {}", Escaped::field(host), Escaped::field(what))?;
    }
    if !found.steps.is_empty() {
        writeln!(text, "A star marks what the failure is shown to need.")?;
    }
    writeln!(text, "{}", evidence(found))?;
    if found.may_lack_fault {
        writeln!(text, "It may need a fault that is not shown here. Raise --core-time.")?;
    }
    let is_starred = |at| found.steps.iter().any(|step| step.is_needed && step.at_ns == at);
    if found.place.is_some() && !found.turning_point.is_some_and(|[at, _]| is_starred(at)) {
        writeln!(text, "The place that is named below is only the likeliest.")?;
    }
    if found.odds.iter().all(|odds| odds.runs == 0) {
        writeln!(
            text,
            "\nNo run was made for the odds. Raise --core-time, or explain what `tidelock shrink` makes of this run."
        )?;
    } else {
        let end = found.odds_until_ns;
        writeln!(
            text,
            "\nHow often it fails by {end}, with new faults and chaos from each time on:"
        )?;
        for &Odds { at_ns, runs, failures } in &found.odds {
            let bar = "#".repeat((failures * BAR_WIDTH).div_ceil(runs.max(1)) as usize);
            writeln!(text, "{:>16} {failures:>3} of {runs:<3} {bar}", at_ns.to_string())?;
        }
    }
    if let Some(Place { host, at_ns }) = &found.place {
        let run = case.run.folder().to_string_lossy();
        let [run, host] = [&*run, host].map(|word| shlex::try_quote(word).unwrap_or_default());
        writeln!(text, "\ntidelock debug {run} --host {} --at {at_ns}", Escaped::field(host))?;
    }
    Ok(text.trim_end().into())
}

/// Says how many runs are behind the turning point and the stars.
fn evidence(found: &Explanation) -> String {
    let mut text = format!("That rests on {} runs", found.turning_point_runs);
    if let Some(hosts) = found.excerpt_hosts {
        text += &format!(", {} of them with only {hosts} hosts", found.excerpt_runs);
    }
    if found.last_fault_runs > 0 {
        text += &format!(", and on {} more for the last fault", found.last_fault_runs);
    }
    text + "."
}

fn conclusion(found: &Explanation) -> String {
    let likeliest = found.turning_point.map_or(String::new(), |[first, last]| {
        match (last - first).as_nanos() {
            1 => format!(" The likeliest time is {first}."),
            _ => format!(" The likeliest times are from {first} to {last}."),
        }
    });
    let why = match (found.conclusion, found.turning_point) {
        (Conclusion::Shown, Some([first, _])) => {
            return format!("The run could still have gone well until {first}.");
        }
        (Conclusion::NothingToTry, _) => {
            return "No one fault or packet decides it, as far as can be tried: there is none \
                    between the time from which faults count and the failure, or the quiet period before it."
                .into();
        }
        (Conclusion::Shown | Conclusion::OutOfTime, _) => "Raise --core-time.",
        (Conclusion::OtherFailure, _) => {
            "The future that lacks this failure goes wrong in another way."
        }
        (Conclusion::NoEvent, _) => "No fault or packet was found after which it always fails.",
        (Conclusion::NoRescue, _) => {
            "It failed in every future that was run to its end, each with no more faults, and with \
             packets held back for a second."
        }
    };
    format!("It can't be told when the run went wrong. {why}{likeliest}")
}
