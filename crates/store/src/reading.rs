//! Reads many of a store's runs, each in a temporary folder, with one look at the ledger for all.

use std::path::Path;

use tidelock_trace::{Manifest, Run};
use tidelock_untrusted::private::temporary_folder;

use crate::archive::Files;
use crate::error::cannot;
use crate::traces::Packed;
use crate::{Error, History, Result, Sweep, Watch, blocking};

impl Sweep {
    /// Returns what `read` finds in the run of `history`. It is called on a thread that may block, and the run has no `hosts/`.
    pub async fn read_run<T: Send + 'static>(
        &self,
        watch: &Watch,
        history: &History,
        read: impl FnOnce(&Run) -> tidelock_trace::Result<T> + Send + 'static,
    ) -> Result<T> {
        let parent = std::env::temp_dir();
        let unpack = async |packed: Packed| {
            let folder =
                temporary_folder(&parent, ".tidelock-").map_err(cannot("write in", &parent))?;
            packed.unpack_only(Files::WithoutHosts, folder.path()).await.map(|_| folder)
        };
        let folder = self.with_any_copy(watch, history, &parent, unpack).await?;
        Ok(blocking(move || read(&Run::open(folder.path())?)).await?)
    }

    pub async fn read_manifest(&self, watch: &Watch, history: &History) -> Result<Manifest> {
        let head = async |packed: Packed| Ok(packed.head().await?.0);
        self.with_any_copy(watch, history, &std::env::temp_dir(), head).await
    }

    async fn with_any_copy<T>(
        &self,
        watch: &Watch,
        history: &History,
        folder: &Path,
        open: impl AsyncFn(Packed) -> Result<T>,
    ) -> Result<T> {
        let mut failure = Error::Missing(format!("the trace of seed {}", history.name));
        for place in watch.copies_of(history) {
            let read =
                async { open(self.download_whole(&place, watch.holdings(), folder).await?).await };
            match read.await {
                Err(error) if error.may_pass() => failure = error,
                read => return read,
            }
        }
        Err(failure)
    }
}
