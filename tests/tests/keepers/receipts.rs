//! Every keeper goes back at once, and only clients know better.

use std::fs;
use std::time::Duration;

use tidelock_fleet::Client;
use tidelock_ledger::{Body, Cursor, Event, Fact, Journal, Ledger, Topic};
use tidelock_tests::eventually;
use tidelock_tests::fleet::{Fleet, Node, Process, Role};
use tidelock_tests::sweeps::by_seed;

use crate::rig::*;

fn with_receipts(fleet: &Fleet, role: Role, folder: &str) -> Client {
    fleet.client(role).with_receipts_in(fleet.bench.path(folder))
}

fn backed_up_at(seeds: u64) -> Fleet {
    let mut fleet = started(3);
    fleet.commit(0..seeds);
    fleet.expect(&[A, B, C], 0..seeds);
    [A, B, C].into_iter().for_each(|keeper| fleet.back_up(keeper, "old"));
    fleet
}

fn go_back(fleet: &mut Fleet) {
    [A, B, C].into_iter().for_each(|keeper| fleet.restore(keeper, "old"));
    fleet.restart(&[A, B, C]);
}

fn receipt_bytes(fleet: &Fleet, folder: &str) -> u64 {
    fleet
        .bench
        .files(&format!("{folder}/receipts"))
        .iter()
        .map(|file| file.metadata().unwrap().len())
        .sum()
}

#[test]
fn a_writer_that_is_still_running_names_and_mends_a_rollback() {
    let mut fleet = backed_up_at(5);
    let writer = fleet.client(Role::Worker);
    commit(&writer, 5..50).unwrap();
    go_back(&mut fleet);
    fleet.expect(&[A], 0..5);
    // The ledger grows past where it was, so its length proves nothing.
    fleet.commit(50..200);
    // Any call will do, even one that no duty takes.
    block_on(writer.call::<_, ()>("/nothing", &(), Duration::from_secs(60))).unwrap_err();
    assert_eq!(writer.restored_facts(), 45);
    fleet.expect(&[A, B, C], 0..200);
    assert!([A, B, C].iter().any(|&keeper| fleet.count(keeper, "had gone back") > 0));
}

#[test]
fn a_later_process_of_a_reader_does_so_too_and_keeps_each_fact_once() {
    let mut fleet = backed_up_at(5);
    fleet.commit(5..50_000);
    read(&with_receipts(&fleet, Role::Reader, "kept")).unwrap();
    let bytes = receipt_bytes(&fleet, "kept");
    fleet.restart(&[A, B, C]);
    let again = with_receipts(&fleet, Role::Reader, "kept");
    read(&again).unwrap();
    assert_eq!((receipt_bytes(&fleet, "kept"), again.restored_facts()), (bytes, 0));

    go_back(&mut fleet);
    let reader = with_receipts(&fleet, Role::Reader, "kept");
    assert_eq!((read(&reader).unwrap().len(), reader.restored_facts()), (50_000, 49_995));
    fleet.expect(&[A, B, C], 0..50_000);
}

#[test]
fn a_rollback_is_named_once_though_the_keeper_dies_as_it_restores_the_facts() {
    let mut fleet = started(1);
    fleet.commit(0..5);
    fleet.back_up(A, "old");
    let writer = fleet.client(Role::Worker);
    commit(&writer, 5..50).unwrap();
    fleet.restore(A, "old");
    fleet.restart(&[A]);
    fleet.expect(&[A], 0..5);

    // The facts are in its journal by then, so the next offer finds none lacking.
    let keeper = fleet.process(A).child.id();
    let _strace = Process::start("strace", None, |command| {
        command.args(["-fqq", "-o/dev/null", "--inject=fsync,fdatasync:signal=KILL"]);
        command.arg("-P").arg(fleet.journal(A)).arg(format!("-p{keeper}"))
    });
    eventually("all its threads are traced", || {
        let is_traced = |status: String| !status.contains("TracerPid:\t0\n");
        let threads = glob::glob(&format!("/proc/{keeper}/task/*/status")).unwrap().flatten();
        threads.flat_map(fs::read_to_string).all(is_traced)
    });
    let patient = writer.clone().with_patience(Duration::from_mins(10));
    let reading = std::thread::spawn(move || read(&patient).unwrap().len());
    eventually("the keeper dies", || fleet.process(A).check().is_err());
    fleet.restart(&[A]);
    assert_eq!((reading.join().unwrap(), writer.restored_facts()), (50, 45));
    assert!(fleet.count(A, "gone back") > 0);
}

