//! What a keeper remembers of each fact in its journal, in about 28 bytes: its id, and which part of the ledger
//! it is in. No step takes time in proportion to the journal, since every round waits for the index.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use hashbrown::HashTable;
use tidelock_ledger::{Cursor, Fact, Hash, Result, Topic};

use crate::wire::{self, Position};

/// To read one fact, so much of the journal may have to be read, or else its whole frame.
pub const EXTENT_BYTES: u64 = 64 << 10;
/// The ids are spread over so many tables, so that none takes long to grow.
const TABLES: usize = 1024;
/// A part keeps the sum of its ids after each so many facts.
const FACTS_PER_SUM: usize = 64;

/// A fact's place in the journal, counted in facts.
pub type Ordinal = u32;
/// A keyed hash of the fact.
pub type FactId = u128;

/// What can be read by itself.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Part {
    Topic(Topic),
    /// See [`Ledger::read_outline`](tidelock_ledger::Ledger::read_outline).
    Outline,
}

#[derive(Default)]
pub struct Index {
    all: Sums,
    /// The ordinals, by their facts' ids. It is empty until the index is [complete](Self::complete).
    tables: Vec<HashTable<Ordinal>>,
    parts: HashMap<Part, Sequence>,
    /// Each sweep, by the last fact about its runs.
    by_last_run: BTreeMap<Ordinal, Hash>,
    /// The inputs without which some fact makes no sense.
    needed_inputs: HashSet<Hash>,
    /// Together these are the whole file, in order.
    extents: Vec<Extent>,
}

/// For each fact of the journal, the sum of the ids up to and with it.
#[derive(Default)]
struct Sums(Vec<u128>);

#[derive(Default)]
struct Sequence {
    ordinals: Vec<Ordinal>,
    /// Of the first [`FACTS_PER_SUM`] ids, of twice as many, and so on.
    sums: Vec<u128>,
    /// The sums of sets of these facts that receipts have shown to be here, in whatever order.
    subsets: HashSet<u128>,
}

/// The facts of one part.
pub struct View<'a> {
    all: &'a Sums,
    pub ordinals: &'a [Ordinal],
    sums: &'a [u128],
}

/// What the index needs to know of a fact.
pub struct Entry {
    id: FactId,
    topic: Topic,
    is_routine: bool,
    needed_input: Option<Hash>,
}

/// Some whole frames of the journal.
#[derive(Clone)]
pub struct Extent {
    pub facts: Range<u64>,
    pub bytes: Range<u64>,
}

impl Entry {
    pub fn of(id: FactId, fact: &[u8]) -> Result<Self> {
        let fact = Fact::decode_checksummed(fact)?;
        let (topic, is_routine) = (fact.topic(), fact.is_routine());
        Ok(Self { id, topic, is_routine, needed_input: wire::needed_input(&fact) })
    }
}

impl Sums {
    fn of_first(&self, count: u64) -> Option<u128> {
        count.checked_sub(1).map_or(Some(0), |last| self.0.get(last as usize).copied())
    }

    fn id(&self, ordinal: Ordinal) -> FactId {
        let before = self.of_first(ordinal.into()).expect("there are so many facts");
        self.0[ordinal as usize].wrapping_sub(before)
    }
}

impl Sequence {
    fn push(&mut self, ordinal: Ordinal, all: &Sums) {
        self.ordinals.push(ordinal);
        if self.ordinals.len().is_multiple_of(FACTS_PER_SUM) {
            let last = self.ordinals[self.ordinals.len() - FACTS_PER_SUM..].iter();
            let before = self.sums.last().copied().unwrap_or(0);
            self.sums.push(last.fold(before, |sum, &ordinal| sum.wrapping_add(all.id(ordinal))));
        }
    }
}

