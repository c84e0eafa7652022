//! Real offices and workers on a ledger in memory, in virtual time. Only the runs and the shelves are
//! made up.

mod operating;
mod pace;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use tidelock_ledger::{Body, Fact, Hash, Ledger, MemoryLedger, Topic};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::{Instant, sleep};

use crate::attempt::{Entry, Event, digest_of};
use crate::backpressure::JobCost;
use crate::dispatch::{Allowed, Answer, Assignment, Call, Office, Profile, Report, Roster, Wish};
use crate::feed::lock;
use crate::job::Purpose;
use crate::watch::Fold;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);
const LEASE: Duration = Duration::from_secs(10);
const POLICY: Policy = Policy {
    keeps_passing: false,
    rerun_percent: 0.0,
    lease: LEASE,
    notes_moments: false,
    first_run: None,
    first_failure: None,
    screens: false,
};

struct Fleet {
    ledger: Arc<dyn Ledger>,
    memory: Arc<MemoryLedger>,
    office: watch::Sender<Arc<Office>>,
    term: Mutex<AbortHandle>,
    model: Model,
    /// Shelves take one job at a time.
    shelves: tokio::sync::Mutex<()>,
    workers: Mutex<BTreeMap<WorkerId, JoinHandle<Result<()>>>>,
    /// Each job that has begun: its worker, and when.
    begun: Mutex<Vec<(WorkerId, Instant, Assignment)>>,
    /// How long each job took to store.
    stored: Mutex<Vec<Duration>>,
    /// The calls of these workers don't arrive.
    cut_off: watch::Sender<BTreeSet<WorkerId>>,
}

#[derive(Clone, Copy)]
struct Model {
    /// Of one run, by its seed and its worker.
    run_time: fn(u64, WorkerId) -> Duration,
    /// A run takes up to this share more or less.
    spread: f64,
    /// What the shelves take over each job, one after the other.
    service: Duration,
    /// What they take besides, over any number at once.
    latency: Duration,
    /// The seed that kills its worker.
    killer: Option<u64>,
    /// Of each worker.
    probe_us: fn(WorkerId) -> u32,
}

const PLAIN: Model = Model {
    run_time: |_, _| 4 * SECOND,
    spread: 0.2,
    service: Duration::ZERO,
    latency: Duration::from_millis(10),
    killer: None,
    probe_us: |_| 0,
};

struct Member {
    fleet: Arc<Fleet>,
    workplace: Arc<Workplace>,
}

fn sweep(name: &str) -> Hash {
    Hash::of(name.as_bytes())
}

fn terms(user: &str) -> Terms {
    let build = Build { version: tidelock_runner::version().into(), binary: None };
    Terms {
        user: user.into(),
        policy: POLICY,
        build,
        has_checkers: false,
        memory_bytes: 0,
        job_runs: None,
        priority: 0,
        ends_with_submitter: false,
        shares_reruns: true,
        is_hold: false,
    }
}

fn elect(ledger: &Arc<dyn Ledger>) -> (Arc<Office>, AbortHandle) {
    let office = Office::new(ledger.clone());
    (office.clone(), tokio::spawn(office.run()).abort_handle())
}

fn result(seed: u64, worker: &str, took: Duration, is_rerun: bool) -> Body {
    let result = RunResult {
        digest: digest_of(Hash::of(b"")),
        outcome: tidelock_trace::Outcome::Passed,
        failures: Vec::new(),
        sometimes: BTreeMap::new(),
        allowed: Default::default(),
        tested: Default::default(),
        measures: Vec::new(),
        consequences: Default::default(),
        worker: worker.into(),
        is_rerun,
        wants_rerun: false,
        started_ms: 0,
        finished_ms: 0,
        run_ms: took.as_millis() as u64,
        cpu_us: 0,
        moments: Vec::new(),
        view: None,
        keeps_trace: false,
    };
    Entry::now(Event::Ran(result)).to_body(&seed.into())
}

