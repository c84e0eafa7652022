//! Many runs in one object, and branches.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::flawed::Flaw;
use super::{Fake, Fixture, POLICY, steady};
use crate::job::{Job, Purpose, Task};
use crate::runner::Done;
use crate::simulator::Ending;
use crate::store::StoreEndpoint;
use crate::*;

fn job<T: Into<RunName>>(runs: impl IntoIterator<Item = T>) -> Job {
    let tasks = runs.into_iter().map(|run| Task { run: run.into(), digest: None }).collect();
    Job::new(tasks, Purpose::Run, POLICY)
}

async fn finished(sweep: &Sweep, check_level: CheckLevel) -> Vec<u64> {
    let survey = sweep.survey(None, check_level).await.unwrap();
    let finished = survey.values().filter(|it| matches!(it.state(), State::Finished(_)));
    finished.map(|history| history.name.seed).collect()
}

async fn tidy(sweep: &Sweep) -> Audit {
    sweep.obsolete_leftovers().await.unwrap();
    sweep.collect().await.unwrap();
    sweep.audit(&|_, _| {}).await.unwrap()
}

#[tokio::test]
async fn short_seeds_share_writes_nobody_lists_and_reruns_go_on_throughout() {
    let (fixture, spec) = (Fixture::current().await, Arc::new(Mutex::new(Vec::new())));
    let noted = spec.clone();
    let noting = Fake(move |seed| (noted.lock().unwrap().push(seed), steady(seed)).1);
    let survey = fixture.complete("1..3000", Policy { rerun_percent: 1.0, ..POLICY }, noting).await;
    assert!(fixture.objects.writes() < 1000 && fixture.objects.listings() < 20);
    assert!(finished(&fixture.sweep, CheckLevel::Thorough).await.into_iter().eq(1..=3000));
    assert!((28..=32).contains(&survey.values().filter(|it| it.was_rerun()).count()));
    let mut first_half = spec.lock().unwrap()[..1500].to_vec();
    first_half.sort();
    assert!(first_half.windows(2).filter(|pair| pair[0] == pair[1]).count() >= 12);
}

#[tokio::test]
async fn a_run_that_fails_in_a_batch_takes_no_other_with_it() {
    let fixture = Fixture::current().await;
    let flaky =
        Fake(|seed| if seed == 3 { Err(Ending::Failed("no".into())) } else { steady(seed) });
    let (runner, mut done) = (fixture.runner(flaky).await.unwrap(), Done::default());
    runner.attempt(&job(1..=5), runner.admission.enter().await, &mut done).await.unwrap();
    assert_eq!(finished(&fixture.sweep, CheckLevel::Thorough).await, [1, 2, 4, 5]);
}

#[tokio::test]
async fn damage_anywhere_in_a_batch_is_found_costs_only_reruns_and_is_collected() {
    for case in 0..24 {
        let fixture = Fixture::current().await;
        let (sweep, key) = (&fixture.sweep, fixture.attempt(&job(1..=4)).await.records.remove(0));
        let mut bytes = sweep.store.get(&key).await.unwrap();
        let place = bytes.len() * (case / 2) / 12;
        if case % 2 == 0 {
            bytes[place] ^= 1
        } else {
            bytes.truncate(place)
        }
        sweep.store.put(&key, bytes.into()).await.unwrap();

        assert!(!sweep.audit(&|_, _| {}).await.unwrap().problems.is_empty());
        let whole = finished(sweep, CheckLevel::Thorough).await;
        assert!(whole.is_empty() || whole.len() == 3);
        for seed in 1..=4 {
            let fetched =
                sweep.fetch(seed, None, &fixture.folder.path().join(seed.to_string())).await;
            assert_eq!(fetched.is_ok(), whole.contains(&seed));
        }
        fixture.attempt(&job((1..=4).filter(|seed| !whole.contains(seed)))).await;
        let audit = tidy(sweep).await;
        assert_eq!((audit.runs, audit.problems), (4, Vec::new()), "case {case}");
    }
}

#[tokio::test]
async fn a_damaged_batch_of_seeds_that_nobody_requested_waits_for_all_of_them() {
    let fixture = Fixture::current().await;
    let (sweep, key) = (&fixture.sweep, fixture.attempt(&job(1..=4)).await.records.remove(0));
    sweep.store.put(&key, b"rotten".to_vec().into()).await.unwrap();
    fixture.attempt(&job(1..=2)).await;
    assert!(!tidy(sweep).await.problems.is_empty());
    fixture.attempt(&job(3..=4)).await;
    assert!(tidy(sweep).await.problems.is_empty());
}

#[tokio::test]
async fn a_rotten_batch_that_is_the_later_duplicate_is_collected() {
    let fixture = Fixture::current().await;
    fixture.attempt(&job(1..=4)).await;
    let (sweep, key) = (&fixture.sweep, fixture.attempt(&job(1..=4)).await.records.remove(0));
    let mut bytes = sweep.store.get(&key).await.unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    sweep.store.put(&key, bytes.into()).await.unwrap();
    let audit = tidy(sweep).await;
    assert_eq!((audit.runs, audit.problems), (4, Vec::new()));
}

