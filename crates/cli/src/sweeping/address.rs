//! The one way from a command line to a store: a folder, a bucket, or a name on a fleet.

use std::path::{Path, PathBuf};

use tidelock_sweep::{Store, Sweep};

use super::until_signal;
use crate::error::{Error, Exit, Result};

#[derive(Clone, Debug, PartialEq, clap::Args)]
pub struct StoreAddress {
    /// A folder, s3://BUCKET/PREFIX, or with --fleet a sweep's name
    pub store: String,
    /// The fleet that holds the sweep
    #[arg(long, value_name = "FLEET.json")]
    pub fleet: Option<PathBuf>,
}

impl StoreAddress {
    /// For a command that takes a run's folder too. `None` if `path` is not meant as a store.
    pub fn unless_run(path: &Path, fleet: Option<PathBuf>) -> Option<Self> {
        let store = path.to_str().filter(|store| fleet.is_some() || Sweep::is_stored_at(store))?;
        Some(Self { store: store.into(), fleet })
    }

    pub async fn open(&self) -> Result<Store> {
        match &self.fleet {
            Some(plan) => on_fleet(&self.store, plan),
            None => Ok(Sweep::open_store(&self.store).await?),
        }
    }

    /// The same, but makes a folder if there is none.
    pub async fn create(&self) -> Result<Store> {
        match &self.fleet {
            Some(plan) => on_fleet(&self.store, plan),
            None => Ok(Sweep::create_store(&self.store).await?),
        }
    }

    /// Does `task` with the sweep that is stored here.
    pub fn with_sweep<T>(&self, task: impl AsyncFnOnce(Sweep) -> Result<T>) -> Result<T> {
        let done = until_signal(async { task(Sweep::open(&self.open().await?).await?).await });
        done?.ok_or_else(|| Error::new(Exit::NoResult, "interrupted"))
    }

    /// The same place, as named from any working directory.
    pub fn absolute(&self) -> Self {
        let folder = std::fs::canonicalize(&self.store).ok().filter(|_| self.fleet.is_none());
        let store = folder.as_ref().and_then(|path| path.to_str()).unwrap_or(&self.store).into();
        Self { store, fleet: self.fleet.as_ref().and_then(|plan| std::path::absolute(plan).ok()) }
    }
}

#[cfg(feature = "fleet")]
fn on_fleet(name: &str, path: &Path) -> Result<Store> {
    use std::sync::Arc;

    use tidelock_fleet::{Client, Plan};
    use tidelock_sweep::is_letter_of_name;

    use crate::commands::fleet::{bad_input, shelves_of};

    let is_word =
        |word: &str| (1..=200).contains(&word.len()) && word.chars().all(is_letter_of_name);
    if !name.splitn(2, '@').all(is_word) {
        let help = "on a fleet it has up to 200 letters, digits and any of . _ - /";
        return Err(bad_input(format_args!("{name:?} is no name for a sweep")).help(help));
    }
    let plan = Plan::read(path).map_err(bad_input)?;
    super::log_warnings();
    let keepers = Client::new(&plan).map_err(bad_input)?;
    let shelves = shelves_of(&plan, &keepers)?;
    Ok(Store::on_fleet(name, path, Arc::new(keepers.clone()), shelves)
        .audited_by(Arc::new(keepers)))
}

#[cfg(not(feature = "fleet"))]
fn on_fleet(_name: &str, _path: &Path) -> Result<Store> {
    Err(without_fleet())
}

#[cfg(not(feature = "fleet"))]
pub fn without_fleet() -> Error {
    let problem = "this build of Tidelock can't use a fleet, because it lacks the `fleet` feature";
    Error::new(Exit::BadInput, problem).help("build it without --no-default-features")
}
