//! A store is a ledger and some shelves (`tidelock_ledger`), and the name of one sweep in them.
//!
//! A fleet's are servers. A folder or a bucket is both at once (`embedded.rs`). A store in the layout of
//! earlier versions is shown as the same two things, and can only be read (`earlier/`).

#[cfg(feature = "fleet")]
mod bucket;
mod draft;
mod earlier;
mod embedded;
mod file_journal;
mod folder;
mod objects;
mod spelling;

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};
use std::time::Duration;

use tidelock_ledger::{Catalog, Hash, Ledger, Shelves};
use tidelock_untrusted::Readers;
use tokio::time::{Instant, sleep};
use tracing::warn;

pub(crate) use self::draft::Draft;
use self::earlier::Earlier;
pub(crate) use self::earlier::{DEFINITIONS, HEAD};
pub(crate) use self::embedded::BLOBS;
use self::embedded::Log;
pub use self::embedded::{Embedded, Salvaged, key_of};
use self::file_journal::FileJournal;
pub use self::file_journal::JOURNAL;
use self::folder::Folder;
use self::objects::Objects;
use crate::error::cannot;
use crate::{Auditor, Result};

/// Long enough for a shelf to restart.
pub(crate) const SHELF_PATIENCE: Duration = Duration::from_secs(20);
pub const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Store {
    /// What the user calls it.
    location: Arc<str>,
    pub ledger: Arc<dyn Ledger>,
    pub shelves: Arc<dyn Shelves>,
    pub(crate) auditor: Option<Arc<dyn Auditor>>,
    kind: Kind,
    folder: Option<PathBuf>,
    /// What can't be read of an earlier version's objects, and can't be shown as a lost copy.
    pub(crate) unreadable: Arc<[String]>,
}

#[derive(Clone)]
enum Kind {
    Embedded(Arc<Embedded>),
    Earlier,
    /// With the path of the file that leads to the fleet.
    Fleet(Arc<Path>),
}

impl Store {
    /// The sweep called `name`, in the fleet that the file at `plan` describes.
    pub fn on_fleet(
        name: &str,
        plan: &Path,
        ledger: Arc<dyn Ledger>,
        shelves: Arc<dyn Shelves>,
    ) -> Self {
        Self {
            location: name.into(),
            ledger,
            shelves,
            auditor: None,
            kind: Kind::Fleet(plan.into()),
            folder: None,
            unreadable: Arc::default(),
        }
    }

    /// For a command that tells a user which of a fleet's runs are finished.
    pub fn audited_by(self, auditor: Arc<dyn Auditor>) -> Self {
        Self { auditor: Some(auditor), ..self }
    }

    /// `location` is `s3://BUCKET/PREFIX`.
    #[cfg(feature = "fleet")]
    pub(crate) async fn in_bucket(location: &str) -> Result<Self> {
        let (objects, log) = bucket::open(location)?;
        Self::over(location, objects, log).await
    }

    #[cfg(not(feature = "fleet"))]
    pub(crate) async fn in_bucket(_location: &str) -> Result<Self> {
        Err(crate::Error::refused(
            "this build of Tidelock can't use an S3 store, because it lacks the `fleet` feature",
            "build it without --no-default-features; or use a folder as the store",
        ))
    }

    /// `location` is what the user calls the folder, and `path` is its canonical path.
    pub(crate) async fn in_folder(location: &str, path: PathBuf) -> Result<Self> {
        let folder = Folder::open(&path).map_err(cannot("read", &path))?;
        let log = Arc::new(FileJournal::new(folder.clone(), path.clone(), location));
        Ok(Self { folder: Some(path), ..Self::over(location, Arc::new(folder), log).await? })
    }

    async fn over(location: &str, objects: Arc<dyn Objects>, log: Arc<dyn Log>) -> Result<Self> {
        let has_earlier = Earlier::is_among(&*objects).await?;
        let (ledger, shelves, kind, unreadable): (Arc<dyn Ledger>, Arc<dyn Shelves>, _, _) =
            if has_earlier && !log.exists().await? {
                let earlier = Arc::new(Earlier::open(location, &objects).await?);
                (earlier.clone(), earlier.clone(), Kind::Earlier, earlier.problems.clone())
            } else {
                let mixed = format!(
                    "{location} also holds an earlier Tidelock's sweep, which is left out; move its files elsewhere, {HEAD} and {DEFINITIONS}/ among them"
                );
                let embedded = Arc::new(Embedded::new(objects, log));
                let unreadable = Vec::from_iter(has_earlier.then_some(mixed));
                (embedded.clone(), embedded.clone(), Kind::Embedded(embedded), unreadable)
            };
        let (location, unreadable) = (location.into(), unreadable.into());
        Ok(Self { location, ledger, shelves, auditor: None, kind, folder: None, unreadable })
    }

