//! Fills stores as a submitter and its workers would, through the clients' library, and makes no real runs.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use tidelock_fleet::{Client, ShelfClient, audit};
use tidelock_ledger::{Attempt, AttemptId, Body, Content, Error, Event, Fact, Hash, Holdings, Id};
use tidelock_ledger::{Ledger, Naming, Order, Outcome, Ran, Result, Runs, Shelves, Topic};
use tidelock_store::Definition;
use tidelock_store::blob::{self, Archive};
use tidelock_tests::fleet::{Fleet, OWNER, Plan};
use tokio::runtime::Runtime;

/// The limit is there only so that a failure ends.
const PATIENCE: Duration = Duration::from_secs(300);

pub fn block_on<T>(task: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build().unwrap()
    });
    RUNTIME.block_on(task)
}

/// An owner with receipts of their own.
pub struct User {
    pub client: Client,
    pub ledger: Arc<dyn Ledger>,
    pub shelves: Arc<dyn Shelves>,
    /// How far their machine's date is behind.
    pub date_lag_ms: u64,
}

/// All that the fleet has confirmed of one store.
#[derive(Clone)]
pub struct Store {
    pub name: String,
    pub id: Hash,
    pub inputs: Vec<Hash>,
    pub blobs: Vec<Hash>,
    /// The ids of the facts about its runs.
    pub facts: BTreeSet<Hash>,
}

impl User {
    pub fn new(fleet: &Fleet) -> Self {
        let plan = Plan::read(&fleet.bench.path(OWNER)).unwrap();
        let receipts = fleet.bench.path(format!("receipts-{}", Id::random()));
        let client = Client::new(&plan).unwrap().with_patience(PATIENCE).with_receipts_in(receipts);
        let shelves = Arc::new(ShelfClient::new(&plan, client.clone()).unwrap());
        Self { ledger: Arc::new(client.clone()), client, shelves, date_lag_ms: 0 }
    }

    /// Starts a store whose guests read `files`.
    pub fn start(&self, name: &str, files: &[&str]) -> Store {
        self.start_after(name, files, || {})
    }

    /// The same, but `delay` comes between the storing of the files and the commit that names them.
    pub fn start_after(&self, name: &str, files: &[&str], delay: impl FnOnce()) -> Store {
        let side_files = files.iter().map(|file| (file.to_string(), Hash::of(file.as_bytes())));
        let definition = Definition {
            name: name.into(),
            side_files: side_files.collect(),
            ..Default::default()
        };
        let document = serde_json::to_string(&definition).unwrap();
        let contents = files.iter().copied().chain([&*document]);
        let contents = Vec::from_iter(contents.map(|text| Content::of_bytes(text.to_owned())));
        let put_all = || {
            for content in &contents {
                block_on(self.ledger.put_input(content.clone())).unwrap();
            }
        };
        put_all();
        delay();
        let (id, inputs) = (Hash::of(document.as_bytes()), contents.iter().map(|it| it.hash));
        let (blobs, facts) = Default::default();
        let store = Store { name: name.into(), id, inputs: inputs.collect(), blobs, facts };
        let naming =
            Naming { name: name.into(), scenario: "s.yaml".into(), start: fastrand::u64(..) };
        self.commit(&store, vec![Body::Named(naming)]).unwrap();
        self.use_again(&store).unwrap();
        if !block_on(self.ledger.holds_inputs(store.inputs.clone())).unwrap() {
            put_all();
        }
        store
    }

    /// Places an order, which is withdrawn at once.
    pub fn use_again(&self, store: &Store) -> Result<()> {
        let placed_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - self.date_lag_ms;
        let (id, user, runs) = (Id::random(), "ann".into(), Runs::Seeds(Vec::new()));
        let order = Order { id, user, runs, policy: String::new(), build: None, placed_ms };
        self.commit(store, vec![Body::Withdrawn { orders: vec![id] }, Body::Order(order)])
    }

    pub fn commit(&self, store: &Store, bodies: Vec<Body>) -> Result<()> {
        let facts = bodies.into_iter().map(|body| Fact::of_sweep(store.id, body));
        block_on(self.ledger.commit(facts.collect()))
    }

