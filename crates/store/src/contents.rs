//! The files that a sweep needs, as the ledger's inputs.

use std::io::{self, Read};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::cache::work_cache;
use tidelock_inputs::{Change, ContentFolder, Fact, Hash, Listing, Name, Source};
use tidelock_ledger::Content;

use crate::error::cannot;
use crate::{Result, Store, blocking, traces};

pub const PARALLEL_FILES: usize = 8;
/// A larger file goes to the store by way of the disk.
const MAX_BYTES_IN_MEMORY: u64 = 8 << 20;

pub async fn put(store: &Store, bytes: &[u8]) -> Result<()> {
    let bytes = bytes.to_vec();
    Ok(store.ledger.put_input(blocking(move || Content::of_bytes(bytes)).await).await?)
}

/// Stores every file that `listing` records as read. A folder is first closed to those who may not read one of them.
pub async fn put_all(store: &Store, listing: &Listing, source: &Source) -> Result<()> {
    if let Some(embedded) = store.embedded() {
        let (listing, source) = (listing.clone(), source.clone());
        embedded.objects.confine_to(blocking(move || source.readers_of(&listing)).await);
    }
    let contents: Vec<(Hash, Name)> =
        listing.contents().into_iter().map(|(hash, path)| (hash, path.clone())).collect();
    let uploads = stream::iter(contents).map(|(hash, path)| async move {
        let source = source.clone();
        let content = blocking(move || content_of(&source, path, hash)).await?;
        Ok(store.ledger.put_input(content).await?)
    });
    uploads.buffer_unordered(PARALLEL_FILES).try_collect().await
}

/// Returns a copy of the file, which no rebuild can change. Fails unless it has that `hash`.
fn content_of(source: &Source, path: Name, hash: Hash) -> Result<Content> {
    let Some(file) = source.open(&path).filter(|file| file.limit() > MAX_BYTES_IN_MEMORY) else {
        return Ok(Content::of_bytes(source.read(&path, hash)?));
    };
    let copy = copy_in_cache(file).map_err(cannot("make a copy of", path.as_path()))?;
    if copy.hash != hash {
        let change = Change { path, before: Fact::Blake3(hash), now: Fact::Blake3(copy.hash) };
        return Err(tidelock_inputs::Error::from(change).into());
    }
    Ok(copy)
}

fn copy_in_cache(mut file: impl Read) -> io::Result<Content> {
    let mut copy = tempfile::tempfile_in(work_cache()?)?;
    io::copy(&mut file, &mut copy)?;
    Content::of_file(copy)
}

/// Fails if the file is missing or damaged.
pub async fn check(store: &Store, hash: Hash) -> Result<()> {
    Ok(store.ledger.input(hash).await?.try_for_each(async |_| Ok(())).await?)
}

/// Puts the file into `folder`, unless it is there already. If other stores share the folder, this
/// one must show that it has the file all the same, or it could have theirs by naming their hashes.
pub async fn download(
    store: &Store,
    hash: Hash,
    folder: ContentFolder,
    is_shared: bool,
) -> Result<()> {
    let same_folder = folder.clone();
    if !blocking(move || same_folder.contains(hash)).await {
        folder.make().map_err(cannot("write in", &folder.place()))?;
        let mut file = traces::spool(store.ledger.input(hash).await?, &folder.place()).await?;
        blocking(move || folder.insert_from(hash, &mut file)).await?;
    } else if is_shared {
        check(store, hash).await?;
    }
    Ok(())
}
