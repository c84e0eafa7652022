//! The [`History`] of each of a store's runs, in 80 bytes for most.
//!
//! Nearly every run is a plain seed with one result and one trace, and differs from many others only in its
//! digest and a few numbers. Those are kept as a [`Row`], and the rest is a *pattern* that such runs share. To
//! read a row is to write its numbers into its pattern, which takes no allocation unless the last reader still
//! holds that. Any history that doesn't read back the same is kept whole.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex};

use tidelock_inputs::Hash;
use tidelock_trace::Digest;

use crate::attempt::{AttemptId, Entry, Event};
use crate::feed::lock;
use crate::history::{Keeping, Trace};
use crate::{History, RunName, Seeds};

/// Rows are kept in pages for this many consecutive seeds.
const PAGE_SEEDS: u64 = 64;
/// The place of the blob of a row that has no trace.
const NO_BLOB: u32 = u32::MAX;

#[derive(Default)]
pub struct Survey {
    /// By the first seed of each page. A page's rows are in the order of their seeds.
    pages: BTreeMap<u64, Vec<Row>>,
    whole: BTreeMap<RunName, Arc<History>>,
    patterns: Table<u64, Mutex<Arc<History>>>,
    workers: Table<String, String>,
    blobs: Table<Hash, BlobRuns>,
    rerun_wishes: BTreeSet<RunName>,
}

#[derive(Clone, Copy, Default)]
struct Row {
    seed: u64,
    digest: [u8; 32],
    started_ms: u64,
    nonce: u32,
    took_ms: u32,
    run_ms: u32,
    cpu_us: u32,
    trace_bytes: u32,
    /// These three are places in their tables.
    pattern: u32,
    worker: u32,
    blob: u32,
}

struct BlobRuns {
    hash: Hash,
    keeping: Keeping,
    /// Its runs: the plain seeds, and the others.
    seeds: Seeds,
    branches: Vec<RunName>,
}

/// Gives each key one value, at a place that never changes.
struct Table<K, V> {
    places: HashMap<K, u32>,
    values: Vec<V>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { places: HashMap::new(), values: Vec::new() }
    }
}

impl<K: Clone + Eq + std::hash::Hash, V> Table<K, V> {
    fn place_of(&mut self, key: &K, make_value: impl FnOnce() -> V) -> u32 {
        if let Some(&place) = self.places.get(key) {
            return place;
        }
        let place = u32::try_from(self.values.len()).expect("so many values fit no memory");
        self.places.insert(key.clone(), place);
        self.values.push(make_value());
        place
    }
}

fn page_of(seed: u64) -> u64 {
    seed - seed % PAGE_SEEDS
}

impl Survey {
    pub fn get(&self, run: &RunName) -> Option<Arc<History>> {
        self.row(run).map(|row| self.read(row)).or_else(|| self.whole.get(run).cloned())
    }

    /// The same, but an empty history for a run of which nothing is known.
    pub fn history(&self, run: &RunName) -> Arc<History> {
        self.get(run).unwrap_or_else(|| History::of(run.clone()).into())
    }

    pub fn contains(&self, run: &RunName) -> bool {
        self.row(run).is_some() || self.whole.contains_key(run)
    }

    /// In the order of their names.
    pub fn values(&self) -> impl Iterator<Item = Arc<History>> + Clone {
        let mut rows = self.pages.values().flatten().peekable();
        let mut whole = self.whole.values().peekable();
        std::iter::from_fn(move || {
            let is_next = |row: &&Row| whole.peek().is_none_or(|other| row.seed <= other.name.seed);
            rows.next_if(is_next).map(|row| self.read(row)).or_else(|| whole.next().cloned())
        })
    }

    /// The seed's own run, and then its branches.
    pub(crate) fn runs_of_seed(&self, seed: u64) -> impl Iterator<Item = Arc<History>> {
        let whole = self.whole.range(RunName::from(seed)..).map(|(_, history)| history);
        let whole = whole.take_while(move |history| history.name.seed == seed).cloned();
        self.row(&seed.into()).map(|row| self.read(row)).into_iter().chain(whole)
    }

    /// The failing runs for which a worker has asked for a rerun.
    pub fn rerun_wishes(&self) -> &BTreeSet<RunName> {
        &self.rerun_wishes
    }