impl View<'_> {
    /// Returns the cursor after the first `place` facts.
    pub fn cursor(&self, place: usize) -> Cursor {
        let whole = place / FACTS_PER_SUM;
        let before = whole.checked_sub(1).map_or(0, |last| self.sums[last]);
        let rest = self.ordinals[whole * FACTS_PER_SUM..place].iter();
        let check = rest.fold(before, |sum, &ordinal| sum.wrapping_add(self.all.id(ordinal)));
        Cursor { position: place as u64, check }
    }

    fn has_been_at(&self, cursor: Cursor) -> bool {
        cursor.position <= self.ordinals.len() as u64
            && self.cursor(cursor.position as usize) == cursor
    }

    /// How many facts precede `cursor`. None do if this journal has never been there.
    pub fn place(&self, cursor: Cursor) -> usize {
        if self.has_been_at(cursor) { cursor.position as usize } else { 0 }
    }

    pub fn count_within(&self, limit: Position) -> usize {
        self.ordinals.partition_point(|&ordinal| u64::from(ordinal) < limit.count)
    }
}

/// Returns the number of the table for `id`, and its hash there.
fn slot_of(id: FactId) -> (usize, u64) {
    ((id >> 64) as usize % TABLES, id as u64)
}

impl Index {
    pub fn count(&self) -> u64 {
        self.all.0.len() as u64
    }

    /// How far the file is known.
    pub fn end(&self) -> u64 {
        self.extents.last().map_or(0, |extent| extent.bytes.end)
    }

    /// Returns the position after the first `count` facts, if there are so many.
    pub fn position(&self, count: u64) -> Option<Position> {
        Some(Position { count, digest: self.all.of_first(count)? })
    }

    pub fn id(&self, ordinal: Ordinal) -> FactId {
        self.all.id(ordinal)
    }

    pub fn contains(&self, id: FactId) -> bool {
        let (table, hash) = slot_of(id);
        self.tables[table].find(hash, |&ordinal| self.id(ordinal) == id).is_some()
    }

    pub fn needs_input(&self, hash: Hash) -> bool {
        self.needed_inputs.contains(&hash)
    }

    pub fn extent_of(&self, ordinal: Ordinal) -> Extent {
        let is_before = |extent: &Extent| extent.facts.end <= ordinal.into();
        self.extents[self.extents.partition_point(is_before)].clone()
    }

    pub fn view(&self, part: Part) -> View<'_> {
        let sequence = self.parts.get(&part);
        let (ordinals, sums) = sequence.map(|it| (&*it.ordinals, &*it.sums)).unwrap_or_default();
        View { all: &self.all, ordinals, sums }
    }

    /// The sweeps of whose runs there is a fact beyond the first `count`.
    pub fn sweeps_changed_since(&self, count: u64) -> impl Iterator<Item = Hash> {
        self.by_last_run.range(count as Ordinal..).map(|(_, sweep)| *sweep)
    }

    /// Whether the journal is known to have all that preceded `cursor` in the journal that gave it.
    pub fn holds(&self, topic: Topic, cursor: Cursor) -> bool {
        let part = Part::Topic(topic);
        self.view(part).has_been_at(cursor)
            || self.parts.get(&part).is_some_and(|it| it.subsets.contains(&cursor.check))
    }

    /// Learns the cursors that another journal had in a `page` from `start`, as far as this one holds them.
    pub fn retrace(&mut self, topic: Topic, start: Cursor, page: &[FactId]) {
        let held = page.iter().take_while(|&&id| self.contains(id)).count();
        if self.holds(topic, start)
            && let Some(sequence) = self.parts.get_mut(&Part::Topic(topic))
        {
            let mut sum = start.check;
            for &id in &page[..held] {
                sum = sum.wrapping_add(id);
                sequence.subsets.insert(sum);
            }
        }
    }

    /// Notes the facts in the file from its known end up to `end`.
    pub fn extend(&mut self, facts: &[Entry], end: u64) {
        let (first, start) = (self.count(), self.end());
        for alike in facts.chunk_by(|one, next| one.topic == next.topic) {
            self.add_to_topic(alike[0].topic, alike);
        }
        for (entry, ordinal) in facts.iter().zip(first as Ordinal..) {
            self.needed_inputs.extend(entry.needed_input);
            if !entry.is_routine {
                self.parts.entry(Part::Outline).or_default().push(ordinal, &self.all);
            }
            if !self.tables.is_empty() {
                self.add_to_table(ordinal);
            }
        }
        let count = self.count();
        match self.extents.last_mut() {
            Some(last) if end - last.bytes.start <= EXTENT_BYTES => {
                (last.facts.end, last.bytes.end) = (count, end)
            }
            _ => self.extents.push(Extent { facts: first..count, bytes: start..end }),
        }
    }

    fn add_to_topic(&mut self, topic: Topic, facts: &[Entry]) {
        let Self { all, parts, by_last_run, .. } = self;
        let sequence = parts.entry(Part::Topic(topic)).or_default();
        let last_before = sequence.ordinals.last().copied();
        for entry in facts {
            let ordinal = Ordinal::try_from(all.0.len()).expect("no memory holds so many facts");
            all.0.push(all.0.last().unwrap_or(&0).wrapping_add(entry.id));
            sequence.push(ordinal, all);
        }
        if let Topic::Runs(sweep) = topic {
            last_before.and_then(|last| by_last_run.remove(&last));
            by_last_run.extend(sequence.ordinals.last().map(|&last| (last, sweep)));
        }
    }

    fn add_to_table(&mut self, ordinal: Ordinal) {
        let (table, hash) = slot_of(self.id(ordinal));
        self.tables[table].insert_unique(hash, ordinal, |&other| slot_of(self.all.id(other)).1);
    }

    /// To be called once the whole journal has been noted, since tables are filled quickest when their sizes
    /// are known. Returns `false` if some fact is there twice.
    pub fn complete(&mut self) -> bool {
        let room = self.all.0.len() / TABLES;
        self.tables = Vec::from_iter((0..TABLES).map(|_| HashTable::with_capacity(room)));
        for sequence in self.parts.values_mut() {
            sequence.ordinals.shrink_to_fit();
        }
        for ordinal in 0..self.count() as Ordinal {
            if self.contains(self.id(ordinal)) {
                return false;
            }
            self.add_to_table(ordinal);
        }
        true
    }
}

