//! What a user has been told of a folder or a bucket, kept so that its rollback is noticed.
//!
//! Nothing in such a store can show that all of it was put back. So each command notes, in the user's own
//! folder, which runs it has seen with a result. A receipt is for one place and one start of a sweep, and so
//! says nothing of a copy elsewhere, or of a store that was deleted and made anew.
//!
//! Commands take no lock. Each writes a new file with all that it knows, and then deletes those that it read.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tidelock_ledger::Id;
use tidelock_untrusted::private;
use tracing::warn;

use crate::attempt::Entry;
use crate::{Error, History, RunName, Seeds, State, Survey, Sweep};

/// The folder for all of a user's receipts.
pub fn receipts_folder() -> Option<PathBuf> {
    let variable =
        |name| std::env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
    let state = variable("XDG_STATE_HOME").or_else(|| {
        Some(std::env::home_dir()?.join(".local/state")).filter(|path| path.is_absolute())
    })?;
    let ours = state.join("tidelock");
    // A failure shows when a receipt is written there.
    tidelock_inputs::cache::make_hidden_folder(&ours).ok();
    Some(ours.join("receipts"))
}

pub struct Receipt {
    store: String,
    /// `None` if none is kept here, as for a fleet, whose client has its own.
    folder: Option<PathBuf>,
    /// The files that `told` covers.
    files: Vec<PathBuf>,
    told: Told,
}

/// The runs that have got to each of the [`stages`].
type Told = [Runs; 3];

/// What a run has got to, and keeps while its ledger only grows: a result, a trace, and a second result.
fn stages(history: &History) -> [bool; 3] {
    let mut results = history.entries.iter().filter_map(Entry::result).peekable();
    let has_diverged = matches!(history.state(), State::Diverged(_));
    [results.peek().is_some(), results.any(|result| result.keeps_trace), has_diverged]
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Runs {
    seeds: Seeds,
    branches: BTreeSet<RunName>,
}

impl Runs {
    fn merge(&mut self, other: Self) {
        self.seeds = self.seeds.union(&other.seeds);
        self.branches.extend(other.branches);
    }

    /// The seeds of those of its runs that `other` lacks.
    fn seeds_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u64> {
        let seeds = self.seeds.iter().filter(|&seed| !other.seeds.contains(seed));
        seeds.chain(self.branches.difference(&other.branches).map(|run| run.seed))
    }
}

impl Sweep {
    /// It must be read before the ledger is, since other commands may add to both meanwhile.
    pub fn receipt(&self) -> Receipt {
        let folder = receipts_folder().filter(|_| self.store.embedded().is_some());
        if folder.is_none() && self.store.embedded().is_some() {
            warn!("can't keep a receipt, since the account has no home; set XDG_STATE_HOME");
        }
        let folder = folder.map(|all| self.own_part_of(&all));
        let entries = folder.iter().flat_map(fs::read_dir).flatten().flatten();
        let (mut files, mut told) = (Vec::new(), Told::default());
        // Any other file is a draft that its writer still needs.
        for entry in
            entries.filter(|entry| entry.file_name().to_string_lossy().parse::<Id>().is_ok())
        {
            let bytes = fs::read(entry.path()).unwrap_or_default();
            let earlier: Told = serde_json::from_slice(&bytes).unwrap_or_default();
            told.iter_mut().zip(earlier).for_each(|(runs, earlier)| runs.merge(earlier));
            files.push(entry.path());
        }
        Receipt { store: self.store.to_string(), folder, files, told }
    }
}

impl Receipt {
    /// Adds what `survey` has. Returns the rollback, if that lacks anything that the user was told.
    pub fn renew(&mut self, survey: &Survey) -> Option<Error> {
        let (mut told, rollback) = self.compare(survey);
        told.iter_mut().zip(&self.told).for_each(|(runs, earlier)| runs.merge(earlier.clone()));
        self.keep(told);
        rollback
    }

    /// The same, but forgets what `survey` lacks.
    pub fn reset(&mut self, survey: &Survey) -> Option<Error> {
        let (told, rollback) = self.compare(survey);
        self.keep(told);
        rollback
    }

    fn compare(&self, survey: &Survey) -> (Told, Option<Error>) {
        let mut shown = Told::default();
        for history in survey.values().take_while(|_| self.folder.is_some()) {
            let RunName { seed, branches } = &history.name;
            for (runs, _) in shown.iter_mut().zip(stages(&history)).filter(|(_, is_in)| *is_in) {
                match branches.is_empty() {
                    true => runs.seeds.insert(*seed),
                    false => _ = runs.branches.insert(history.name.clone()),
                }
            }
        }
        let gone = self.told.iter().zip(&shown).flat_map(|(told, shown)| told.seeds_beyond(shown));
        let (store, seeds) = (self.store.clone(), Seeds::from_iter(gone));
        (shown, (!seeds.is_empty()).then_some(Error::GoneBack { store, seeds }))
    }

    fn keep(&mut self, told: Told) {
        let Some(folder) = self.folder.as_ref().filter(|_| told != self.told) else { return };
        let file = folder.join(Id::random().to_string());
        let write = || -> io::Result<()> {
            private::folder(folder, |_| true)?;
            private::write(&file, serde_json::to_vec(&told)?)
        };
        match write() {
            Ok(()) => {
                let covered = std::mem::replace(&mut self.files, vec![file]);
                covered.into_iter().for_each(|file| _ = fs::remove_file(file));
            }
            Err(error) => warn!("can't keep a receipt in {}: {error}", folder.display()),
        }
        self.told = told;
    }
}
