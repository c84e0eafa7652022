use std::path::{Path, PathBuf};

use tidelock_report::measures::{self, Row};
use tidelock_runner::Recipe;
use tidelock_scenario::{Scenario, Setting};
use tidelock_sweep::Sweep;
use tidelock_trace::{Manifest, Measured, Run};
use tidelock_untrusted::Escaped;

use crate::error::{Error, Exit, Result};
use crate::output::{advise, note, print};
use crate::sweeping::{StoreAddress, findings, log_warnings};

/// Print the percentiles of what a run or a sweep has measured
#[derive(clap::Args)]
#[command(after_help = "\
A run's figures are exact. A store's percentiles are those of all its runs' samples, to within 0.4%.
JSON and CSV are in nanoseconds, bytes and bits a second. Exits with 1 if a measure has no sample.

Examples:
  tidelock measures run41
  tidelock measures night.store --each-run --csv
  tidelock measures run41 --with edited.yaml")]
pub struct MeasuresCommand {
    /// A run's folder, or a sweep's store
    #[arg(value_name = "RUN|STORE")]
    path: PathBuf,
    /// The fleet that holds the sweep, whose name is then given in place of a store
    #[arg(long, value_name = "FLEET.json")]
    fleet: Option<PathBuf>,
    /// As JSON, a line for each measure
    #[arg(long)]
    json: bool,
    /// As CSV, with a line of headings
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// List the runs of a store apart
    #[arg(long)]
    each_run: bool,
    /// Take the measures of this scenario, which has the same hosts, from the run's trace. Its parameters get the run's values
    #[arg(long, value_name = "SCENARIO", conflicts_with = "each_run")]
    with: Option<PathBuf>,
}

impl MeasuresCommand {
    pub fn execute(self) -> Result<Exit> {
        let rows = match (StoreAddress::unless_run(&self.path, self.fleet.clone()), &self.with) {
            (Some(_), Some(_)) => {
                let error = Error::new(Exit::BadInput, "--with reads the trace of one run");
                return Err(error.help("`tidelock fetch` gets one from the store"));
            }
            (Some(address), None) => {
                log_warnings();
                address.with_sweep(async |sweep| self.rows_of(&sweep).await)?
            }
            (None, Some(scenario)) => measures::merged([take_again(&self.path, scenario)?]),
            (None, None) => {
                measures::merged([Manifest::read_even_if_digest_only(&self.path)?.verdict.measures])
            }
        };
        if rows.is_empty() {
            let problem = format_args!("nothing was measured in {}", self.path.display());
            let help =
                "give the scenario `measures`; `--with SCENARIO` takes them from a stored run";
            return Err(Error::new(Exit::BadInput, problem).help(help));
        }
        let text = match self {
            Self { json: true, .. } => measures::json_lines(&rows),
            Self { csv: true, .. } => measures::csv(&rows),
            _ => measures::table(&rows),
        };
        print(|out| Ok(out.write_all(text.as_bytes())?))?;
        Ok(if rows.iter().any(Row::is_undecided) { Exit::Failed } else { Exit::Passed })
    }

    async fn rows_of(&self, sweep: &Sweep) -> Result<Vec<Row>> {
        let (requested, (survey, trouble)) = (sweep.requested().await?, sweep.survey().await?);
        advise(findings::totals(findings::with_pending(&survey, &requested)));
        if let Some(trouble) = trouble {
            note(format_args!("warning: {trouble}"));
        }
        let runs = findings::measures_of(survey.values());
        if !self.each_run {
            return Ok(measures::merged(runs.map(|(_, measures)| measures)));
        }
        let mut rows = Vec::new();
        for (run, measures) in runs {
            rows.extend(measures.iter().map(|measured| Row::of(Some(run.to_string()), measured)));
        }
        Ok(rows)
    }
}

/// Reads the scenario at `path`, with the values that its parameters had in the `run`.
fn load_as_for(run: &Run, path: &Path) -> Result<Scenario> {
    let (original, edited) = (Recipe::of(run)?.scenario, Scenario::load(path)?);
    let mut settings = Vec::new();
    for (name, value) in original.parameters() {
        if edited.parameters().any(|(own, default)| own == name && default != value) {
            note(format_args!("{name} is {}, as in the run", Escaped::field(value)));
            settings.push(Setting { name: name.into(), value: value.into() });
        }
    }
    Ok(Scenario::load_with(path, &settings)?)
}

fn take_again(run: &Path, scenario: &Path) -> Result<Vec<Measured>> {
    let run = Run::open(run)?;
    let scenario = load_as_for(&run, scenario)?;
    crate::original::require_recorded(run.manifest(), None)?;
    let Manifest { hosts, ended_ns, .. } = run.manifest();
    // A shared edge is a host of the run, after those of the scenario.
    let own = hosts.iter().take(scenario.host_count());
    if !scenario.host_names().eq(own.map(|host| host.name.as_str())) {
        let error = Error::new(Exit::BadInput, "the scenario has other hosts than the run");
        return Err(error.help("change only its `measures`"));
    }
    let records = |host| run.records(host);
    let taken =
        tidelock_runner::measures::take(scenario.measures(), hosts.len(), *ended_ns, records)?;
    Ok(taken.into_iter().map(|one| one.measured).collect())
}
