//! `fleet stores`, `fleet delete` and `fleet retention`, and what many old stores cost a new machine.

use std::fs;
use std::time::Duration;

use tidelock_ledger::{Body, Fact, Hash, Topic};
use tidelock_tests::aged_fleet::add_stores;
use tidelock_tests::fleet::{Fleet, Node, OWNER, READER, WORKER};
use tidelock_tests::sweeps::by_seed;
use tidelock_tests::{Bench, eventually, execute};

use crate::user::{User, block_on};
use crate::{bench, fleet_command, inputs, journal_bytes, names, shelved, stores};

fn with_worker(bench: Bench) -> Fleet {
    let mut fleet = Fleet::plan(bench, 1, 2).started();
    fleet.start_with(Node::Worker(0), |command| command.arg("--jobs=2"));
    fleet
}

fn sweep(fleet: &Fleet, store: &str, rest: &str) {
    fleet.as_owner(&format!("sweep scenario/s.yaml --store {store} --seeds {rest}")).expect(0);
}

#[test]
fn a_deleted_store_frees_its_name_its_traces_its_facts_and_the_inputs_that_no_other_needs() {
    let fleet = with_worker(bench());
    sweep(&fleet, "kept", "1..2");
    let (kept_inputs, kept_blobs) = (inputs(&fleet, 0), shelved(&fleet));
    let (scenario, before) = (fleet.bench.path("scenario/s.yaml"), journal_bytes(&fleet, 0));
    fs::write(&scenario, fs::read_to_string(&scenario).unwrap().replace("/usr/bin/od", "./od"))
        .unwrap();
    fs::copy("/usr/bin/od", fleet.bench.path("scenario/od")).unwrap();
    let build = [fs::read("/usr/bin/od").unwrap(), b"another build".into()].concat();
    fs::write(fleet.bench.path("scenario/od"), &build).unwrap();
    sweep(&fleet, "ci/7", "1..40 --user bob");
    let (results, full) =
        (by_seed(&fleet.as_reader("results ci/7 --json")), journal_bytes(&fleet, 0));
    assert!(inputs(&fleet, 0).contains(&Hash::of(&build)));
    eventually("both are listed with their results", || {
        let listed = stores(&fleet);
        listed[0]["results"].as_u64() >= Some(40) && listed[1]["bytes"].as_u64() > Some(0)
    });
    let table = fleet_command(&fleet, "stores", "").expect(0).stdout;
    assert!(table.lines().nth(1).unwrap().starts_with("ci/7 ") && table.contains("bob"), "{table}");

    for plan in [READER, WORKER] {
        fleet.bench.tidelock(&format!("fleet delete {plan} ci/7")).expect(2);
    }
    fleet_command(&fleet, "delete", "ci/8").expect(2).says("no store ci/8");
    fleet_command(&fleet, "delete", "ci/7").expect(0).says("ci/7 is deleted");
    fleet_command(&fleet, "delete", "ci/7").expect(0).says("already");
    fleet.as_reader("results ci/7").expect(2).says("has been deleted");
    assert_eq!(names(&fleet), ["kept"]);
    eventually("its room is free", || {
        (inputs(&fleet, 0), shelved(&fleet)) == (kept_inputs.clone(), kept_blobs.clone())
            && journal_bytes(&fleet, 0) < before + (full - before) / 2
    });
    fleet.as_reader("verify kept").expect(0);

    sweep(&fleet, "ci/7", "2..3");
    let again = by_seed(&fleet.as_reader("results ci/7 --json").expect(0));
    assert!(again.keys().eq(&[2, 3]) && again[&2]["digest"] == results[&2]["digest"]);
    fleet.as_reader("verify ci/7").expect(0);
    fleet.wait_until_whole();
}

#[test]
fn a_store_with_a_standing_order_is_listed_so_and_deleted_only_with_cancel() {
    let fleet = with_worker(bench());
    let words = format!("sweep scenario/s.yaml --store job --seeds 1..900000 --fleet {OWNER}");
    let mut command = fleet.bench.command(words.split(' '));
    let submitter = std::thread::spawn(move || execute(&mut command));
    eventually("workers are at it", || {
        let is_busy = |job: &serde_json::Value| {
            job["standing_orders"] == 1 && job["results"].as_u64() > Some(1)
        };
        stores(&fleet).first().is_some_and(is_busy)
    });
    fleet_command(&fleet, "stores", "").expect(0).says("an order stands");
    fleet_command(&fleet, "delete", "job").expect(2).says("--cancel");
    fleet_command(&fleet, "delete", "job --cancel").expect(0);
    submitter.join().unwrap().expect(2).says("has been deleted");

    sweep(&fleet, "next", "1..3");
    let status = fleet_command(&fleet, "status", "--json").stdout;
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    let shares = status["work"]["shares"].as_array().unwrap();
    assert!(shares.iter().all(|share| share["queued_runs"] == 0), "{status}");
}

