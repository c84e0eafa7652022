//! Objects in memory, which count their writes and can ignore conditions or list nothing.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use futures_util::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;

#[derive(Debug, Default)]
pub struct Flawed {
    pub objects: InMemory,
    pub ignores_conditions: bool,
    pub lists_nothing: bool,
    pub writes: AtomicUsize,
}

impl Flawed {
    pub fn writes(&self) -> usize {
        self.writes.load(Relaxed)
    }
}

#[async_trait]
impl ObjectStore for Flawed {
    async fn put_opts(&self, key: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.writes.fetch_add(1, Relaxed);
        let how = if self.ignores_conditions { PutOptions::default() } else { how };
        self.objects.put_opts(key, bytes, how).await
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        self.objects.get_opts(key, options).await
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        if self.lists_nothing {
            Box::pin(futures_util::stream::empty())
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
