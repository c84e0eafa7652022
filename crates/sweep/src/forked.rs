//! A worker cuts the beginning that the runs of a fork share out of its first run.

use std::path::PathBuf;
use std::sync::Arc;

use tidelock_ledger::Fact;
use tokio::sync::OnceCell;

use crate::beginning::{Beginning, Gaps};
use crate::error::cannot;
use crate::{Result, Runner, blocking};

/// A worker's beginning, once it has made a run. That is `None` if the runs have nothing in common.
pub(crate) type OwnBeginning = OnceCell<Option<Arc<Beginning>>>;

impl Runner {
    /// Returns what the archive of the run at `out` can leave out, if the sweep forks.
    pub(crate) async fn gaps_in(&self, out: PathBuf) -> Result<Option<Gaps>> {
        let Some(fork) = self.sweep.definition.course.fork else { return Ok(None) };
        let cut = || async {
            let (scratch, out) = (self.scratch_folder()?, out.clone());
            let file =
                tempfile::tempfile_in(&scratch).map_err(cannot("write in", scratch.path()))?;
            let naming = Fact::of_sweep(self.sweep.id, self.sweep.naming());
            let cut = blocking(move || Beginning::cut(&out, fork.at(), naming, file)).await;
            cut.map(|beginning| beginning.map(Arc::new))
        };
        let beginning = self.beginning.get_or_try_init(cut).await?.clone();
        blocking(move || beginning.map(|beginning| beginning.gaps_in(&out)).transpose()).await
    }
}
