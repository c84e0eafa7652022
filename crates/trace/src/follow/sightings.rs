//! Finds a message's bytes in all else that a host has sent and received.
//!
//! Programs rewrite headers, and messages share boilerplate. So a message is known by its *grams*, each eight bytes in a
//! row, and only by those that are *telling*: no other message between the same two hosts has them too.
//! A *rare* gram is in one or two more, among many. Those may be the same message on its next round, so they give a doubtful link.
//! The boilerplate of a message that is alone of its kind is telling too. So a link is also doubtful if the two differ in
//! bytes that no other message has: those may be its identity, and no rewritten header.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::rc::Rc;

use super::Doubt;
use super::streams::{Piece, Stream, Streams};

const GRAM_BYTES: usize = 8;
/// So many telling grams take five telling bytes. Fewer may be a counter that two messages have by chance.
const SURE_GRAMS: usize = 12;
/// A whole copy of a shorter message may be chance too.
const SURE_COPY_BYTES: usize = 5;
/// A gram is rare if one pair of hosts has it in no more than so many other messages, and a host that has moved so
/// many times the message's length has it no more than so often in all.
const RARE_REPEATS: u8 = 2;
const BUSY_LENGTHS: usize = 12;
const RARE_HITS: usize = 8;
/// A rewritten byte is an ordinary one if another message has so many bytes in a row around it, as with a circuit's id.
const FIELD_BYTES: usize = 4;
/// A message that a host has this often is not worth following.
const MAX_SIGHTINGS: usize = 4096;

#[derive(Clone)]
pub(super) struct Sighting {
    pub piece: Piece,
    /// How many telling and rare grams it has.
    pub grams: usize,
    pub is_sure: bool,
    /// It differs from the message in bytes that no other has.
    pub may_be_another: bool,
}

impl Sighting {
    pub fn doubt(&self) -> Option<Doubt> {
        if self.is_sure {
            self.may_be_another.then_some(Doubt::MayBeBoilerplate)
        } else {
            Some(Doubt::LittleInCommon)
        }
    }
}

/// The place in the message of each gram that it has only once.
struct Grams {
    places: HashMap<u64, usize>,
    /// Spares nearly all look-ups.
    filter: Vec<bool>,
}

fn slot(gram: u64) -> usize {
    (gram.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as usize
}

fn grams_of(bytes: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    bytes.array_windows::<GRAM_BYTES>().map(|&gram| u64::from_le_bytes(gram)).enumerate()
}

impl Grams {
    fn of(message: &[u8]) -> Self {
        let mut once = BTreeMap::new();
        for (place, gram) in grams_of(message) {
            once.entry(gram).and_modify(|known| *known = None).or_insert(Some(place));
        }
        let places =
            HashMap::from_iter(once.into_iter().filter_map(|(gram, place)| Some((gram, place?))));
        let mut filter = vec![false; 1 << 16];
        for &gram in places.keys() {
            filter[slot(gram)] = true;
        }
        Self { places, filter }
    }

    /// Returns for each gram in `bytes` its place in the message, and where in `bytes` the message would then begin.
    fn hits(&self, bytes: &[u8]) -> impl Iterator<Item = (usize, isize)> {
        let likely = grams_of(bytes).filter(|&(_, gram)| self.filter[slot(gram)]);
        likely.filter_map(|(offset, gram)| {
            self.places.get(&gram).map(|&place| (place, offset as isize - place as isize))
        })
    }
}

/// Returns the bytes of `stream` that lie against a message of that `length` which begins at `start`.
fn aligned(stream: &Stream, start: isize, length: usize) -> Range<usize> {
    start.max(0) as usize..((start + length as isize) as usize).min(stream.bytes.len())
}

/// Each of the `pairs` has the streams from one host to another.
pub(super) fn copies(message: &[u8], pairs: &[Streams]) -> Vec<Sighting> {
    let finder = memchr::memmem::Finder::new(message);
    let in_stream = |stream: &Rc<Stream>| {
        let pieces = finder
            .find_iter(&stream.bytes)
            .map(|start| Piece { stream: stream.clone(), range: start..start + message.len() });
        let is_sure = message.len() >= SURE_COPY_BYTES;
        Vec::from_iter(pieces.take(MAX_SIGHTINGS).map(|piece| Sighting {
            piece,
            grams: message.len(),
            may_be_another: false,
            is_sure,
        }))
    };
    pairs
        .iter()
        .flat_map(|streams| streams.iter())
        .flat_map(in_stream)
        .take(MAX_SIGHTINGS)
        .collect()
}

/// Leaves only the telling and the rare `grams`. Returns which places are rare, and the streams that may have any gram.
fn sift<'a>(
    grams: &mut Grams,
    length: usize,
    pairs: &'a [Streams],
) -> (Vec<bool>, Vec<&'a Rc<Stream>>) {
    let (mut is_rare, mut is_common, mut likely) =
        (vec![false; length], vec![false; length], Vec::new());
    let bytes: usize =
        pairs.iter().flat_map(|streams| streams.iter()).map(|stream| stream.bytes.len()).sum();
    let (allowed, mut hits) =
        (if bytes >= BUSY_LENGTHS * length { RARE_REPEATS } else { 0 }, vec![0; length]);
    for streams in pairs {
        let mut seen = BTreeMap::<usize, (&[u8], u8)>::new();
        for stream in streams.iter() {
            let (mut last_equal, mut has_hit) = ((std::ptr::null(), 0), false);
            for (place, start) in grams.hits(&stream.bytes) {
                if is_common[place] {
                    continue;
                }
                let own = &stream.bytes[aligned(stream, start, length)];
                let (first, repeats) = seen.entry(place).or_insert((own, 0));
                (has_hit, hits[place]) = (true, hits[place] + 1);
                // A message that is sent again is no other message.
                if last_equal == (first.as_ptr(), start) || *first == own {
                    last_equal = (first.as_ptr(), start);
                } else {
                    *repeats += 1;
                    (is_rare[place], is_common[place]) = (true, *repeats > allowed);
                }
            }
            likely.extend(has_hit.then_some(stream));
        }
    }
    grams
        .places
        .retain(|_, &mut place| !is_common[place] && (!is_rare[place] || hits[place] <= RARE_HITS));
    (is_rare, likely)
}

