//! One address of a store, and one try at each request.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, WriteMultipart};
use tidelock_ledger::Content;
use tokio::time::{Instant, timeout};

use crate::store::objects::Object;

/// No object has this key, but only a server that can reach its disks knows that.
const PING_KEY: &str = "ping";
/// A larger object is sent in parts of this size, so that it needn't fit in memory. It is still one object.
const PART_BYTES: u64 = 32 << 20;
/// S3 takes no more parts for one object.
const MAX_PARTS: u64 = 10_000;
/// S3's codes for a key that it won't take. Some come with the status 400, and in a deletion even with 200.
const REFUSED_KEY_CODES: [&str; 5] = [
    "AccessDenied",
    "AuthorizationHeaderMalformed",
    "ExpiredToken",
    "InvalidToken",
    "TokenRefreshRequired",
];

pub type Try<T> = Result<T, Failure>;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it doesn't answer")]
    Silent,
    #[error("one of its addresses doesn't answer, though another does")]
    Dead,
    #[error("it says that it is too busy")]
    Busy,
    /// To ask again won't help.
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Other(String),
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        let problem = without_echo(&error.to_string());
        let refused = |what| Self::Refused(format!("{what}: {problem}"));
        let has_code = |code: &str| {
            problem.contains(&format!("<Code>{code}<"))
                || problem.contains(&format!("(code: {code})"))
        };
        match http_status(&error) {
            Some(429 | 503) => Self::Busy,
            // A request that was long on its way gets this too.
            Some(403) if problem.contains("RequestTimeTooSkewed") => Self::Other(problem),
            status
                if matches!(status, Some(401 | 403))
                    || REFUSED_KEY_CODES.into_iter().any(has_code) =>
            {
                refused("it refuses the key, which is wrong or may not do this")
            }
            Some(404) if has_code("NoSuchBucket") => refused("there is no such bucket"),
            Some(501) => refused("it doesn't implement a request that we need"),
            _ => Self::Other(problem),
        }
    }
}

/// Cuts the body of an answer down to its code and message. Its other elements repeat the request, with the session token.
fn without_echo(problem: &str) -> String {
    let Some((before, body)) = problem.find('<').map(|start| problem.split_at(start)) else {
        return problem.into();
    };
    let element = |name: &str| {
        let (_, rest) = body.split_once(&format!("<{name}>"))?;
        Some(format!("<{name}>{}</{name}>", rest.split('<').next()?))
    };
    format!(
        "{before}{}",
        String::from_iter(["Code", "Message", "title"].into_iter().filter_map(element))
    )
}

fn http_status(error: &dyn std::error::Error) -> Option<u16> {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    let status =
        causes.find_map(|cause| cause.downcast_ref::<object_store::RetryError>()?.status());
    status.map(|status| status.as_u16())
}

pub struct StoreEndpoint {
    objects: Arc<dyn ObjectStore>,
    /// What every key starts with.
    root: Path,
    /// About the longest that it has lately taken to answer.
    delay_ms: AtomicU64,
}

impl StoreEndpoint {
    pub fn below(objects: Arc<dyn ObjectStore>, root: Path) -> Self {
        Self { objects, root, delay_ms: 0.into() }
    }

    pub fn delay(&self) -> Duration {
        Duration::from_millis(self.delay_ms.load(Relaxed))
    }

