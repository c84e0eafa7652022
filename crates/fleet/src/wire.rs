//! What keepers and their clients say to each other over HTTP. A message is in `postcard`, except
//! for a keeper's status and the calls to its duties, which are in JSON.

use std::error::Error as _;
use std::fmt::{self, Display};
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use reqwest::{RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidelock_ledger::{Body, ByteStream, Cursor, Error, Fact, Hash, Page, Result, Subject, Topic};

pub const STATUS: &str = "/status";
/// The start of the paths that follow.
pub const LEDGER: &str = "/ledger/";
pub const APPEND: &str = "/ledger/append";
pub const READ: &str = "/ledger/read";
pub const LOOK_UP: &str = "/ledger/look-up";
pub const RECEIPTS: &str = "/ledger/receipts";
/// Takes a receipt's facts and ties, and gives the [`proof_of`] its signature.
pub const PROOF: &str = "/ledger/proof";
/// Followed by a hash. GET reads the input, PUT brings it, and POST spreads one that a keeper has.
pub const INPUTS: &str = "/ledger/inputs";
/// Takes an owner's demand, and says whether this keeper has read all its inputs since that first came.
pub const READ_INPUTS: &str = "/ledger/read-inputs";
pub const LACKING_INPUTS: &str = "/ledger/lacking";
/// As [`Ledger::holds_inputs`](tidelock_ledger::Ledger::holds_inputs).
pub const HOLD_INPUTS: &str = "/ledger/hold";

/// A header with the [`Position`]s that a client has been told of, with commas between them.
pub const TOLD: &str = "tidelock-told";
/// A header with the number of the cluster that answers. A ledger can go back only between two clusters.
pub const FOUNDING: &str = "tidelock-founding";
/// A header by which a client asks a keeper that is not elected to pass a call on to the one that is.
pub const RELAY: &str = "tidelock-relay";
/// A header by which a client asks only how many facts of its [`RECEIPTS`] the ledger lacks.
pub const ONLY_COUNT: &str = "tidelock-only-count";
/// A header by which a worker asks for an input only if it is small. The answer for a large one is [`LARGE`].
pub const IF_SMALL: &str = "tidelock-if-small";
pub const LARGE: StatusCode = StatusCode::NO_CONTENT;
/// The answer if the ledger has never been at a position in [`TOLD`]. The client must offer its receipts.
pub const RECEIPTS_WANTED: StatusCode = StatusCode::PRECONDITION_REQUIRED;

/// About how many bytes of facts one message holds.
pub const BATCH_BYTES: usize = 1 << 20;
/// A transfer that has stood still for so long has failed.
const STALL: Duration = Duration::from_secs(10);

/// Names a set of facts, whatever their order. Those that a deletion among them absorbs are left out.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// How many they are, and in the upper half how many of them are deletions. So it only grows.
    pub count: u64,
    /// The sum of the facts' hashes. Those have a secret key, so no client can make two sums equal.
    pub digest: u128,
}

/// Facts that the keepers have confirmed, with the proof of that.
#[derive(Clone, Serialize, Deserialize)]
pub struct Receipt {
    pub facts: Vec<Bytes>,
    pub voucher: Voucher,
}

/// A keeper's signature over some facts and their ties.
#[derive(Clone, Serialize, Deserialize)]
pub struct Voucher {
    pub signature: Signature,
    pub ties: Ties,
}

pub type Signature = [u8; 32];

/// What keeps a result from coming back without the *layers* that list its sweep's files. A cursor in
/// a sweep's [`Topic::Inputs`] names a set of layers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Ties {
    /// For each sweep whose runs the facts are about, the layers that it had.
    pub needs: Vec<(Topic, Cursor)>,
    /// If the facts are a page of layers, those that precede it.
    pub follows: Option<(Topic, Cursor)>,
}

/// The answer to [`APPEND`], whose question is a list of facts.
#[derive(Serialize, Deserialize)]
pub struct Appended {
    pub signature: Signature,
    pub ledger: Position,
    pub ties: Ties,
}

#[derive(Serialize, Deserialize)]
pub struct Read {
    pub topic: Topic,
    pub from: Cursor,
    /// The client has receipts for the topic up to here.
    pub kept: Cursor,
    pub wait: Duration,
}

/// The question to [`LOOK_UP`]. Its answer is a [`SignedPage`] whose cursor means nothing, or `None`.
#[derive(Serialize, Deserialize)]
pub struct LookUp {
    pub sweep: Hash,
    pub subject: Subject,
    /// The client has receipts for the sweep's runs up to here.
    pub kept: Cursor,
}

#[derive(Serialize, Deserialize)]
pub struct SignedPage {
    pub facts: Vec<Bytes>,
    /// `None` if the client has a receipt for these facts already.
    pub signature: Option<Signature>,
    pub next: Cursor,
    pub is_last: bool,
    pub ledger: Position,
    pub ties: Ties,
}

/// The answer to [`RECEIPTS`], whose question is a list of receipts.
#[derive(Serialize, Deserialize)]
pub struct Restored {
    /// How many of their facts the ledger lacked. It has them now, unless the call had [`ONLY_COUNT`].
    pub facts: u64,
    /// How many of the receipts no keeper has signed.
    pub forged: u64,
    /// How many facts about runs it still lacks, as it lacks layers that they need.
    pub withheld: u64,
    pub ledger: Position,
}

