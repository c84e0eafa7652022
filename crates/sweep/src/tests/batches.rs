//! Many runs in one blob, their loss, and their collection.

use std::sync::{Arc, Mutex};

use tidelock_ledger::{Body, Fact, Ledger, MemoryLedger, Reason, Standing, Topic};

use super::{Fake, Fixture, POLICY, job, steady};
use crate::runner::Done;
use crate::simulator::Ending;
use crate::*;

#[tokio::test]
async fn short_seeds_share_blobs_and_reruns_go_on_throughout() {
    let (fixture, spec) = (Fixture::current().await, Arc::new(Mutex::new(Vec::new())));
    let noted = spec.clone();
    let noting = Fake(move |seed| (noted.lock().unwrap().push(seed), steady(seed)).1);
    let survey = fixture.complete("1..3000", Policy { rerun_percent: 1.0, ..POLICY }, noting).await;
    assert!(fixture.blobs().await.len() < 1000);
    assert!(fixture.finished().await.into_iter().eq(1..=3000));
    assert!((28..=32).contains(&survey.values().filter(|history| history.was_rerun()).count()));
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
    assert_eq!(fixture.finished().await, [1, 2, 4, 5]);
}

#[tokio::test]
async fn damage_anywhere_in_a_blob_is_found_costs_only_reruns_and_is_collected() {
    for case in 0..24 {
        let fixture = Fixture::current().await;
        let (sweep, path) = (&fixture.sweep, fixture.attempt(&job(1..=4)).await);
        let mut bytes = std::fs::read(&path).unwrap();
        let place = bytes.len() * (case / 2) / 12;
        if case % 2 == 0 {
            bytes[place] ^= 1
        } else {
            bytes.truncate(place)
        }
        std::fs::write(&path, bytes).unwrap();

        assert!(
            !sweep.audit(tidelock_runner::version(), &|_, _| {}).await.unwrap().problems.is_empty()
        );
        assert!(
            sweep.watch().await.unwrap().survey().values().map(|run| run.is_lost()).eq([true; 4])
        );
        for seed in 1..=4 {
            let out = fixture.folder.path().join(seed.to_string());
            match sweep.fetch(seed, None, &out).await {
                Ok(_) => assert!(tidelock_trace::verify(&out).unwrap().problems.is_empty()),
                Err(error) => assert!(error.is_damage() && !out.exists()),
            }
        }
        fixture.complete("1..4", POLICY, Fake(steady)).await;
        assert_eq!(fixture.tidy().await, (4, Vec::new()), "case {case}");
        assert!(!path.exists());
    }
}

#[tokio::test]
async fn a_damaged_blob_of_a_hunt_is_kept_and_named_until_all_its_runs_are_made_again() {
    let fixture = Fixture::current().await;
    let path = fixture.attempt(&job(1..=4)).await;
    std::fs::write(&path, "rotten").unwrap();
    fixture.complete("1,4", POLICY, Fake(steady)).await;
    let (_, problems) = fixture.tidy().await;
    assert!(problems.iter().map(|problem| &problem[..14]).eq(["seed 2 is lost", "seed 3 is lost"]));
    assert!(path.exists());
    fixture.attempt(&job(2..=3)).await;
    assert_eq!(fixture.tidy().await, (4, Vec::new()));
}

#[tokio::test]
async fn of_two_duplicates_the_rotten_one_is_collected_whichever_it_is() {
    for rotten in 0..2 {
        let fixture = Fixture::current().await;
        let mut paths = [fixture.attempt(&job(1..=4)).await, fixture.attempt(&job(1..=4)).await];
        paths.sort();
        let mut bytes = std::fs::read(&paths[rotten]).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(&paths[rotten], bytes).unwrap();
        fixture.tidy().await;
        assert_eq!(fixture.tidy().await, (4, Vec::new()));
        assert!(!paths[rotten].exists() && paths[1 - rotten].exists());
    }
}

#[tokio::test]
async fn a_duplicate_whose_beginning_is_gone_makes_no_other_spare() {
    for bare in 0..2 {
        let fixture = Fixture::current().await;
        fixture.attempt(&job(1..=4)).await;
        fixture.attempt(&job(1..=4)).await;
        let blob = fixture.sweep.watch().await.unwrap().holdings().blobs().nth(bare).unwrap().0;
        let beginning = tidelock_ledger::Hash::of(b"gone");
        fixture.sweep.commit(vec![Body::Continues { blob, beginning }]).await.unwrap();
        assert_eq!(fixture.tidy().await, (4, Vec::new()));
    }
}

#[tokio::test]
async fn a_lost_run_comes_back_by_its_digest_and_by_no_other() {
    let fixture = Fixture::current().await;
    std::fs::remove_file(fixture.attempt(&job(1..=2)).await).unwrap();
    let lost = fixture.sweep.watch().await.unwrap().history(&1.into());
    let State::Lost(first) = lost.state() else { panic!("{lost:?}") };
    let changed = Fake(|seed| steady(if seed == 2 { 9 } else { seed }));
    let survey = fixture.complete("1..2", Policy { keeps_passing: false, ..POLICY }, changed).await;
    assert!(
        matches!(survey.history(&1.into()).state(), State::Finished(result) if result == first)
    );
    assert!(matches!(survey.history(&2.into()).state(), State::Diverged(_)));
}