#[test]
fn a_store_is_held_while_its_submitter_makes_the_first_run() {
    let fleet = Fleet::plan(bench(), 1, 2).started();
    let [began, gate] = [".tidelock-began", ".tidelock-gate"].map(|name| fleet.bench.path(name));
    let wait =
        format!("touch {}; until [ -e {} ]; do sleep 0.1; done", began.display(), gate.display());
    let scenario = fs::read_to_string(fleet.bench.path("scenario/s.yaml")).unwrap();
    let checks = format!("\nchecks: [{{ run: [sh, -c, '{wait}'], timeout: 20 min }}]\n");
    fleet.bench.write("scenario/s.yaml", scenario + &checks);
    let words = format!("sweep scenario/s.yaml --store job --seeds 1 --fleet {OWNER}");
    let mut command = fleet.bench.command(words.split(' '));
    let submitter = std::thread::spawn(move || execute(&mut command));
    eventually("the first run is being checked", || began.exists() || submitter.is_finished());
    let refusal = fleet_command(&fleet, "delete", "job");

    // The keepers withdraw the hold so if the submitter is paused.
    let (ledger, mut orders) = (User::new(&fleet).ledger, Vec::new());
    let id = block_on(ledger.catalog_of_name("job")).unwrap().named("job")[0].0;
    block_on(ledger.follow(Topic::Entry(id)).catch_up(|fact| {
        if let Body::Order(order) = fact.body {
            orders.push(order.id);
        }
    }))
    .unwrap();
    assert!(!orders.is_empty());
    block_on(ledger.commit(vec![Fact::of_sweep(id, Body::Withdrawn { orders })])).unwrap();
    eventually("it is held again", || stores(&fleet)[0]["standing_orders"] == 1);
    fs::write(gate, "").unwrap();
    refusal.expect(2).says("--cancel");
    submitter.join().unwrap().expect(0);
    fleet_command(&fleet, "delete", "job").expect(0);
}

#[test]
fn a_detached_sweep_that_is_finished_needs_no_cancel() {
    let fleet = with_worker(bench());
    sweep(&fleet, "job", "1..4 --detach");
    eventually("its order is withdrawn", || stores(&fleet)[0]["standing_orders"] == 0);
    assert_eq!(by_seed(&fleet.as_reader("results job --json").expect(0)).len(), 4);
    fleet_command(&fleet, "delete", "job").expect(0);
}

#[test]
fn the_retention_deletes_only_stores_that_are_old_idle_and_not_excepted() {
    let fleet = Fleet::plan(bench(), 1, 2).started();
    let user = User::new(&fleet);
    let [_, release] = ["ci-1", "release-1"].map(|name| user.start(name, &[name]));
    sweep(&fleet, "ordered", "1..3 --detach");
    fleet_command(&fleet, "retention", "").expect(0).says("no store is deleted");
    fleet_command(&fleet, "retention", "--delete-after 1h --keep [").expect(2).says("no pattern");
    fleet.bench.tidelock(&format!("fleet retention {READER} --delete-after 0s")).expect(2);

    fleet_command(&fleet, "retention", "--delete-after 90d").expect(0).says("for 90d");
    eventually("the audit has read all", || stores(&fleet).iter().all(|it| it["results"].is_u64()));
    let (listed, days_90) = (stores(&fleet), Duration::from_hours(90 * 24).as_millis() as u64);
    let idle_since_ms = listed[0]["deleted_from_ms"].as_u64().unwrap() - days_90;
    let last_order_ms = listed[0]["last_order_ms"].as_u64().unwrap();
    assert!((last_order_ms..=tidelock_store::unix_time_ms()).contains(&idle_since_ms));
    assert!(listed.len() == 3 && listed[1]["deleted_from_ms"].is_null());

    fleet_command(&fleet, "retention", "--delete-after 1ms --keep release-*").expect(0);
    eventually("the old store is cleared away", || !inputs(&fleet, 0).contains(&Hash::of(b"ci-1")));
    assert_eq!(names(&fleet), ["ordered", "release-1"]);
    fleet_command(&fleet, "retention", "--off").expect(0).says("no store is deleted");
    assert!(
        stores(&fleet).iter().all(|store| store["deleted_from_ms"].is_null())
            && user.finds(&release)
    );
}

#[test]
fn a_fetch_is_told_nothing_of_the_other_seeds() {
    let mut fleet = with_worker(bench());
    sweep(&fleet, "pattern", "1 --rerun-percent 0");
    [Node::Worker(0), Node::Keeper(0)].into_iter().for_each(|node| fleet.kill(node));
    add_stores(&fleet.local, "pattern", &[3000]);
    fleet.start(Node::Keeper(0));
    fleet.start(Node::Worker(0));
    sweep(&fleet, "old-0", "3001..3003");
    let state = fleet.bench.path(Bench::CACHE).join("state");
    std::fs::remove_dir_all(&state).unwrap();
    fleet.as_reader("fetch old-0 --seed 3002 --out run").expect(0);
    fleet.as_reader("fetch old-0 --seed 4000 --out none").expect(2).says("no such run");
    let receipts = fleet.bench.files(&state.to_string_lossy());
    let bytes: u64 = receipts.iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(bytes < 50_000, "{bytes} bytes in {receipts:?}");
}

#[test]
fn a_new_machine_is_told_nothing_of_the_other_stores() {
    let mut fleet = with_worker(bench());
    sweep(&fleet, "pattern", "1 --rerun-percent 0");
    [Node::Worker(0), Node::Keeper(0)].into_iter().for_each(|node| fleet.kill(node));
    add_stores(&fleet.local, "pattern", &[2; 500]);
    fleet.start(Node::Keeper(0));
    fleet.wait_until_whole();
    assert_eq!(stores(&fleet).len(), 501);

    fleet.start(Node::Worker(1));
    sweep(&fleet, "new", "1..3");
    assert_eq!(by_seed(&fleet.as_reader("results old-77 --json").expect(0)).len(), 2);
    let worker = fleet.local.disk(Node::Worker(1)).with_extension("state");
    for state in [worker, fleet.bench.path(Bench::CACHE).join("state")] {
        let receipts = fleet.bench.files(&state.to_string_lossy());
        let bytes: u64 = receipts.iter().map(|file| file.metadata().unwrap().len()).sum();
        assert!(
            (1..50).contains(&receipts.len()) && bytes < 100_000,
            "{bytes} bytes in {receipts:?}"
        );
    }
}
