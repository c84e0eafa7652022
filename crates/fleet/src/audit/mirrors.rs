//! Spreads a large input that many workers want at once, such as a new build. One keeper's link would
//! take minutes over a thousand downloads, so it writes the input to shelves, and sends each worker to one.
//!
//! Such a *mirror* is only a cache. The ledger never hears of it, a worker believes it only by its hash,
//! and one that gets nothing from it goes back to the keepers.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tidelock_ledger::{BlobCopy, Content, Error, Hash, Id, Ledger, Result};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::shelves::Wire;
use crate::upload::Progress;
use crate::{Server, locked};

/// Workers that ask for one input within this time are one crowd.
const CROWD_TIME: Duration = Duration::from_secs(60);
/// The keeper serves the first so many of a crowd, and each mirror the next so many. It is near the root
/// of a large fleet's size, so that the keeper and each shelf send about as much.
const GROUP: usize = 24;
/// More would only delay the first groups.
const WRITES_AT_ONCE: usize = 4;
const MIRROR_LIFE: Duration = Duration::from_secs(180);

pub type Mirror = (Server, BlobCopy);

pub(super) struct Mirrors {
    ledger: Arc<dyn Ledger>,
    wire: Wire,
    crowds: Mutex<HashMap<Hash, Weak<Crowd>>>,
    writes: Semaphore,
    in_use: Arc<Mutex<HashSet<Id>>>,
}

struct Crowd {
    askers: AtomicUsize,
    content: OnceCell<Content>,
    /// In the order of their use. A cell holds `None` if the write has failed.
    shelves: Vec<(Server, OnceCell<Option<BlobCopy>>)>,
}

impl Mirrors {
    pub fn new(ledger: Arc<dyn Ledger>, wire: Wire) -> Self {
        let (crowds, in_use) = Default::default();
        Self { ledger, wire, crowds, writes: Semaphore::new(WRITES_AT_ONCE), in_use }
    }

    pub fn is_in_use(&self, copy: Id) -> bool {
        locked(&self.in_use).contains(&copy)
    }

    /// Returns where one more worker is to read `input`, or `None` for the keepers.
    pub async fn find(&self, input: Hash, open_shelves: Vec<Server>) -> Option<Mirror> {
        let crowd = self.crowd(input, open_shelves);
        let group = (crowd.askers.fetch_add(1, Relaxed) / GROUP).checked_sub(1)?;
        let (shelf, copy) = &crowd.shelves[group.checked_rem(crowd.shelves.len())?];
        let write = async || {
            let written = self.write(input, &crowd, shelf).await;
            written.inspect_err(|error| warn!(%error, %input, "can't make a mirror")).ok()
        };
        Some((shelf.clone(), copy.get_or_init(write).await.clone()?))
    }

    fn crowd(&self, input: Hash, mut shelves: Vec<Server>) -> Arc<Crowd> {
        let mut crowds = locked(&self.crowds);
        crowds.retain(|_, crowd| crowd.strong_count() > 0);
        crowds.get(&input).and_then(Weak::upgrade).unwrap_or_else(|| {
            fastrand::shuffle(&mut shelves);
            let shelves = shelves.into_iter().map(|shelf| (shelf, OnceCell::new())).collect();
            let crowd = Arc::new(Crowd { askers: 0.into(), content: OnceCell::new(), shelves });
            crowds.insert(input, Arc::downgrade(&crowd));
            let kept = crowd.clone();
            tokio::spawn(async move { (sleep(CROWD_TIME).await, drop(kept)) });
            crowd
        })
    }

    async fn write(&self, input: Hash, crowd: &Crowd, shelf: &Server) -> Result<BlobCopy> {
        let read = async || {
            let file = tempfile::tempfile().map_err(Error::io("make a temporary file"))?;
            Content::receive(self.ledger.get_input(input).await?, input, file, "an input").await
        };
        let content = crowd.content.get_or_try_init(read).await?;
        let _turn = self.writes.acquire().await;
        let copy = self.wire.put(shelf, content, Progress::new()).await?;
        info!(%input, shelf = shelf.name, "mirrored");
        let (wire, shelf, doomed) = (self.wire.clone(), shelf.clone(), copy.clone());
        let in_use = self.in_use.clone();
        locked(&in_use).insert(copy.id);
        tokio::spawn(async move {
            sleep(MIRROR_LIFE).await;
            locked(&in_use).remove(&doomed.id);
            while wire.delete(&shelf, &doomed).await.is_err() {
                sleep(MIRROR_LIFE).await;
            }
        });
        Ok(copy)
    }
}