#[tokio::test]
async fn a_write_that_the_store_loses_is_no_result_and_is_made_again() {
    let fixture = Fixture::current().await;
    fixture.objects.set_flaw(Some(Flaw::ForgetsBatches));
    let runs = Arc::new(Mutex::new(0));
    let counted = runs.clone();
    let counting = Fake(move |seed| (*counted.lock().unwrap() += 1, steady(seed)).1);
    fixture.complete("1..1000", POLICY, counting).await;
    fixture.objects.set_flaw(None);
    assert!(*runs.lock().unwrap() > 1000);
    assert!(finished(&fixture.sweep, CheckLevel::Thorough).await.into_iter().eq(1..=1000));
}

/// Jobs overlap at random, and collectors work from views that lack any objects, and finish late.
#[tokio::test]
async fn collecting_batches_that_overlap_loses_no_run_and_ends_with_one_copy_of_each() {
    for case in 0..30 {
        let (fixture, mut random) = (Fixture::current().await, fastrand::Rng::with_seed(case));
        let (sweep, mut doomed, mut before) = (&fixture.sweep, Vec::new(), Vec::new());
        for _ in 0..12 {
            match random.usize(..4) {
                0 => sweep.obsolete_leftovers().await.unwrap(),
                1 => doomed.extend(super::deleted_in_a_stale_view(&fixture, &mut random).await),
                _ => {
                    let first = random.u64(1..5);
                    fixture.attempt(&job(first..=first + random.u64(..3))).await;
                }
            }
            for key in doomed.extract_if(.., |_| random.bool()) {
                fixture.objects.delete(&key.into()).await.unwrap();
            }
            let now = finished(sweep, CheckLevel::Thorough).await;
            assert!(before.iter().all(|seed| now.contains(seed)), "case {case}");
            before = now;
        }
        let audit = tidy(sweep).await;
        assert_eq!((audit.runs, audit.problems), (before.len(), Vec::new()), "case {case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_misses_no_run_that_moves_to_another_batch_while_it_reads() {
    let fixture = Fixture::current().await;
    fixture.attempt(&job(1..=4)).await;
    fixture.attempt(&job(4..=5)).await;
    let delays =
        ThrottleConfig { wait_get_per_call: Duration::from_secs(10), ..Default::default() };
    let slow = StoreEndpoint::plain(Arc::new(ThrottledStore::new(fixture.objects.clone(), delays)));
    let store = Store::over("slow", vec![slow], Duration::ZERO);
    let reader = Sweep { store, ..fixture.sweep.clone() };
    let collect = async {
        // The reader has then listed both batches, and read neither.
        tokio::time::sleep(Duration::from_secs(15)).await;
        fixture.sweep.obsolete_leftovers().await.unwrap();
        fixture.sweep.collect().await.unwrap().objects
    };
    assert_eq!(
        tokio::join!(finished(&reader, CheckLevel::Quick), collect),
        (vec![1, 2, 3, 4, 5], 1)
    );
}

#[tokio::test]
async fn each_branch_of_a_seed_is_a_run_of_its_own() {
    let fixture = Fixture::current().await;
    let branch = |point: &str| RunName { seed: 7, branches: vec![point.parse().unwrap()] };
    let names = [7.into(), branch("1s:1"), branch("1s:2"), branch("2s:calm"), branch("3s:calm")];
    fixture.attempt(&job(names[..3].to_vec())).await;
    for name in &names[2..] {
        fixture.attempt(&job([name.clone()])).await;
    }
    let audit = tidy(&fixture.sweep).await;
    assert_eq!((audit.runs, audit.problems), (5, Vec::new()));
    for name in names {
        let history = fixture.sweep.history(&name).await.unwrap();
        let State::Finished(result) = history.state() else { panic!("{name}") };
        let wanted = (!name.branches.is_empty()).then(|| result.digest.to_string());
        let out = fixture.folder.path().join(name.to_string());
        assert_eq!(fixture.sweep.fetch(7, wanted.as_deref(), &out).await.unwrap(), result.digest);
    }
}

#[tokio::test]
async fn even_a_quick_look_reads_a_batch_that_was_modified_after_its_runs() {
    let fixture = Fixture::current().await;
    let (sweep, key) = (&fixture.sweep, fixture.attempt(&job(1..=4)).await.records.remove(0));
    let mut bytes = sweep.store.get(&key).await.unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    sweep.store.put(&key, bytes.into()).await.unwrap();
    let mut object = sweep.store.head(&key).await.unwrap().unwrap();
    object.modified_ms += 3_600_000;
    let listed = [(key.clone(), object)].into();
    let survey = sweep.read_objects([key].into(), &listed, CheckLevel::Quick).await.unwrap();
    let is_finished = |history: &crate::History| matches!(history.state(), State::Finished(_));
    assert!(survey.values().map(is_finished).eq([true, true, true, false]));
}
