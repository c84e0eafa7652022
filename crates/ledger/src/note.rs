//! What keepers note for themselves, so that no deletion rests on a client's date or on a ledger that has gone back.
//!
//! A *founding* is a number for one cluster of keepers. It lasts until a majority has stopped, so no two overlap. A
//! ledger that knows an earlier founding therefore knows that all which happened in it is past, with no clock.

use serde::{Deserialize, Serialize};

use crate::{Body, Fact, Hash, Topic};

/// Only keepers commit a note, and no receipt restores one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// The cluster has served on this ledger.
    Founded { founding: u64 },
    /// The cluster was founded on backups or empty disks, so the ledger may have gone back.
    Restored { founding: u64 },
    /// Something else has shown that the retention may not be what its owner wants. `doubt` names the occasion.
    RetentionDoubted { doubt: u64 },
    /// The store's [use](Fact::use_of_store) with this `number` was committed in that `founding`, at this Unix time by
    /// one keeper's clock.
    Used { number: u64, founding: u64, at_ms: u64 },
    /// The store had no standing order at this Unix time. `activity` is a hash of its orders, its count of results, and
    /// the fleet's doubts and restores.
    Idle { activity: u64, since_ms: u64 },
    /// A receipt has shown a later use of the store than the `deletion` with this number, which no ledger may take again.
    Overruled { deletion: u64 },
    /// A retention was in force at this Unix time. The next keeper holds its own date against that.
    Dated { at_ms: u64 },
}

impl Note {
    pub fn of_fleet(self) -> Fact {
        Fact::of_fleet(Body::Note(self))
    }
}

impl Fact {
    /// Returns the notes that must be committed before this fact in the cluster `founding`. Only a use of a store has any.
    pub fn notes_of_use(&self, founding: u64, at_ms: u64) -> Vec<Self> {
        let number = match self.body {
            Body::Large { input, topic: Topic::Catalog } => Some(number_of(input)),
            _ => self.use_of_store().filter(|_| self.topic() == Topic::Catalog),
        };
        let Some((sweep, number)) = self.sweep.zip(number) else { return Vec::new() };
        let used = Self::of_sweep(sweep, Body::Note(Note::Used { number, founding, at_ms }));
        vec![Note::Founded { founding }.of_fleet(), used]
    }
}

/// Returns a number that stands for `hash` in a note, or in a list of what a fact replaces.
pub fn number_of(hash: Hash) -> u64 {
    u64::from_le_bytes(*blake3::Hash::from(hash).as_bytes().first_chunk().expect("it is longer"))
}
