//! Objects as the files below a directory.
//!
//! `object_store` has such a store too, but it follows links, and its drafts can't be told from a
//! user's files. Here only a regular file is an object, and no link is ever followed.
//!
//! An object is written as a draft, synced, and only then given its name: by `rename`, or by `link`
//! if it must not replace another. Then every directory on the way to it is synced, whoever made it.
//! The writer may be killed before that, so a listing too syncs the directories that it has read.

use std::collections::BTreeSet;
use std::fmt;
use std::io::{self, ErrorKind, Write};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::path::Path as Key;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use rustix::fs::{AtFlags, RenameFlags, linkat, renameat, renameat_with, syncfs};
use rustix::io::Errno;
use tidelock_untrusted::{Directory, budget};

use crate::blocking;

const DRAFTS: &str = ".tidelock-drafts";
const DRAFT_PREFIX: &str = "draft-";
/// A writer that is still alive after this long only has to write again.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
/// No key of ours has nearly so many parts.
const MAX_DEPTH: usize = 16;

/// For a listing of more directories than this, it is quicker to sync their whole file system.
const MAX_SYNCED_DIRECTORIES: usize = 1000;

#[derive(Clone, Debug)]
pub struct Files(Arc<Directory>);

impl Files {
    pub fn open(path: &std::path::Path) -> io::Result<Self> {
        Ok(Self(Directory::open(path)?.into()))
    }

    /// Returns their size.
    pub fn remove_abandoned_drafts(&self) -> io::Result<u64> {
        let drafts = self.0.directory(DRAFTS)?;
        let removed = drafts.entries()?.into_iter().filter(|draft| {
            let is_abandoned = draft.modified.elapsed().is_ok_and(|age| age > ABANDONED_AFTER);
            let is_ours = draft.name.starts_with(DRAFT_PREFIX);
            is_ours && is_abandoned && drafts.remove_file(&draft.name).is_ok()
        });
        Ok(removed.map(|draft| draft.bytes).sum())
    }

    fn write(&self, key: &Key, payload: PutPayload, may_replace: bool) -> io::Result<()> {
        let (parents, name) = key.as_ref().rsplit_once('/').unwrap_or(("", key.as_ref()));
        let mut way = vec![self.0.directory("")?];
        for parent in parents.split_terminator('/') {
            way.push(way[way.len() - 1].make_directory(parent)?);
        }
        let (drafts, parent) = (self.0.make_directory(DRAFTS)?, &way[way.len() - 1]);
        let draft = format!("{DRAFT_PREFIX}{:032x}", fastrand::u128(..));
        let mut file = drafts.create_new(&draft)?;
        let mut name_it = || {
            payload.iter().try_for_each(|bytes| file.write_all(bytes))?;
            file.sync_all()?;
            if may_replace {
                return Ok(renameat(&drafts, &draft, parent, name)?);
            }
            let linked = match linkat(&drafts, &draft, parent, name, AtFlags::empty()) {
                // This file system has no hard links.
                Err(Errno::PERM | Errno::OPNOTSUPP) => {
                    renameat_with(&drafts, &draft, parent, name, RenameFlags::NOREPLACE)
                }
                linked => linked,
            };
            linked.map_err(io::Error::from)
        };
        let named = name_it();
        drafts.remove_file(&draft).ok();
        // The loser of a race goes on to rely on the winner's object, so it syncs too.
        way.iter().rev().try_for_each(|directory| directory.as_file().sync_all())?;
        named
    }

