//! Shelves and their audit, as real processes. Most tests store blobs as a worker would, through the
//! clients' library, so that they can choose the bytes. Those in `sweeps` use only commands.

mod access;
mod bucket;
mod disks;
mod many_sweeps;
mod mending;
mod mirrors;
mod slow_link;
mod starting;
mod sweeps;
mod writing;

use std::fs;
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidelock_fleet::{Client, ShelfClient};
use tidelock_ledger::{Blob, BlobCopy, Body, Content, Fact, Hash, Held, Holdings, Ledger};
use tidelock_ledger::{Naming, Shelves, Topic};
use tidelock_tests::fleet::{Fleet, Node, OWNER, Plan, READER, WORKER};
use tidelock_tests::{Bench, Ended};
use tokio::runtime::Runtime;

/// A fleet with one sweep, and a worker's clients.
struct Rig {
    fleet: Fleet,
    runtime: Runtime,
    ledger: Arc<dyn Ledger>,
    shelves: Arc<dyn Shelves>,
}

fn sweep() -> Hash {
    Hash::of(b"a sweep")
}

impl Rig {
    fn with_shelves(count: usize) -> Self {
        Self::around(Fleet::plan(Bench::default(), 1, count).started())
    }

    fn around(fleet: Fleet) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let (runtime, (owner, _)) = (runtime.unwrap(), clients(&fleet, OWNER));
        let named = Body::Named(Naming { name: "blobs".into(), scenario: String::new(), start: 1 });
        runtime.block_on(owner.commit(vec![Fact::of_sweep(sweep(), named)])).unwrap();
        let (ledger, shelves) = clients(&fleet, WORKER);
        Self { fleet, runtime, ledger, shelves }
    }

    fn store(&self, seed: u64, bytes: usize, has_failed: bool) -> Vec<BlobCopy> {
        self.runtime.block_on(store(&self.ledger, &self.shelves, (seed, has_failed), bytes))
    }

    fn store_seeds(&self, seeds: std::ops::Range<u64>) {
        seeds.for_each(|seed| drop(self.store(seed, 10_000, false)));
    }

    fn holdings(&self) -> Holdings {
        let (mut holdings, mut follower) =
            (Holdings::default(), self.ledger.follow(Topic::Runs(sweep())));
        self.runtime.block_on(follower.catch_up(|fact| _ = holdings.apply(&fact))).unwrap();
        holdings
    }

    /// The copies that the ledger believes in, by blob.
    fn sound_copies(&self) -> Vec<Vec<BlobCopy>> {
        let holdings = self.holdings();
        holdings.blobs().map(|(blob, _)| holdings.sound_copies(blob).cloned().collect()).collect()
    }

    fn file(&self, copy: &BlobCopy) -> PathBuf {
        self.local.disk(self.node(copy)).join("blobs").join(copy.key())
    }

    /// Leaves a `shelf` only the copies that the ledger has heard of. On a busy machine a worker may pass a shelf
    /// over, whose write still lands.
    fn drop_late_writes(&mut self, shelf: usize) {
        self.kill(Node::Shelf(shelf));
        let known = Vec::from_iter(self.holdings().copies().map(|copy| self.file(copy)));
        let late = self.copies(shelf).into_iter().filter(|file| !known.contains(file));
        late.for_each(|file| fs::remove_file(file).unwrap());
        self.start(Node::Shelf(shelf));
        self.wait_until_whole();
    }

    fn node(&self, copy: &BlobCopy) -> Node {
        Node::Shelf(self.local.shelves.iter().position(|shelf| shelf.name == copy.shelf).unwrap())
    }

    fn is_intact(&self, copy: &BlobCopy) -> bool {
        fs::read(self.file(copy)).is_ok_and(|bytes| Hash::of(&bytes) == copy.blob)
    }

    /// The ledger has so many `blobs`, each on two shelves, and those really have them.
    #[track_caller]
    fn assert_all_are_there(&self, blobs: usize) {
        let sound = self.sound_copies();
        assert_eq!(sound.len(), blobs);
        for copies in sound {
            assert!(copies.iter().any(|copy| copy.shelf != copies[0].shelf), "{copies:?}");
            assert!(copies.iter().all(|copy| self.is_intact(copy)), "{copies:?}");
        }
    }
}

/// Stores a blob of `bytes` that holds the run of `seed`, and commits its copies.
async fn store(
    ledger: &Arc<dyn Ledger>,
    shelves: &Arc<dyn Shelves>,
    (seed, has_failed): (u64, bool),
    bytes: usize,
) -> Vec<BlobCopy> {
    let mut all = vec![0; bytes];
    fastrand::Rng::with_seed(seed).fill(&mut all);
    let blob = Content::of_bytes(all);
    let (hash, bytes) = (blob.hash, blob.bytes);
    let copies = shelves.store(blob, has_failed).await.unwrap();
    let held = Held { run: seed.into(), digest: hash, has_failed, range: 0..bytes, hash };
    let bodies = [Body::Blob(Blob { hash, bytes, runs: vec![held] })].into_iter();
    let bodies = bodies.chain(copies.iter().cloned().map(Body::Copy));
    ledger.commit(bodies.map(|body| Fact::of_sweep(sweep(), body)).collect()).await.unwrap();
    copies
}

fn clients(fleet: &Fleet, plan: &str) -> (Arc<dyn Ledger>, Arc<dyn Shelves>) {
    let (keepers, plan) = (keepers(fleet, plan), Plan::read(&fleet.bench.path(plan)).unwrap());
    (Arc::new(keepers.clone()), Arc::new(ShelfClient::new(&plan, keepers).unwrap()))
}

fn keepers(fleet: &Fleet, plan: &str) -> Client {
    let client = Client::new(&Plan::read(&fleet.bench.path(plan)).unwrap()).unwrap();
    client.with_receipts_in(fleet.bench.path("receipts"))
}

fn audit(fleet: &Fleet) -> Ended {
    fleet.bench.tidelock(&format!("fleet audit {OWNER}"))
}

fn retire(fleet: &Fleet, shelf: &str) -> Ended {
    fleet.bench.tidelock(&format!("fleet retire {OWNER} {shelf}"))
}

/// The audit's part of `fleet status --json`.
fn report(fleet: &Fleet) -> serde_json::Value {
    let status = fleet.bench.tidelock(&format!("fleet status --json {READER}"));
    serde_json::from_str::<serde_json::Value>(&status.stdout).unwrap()["audit"].take()
}

/// Changes a byte, and not the size.
fn rot(path: &Path) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let (middle, mut byte) = (file.metadata().unwrap().len() / 2, [0]);
    file.read_exact_at(&mut byte, middle).unwrap();
    file.write_all_at(&[!byte[0]], middle).unwrap();
}

impl Deref for Rig {
    type Target = Fleet;

    fn deref(&self) -> &Fleet {
        &self.fleet
    }
}

impl DerefMut for Rig {
    fn deref_mut(&mut self) -> &mut Fleet {
        &mut self.fleet
    }
}