    /// Writes a blob with the runs of `seeds` to the shelves, and returns the facts that would finish them.
    pub fn shelve(&self, store: &Store, seeds: std::ops::Range<u64>) -> Vec<Body> {
        self.shelve_with(store, seeds, &[])
    }

    /// The same, where each run has these `failures`.
    pub fn shelve_with(
        &self,
        store: &Store,
        seeds: std::ops::Range<u64>,
        failures: &[&str],
    ) -> Vec<Body> {
        let results = Vec::from_iter(seeds.map(|seed| result(seed, failures)));
        let head =
            Vec::from_iter(results.iter().map(|body| Fact::of_sweep(store.id, body.clone())));
        let archives = Vec::from_iter(head.iter().map(|_| Archive::Packed(vec![0; 100])));
        let written = blob::write(tempfile::tempfile().unwrap(), &head, &archives).unwrap();
        let copies = block_on(self.shelves.store(written.content, false)).unwrap();
        let copies = copies.into_iter().map(Body::Copy);
        [Body::Blob(written.blob)].into_iter().chain(copies).chain(results).collect()
    }

    pub fn finish(&self, store: &mut Store, seeds: std::ops::Range<u64>) {
        let bodies = self.shelve(store, seeds);
        self.commit(store, bodies.clone()).unwrap();
        let Body::Blob(blob) = &bodies[0] else { unreachable!() };
        store.blobs.push(blob.hash);
        store.facts.extend(bodies.into_iter().map(|body| Fact::of_sweep(store.id, body).id()));
    }

    pub fn delete(&self, store: &Store) {
        block_on(audit::delete(&self.client, &store.name, &[store.id], false)).unwrap();
    }

    /// Returns whether the ledger has `store`. It must have either all that was confirmed of it, or nothing.
    #[track_caller]
    pub fn finds(&self, store: &Store) -> bool {
        let (mut facts, mut runs) = (BTreeSet::new(), self.ledger.follow(Topic::Runs(store.id)));
        let read = block_on(runs.catch_up(|fact| _ = facts.insert(fact.id())));
        let catalog = block_on(self.ledger.catalog_of_name(&store.name)).unwrap();
        let is_named = catalog.named(&store.name).iter().any(|(id, _)| *id == store.id);
        match read {
            Ok(()) => {
                assert!(is_named && facts.is_superset(&store.facts), "{} lacks facts", store.name)
            }
            Err(Error::Refused(_)) => {
                assert!(!is_named && facts.is_empty(), "{} is half there", store.name)
            }
            Err(error) => panic!("{error}"),
        }
        is_named
    }

    #[track_caller]
    pub fn expect_inputs(&self, store: &Store) {
        for &input in &store.inputs {
            let read = block_on(self.ledger.document(input));
            assert!(read.is_ok(), "{} lacks an input: {read:?}", store.name);
        }
    }

    #[track_caller]
    pub fn expect_traces(&self, store: &Store) {
        let (mut holdings, mut runs) =
            (Holdings::default(), self.ledger.follow(Topic::Runs(store.id)));
        block_on(runs.catch_up(|fact| _ = holdings.apply(&fact))).unwrap();
        for &blob in &store.blobs {
            let whole =
                holdings.sound_copies(blob).filter(|it| block_on(self.shelves.check(it)).is_ok());
            assert!(whole.count() >= 2, "{} lacks copies", store.name);
        }
    }
}

/// Each call gives another attempt, with the same digest.
fn result(seed: u64, failures: &[&str]) -> Body {
    let (sometimes, consequences, allowed, moments, tested) = Default::default();
    let ran = Ran {
        digest: Hash::of(&seed.to_le_bytes()),
        outcome: Outcome::Passed,
        failures: failures.iter().map(|&failure| failure.into()).collect(),
        sometimes,
        consequences,
        allowed,
        view: None,
        keeps_trace: true,
        is_rerun: false,
        wants_rerun: false,
        worker: "worker".into(),
        took_ms: 0,
        run_ms: 0,
        cpu_us: 0,
        moments,
        tested,
        measures: Default::default(),
    };
    let id = AttemptId { started_ms: 0, nonce: fastrand::u32(..) };
    Body::Attempt(Attempt { run: seed.into(), id, event: Event::Ran(ran) })
}