/// A result that has kept a trace, of which the ledger knows no copy.
fn lost_result(seed: u64, took: Duration) -> Body {
    let mut body = result(seed, "worker", took, false);
    if let Body::Attempt(attempt) = &mut body
        && let tidelock_ledger::Event::Ran(ran) = &mut attempt.event
    {
        ran.keeps_trace = true;
    }
    body
}

impl Fleet {
    async fn new(model: Model, workers: u64) -> Arc<Self> {
        fastrand::seed(1);
        let memory = Arc::new(MemoryLedger::default());
        let ledger: Arc<dyn Ledger> = memory.clone();
        let (office, term) = elect(&ledger);
        let (office, term) = (watch::Sender::new(office), term.into());
        let (shelves, begun, stored, cut_off) = Default::default();
        let fleet = Self {
            ledger,
            memory,
            office,
            term,
            model,
            shelves,
            workers: Mutex::default(),
            begun,
            stored,
            cut_off,
        };
        let fleet = Arc::new(fleet);
        (0..workers).for_each(|id| fleet.start_worker(id, &id.to_string()));
        // An order that is there when a dispatcher begins would be left alone for a lease.
        sleep(SECOND).await;
        fleet
    }

    fn start_worker(self: &Arc<Self>, id: WorkerId, machine: &str) {
        let workplace = Workplace::of_worker(id, id.to_string(), 1);
        let profile =
            workplace.profile(Allowed::of_version(tidelock_runner::version(), false), None);
        let probe_us = (self.model.probe_us)(id);
        let profile = Profile { machine: machine.into(), processors: 8, probe_us, ..profile };
        let member = Arc::new(Member { fleet: self.clone(), workplace: workplace.clone() });
        let worker = Worker::new(workplace, profile, member.clone(), member);
        lock(&self.workers).insert(
            id,
            tokio::spawn(worker.serve(Stay::default(), futures_util::stream::pending())),
        );
    }

    fn replace_keeper(&self) {
        let (office, term) = elect(&self.ledger);
        std::mem::replace(&mut *lock(&self.term), term).abort();
        self.office.send_replace(office);
    }

    /// As a submitter would, it first gives seed 0 a result that took `run_time`.
    async fn order(&self, user: &str, last_seed: u64, run_time: Duration) {
        let terms = terms(user);
        let order =
            Order { id: OrderId::random(), seeds: vec![(0, last_seed)], runs: Vec::new(), terms };
        self.commit(sweep(user), vec![result(0, "submitter", run_time, false), order.to_body()])
            .await;
    }

    async fn commit(&self, sweep: Hash, bodies: Vec<Body>) {
        let facts = bodies.into_iter().map(|body| Fact::of_sweep(sweep, body));
        self.ledger.commit(facts.collect()).await.unwrap();
    }

    /// The seeds that are set aside, and how many have a result.
    async fn outcome(&self, user: &str) -> (Vec<u64>, usize) {
        let (mut follower, mut fold) =
            (self.ledger.follow(Topic::Runs(sweep(user))), Fold::default());
        follower.catch_up(|fact| fold.apply(fact)).await.unwrap();
        let aside =
            fold.survey.values().filter(|history| matches!(history.state(), State::SetAside(_)));
        let done = fold.survey.values().filter(|history| history.results().next().is_some());
        (aside.map(|history| history.name.seed).collect(), done.count())
    }

    fn runs_begun(&self) -> usize {
        lock(&self.begun).iter().map(|(.., assignment)| assignment.job.tasks.len()).sum()
    }

    fn workers_used(&self) -> usize {
        BTreeSet::from_iter(lock(&self.begun).iter().map(|(worker, ..)| *worker)).len()
    }

    fn end(&self) {
        lock(&self.workers).values().for_each(JoinHandle::abort);
        lock(&self.term).abort();
    }
}

#[async_trait]
impl Line for Member {
    async fn call(&self, call: Call) -> Result<Answer> {
        let mut offices = self.fleet.office.subscribe();
        loop {
            let is_heard = |cut_off: &BTreeSet<_>| !cut_off.contains(&self.workplace.id);
            self.fleet.cut_off.subscribe().wait_for(is_heard).await.unwrap();
            let office = offices.borrow_and_update().clone();
            tokio::select! {
                answer = office.call(call.clone()) => return answer,
                _ = offices.changed() => sleep(3 * SECOND).await,
            }
        }
    }
}