impl SignedPage {
    pub fn decode(&self) -> Result<Page> {
        let facts = self.facts.iter().map(|fact| Fact::decode_checksummed(fact));
        Ok(Page { facts: facts.collect::<Result<_>>()?, next: self.next, is_last: self.is_last })
    }
}

impl Position {
    pub fn new(deletions: u64, facts: u64, digest: u128) -> Self {
        Self { count: deletions << u32::BITS | facts, digest }
    }

    pub fn facts(self) -> u64 {
        u64::from(self.count as u32)
    }

    pub fn deletions(self) -> u64 {
        self.count >> u32::BITS
    }
}

impl Display for Position {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}-{:x}", self.count, self.digest)
    }
}

impl FromStr for Position {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |(count, digest): (&str, &str)| {
            Some(Self {
                count: count.parse().ok()?,
                digest: u128::from_str_radix(digest, 16).ok()?,
            })
        };
        text.split_once('-').and_then(parse).ok_or_else(|| refused("a position is malformed"))
    }
}

/// The input without which `fact` makes no sense: its own bytes if it is large, or the definition
/// of the sweep that it names. A client keeps that with its receipt, and any role may bring it back.
pub fn needed_input(fact: &Fact) -> Option<Hash> {
    match fact.body {
        Body::Large { input, .. } => Some(input),
        Body::Named(_) => fact.sweep,
        _ => None,
    }
}

/// Shows that a keeper of that `authority` knows `signature`, which it doesn't give away. It is of no use
/// to a keeper of another authority that has asked for it.
pub fn proof_of(signature: &Signature, authority: Hash) -> Bytes {
    Bytes::copy_from_slice(blake3::keyed_hash(signature, &encode(&authority)).as_bytes())
}

pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_allocvec(message).expect("a message is plain data").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|_| refused("a message is malformed; are all Tidelocks of one version?"))
}

/// Cuts `facts` into runs of at most `limit_bytes`, or of one fact if that is more.
pub fn batches(facts: &[Bytes], limit_bytes: usize) -> impl Iterator<Item = &[Bytes]> {
    let mut rest = facts;
    std::iter::from_fn(move || {
        let mut bytes = rest.first()?.len();
        let fits = |fact: &&Bytes| {
            bytes += fact.len();
            bytes <= limit_bytes
        };
        rest.split_off(..1 + rest[1..].iter().take_while(fits).count())
    })
}

pub fn unavailable(problem: impl ToString) -> Error {
    Error::Unavailable(problem.to_string())
}

pub fn refused(problem: impl ToString) -> Error {
    Error::Refused(problem.to_string())
}

/// Fails as unavailable if `work` takes longer than `limit`. `what` completes "… took too long".
pub async fn within<T>(
    limit: Duration,
    what: &str,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let late = |_| unavailable(format_args!("{what} took too long"));
    tokio::time::timeout(limit, work).await.map_err(late)?
}

/// Sends `request`, and returns the response if it is a success.
pub async fn send(request: RequestBuilder) -> Result<Response> {
    successful(request.send().await.map_err(transport)?).await
}

/// Turns a failure's status back into the error that the keeper had.
pub async fn successful(response: Response) -> Result<Response> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let may_pass = response.headers().contains_key(reqwest::header::RETRY_AFTER);
    let text = response.text().await.map_err(transport)?;
    let text = if text.is_empty() { status.to_string() } else { text };
    Err(match status {
        StatusCode::SERVICE_UNAVAILABLE => Error::Unavailable(text),
        StatusCode::FORBIDDEN if may_pass => Error::Unavailable(text),
        StatusCode::GONE => Error::Missing(text),
        _ => Error::Refused(text),
    })
}

pub async fn bytes(response: Response) -> Result<Bytes> {
    response.bytes().await.map_err(transport)
}

pub fn byte_stream(response: Response) -> ByteStream {
    let next = async |mut response: Response| {
        let piece =
            within(STALL, "a transfer", async { response.chunk().await.map_err(transport) });
        Ok(piece.await?.map(|piece| (piece, response)))
    };
    stream::try_unfold(response, next).boxed()
}

/// A certificate that either end rejects is a refusal, unless that is for its dates, since the server's clock may be wrong.
/// All else that befalls a connection may pass.
pub fn transport(error: reqwest::Error) -> Error {
    use rustls::AlertDescription::{
        BadCertificate, CertificateExpired, CertificateRequired, DecryptError, UnknownCA,
    };
    use rustls::CertificateError::ApplicationVerificationFailure;
    let mut cause: &(dyn std::error::Error + 'static) = &error;
    // The `source` of an `io::Error` skips the error that it wraps.
    while let Some(next) = match cause.downcast_ref::<std::io::Error>() {
        Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
        None => cause.source(),
    } {
        cause = next;
    }
    match cause.downcast_ref() {
        Some(rustls::Error::InvalidCertificate(ApplicationVerificationFailure)) => {
            refused("another server of this fleet answers in its place")
        }
        Some(rustls::Error::InvalidCertificate(_)) => {
            refused("its certificate is not of this fleet")
        }
        Some(rustls::Error::AlertReceived(
            BadCertificate | CertificateRequired | DecryptError | UnknownCA,
        )) => refused("it rejects the credentials in the fleet's file"),
        Some(rustls::Error::AlertReceived(CertificateExpired)) => {
            unavailable("by its clock, the certificate in the fleet's file has expired")
        }
        _ if error.source().is_none() => unavailable(error.without_url()),
        _ => unavailable(cause),
    }
}
