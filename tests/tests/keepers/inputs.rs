//! Inputs that rot, vanish or don't fit, and what the status and the audit say of them.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate, statvfs};
use tidelock_fleet::keeper::Standing;
use tidelock_ledger::{Content, Hash};
use tidelock_tests::fleet::{Fleet, Node, OWNER, Role};
use tidelock_tests::loop_disk::LoopDisk;
use tidelock_tests::{alone, eventually};

use crate::access::curl;
use crate::rig::*;

const TABLE: &str = "what a guest reads";

fn path_of(fleet: &Fleet, keeper: Node, input: Hash) -> PathBuf {
    fleet.local.disk(keeper).join(format!("inputs/{input}"))
}

/// The submitter makes the one run itself.
fn with_a_sweep(fleet: Fleet) -> Fleet {
    let fleet = fleet.started();
    fleet.bench.write("scenario/table", TABLE);
    fleet.bench.write("scenario/s.yaml", alone("cksum", "/scenario/table"));
    fleet.as_owner("sweep scenario/s.yaml --seeds 1 --rerun-percent 0 --store test").expect(0);
    fleet.wait_until_whole();
    fleet
}

/// The one sweep's definition, and its build.
fn definition_and_build(fleet: &Fleet) -> (Hash, Hash) {
    let catalog = block_on(ledger(&fleet.client(Role::Reader)).catalog()).unwrap();
    let sweep = catalog.sweeps().pop_first().unwrap();
    (sweep, catalog.orders_of(sweep).find_map(|order| order.build).unwrap())
}

fn leave_free(fleet: &Fleet, keeper: Node, bytes: u64) {
    let ballast = File::create(fleet.local.disk(keeper).join("ballast")).unwrap();
    let disk = statvfs(fleet.local.disk(keeper)).unwrap();
    fallocate(ballast, FallocateFlags::empty(), 0, disk.f_bavail * disk.f_frsize - bytes).unwrap();
}

#[track_caller]
fn is_not_whole_since(fleet: &Fleet, reason: &str) {
    eventually(reason, || fleet.status().expect(1).stdout.contains(reason));
}

#[test]
fn an_audit_reads_and_mends_every_keepers_inputs() {
    let fleet = with_a_sweep(planned(3));
    let copies = [A, B, C].map(|keeper| path_of(&fleet, keeper, Hash::of(TABLE.as_bytes())));
    let audit = || fleet.bench.tidelock(&format!("fleet audit {OWNER}"));
    copies[..2].iter().for_each(|copy| fs::write(copy, &TABLE[..4]).unwrap());
    eventually("an audit passes", || audit().code == Some(0));
    assert!(copies.iter().all(|copy| fs::read(copy).unwrap() == TABLE.as_bytes()));

    copies.iter().for_each(|copy| fs::write(copy, &TABLE[..4]).unwrap());
    audit().expect(1);
    is_not_whole_since(&fleet, "test lacks inputs");
    // What was put aside counts again if it can be read after all.
    copies.iter().for_each(|copy| fs::write(copy.with_extension("damaged"), TABLE).unwrap());
    fleet.wait_until_whole();
}

#[test]
fn a_sweep_needs_its_build_once_runs_have_expired() {
    let fleet = with_a_sweep(planned(1));
    let expire = || fleet.as_owner("collect test --expire-after 0s").expect(0);
    expire();
    fs::remove_file(path_of(&fleet, A, definition_and_build(&fleet).1)).unwrap();
    fleet.as_reader("verify test").expect(1).says("no whole binary");
    is_not_whole_since(&fleet, "test lacks inputs");
    expire();
    fleet.wait_until_whole();
}