#[async_trait]
impl Executor for Member {
    async fn execute(&self, assignment: &Assignment, slot: JobSlot) -> Result<Report> {
        let (fleet, worker, job) = (&self.fleet, self.workplace.id, &assignment.job);
        let record = async |event| {
            fleet.commit(assignment.sweep, vec![Entry::now(event).to_body(&job.tasks[0].run)]).await
        };
        let _slot = self.workplace.admit(slot, 0).await;
        if let Purpose::SetAside(reason) = &job.purpose {
            record(Event::SetAside(reason.clone())).await;
            return Ok(Report::default());
        }
        if job.is_trial() {
            record(Event::BeganControl { worker }).await;
            record(Event::TookOver { worker }).await;
        }
        lock(&fleet.begun).push((worker, Instant::now(), assignment.clone()));
        let (began, mut results) = (Instant::now(), Vec::new());
        for run in job.runs() {
            if fleet.model.killer == Some(run.seed) {
                lock(&fleet.workers)[&worker].abort();
                std::future::pending::<()>().await;
            }
            let took = (fleet.model.run_time)(run.seed, worker)
                .mul_f64(1.0 + fleet.model.spread * (2.0 * fastrand::f64() - 1.0));
            sleep(took).await;
            results.push(result(
                run.seed,
                &self.workplace.name,
                took,
                job.purpose == Purpose::Rerun,
            ));
        }
        let simulation = began.elapsed();
        let turn = fleet.shelves.lock().await;
        sleep(fleet.model.service).await;
        drop(turn);
        sleep(fleet.model.latency).await;
        fleet.commit(assignment.sweep, results).await;
        let storing = began.elapsed() - simulation;
        lock(&fleet.stored).push(storing);
        Ok(Report {
            cost: Some(JobCost { simulation, storing, bytes: 2 << 20 }),
            ..Report::default()
        })
    }

