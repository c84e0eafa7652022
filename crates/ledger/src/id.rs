//! Names: those drawn at random, and hashes as a fact holds them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Tells one order, copy or loss from every other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id(pub [u8; 16]);

impl Id {
    pub fn random() -> Self {
        let mut bytes = [0; 16];
        getrandom::fill(&mut bytes).expect("Linux always has random bytes");
        Self(bytes)
    }
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Id {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(|number| Self(number.to_be_bytes()))
    }
}

/// For `#[serde(with)]`: a hash as its 32 bytes, where documents have 64 digits.
pub(crate) mod binary {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Hash;

    pub fn serialize<S: Serializer>(hash: &Hash, to: S) -> Result<S::Ok, S::Error> {
        blake3::Hash::from(*hash).as_bytes().serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Hash, D::Error> {
        <[u8; 32]>::deserialize(from).map(|bytes| blake3::Hash::from(bytes).into())
    }
}

/// The same for a hash that may be absent.
pub(crate) mod optional {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Hash;

    pub fn serialize<S: Serializer>(hash: &Option<Hash>, to: S) -> Result<S::Ok, S::Error> {
        hash.map(|hash| *blake3::Hash::from(hash).as_bytes()).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Hash>, D::Error> {
        let bytes = Option::<[u8; 32]>::deserialize(from)?;
        Ok(bytes.map(|bytes| blake3::Hash::from(bytes).into()))
    }
}
