//! What a keeper remembers of each fact in its journal, in about 30 bytes: its id, its subject, and which parts of the ledger
//! it is in. No step takes time in proportion to the journal, since every round waits for the index.
//!
//! A [`Position`] names the facts that count, and so leaves out those that a deletion has absorbed. Two journals
//! therefore have the same position whether or not either still holds such facts.

mod subjects;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::thread;

use hashbrown::HashTable;
use smallvec::SmallVec;
use tidelock_ledger::{Body, Cursor, Fact, Hash, Result, Subject, Topic};

use self::subjects::{Keys, Subjects, key_of};
use crate::wire::{self, Position};

/// To read one fact, so much of the journal may have to be read, or else its whole frame.
pub const EXTENT_BYTES: u64 = 64 << 10;
/// So many threads build an index.
pub const LOADING_THREADS: usize = 4;
/// The ids are spread over so many tables, so that none takes long to grow.
const TABLES: usize = 1024;
/// A part keeps the sum of its ids after each so many facts.
const FACTS_PER_SUM: usize = 64;
/// The sums of all facts are kept in blocks of so many, so that none is ever copied.
const SUMS_PER_BLOCK: usize = 1 << 14;

/// A fact's place in the journal, counted in facts.
pub type Ordinal = u32;
/// A keyed hash of the fact.
pub type FactId = u128;

/// What can be read by itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Topic(Topic),
    /// See [`Ledger::read_outline`](tidelock_ledger::Ledger::read_outline).
    Outline,
}

#[derive(Default)]
pub struct Index {
    all: Sums,
    /// One for each deletion, in the journal's order.
    epochs: Vec<Epoch>,
    /// The ordinals, by their facts' ids. It is empty until the index is [complete](Self::complete).
    tables: Vec<HashTable<Ordinal>>,
    parts: BTreeMap<Part, Sequence>,
    /// The sums of sets of a topic's facts that receipts have shown to be here, in whatever order.
    pub subsets: HashSet<(Topic, u128)>,
    sweeps: BTreeMap<Hash, Share>,
    /// The deleted sweeps that are cleared, and still have facts here, each with the ordinal from which that holds.
    droppable: Vec<(Ordinal, Hash)>,
    /// Each sweep, by the last fact about its runs.
    by_last_run: BTreeMap<Ordinal, Hash>,
    /// The inputs without which some fact makes no sense, each with that fact's sweep.
    needed_inputs: HashMap<Hash, Option<Hash>>,
    /// Together these are the whole file, in order.
    extents: Vec<Extent>,
    /// Whether some fact follows the deletion of its sweep, which no keeper writes.
    has_revived_facts: bool,
}

/// For each fact of the journal, the sum of the ids up to and with it.
#[derive(Default)]
struct Sums {
    blocks: Vec<Vec<u128>>,
    len: usize,
    last: u128,
}

/// The stretch of the journal from one deletion to the next.
#[derive(Clone, Copy, Default)]
struct Epoch {
    /// The number of facts up to and with the deletion.
    start: u64,
    /// All the facts that are absorbed by then.
    absorbed: Position,
}

/// What one sweep has in the journal.
#[derive(Default)]
struct Share {
    /// The facts that its deletion absorbs.
    mortal: Position,
    bytes: u64,
    deletion: Option<Ordinal>,
    is_cleared: bool,
    subjects: Subjects,
}

#[derive(Default)]
struct Sequence {
    ordinals: SmallVec<[Ordinal; 4]>,
    /// Of the first [`FACTS_PER_SUM`] ids, of twice as many, and so on.
    sums: Vec<u128>,
}

/// The facts of one part.
pub struct View<'a> {
    all: &'a Sums,
    pub ordinals: &'a [Ordinal],
    sums: &'a [u128],
}

/// What the index needs to know of a fact.
pub struct Entry {
    pub id: FactId,
    bytes: u32,
    kind: Kind,
    keys: Keys,
}

enum Kind {
    /// With its sweep.
    Routine(Hash),
    Other(Box<Fact>),
}

/// Some whole frames of the journal.
#[derive(Clone)]
pub struct Extent {
    pub facts: Range<u64>,
    pub bytes: Range<u64>,
}

impl Entry {
    pub fn of(id: FactId, fact: &[u8]) -> Result<Self> {
        let mut keys = Keys::new();
        let kind = match Fact::sweep_if_routine(fact, |subject| keys.push(key_of(subject))) {
            Some(sweep) => Kind::Routine(sweep),
            None => {
                let fact = Fact::decode_checksummed(fact)?;
                keys.extend(fact.subjects().map(key_of));
                Kind::Other(fact.into())
            }
        };
        Ok(Self { id, bytes: fact.len() as u32, kind, keys })
    }

