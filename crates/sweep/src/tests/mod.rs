//! The store's and the queue's logic, with a made-up simulator and a store in memory.

mod batches;
mod endpoints;
mod flawed;
mod hostile;
mod marks;
mod pieces;
mod waits;

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use tempfile::TempDir;
use tidelock_protocol::Instant;
use tidelock_protocol::world::{Conditions, HostEntry, HostPlan, Link, WorldBuilder};
use tidelock_trace::{Durability, Publication, Writer};

use self::flawed::Flawed;
use crate::admission::JobSlot;
use crate::job::Job;
use crate::runner::Done;
use crate::simulator::{Ending, RunSpec, Simulator};
use crate::store::StoreEndpoint;
use crate::*;

const POLICY: Policy = Policy {
    keeps_passing: true,
    rerun_percent: 0.0,
    lease: Duration::from_secs(600),
    notes_moments: false,
};

/// Writes a run of one idle host. The digest follows from the name that the function gives it.
struct Fake<F>(F);

#[async_trait]
impl<F: Fn(u64) -> std::result::Result<String, Ending> + Send + Sync> Simulator for Fake<F> {
    async fn run(&self, spec: &RunSpec, _place: &JobSlot) -> Ending {
        // A calm branch changes nothing, and so has the digest of its seed.
        let is_calm = spec.run.branches.iter().all(|branch| branch.seed.is_none());
        let number = if is_calm { spec.run.seed } else { spec.run.number() };
        self.0(number).map_or_else(|ending| ending, |name| write_run(spec, name))
    }
}

fn write_run(spec: &RunSpec, name: String) -> Ending {
    write_run_that_saw(spec, name, serde_json::json!({}))
}

fn write_run_that_saw(spec: &RunSpec, name: String, inputs: serde_json::Value) -> Ending {
    let link = Link { up_bits_per_second: 1, down_bits_per_second: 1 };
    let timeline = &[Conditions::clean(tidelock_protocol::Span::from_millis(1), link)];
    let (plan, address) = (&HostPlan { name, ..HostPlan::default() }, [11, 0, 0, 1].into());
    let mut world = WorldBuilder::new(spec.run.seed, Instant::NEVER);
    world.add_host(HostEntry { plan, address, node: 0, timeline });
    let draft = Writer::create(&spec.out, &world.build()).unwrap().finish().unwrap();
    let durability = Durability::Scratch;
    draft.publish(Publication { durability, inputs, ..Default::default() }).unwrap();
    Ending::Ran
}

fn steady(seed: u64) -> std::result::Result<String, Ending> {
    Ok(format!("host{seed}"))
}

struct Fixture {
    objects: Arc<Flawed>,
    sweep: Sweep,
    folder: TempDir,
}

impl Fixture {
    async fn new(version: &str) -> Self {
        let objects = Arc::new(Flawed::default());
        let store =
            Store::over("memory", vec![StoreEndpoint::plain(objects.clone())], Duration::ZERO);
        let definition = Definition { version: version.into(), ..Definition::default() };
        let sweep = store.put_json(identity::DEFINITIONS, &definition).await.unwrap();
        let head = identity::Head { sweep, start: Some(1), scenario: "".into() };
        store.claim(identity::HEAD, &head).await.unwrap();
        let sweep = Sweep::open(&store).await.unwrap();
        Self { objects, sweep, folder: tempfile::tempdir().unwrap() }
    }

    async fn current() -> Self {
        Self::new(tidelock_runner::VERSION).await
    }

    async fn runner(&self, simulator: impl Simulator + 'static) -> Result<Runner> {
        let (cache, simulator) = (self.folder.path(), Box::new(simulator));
        let setup = Setup {
            workplace: Workplace::new(4),
            packs: false,
            cache,
            simulator,
            proposal: None,
            has_peers: false,
        };
        Runner::new(&self.sweep, setup).await
    }

