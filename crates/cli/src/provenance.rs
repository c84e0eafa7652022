//! Where a run came from. What a run says of itself can't be trusted, so the commands that make and
//! fetch runs record its origin in the user's cache, where nothing that comes with a run can reach.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use tidelock_inputs::Source;
use tidelock_report::triage::Shrunk;
use tidelock_runner::{Recipe, user_cache, work_cache};
use tidelock_sweep::{CopiedInputs, Sweep, receipts_folder};
use tidelock_trace::{Digest, Manifest};
use tidelock_untrusted::private;

use crate::error::Result;
use crate::original::unchanged_source;
use crate::output::advise;
use crate::sweeping::{StoreAddress, block_on, default_cache};

/// In the user's cache, this holds the path of the scenario file that the user named to make the run.
const MADE: &str = "made";
const EXPLAINED: &str = "explained";
const SHRUNK: &str = "shrunk";
/// The location of the store that has the run's inputs.
const FETCHED: &str = "fetched";
/// The path of the file that leads to that store's fleet, or nothing.
const FLEET: &str = "fleet";
/// The inputs that have been copied from that store, or `null` if that has failed.
const COPIED: &str = "copied";
/// Empty. It says that the user has chosen, or allowed, the files that the run lists.
const ALLOWED: &str = "allowed";
/// Empty. It says that the user has run this very scenario here, and so has shown it their files before.
const OWN: &str = "own";

/// The manifest has the checksums of the scenario and its checkers, so its hash covers those.
fn record(kind: &str, manifest: &Manifest) -> Option<PathBuf> {
    Some(records()?.join(kind).join(Digest::of(&manifest.to_bytes()).to_string()))
}

/// A user without a home has a cache among the temporary folders, where a stranger's archive may be
/// unpacked too. No archive can choose when a folder was born, so it can't plant records there.
fn records() -> Option<PathBuf> {
    user_cache().or_else(|| {
        let cache = work_cache().ok()?;
        let born = cache.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
        Some(cache.join(born.as_nanos().to_string()))
    })
}

fn write(kind: &str, manifest: &Manifest, text: &str) {
    if let Some(path) = record(kind, manifest) {
        path.parent().map(fs::create_dir_all);
        private::write(&path, text).ok();
    }
}

fn read(kind: &str, manifest: &Manifest) -> Option<String> {
    fs::read_to_string(record(kind, manifest)?).ok()
}

/// Keeps what `explain` has found, for `report`.
pub fn note_explanation(manifest: &Manifest, json: &str) {
    write(EXPLAINED, manifest, json);
}

pub fn explanation(manifest: &Manifest) -> Option<serde_json::Value> {
    serde_json::from_str(&read(EXPLAINED, manifest)?).ok()
}

fn shrunk_folder(signature: &str) -> Option<PathBuf> {
    Some(records()?.join(SHRUNK).join(Digest::of(signature.as_bytes()).to_string()))
}

/// Keeps what `shrink` has made of the failure with `signature` in the run `original`, for the report of its store.
pub fn note_shrunk(original: &Manifest, signature: &str, shrunk: &Shrunk) {
    if let (Some(folder), Ok(json)) = (shrunk_folder(signature), serde_json::to_vec(shrunk)) {
        fs::create_dir_all(&folder).ok();
        private::write(&folder.join(original.digest.to_string()), json).ok();
    }
}

/// Returns each such result, after the digest of its original.
pub fn shrunk_runs(signature: &str) -> Vec<(String, Shrunk)> {
    let entries = shrunk_folder(signature).and_then(|folder| fs::read_dir(folder).ok());
    let read = |entry: fs::DirEntry| {
        let shrunk = serde_json::from_slice(&fs::read(entry.path()).ok()?).ok()?;
        Some((entry.file_name().into_string().ok()?, shrunk))
    };
    entries.into_iter().flatten().flatten().filter_map(read).collect()
}

pub fn note_made(manifest: &Manifest, scenario: &Path) {
    write(MADE, manifest, &scenario.to_string_lossy());
}

