//! The files that a sweep needs, in the store: compressed, and named by the hash of what they hold.

use std::io::{self, Read};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::{ContentFolder, Hash, Listing, Name, Source};
use tidelock_untrusted::budget;

use crate::{Error, Result, Store, blocking};

pub const PARALLEL_FILES: usize = 8;

pub fn key(hash: Hash) -> String {
    format!("contents/{hash}")
}

pub async fn put(store: &Store, bytes: &[u8]) -> Result<()> {
    let (key, bytes) = (key(Hash::of(bytes)), bytes.to_vec());
    let packed = blocking(move || budget::pack(&bytes, 1)).await;
    store.put_document(&key, packed.expect("it is all in memory").into()).await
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
    get_checked(store, hash).await.map(drop)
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
        let packed = get_checked(store, hash).await?;
        blocking(move || folder.insert_from(hash, &mut unpacking(&packed))).await?;
    } else if is_shared {
        check(store, hash).await?;
    }
    Ok(())
}

/// The compressed bytes. The file itself may be far larger, so it is only ever streamed.
async fn get_checked(store: &Store, hash: Hash) -> Result<Vec<u8>> {
    let packed = store.get_document(&key(hash)).await?;
    let check = move || {
        let is_whole = Hash::of_stream(unpacking(&packed)).is_ok_and(|found| found == hash);
        is_whole.then_some(packed)
    };
    blocking(check).await.ok_or_else(|| Error::Damaged(key(hash)))
}

fn unpacking(packed: &[u8]) -> impl Read {
    let decoder: io::Result<_> = budget::decoder(packed);
    let limit = budget::document_limit(packed.len() as u64);
    decoder.expect("making a decoder takes only memory").take(limit)
}
