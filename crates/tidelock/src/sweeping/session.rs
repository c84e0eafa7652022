//! What `sweep` and `hunt` both need before they can submit a run: the store, the queue, and a
//! worker in this process if the queue is not shared with others.

use std::path::PathBuf;

use tidelock_scenario::Scenario;
use tidelock_sweep::{Choice, Proposal, Runner, Setup, Sweep};

use super::{StoreAddress, WorkerOptions, default_cache};
use crate::error::Result;

#[derive(clap::Args)]
pub struct SessionOptions {
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "DIR|s3://…")]
    pub store: String,
    #[command(flatten)]
    pub worker: WorkerOptions,
    // As `run --payloads`. Off because the store then holds all the traffic of every seed. Turn it
    // on to read packets' contents. Gain not measured; no journal entry.
    /// Store packets' payloads, not only their hashes
    #[arg(long)]
    payloads: bool,
    // Lets a repair or a hunt go on that needs files which only others' seeds have read. Off
    // because a store's writer could have your files uploaded. Turn it on if you trust all who can
    // write there. Gain not measured. See journal/bugs/layer-names-seed.md.
    /// Show your files even to runs that only the store asks for, and upload what they read
    #[arg(long, requires = "scenario")]
    allow_files: bool,
}

/// An open store and queue, for the length of one command.
pub struct Session<'a> {
    pub sweep: Sweep,
    worker: WorkerOptions,
    proposal: Option<&'a Proposal>,
    cache: PathBuf,
}

impl SessionOptions {
    pub fn propose(&self, scenario: Scenario, choice: Choice) -> Result<Proposal> {
        Ok(Proposal::new(scenario, choice.widened(self.allow_files), self.payloads)?)
    }

    /// Starts or joins the proposed sweep. With no proposal, opens the sweep that the store holds.
    /// A command that `repairs` first makes the store's journal whole.
    pub async fn open<'a>(
        &self,
        proposal: Option<&'a Proposal>,
        repairs: bool,
    ) -> Result<Session<'a>> {
        let address = StoreAddress { store: self.store.clone(), fleet: None };
        let store =
            if proposal.is_some() { address.create().await? } else { address.open().await? };
        if repairs {
            store.repair_journal().await?;
        }
        let sweep = match proposal {
            Some(proposal) => Sweep::propose(&store, proposal).await?,
            None => Sweep::open(&store).await?,
        };
        // With a proposal, the store's checkers are those of a scenario that the user has named.
        let mut worker = self.worker;
        worker.checkers.allow_checkers |= proposal.is_some();
        worker.checkers.admit(&sweep.definition.text)?;
        let cache = match (sweep.local_cache()?, proposal) {
            (Some(cache), _) => cache,
            (None, Some(_)) => default_cache()?,
            (None, None) => sweep.own_part_of(&default_cache()?),
        };
        Ok(Session { sweep, worker, proposal, cache })
    }
}

impl Session<'_> {
    pub fn setup(&self) -> Setup<'_> {
        Setup { proposal: self.proposal, has_peers: false, ..self.worker.setup(&self.cache) }
    }

    pub async fn runner(&self) -> Result<Runner> {
        Ok(Runner::new(&self.sweep, self.setup()).await?)
    }
}
