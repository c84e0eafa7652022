//! Ledgers that go back, merge, or are read in another order.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use serde_json::{Value, json};
use tidelock_ledger::{self as ledger, BlobCopy, ByteStream, Content, DeletionOrder, Shelves};
use tidelock_ledger::{Hash, Ledger, MemoryLedger, Topic};

use super::{Fake, Fixture, POLICY, job, steady, write_run_that_saw};
use crate::admission::JobSlot;
use crate::attempt::Event;
use crate::feed::Feed;
use crate::layers::Layer;
use crate::reach::OnLoss;
use crate::runner::Done;
use crate::simulator::{Ending, RunSpec, Simulator};
use crate::*;
use tidelock_store::store::JOURNAL;

fn rare(answer: &str) -> Value {
    json!({ "/rare": { "stat": answer } })
}

fn layer(answer: &str) -> Layer {
    Layer { listing: serde_json::from_value(rare(answer)).unwrap(), ..Layer::default() }
}

/// Only seed 2 looks at a path.
struct Curious;

#[async_trait]
impl Simulator for Curious {
    async fn run(&self, spec: &RunSpec, _place: &JobSlot) -> Ending {
        let inputs = if spec.run.seed == 2 { rare("missing") } else { json!({}) };
        write_run_that_saw(spec, format!("host{}", spec.run.seed), inputs)
    }
}

/// A store whose journal has gone back to before a layer, and before a blob that has seen it.
async fn gone_back() -> Fixture {
    let mut fixture = Fixture::current().await;
    let journal = fixture.sweep.store.folder().unwrap().join(JOURNAL);
    let earlier = std::fs::read(&journal).unwrap();
    fixture.sweep.commit(vec![layer("missing").to_body()]).await.unwrap();
    let runner = fixture.runner(Curious).await.unwrap();
    runner
        .attempt(&job(1..=3), runner.admission.enter().await, &mut Done::default())
        .await
        .unwrap();
    std::fs::write(journal, earlier).unwrap();
    assert!(matches!(fixture.sweep.request(&"1".parse().unwrap()).await, Err(Error::Replaced(_))));
    let store = Sweep::open_store(&fixture.sweep.store.to_string()).await.unwrap();
    fixture.sweep = Sweep::open(&store).await.unwrap();
    fixture
}

#[tokio::test]
async fn a_blob_that_the_ledger_lacks_is_adopted_with_its_layer_and_never_deleted() {
    let fixture = gone_back().await;
    fixture.attempt(&job([1])).await;
    assert_eq!(fixture.finished().await, [1]);
    assert_eq!(fixture.tidy().await, (3, Vec::new()));
    assert_eq!(*Layers::read(&fixture.sweep).await.unwrap().listing, layer("missing").listing);
}

#[tokio::test]
async fn a_blob_that_has_seen_other_files_is_neither_adopted_nor_deleted() {
    let fixture = gone_back().await;
    fixture.sweep.commit(vec![layer("directory").to_body()]).await.unwrap();
    assert_eq!(fixture.tidy().await, (0, Vec::new()));
    assert_eq!((fixture.finished().await.len(), fixture.blobs().await.len()), (0, 1));
}

#[tokio::test]
async fn of_two_offers_for_one_path_the_later_gives_way() {
    let fixture = Fixture::current().await;
    let sweep = &fixture.sweep;
    let (mut first, mut second) = (Layers::unread(sweep), Layers::unread(sweep));
    let layers = [layer("missing"), layer("directory")];
    let hold = || async { Ok(()) };
    let pushed =
        tokio::join!(first.push(&layers[0], sweep, hold()), second.push(&layers[1], sweep, hold()));
    assert_eq!(pushed.0.unwrap().len() + pushed.1.unwrap().len(), 1);
    assert_eq!(Layers::read(sweep).await.unwrap().each.len(), 1);
}

#[tokio::test]
async fn two_answers_for_one_path_split_the_sweep_and_stop_its_runs() {
    let fixture = Fixture::current().await;
    let sweep = &fixture.sweep;
    sweep.commit(vec![layer("missing").to_body(), layer("directory").to_body()]).await.unwrap();
    assert!(sweep.split().await.unwrap().unwrap().to_string().contains("/rare"));
    assert!(
        sweep.audit(tidelock_runner::version(), &|_, _| {}).await.unwrap().problems[0]
            .contains("SPLIT")
    );
    let (runner, mut done) = (fixture.runner(Fake(steady)).await.unwrap(), Done::default());
    let attempted = runner.attempt(&job([1]), runner.admission.enter().await, &mut done).await;
    assert!(matches!(attempted, Err(Error::Split(_))));
}

