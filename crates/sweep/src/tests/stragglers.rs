//! Slow stores and slow workers: what is offered to idle workers, run by them, or set aside. Time is virtual.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use futures_util::stream::BoxStream;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::time::{sleep, timeout};

use super::{Fake, Fixture, POLICY, steady};
use crate::attempt::{AttemptId, Event};
use crate::queue::{Claim, Claims, Heartbeat, Holder, Job, Lane, WorkerId};
use crate::runner::Done;
use crate::store::StoreEndpoint;
use crate::{Error, MemoryQueue, Policy, Queue, Result, Runner, State, Store, Submitter, Worker};

/// Passes for a shared queue, and holds back what the worker sends.
#[derive(Default)]
struct Watched {
    jobs: MemoryQueue,
    offered: Mutex<Vec<u64>>,
    /// Until it is reset.
    lacks_a_leader: AtomicBool,
    /// Those that answer a liveness probe, with their claims.
    alive: Mutex<BTreeMap<WorkerId, BTreeSet<u64>>>,
}

#[async_trait]
impl Queue for Watched {
    fn is_shared(&self) -> bool {
        true
    }

    async fn send(&self, jobs: &[Job], _lane: Lane) -> Result<()> {
        self.offered.lock().unwrap().extend(jobs.iter().map(Job::first_seed));
        Ok(())
    }

    async fn take(&self) -> Result<Option<Claim>> {
        self.jobs.take().await
    }

    async fn backlog(&self) -> Result<Option<u64>> {
        if self.lacks_a_leader.load(Relaxed) {
            return Err(Error::queue("it has no leader"));
        }
        self.jobs.backlog().await
    }

    async fn reset(&self, lease: Duration) -> Result<()> {
        self.lacks_a_leader.store(false, Relaxed);
        self.jobs.reset(lease).await
    }

    async fn close(&self) -> Result<()> {
        self.jobs.close().await
    }

    async fn announce(&self, _topic: u64, _news: Heartbeat) {}

