//! The name of some content.

use std::fmt;
use std::io::{self, Read, Write};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// BLAKE3, written as `b3sum` prints it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Hash([u8; blake3::OUT_LEN]);

impl Hash {
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// Copies all of `from` to `to` on the way.
    pub fn of_copy(mut from: impl Read, to: &mut impl Write) -> io::Result<Self> {
        let (mut hasher, mut buffer) = (blake3::Hasher::new(), [0; 64 << 10]);
        while let read @ 1.. = from.read(&mut buffer)? {
            hasher.update(&buffer[..read]);
            to.write_all(&buffer[..read])?;
        }
        Ok(Self(hasher.finalize().into()))
    }

    pub fn of_stream(bytes: impl Read) -> io::Result<Self> {
        Ok(Self(blake3::Hasher::new().update_reader(bytes)?.finalize().into()))
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&blake3::Hash::from(self.0), formatter)
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Hash {
    type Err = blake3::HexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self(blake3::Hash::from_hex(text)?.into()))
    }
}

impl From<Hash> for blake3::Hash {
    fn from(hash: Hash) -> Self {
        hash.0.into()
    }
}

impl From<blake3::Hash> for Hash {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

impl From<Hash> for String {
    fn from(hash: Hash) -> Self {
        hash.to_string()
    }
}

impl TryFrom<String> for Hash {
    type Error = blake3::HexError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}
