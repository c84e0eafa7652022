//! A host's digest is the BLAKE3 hash of its chunks, less any payloads. A run's is the
//! hash of its hosts' names and digests. Neither depends on blocks, compression or layout.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidelock_protocol::record::{Chunk, Frame};

use crate::manifest::HostDigest;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Digest(pub [u8; 32]);

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        blake3::hash(bytes).into()
    }

    pub fn of_run(hosts: &[HostDigest]) -> Self {
        let mut hasher = blake3::Hasher::new();
        for host in hosts {
            hasher.update(host.name.as_bytes()).update(&[0]).update(&host.digest.0);
        }
        hasher.finalize().into()
    }
}

impl From<blake3::Hash> for Digest {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

impl From<Digest> for String {
    fn from(digest: Digest) -> Self {
        digest.to_string()
    }
}

impl TryFrom<String> for Digest {
    type Error = blake3::HexError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        blake3::Hash::from_hex(text).map(Self::from)
    }
}

/// A precision, as in `{:.12}`, shortens it.
impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Default)]
pub struct HostHasher(blake3::Hasher);

impl HostHasher {
    /// Takes the host's next frames, as it gives them. A damaged one spoils the digest.
    pub fn add(&mut self, mut frames: &[u8]) {
        while !frames.is_empty() {
            match Frame::take(&mut frames) {
                Ok(frame) => self.add_chunks(&[frame.chunk]),
                Err(_) => {
                    self.0.update(b"damaged");
                    return;
                }
            }
        }
    }

    /// BLAKE3 is several times quicker on one long input than on its pieces.
    pub(crate) fn add_chunks(&mut self, chunks: &[Chunk<'_>]) {
        let digested = chunks.iter().map(|chunk| chunk.without_payloads());
        let mut bytes = Vec::with_capacity(digested.clone().map(|chunk| chunk.bytes()).sum());
        digested.for_each(|chunk| chunk.write(&mut bytes));
        self.0.update(&bytes);
    }

    pub fn digest(&self) -> Digest {
        self.0.finalize().into()
    }
}
