//! Finds those of a sweep's facts that may bear on some [`Subject`]s, by a key of two bytes for each fact.
//!
//! A search compares all the keys, at some billions a second, and one other fact in 65,536 matches by chance.

use smallvec::SmallVec;
use tidelock_ledger::Subject;

pub type Key = u16;
/// One fact's keys.
pub type Keys = SmallVec<[Key; 4]>;

/// So many keys are compared at once.
const STRIDE: usize = 64;

/// The keys of the facts in one sweep's [`Topic::Runs`](tidelock_ledger::Topic::Runs), by their places there.
#[derive(Default)]
pub struct Subjects {
    first_keys: Vec<Key>,
    /// A blob has a key for each of its seeds. These two are equally long.
    further_keys: Vec<Key>,
    further_places: Vec<u32>,
    /// Only the input of a large fact says what that is about.
    pub has_large_facts: bool,
}

pub fn key_of(subject: Subject) -> Key {
    let word = |bytes: &[u8]| u64::from_le_bytes(*bytes.first_chunk().expect("a name is longer"));
    let number = match subject {
        Subject::Seed(seed) => seed,
        Subject::Blob(hash) => word(blake3::Hash::from(hash).as_bytes()),
        Subject::Copy(id) => word(&id.0),
    };
    (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - Key::BITS)) as Key
}

impl Subjects {
    /// Notes the next fact. One with no subject gets some key, since a searcher checks each match.
    pub fn push(&mut self, keys: &[Key]) {
        let (place, (first, further)) =
            (self.first_keys.len(), keys.split_first().unwrap_or((&0, &[])));
        if place >= STRIDE && place == self.first_keys.capacity() {
            self.first_keys.reserve_exact(place / 8);
        }
        self.first_keys.push(*first);
        self.further_keys.extend(further);
        self.further_places.extend(further.iter().map(|_| place as u32));
    }

    /// Returns the places of all the facts that bear on `subject`, and of a few others.
    pub fn candidates(&self, subject: Subject) -> impl Iterator<Item = usize> {
        let key = key_of(subject);
        let further = matches(&self.further_keys, key).map(|at| self.further_places[at] as usize);
        matches(&self.first_keys, key).chain(further)
    }
}

fn matches(keys: &[Key], key: Key) -> impl Iterator<Item = usize> {
    let strides = keys.chunks(STRIDE).zip((0..).step_by(STRIDE));
    let hits = strides.filter(move |(stride, _)| stride.contains(&key));
    hits.flat_map(move |(stride, start)| {
        (start..).zip(stride).filter_map(move |(at, &other)| (other == key).then_some(at))
    })
}
