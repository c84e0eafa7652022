//! Reads, forges and damages the journal and the blobs of a folder store.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use serde_json::json;
use tidelock_ledger::{Attempt, AttemptId, Blob, Body, Event, Fact, Hash, Held, Holdings, Id};
use tidelock_ledger::{Journal, Order, Runs};

use crate::Bench;

pub struct FolderStore(PathBuf);

impl Bench {
    pub fn store(&self, name: &str) -> FolderStore {
        FolderStore(self.path(name))
    }
}

impl FolderStore {
    pub fn journal(&self) -> PathBuf {
        self.0.join("ledger.journal")
    }

    pub fn input(&self, bytes: impl AsRef<[u8]>) -> PathBuf {
        self.0.join(format!("inputs/{}", Hash::of(bytes.as_ref())))
    }

    /// The facts of each commit, with the place of its frame.
    pub fn commits(&self) -> Vec<(Range<usize>, Vec<Fact>)> {
        let (journal, mut commits, mut start) =
            (Journal::open(&self.journal()).expect("a journal"), Vec::new(), 0);
        loop {
            let chunk = journal.read(start, 0).expect("it is whole");
            let facts = chunk.facts().expect("they are ours");
            commits.extend(
                (!facts.is_empty()).then_some((start as usize..chunk.next as usize, facts)),
            );
            start = chunk.next;
            if chunk.is_last {
                return commits;
            }
        }
    }

    pub fn facts(&self) -> Vec<Fact> {
        self.commits().into_iter().flat_map(|(_, facts)| facts).collect()
    }

    /// The id of its sweep.
    pub fn sweep(&self) -> Hash {
        self.facts()[0].sweep.expect("the first fact names the sweep")
    }

    pub fn add(&self, body: Body) {
        let fact = Fact::of_sweep(self.sweep(), body).encode();
        Journal::open(&self.journal())
            .and_then(|journal| journal.append(&[fact]))
            .expect("it is whole");
    }

    /// Writes a whole journal of the facts that `keep` accepts, and may change.
    pub fn rewrite(&self, mut keep: impl FnMut(&mut Body) -> bool) {
        let mut facts = self.facts();
        facts.retain_mut(|fact| keep(&mut fact.body));
        let records = Vec::from_iter(facts.iter().map(Fact::encode));
        fs::write(self.journal(), Journal::encode(&records)).expect("it is ours");
    }

    /// Flips a bit in each commit that has such a fact. Returns how many those are.
    pub fn damage(&self, is_wanted: impl Fn(&Body) -> bool) -> usize {
        let (mut bytes, mut commits) =
            (fs::read(self.journal()).expect("a journal"), self.commits());
        commits.retain(|(_, facts)| facts.iter().any(|fact| is_wanted(&fact.body)));
        commits.iter().for_each(|(place, _)| bytes[place.end - 1] ^= 1);
        fs::write(self.journal(), bytes).expect("it is ours");
        commits.len()
    }

    /// Adds a layer, which says that the runs of `seeds` have read `text` at `path`.
    pub fn forge_layer(&self, seeds: &[u64], path: &str, text: &str) {
        let listing = json!({ path: { "content": { "blake3": Hash::of(text.as_bytes()) } } });
        let runs = seeds.iter().map(|&seed| seed.into()).collect();
        self.add(Body::Inputs { runs, listing: listing.to_string() });
    }

    pub fn forge_attempt(&self, seed: u64, event: Event) {
        let id = AttemptId { started_ms: 1, nonce: 1 };
        self.add(Body::Attempt(Attempt { run: seed.into(), id, event }));
    }

    pub fn forge_request(&self, first: u64, last: u64) {
        let (id, runs, (user, policy)) =
            (Id::random(), Runs::Seeds(vec![(first, last)]), Default::default());
        self.add(Body::Order(Order { id, user, runs, policy, build: None, placed_ms: 0 }));
        self.add(Body::Withdrawn { orders: vec![id] });
    }

    /// The file of each blob that counts, with what it holds.
    pub fn blobs(&self) -> Vec<(PathBuf, Blob)> {
        let mut holdings = Holdings::default();
        self.facts().iter().for_each(|fact| _ = holdings.apply(fact));
        let sound = holdings.blobs().filter_map(|(hash, holding)| {
            let copy = holdings.sound_copies(hash).next()?;
            Some((self.0.join("blobs").join(copy.key()), holding.blob.clone()?))
        });
        sound.collect()
    }

    /// The file that holds such a run, and its place there.
    pub fn trace(&self, is_wanted: impl Fn(&Held) -> bool) -> (PathBuf, Range<u64>) {
        let mut blobs = self.blobs().into_iter();
        let found = blobs
            .find_map(|(path, blob)| Some((path, blob.runs.into_iter().find(&is_wanted)?.range)));
        found.expect("it is stored")
    }

    /// Flips a bit of the seed's trace. As with any rot, the file's size stays.
    pub fn rot(&self, seed: u64) {
        let (path, range) = self.trace(|held| held.run.seed == seed);
        let mut bytes = fs::read(&path).expect("a blob");
        bytes[range.start.midpoint(range.end) as usize] ^= 1;
        fs::write(path, bytes).expect("it is ours");
    }
}

/// A guest has asked for the content of `path`.
pub fn waiting_for(path: &str) -> Event {
    Event::Waiting { question: 2, path: path.into() }
}
