//! Fleets that releases have left behind.
//!
//! Each sample has its plans, its keeper's and its two shelves' folders, its user's receipts, and what
//! `results --json` then printed. Of its inputs it has only the sweeps' definitions. Its keys were made for
//! this test, and are good only on loopback.

use std::fs::{self, File};
use std::path::PathBuf;

use serde_json::{Value, json};
use tidelock_ledger::Journal;
use tidelock_tests::fleet::{Fleet, Layout, LocalFleet, OWNER, Role};
use tidelock_tests::{Bench, eventually, root};

use crate::impostors::forge;
use crate::rig::*;

fn released_fleet() -> Fleet {
    fleet_of("0.1.0")
}

fn fleet_of(release: &str) -> Fleet {
    let bench = Bench::default();
    let sample =
        File::open(root().join(format!("tests/tests/keepers/fleet-{release}.tar.zst"))).unwrap();
    tar::Archive::new(zstd::Decoder::new(sample).unwrap()).unpack(bench.path("")).unwrap();
    fs::create_dir_all(bench.path(Bench::CACHE)).unwrap();
    fs::rename(bench.path("state"), bench.path(Bench::CACHE).join("state")).unwrap();
    // Its certificates fix the hosts, so tests keep apart by their ports.
    let prefix = LocalFleet::claim(|| format!(":{}", fastrand::u16(1000..3200))).unwrap();
    for path in bench.files(".tidelock-fleet/plans") {
        let plan = fs::read_to_string(&path).unwrap();
        let plan =
            plan.replace(":7400", &format!("{prefix}0")).replace(":7410", &format!("{prefix}5"));
        fs::write(path, plan).unwrap();
    }
    Fleet::plan_as(bench, &Layout::default())
}

#[track_caller]
fn start_and_expect_the_old_results(fleet: &mut Fleet) {
    fleet.local.servers().for_each(|server| fleet.start(server));
    let essence = |lines: &str| {
        let results = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        Vec::from_iter(
            results.map(|result| ["digest", "seed", "outcome"].map(|key| result[key].clone())),
        )
    };
    let old = essence(&fs::read_to_string(fleet.bench.path("results.json")).unwrap());
    assert_eq!(essence(&fleet.as_reader("results test --json").expect(0).stdout), old);
    fleet.as_reader("fetch test --seed 3 --out run").expect(0);
    assert_eq!(old[2][0], fleet.bench.digest("run"));
}

#[test]
fn a_released_fleet_keeps_its_results_and_takes_more() {
    let mut fleet = released_fleet();
    fs::remove_dir_all(fleet.bench.path(Bench::CACHE).join("state")).unwrap();
    start_and_expect_the_old_results(&mut fleet);
    fleet.commit(0..5);
    fleet.expect(&[A], 0..5);
}

#[test]
fn released_receipts_mend_their_own_fleet_and_reach_no_other() {
    let (mut fleet, strangers) = (released_fleet(), started(1));
    forge(&strangers, OWNER, "fleet", json!(fleet.plan_of(Role::Owner).fleet));
    let plan = strangers.bench.path(OWNER);
    fleet.bench.tidelock(&format!("results test --fleet {}", plan.display())).expect(2);
    assert_eq!(fs::read_dir(strangers.local.disk(A).join("inputs")).unwrap().count(), 0);

    fleet.wipe(A);
    start_and_expect_the_old_results(&mut fleet);
}

/// Drops the released receipts that are too small to hold a name. Returns their folder.
fn keep_receipts_with_text(fleet: &Fleet) -> PathBuf {
    let folder =
        format!("{}/state/tidelock/receipts/{}", Bench::CACHE, fleet.plan_of(Role::Owner).fleet);
    for path in fleet.bench.files(&format!("{folder}/receipts")) {
        let mut records = Journal::open(&path).unwrap().salvage().unwrap().records;
        records.retain(|record| record.len() > 95);
        fs::write(path, Journal::encode(&records)).unwrap();
    }
    fleet.bench.path(folder)
}

