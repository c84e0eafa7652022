use std::path::PathBuf;

use tidelock_runner::{Bundled, Recipe};
use tidelock_trace::Manifest;

use crate::error::{Exit, Result};
use crate::output::{conclude, require_vacant};
use crate::provenance;
use crate::sweeping::{StoreAddress, default_cache};

/// Copy one seed's run out of a sweep's store
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidelock fetch relay.store --seed 41 --out run41
  tidelock replay run41")]
pub struct Fetch {
    #[command(flatten)]
    address: StoreAddress,
    #[arg(long, value_name = "N")]
    seed: u64,
    /// The run's folder, which must not exist
    #[arg(long, value_name = "RUN")]
    out: PathBuf,
    /// Which of a seed's runs: a hunt's branches share a seed. The first few characters are enough
    #[arg(long)]
    digest: Option<String>,
    // Off because it copies every file that the run read, secrets included. Turn it on to replay
    // elsewhere. Gain not measured; no journal entry.
    /// Also make a bundle, which replays on a machine that lacks the programs
    #[arg(long, value_name = "FILE")]
    bundle: Option<PathBuf>,
}

impl Fetch {
    pub fn execute(self) -> Result<Exit> {
        self.bundle.as_deref().map(require_vacant).transpose()?;
        let digest = self.address.with_sweep(async |sweep| {
            let digest = sweep.fetch(self.seed, self.digest.as_deref(), &self.out).await?;
            let manifest = Manifest::read(&self.out)?;
            provenance::note_fetched(&manifest, &self.address);
            if let Some(bundle) = &self.bundle {
                let inputs = Recipe::inputs_of(&manifest)?;
                let source = sweep.copy_inputs(&default_cache()?).await?.into_source();
                Bundled::write(bundle, &self.out, &manifest, &inputs, &source)?;
            }
            Ok(digest)
        })?;
        conclude(Exit::Passed, format_args!("digest {digest}"))
    }
}
