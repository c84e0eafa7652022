//! Lets a sweep go on beside a *namesake*: a new file whose name is like those that its guests draw.
//!
//! The store's [family](tidelock_inputs::Family) tells workers that such a file is missing. So the submitter reads each
//! run's own list, to see that none has missed it, and adds a layer that excepts the name. A seed that then asks
//! for the file waits for a submitter, as for any other new path.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::{Listing, Name};
use tracing::warn;

use crate::contents::PARALLEL_FILES;
use crate::identity::USE_ANOTHER;
use crate::layers::Layer;
use crate::origin::confirmed;
use crate::{Error, History, Result, Runner, Watch, blocking};

const REMOVE_IT: &str =
    "remove the new file, or leave out the scenario to go on with the stored files";

impl Runner {
    /// As [`confirm_layers`](Self::confirm_layers), and then for the families that those runs bear out.
    pub(crate) async fn confirm_layers_and_families(&self) -> Result<()> {
        let (Some(origin), Some(mut layers)) = (&self.origin, self.confirm_layers().await?) else {
            return Ok(());
        };
        let (ours, stored) = (origin.clone(), layers.listing.clone());
        let families = blocking(move || ours.seen().families_among(&stored, &ours.source)).await?;
        if families == Listing::default() {
            return Ok(());
        }
        let families = families.in_terms_of(&layers.listing);
        let exceptions = families.beyond(&layers.listing);
        if exceptions.has_families() && exceptions == exceptions.exceptions() {
            let (mut watch, mut read) = (self.sweep.watch().await?, BTreeSet::new());
            self.require_none_missed(&exceptions, &watch, &mut read).await?;
            let layer = Layer { runs: Vec::new(), listing: exceptions };
            layers.push(&layer, &self.sweep, async { Ok(()) }).await?;
            // Workers that had not heard of the layer may have finished more meanwhile.
            watch.read().await?;
            self.require_none_missed(&layer.listing, &watch, &mut read).await?;
            self.bundle.refresh().await?;
        }
        confirmed(&layers.listing, &families, &self.sweep)?;
        origin.remember(&families, &self.sweep);
        origin.saw(&families)
    }

    /// Fails unless the runs of `watch` are known to have missed none of the `exceptions`. Those whose views have been
    /// `read` are.
    async fn require_none_missed(
        &self,
        exceptions: &Listing,
        watch: &Watch,
        read: &mut BTreeSet<Option<tidelock_inputs::Hash>>,
    ) -> Result<()> {
        let has_result = |history: &History| history.results().next().is_some();
        let mut runs = Vec::from_iter(watch.survey().values().filter(|run| has_result(run)));
        runs.retain(|history| read.insert(history.view()));
        if !runs.is_empty() {
            warn!(
                "a new file is named like those that guests draw; reading {} runs, in case one has missed it",
                runs.len()
            );
        }
        let check = |history: std::sync::Arc<History>| async move {
            let Some(seen) = self.sweep.seen_by(&history, watch).await? else {
                let problem = format!(
                    "a new file is named like those that guests draw, and seed {} has no trace to show that it never looked for it",
                    history.name
                );
                return Err(Error::refused(problem, REMOVE_IT));
            };
            let is_excepted = |path: &&Name| exceptions.excepts(path);
            let Some(path) = seen.misses().find(is_excepted) else { return Ok(()) };
            let problem = format!("seed {} has missed {path}, which is there now", history.name);
            Err(Error::refused(problem, format!("{USE_ANOTHER}, or {REMOVE_IT}")))
        };
        stream::iter(runs).map(check).buffered(PARALLEL_FILES).try_collect().await
    }
}