#[test]
fn an_input_that_does_not_fit_keeps_no_keeper_out_and_a_full_one_is_named() {
    let fleet = planned(3);
    let disk = LoopDisk::new(&fleet.local.disk(A), "400M");
    let mut fleet = fleet.started();
    fleet.commit(0..10);
    let zeros = tempfile::tempfile().unwrap();
    zeros.set_len(400 << 20).unwrap();
    // So an upload leaves it, if too few keepers had room.
    let path = path_of(&fleet, C, Content::of_file(zeros).unwrap().hash);
    File::create(&path).unwrap().set_len(400 << 20).unwrap();
    fs::hard_link(&path, fleet.local.disk(B).join("inputs").join(path.file_name().unwrap()))
        .unwrap();
    fleet.restart(&[A, B, C]);
    fleet.expect(&[A, B, C], 0..10);
    fleet.wait_until_whole();

    leave_free(&fleet, A, 60_000_000);
    is_not_whole_since(&fleet, "its disk is full");
    let client = ledger(&fleet.client_of(A).with_patience(Duration::ZERO));
    block_on(client.put_input(Content::of_bytes(vec![1; 45_000_000]))).unwrap_err();
    fleet.restart(&[A]);
    fleet.expect(&[A], 0..10);
    fleet.kill(A);
    drop(disk);
}

#[test]
fn an_elected_keeper_does_its_duties_with_inputs_that_it_has_no_room_for() {
    let fleet = planned(3);
    let disks = [A, B, C].map(|keeper| LoopDisk::new(&fleet.local.disk(keeper), "700M"));
    let fleet = with_a_sweep(fleet);
    let elected = || {
        [A, B, C].into_iter().filter(|&keeper| fleet.standing(keeper) == Some(Standing::Elected))
    };
    let tighten = |keeper| leave_free(&fleet, keeper, 25_000_000);
    eventually("a keeper is elected", || elected().next().map(tighten).is_some());
    fleet.bench.write("scenario/s.yaml", alone("wc", "/scenario/table"));
    fleet.as_owner("sweep scenario/s.yaml --seeds 1..5 --store tight --detach").expect(0);
    eventually("the order is open", || fleet.status().stdout.contains("runs queued"));
    drop((fleet, disks));
}

#[test]
fn a_reader_can_upload_only_what_is_missing_and_only_so_much() {
    let fleet = with_a_sweep(planned(1));
    fleet.as_owner("collect test --expire-after 0s").expect(0);
    let (definition, reader) = (definition_and_build(&fleet).0, fleet.plan_of(Role::Reader));
    let flood = fleet.bench.path("flood");
    File::create(&flood).unwrap().set_len(300 << 20).unwrap();
    let upload = || {
        let options = ["--expect100-timeout", "300", "-w", "sent %{size_upload}.", "-T"];
        let options = [&options[..], &[flood.to_str().unwrap()]].concat();
        curl(
            &fleet,
            Some(&reader.credentials),
            0,
            &format!("/ledger/inputs/{definition}"),
            &options,
        )
    };
    upload().says("sent 0.");
    fs::remove_file(path_of(&fleet, A, definition)).unwrap();
    eventually("it is cut short", || upload().stdout.contains("too large"));
}

#[test]
fn large_orders_take_a_keeper_no_memory() {
    let mut fleet = with_a_sweep(planned(1));
    fleet.as_owner("sweep scenario/s.yaml --seeds 1..10000000 --store test --detach").expect(0);
    eventually("the order is open", || fleet.status().stdout.contains("runs queued"));
    let status =
        fs::read_to_string(format!("/proc/{}/status", fleet.process(A).child.id())).unwrap();
    let peak_kib = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
    // A list of the seeds takes 320 MB.
    assert!(peak_kib.parse::<u64>().unwrap() < 250_000, "{status}");
}

#[test]
fn a_running_keeper_makes_its_folders_again() {
    let fleet = with_a_sweep(planned(3));
    let remove = |keeper, part| fs::remove_dir_all(fleet.local.disk(keeper).join(part)).unwrap();
    [A, B, C].into_iter().for_each(|keeper| remove(keeper, "drafts"));
    remove(A, "inputs");
    fleet.bench.write("scenario/table", "another");
    fleet.as_owner("sweep scenario/s.yaml --seeds 1 --rerun-percent 0 --store later").expect(0);
    fleet.wait_until_whole();
    assert!(path_of(&fleet, A, Hash::of(TABLE.as_bytes())).exists());
}
