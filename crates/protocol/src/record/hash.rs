//! The hash of the data that a call or a packet moves.

use core::fmt;

use rapidhash::v3::{DEFAULT_RAPID_SECRETS, rapidhash_v3_inline};

/// All 64 bits go into the digest, through [`Header::data_hash`](super::Header::data_hash). A
/// record stores only the lowest 16, so those are all that a decoder gives back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DataHash(pub u64);

impl DataHash {
    pub(super) const STORED_BYTES: usize = 2;
    /// The hashes of fewer bytes would spell out a key that is passed on a few bytes at a time. So
    /// they go only into the hash of the whole chunk.
    pub const MIN_DATA_BYTES: u64 = 5;

    /// In rapidhash's "protected" mode, no word of `bytes` can cancel the words before it.
    #[inline(never)]
    pub fn of(bytes: &[u8]) -> Self {
        Self(rapidhash_v3_inline::<true, false, true>(bytes, &DEFAULT_RAPID_SECRETS))
    }

    /// What a decoder gives back for this hash.
    pub const fn stored(self) -> Self {
        Self(self.0 & ((1 << (8 * Self::STORED_BYTES)) - 1))
    }

    /// Extends a running hash. If just one of the two inputs changes, so does the result.
    #[inline]
    pub const fn then(self, next: Self) -> Self {
        Self(self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) ^ next.0)
    }
}

impl fmt::Display for DataHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:01$x}", self.stored().0, 2 * Self::STORED_BYTES)
    }
}
