//! Which inputs a keeper has. A large folder is read again only when it has changed, and its list goes to another
//! keeper only if that one's differs.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tidelock_ledger::{Error, Hash, Result, blocking};

use super::Inputs;
use crate::keeper::decision::KeeperIndex;
use crate::keeper::peers::{DigestOfInputs, ListInputs};
use crate::locked;

/// A folder's time of change is this coarse at worst, so a later change may leave it as it is.
const TIME_STEP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Listing {
    /// In order.
    pub hashes: Vec<Hash>,
    pub digest: u128,
    /// The folder's inode and its time of change, if that was long enough ago to show any later change.
    stamp: Option<(u64, Duration)>,
}

impl Listing {
    fn of(mut hashes: Vec<Hash>) -> Self {
        hashes.sort_unstable();
        let start = |&hash: &Hash| {
            u128::from_le_bytes(
                *blake3::Hash::from(hash).as_bytes().first_chunk().expect("it is longer"),
            )
        };
        Self { digest: hashes.iter().map(start).fold(0, u128::wrapping_add), hashes, stamp: None }
    }

    pub fn has(&self, hash: Hash) -> bool {
        self.hashes.binary_search(&hash).is_ok()
    }
}

impl Inputs {
    pub async fn list(&self) -> Result<Arc<Listing>> {
        let this = self.clone();
        blocking(move || this.read_folder()).await.map_err(Error::io("list the inputs"))
    }

    fn read_folder(&self) -> io::Result<Arc<Listing>> {
        // A disk that takes no writes may still be read.
        self.make_folders().ok();
        let mut known = locked(&self.listing);
        let (now, folder) = (UNIX_EPOCH.elapsed().unwrap_or_default(), self.folder.metadata()?);
        let changed = Duration::new(folder.ctime() as u64, folder.ctime_nsec() as u32);
        if known.stamp != Some((folder.ino(), changed)) {
            let mut hashes = Vec::new();
            for entry in fs::read_dir(&self.folder)? {
                hashes
                    .extend(entry?.file_name().to_str().and_then(|name| name.parse::<Hash>().ok()));
            }
            let stamp =
                (now.saturating_sub(changed) > TIME_STEP).then_some((folder.ino(), changed));
            *known = Listing { stamp, ..Listing::of(hashes) }.into();
        }
        Ok(known.clone())
    }

    /// Returns what `keeper` has. `own` is what this keeper has.
    pub(super) async fn list_of(
        &self,
        keeper: KeeperIndex,
        own: &Arc<Listing>,
    ) -> Result<Arc<Listing>> {
        if keeper == self.peers.me
            || self
                .peers
                .ask(keeper, &DigestOfInputs)
                .await
                .is_ok_and(|digest| digest == own.digest)
        {
            return Ok(own.clone());
        }
        let hashes = self.peers.ask(keeper, &ListInputs).await?;
        Ok(blocking(|| Listing::of(hashes).into()).await)
    }
}