/// Returns the copies of `message`, and whatever else has enough of its grams.
pub(super) fn find(message: &[u8], pairs: &[Streams]) -> Vec<Sighting> {
    let mut grams = Grams::of(message);
    // A few bytes and much padding may be one of many such messages, each written anew.
    let is_mostly_padding =
        grams.places.len() < SURE_GRAMS.min(message.len() / 4) && message.len() > 4 * GRAM_BYTES;
    let (is_rare, likely) = sift(&mut grams, message.len(), pairs);
    let rated = |copy: Sighting| Sighting {
        grams: grams.places.len(),
        is_sure: copy.is_sure && !is_mostly_padding,
        ..copy
    };
    let mut sightings = Vec::from_iter(copies(message, pairs).into_iter().map(rated));
    // Where the message may be, and each sure sighting that is no copy, with the places at which its likeness ends.
    let mut own = Vec::from_iter(sightings.iter().map(|copy| copy.piece.clone()));
    let mut rewritten = Vec::new();
    for stream in likely {
        let mut by_start = BTreeMap::<isize, (usize, usize, Range<usize>)>::new();
        for (place, start) in grams.hits(&stream.bytes) {
            let (count, telling, shared) = by_start.entry(start).or_insert((0, 0, place..place));
            (*count, *telling, shared.end) =
                (*count + 1, *telling + usize::from(!is_rare[place]), place + GRAM_BYTES);
        }
        for (start, (count, telling, shared)) in by_start {
            let (whole, is_sure) = (aligned(stream, start, message.len()), telling >= SURE_GRAMS);
            let is_enough = count >= SURE_GRAMS || 2 * count >= grams.places.len();
            if is_enough
                && stream.bytes[whole.clone()] != *message
                && sightings.len() < MAX_SIGHTINGS
            {
                own.push(Piece { stream: stream.clone(), range: whole.clone() });
                if is_sure {
                    rewritten.push((sightings.len(), differences(message, stream, start)));
                }
                // What is sure may be one of several messages that were read together.
                let range = if is_sure && stream.leg.is_tcp {
                    aligned(stream, start + shared.start as isize, shared.len())
                } else if stream.leg.is_tcp {
                    whole
                } else {
                    0..stream.bytes.len()
                };
                sightings.push(Sighting {
                    piece: Piece { stream: stream.clone(), range },
                    grams: count,
                    is_sure,
                    may_be_another: false,
                });
            }
        }
    }
    let mut known = BTreeMap::new();
    for (sighting, places) in rewritten {
        sightings[sighting].may_be_another = !places.into_iter().all(|place| {
            *known.entry(place).or_insert_with(|| is_ordinary(message, place, pairs, &own))
        });
    }
    sightings
}

/// Returns the places in `message` that lie beside a gram which `stream` shares, and differ there. The message begins at `start`.
fn differences(message: &[u8], stream: &Stream, start: isize) -> Vec<usize> {
    let (first, other) =
        (-start.min(0) as usize, &stream.bytes[aligned(stream, start, message.len())]);
    let is_equal =
        Vec::from_iter(message[first..].iter().zip(other).map(|(own, other)| own == other));
    let (mut places, mut run_start) = (Vec::new(), 0_usize);
    for run in is_equal.chunk_by(|one, next| one == next) {
        let run_end = run_start + run.len();
        if run[0] && run.len() >= GRAM_BYTES {
            let beside = [run_start.checked_sub(1), (run_end < is_equal.len()).then_some(run_end)];
            places.extend(beside.into_iter().flatten().map(|place| first + place));
        }
        run_start = run_end;
    }
    places
}

/// Whether the byte at `place` in `message` is in a field that some stream has outside of the message's `own` pieces.
fn is_ordinary(message: &[u8], place: usize, pairs: &[Streams], own: &[Piece]) -> bool {
    let around = place.saturating_sub(FIELD_BYTES - 1)..message.len().min(place + FIELD_BYTES);
    message[around].windows(FIELD_BYTES).any(|field| {
        let finder = memchr::memmem::Finder::new(field);
        pairs.iter().flatten().any(|stream| {
            finder.find_iter(&stream.bytes).any(|start| {
                let found = Piece { stream: stream.clone(), range: start..start + FIELD_BYTES };
                !own.iter().any(|piece| piece.overlaps(&found))
            })
        })
    })
}