/// Whether the user made this very run here, from a scenario file that still says the same.
pub fn was_made_by_user(manifest: &Manifest, recipe: &Recipe) -> bool {
    let text = read(MADE, manifest).and_then(|path| fs::read_to_string(path).ok());
    text.is_some_and(|text| recipe.scenario.is_read_from(&text))
}

pub fn note_files_allowed(manifest: &Manifest) {
    write(ALLOWED, manifest, "");
}

pub fn are_files_allowed(manifest: &Manifest) -> bool {
    read(ALLOWED, manifest).is_some()
}

pub fn note_own(manifest: &Manifest) {
    note_files_allowed(manifest);
    write(OWN, manifest, "");
}

pub fn is_own(manifest: &Manifest) -> bool {
    read(OWN, manifest).is_some()
}

/// The empty file that says that the user has swept this store's scenario. It outlives the cache.
fn sweep_record(sweep: &Sweep) -> Option<PathBuf> {
    Some(receipts_folder()?.with_file_name("sweeps").join(format!("{}-{}", sweep.id, sweep.start)))
}

/// If this fails, `fetch` only asks for leave that it need not have.
pub fn note_own_sweep(sweep: &Sweep) {
    if let Some(path) = sweep_record(sweep) {
        path.parent().map(fs::create_dir_all);
        fs::write(path, "").ok();
    }
}

pub fn is_own_sweep(sweep: &Sweep) -> bool {
    sweep_record(sweep).is_some_and(|path| path.exists())
}

pub fn note_fetched(manifest: &Manifest, address: &StoreAddress) {
    let StoreAddress { store, fleet } = address.absolute();
    write(FETCHED, manifest, &store);
    write(FLEET, manifest, &fleet.unwrap_or_default().to_string_lossy());
    record(COPIED, manifest).map(fs::remove_file);
}

/// A run that was `made` from a fetched one has the same copy of the store's inputs. Reading the store
/// again would tell its writer that the first run had worked with this machine's files.
pub fn inherit_store(made: &Manifest, original: &Manifest) {
    for kind in [FETCHED, FLEET, COPIED] {
        read(kind, original).inspect(|text| write(kind, made, text));
    }
}

pub fn store_of(manifest: &Manifest) -> Option<StoreAddress> {
    let fleet = read(FLEET, manifest).filter(|path| !path.is_empty()).map(PathBuf::from);
    Some(StoreAddress { store: read(FETCHED, manifest)?, fleet })
}

/// The inputs of the store that the user fetched the run from. That store is read only the first time,
/// and whether or not they are needed. If it were read when this machine's files differ from the run's,
/// its writer could forge a run to test a guess at any of them, and watch for the reads.
pub fn copied(manifest: &Manifest) -> Option<CopiedInputs> {
    let store = store_of(manifest)?;
    if let Some(json) = read(COPIED, manifest) {
        return serde_json::from_str(&json).ok().flatten();
    }
    let copied = block_on(async {
        let sweep = Sweep::open(&store.open().await?).await?;
        Ok(tidelock_sweep::copy_inputs(&sweep, &default_cache()?).await?)
    });
    let copied = copied.ok();
    write(COPIED, manifest, &serde_json::to_string(&copied).ok()?);
    copied
}

/// The files that a run saw: this machine's, or else all those in the store that the user fetched it from.
pub fn source(manifest: &Manifest, recipe: &Recipe) -> Result<Source> {
    let copied = copied(manifest);
    let own =
        unchanged_source(recipe.scenario.places(), &recipe.inputs, are_files_allowed(manifest));
    own.map(|source| source.confined_to(&recipe.inputs)).or_else(|changed| {
        let Some(StoreAddress { store, .. }) = store_of(manifest) else { return Err(changed) };
        // A later build's replay of the store's run also lists paths that it took as missing.
        let is_whole = |stored: &Source| {
            let changes = recipe.inputs.changes(&stored.clone().or_missing(&recipe.inputs));
            changes.is_ok_and(|changes| changes.is_empty())
        };
        let Some(source) = copied.map(CopiedInputs::into_source).filter(is_whole) else {
            return Err(changed.help(format_args!("if {store} has its files, fetch the run again")));
        };
        advise(format_args!("note: the run's inputs have changed here; taking them from {store}"));
        Ok(source.clone().or(source.confined_to(&recipe.inputs)))
    })
}
