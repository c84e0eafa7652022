//! `--known`: where the failures are listed that are no news.

use std::fs;
use std::path::Path;

use tidelock_hunt::findings::Unmet;
use tidelock_hunt::{Known, Sorted};
use tidelock_scenario::Scenario;
use tidelock_sweep::Sweep;

use super::StoreAddress;
use crate::error::{Error, Exit, Result};
use crate::output::note;

#[derive(clap::Args)]
pub struct KnownFailures {
    /// Sort the failures into new, ongoing and not seen, by those of an earlier store, or of a file that
    /// `tidelock known add` keeps. It may be given several times
    #[arg(long, value_name = "STORE|FILE")]
    known: Vec<String>,
}

impl KnownFailures {
    pub fn is_given(&self) -> bool {
        !self.known.is_empty()
    }

    /// A run must go on after a known failure, or that could hide a new one.
    pub fn apply_to(&self, scenario: Scenario) -> Result<Scenario> {
        Ok(if self.is_given() { scenario.outlasting_failures()? } else { scenario })
    }

    /// Returns `None` if none were given. `own` is the store whose failures are to be compared with them.
    pub fn read(&self, own: &StoreAddress) -> Result<Option<Known>> {
        let mut all = None::<Known>;
        for place in &self.known {
            let is_stored = Sweep::is_stored_at(place);
            let address = StoreAddress {
                store: place.clone(),
                fleet: own.fleet.clone().filter(|_| !is_stored),
            };
            let known = if Path::new(place).exists() && !Path::new(place).is_dir() {
                read_file(place.as_ref())?.1
            } else if address.absolute() == own.absolute() {
                let problem =
                    format_args!("--known {place} is this very store, so nothing could be new");
                return Err(Error::new(Exit::BadInput, problem).help("give an earlier store"));
            } else if is_stored || address.fleet.is_some() {
                read_store(&address)?
            } else {
                let problem = format_args!("--known {place} is neither a file nor a store");
                let help = "if no failure is known yet, give an empty file";
                return Err(Error::new(Exit::BadInput, problem).help(help));
            };
            all.get_or_insert_default().merge(known);
        }
        Ok(all)
    }
}

/// Returns the file's text, and what it lists.
pub fn read_file(path: &Path) -> Result<(String, Known)> {
    let read = || {
        let text = fs::read_to_string(path).map_err(|error| error.to_string())?;
        Known::parse(&text).map(|known| (text, known))
    };
    read().map_err(|problem: String| {
        Error::new(
            Exit::BadInput,
            format_args!("can't read the known failures in {}: {problem}", path.display()),
        )
        .help("the file is a list in YAML and UTF-8, with a line `- signature: TEXT` for each")
    })
}

/// A failure that a damaged store has lost only comes up as new, so the rest of that store will do.
fn read_store(address: &StoreAddress) -> Result<Known> {
    address.with_sweep(async |sweep| {
        let (survey, trouble) = sweep.survey().await?;
        if let Some(trouble) = trouble {
            note(format_args!(
                "warning: {} may lack some known failures: {trouble}",
                address.store
            ));
        }
        Ok(Known::from_runs(&Sorted::of(&sweep, survey.values(), &Unmet::default(), None).triage))
    })
}
