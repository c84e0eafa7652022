//! A fact, and its one encoding: the number of the format, and then the fact in `postcard`.
//!
//! That encoding has no names, only positions. So a new variant goes at the end of its enum, and any
//! other change to these types needs a new [`FORMAT`] and a way to read the old one. Format 2 is only
//! for a result that has [`Tested`] something, which then follows the fact as format 1 has it. Format 3 is
//! only for one with measures, which follow that in turn.
//!
//! Every release ignores the bytes after a fact of format 1, and keepers store and pass them on. So what keepers of
//! 0.11.0 must be able to hold beside newer ones goes there, as an *addendum*: a deletion's past, a retention's succession,
//! and a [`Note`], which follows a withdrawal of no orders.

use serde::{Deserialize, Serialize};

use crate::id::{binary, optional};
use crate::{Attempt, Blob, BlobCopy, Error, Event, Hash, Id, Reason, Result, RunId, Tested};
use crate::{Deletion, Note, Past, Released, Retention, Subject};

pub const FORMAT: u8 = 3;
const TESTED_FORMAT: u8 = 2;
const FIRST_FORMAT: u8 = 1;
/// The numbers of some variants of [`Body`].
const ATTEMPT: u8 = 4;
const BLOB: u8 = 5;
const COPY: u8 = 6;
const CONTINUES: u8 = 18;
/// A larger fact is kept among the inputs, and the ledger holds a [`Body::Large`] in its place.
pub const MAX_FACT_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fact {
    /// The hash of the sweep's definition. `None` for a fact about the fleet as a whole.
    #[serde(with = "optional")]
    pub sweep: Option<Hash>,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every fact is an attempt")]
pub enum Body {
    /// The sweep has this name. Its definition is the input whose hash is the sweep's, and is stored
    /// by now, with all the files that it names.
    Named(Naming),
    Order(Order),
    /// These orders are done, or no longer wanted.
    Withdrawn {
        orders: Vec<Id>,
    },
    /// Answers about paths, as a `tidelock_inputs::Listing` in JSON, with the runs that asked. The files
    /// that they name are stored by now.
    Inputs {
        runs: Vec<RunId>,
        listing: String,
    },
    /// A run's result, or why an attempt gave none.
    Attempt(Attempt),
    Blob(Blob),
    Copy(BlobCopy),
    /// The copy was missing or rotten when somebody looked. `loss` names this finding.
    Lost {
        copy: Id,
        loss: Id,
        problem: String,
    },
    /// The copy has matched its hash since that finding.
    Found {
        copy: Id,
        loss: Id,
    },
    /// The copy no longer counts, and is to be deleted.
    Delete {
        copy: Id,
        reason: Reason,
    },
    /// The shelf has carried out that order.
    Deleted {
        copy: Id,
    },
    /// The keepers went on without one's journal, which may hold facts that theirs lack.
    JournalSkipped(SkippedJournal),
    JournalMerged(SkippedJournal),
    JournalGivenUp(SkippedJournal),
    /// Stands for the fact whose encoding is that input.
    Large {
        #[serde(with = "binary")]
        input: Hash,
        topic: Topic,
    },
    /// A submitter is about to commit these answers as [`Body::Inputs`], unless it finds that an earlier
    /// offer contradicts them. So of two that race with other files, one gives way.
    Offered {
        listing: String,
    },
    /// A fleet's shelf is at this `HOST:PORT`.
    ShelfJoined {
        name: String,
        address: String,
    },
    /// The shelf takes no more copies, ever, and those that it has are to be moved.
    ShelfRetired {
        name: String,
    },
    /// The runs in `blob` lack what the blob `beginning` holds, so they are kept only while that is.
    Continues {
        #[serde(with = "binary")]
        blob: Hash,
        #[serde(with = "binary")]
        beginning: Hash,
    },
    /// That [`Body::Large`] is damaged for good, and a repair has made up for it as far as it could.
    LargeGivenUp {
        #[serde(with = "binary")]
        input: Hash,
        topic: Topic,
    },
    Revoked(Revocation),
    StoreDeleted(Deletion),
    /// The keepers have deleted the copies of a deleted sweep from the shelves that answer, and no longer need its
    /// facts. It has named these inputs, which may go too unless another sweep needs them.
    StoreCleared {
        inputs: Vec<Released>,
    },
    Retention(Retention),
    /// It is encoded as an addendum, so a new variant goes before this one.
    #[serde(skip)]
    Note(Note),
}

/// The fleet no longer admits the certificates of the client `name` whose serial numbers are at most `serial`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub name: String,
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Naming {
    /// Empty in a folder or a bucket, which holds one sweep.
    pub name: String,
    /// Where the scenario was, which is no part of the sweep's identity.
    pub scenario: String,
    /// Drawn at random, so that it differs each time that the same sweep is started in an empty store.
    pub start: u64,
}

/// Says that workers are to finish some runs, with or without a submitter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub id: Id,
    pub user: String,
    pub runs: Runs,
    /// How the runs are to be made and kept, in JSON, for whoever hands out jobs.
    pub policy: String,
    /// The Tidelock binary that makes them, as an input.
    #[serde(with = "optional")]
    pub build: Option<Hash>,
    /// Unix time by the submitter's clock.
    pub placed_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Runs {
    /// A sweep's: the first and last seed of each range.
    Seeds(Vec<(u64, u64)>),
    /// Further runs, such as a hunt's, for the order that has the same id. They may be very many, so
    /// they are not in the catalog.
    Chosen(Vec<RunId>),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SkippedJournal {
    pub keeper: String,
    /// Names the occasion on which the others founded a cluster without it.
    pub founding: String,
}

/// A part of the ledger that can be read by itself. Each fact is in exactly one, apart from
/// [excerpts](Self::is_excerpt).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Topic {
    /// The names and orders of all sweeps, and the facts about the fleet as a whole.
    Catalog,
    /// What a sweep's guests may see. It is all that a worker needs.
    Inputs(#[serde(with = "binary")] Hash),
    /// A sweep's attempts, blobs and copies, and the runs that its hunts have chosen.
    Runs(#[serde(with = "binary")] Hash),
    /// These are not in the catalog, which clients of earlier versions must be able to read.
    Revocations,
    /// The deletions of all stores. Like any newer kind of fact, they are not in the catalog.
    Deletions,
    /// The catalog's facts about the fleet as a whole, and its retention.
    Fleet,
    /// The catalog's facts about one sweep, and its deletion.
    Entry(#[serde(with = "binary")] Hash),
    /// The namings and the deletions of the sweeps whose name has this hash.
    Name(#[serde(with = "binary")] Hash),
    /// The settings of the retention.
    Retentions,
}

impl Topic {
    pub fn of_name(name: &str) -> Self {
        Self::Name(Hash::of(name.as_bytes()))
    }

    /// Whether it repeats facts of the catalog, so that a client needn't read all of that.
    pub fn is_excerpt(self) -> bool {
        matches!(self, Self::Fleet | Self::Entry(_) | Self::Name(_) | Self::Retentions)
    }
}

impl Fact {
    pub fn of_sweep(sweep: Hash, body: Body) -> Self {
        Self { sweep: Some(sweep), body }
    }

    pub fn of_fleet(body: Body) -> Self {
        Self { sweep: None, body }
    }

    pub fn topic(&self) -> Topic {
        match (self.sweep, &self.body) {
            (_, Body::Large { topic, .. } | Body::LargeGivenUp { topic, .. }) => *topic,
            (_, Body::Revoked(_)) => Topic::Revocations,
            (_, Body::StoreDeleted(_) | Body::StoreCleared { .. }) => Topic::Deletions,
            (_, Body::Retention(_)) => Topic::Fleet,
            (Some(sweep), Body::Order(Order { runs: Runs::Chosen(_), .. })) => Topic::Runs(sweep),
            (None, _)
            | (_, Body::Named(_) | Body::Order(_) | Body::Withdrawn { .. } | Body::Note(_)) => {
                Topic::Catalog
            }
            (Some(sweep), Body::Inputs { .. } | Body::Offered { .. }) => Topic::Inputs(sweep),
            (Some(sweep), _) => Topic::Runs(sweep),
        }
    }

    /// Returns its [topic](Self::topic), and then the excerpts that have it too.
    pub fn topics(&self) -> impl Iterator<Item = Topic> + use<> {
        let (own, name) = match &self.body {
            Body::Named(Naming { name, .. }) | Body::StoreDeleted(Deletion { name, .. }) => {
                (self.topic(), Some(Topic::of_name(name)))
            }
            _ => (self.topic(), None),
        };
        let is_listed = own == Topic::Catalog || name.is_some();
        let entry = is_listed.then(|| self.sweep.map_or(Topic::Fleet, Topic::Entry));
        let setting = matches!(self.body, Body::Retention(_)).then_some(Topic::Retentions);
        [own].into_iter().chain(entry).chain(name).chain(setting)
    }

    /// Whether it is one of the facts that an ordinary run leaves, which are nearly all of a ledger. The others
    /// make up its [outline](crate::Ledger::read_outline).
    pub fn is_routine(&self) -> bool {
        matches!(
            self.body,
            Body::Attempt(_) | Body::Blob(_) | Body::Copy(_) | Body::Continues { .. }
        )
    }

    /// Returns the sweep of the fact that `bytes` encode, if that is [routine](Self::is_routine), and shows `each` its
    /// [subjects](Self::subjects). It decodes little more than their start.
    pub fn sweep_if_routine(bytes: &[u8], mut each: impl FnMut(Subject)) -> Option<Hash> {
        let (sweep, variant, body) = start_of(bytes)?;
        match variant {
            ATTEMPT => each(Subject::Seed(postcard::from_bytes(body).ok()?)),
            COPY => {
                let (_, rest) = postcard::take_from_bytes::<(Id, &str)>(body).ok()?;
                each(Subject::Blob(blake3::Hash::from_bytes(*rest.first_chunk()?).into()));
            }
            BLOB | CONTINUES => Self::decode_checksummed(bytes).ok()?.subjects().for_each(each),
            _ => return None,
        }
        Some(sweep)
    }

    /// Whether `bytes` encode an attempt or a blob, which are nearly all of a long journal.
    pub fn is_attempt_or_blob(bytes: &[u8]) -> bool {
        matches!(start_of(bytes), Some((_, ATTEMPT | BLOB, _)))
    }

    /// Equal facts have equal ids.
    pub fn id(&self) -> Hash {
        Hash::of(&self.encode())
    }

    pub fn encode(&self) -> Vec<u8> {
        let encoded = match &self.body {
            Body::Attempt(Attempt { event: Event::Ran(ran) | Event::Screened(ran), .. })
                if !ran.measures.is_empty() =>
            {
                postcard::to_extend(&(self, &ran.tested, &ran.measures), vec![FORMAT])
            }
            Body::Attempt(Attempt { event: Event::Ran(ran) | Event::Screened(ran), .. })
                if ran.tested != Tested::default() =>
            {
                postcard::to_extend(&(self, &ran.tested), vec![TESTED_FORMAT])
            }
            Body::StoreDeleted(Deletion { past, .. }) if *past != Past::default() => {
                postcard::to_extend(&(self, past), vec![FIRST_FORMAT])
            }
            Body::Retention(Retention { succession: Some(succession), .. }) => {
                postcard::to_extend(&(self, succession), vec![FIRST_FORMAT])
            }
            Body::Note(note) => {
                let inert =
                    Self { sweep: self.sweep, body: Body::Withdrawn { orders: Vec::new() } };
                postcard::to_extend(&(inert, note), vec![FIRST_FORMAT])
            }
            _ => postcard::to_extend(self, vec![FIRST_FORMAT]),
        };
        encoded.expect("a fact is plain data")
    }

    /// Takes only the bytes that [`encode`](Self::encode) gives.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let fact = Self::decode_checksummed(bytes)?;
        if fact.encode() == bytes { Ok(fact) } else { Err(unknown()) }
    }

    /// Twice as quick, for bytes that came from `encode` and whose checksum has been checked.
    pub fn decode_checksummed(bytes: &[u8]) -> Result<Self> {
        match bytes.split_first() {
            Some((&FIRST_FORMAT, rest)) => {
                let (mut fact, addendum): (Self, _) =
                    postcard::take_from_bytes(rest).map_err(|_| unknown())?;
                if !addendum.is_empty() {
                    fact.body.take_in(addendum);
                }
                Ok(fact)
            }
            Some((&format @ (TESTED_FORMAT | FORMAT), rest)) => {
                let ((mut fact, tested), rest): ((Self, _), _) =
                    postcard::take_from_bytes(rest).map_err(|_| unknown())?;
                let Body::Attempt(Attempt {
                    event: Event::Ran(ran) | Event::Screened(ran), ..
                }) = &mut fact.body
                else {
                    return Err(unknown());
                };
                ran.tested = tested;
                if format == FORMAT {
                    ran.measures = postcard::from_bytes(rest).map_err(|_| unknown())?;
                }
                Ok(fact)
            }
            _ => Err(unknown()),
        }
    }

    /// Several facts as one checksummed frame, for a message or an object.
    pub fn encode_all(facts: &[Self]) -> Vec<u8> {
        crate::frame::of_records(&Vec::from_iter(facts.iter().map(Self::encode)))
    }

    /// The reverse. `place` names the bytes in an error.
    pub fn decode_all(frame: &[u8], place: &str) -> Result<Vec<Self>> {
        let records =
            crate::frame::records_of(frame).ok_or_else(|| Error::Damaged(place.into()))?;
        records.into_iter().map(Self::decode_checksummed).collect()
    }
}

impl Body {
    /// An `addendum` that this version doesn't know is ignored, as earlier versions ignore all.
    fn take_in(&mut self, addendum: &[u8]) {
        match self {
            Self::StoreDeleted(deletion) => {
                deletion.past = postcard::from_bytes(addendum).unwrap_or_default();
            }
            Self::Retention(setting) => setting.succession = postcard::from_bytes(addendum).ok(),
            Self::Withdrawn { orders } if orders.is_empty() => {
                if let Ok(note) = postcard::from_bytes(addendum) {
                    *self = Self::Note(note);
                }
            }
            _ => {}
        }
    }
}

/// Returns the sweep of an encoded fact, if it has one, the number of its body's variant, and the bytes after that.
fn start_of(bytes: &[u8]) -> Option<(Hash, u8, &[u8])> {
    let [FIRST_FORMAT..=FORMAT, 1, rest @ ..] = bytes else { return None };
    let (sweep, rest) = rest.split_first_chunk()?;
    let (variant, body) = rest.split_first()?;
    Some((blake3::Hash::from_bytes(*sweep).into(), *variant, body))
}

fn unknown() -> Error {
    Error::Refused(format!(
        "a fact is in no format up to {FORMAT}; a newer Tidelock may have written it"
    ))
}