#[test]
fn a_reader_brings_back_a_fact_that_is_kept_as_an_input() {
    let mut fleet = backed_up_at(1);
    let large = fact_with(1, Event::SetAside("x".repeat(1 << 20)));
    block_on(ledger(&fleet.client(Role::Worker)).commit(vec![large])).unwrap();
    read(&with_receipts(&fleet, Role::Reader, "kept")).unwrap();
    go_back(&mut fleet);
    read(&with_receipts(&fleet, Role::Reader, "kept")).unwrap();
    fleet.expect(&[A, B, C], 0..2);
}

#[test]
fn a_receipt_that_was_altered_or_is_of_another_fleet_plants_nothing() {
    let (mut fleet, other) = (backed_up_at(1), started(1));
    let writer = with_receipts(&fleet, Role::Worker, "kept");
    [1..2, 2..3].into_iter().for_each(|seeds| commit(&writer, seeds).unwrap());
    commit(&other.client(Role::Worker).with_receipts_in(fleet.bench.path("foreign")), 7..8)
        .unwrap();

    let file = fleet.bench.files("kept/receipts").remove(0);
    let records = Journal::open(&file).unwrap().read(0, 1 << 20).unwrap().records;
    let (honest, planted) = (fact(2).encode(), fact(9).encode());
    let mut altered = records[1].to_vec();
    let at = altered.windows(honest.len()).position(|window| window == honest).unwrap();
    altered[at..at + honest.len()].copy_from_slice(&planted);
    fs::remove_file(&file).unwrap();
    Journal::open(&file).unwrap().append(&[&altered[..], &records[0], b"rubbish"]).unwrap();
    fs::rename(&fleet.bench.files("foreign/receipts")[0], file.with_file_name("foreign")).unwrap();

    go_back(&mut fleet);
    let reader = with_receipts(&fleet, Role::Reader, "kept");
    assert_eq!((read(&reader).unwrap(), reader.restored_facts()), ([0, 1].into(), 1));
}

fn add_layer(fleet: &Fleet, listing: &str) {
    let layer = Fact::of_sweep(sweep(), Body::Inputs { runs: Vec::new(), listing: listing.into() });
    block_on(ledger(&fleet.client(Role::Owner)).commit(vec![layer])).unwrap();
}

fn count_layers(client: &Client) -> usize {
    block_on(client.read(Topic::Inputs(sweep()), Cursor::default(), Duration::ZERO))
        .unwrap()
        .facts
        .len()
}

/// The folder `kept` has receipts for a layer, seed 1, a second layer and seed 2. The ledger has lost them.
fn gone_back_behind_two_layers() -> Fleet {
    let mut fleet = backed_up_at(1);
    let worker = with_receipts(&fleet, Role::Worker, "kept");
    for (seed, layer) in [(1, "first layer"), (2, "second layer")] {
        add_layer(&fleet, layer);
        commit(&worker, seed..seed + 1).unwrap();
        block_on(ledger(&worker).follow(Topic::Inputs(sweep())).catch_up(drop)).unwrap();
    }
    go_back(&mut fleet);
    fleet
}

#[test]
fn a_run_is_not_restored_if_the_receipt_for_one_of_its_layers_is_damaged() {
    let fleet = gone_back_behind_two_layers();
    let file = fleet.bench.files("kept/receipts").remove(0);
    let mut bytes = fs::read(&file).unwrap();
    let at = bytes.windows(12).position(|window| window == b"second layer").unwrap();
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
    let reader = with_receipts(&fleet, Role::Reader, "kept");
    assert_eq!((read(&reader).unwrap(), count_layers(&reader)), ([0, 1].into(), 1));
}

#[test]
fn runs_are_restored_though_their_layers_return_in_another_order() {
    let fleet = gone_back_behind_two_layers();
    ["third layer", "second layer"].into_iter().for_each(|layer| add_layer(&fleet, layer));
    let reader = with_receipts(&fleet, Role::Reader, "kept");
    assert_eq!((read(&reader).unwrap(), count_layers(&reader)), ([0, 1, 2].into(), 3));
}

