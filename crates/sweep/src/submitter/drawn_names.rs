//! What a submitter does before it detaches, so that workers can answer for names that guests draw at random.

use std::sync::Arc;

use tidelock_inputs::Listing;

use super::Submitter;
use crate::{History, Result};

impl Submitter {
    /// A name that the first run has missed may be drawn from the seed, as by `mkstemp`. Every other seed would
    /// then wait for a submitter that has left. Only a second run shows that, so it makes one, and stores no result.
    pub(super) async fn find_drawn_names(&self) -> Result<()> {
        let runner = &self.local_runner;
        let has_result = |history: &Arc<History>| history.results().next().is_some();
        // The first run may be outstanding too, for its rerun, and would draw the same names.
        let unmade = self.outstanding.iter().find(|run| !has_result(&self.feed.fold.history(run)));
        let (Some(origin), Some(run)) = (&runner.origin, unmade) else {
            return Ok(());
        };
        let results = self.feed.fold.lock().survey.values().filter(has_result).take(2).count();
        if results == 1
            && origin.seen().misses().next().is_some()
            && runner.sees_origin(run)
            && let Ok(seen) = runner.dry_run(run.clone(), runner.bundle.listing().await?).await?
            && origin.new_families(run, &seen).await? != Listing::default()
        {
            runner.bundle.add(run, &seen, origin).await?;
        }
        Ok(())
    }
}
