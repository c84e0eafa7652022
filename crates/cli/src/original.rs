//! Opening a stored run in order to run it again.

use std::ops::Range;
use std::path::Path;

use tidelock_inputs::{Change, Listing, Source};
use tidelock_protocol::Instant;
use tidelock_runner::{Alone, Bundled, Kept, Original, Recipe, source_in, version};
use tidelock_scenario::Places;
use tidelock_trace::{Durability, Manifest, Outcome, Run};
use tidelock_untrusted::private::temporary_folder;
use tidelock_untrusted::{Escaped, parent_of};

use crate::attempt::{self, RunOptions};
use crate::error::{Error, Exit, Result};
use crate::output::advise;
use crate::provenance;

/// For a run whose failures this build would name in other words.
pub const JUDGE_AGAIN: &str =
    "`tidelock replay RUN --out RUN2` has this build judge it; then give RUN2";

/// A run's folder or a bundle, if it can be run again here. Its guests see only what it lists, unless
/// it is [another build's](for_this_build).
pub fn open(path: &Path) -> Result<Original> {
    open_with(path, Source::confined_to)
}

/// A run's folder, to be shown and not run again.
pub fn open_to_show(path: &Path) -> Result<Run> {
    let run = Run::open_even_if_interrupted(path)?;
    if run.manifest().verdict.outcome == Outcome::Interrupted {
        advise(format_args!(
            "note: {}",
            tidelock_trace::Error::Interrupted(run.manifest().ended_ns)
        ));
    }
    Ok(run)
}

/// As [`open`], but if its files come from the store that the user fetched it from, it has them all.
pub fn open_for_other_seeds(path: &Path) -> Result<Original> {
    open_with(path, |source, _| source)
}

fn open_with(path: &Path, confine: fn(Source, &Listing) -> Source) -> Result<Original> {
    let original = if path.is_file() {
        let Bundled { manifest, recipe, source } = Bundled::open(path)?;
        Original { recipe, source, kept: Kept::Bundle(manifest) }
    } else {
        let manifest = Manifest::read_even_if_digest_only(path)?;
        let recipe = Recipe::in_folder(path, &manifest)?;
        let source = provenance::source(&manifest, &recipe)?;
        let kept = match Run::open(path) {
            Err(_) if manifest.digest_only || manifest.version != version() => {
                Kept::Bundle(manifest)
            }
            run => Kept::Folder(run?),
        };
        Original { source, recipe, kept }
    };
    note_build(original.manifest());
    let listed = confine(original.source.clone(), &original.recipe.inputs);
    let source = for_this_build(listed, path, original.manifest(), &original.recipe)?;
    Ok(Original { source, ..original })
}

/// This build may look at paths that another build's run doesn't list. In a folder that the user
/// made here they are this machine's. In any other run they are missing, so that nothing leaks.
pub fn for_this_build(
    listed: Source,
    run: &Path,
    manifest: &Manifest,
    recipe: &Recipe,
) -> Result<Source> {
    Ok(if manifest.version == version() {
        listed
    } else if run.is_dir() && provenance::was_made_by_user(manifest, recipe) {
        listed.or(source_in(recipe.scenario.places())?)
    } else {
        listed.or_missing(&recipe.inputs)
    })
}

/// Says which build gives the run's digest, unless this one does.
pub fn note_build(manifest: &Manifest) {
    let this = version();
    if manifest.version != this {
        let version = Escaped::field(&manifest.version);
        let commit = manifest.commit().map(|commit| format!(" (commit {commit})"));
        advise(format_args!(
            "note: Tidelock {version}{} made this run, and gives its digest. This is {this}, so the digest may not hold",
            commit.unwrap_or_default()
        ));
    }
}

/// One of a run's hosts, with the packets that reach it up to the time `last`.
pub fn single_out<'a>(
    original: &'a Original,
    name: &str,
    last: Instant,
    how: &RunOptions,
) -> Result<Alone<'a>> {
    let alone = Alone::new(original, name, last, how.options_for_repeat(Durability::Synced))?;
    capture(&alone, alone.end()..alone.end())?;
    Ok(alone)
}

/// Unless the host's packets are known until the start of `until`, captures them until its end.
pub fn capture(alone: &Alone<'_>, until: Range<Instant>) -> Result<()> {
    require_recorded(alone.original.manifest(), Some(alone.name()))?;
    if alone.find_capture(until.start) {
        return Ok(());
    }
    if alone.captures_by_running() {
        advise(format_args!(
            "note: running all hosts once, to capture what reaches {}",
            alone.name()
        ));
    }
    attempt::watched(until.end.min(alone.end()), |watch| alone.capture(until.end, watch))
}

/// A replay of one host has nothing to compare the others with. `None` stands for all hosts.
pub fn require_recorded(manifest: &Manifest, wanted: Option<&str>) -> Result<()> {
    match manifest.only_host() {
        Some(name) if wanted != Some(name) => {
            let problem = format_args!("this run holds only {name}");
            Err(Error::new(Exit::BadInput, problem).help("use the run that it came from"))
        }
        _ => Ok(()),
    }
}

/// This machine's files, if it still has those that the run lists. Its scenario may be a stranger's,
/// so guests must be confined to those. A folder may have gained names that no guest asked for: Python lists its script's
/// folder, where logs and reports tend to be put.
pub fn unchanged_source(places: &Places, inputs: &Listing, is_own: bool) -> Result<Source> {
    let help = "restore it, or replay a bundle that was made before the change";
    let source = source_in(places).map_err(|error| Error::from(error).help(help))?;
    if !is_own {
        let help = "if the run is yours, `tidelock bundle --allow-files` makes a bundle to replay";
        inputs.require_few_holes(&source).map_err(|error| Error::from(error).help(help))?;
    }
    let changes = inputs.changes(&source)?;
    if changes.iter().all(Change::is_growth) {
        for growth in &changes {
            advise(format_args!("note: {growth}, which guests won't see"));
        }
        return Ok(source);
    }
    let listed: String = changes.iter().take(20).map(|change| format!("\n  {change}")).collect();
    Err(Error::new(Exit::BadInput, format_args!("an input has changed:{listed}")).help(help))
}

/// Beside the original if that can be written to, where there was room for one such run.
pub fn scratch_folder(original: &Path) -> Result<tempfile::TempDir> {
    let make = |parent: &Path| temporary_folder(parent, ".tidelock-");
    Ok(make(parent_of(original)).or_else(|_| make(&std::env::temp_dir()))?)
}
