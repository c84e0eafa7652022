//! Objects in memory, which count their requests and can be given one flaw.

use std::fmt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use futures_util::stream::{self, BoxStream, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    LosesWrites,
    /// Of batches, one in ten is gone once its writer has read it back.
    ForgetsBatches,
    ChangesBytes,
    ListsNothing,
    IgnoresConditions,
    IgnoresRanges,
}

#[derive(Debug, Default)]
pub struct Flawed {
    pub objects: InMemory,
    flaw: Mutex<Option<Flaw>>,
    writes: AtomicUsize,
    listings: AtomicUsize,
}

impl Flawed {
    pub fn with(flaw: Flaw) -> Self {
        Self { flaw: Some(flaw).into(), ..Self::default() }
    }

    pub fn writes(&self) -> usize {
        self.writes.load(Relaxed)
    }

    pub fn listings(&self) -> usize {
        self.listings.load(Relaxed)
    }

    pub fn set_flaw(&self, flaw: Option<Flaw>) {
        *self.flaw.lock().unwrap() = flaw;
    }

    fn has(&self, flaw: Flaw) -> bool {
        *self.flaw.lock().unwrap() == Some(flaw)
    }
}

#[async_trait]
impl ObjectStore for Flawed {
    async fn put_opts(&self, key: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.writes.fetch_add(1, Relaxed);
        let how = if self.has(Flaw::IgnoresConditions) { PutOptions::default() } else { how };
        let bytes = if self.has(Flaw::ChangesBytes) { vec![0; 2000].into() } else { bytes };
        let nowhere = InMemory::new();
        let objects = if self.has(Flaw::LosesWrites) { &nowhere } else { &self.objects };
        objects.put_opts(key, bytes, how).await
    }

    async fn get_opts(&self, key: &Path, mut options: GetOptions) -> Result<GetResult> {
        options.range.take_if(|_| self.has(Flaw::IgnoresRanges));
        let is_read_back =
            key.as_ref().starts_with("batches") && options.range.is_none() && !options.head;
        let found = self.objects.get_opts(key, options).await;
        if self.has(Flaw::ForgetsBatches) && is_read_back && self.writes().is_multiple_of(10) {
            self.objects.delete(key).await?;
        }
        found
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.listings.fetch_add(1, Relaxed);
        if self.has(Flaw::ListsNothing) {
            stream::empty().boxed()
        } else {
            self.objects.list(prefix)
        }
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(keys)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(key, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

impl fmt::Display for Flawed {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("flawed")
    }
}