#[test]
fn a_receipt_with_text_is_shown_only_to_a_keeper_that_has_its_facts() {
    let mut whole = released_fleet();
    let earlier = keep_receipts_with_text(&whole);
    start_and_expect_the_old_results(&mut whole);
    assert_eq!(fs::read_dir(earlier.join("receipts")).unwrap().count(), 0);

    // An emptied keeper can't be told from a stranger's until it has seen a receipt.
    let mut emptied = released_fleet();
    let earlier = keep_receipts_with_text(&emptied);
    emptied.wipe(A);
    emptied.local.servers().for_each(|server| emptied.start(server));
    let advice = format!("copy all that is in {} into ", earlier.display());
    let said = emptied.as_reader("results test").expect(2).says(&advice).stderr;
    let own = said.split_once(&advice).unwrap().1.lines().next().unwrap();
    let mut copy = std::process::Command::new("cp");
    tidelock_tests::execute(copy.arg("-a").arg(earlier.join(".")).arg(own)).expect(0);
    emptied.as_reader("fetch test --seed 3 --out run").expect(0);
}

#[test]
fn a_released_fleets_plans_can_be_replaced_and_revoked() {
    let mut fleet = released_fleet();
    start_and_expect_the_old_results(&mut fleet);
    let (bench, plans) = (&fleet.bench, ".tidelock-fleet/plans");
    assert_eq!(bench.tidelock(&format!("fleet plan {plans}")).expect(0).stdout, "");
    bench.tidelock(&format!("fleet plan {plans} --users ann")).expect(0);
    bench.tidelock(&format!("fleet revoke {plans} owner")).expect(0);
    fleet.as_owner("results test").expect(2).says("revoked");
    bench.tidelock(&format!("results test --fleet {plans}/user-ann.json")).expect(0);
    fleet.as_reader("results test").expect(0);
}

#[test]
fn the_second_releases_stores_are_all_there_and_one_can_be_deleted() {
    let mut fleet = fleet_of("2d8b375");
    fleet.back_up(A, "released");
    start_and_expect_the_old_results(&mut fleet);
    let seeds = |lines: &str| {
        let lines = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        Vec::from_iter(lines.map(|line| ["seed", "state", "digests"].map(|key| line[key].clone())))
    };
    let expect_as_before = |fleet: &Fleet, store: &str| {
        let before = fs::read_to_string(fleet.bench.path(format!("{store}.json"))).unwrap();
        let now = fleet.as_reader(&format!("results {store} --json --all")).expect(0);
        assert!(!now.stderr.contains("gone back"), "{}", now.stderr);
        assert_eq!(seeds(&now.stdout), seeds(&before));
    };
    ["expired", "screened"].into_iter().for_each(|store| expect_as_before(&fleet, store));
    let listed = fleet.bench.tidelock(&format!("fleet stores {OWNER}")).expect(0).stdout;
    let names = listed.lines().skip(1).filter_map(|line| line.split(' ').next());
    assert_eq!(Vec::from_iter(names), ["expired", "screened", "test"]);

    fleet.bench.tidelock(&format!("fleet delete {OWNER} screened")).expect(0);
    eventually("the journal shrinks", || fleet.count(A, "compacted the journal") > 0);
    start_and_expect_the_old_results_again(&mut fleet);
    expect_as_before(&fleet, "expired");

    // The receipts of the release have all the facts of the deleted store.
    fleet.restore(A, "released");
    start_and_expect_the_old_results_again(&mut fleet);
    fleet.as_reader("results screened").expect(2).says("has been deleted");
}

#[track_caller]
fn start_and_expect_the_old_results_again(fleet: &mut Fleet) {
    fs::remove_dir_all(fleet.bench.path("run")).unwrap();
    start_and_expect_the_old_results(fleet);
}