    async fn acquit(&self, assignment: &Assignment) {
        self.fleet.ledger.commit(assignment.acquittals(self.workplace.id)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn shelves_are_kept_busy_and_their_line_short_from_the_start() {
    for (jobs_per_s, most_workers) in [(5, 40), (100, 600)] {
        let fleet = Fleet::new(
            Model { run_time: |_, _| SECOND, service: SECOND / jobs_per_s, ..PLAIN },
            1000,
        )
        .await;
        // No order is large enough for jobs of several runs.
        for user in 0..12 {
            fleet.order(&user.to_string(), 500, SECOND).await;
        }
        sleep(40 * SECOND).await;
        let stored = lock(&fleet.stored).clone();
        let (rate, longest) = (stored.len() as f64 / 40.0, *stored.iter().max().unwrap());
        assert!(rate > 0.85 * f64::from(jobs_per_s) && longest < 5 * SECOND, "{rate} {longest:?}");
        assert!(fleet.workers_used() < most_workers, "{}", fleet.workers_used());
        fleet.end();
    }
}

#[tokio::test(start_paused = true)]
async fn no_worker_is_held_back_for_long_unless_the_shelves_are_congested() {
    let far_away = Model { run_time: |_, _| SECOND, latency: 3 * SECOND, ..PLAIN };
    let longer_than_expected = Model { run_time: |_, _| 3600 * SECOND, ..PLAIN };
    for (model, time) in [(far_away, 40 * SECOND), (longer_than_expected, 60 * SECOND)] {
        let fleet = Fleet::new(model, 1000).await;
        for user in 0..16 {
            fleet.order(&user.to_string(), 500, SECOND).await;
        }
        sleep(time).await;
        assert_eq!(fleet.workers_used(), 1000);
        fleet.end();
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_keeper_has_no_job_of_a_thousand_workers_run_twice() {
    let fleet = Fleet::new(Model { run_time: |_, _| 30 * SECOND, ..PLAIN }, 1000).await;
    fleet.order("ann", 3000, 30 * SECOND).await;
    sleep(45 * SECOND).await;
    assert_eq!(fleet.workers_used(), 1000);
    fleet.replace_keeper();
    sleep(120 * SECOND).await;
    assert_eq!(fleet.outcome("ann").await, (vec![], 3001));
    let backups = lock(&fleet.begun).iter().filter(|(.., begun)| begun.job.is_backup).count();
    assert_eq!((fleet.runs_begun(), backups), (3000, 0));
}

#[tokio::test(start_paused = true)]
async fn jobs_count_as_their_users_even_if_workers_call_before_a_new_keeper_has_read_the_orders() {
    let fleet = Fleet::new(Model { run_time: |_, _| 100 * SECOND, ..PLAIN }, 8).await;
    fleet.order("ann", 100, 100 * SECOND).await;
    sleep(5 * SECOND).await;
    let office = Office::new(fleet.ledger.clone());
    lock(&fleet.term).abort();
    fleet.office.send_replace(office.clone());
    sleep(4 * SECOND).await;
    tokio::spawn(office.clone().run());
    sleep(SECOND).await;
    let shares = office.overview().shares.into_iter().map(|share| (share.user, share.jobs));
    assert_eq!(Vec::from_iter(shares), [("ann".into(), 8)]);
}

#[tokio::test(start_paused = true)]
async fn ten_seeds_behind_a_hundred_thousand_begin_within_one_jobs_time() {
    let fleet = Fleet::new(PLAIN, 50).await;
    fleet.order("ann", 100_000, 4 * SECOND).await;
    sleep(30 * SECOND).await;
    fleet.order("bob", 10, 4 * SECOND).await;
    sleep(5 * SECOND).await;
    assert_eq!(
        lock(&fleet.begun).iter().filter(|(.., begun)| begun.sweep == sweep("bob")).count(),
        10
    );

    fleet.order("cat", 100_000, 4 * SECOND).await;
    sleep(10 * SECOND).await;
    let shares = fleet.office.borrow().overview().shares;
    assert!(
        shares.iter().map(|share| (&*share.user, share.jobs)).eq([("ann", 25), ("cat", 25)]),
        "{shares:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_slow_worker_is_raced_and_stops_but_slow_shelves_make_no_straggler() {
    let run_time = |_, worker| if worker == 0 { 3600 * SECOND } else { SECOND };
    let fleet = Fleet::new(Model { run_time, ..PLAIN }, 3).await;
    fleet.order("ann", 6, SECOND).await;
    sleep(20 * SECOND).await;
    assert_eq!((fleet.outcome("ann").await.1, fleet.runs_begun()), (7, 7));
    assert_eq!(fleet.office.borrow().overview().shares, []);
    fleet.end();

    let fleet = Fleet::new(Model { latency: 30 * SECOND, ..PLAIN }, 8).await;
    // Before the first jobs have ended nothing is known of the shelves, and then no worker is idle.
    fleet.order("ann", 100, 4 * SECOND).await;
    sleep(600 * SECOND).await;
    assert_eq!((fleet.outcome("ann").await.1, fleet.runs_begun()), (101, 100));
}

#[tokio::test(start_paused = true)]
async fn a_seed_that_kills_workers_is_set_aside_and_none_of_its_job_with_it() {
    let model = Model { run_time: |_, _| SECOND / 10, killer: Some(777), ..PLAIN };
    let fleet = Fleet::new(model, 20).await;
    fleet.order("ann", 5000, SECOND / 10).await;
    sleep(300 * SECOND).await;
    assert_eq!(fleet.outcome("ann").await, (vec![777], 5000));
    // Two die of the job, two of the seed alone, and three on trial.
    assert_eq!(lock(&fleet.workers).values().filter(|worker| worker.is_finished()).count(), 7);
}

#[tokio::test(start_paused = true)]
async fn workers_that_lost_their_leases_and_are_alive_get_no_seed_set_aside() {
    for (comes_back, set_aside) in [(true, vec![]), (false, vec![1])] {
        let fleet = Fleet::new(PLAIN, 0).await;
        fleet.cut_off.send_replace([0, 1, 2].into());
        (0..4).for_each(|id| fleet.start_worker(id, "machine"));
        let on_trial =
            (0..3).map(|worker| Entry::now(Event::TookOver { worker }).to_body(&1.into()));
        fleet.commit(sweep("ann"), on_trial.collect()).await;
        sleep(LEASE).await;
        fleet.order("ann", 1, SECOND).await;
        sleep(LEASE / 2).await;
        assert_eq!((fleet.runs_begun(), fleet.outcome("ann").await.0), (0, vec![]));
        fleet.cut_off.send_modify(|cut_off| cut_off.retain(|&worker| !comes_back || worker > 0));
        sleep(3 * LEASE).await;
        assert_eq!(fleet.outcome("ann").await, (set_aside, 1 + usize::from(comes_back)));
        fleet.end();
    }
}

#[tokio::test(start_paused = true)]
async fn a_dormant_sweep_wakes_for_a_new_order() {
    let fleet = Fleet::new(PLAIN, 2).await;
    fleet.order("ann", 4, 4 * SECOND).await;
    sleep(200 * SECOND).await;
    fleet.order("ann", 8, 4 * SECOND).await;
    sleep(20 * SECOND).await;
    assert_eq!((fleet.outcome("ann").await.1, fleet.runs_begun()), (9, 8));
}

#[test]
fn a_machines_extra_workers_get_jobs_only_while_a_processor_is_idle() {
    let (now, workplace) = (Instant::now(), Workplace::new(1));
    let mut roster = Roster::new(now);
    let profile = Profile {
        processors: 8,
        ..workplace.profile(Allowed::of_version(tidelock_runner::version(), false), None)
    };
    let mut gets_a_job = |id, has_idle_processor| {
        let (worker, wish) = (Profile { id, ..profile.clone() }, Wish::Nothing);
        let (sequence, held, storing, ended, spent) = Default::default();
        roster.hear(
            &Call {
                worker,
                sequence,
                wish,
                held,
                storing,
                cpu: Vec::new(),
                ended,
                spent,
                has_idle_processor,
                stall: None,
            },
            now,
        );
        roster.has_processor_for(roster.member(id)).then(|| roster.add_job(id, id)).is_some()
    };
    assert_eq!((0..20).filter(|&id| gets_a_job(id, false)).count(), 12);
    assert!(gets_a_job(20, true) && !gets_a_job(21, false));
}

#[tokio::test(start_paused = true)]
async fn short_jobs_get_as_much_of_one_workers_time_as_long_ones() {
    let run_time = |seed, _| if seed < 20 { SECOND / 10 } else { 4 * SECOND };
    let fleet = Fleet::new(Model { run_time, ..PLAIN }, 1).await;
    fleet.order("ann", 100_000, 4 * SECOND).await;
    sleep(3600 * SECOND).await;
    fleet.order("bob", 10, SECOND / 10).await;
    sleep(7 * SECOND).await;
    assert_eq!(fleet.outcome("bob").await.1, 11);
}

#[tokio::test(start_paused = true)]
async fn a_lost_run_is_made_again_only_if_somebody_has_asked_for_it() {
    let fleet = Fleet::new(PLAIN, 1).await;
    fleet.order("ann", 0, SECOND).await;
    let lost = [7, 8].map(|seed| lost_result(seed, SECOND));
    fleet.commit(sweep("ann"), tidelock_store::sweep::request_of(vec![(7, 7)], None).into()).await;
    sleep(SECOND).await;
    fleet.commit(sweep("ann"), lost.into()).await;
    sleep(20 * SECOND).await;
    let begun = lock(&fleet.begun);
    let seeds = begun.iter().flat_map(|(.., assignment)| assignment.job.runs()).map(|run| run.seed);
    assert_eq!(BTreeSet::from_iter(seeds), [7].into());
    fleet.end();
}