    /// As [`Fact::mortal_sweep`].
    pub fn mortal_sweep(&self) -> Option<Hash> {
        match &self.kind {
            Kind::Routine(sweep) => Some(*sweep),
            Kind::Other(fact) => fact.mortal_sweep(),
        }
    }

    /// The sweep that the fact deletes.
    pub fn deleted_sweep(&self) -> Option<Hash> {
        let Kind::Other(fact) = &self.kind else { return None };
        fact.sweep.filter(|_| matches!(fact.body, Body::StoreDeleted(_)))
    }
}

impl Sums {
    fn push(&mut self, id: FactId) -> Ordinal {
        let ordinal = Ordinal::try_from(self.len).expect("no memory holds so many facts");
        if self.len.is_multiple_of(SUMS_PER_BLOCK) {
            self.blocks.push(Vec::with_capacity(SUMS_PER_BLOCK));
        }
        (self.len, self.last) = (self.len + 1, self.last.wrapping_add(id));
        self.blocks.last_mut().expect("there is one by now").push(self.last);
        ordinal
    }

    fn of_first(&self, count: usize) -> u128 {
        let Some(last) = count.checked_sub(1) else { return 0 };
        self.blocks[last / SUMS_PER_BLOCK][last % SUMS_PER_BLOCK]
    }

    fn id(&self, ordinal: Ordinal) -> FactId {
        self.of_first(ordinal as usize + 1).wrapping_sub(self.of_first(ordinal as usize))
    }
}

impl Share {
    fn add(&mut self, entry: &Entry) {
        self.mortal.count += 1;
        self.mortal.digest = self.mortal.digest.wrapping_add(entry.id);
        self.bytes += u64::from(entry.bytes);
    }
}

impl Sequence {
    fn push(&mut self, ordinal: Ordinal, all: &Sums) {
        let count = self.ordinals.len();
        if count >= FACTS_PER_SUM && count == self.ordinals.capacity() {
            // To double would waste a quarter of a large ledger's ordinals.
            self.ordinals.reserve_exact(count / 8);
        }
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

    pub fn end(&self) -> Cursor {
        self.cursor(self.ordinals.len())
    }

    fn has_been_at(&self, cursor: Cursor) -> bool {
        cursor.position <= self.ordinals.len() as u64
            && self.cursor(cursor.position as usize) == cursor
    }

    /// How many facts precede `cursor`. None do if this journal has never been there.
    pub fn place(&self, cursor: Cursor) -> usize {
        if self.has_been_at(cursor) { cursor.position as usize } else { 0 }
    }

    /// How many are among the journal's first `count` facts.
    pub fn count_within(&self, count: u64) -> usize {
        self.ordinals.partition_point(|&ordinal| u64::from(ordinal) < count)
    }
}

/// Returns the number of the table for `id`, and its hash there.
fn slot_of(id: FactId) -> (usize, u64) {
    ((id >> 64) as usize % TABLES, id as u64)
}

/// Returns `false` if the `table` has a fact with that id already.
fn insert(table: &mut HashTable<Ordinal>, ordinal: Ordinal, all: &Sums) -> bool {
    let (id, rehash) = (all.id(ordinal), |&other: &Ordinal| slot_of(all.id(other)).1);
    match table.entry(slot_of(id).1, |&other| all.id(other) == id, rehash) {
        hashbrown::hash_table::Entry::Vacant(place) => _ = place.insert(ordinal),
        hashbrown::hash_table::Entry::Occupied(_) => return false,
    }
    true
}

impl Index {
    /// How many facts the file has, absorbed or not.
    pub fn count(&self) -> u64 {
        self.all.len as u64
    }

    /// How far the file is known.
    pub fn end(&self) -> u64 {
        self.extents.last().map_or(0, |extent| extent.bytes.end)
    }

    /// Returns the position after the file's first `count` facts.
    pub fn position(&self, count: u64) -> Position {
        let deletions = self.epochs.partition_point(|epoch| epoch.start <= count);
        let absorbed = self.epoch(deletions as u64).expect("it has been found").absorbed;
        let digest = self.all.of_first(count as usize).wrapping_sub(absorbed.digest);
        Position::new(deletions as u64, count - absorbed.count, digest)
    }