    async fn complete(
        &self,
        seeds: &str,
        policy: Policy,
        simulator: impl Simulator + 'static,
    ) -> Survey {
        let (worker, seeds) = (self.runner(simulator).await.unwrap(), seeds.parse().unwrap());
        let local_runner = self.runner(Fake(steady)).await.unwrap();
        let submitter = Submitter::attach(&self.sweep, worker, local_runner, &seeds, policy, false);
        let (mut submitter, watcher) =
            (submitter.await.unwrap(), &mut |_: &_| ControlFlow::Continue(()));
        submitter.complete(watcher).await.unwrap();
        submitter.survey
    }

    /// Each attempt is later than the one before.
    async fn attempt(&self, job: &Job) -> Done {
        let (runner, mut done) = (self.runner(Fake(steady)).await.unwrap(), Done::default());
        tokio::time::sleep(Duration::from_millis(2)).await;
        runner.attempt(job, runner.admission.enter().await, &mut done).await.unwrap();
        done
    }

    /// What one attempt at seed 1 writes, in order, if it finds nothing there.
    async fn writes_of_an_attempt() -> Vec<(String, Vec<u8>)> {
        let elsewhere = Self::current().await;
        elsewhere.attempt(&Job::run(1.into(), POLICY)).await;
        let mut writes = Vec::new();
        for object in elsewhere.sweep.store.list("seeds").await.unwrap() {
            writes
                .push((object.key.clone(), elsewhere.sweep.store.get(&object.key).await.unwrap()));
        }
        writes.sort_by_key(|(key, _)| key.ends_with(".json"));
        writes
    }

    async fn is_finished(&self) -> bool {
        let survey = self.sweep.survey(None, CheckLevel::Thorough).await.unwrap();
        survey.get(&1.into()).is_some_and(|history| matches!(history.state(), State::Finished(_)))
    }
}

#[tokio::test]
async fn a_finished_seed_is_never_run_again() {
    let (fixture, runs) = (Fixture::current().await, Arc::new(Mutex::new(Vec::new())));
    for seeds in ["1..10", "5..20", "1..20"] {
        let runs = runs.clone();
        let counting = Fake(move |seed| (runs.lock().unwrap().push(seed), steady(seed)).1);
        fixture.complete(seeds, POLICY, counting).await;
    }
    runs.lock().unwrap().sort();
    assert!(runs.lock().unwrap().iter().copied().eq(1..=20));
}

#[tokio::test]
async fn two_digests_are_no_result_and_both_runs_are_kept() {
    let (fixture, count) = (Fixture::current().await, AtomicU64::new(0));
    let shaky =
        Fake(move |seed| steady(if seed == 2 { count.fetch_add(1, Relaxed) } else { seed }));
    let policy = Policy { rerun_percent: 100.0, keeps_passing: false, ..POLICY };
    let survey = fixture.complete("1..3", policy, shaky).await;
    assert!(survey.values().all(|it| it.was_rerun() && it.has_failed() == (it.name.seed == 2)));
    let State::Diverged(results) = survey[&2.into()].state() else { panic!() };

    assert_eq!(fixture.sweep.collect().await.unwrap(), Collected::default());
    assert!(fixture.sweep.fetch(2, None, &fixture.folder.path().join("run")).await.is_err());
    for result in results {
        let (name, digest) = (result.digest.to_string(), result.digest);
        let fetched = fixture.sweep.fetch(2, Some(&name), &fixture.folder.path().join(&name)).await;
        assert_eq!(fetched.unwrap(), digest);
    }
    assert_eq!(fixture.sweep.audit(&|_, _| {}).await.unwrap().problems.len(), 1);
}

#[tokio::test]
async fn giving_way_for_memory_is_no_failure() {
    let (fixture, count) = (Fixture::current().await, AtomicU64::new(0));
    let crowded =
        Fake(
            move |seed| {
                if count.fetch_add(1, Relaxed) < 9 { Err(Ending::GaveWay) } else { steady(seed) }
            },
        );
    assert!(matches!(
        fixture.complete("1", POLICY, crowded).await[&1.into()].state(),
        State::Finished(_)
    ));
}

#[tokio::test]
async fn a_worker_of_another_version_refuses() {
    let refusal = Fixture::new("0.0.0+other").await.runner(Fake(steady)).await.err().unwrap();
    assert!(matches!(refusal, Error::Refused { problem, .. } if problem.contains("0.0.0+other")));
}

