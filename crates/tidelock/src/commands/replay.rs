use std::path::{Path, PathBuf};

use tidelock_inputs::Source;
use tidelock_kernel::syscall::signature;
use tidelock_runner::{Attempt, Bundled, Recipe, VERSION, source_of};
use tidelock_trace::{Durability, Manifest, Run};

use crate::attempt::{self, Computing};
use crate::error::{Error, Exit, Result};
use crate::output::{conclude, note};

/// Run a stored run again, and compare the two
#[derive(clap::Args)]
#[command(after_help = "\
Exits with 0 if the two are identical, even if both failed; with 1 if they differ; and with 2 if
a file that the run read has changed.

Example:
  tidelock replay run41 --workers 1")]
pub struct Replay {
    /// A run's folder, or a bundle
    run: PathBuf,
    /// Keep the new run in this folder
    #[arg(long, value_name = "RUN2")]
    out: Option<PathBuf>,
    #[command(flatten)]
    computing: Computing,
}

impl Replay {
    pub fn execute(self) -> Result<Exit> {
        if self.run.is_file() {
            let Bundled { manifest, mut recipe, source } = Bundled::open(&self.run)?;
            for name in recipe.scenario.drop_checkers() {
                note(format_args!("note: skipping check `{name}`: a bundle holds no checker"));
            }
            return self.replay(&manifest, &recipe, source, None);
        }
        let original = Run::open(&self.run)?;
        let manifest = original.manifest();
        let recipe = Recipe::read(manifest, &|name| Ok(original.attachment(name)?))?;
        let source = unchanged_source(&recipe)?;
        self.replay(manifest, &recipe, source, Some(&original))
    }

    fn replay(
        &self,
        manifest: &Manifest,
        recipe: &Recipe,
        source: Source,
        original: Option<&Run>,
    ) -> Result<Exit> {
        if manifest.version != VERSION {
            let problem =
                format!("Tidelock {} made this run, and this is {VERSION}", manifest.version);
            return Err(Error::new(Exit::BadInput, problem).help("replay it with that version"));
        }
        let scratch;
        let (out, durability) = match &self.out {
            Some(out) => (out.clone(), Durability::Synced),
            None => {
                scratch = scratch_folder(&self.run)?;
                (scratch.path().join("replay"), Durability::Scratch)
            }
        };
        let attempt = Attempt::new(&recipe.scenario, recipe.seed, source)?;
        let finished = attempt::run(attempt, &out, self.computing.options(durability))?;
        attempt::summarise(&finished);

        let (first, second) = (manifest.digest, finished.manifest.digest);
        if first == second {
            return conclude(Exit::Passed, format_args!("identical: digest {first}"));
        }
        if let Some(original) = original {
            tidelock_trace::diff(original, &Run::open(&out)?, signature)?
                .into_iter()
                .for_each(note);
        }
        conclude(Exit::Failed, format_args!("different: digest {first}, and now {second}"))
    }
}

/// This machine's files, if they are still what the run saw.
pub fn unchanged_source(recipe: &Recipe) -> Result<Source> {
    let help = "restore it, or replay a bundle that was made before the change";
    let source = source_of(&recipe.scenario).map_err(|error| Error::from(error).help(help))?;
    let changes = recipe.inputs.changes(&source)?;
    if changes.is_empty() {
        return Ok(source);
    }
    let listed: String = changes.iter().take(20).map(|change| format!("\n  {change}")).collect();
    Err(Error::new(Exit::BadInput, format_args!("an input has changed:{listed}")).help(help))
}

/// Beside the original if that can be written to, where there was room for one such run.
fn scratch_folder(original: &Path) -> Result<tempfile::TempDir> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(".tidelock-");
    let beside = original.parent().filter(|parent| *parent != "").unwrap_or(".".as_ref());
    Ok(builder.tempdir_in(beside).or_else(|_| builder.tempdir())?)
}
