//! Facts that are committed only if nothing has changed since they were decided on.
//!
//! A keeper may stand still for any time between a decision and its commit. So the block in etcd has the conditions
//! too. Every voter has the same facts at that block, and so judges them alike. No journal holds a condition.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelock_ledger::{Cursor, Fact, Hash, Result, Topic};

use crate::keeper::index::{Index, Part};
use crate::wire;

/// No fact's encoding begins with this byte.
const MARK: u8 = 0xff;

/// A fact about a sweep that has not been deleted.
#[derive(Serialize, Deserialize)]
pub struct Conditional {
    sweep: Option<Hash>,
    /// Where each of these topics must end. No compaction changes them while the sweep is kept.
    ends: Vec<(Topic, Cursor)>,
    fact: Bytes,
}

impl Conditional {
    pub fn new(fact: &Fact, ends: Vec<(Topic, Cursor)>) -> Self {
        Self::of_encoded(fact.sweep, fact.encode().into(), ends)
    }

    /// Keeps the very bytes of a `fact` about `sweep` that another keeper has encoded.
    pub fn of_encoded(sweep: Option<Hash>, fact: Bytes, ends: Vec<(Topic, Cursor)>) -> Self {
        Self { sweep, ends, fact }
    }

    /// Returns one record for a block. All of its conditions are judged before any of its facts is added.
    pub fn encode_all(conditionals: &[Self]) -> Bytes {
        [&[MARK], &*wire::encode(&conditionals)].concat().into()
    }

    /// Returns `None` if `record` is a plain fact.
    pub(super) fn decode_all(record: &[u8]) -> Option<Result<Vec<Self>>> {
        record.strip_prefix(&[MARK]).map(wire::decode)
    }

    pub(super) fn fact_if_met(self, index: &Index) -> Option<Bytes> {
        let is_kept = self.sweep.is_none_or(|sweep| !index.is_deleted(sweep, u64::MAX));
        let is_unchanged =
            |&(topic, end): &(Topic, Cursor)| index.view(Part::Topic(topic)).end() == end;
        (is_kept && self.ends.iter().all(is_unchanged)).then_some(self.fact)
    }
}