    fn epoch(&self, deletions: u64) -> Option<Epoch> {
        let Some(last) = deletions.checked_sub(1) else { return Some(Epoch::default()) };
        self.epochs.get(last as usize).copied()
    }

    /// Returns after how many of the file's facts it is at `position`, if it ever is.
    pub fn count_at(&self, position: Position) -> Option<u64> {
        let count = position.facts() + self.epoch(position.deletions())?.absorbed.count;
        (count <= self.count() && self.position(count) == position).then_some(count)
    }

    /// The same for a `position` that this journal has had. If a compaction has taken that away, it returns the count
    /// at the last deletion before it, which skips no later fact.
    pub fn count_at_most(&self, position: Position) -> u64 {
        let start = || self.epoch(position.deletions()).unwrap_or_default().start;
        self.count_at(position).unwrap_or_else(start)
    }

    pub fn id(&self, ordinal: Ordinal) -> FactId {
        self.all.id(ordinal)
    }

    pub fn contains(&self, id: FactId) -> bool {
        let (table, hash) = slot_of(id);
        self.tables[table].find(hash, |&ordinal| self.id(ordinal) == id).is_some()
    }

    /// Whether one of the first `count` facts deletes `sweep`.
    pub fn is_deleted(&self, sweep: Hash, count: u64) -> bool {
        let deletion = self.sweeps.get(&sweep).and_then(|share| share.deletion);
        deletion.is_some_and(|ordinal| u64::from(ordinal) < count)
    }

    /// Returns the sweeps whose facts may be dropped on account of the first `count` facts, and the bytes of those.
    pub fn droppable(&self, count: u64) -> (HashSet<Hash>, u64) {
        let early = self.droppable.iter().take_while(|(ordinal, _)| u64::from(*ordinal) < count);
        let sweeps = HashSet::from_iter(early.map(|&(_, sweep)| sweep));
        let bytes = sweeps.iter().map(|sweep| self.sweeps[sweep].bytes).sum();
        (sweeps, bytes)
    }

