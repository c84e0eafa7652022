//! Objects as the files below a directory. Only a regular file is an object, and no link is ever followed.
//!
//! An object is written as a draft, synced, and only then given its name. Then every directory on the way
//! to it is synced, whoever made it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use rustix::fs::renameat;
use tidelock_ledger::{Content, Error, Result, blocking, read_stored};
use tidelock_untrusted::{Directory, Readers, budget};

use super::BLOBS;
use super::objects::{Found, Object, Objects};

const DRAFTS: &str = ".tidelock-drafts";
const DRAFT_PREFIX: &str = "draft-";
/// A writer holds a lock on its draft, but only from a moment after it has made it.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
/// No key of ours has nearly so many parts.
const MAX_DEPTH: usize = 16;

#[derive(Clone)]
pub struct Folder {
    pub root: Arc<Directory>,
    /// Who may read the objects that are written from now on.
    readers: Arc<Mutex<Readers>>,
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { root: Directory::open(path)?.into(), readers: Arc::default() })
    }

    fn readers(&self) -> MutexGuard<'_, Readers> {
        self.readers.lock().expect("no holder panics")
    }

    /// Removes what writers left when they were killed. Returns its size.
    pub fn remove_abandoned_drafts(&self) -> io::Result<u64> {
        let drafts = self.root.directory(DRAFTS)?;
        let is_unlocked = |name| drafts.file(name).is_ok_and(|file| file.try_lock_shared().is_ok());
        let entries = drafts.entries()?;
        let removed = entries.iter().filter(|draft| {
            let is_old = draft.modified.elapsed().is_ok_and(|age| age > ABANDONED_AFTER);
            let is_ours = draft.name.starts_with(DRAFT_PREFIX);
            is_ours && is_old && is_unlocked(&draft.name) && drafts.remove_file(&draft.name).is_ok()
        });
        Ok(removed.map(|draft| draft.bytes).sum())
    }

    /// Has `fill` write a file, which then takes the place of anything at `key`.
    pub fn write(&self, key: &str, fill: impl FnOnce(File) -> io::Result<()>) -> io::Result<()> {
        let (parents, name) = key.rsplit_once('/').unwrap_or(("", key));
        let mut way = vec![self.root.directory("")?];
        for parent in parents.split_terminator('/') {
            way.push(way[way.len() - 1].make_directory(parent)?);
        }
        let drafts = self.root.make_directory(DRAFTS)?;
        let draft = format!("{DRAFT_PREFIX}{:032x}", fastrand::u128(..));
        let file = drafts.create_new_for(*self.readers(), &draft)?;
        let publish = || {
            file.lock()?;
            fill(file.try_clone()?)?;
            file.sync_all()?;
            io::Result::Ok(renameat(&drafts, &draft, &way[way.len() - 1], name)?)
        };
        publish().inspect_err(|_| drop(drafts.remove_file(&draft)))?;
        way.iter().rev().try_for_each(|directory| directory.as_file().sync_all())
    }

    fn walk(&self, prefix: &str, depth: usize, found: &mut Vec<Object>) -> io::Result<()> {
        let entries = match self.root.directory(prefix) {
            Err(error) if is_absence(&error) => return Ok(()),
            directory => directory?.entries()?,
        };
        for entry in entries {
            let key = format!("{prefix}/{}", entry.name);
            match (entry.is_directory, depth) {
                (false, _) => found.push(Object { key, bytes: entry.bytes, linked: entry.linked }),
                (true, 0) => {}
                (true, _) if prefix == BLOBS => self.walk_blobs(&entry.name, found)?,
                (true, _) => self.walk(&key, depth - 1, found)?,
            }
        }
        Ok(())
    }

    /// Lists one of the shelf's folders, unless its disk can't read it. Nobody takes a copy for lost
    /// only because a listing lacks it.
    fn walk_blobs(&self, name: &str, found: &mut Vec<Object>) -> io::Result<()> {
        // Any other, such as a disk's `lost+found`, holds no copy.
        if name.len() != 2 || !name.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            return Ok(());
        }
        let key = format!("{BLOBS}/{name}");
        match read_stored(&key, || self.walk(&key, 0, found)) {
            Err(Error::Io { cause, .. }) => Err(cause),
            _ => Ok(()),
        }
    }

    async fn on_a_thread<T: Send + 'static>(
        &self,
        verb: &str,
        key: &str,
        work: impl FnOnce(&Self, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (folder, own_key) = (self.clone(), key.to_owned());
        let done = blocking(move || work(&folder, &own_key)).await;
        done.map_err(|cause| Error::Io { action: format!("{verb} the store's {key}"), cause })
    }
}

#[async_trait]
impl Objects for Folder {
    async fn put(&self, key: &str, content: Content) -> Result<()> {
        let put = move |folder: &Self, key: &str| {
            folder.write(key, |mut file| content.write_to(&mut file))
        };
        self.on_a_thread("write", key, put).await
    }

    /// Its bytes were synced before it had a name.
    async fn sync(&self, key: &str) -> Result<()> {
        let sync = |folder: &Self, key: &str| {
            let mut way = key.match_indices('/').map(|(end, _)| &key[..end]).chain([""]);
            way.try_for_each(|path| folder.root.directory(path)?.as_file().sync_all())
        };
        self.on_a_thread("sync", key, sync).await
    }

    async fn get(&self, key: &str, range: Range<u64>) -> Result<Option<Found>> {
        let (folder, name) = (self.clone(), key.to_owned());
        let open = move || {
            read_stored(&name, || match folder.root.file(&name) {
                Err(error) if is_absence(&error) => Ok(None),
                file => file.map(|file| Some((budget::checked_length(&file).ok(), file))),
            })
        };
        let Some((bytes, file)) = blocking(open).await? else {
            return Ok(None);
        };
        let bytes = bytes.ok_or_else(|| Error::Damaged(key.into()))?;
        let stream = Content::stream_file(file.into(), range.start..range.end.min(bytes), key);
        Ok(Some(Found { bytes, stream }))
    }

    async fn list(&self, folder: &str, after: &str) -> Result<Vec<Object>> {
        let walk = |folder: &Self, prefix: &str| {
            let mut found = Vec::new();
            folder.walk(prefix, MAX_DEPTH, &mut found).map(|()| found)
        };
        let mut found = self.on_a_thread("list", folder, walk).await?;
        found.retain(|object| *object.key > *after);
        found.sort_unstable_by(|one, other| one.key.cmp(&other.key));
        Ok(found)
    }

    async fn delete(&self, key: &str) -> Result<()> {
        let remove = |folder: &Self, key: &str| match folder.root.remove_file(key) {
            Err(error) if is_absence(&error) => Ok(()),
            removed => removed,
        };
        self.on_a_thread("delete", key, remove).await
    }

    /// The folder's own mode also covers what other processes write, such as traces in which a guest prints a key.
    fn confine_to(&self, readers: Readers) {
        let mut own = self.readers();
        *own = own.and(readers);
        let _may_be_another_users = readers.confine(self.root.as_file());
    }
}

/// A link, a pipe or the like is no object, and so is as good as absent.
pub(super) fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData)
}