#[tokio::test]
async fn a_copy_that_is_back_counts_again() {
    let fixture = Fixture::current().await;
    let (path, away) = (fixture.attempt(&job(1..=2)).await, fixture.folder.path().join("away"));
    std::fs::rename(&path, &away).unwrap();
    assert_eq!(fixture.tidy().await.1.len(), 2);
    std::fs::rename(&away, &path).unwrap();
    assert_eq!(fixture.tidy().await, (2, Vec::new()));
    assert_eq!(fixture.finished().await, [1, 2]);
}

/// Jobs overlap at random. Collectors work from ledgers that lack any facts, and give their orders late.
#[tokio::test]
async fn collecting_blobs_that_overlap_loses_no_run() {
    let mut deletions = 0;
    for case in 0..30 {
        let (fixture, mut random) = (Fixture::current().await, fastrand::Rng::with_seed(case));
        let (sweep, mut orders, mut before) = (&fixture.sweep, Vec::new(), Vec::new());
        for _ in 0..12 {
            if random.usize(..3) == 0 {
                let (stale, mut facts) = (Arc::new(MemoryLedger::default()), Vec::new());
                let mut follower = sweep.store.ledger.follow(Topic::Runs(sweep.id));
                follower
                    .catch_up(|fact| facts.extend((random.usize(..8) > 0).then_some(fact)))
                    .await
                    .unwrap();
                stale.append(&facts).await.unwrap();
                let stale = Sweep { store: sweep.store.with_ledger(stale), ..sweep.clone() };
                let spare = stale.spare_copies(&stale.watch().await.unwrap()).await.unwrap();
                orders.extend(
                    spare.iter().map(|copy| Body::Delete { copy: copy.id, reason: Reason::Spare }),
                );
            } else {
                let first = random.u64(1..4);
                fixture.attempt(&job(first..=first + random.u64(..3))).await;
            }
            sweep.commit(orders.extract_if(.., |_| random.bool()).collect()).await.unwrap();
            for order in sweep.watch().await.unwrap().holdings().deletion_orders() {
                sweep.store.shelves.delete(&order).await.unwrap();
            }
            let now = fixture.finished().await;
            assert!(before.iter().all(|seed| now.contains(seed)), "case {case}");
            before = now;
        }
        let watch = sweep.watch().await.unwrap();
        let holdings = watch.holdings();
        deletions +=
            holdings.copies().filter(|copy| holdings.standing(copy.id) != Standing::Sound).count();
        assert_eq!(fixture.tidy().await.1, Vec::<String>::new(), "case {case}");
        assert_eq!(fixture.finished().await, before);
    }
    assert!(deletions > 20, "{deletions}");
}

#[tokio::test]
async fn a_copy_that_is_collected_during_an_audit_is_no_damage() {
    let fixture = Fixture::current().await;
    for seed in (1..=8).chain(1..=8) {
        fixture.attempt(&job([seed])).await;
    }
    let collect = |done, _| {
        let runtime = || tokio::runtime::Runtime::new().unwrap();
        let collect =
            || assert_eq!(runtime().block_on(fixture.sweep.collect()).unwrap().objects, 8);
        std::thread::scope(|scope| _ = (done == 1).then(|| scope.spawn(collect)));
    };
    assert_eq!(
        fixture.sweep.audit(tidelock_runner::version(), &collect).await.unwrap().problems,
        Vec::<String>::new()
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
    assert_eq!(fixture.tidy().await, (5, Vec::new()));
    for name in names {
        let history = fixture.sweep.history(&name).await.unwrap();
        let State::Finished(result) = history.state() else { panic!("{name}") };
        let wanted = (!name.branches.is_empty()).then(|| result.digest.to_string());
        let out = fixture.folder.path().join(name.to_string());
        assert_eq!(fixture.sweep.fetch(7, wanted.as_deref(), &out).await.unwrap(), result.digest);
    }
}

#[tokio::test]
async fn a_beginning_stays_on_three_machines_that_are_not_retired() {
    let fixture = Fixture::current().await;
    let (sweep, file) = (&fixture.sweep, tempfile::tempfile().unwrap());
    let head = [Fact::of_sweep(sweep.id, sweep.naming())];
    let blob::Opened { content, blob, .. } = blob::write(file, &head, &[]).unwrap();
    let (hosts, mut copies) = (["old", "a", "a", "b", "c", "d"], Vec::new());
    for _ in hosts {
        copies.extend(sweep.store.shelves.store(content.clone(), true).await.unwrap());
    }
    copies.sort_by_key(|copy| copy.id);
    let mut facts = vec![Body::Blob(blob), Body::ShelfRetired { name: "s0".into() }];
    for (number, (copy, host)) in copies.into_iter().zip(hosts).enumerate() {
        let (name, address) = (format!("s{number}"), format!("{host}:{number}"));
        facts.push(Body::Copy(tidelock_ledger::BlobCopy { shelf: name.clone(), ..copy }));
        facts.push(Body::ShelfJoined { name, address });
    }
    let fact = |body| match body {
        Body::Blob(_) | Body::Copy(_) => Fact::of_sweep(sweep.id, body),
        _ => Fact::of_fleet(body),
    };
    sweep.store.ledger.commit(facts.into_iter().map(fact).collect()).await.unwrap();
    let spare = sweep.spare_copies(&sweep.watch().await.unwrap()).await.unwrap();
    assert_eq!(Vec::from_iter(spare.iter().map(|copy| &copy.shelf)), ["s2", "s5"]);
}