    pub fn needs_input(&self, hash: Hash) -> bool {
        let is_kept = |sweep| !self.is_deleted(sweep, u64::MAX);
        self.needed_inputs.get(&hash).is_some_and(|sweep| sweep.is_none_or(is_kept))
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

    /// Returns all the facts of `sweep` that bear on `subject`, and a few others, or `None` if any fact may.
    pub fn candidates(&self, sweep: Hash, subject: Subject) -> Option<Vec<Ordinal>> {
        let Some(Share { subjects, .. }) = self.sweeps.get(&sweep) else { return Some(Vec::new()) };
        let ordinals = self.view(Part::Topic(Topic::Runs(sweep))).ordinals;
        (!subjects.has_large_facts)
            .then(|| subjects.candidates(subject).map(|place| ordinals[place]).collect())
    }

    /// The sweeps of whose runs there is a fact beyond the first `count`.
    pub fn sweeps_changed_since(&self, count: u64) -> impl Iterator<Item = Hash> {
        self.by_last_run.range(count as Ordinal..).map(|(_, sweep)| *sweep)
    }

    /// Whether the journal is known to have all that preceded `cursor` in the journal that gave it.
    pub fn holds(&self, topic: Topic, cursor: Cursor) -> bool {
        self.view(Part::Topic(topic)).has_been_at(cursor)
            || self.subsets.contains(&(topic, cursor.check))
    }

    /// Learns the cursors that another journal had in a `page` from `start`, as far as this one holds them.
    pub fn retrace(&mut self, topic: Topic, start: Cursor, page: &[FactId]) {
        let held = page.iter().take_while(|&&id| self.contains(id)).count();
        if self.holds(topic, start) {
            let mut sum = start.check;
            for &id in &page[..held] {
                sum = sum.wrapping_add(id);
                self.subsets.insert((topic, sum));
            }
        }
    }

    /// Notes the facts in the file from its known end up to `end`.
    pub fn extend(&mut self, facts: &[Entry], end: u64) {
        let (first, start) = (self.count(), self.end());
        let are_alike = |one: &Entry, next: &Entry| matches!((&one.kind, &next.kind), (Kind::Routine(one), Kind::Routine(next)) if one == next);
        for alike in facts.chunk_by(are_alike) {
            match &alike[0].kind {
                Kind::Routine(sweep) => self.add_routine(*sweep, alike),
                Kind::Other(fact) => self.add_other(fact, &alike[0]),
            }
        }
        let count = self.count();
        if !self.tables.is_empty() {
            for ordinal in first as Ordinal..count as Ordinal {
                insert(&mut self.tables[slot_of(self.all.id(ordinal)).0], ordinal, &self.all);
            }
        }
        match self.extents.last_mut() {
            Some(last) if end - last.bytes.start <= EXTENT_BYTES => {
                (last.facts.end, last.bytes.end) = (count, end)
            }
            _ => self.extents.push(Extent { facts: first..count, bytes: start..end }),
        }
    }

    fn add_routine(&mut self, sweep: Hash, facts: &[Entry]) {
        let first = self.count() as Ordinal;
        let subjects = &mut self.sweeps.entry(sweep).or_default().subjects;
        for entry in facts {
            self.all.push(entry.id);
            subjects.push(&entry.keys);
        }
        self.add_to_share(sweep, facts);
        self.add_to_part(Part::Topic(Topic::Runs(sweep)), first..first + facts.len() as Ordinal);
    }

    fn add_other(&mut self, fact: &Fact, entry: &Entry) {
        let ordinal = self.all.push(entry.id);
        for part in fact.topics().map(Part::Topic).chain([Part::Outline]) {
            self.add_to_part(part, ordinal..ordinal + 1);
        }
        if let Topic::Runs(sweep) = fact.topic() {
            let subjects = &mut self.sweeps.entry(sweep).or_default().subjects;
            subjects.push(&entry.keys);
            subjects.has_large_facts |= matches!(fact.body, Body::Large { .. });
        }
        self.needed_inputs.extend(wire::needed_input(fact).map(|input| (input, fact.sweep)));
        let Some(sweep) = fact.sweep else { return };
        if fact.mortal_sweep().is_some() {
            return self.add_to_share(sweep, std::slice::from_ref(entry));
        }
        let share = self.sweeps.entry(sweep).or_default();
        let is_droppable = |share: &Share| share.is_cleared && share.deletion.is_some();
        let was_droppable = is_droppable(share);
        if entry.deleted_sweep().is_some() {
            let mut absorbed = self.epochs.last().copied().unwrap_or_default().absorbed;
            let mortal = std::mem::take(&mut share.mortal);
            absorbed.count += mortal.count;
            absorbed.digest = absorbed.digest.wrapping_add(mortal.digest);
            self.epochs.push(Epoch { start: u64::from(ordinal) + 1, absorbed });
            share.deletion.get_or_insert(ordinal);
        } else {
            share.is_cleared = true;
        }
        if !was_droppable && is_droppable(share) && share.bytes > 0 {
            self.droppable.push((ordinal, sweep));
        }
    }

    fn add_to_share(&mut self, sweep: Hash, facts: &[Entry]) {
        let share = self.sweeps.entry(sweep).or_default();
        self.has_revived_facts |= share.deletion.is_some();
        for entry in facts {
            share.add(entry);
        }
    }

    fn add_to_part(&mut self, part: Part, ordinals: Range<Ordinal>) {
        let sequence = self.parts.entry(part).or_default();
        if let Part::Topic(Topic::Runs(sweep)) = part {
            if let Some(last) = sequence.ordinals.last() {
                self.by_last_run.remove(last);
            }
            self.by_last_run.insert(ordinals.end - 1, sweep);
        }
        for ordinal in ordinals {
            sequence.push(ordinal, &self.all);
        }
    }

    /// To be called once the whole journal has been noted, since tables are filled quickest when their sizes
    /// are known. Returns `false` if some fact is there twice, or after the deletion of its sweep.
    pub fn complete(&mut self) -> bool {
        const SHARE: usize = TABLES / LOADING_THREADS;
        let Self { all, tables, .. } = self;
        *tables = Vec::from_iter((0..TABLES).map(|_| HashTable::with_capacity(all.len / TABLES)));
        let all = &*all;
        let fill = |first: usize, tables: &mut [HashTable<Ordinal>]| {
            (0..all.len as Ordinal).all(|ordinal| {
                let table = tables.get_mut(slot_of(all.id(ordinal)).0.wrapping_sub(first));
                table.is_none_or(|table| insert(table, ordinal, all))
            })
        };
        let has_each_once = thread::scope(|scope| {
            let shares = tables.chunks_mut(SHARE).zip((0..).step_by(SHARE));
            let threads = shares.map(|(tables, first)| scope.spawn(move || fill(first, tables)));
            Vec::from_iter(threads).into_iter().all(joined)
        });
        has_each_once && !self.has_revived_facts
    }
}

pub fn joined<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

#[cfg(test)]
mod tests;
