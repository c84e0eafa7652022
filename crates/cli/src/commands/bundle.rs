use std::path::PathBuf;

use tidelock_runner::{Bundled, Recipe};
use tidelock_trace::Manifest;

use crate::allocator;
use crate::error::{Exit, Result};
use crate::original::{note_build, unchanged_source};
use crate::output::{advise, conclude, require_vacant};
use crate::own_files::OwnFiles;
use crate::provenance;

/// Pack a run's scenario and all that it read into one file, which replays anywhere
#[derive(clap::Args)]
#[command(after_help = "\
The bundle includes any key or secret that a guest read.

Example:
  tidelock bundle run41 --out run41.bundle
  tidelock replay run41.bundle")]
pub struct Bundle {
    /// A run's folder
    run: PathBuf,
    /// The file to make, which must not exist [default: RUN.bundle]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    own_files: OwnFiles,
}

impl Bundle {
    pub fn execute(self) -> Result<Exit> {
        let manifest = Manifest::read(&self.run)?;
        let out = match self.out {
            Some(out) => out,
            None if self.run.file_name().is_some() => self.run.with_added_extension("bundle"),
            None => self.run.canonicalize()?.with_added_extension("bundle"),
        };
        require_vacant(&out)?;
        allocator::limit_for(&self.run);
        let (places, inputs) =
            (Recipe::places_of(&self.run, &manifest)?, Recipe::inputs_of(&manifest)?);
        // Images have limits of their own, and files are streamed.
        allocator::limit_to(u64::MAX);
        // The run's store must be read before any look at this machine's files.
        provenance::copied(&manifest);
        let is_own = self.own_files.allow_files || provenance::are_files_allowed(&manifest);
        let source = unchanged_source(&places, &inputs, is_own)?;
        self.own_files.admit(&manifest, &places, &inputs)?;
        Bundled::write(&out, &self.run, &manifest, &inputs, &source)?;
        note_build(&manifest);
        advise(format_args!("bundled {} files", inputs.contents().len()));
        conclude(Exit::Passed, out.display())
    }
}
