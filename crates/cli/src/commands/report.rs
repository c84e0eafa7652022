use std::path::PathBuf;

use tidelock_hunt::Known;
use tidelock_protocol::call::signature;
use tidelock_report::measures;
use tidelock_runner::Recipe;
use tidelock_sweep::Sweep;
use tidelock_untrusted::{Escaped, Readers};

use crate::error::{Error, Exit, Result};
use crate::sweeping::triage::triage;
use crate::sweeping::{KnownFailures, StoreAddress, findings, tested};
use crate::{default_names, original, output, provenance};

/// A few bytes of a store can ask for millions of seeds.
const MAX_PENDING: usize = 100_000;

/// Write a web page that shows what happened in a run or a sweep
#[derive(clap::Args)]
#[command(after_help = "\
The page is one file, and fetches nothing.

Examples:
  tidelock report run41
  tidelock report night.store --known known.yaml --out night.html")]
pub struct ReportCommand {
    /// A run's folder, or a sweep's store
    #[arg(value_name = "RUN|STORE")]
    path: PathBuf,
    /// The fleet that holds the sweep, whose name is then given in place of a store
    #[arg(long, value_name = "FLEET.json")]
    fleet: Option<PathBuf>,
    /// The file to make, which must not exist; - is stdout [default: RUN.html or STORE.html]
    #[arg(long, short, value_name = "FILE.html")]
    out: Option<PathBuf>,
    /// Begin with this host and its peers, in the lanes, the log and the connections of a run
    #[arg(long, value_name = "HOST")]
    around: Option<String>,
    #[command(flatten)]
    known: KnownFailures,
}

impl ReportCommand {
    pub fn execute(self) -> Result<Exit> {
        let file = self.out.clone().unwrap_or_else(|| default_names::after(&self.path, "html"));
        // A page quotes the scenario and what guests have printed.
        let readers = Readers::at(&self.path).and(Recipe::readers_in(&self.path));
        let readers = if self.fleet.is_none() { readers } else { Readers::default() };
        let write = |page: String| {
            output::write_file_for(readers, &file, |out| {
                Ok(write!(out, "{}", Escaped::lines(page))?)
            })
        };
        match StoreAddress::unless_run(&self.path, self.fleet) {
            Some(_) if self.around.is_some() => {
                let error =
                    Error::new(Exit::BadInput, "--around is for one run, and this is a store");
                return Err(error.help("`tidelock fetch` gets a run from it"));
            }
            Some(address) => {
                let known = self.known.read(&address)?;
                write(address.with_sweep(async |sweep| sweep_page(&sweep, known).await)?)?
            }
            None if self.known.is_given() => {
                let problem = format_args!(
                    "--known sorts a store's failures, and {} is no store",
                    self.path.display()
                );
                return Err(Error::new(Exit::BadInput, problem));
            }
            None => {
                let run = original::open_to_show(&self.path)?;
                let explanation = provenance::explanation(run.manifest());
                let centre = self.around.map(|name| run.host(&name)).transpose()?;
                write(tidelock_report::run_report(&run, signature, explanation, centre)?)?;
            }
        }
        if self.out.is_none() {
            output::advise(format_args!("wrote {}", file.display()));
        }
        Ok(Exit::Passed)
    }
}

async fn sweep_page(sweep: &Sweep, known: Option<Known>) -> Result<String> {
    let requested = sweep.requested().await?;
    let (survey, trouble) = sweep.survey().await?;
    let mut pending = 0;
    let listed = findings::with_pending(&survey, &requested).filter(|history| {
        pending += usize::from(!survey.contains(&history.name));
        pending <= MAX_PENDING || survey.contains(&history.name)
    });
    let seeds: Vec<_> = listed.map(|it| findings::for_report(sweep, &it)).collect();
    let title = sweep.definition.file_name();
    let mut totals = findings::totals(findings::with_pending(&survey, &requested));
    if pending > MAX_PENDING {
        totals += &format!("; only the first {MAX_PENDING} that are pending are listed");
    }
    let unmet = findings::Unmet::of(findings::with_pending(&survey, &requested), false);
    let (known, runs) = (known.map(|known| known.applied_to(sweep)), || {
        findings::with_pending(&survey, &requested)
    });
    let triage = triage(sweep, &|| Box::new(runs()), trouble.is_some(), known.as_ref(), true).await;
    let troubles = sweep.split().await?.into_iter().chain(trouble).map(|error| error.to_string());
    let mut notes = Vec::from_iter(troubles.chain(sweep.doubts().await?).chain(unmet.lines()));
    notes.extend(findings::unconfirmed(survey.values()));
    Ok(tidelock_report::sweep_report(
        &title,
        &totals,
        &seeds,
        &notes,
        &tested::count(survey.values()),
        &triage,
        &measures::merged(findings::measures_of(survey.values()).map(|(_, measures)| measures)),
    ))
}