#[tokio::test]
async fn an_attempt_that_started_last_and_died_is_collected_though_it_commits_late() {
    let (first, last) =
        (Fixture::writes_of_an_attempt().await, Fixture::writes_of_an_attempt().await);
    let (fixture, (late_record, parts)) = (Fixture::current().await, last.split_last().unwrap());
    let sweep = &fixture.sweep;
    for (key, bytes) in first.iter().chain(parts) {
        sweep.store.put(key, bytes.clone().into()).await.unwrap();
    }
    let result = async || format!("{:?}", sweep.history(&1.into()).await.unwrap().state());
    let before = result().await;
    for deleted in [3, 0] {
        sweep.obsolete_leftovers().await.unwrap();
        assert_eq!(sweep.collect().await.unwrap().objects, deleted);
        assert_eq!(sweep.store.list("seeds").await.unwrap().len(), first.len());
    }
    sweep.store.put(&late_record.0, late_record.1.clone().into()).await.unwrap();
    assert!(fixture.is_finished().await && result().await == before);
}

#[tokio::test]
async fn a_copy_that_is_collected_during_an_audit_is_no_damage() {
    let fixture = Fixture::current().await;
    let sweep = &fixture.sweep;
    for _ in 0..2 {
        for (key, bytes) in Fixture::writes_of_an_attempt().await {
            sweep.store.put(&key, bytes.into()).await.unwrap();
        }
    }
    let listed = sweep.history(&1.into()).await.unwrap();
    assert_eq!(sweep.collect().await.unwrap().objects, 2);
    let audit = sweep.audit_seed(&listed).await.unwrap();
    assert_eq!((audit.runs, audit.problems), (1, Vec::new()));
}

/// Three attempts write in any interleaving, and may die. Between any two writes a collector may
/// run, on a view of the store from which any objects are hidden, and delete much later.
#[tokio::test]
async fn collection_never_loses_a_finished_seed() {
    use object_store::ObjectStoreExt;
    let (mut attempts, mut deletions) = (Vec::new(), 0);
    for _ in 0..3 {
        attempts.push(Fixture::writes_of_an_attempt().await);
    }
    for case in 0..300 {
        let (fixture, mut random) = (Fixture::current().await, fastrand::Rng::with_seed(case));
        let mut writes: Vec<_> = attempts.iter().map(|it| it.iter()).collect();
        let (store, mut doomed, mut was_finished) =
            (&fixture.sweep.store, Vec::<String>::new(), false);
        for _ in 0..24 {
            match random.usize(..5) {
                3 => doomed.extend(deleted_in_a_stale_view(&fixture, &mut random).await),
                4 if !doomed.is_empty() => {
                    let key = doomed.swap_remove(random.usize(..doomed.len()));
                    fixture.objects.delete(&key.into()).await.unwrap();
                    deletions += 1;
                }
                attempt => {
                    if let Some((key, bytes)) = writes[attempt % 3].next() {
                        store.put(key, bytes.clone().into()).await.unwrap();
                    }
                }
            }
            let is_finished = fixture.is_finished().await;
            assert!(is_finished || !was_finished, "case {case}");
            was_finished = is_finished;
        }
    }
    assert!(deletions > 100);
}

async fn deleted_in_a_stale_view(fixture: &Fixture, random: &mut fastrand::Rng) -> Vec<String> {
    let store = Store::over(
        "stale",
        vec![StoreEndpoint::plain(Arc::new(fixture.objects.objects.fork()))],
        Duration::ZERO,
    );
    let mut seen = Vec::new();
    for object in store.list("").await.unwrap() {
        match random.usize(..4) {
            0 => store.delete(&object.key).await.unwrap(),
            _ => seen.push(object.key),
        }
    }
    Sweep { store: store.clone(), ..fixture.sweep.clone() }.collect().await.unwrap();
    let left = store.list("").await.unwrap();
    seen.retain(|key| left.iter().all(|object| object.key != *key));
    seen
}
