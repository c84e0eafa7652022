//! What a copy's own bytes say: whether it is whole, and which runs it holds.

use tidelock_inputs::Hash;
use tidelock_ledger::{BlobCopy, Holdings, Reading, RunId, Standing};
use tracing::warn;

use crate::watch::loss_of;
use crate::{Error, Result, Sweep, blob};

impl Sweep {
    /// Reads all of `copy`. The ledger is told of a loss that it doesn't know, if the caller may write to it.
    pub(crate) async fn examine(&self, copy: &BlobCopy, holdings: &Holdings) -> Reading {
        let reading = self.store.shelves.check(copy).await.into();
        if let (Reading::Damaged(problem), Standing::Sound) = (&reading, holdings.standing(copy.id))
        {
            match self.commit(vec![loss_of(copy.id, problem)]).await {
                Ok(()) | Err(Error::Denied(_)) => {}
                Err(error) => warn!("the loss of {} is not recorded: {error}", copy.key()),
            }
        }
        reading
    }

    /// Passes on a `read` of `copy`. If that met damage, the copy is examined, since the fault may be a fact's.
    pub(crate) async fn noting_loss<T>(
        &self,
        copy: &BlobCopy,
        holdings: &Holdings,
        read: Result<T>,
    ) -> Result<T> {
        if read.as_ref().is_err_and(Error::is_damage) {
            self.examine(copy, holdings).await;
        }
        read
    }

    /// The runs that would go with `copy`, each with its digest. `None` unless it is known to be this sweep's.
    ///
    /// Any worker may say anything of a blob, so on a fleet only the blob's head is believed: that of this copy,
    /// or else of a whole one.
    pub(crate) async fn runs_in(
        &self,
        copy: &BlobCopy,
        holdings: &Holdings,
    ) -> Option<Vec<(RunId, Hash)>> {
        let (holding, shelves) = (holdings.get(copy.blob)?, &self.store.shelves);
        let mut head = blob::read_head(&**shelves, copy).await;
        for other in Vec::from_iter(holdings.sound_copies(copy.blob)) {
            if head.is_err() && other != copy && shelves.check(other).await.is_ok() {
                head = blob::read_head(&**shelves, other).await;
            }
        }
        match head.into() {
            Reading::Sound(head) if head.iter().all(|fact| fact.sweep == Some(self.id)) => {
                Some(blob::results_in(&head).map(|(run, ran)| (run.clone(), ran.digest)).collect())
            }
            Reading::Damaged(_) if self.store.fleet().is_none() => {
                let runs = holding.blob.as_ref()?.runs.iter();
                Some(runs.map(|held| (held.run.clone(), held.digest)).collect())
            }
            _ => None,
        }
    }
}