    fn read(&self, key: &Key, options: &GetOptions) -> io::Result<GetResult> {
        let file = self.0.file(key.as_ref())?;
        let size = budget::checked_length(&file)?;
        let range = options.range.as_ref().map_or(Ok(0..size), |range| range.as_range(size));
        Ok(GetResult {
            meta: meta(key.clone(), size, file.metadata()?.modified()?),
            range: range.map_err(io::Error::other)?,
            payload: GetResultPayload::File(file, key.as_ref().into()),
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    /// What lies up to `depth` levels below `prefix`. A power cut can take back none of it.
    fn list_durably(&self, prefix: &Key, depth: usize) -> io::Result<ListResult> {
        let (objects, common_prefixes, extensions) = Default::default();
        let mut found = ListResult { objects, common_prefixes, extensions };
        self.walk(prefix, depth, &mut found)?;
        let mut directories = BTreeSet::new();
        for key in found.objects.iter().map(|object| object.location.as_ref()) {
            directories.extend(key.match_indices('/').map(|(end, _)| &key[..end]).chain([""]));
        }
        if directories.len() > MAX_SYNCED_DIRECTORIES {
            syncfs(self.0.as_file())?;
        } else {
            directories.into_iter().try_for_each(|path| self.sync(path))?;
        }
        Ok(found)
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        match self.0.directory(path).and_then(|directory| directory.as_file().sync_all()) {
            // A file system that can't be written has nothing to sync.
            Err(error)
                if matches!(Errno::from_io_error(&error), Some(Errno::INVAL | Errno::ROFS)) =>
            {
                Ok(())
            }
            synced => synced,
        }
    }

    fn walk(&self, prefix: &Key, depth: usize, found: &mut ListResult) -> io::Result<()> {
        let entries = match self.0.directory(prefix.as_ref()) {
            Err(error) if is_absence(&error) => return Ok(()),
            directory => directory?.entries()?,
        };
        for entry in entries {
            let Ok(key) = Key::parse(format!("{prefix}/{}", entry.name)) else { continue };
            match (entry.is_directory, depth) {
                (false, _) => found.objects.push(meta(key, entry.bytes, entry.modified)),
                (true, 0) => found.common_prefixes.push(key),
                (true, _) => self.walk(&key, depth - 1, found)?,
            }
        }
        Ok(())
    }

    fn listing(
        &self,
        prefix: Option<&Key>,
        depth: usize,
    ) -> impl Future<Output = Result<ListResult>> + use<> {
        self.on_a_thread(prefix.cloned().unwrap_or_default(), move |files, prefix| {
            files.list_durably(prefix, depth)
        })
    }

    fn on_a_thread<T: Send + 'static, F>(
        &self,
        key: Key,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F>
    where
        F: FnOnce(&Self, &Key) -> io::Result<T> + Send + 'static,
    {
        let files = self.clone();
        blocking(move || {
            work(&files, &key).map_err(|cause| {
                let (path, kind, is_absent) = (key.into(), cause.kind(), is_absence(&cause));
                match (kind, cause.into()) {
                    (ErrorKind::AlreadyExists, source) => Error::AlreadyExists { path, source },
                    (_, source) if is_absent => Error::NotFound { path, source },
                    (_, source) => Error::Generic { store: "folder", source },
                }
            })
        })
    }
}

#[async_trait]
impl ObjectStore for Files {
    async fn put_opts(&self, key: &Key, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        let may_replace = match how.mode {
            PutMode::Overwrite => true,
            PutMode::Create => false,
            PutMode::Update(_) => return Err(unneeded("a conditional update")),
        };
        self.on_a_thread(key.clone(), move |files, key| files.write(key, bytes, may_replace))
            .await?;
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }

    async fn get_opts(&self, key: &Key, options: GetOptions) -> Result<GetResult> {
        self.on_a_thread(key.clone(), move |files, key| files.read(key, &options)).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Key>>,
    ) -> BoxStream<'static, Result<Key>> {
        let files = self.clone();
        let remove =
            |files: &Self, key: &Key| files.0.remove_file(key.as_ref()).map(|()| key.clone());
        keys.and_then(move |key| files.on_a_thread(key, remove)).boxed()
    }

    fn list(&self, prefix: Option<&Key>) -> BoxStream<'static, Result<ObjectMeta>> {
        let objects = self.listing(prefix, MAX_DEPTH).map_ok(|it| stream::iter(it.objects).map(Ok));
        objects.into_stream().try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Key>) -> Result<ListResult> {
        self.listing(prefix, 0).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Key,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(unneeded("a multipart upload"))
    }

    async fn copy_opts(&self, _: &Key, _: &Key, _: CopyOptions) -> Result<()> {
        Err(unneeded("a copy"))
    }
}

impl fmt::Display for Files {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a folder")
    }
}

/// A link, a pipe or the like is no object, and so is as good as absent.
fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData)
}

fn meta(location: Key, size: u64, modified: SystemTime) -> ObjectMeta {
    ObjectMeta { location, size, last_modified: modified.into(), e_tag: None, version: None }
}

fn unneeded(operation: &str) -> Error {
    Error::NotImplemented { operation: operation.into(), implementer: "a folder".into() }
}
