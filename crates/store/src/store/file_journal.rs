//! A folder's journal: one file, to which any number of commands append.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use tidelock_ledger::{Cursor, Error, Fact, Id, Journal, Page, Result, blocking};
use tidelock_untrusted::budget;

use super::embedded::{Log, Salvaged};
use super::folder::{Folder, is_absence};

pub const JOURNAL: &str = "ledger.journal";
const PAGE_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub(super) struct FileJournal(Arc<Shared>);

struct Shared {
    folder: Folder,
    /// The folder's canonical path, where another may have taken its place.
    path: PathBuf,
    location: String,
    open: Mutex<Open>,
}

#[derive(Default)]
enum Open {
    #[default]
    NotYet,
    ToRead(Arc<Journal>),
    ToWrite(Arc<Journal>),
}

impl FileJournal {
    pub fn new(folder: Folder, path: PathBuf, location: &str) -> Self {
        Self(Arc::new(Shared { folder, path, location: location.into(), open: Mutex::default() }))
    }

    /// Facts are decoded by the caller's thread, since each thread that allocates them keeps megabytes.
    async fn page(&self, from: Cursor, is_skipped: fn(&[u8]) -> bool) -> Result<Page> {
        let read = move |journal: Arc<Journal>| journal.read(from.position, PAGE_BYTES);
        let chunk = self.on_a_thread(move |shared| shared.to_read()?.map(read).transpose()).await?;
        let Some(mut chunk) = chunk else { return Ok(Page { is_last: true, ..Page::default() }) };
        chunk.records.retain(|record| !is_skipped(record));
        let next = Cursor { position: chunk.next, check: 0 };
        Ok(Page { facts: chunk.facts()?, next, is_last: chunk.is_last })
    }

    async fn on_a_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Shared) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let shared = self.0.clone();
        blocking(move || work(&shared)).await
    }
}

impl Shared {
    fn name(&self) -> String {
        format!("{}/{JOURNAL}", self.location)
    }

    fn cannot(&self, verb: &str) -> impl Fn(io::Error) -> Error {
        Error::io(format!("{verb} {}", self.name()))
    }

    fn unchecked(&self) -> Result<Option<Journal>> {
        match self.folder.root.file(JOURNAL) {
            Err(error) if is_absence(&error) => Ok(None),
            file => Ok(Some(Journal::over(file.map_err(self.cannot("read"))?, &self.name()))),
        }
    }

    /// `None` if there is no journal yet.
    fn to_read(&self) -> Result<Option<Arc<Journal>>> {
        let open = &mut *self.open.lock().unwrap_or_else(PoisonError::into_inner);
        if let Open::ToRead(journal) | Open::ToWrite(journal) = open {
            return Ok(Some(journal.clone()));
        }
        let Some(journal) = self.unchecked()?.map(Arc::new) else { return Ok(None) };
        budget::checked_length(journal.file()).map_err(|_| Error::Damaged(self.name()))?;
        *open = Open::ToRead(journal.clone());
        Ok(Some(journal))
    }

    fn to_write(&self) -> Result<Arc<Journal>> {
        let open = &mut *self.open.lock().unwrap_or_else(PoisonError::into_inner);
        match open {
            Open::ToWrite(journal) => return Ok(journal.clone()),
            Open::ToRead(journal) => self.require_current(journal)?,
            Open::NotYet => {}
        }
        let file = self.open_own().map_err(self.cannot("write"))?;
        let journal = Arc::new(Journal::over(file, &self.name()));
        *open = Open::ToWrite(journal.clone());
        Ok(journal)
    }

    /// Creates the file if need be. A copy of a store that is made of hard links first gets its own.
    fn open_own(&self) -> io::Result<File> {
        let directory = &self.folder.root;
        match directory.create_new(JOURNAL) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => directory.as_file().sync_all()?,
        }
        let mut file = directory.file_to_update(JOURNAL)?;
        if file.metadata()?.nlink() == 1 {
            return Ok(file);
        }
        file.lock()?;
        if self.is_current(&file) {
            self.folder.write(JOURNAL, |mut copy| io::copy(&mut file, &mut copy).map(drop))?;
        }
        directory.file_to_update(JOURNAL)
    }

    fn is_current(&self, file: &File) -> bool {
        let identity = |metadata: std::fs::Metadata| (metadata.dev(), metadata.ino());
        let named = self.path.join(JOURNAL).symlink_metadata().map(identity);
        named.is_ok_and(|named| file.metadata().map(identity).is_ok_and(|ours| ours == named))
    }

    fn require_current(&self, journal: &Journal) -> Result<()> {
        self.is_current(journal.file()).then_some(()).ok_or(Error::Replaced(self.location.clone()))
    }

    /// Writes a new journal, and keeps the bytes of the old one beside it. The lock is held until the new
    /// one has the name. So a writer either comes before, or finds that it has been replaced.
    fn mend(&self, additions: &[Fact]) -> Result<()> {
        let (old, mut records) = (self.unchecked()?, Vec::new());
        if let Some(old) = &old {
            old.file().lock().map_err(self.cannot("lock"))?;
            self.require_current(old)?;
            records = old.salvage()?.records;
            let keep = |copy| old.copy_to(&copy).map_err(io::Error::other);
            let kept = format!("damaged/{JOURNAL}.{}", Id::random());
            self.folder.write(&kept, keep).map_err(self.cannot("mend"))?;
        }
        records.extend(additions.iter().map(|fact| fact.encode().into()));
        let fill = |mut file: File| io::Write::write_all(&mut file, &Journal::encode(&records));
        self.folder.write(JOURNAL, fill).map_err(self.cannot("write"))?;
        *self.open.lock().unwrap_or_else(PoisonError::into_inner) = Open::NotYet;
        Ok(())
    }
}

#[async_trait]
impl Log for FileJournal {
    async fn exists(&self) -> Result<bool> {
        self.on_a_thread(|shared| Ok(shared.unchecked()?.is_some())).await
    }

    async fn append(&self, facts: &[Fact]) -> Result<()> {
        let records = Vec::from_iter(facts.iter().map(Fact::encode));
        self.on_a_thread(move |shared| {
            let journal = shared.to_write()?;
            shared.require_current(&journal)?;
            journal.append(&records)?;
            shared.require_current(&journal)
        })
        .await
    }

    async fn read(&self, from: Cursor) -> Result<Page> {
        self.page(from, |_| false).await
    }

    async fn skim(&self, from: Cursor) -> Result<Page> {
        self.page(from, Fact::is_attempt_or_blob).await
    }

    fn poll_period(&self) -> Duration {
        Duration::from_millis(200)
    }

    async fn require_current(&self) -> Result<()> {
        self.on_a_thread(|shared| match shared.to_read()? {
            Some(journal) => shared.require_current(&journal),
            None => Ok(()),
        })
        .await
    }

    async fn salvage(&self) -> Result<Salvaged> {
        self.on_a_thread(|shared| {
            let salvage = shared
                .unchecked()?
                .map(|journal| journal.salvage())
                .transpose()?
                .unwrap_or_default();
            let facts = salvage.records.iter().map(|record| Fact::decode_checksummed(record));
            Ok(Salvaged { facts: facts.collect::<Result<_>>()?, unbroken: salvage.unbroken })
        })
        .await
    }

    async fn mend(&self, additions: Vec<Fact>) -> Result<()> {
        self.on_a_thread(move |shared| shared.mend(&additions)).await
    }
}