#[test]
fn it_agrees_with_a_plain_list_of_the_facts() {
    let mut random = fastrand::Rng::with_seed(1);
    let sweeps = [b"a", b"b", b"c"].map(|name| Hash::of(name));
    let (mut index, mut list) = (Index::default(), Vec::<Entry>::new());
    for batch in 0..300 {
        let (first, topic) = (list.len(), Topic::Runs(sweeps[random.usize(..3)]));
        for _ in 0..random.usize(..30) {
            let topic = if random.u8(..10) == 0 { Topic::Catalog } else { topic };
            let (id, is_routine) = (random.u128(..), random.bool());
            list.push(Entry { id, topic, is_routine, needed_input: None });
        }
        index.extend(&list[first..], batch);
        assert!(batch != 100 || index.complete());
    }
    assert!(list.iter().all(|entry| index.contains(entry.id) && !index.contains(!entry.id)));
    for part in [Part::Outline, Part::Topic(Topic::Catalog), Part::Topic(Topic::Runs(sweeps[0]))] {
        let is_in_part = |entry: &&Entry| {
            part == Part::Topic(entry.topic) || part == Part::Outline && !entry.is_routine
        };
        let (view, mut cursor) = (index.view(part), Cursor::default());
        for (entry, place) in list.iter().filter(is_in_part).zip(1..) {
            cursor = Cursor { position: place as u64, check: cursor.check.wrapping_add(entry.id) };
            assert_eq!((view.cursor(place), view.place(cursor)), (cursor, place));
            assert_eq!(view.place(Cursor { check: 1, ..cursor }), 0);
        }
        assert_eq!(view.ordinals.len() as u64, cursor.position);
    }
    for count in 0..=list.len() {
        let changed = Vec::from_iter(index.sweeps_changed_since(count as u64));
        for sweep in sweeps {
            let has_changed = list[count..].iter().any(|entry| entry.topic == Topic::Runs(sweep));
            assert_eq!(changed.contains(&sweep), has_changed);
        }
    }
    index.extend(&list[..1], 300);
    assert!(!index.complete());
}