#[test]
fn a_rollback_between_a_readers_two_calls_restores_no_run_without_its_layer() {
    let mut fleet = backed_up_at(0);
    add_layer(&fleet, "a layer");
    let reader = fleet.client(Role::Reader);
    let mut reading = reader.read(Topic::Runs(sweep()), Cursor::default(), Duration::from_secs(60));
    block_on(async {
        tokio::time::timeout(Duration::from_secs(1), &mut reading).await.unwrap_err();
        // The reader isn't polled meanwhile, so its answer lies unread.
        ledger(&fleet.client(Role::Worker)).commit(vec![fact(0)]).await.unwrap();
    });
    (0..10).for_each(|_| fleet.expect(&[A, B, C], 0..1));
    go_back(&mut fleet);
    block_on(reading).unwrap();
    assert_eq!((read(&reader).unwrap().len(), count_layers(&reader)), (0, 0));
}

#[test]
fn receipts_are_kept_again_after_a_part_of_their_folder_was_deleted() {
    let fleet = started(1);
    commit(&with_receipts(&fleet, Role::Worker, "kept"), 0..3).unwrap();
    fs::remove_dir_all(fleet.bench.path("kept/receipts")).unwrap();
    commit(&with_receipts(&fleet, Role::Worker, "kept"), 3..6).unwrap();
    assert!(receipt_bytes(&fleet, "kept") > 0);
}

#[test]
fn also_by_a_client_that_runs_on_while_another_makes_the_folder_again() {
    let fleet = started(1);
    let running = with_receipts(&fleet, Role::Worker, "kept");
    commit(&running, 0..3).unwrap();
    fs::remove_dir_all(fleet.bench.path("kept")).unwrap();
    commit(&with_receipts(&fleet, Role::Worker, "kept"), 3..6).unwrap();
    let before = receipt_bytes(&fleet, "kept");
    commit(&running, 6..9).unwrap();
    assert!(receipt_bytes(&fleet, "kept") > before);
}

#[test]
fn a_client_that_can_keep_no_receipts_still_works() {
    let fleet = started(1);
    fleet.bench.write("file", "");
    let client = with_receipts(&fleet, Role::Worker, "file/below");
    commit(&client, 0..3).unwrap();
    assert_eq!(read(&client).unwrap().len(), 3);
}

#[test]
fn after_a_rollback_of_keepers_and_shelves_verify_names_it_and_fails_until_the_runs_are_made_again()
{
    let mut fleet = planned(3).started();
    fleet.bench.write("tiny.yaml", tidelock_tests::alone("od", "-N8 /dev/urandom"));
    let servers: Vec<_> = fleet.local.servers().collect();
    fleet.start_with(Node::Worker(0), |command| command.arg("--jobs=2"));
    fleet.as_owner("sweep tiny.yaml --seeds 1..5 --store s").expect(0);
    servers.iter().for_each(|&server| fleet.back_up(server, "old"));
    fleet.as_owner("sweep tiny.yaml --seeds 1..50 --store s").expect(0);
    let digests = |fleet: &Fleet| -> Vec<_> {
        let results = by_seed(&fleet.as_reader("results s --json").expect(0));
        results.values().map(|result| result["digest"].as_str().unwrap().to_owned()).collect()
    };
    let before = digests(&fleet);

    fleet.kill(Node::Worker(0));
    servers.iter().for_each(|&server| fleet.restore(server, "old"));
    servers.iter().for_each(|&server| fleet.start(server));
    let verify = fleet.as_reader("verify s").says("ledger had gone back");
    assert_ne!(verify.code, Some(0), "{verify:?}");

    fleet.start_with(Node::Worker(0), |command| command.arg("--jobs=2"));
    tidelock_tests::eventually("it is mended", || fleet.as_reader("verify s").code == Some(0));
    assert_eq!((before.len(), digests(&fleet)), (50, before));
}

#[test]
fn a_large_fact_that_all_keepers_lack_comes_back_from_receipts() {
    let fleet = started(1);
    let large = fact_with(7, Event::SetAside("x".repeat(200_000)));
    let writer = ledger(&with_receipts(&fleet, Role::Worker, "kept"));
    block_on(writer.commit(vec![large.clone()])).unwrap();
    let mut files = fleet.bench.files("");
    files.retain(|file| {
        file.ends_with(large.id().to_string()) && !file.starts_with(fleet.bench.path("kept"))
    });
    files.into_iter().for_each(|file| fs::remove_file(file).unwrap());
    assert!(read(&fleet.client(Role::Reader)).unwrap_err().is_damage());
    assert_eq!(read(&with_receipts(&fleet, Role::Reader, "kept")).unwrap(), [7].into());
    fleet.expect(&[A], 7..8);
}