    /// Waits for as long as it takes.
    pub async fn ping(&self) -> Try<()> {
        match self.objects.head(&self.path(PING_KEY)).await {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn put(&self, key: &str, content: &Content, silence: Duration) -> Try<()> {
        self.within(silence, content.bytes, self.upload(self.path(key), content)).await?
    }

    async fn upload(&self, path: Path, content: &Content) -> Try<()> {
        let mut pieces = content.stream().map_err(|error| Failure::Other(error.to_string()));
        if content.bytes <= PART_BYTES {
            let pieces: Vec<Bytes> = pieces.try_collect().await?;
            self.objects.put(&path, pieces.into_iter().collect()).await?;
            return Ok(());
        }
        let part_bytes = PART_BYTES.max(content.bytes.div_ceil(MAX_PARTS)) as usize;
        let upload = self.objects.put_multipart(&path).await?;
        let mut upload = WriteMultipart::new_with_chunk_size(upload, part_bytes);
        let sent = async {
            while let Some(piece) = pieces.try_next().await? {
                upload.wait_for_capacity(2).await?;
                upload.put(piece);
            }
            Ok(upload.wait_for_capacity(0).await?)
        };
        match sent.await {
            Ok(()) => Ok(upload.finish().await.map(drop)?),
            Err(failure) => {
                upload.abort().await.ok();
                Err(failure)
            }
        }
    }

    /// `false` if the key is taken, and then it changes nothing.
    pub async fn create(&self, key: &str, bytes: &Bytes, silence: Duration) -> Try<bool> {
        let (path, size) = (self.path(key), bytes.len() as u64);
        let put = self.objects.put_opts(&path, bytes.clone().into(), PutMode::Create.into());
        match self.within(silence, size, put).await? {
            Ok(_) => Ok(true),
            // A 409 says that two requests met and that nothing was written, so it is tried again.
            Err(error) if http_status(&error) == Some(409) => Err(error.into()),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// The object's size, and as much of `range` as it has. If it has none of it, the size is zero.
    pub async fn get(
        &self,
        key: &str,
        range: Range<u64>,
        silence: Duration,
    ) -> Try<Option<(u64, Bytes)>> {
        let (path, options) = (self.path(key), GetOptions::new().with_range(Some(range)));
        let found = match self.within(silence, 0, self.objects.get_opts(&path, options)).await? {
            Err(error) if http_status(&error) == Some(416) => return Ok(Some((0, Bytes::new()))),
            found => unless_absent(found)?,
        };
        let Some(found) = found else { return Ok(None) };
        let (size, sent) = (found.meta.size, found.range.end - found.range.start);
        Ok(Some((size, self.within(silence, sent, found.bytes()).await??)))
    }

    pub async fn delete(&self, key: &str, silence: Duration) -> Try<()> {
        unless_absent(self.within(silence, 0, self.objects.delete(&self.path(key))).await?)
            .map(drop)
    }

    /// What comes `after` that key, and whether that is all. It fails only if it got nothing.
    pub async fn list(
        &self,
        folder: &str,
        after: &str,
        silence: Duration,
    ) -> Try<(Vec<Object>, bool)> {
        let folder = self.path(folder);
        let mut listing = match after {
            "" => self.objects.list(Some(&folder)),
            after => self.objects.list_with_offset(Some(&folder), &self.path(after)),
        };
        let mut objects = Vec::new();
        let failure = loop {
            match timeout(silence, listing.next()).await {
                Ok(Some(Ok(found))) => objects.push(self.object(&found)),
                Ok(None) => return Ok((objects, true)),
                Ok(Some(Err(error))) => break error.into(),
                Err(_) => break Failure::Silent,
            }
        };
        if objects.is_empty() { Err(failure) } else { Ok((objects, false)) }
    }

    /// The server may take `silence` to answer, and as long again for each MiB. A connection on which
    /// nothing moves at all is ended sooner, by TCP.
    async fn within<T>(
        &self,
        silence: Duration,
        bytes: u64,
        call: impl Future<Output = T>,
    ) -> Try<T> {
        let (started, shares) = (Instant::now(), 1 + (bytes >> 20) as u32);
        let answer = timeout(silence.saturating_mul(shares), call).await;
        let took_ms = (started.elapsed() / shares).as_millis() as u64;
        self.delay_ms.store(took_ms.max(self.delay_ms.load(Relaxed) * 3 / 4), Relaxed);
        answer.map_err(|_| Failure::Silent)
    }

    fn path(&self, key: &str) -> Path {
        self.root.parts().chain(Path::from(key).parts()).collect()
    }

    fn object(&self, found: &ObjectMeta) -> Object {
        let key: Path = found.location.parts().skip(self.root.parts().count()).collect();
        Object { key: key.into(), bytes: found.size, linked: None }
    }
}

/// A proxy that has lost its backend answers 404 too, but only a bucket says what is missing.
fn unless_absent<T>(answer: object_store::Result<T>) -> Try<Option<T>> {
    match answer {
        Err(error @ object_store::Error::NotFound { .. })
            if http_status(&error).is_none() || error.to_string().contains("<Code>NoSuchKey") =>
        {
            Ok(None)
        }
        answer => Ok(Some(answer?)),
    }
}

#[test]
fn a_refused_key_is_known_by_its_code() {
    let failure = |text: &str| {
        Failure::from(object_store::Error::Generic { store: "S3", source: text.into() })
    };
    assert!(matches!(
        failure("400: <Error><Code>ExpiredToken</Code></Error>"),
        Failure::Refused(_)
    ));
    assert!(matches!(failure("failed for key a: no (code: AccessDenied)"), Failure::Refused(_)));
    assert!(matches!(
        failure("400: <Error><Code>RequestTimeout</Code></Error>"),
        Failure::Other(_)
    ));
}

#[test]
fn an_error_does_not_repeat_the_request() {
    let body = "400: <?xml version=\"1.0\"?><Error><Code>ExpiredToken</Code><Message>It has expired.</Message>\
                <Token-0>secret</Token-0><CanonicalRequest>x-amz-security-token:secret</CanonicalRequest></Error>";
    let said = Failure::from(object_store::Error::Generic { store: "S3", source: body.into() })
        .to_string();
    assert!(
        said.contains("ExpiredToken")
            && said.contains("It has expired.")
            && !said.contains("secret"),
        "{said}"
    );
}
