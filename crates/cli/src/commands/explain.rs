use std::fmt::Write;
use std::time::Duration;

use serde_json::json;
use tidelock_shrink::{Budget, Conclusion, Explainer, Explanation, Odds, Place, Step};
use tidelock_trace::Failure;
use tidelock_untrusted::Escaped;
use tidelock_untrusted::private::temporary_folder;

use crate::error::{Error, Exit, Result};
use crate::output::{conclude, note};
use crate::provenance;
use crate::variants::{Case, Progress, Subject};

const BAR_WIDTH: u32 = 24;

/// Find when and where a failure became certain
#[derive(clap::Args)]
#[command(after_help = "\
Runs the seed again into other futures, and looks for the same failure on the same host. Prints the
last moment at which the run could still have gone well, what happened then, and the command that
puts gdb there. `tidelock report` then shows this too.

Example:
  tidelock explain run41 --core-time 5min")]
pub struct Explain {
    #[command(flatten)]
    subject: Subject,
    /// How much processor time it may use
    #[arg(long, value_name = "TIME", default_value = "10min", value_parser = humantime::parse_duration)]
    core_time: Duration,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Explain {
    pub fn execute(self) -> Result<Exit> {
        let case = self.subject.open()?;
        let explanation = self.explain(&case)?;
        if let runs @ 1.. = explanation.unconfined_runs {
            note(format_args!(
                "warning: {runs} runs read other files of yours than this one did, and count as \
                 going well; if you trust the scenario, give --allow-checkers"
            ));
        }
        let mut json = json!(explanation);
        json["failure"] = json!(case.failure);
        provenance::note_explanation(case.run.manifest(), &json.to_string());
        match self.json {
            true => conclude(Exit::Passed, json),
            false => conclude(Exit::Passed, describe(&case, &explanation).unwrap_or_default()),
        }
    }

    fn explain(&self, case: &Case) -> Result<Explanation> {
        let scratch = temporary_folder(&std::env::temp_dir(), ".tidelock-explain-")?;
        let (whole, progress) = (case.whole()?, Progress::new());
        let spent = |runs: u32| {
            let spent = core_time();
            progress.set(format!(
                "{runs} runs, {}s of {}s",
                spent.as_secs(),
                self.core_time.as_secs()
            ));
            spent
        };
        let budget = Budget { core_time: self.core_time, spent: &spent };
        let explained = case.launch(scratch.path(), whole.hosts.len(), |launcher| {
            Explainer::new(whole.clone(), &case.run, &case.failure, launcher, budget)?.explain()
        })?;
        explained.map_err(|error| match error {
            tidelock_shrink::Error::NotReproduced(_) => {
                Error::new(Exit::Failed, error).help("`tidelock replay` shows what differs")
            }
            _ => Error::caused_by(Exit::NoResult, &error),
        })
    }
}

/// Of this process, and of all its descendants that have ended.
fn core_time() -> Duration {
    /// `utime`, `stime`, `cutime` and `cstime`, counted from after the program's name.
    const FIELDS: std::ops::Range<usize> = 11..15;
    const TICK: Duration = Duration::from_millis(10);
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let ticks = fields.take(FIELDS.end).skip(FIELDS.start).filter_map(|it| it.parse::<u32>().ok());
    TICK * ticks.sum::<u32>().max(1)
}

fn describe(case: &Case, found: &Explanation) -> std::result::Result<String, std::fmt::Error> {
    let Failure { host, at_ns, signature, .. } = &case.failure;
    let mut text = format!("failure: {}", Escaped::field(signature));
    host.iter().try_for_each(|host| write!(text, ", on {}", Escaped::field(host)))?;
    at_ns.iter().try_for_each(|at| write!(text, ", at {at}"))?;
    text += "\n\n";
    writeln!(text, "{}", conclusion(found))?;
    for Step { at_ns, host, text: what, is_needed } in &found.steps {
        let mark = if *is_needed { '*' } else { ' ' };
        writeln!(text, "{mark} {at_ns} {}: {}", Escaped::field(host), Escaped::field(what))?;
    }
    if !found.steps.is_empty() {
        writeln!(text, "A star marks what the failure is shown to need.")?;
    }
    if found.may_lack_fault {
        writeln!(text, "It may need a fault that is not shown here. Raise --core-time.")?;
    }
    let is_starred = |at| found.steps.iter().any(|step| step.is_needed && step.at_ns == at);
    if found.place.is_some() && !found.turning_point.is_some_and(|[at, _]| is_starred(at)) {
        writeln!(text, "The place that is named below is only the likeliest.")?;
    }
    if found.odds.iter().all(|odds| odds.runs == 0) {
        writeln!(text, "\nNo run was made for the odds. Raise --core-time.")?;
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