    pub fn has_expired_runs(&self) -> bool {
        self.blobs.values.iter().any(|blob| blob.keeping == Keeping::Expired)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&RunName) -> bool) {
        self.pages.values_mut().for_each(|rows| rows.retain(|row| is_kept(&row.seed.into())));
        self.whole.retain(|run, _| is_kept(run));
        self.rerun_wishes.retain(is_kept);
    }

    /// Makes `run` pending, unless more is known of it.
    pub fn owe(&mut self, run: RunName) {
        if !self.contains(&run) {
            self.update(run, |_| {});
        }
    }

    /// Changes the run's history, which is empty if there was none.
    pub fn update(&mut self, run: RunName, change: impl FnOnce(&mut History)) {
        if let Some(history) = self.whole.get_mut(&run) {
            change(Arc::make_mut(history));
            return self.rerun_wishes.extend(history.wishes_rerun_of_failure().then_some(run));
        }
        let mut history = match self.row(&run) {
            Some(row) => History::clone(&self.read(row)),
            None => History::of(run.clone()),
        };
        change(&mut history);
        self.rerun_wishes.extend(history.wishes_rerun_of_failure().then(|| run.clone()));
        let row = self.make_row(&history).filter(|row| *self.read(row) == history);
        if run.branches.is_empty() {
            let rows = self.pages.entry(page_of(run.seed)).or_default();
            match (rows.binary_search_by_key(&run.seed, |row| row.seed), row) {
                (Ok(place), Some(row)) => rows[place] = row,
                (Err(place), Some(row)) => rows.insert(place, row),
                (Ok(place), None) => _ = rows.remove(place),
                (Err(_), None) => {}
            }
        }
        if row.is_none() {
            self.whole.insert(run, history.into());
        }
    }

    /// Notes that `blob` holds a trace of `run`, which is kept as that blob is.
    pub(crate) fn add_trace(&mut self, run: RunName, blob: Hash, digest: Digest, bytes: u64) {
        let BlobRuns { keeping, seeds, branches, .. } = self.blob_runs(blob);
        if run.branches.is_empty() {
            seeds.insert(run.seed);
        } else if !branches.contains(&run) {
            branches.push(run.clone());
        }
        let trace = Trace { blob, digest, bytes, keeping: keeping.clone() };
        self.update(run, |history| history.set_trace(trace));
    }

    /// Notes how `blob` is kept. `changed` is shown each run on which that bears.
    pub(crate) fn set_keeping(
        &mut self,
        blob: Hash,
        keeping: Keeping,
        mut changed: impl FnMut(&RunName),
    ) {
        let runs = self.blob_runs(blob);
        if std::mem::replace(&mut runs.keeping, keeping.clone()) == keeping {
            return;
        }
        for run in runs.seeds.iter().map(RunName::from).chain(runs.branches.clone()) {
            let whole = self.whole.get_mut(&run).map(Arc::make_mut);
            let traces = whole.into_iter().flat_map(|history| &mut history.traces);
            traces
                .filter(|trace| trace.blob == blob)
                .for_each(|trace| trace.keeping = keeping.clone());
            changed(&run);
        }
    }

    fn blob_runs(&mut self, blob: Hash) -> &mut BlobRuns {
        let place = self.place_of_blob(blob);
        &mut self.blobs.values[place as usize]
    }

    fn place_of_blob(&mut self, hash: Hash) -> u32 {
        self.blobs.place_of(&hash, || BlobRuns {
            hash,
            keeping: Keeping::Gone,
            seeds: Seeds::default(),
            branches: Vec::new(),
        })
    }

    fn blob_of(&self, row: &Row) -> Option<&BlobRuns> {
        self.blobs.values.get(row.blob as usize)
    }

    fn row(&self, run: &RunName) -> Option<&Row> {
        let rows = self.pages.get(&page_of(run.seed)).filter(|_| run.branches.is_empty())?;
        rows.get(rows.binary_search_by_key(&run.seed, |row| row.seed).ok()?)
    }

    /// The row may say less than `history` does.
    fn make_row(&mut self, history: &History) -> Option<Row> {
        if !history.name.branches.is_empty() || history.traces.len() > 1 {
            return None;
        }
        let (mut row, mut key) =
            (Row { seed: history.name.seed, blob: NO_BLOB, ..Row::default() }, 0);
        if let Some(trace) = history.traces.first() {
            (row.digest, row.trace_bytes) = (trace.digest.0, trace.bytes as u32);
            row.blob = self.place_of_blob(trace.blob);
        }
        match &history.entries[..] {
            [] => {}
            [Entry { attempt, event: Event::Ran(result) }]
                if result.moments.is_empty() && result.measures.is_empty() =>
            {
                key = self.patterns.places.hasher().hash_one((
                    (result.outcome as u8, result.keeps_trace, result.is_rerun, result.wants_rerun),
                    (&result.failures, &result.sometimes, &result.consequences, &result.allowed),
                    (result.view, &result.tested),
                ));
                row = Row {
                    digest: result.digest.0,
                    started_ms: attempt.started_ms,
                    nonce: attempt.nonce,
                    took_ms: result.finished_ms.saturating_sub(result.started_ms) as u32,
                    run_ms: result.run_ms as u32,
                    cpu_us: result.cpu_us as u32,
                    worker: self.workers.place_of(&result.worker, || result.worker.clone()),
                    ..row
                };
            }
            _ => return None,
        }
        let pattern = || {
            let mut pattern = History::default();
            pattern.entries.clone_from(&history.entries);
            Mutex::new(pattern.into())
        };
        Some(Row { pattern: self.patterns.place_of(&key, pattern), ..row })
    }

    fn read(&self, row: &Row) -> Arc<History> {
        let mut pattern = lock(&self.patterns.values[row.pattern as usize]);
        let (history, digest) = (Arc::make_mut(&mut pattern), Digest(row.digest));
        history.name.seed = row.seed;
        history.traces.clear();
        history.traces.extend(self.blob_of(row).map(|BlobRuns { hash, keeping, .. }| Trace {
            blob: *hash,
            digest,
            bytes: row.trace_bytes.into(),
            keeping: keeping.clone(),
        }));
        if let [Entry { attempt, event: Event::Ran(result) }] = &mut history.entries[..] {
            *attempt = AttemptId { started_ms: row.started_ms, nonce: row.nonce };
            (result.digest, result.started_ms) = (digest, row.started_ms);
            result.finished_ms = row.started_ms.saturating_add(row.took_ms.into());
            (result.run_ms, result.cpu_us) = (row.run_ms.into(), row.cpu_us.into());
            result.worker.clone_from(&self.workers.values[row.worker as usize]);
        }
        pattern.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn result(random: &mut fastrand::Rng, digest: Digest, cpu_us: u64) -> Entry {
        let attempt = AttemptId { started_ms: random.u64(..1 << 50), nonce: random.u32(..) };
        let result = serde_json::json!({
            "digest": digest, "outcome": "passed", "failures": [], "is_rerun": false,
            "sometimes": { "a claim": random.bool() }, "worker": random.u8(..3).to_string(),
            "started_ms": attempt.started_ms, "finished_ms": attempt.started_ms + random.u64(..99),
            "run_ms": random.u32(..), "cpu_us": cpu_us,
        });
        Entry { attempt, event: Event::Ran(serde_json::from_str(&result.to_string()).unwrap()) }
    }

    #[test]
    fn ordinary_runs_take_only_a_row_each() {
        let (mut survey, random) = (Survey::default(), &mut fastrand::Rng::with_seed(1));
        for seed in 0..1000 {
            let digest = Digest([random.u8(..); 32]);
            survey.add_trace(seed.into(), Hash::of(&[seed as u8 / 100]), digest, seed);
            survey.update(seed.into(), |history| history.add(result(random, digest, seed)));
        }
        assert_eq!((survey.values().count(), survey.whole.len()), (1000, 0));
        assert_eq!((survey.patterns.values.len(), size_of::<Row>()), (3, 80));
    }

    #[test]
    fn any_history_reads_back_as_from_a_plain_map() {
        for case in 0..2000 {
            let (mut survey, random) = (Survey::default(), &mut fastrand::Rng::with_seed(case));
            let (mut plain, mut keepings) = (BTreeMap::<RunName, History>::new(), BTreeMap::new());
            for _ in 0..30 {
                let (seed, branches) = (u64::MAX - 20 * random.u64(..8), random.usize(..5) / 4);
                let run = tidelock_ledger::RunId { seed, branches: vec![(1, None); branches] };
                let (run, blob) = (RunName::from(run), Hash::of(&[random.u8(..3)]));
                let (digest, number) = (Digest([random.u8(..5) / 4; 32]), 1 << random.u8(..36));
                let history = plain.entry(run.clone()).or_insert(History::of(run.clone()));
                match random.u8(..3) {
                    0 => {
                        let entry = result(random, digest, number);
                        history.add(entry.clone());
                        survey.update(run, |history| history.add(entry));
                    }
                    1 => {
                        let keeping = keepings.get(&blob).cloned().unwrap_or(Keeping::Gone);
                        history.set_trace(Trace { blob, digest, bytes: number, keeping });
                        survey.add_trace(run, blob, digest, number);
                    }
                    _ => {
                        let keeping = random.choice([Keeping::Kept, Keeping::Expired]).unwrap();
                        let traces = plain.values_mut().flat_map(|history| &mut history.traces);
                        let traces = traces.filter(|trace| trace.blob == blob);
                        traces.for_each(|trace| trace.keeping = keeping.clone());
                        keepings.insert(blob, keeping.clone());
                        survey.set_keeping(blob, keeping, |_| {});
                        survey.update(run, |_| {});
                    }
                }
                // All are held at once, so none may change with the reading of another.
                let read = Vec::from_iter(survey.values());
                assert!(read.iter().map(|history| &**history).eq(plain.values()), "case {case}");
            }
        }
    }
}
