//! What a fact about a sweep's runs is about, so that a reader of one seed needn't read all of them.
//!
//! A seed's facts name its blobs. A blob's facts name its copies and its beginning, and a copy's facts say what has
//! befallen it. A reader follows those [leads](Fact::lead) until no new one is left.

use serde::{Deserialize, Serialize};

use crate::id::binary;
use crate::{Body, Fact, Hash, Id};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// With all its branches.
    Seed(u64),
    Blob(#[serde(with = "binary")] Hash),
    Copy(Id),
}

impl Fact {
    /// Returns the subjects on which the fact bears. A [`Body::Large`] has none, though the fact that it stands for may.
    pub fn subjects(&self) -> impl Iterator<Item = Subject> {
        let (only, runs) = match &self.body {
            Body::Attempt(attempt) => (Some(Subject::Seed(attempt.run.seed)), &[][..]),
            Body::Blob(blob) => (None, &blob.runs[..]),
            Body::Copy(copy) => (Some(Subject::Blob(copy.blob)), &[][..]),
            Body::Continues { blob, .. } => (Some(Subject::Blob(*blob)), &[][..]),
            Body::Lost { copy, .. }
            | Body::Found { copy, .. }
            | Body::Delete { copy, .. }
            | Body::Deleted { copy } => (Some(Subject::Copy(*copy)), &[][..]),
            _ => (None, &[][..]),
        };
        only.into_iter().chain(runs.iter().map(|held| Subject::Seed(held.run.seed)))
    }

    /// Returns the subject whose facts a reader of this fact needs too.
    pub fn lead(&self) -> Option<Subject> {
        match &self.body {
            Body::Blob(blob) => Some(Subject::Blob(blob.hash)),
            Body::Continues { beginning, .. } => Some(Subject::Blob(*beginning)),
            Body::Copy(copy) => Some(Subject::Copy(copy.id)),
            _ => None,
        }
    }
}
