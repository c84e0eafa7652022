//! Keepers with no shelves' processes, and clients that commit and read numbered facts.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tidelock_fleet::Client;
use tidelock_fleet::keeper::Standing;
use tidelock_ledger::{
    Attempt, AttemptId, Body, Error, Event, Fact, Hash, Id, Ledger, Result, Topic,
};
use tidelock_tests::fleet::{Fleet, Node, Plan, Role, plan_file};
use tidelock_tests::{Bench, eventually};
use tokio::runtime::Runtime;

pub const A: Node = Node::Keeper(0);
pub const B: Node = Node::Keeper(1);
pub const C: Node = Node::Keeper(2);
pub const D: Node = Node::Keeper(3);
pub const E: Node = Node::Keeper(4);

/// The limit is there only so that a failure ends.
const PATIENCE: Duration = Duration::from_secs(300);
/// Keepers that must not answer are asked for so long.
const TEMPTATION: Duration = Duration::from_secs(5);

pub fn block_on<T>(task: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap()
    });
    RUNTIME.block_on(task)
}

pub fn sweep() -> Hash {
    Hash::of(b"a sweep")
}

pub fn fact(seed: u64) -> Fact {
    fact_with(seed, Event::SetAside(format!("the reason of seed {seed}")))
}

pub fn fact_with(seed: u64, event: Event) -> Fact {
    let id = AttemptId { started_ms: 0, nonce: 0 };
    Fact::of_sweep(sweep(), Body::Attempt(Attempt { run: seed.into(), id, event }))
}

pub fn seed_of(fact: &Fact) -> u64 {
    let Body::Attempt(attempt) = &fact.body else { panic!("{fact:?} was never committed") };
    attempt.run.seed
}

pub fn ledger(client: &Client) -> Arc<dyn Ledger> {
    Arc::new(client.clone())
}

pub fn commit(client: &Client, seeds: Range<u64>) -> Result<()> {
    block_on(ledger(client).commit(seeds.map(fact).collect()))
}

pub fn read(client: &Client) -> Result<BTreeSet<u64>> {
    block_on(seeds(client))
}

pub async fn seeds(client: &Client) -> Result<BTreeSet<u64>> {
    let (mut seeds, mut follower) = (BTreeSet::new(), ledger(client).follow(Topic::Runs(sweep())));
    follower.catch_up(|fact| _ = seeds.insert(seed_of(&fact))).await?;
    Ok(seeds)
}

pub fn index(keeper: Node) -> usize {
    let Node::Keeper(index) = keeper else { panic!("{keeper} is no keeper") };
    index
}

pub fn planned(count: usize) -> Fleet {
    Fleet::plan(Bench::default(), count, 2)
}

pub fn started(count: usize) -> Fleet {
    let mut fleet = planned(count);
    fleet.restart(&fleet.keepers());
    fleet.wait_for(&fleet.keepers());
    fleet
}

/// Each client that this makes is new and has no receipts, so that none hides a loss by mending it.
pub trait Keepers {
    fn fleet(&self) -> &Fleet;

    fn restart(&mut self, keepers: &[Node]);

    fn keepers(&self) -> Vec<Node> {
        (0..self.fleet().local.keepers.len()).map(Node::Keeper).collect()
    }

    fn plan_of(&self, role: Role) -> Plan {
        let name = if role == Role::Shelf { "s1" } else { "a" };
        Plan::read(&plan_file(&self.fleet().local.plans(), role, name)).unwrap()
    }

    fn client_by(&self, plan: &Plan) -> Client {
        let receipts = self.fleet().bench.path(format!("receipts-{}", Id::random()));
        Client::new(plan).unwrap().with_patience(PATIENCE).with_receipts_in(receipts)
    }

    fn client(&self, role: Role) -> Client {
        self.client_by(&self.plan_of(role))
    }

    /// An owner's client that knows only one keeper.
    fn client_of(&self, keeper: Node) -> Client {
        let mut plan = self.plan_of(Role::Owner);
        plan.keepers = vec![plan.keepers.remove(index(keeper))];
        self.client_by(&plan)
    }

    fn journal(&self, keeper: Node) -> PathBuf {
        self.fleet().local.disk(keeper).join("journal")
    }

    fn standing(&self, keeper: Node) -> Option<Standing> {
        Some(block_on(self.client_of(keeper).keepers()).remove(0).1.ok()?.standing)
    }

    #[track_caller]
    fn wait_for(&self, keepers: &[Node]) {
        let serves =
            |&keeper: &Node| self.standing(keeper).is_some_and(|standing| standing.is_serving());
        eventually(&format!("{keepers:?} serve"), || keepers.iter().all(serves));
    }

    #[track_caller]
    fn commit(&self, seeds: Range<u64>) {
        commit(&self.client(Role::Worker), seeds).unwrap();
    }

    /// The first answer that each of `keepers` gives is exactly `seeds`.
    #[track_caller]
    fn expect(&self, keepers: &[Node], seeds: Range<u64>) {
        for &keeper in keepers {
            assert_eq!(
                read(&self.client_of(keeper)).unwrap(),
                seeds.clone().collect(),
                "from {keeper}"
            );
        }
    }

    #[track_caller]
    fn expect_no_answer(&self) {
        let answer = read(&self.client(Role::Reader).with_patience(TEMPTATION));
        assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
    }

    /// The keepers whose journals readers are told to be missing.
    fn skipped(&self) -> Vec<String> {
        let catalog = block_on(ledger(&self.client(Role::Reader)).catalog()).unwrap();
        let names: BTreeSet<_> =
            catalog.skipped_journals().map(|journal| journal.keeper.clone()).collect();
        names.into_iter().collect()
    }

    /// How often `keeper` has logged `text`.
    fn count(&self, keeper: Node, text: &str) -> usize {
        self.fleet().log(keeper).matches(text).count()
    }
}

impl Keepers for Fleet {
    fn fleet(&self) -> &Fleet {
        self
    }

    fn restart(&mut self, keepers: &[Node]) {
        keepers.iter().for_each(|&keeper| self.kill(keeper));
        keepers.iter().for_each(|&keeper| self.start(keeper));
    }
}