    /// The same shelves under another ledger.
    pub fn with_ledger(&self, ledger: Arc<dyn Ledger>) -> Self {
        Self { ledger, ..self.clone() }
    }

    pub fn ledger(&self) -> &Arc<dyn Ledger> {
        &self.ledger
    }

    /// Returns the names and the orders of `sweep`. Fails if that has been deleted.
    pub(crate) async fn catalog_of(&self, sweep: Hash) -> Result<Catalog> {
        let catalog = self.ledger.catalog_of(sweep).await?;
        if catalog.is_deleted(sweep) {
            return Err(tidelock_ledger::Error::deleted().into());
        }
        Ok(catalog)
    }

    /// What the ledger calls its sweep.
    pub fn name(&self) -> &str {
        self.name_and_id().0
    }

    /// `NAME@ID` picks one of the sweeps that have a name, by the first digits of its id.
    pub(crate) fn name_and_id(&self) -> (&str, &str) {
        let words = if self.fleet().is_some() { &self.location } else { "" };
        words.split_once('@').unwrap_or((words, ""))
    }

    /// The file that leads to its fleet, if it is on one.
    pub fn fleet(&self) -> Option<&Path> {
        if let Kind::Fleet(plan) = &self.kind { Some(plan) } else { None }
    }

    /// What names it on a command line, quoted for a shell.
    pub fn words(&self) -> String {
        let quoted = |word: &str| shlex::try_quote(word).unwrap_or_default().into_owned();
        let fleet =
            self.fleet().map(|plan| format!(" --fleet {}", quoted(&plan.to_string_lossy())));
        quoted(&self.location) + &fleet.unwrap_or_default()
    }

    /// Its absolute path, if it is a folder.
    pub fn folder(&self) -> Option<&Path> {
        self.folder.as_deref()
    }

    /// Which of this machine's users may read it. A bucket or a fleet takes credentials.
    pub fn readers(&self) -> Readers {
        let folder = self.folder().and_then(|path| path.metadata().ok());
        folder.as_ref().map_or(Readers::OWNER, Readers::of)
    }

    /// Its journal and its shelf, if no keeper looks after them.
    pub fn embedded(&self) -> Option<&Embedded> {
        if let Kind::Embedded(embedded) = &self.kind { Some(embedded) } else { None }
    }

    /// Where it is, as seen from this machine.
    pub fn place(&self) -> String {
        let absolute = |path| std::path::absolute(path).unwrap_or_default();
        match (self.folder(), self.fleet()) {
            (Some(path), _) => path.display().to_string(),
            (_, Some(plan)) => format!("{} {}", absolute(plan).display(), self.location),
            _ => self.location.trim_end_matches('/').into(),
        }
    }

    /// Repeats `read` for a while, if a fleet's shelf is away. Each request to a shelf is tried only once,
    /// so that another copy can be read at once. A bucket has its own patience.
    pub(crate) async fn patiently<T>(&self, mut read: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        let (give_up, mention) = (Instant::now() + SHELF_PATIENCE, Once::new());
        loop {
            match read().await {
                Err(error)
                    if error.is_outage() && self.fleet().is_some() && Instant::now() < give_up =>
                {
                    mention.call_once(|| warn!("{error}; trying again"));
                    sleep(RETRY_PAUSE).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// Removes what writers to a folder left when they were killed. Returns its size.
    pub(crate) fn remove_unfinished_writes(&self) -> u64 {
        let folder = self.folder().and_then(|path| Folder::open(path).ok());
        folder.and_then(|folder| folder.remove_abandoned_drafts().ok()).unwrap_or(0)
    }
}

/// The bucket at `location` as a fleet's only shelf. Its journal, if it has one, is left alone.
#[cfg(feature = "fleet")]
pub fn bucket_as_shelf(location: &str, fleet: &str) -> Result<Arc<dyn Shelves>> {
    let (objects, log) = bucket::open(location)?;
    let mut shelf = Embedded::new(objects, log);
    shelf.mark = Some(tidelock_ledger::CopyMark::of_fleet(fleet));
    Ok(Arc::new(shelf))
}

impl fmt::Display for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.location)
    }
}
