//! The files that a sweep needs, as the ledger's inputs.

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::{ContentFolder, Hash, Listing, Name, Source};
use tidelock_ledger::Content;

use crate::error::cannot;
use crate::{Result, Store, blocking, traces};

pub const PARALLEL_FILES: usize = 8;

pub async fn put(store: &Store, bytes: &[u8]) -> Result<()> {
    let bytes = bytes.to_vec();
    Ok(store.ledger.put_input(blocking(move || Content::of_bytes(bytes)).await).await?)
}

/// Stores every file that `listing` records as read.
pub async fn put_all(store: &Store, listing: &Listing, source: &Source) -> Result<()> {
    let contents: Vec<(Hash, Name)> =
        listing.contents().into_iter().map(|(hash, path)| (hash, path.clone())).collect();
    let uploads = stream::iter(contents)
        .map(|(hash, path)| async move { put(store, &source.read(&path, hash)?).await });
    uploads.buffer_unordered(PARALLEL_FILES).try_collect().await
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