#[tokio::test]
async fn histories_depend_on_neither_the_order_of_facts_nor_on_repeats() {
    let fixture = Fixture::current().await;
    let sweep = &fixture.sweep;
    std::fs::remove_file(fixture.attempt(&job(1..=3)).await).unwrap();
    fixture.complete("1..2", Policy { rerun_percent: 100.0, ..POLICY }, Fake(steady)).await;
    for seed in [4, 5] {
        sweep.add_event(&seed.into(), Event::SetAside("poison".into())).await.unwrap();
    }
    sweep.reset_attempts(&mut sweep.history(&4.into()).await.unwrap(), true).await.unwrap();
    let expected = sweep.watch().await.unwrap().into_survey();
    assert!(
        expected.history(&3.into()).is_lost()
            && matches!(expected.history(&4.into()).state(), State::Pending)
    );

    let mut facts = Vec::new();
    let mut follower = sweep.store.ledger.follow(Topic::Runs(sweep.id));
    follower.catch_up(|fact| facts.extend([fact.clone(), fact])).await.unwrap();
    for case in 0..100 {
        fastrand::Rng::with_seed(case).shuffle(&mut facts);
        let ledger: std::sync::Arc<dyn Ledger> = std::sync::Arc::new(MemoryLedger::default());
        ledger.append(&facts).await.unwrap();
        let mut watch = Watch::new(&ledger, sweep.id);
        watch.catch_up().await.unwrap();
        let told = |survey: &Survey| {
            Vec::from_iter(
                survey
                    .values()
                    .map(|history| format!("{:?} {:?}", history.state(), history.entries)),
            )
        };
        assert_eq!(told(watch.survey()), told(&expected));
    }
}

struct NobodyElected;

#[async_trait]
impl Auditor for NobodyElected {
    async fn unvouched_blobs(&self, _sweep: Hash) -> Result<Vec<Hash>> {
        Err(Error::Store("no keeper audits".into()))
    }
}

#[tokio::test]
async fn a_run_that_its_shelves_deny_is_lost_before_the_audit_records_that() {
    let mut fixture = Fixture::current().await;
    std::fs::remove_file(fixture.attempt(&job([1])).await).unwrap();
    fixture.attempt(&job([2])).await;
    fixture.sweep.store = fixture.sweep.store.clone().audited_by(Arc::new(NobodyElected));
    let watch = || Watch::new(&fixture.sweep.store.ledger, fixture.sweep.id);
    for on_loss in [OnLoss::Remember, OnLoss::Commit] {
        let (follower, fold) = watch().into_parts();
        let feed = Feed::new(follower, fold, drop);
        feed.catch_up().await.unwrap();
        let outage = fixture.sweep.reach(&feed, |_| true, Duration::ZERO, on_loss).await.unwrap();
        let history = |seed: u64| feed.fold.lock().survey.history(&seed.into());
        assert!(outage.is_none() && history(1).is_lost());
        assert!(matches!(history(2).state(), State::Finished(_)));

        let mut ledger = watch();
        ledger.catch_up().await.unwrap();
        assert_eq!(ledger.survey().history(&1.into()).is_lost(), on_loss == OnLoss::Commit);
    }
}

/// Its first read gets no answer.
struct Restarting(Arc<dyn Shelves>, AtomicBool);

#[async_trait]
impl Shelves for Restarting {
    async fn store(&self, blob: Content, is_precious: bool) -> ledger::Result<Vec<BlobCopy>> {
        self.0.store(blob, is_precious).await
    }

    async fn read(&self, copy: &BlobCopy, range: Option<Range<u64>>) -> ledger::Result<ByteStream> {
        match self.1.swap(true, Relaxed) {
            true => self.0.read(copy, range).await,
            false => Err(ledger::Error::Unavailable("it is restarting".into())),
        }
    }

    async fn delete(&self, order: &DeletionOrder) -> ledger::Result<()> {
        self.0.delete(order).await
    }
}

#[tokio::test]
async fn a_shelf_that_was_silent_about_a_lost_copy_is_still_asked_for_a_sound_one() {
    let mut fixture = Fixture::current().await;
    fixture.attempt(&job([1])).await;
    fixture.attempt(&job([2])).await;
    let store = fixture.sweep.store.clone();
    let copies = store.embedded().unwrap().shelved().await.unwrap();
    let first = copies.iter().min_by_key(|copy| copy.blob).unwrap();
    fixture.sweep.commit(vec![watch::loss_of(first.id, "it is missing")]).await.unwrap();
    let shelves = Arc::new(Restarting(store.shelves, false.into()));
    fixture.sweep.store = Store::on_fleet("", "plan".as_ref(), store.ledger, shelves);
    fixture.sweep.check_copies().await.unwrap();
}