    async fn listen(&self, topic: Option<u64>) -> Result<BoxStream<'static, Heartbeat>> {
        self.jobs.listen(topic).await
    }

    async fn probe_worker(&self, worker: WorkerId) -> Option<BTreeSet<u64>> {
        self.alive.lock().unwrap().get(&worker).cloned()
    }

    async fn answer_probes(&self, worker: WorkerId, claims: &Claims) -> Infallible {
        self.jobs.answer_probes(worker, claims).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_for_every_seed_makes_none_a_straggler() {
    let mut fixture = Fixture::current().await;
    let objects = Arc::new(ThrottledStore::new(fixture.objects.clone(), ThrottleConfig::default()));
    fixture.sweep.store =
        Store::over("slow", vec![StoreEndpoint::plain(objects.clone())], Duration::ZERO);
    // A trace is stored from a thread of its own, which would stop virtual time.
    let policy = Policy { keeps_passing: false, lease: Duration::from_secs(1), ..POLICY };
    let queue = Arc::new(Watched::default());
    queue.reset(policy.lease).await.unwrap();
    let runner = fixture.runner(Fake(steady)).await.unwrap();
    let mut serving = Box::pin(Worker::new(runner, queue.clone()).serve());
    for (seed, write_s) in [(1, 2), (2, 2), (3, 3), (4, 10)] {
        objects.config_mut(|delays| delays.wait_put_per_call = Duration::from_secs(write_s));
        queue.jobs.send(&[Job::run(seed.into(), policy)], Lane::Back).await.unwrap();
        timeout(Duration::from_secs(60), &mut serving).await.unwrap_err();
    }
    // Before the first, nothing was known of the store.
    assert_eq!(*queue.offered.lock().unwrap(), [1, 4]);

    // Nor is a job that was expected to take long.
    objects.config_mut(|delays| delays.wait_put_per_call = Duration::from_secs(50));
    let job = Job { expected: Duration::from_secs(40), ..Job::run(5.into(), policy) };
    queue.jobs.send(&[job], Lane::Back).await.unwrap();
    timeout(Duration::from_secs(200), &mut serving).await.unwrap_err();
    assert_eq!(*queue.offered.lock().unwrap(), [1, 4]);
}

async fn attempt(runner: &Runner, job: &Job, abandonments: u64, queue: &Watched) -> Done {
    let (place, mut done) = (runner.admission.enter().await, Done::default());
    runner.attempt(job, abandonments, place, queue, &mut done).await.unwrap();
    done
}

#[tokio::test(start_paused = true)]
async fn a_backup_runs_only_while_it_is_needed_and_the_store_has_room() {
    let mut fixture = Fixture::current().await;
    let objects = Arc::new(ThrottledStore::new(fixture.objects.clone(), ThrottleConfig::default()));
    fixture.sweep.store =
        Store::over("slow", vec![StoreEndpoint::plain(objects.clone())], Duration::ZERO);
    let policy = Policy { keeps_passing: false, lease: Duration::from_secs(10), ..POLICY };
    let (runner, queue) = (fixture.runner(Fake(steady)).await.unwrap(), Watched::default());
    queue.alive.lock().unwrap().insert(7, [1].into());
    let backup = |claim| {
        let backs_up = Some(Holder { worker: 7, claim, since_ms: 0 });
        Job { backs_up, ..Job::run(2.into(), policy) }
    };
    objects.config_mut(|delays| delays.wait_put_per_call = Duration::from_secs(5));
    attempt(&runner, &Job::run(1.into(), policy), 0, &queue).await;

    let requests = || fixture.objects.writes() + fixture.objects.listings();
    let before = requests();
    assert!(attempt(&runner, &backup(1), 0, &queue).await.is_deferred);
    assert!(attempt(&runner, &backup(2), 0, &queue).await.next.is_empty());
    assert_eq!(requests(), before);

    objects.config_mut(|delays| delays.wait_put_per_call = Duration::ZERO);
    tokio::time::sleep(2 * policy.lease).await;
    assert_eq!(attempt(&runner, &backup(1), 0, &queue).await.records.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn workers_that_lost_their_leases_and_are_alive_get_no_seed_set_aside() {
    let fixture = Fixture::current().await;
    let (runner, queue) = (fixture.runner(Fake(steady)).await.unwrap(), Watched::default());
    let policy = Policy { keeps_passing: false, ..POLICY };
    // The last case is a queue that carries no liveness probe at all.
    let cases = [(vec![runner.id], true), (vec![runner.id, 2], false), (vec![], false)];
    for (seed, (alive, is_set_aside)) in (1..).zip(cases) {
        let name = seed.into();
        for worker in 1..=3 {
            fixture
                .sweep
                .add_record(&name, AttemptId::new(), Event::TookOver { worker })
                .await
                .unwrap();
        }
        *queue.alive.lock().unwrap() = alive.into_iter().map(|it| (it, BTreeSet::new())).collect();
        attempt(&runner, &Job::run(name.clone(), policy), 4, &queue).await;
        let history = fixture.sweep.history(&name).await.unwrap();
        assert_eq!(matches!(history.state(), State::SetAside(_)), is_set_aside);
        assert_eq!(history.results().count(), usize::from(!is_set_aside));
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_without_a_leader_is_built_again_though_workers_are_still_heard() {
    let (fixture, queue) = (Fixture::current().await, Arc::new(Watched::default()));
    let policy = Policy { lease: Duration::from_secs(10), ..POLICY };
    queue.jobs.send(&[Job::run(1.into(), policy)], Lane::Back).await.unwrap();
    let (runner, seeds) = (fixture.runner(Fake(steady)).await.unwrap(), "1".parse().unwrap());
    let attached = Submitter::attach(&fixture.sweep, queue.clone(), runner, &seeds, policy, false);
    let (mut submitter, watcher) =
        (attached.await.unwrap(), &mut |_: &_| ControlFlow::Continue(()));
    let beat_for = async |seconds| {
        for _ in 0..seconds {
            queue.jobs.announce(0, Heartbeat::default()).await;
            sleep(Duration::from_secs(1)).await;
        }
        queue.lacks_a_leader.swap(true, Relaxed)
    };
    tokio::select! {
        _ = submitter.complete(watcher) => panic!("no worker has run the seed"),
        lacks = async { [beat_for(5).await, beat_for(12).await, beat_for(8).await] } => {
            assert_eq!(lacks, [false, true, false]);
        }
    }
}
