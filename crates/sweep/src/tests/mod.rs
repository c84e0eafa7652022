//! The store's logic, with a made-up simulator.

mod batches;
mod claims;
mod dispatch;
mod freeing;
mod hostile;
mod ledgers;
mod reach;
mod waits;

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use tempfile::TempDir;
use tidelock_ledger::{Body, Content, Fact, Naming};
use tidelock_protocol::Instant;
use tidelock_protocol::world::{Conditions, HostEntry, HostPlan, Link, WorldBuilder};
use tidelock_trace::{Durability, Publication, Writer};

use crate::admission::JobSlot;
use crate::job::{Job, Purpose, Task};
use crate::runner::Done;
use crate::simulator::{Ending, RunSpec, Simulator};
use crate::*;
use tidelock_store::store::key_of;

const POLICY: Policy = Policy {
    keeps_passing: true,
    rerun_percent: 0.0,
    lease: Duration::from_secs(600),
    notes_moments: false,
    first_run: None,
    first_failure: None,
    screens: false,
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

fn job<T: Into<RunName>>(runs: impl IntoIterator<Item = T>) -> Job {
    let tasks =
        runs.into_iter().map(|run| Task { run: run.into(), digest: None, doubt: None }).collect();
    Job::new(tasks, Purpose::Run, POLICY)
}

struct Fixture {
    sweep: Sweep,
    folder: TempDir,
}

impl Fixture {
    async fn new(version: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let store =
            Sweep::create_store(folder.path().join("store").to_str().unwrap()).await.unwrap();
        let definition = Definition { version: version.into(), ..Definition::default() };
        let definition = Content::of_bytes(serde_json::to_vec(&definition).unwrap());
        let naming = Naming { name: String::new(), scenario: String::new(), start: 1 };
        store
            .ledger
            .commit(vec![Fact::of_sweep(definition.hash, Body::Named(naming))])
            .await
            .unwrap();
        store.ledger.put_input(definition).await.unwrap();
        Self { sweep: Sweep::open(&store).await.unwrap(), folder }
    }

    async fn current() -> Self {
        Self::new(tidelock_runner::version()).await
    }

    async fn runner(&self, simulator: impl Simulator + 'static) -> Result<Runner> {
        let (cache, simulator) = (self.folder.path(), Box::new(simulator));
        let setup = Setup {
            workplace: Workplace::new(4),
            pack_mode: PackMode::Auto,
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
        let submitter = Submitter::attach(
            &self.sweep,
            Workers::Here(worker.into()),
            local_runner,
            &seeds,
            policy,
            false,
        );
        let (mut submitter, watcher) =
            (submitter.await.unwrap(), &mut |_: &_| ControlFlow::Continue(()));
        submitter.complete(watcher).await.unwrap();
        submitter.settle().await.unwrap().survey
    }

    /// Returns the file of the blob that it stores.
    async fn attempt(&self, job: &Job) -> PathBuf {
        let (runner, before) = (self.runner(Fake(steady)).await.unwrap(), self.blobs().await);
        runner.attempt(job, runner.admission.enter().await, &mut Done::default()).await.unwrap();
        self.blobs().await.into_iter().find(|blob| !before.contains(blob)).unwrap()
    }

    async fn blobs(&self) -> Vec<PathBuf> {
        let store = &self.sweep.store;
        let copies = store.embedded().unwrap().shelved().await.unwrap();
        copies.iter().map(|copy| store.folder().unwrap().join(key_of(copy))).collect()
    }

    async fn finished(&self) -> Vec<u64> {
        let survey = self.sweep.watch().await.unwrap().into_survey();
        let finished =
            survey.values().filter(|history| matches!(history.state(), State::Finished(_)));
        finished.map(|history| history.name.seed).collect()
    }

    /// Collects, and then returns how many runs an audit verifies, and its problems.
    async fn tidy(&self) -> (usize, Vec<String>) {
        self.sweep.collect().await.unwrap();
        let audit = self.sweep.audit(tidelock_runner::version(), &|_, _| {}).await.unwrap();
        (audit.runs, audit.problems)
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
    let second = survey.history(&2.into());
    let State::Diverged(results) = second.state() else { panic!() };

    assert_eq!(fixture.sweep.collect().await.unwrap(), Collected::default());
    assert!(fixture.sweep.fetch(2, None, &fixture.folder.path().join("run")).await.is_err());
    for result in results {
        let (name, digest) = (result.digest.to_string(), result.digest);
        let fetched = fixture.sweep.fetch(2, Some(&name), &fixture.folder.path().join(&name)).await;
        assert_eq!(fetched.unwrap(), digest);
    }
    assert_eq!(
        fixture.sweep.audit(tidelock_runner::version(), &|_, _| {}).await.unwrap().problems.len(),
        1
    );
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
        fixture.complete("1", POLICY, crowded).await.history(&1.into()).state(),
        State::Finished(_)
    ));
}

#[tokio::test]
async fn a_worker_of_another_version_refuses() {
    let refusal = Fixture::new("0.0.0+other").await.runner(Fake(steady)).await.err().unwrap();
    assert!(matches!(refusal, Error::Refused { problem, .. } if problem.contains("0.0.0+other")));
}

#[tokio::test]
async fn a_higher_share_of_reruns_also_takes_seeds_whose_traces_were_not_kept() {
    let (fixture, policy) = (Fixture::current().await, Policy { keeps_passing: false, ..POLICY });
    fixture.complete("1..3", policy, Fake(steady)).await;
    let changed = Fake(|seed| steady(if seed == 2 { 9 } else { seed }));
    let survey = fixture.complete("1..3", Policy { rerun_percent: 100.0, ..policy }, changed).await;
    assert!(survey.values().all(|it| it.has_failed() == (it.name.seed == 2)));
    assert!(survey.history(&1.into()).was_rerun());
}

#[tokio::test]
async fn a_run_that_is_alone_keeps_to_the_processors_that_were_allowed() {
    struct Measuring;

    #[async_trait]
    impl Simulator for Measuring {
        async fn run(&self, spec: &RunSpec, _place: &JobSlot) -> Ending {
            assert!(matches!(spec.width, crate::simulator::Width::UpTo(4)));
            write_run(spec, "host".into())
        }
    }
    let fixture = Fixture::current().await;
    let mut runner = fixture.runner(Measuring).await.unwrap();
    runner.is_alone = true;
    assert!(runner.dry_run(1.into(), Arc::default()).await.unwrap().is_ok());
}
