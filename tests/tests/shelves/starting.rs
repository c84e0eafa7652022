//! What a shelf demands of its folder, and how it ends.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tidelock_tests::fleet::{Fleet, Node, READER, WORKER};
use tidelock_tests::loop_disk::LoopDisk;
use tidelock_tests::{binary, eventually, execute};

use crate::access::{ask, lone_keeper, lone_shelf, new_name, wait_for_shelf};

const SHELF: Node = Node::Shelf(0);

#[test]
fn a_shelf_refuses_a_folder_that_could_lose_runs_or_is_not_its_own() {
    let mut fleet = lone_shelf();
    let start = |fleet: &Fleet, shelf, folder: &std::path::Path| {
        let plan = fleet.local.plan(Node::Shelf(shelf));
        execute(fleet.bench.command(["fleet", "shelf"]).arg(plan).arg(folder)).expect(2)
    };
    let disk = fleet.local.disk(SHELF);
    start(&fleet, 1, &disk).says("another shelf is running");
    start(&fleet, 0, &fleet.bench.path("second-folder")).says("can't listen on");
    fleet.kill(SHELF);
    start(&fleet, 1, &disk).says("is that of shelf s1");
    start(&fleet, 1, &fleet.bench.path("")).says("is not empty");
    let in_memory = tempfile::tempdir_in("/dev/shm").unwrap();
    start(&fleet, 1, in_memory.path()).says("is in memory");
    fleet.bench.tidelock(&format!("fleet shelf {WORKER} new")).expect(2).says("needs shelf");
}

#[test]
fn a_shelf_needs_no_root_and_leaves_no_key_in_its_folder() {
    let fleet = lone_keeper();
    let home = fleet.bench.path("home");
    fleet.bench.write("home/plan.json", fs::read(fleet.local.plan(SHELF)).unwrap());
    // A file that we wrote ourselves could be open in another test's new child, and so too busy to run.
    execute(Command::new("cp").arg(binary("tidelock")).arg(&home)).expect(0);
    fs::set_permissions(fleet.bench.path(""), PermissionsExt::from_mode(0o755)).unwrap();
    fs::set_permissions(home.join("plan.json"), PermissionsExt::from_mode(0o600)).unwrap();
    execute(Command::new("chown").args(["-R", "nobody"]).arg(&home)).expect(0);
    let shelf = tidelock_fleet::Process::start_group("setpriv", &home.join("log"), |command| {
        command.args(["--reuid=nobody", "--regid=nogroup", "--clear-groups", "--pdeathsig=KILL"]);
        command.args(["./tidelock", "fleet", "shelf", "plan.json", "a folder; with \"odd\" $name"]);
        command.current_dir(&home)
    });
    let (mut shelf, log) = (shelf.unwrap(), || fs::read_to_string(home.join("log")).unwrap());
    eventually("the shelf answers", || {
        assert!(shelf.check().is_ok(), "{}", log());
        ask(&fleet, READER, "/state", "") == "200"
    });
    fleet.bench.write("first", "first");
    assert_eq!(ask(&fleet, WORKER, &new_name(), "-T first"), "201");
    let files = fleet.bench.files("home/a folder; with \"odd\" $name");
    assert!(files.iter().all(|file| !fs::read_to_string(file).unwrap().contains("KEY")));
    assert_eq!(files.len(), 2);
}

#[test]
fn a_shelf_that_is_killed_leaves_its_port_and_comes_back_as_another_start() {
    let mut fleet = lone_shelf();
    let start = |fleet: &Fleet| {
        wait_for_shelf(fleet);
        let state = fs::read(fleet.bench.path("answer")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&state).unwrap()["start"].take()
    };
    let first = start(&fleet);
    fleet.process(SHELF).child.kill().unwrap();
    eventually("nothing answers", || ask(&fleet, READER, "/state", "") == "000");
    fleet.start(SHELF);
    assert_ne!(start(&fleet), first);
}

#[test]
fn a_shelf_ends_if_its_folder_is_replaced_while_it_runs() {
    let mut fleet = lone_shelf();
    let blobs = fleet.local.disk(SHELF).join("blobs");
    fs::rename(&blobs, blobs.with_extension("old")).unwrap();
    fs::create_dir(&blobs).unwrap();
    assert_eq!(fleet.process(SHELF).child.wait().unwrap().code(), Some(4));
    assert!(fleet.log(SHELF).contains("was changed while the shelf ran"));
}

#[test]
fn a_disk_that_an_error_has_turned_read_only_still_serves_after_a_restart() {
    let mut fleet = lone_keeper();
    let folder = fleet.local.disk(SHELF);
    let _disk = LoopDisk::with_options(&folder, "32M", &["-e", "remount-ro"]);
    fleet.start_with(SHELF, |command| command.arg("--keep-free-mib=4"));
    wait_for_shelf(&fleet);
    let name = new_name();
    fleet.bench.write("first", "first");
    assert_eq!(ask(&fleet, WORKER, &name, "-T first"), "201");
    fleet.kill(SHELF);
    Command::new("mount").args(["-o", "remount,abort"]).arg(&folder).output().unwrap();
    fs::write(folder.join("file"), "").unwrap_err();
    fleet.start(SHELF);
    wait_for_shelf(&fleet);
    assert_eq!(ask(&fleet, READER, &name, ""), "200");
    fleet.kill(SHELF);
}

#[test]
fn a_full_disk_refuses_writes_and_still_serves_after_a_restart() {
    let mut fleet = lone_keeper();
    let _disk = LoopDisk::new(&fleet.local.disk(SHELF), "32M");
    let start = |fleet: &mut Fleet| {
        fleet.start_with(SHELF, |command| command.arg("--keep-free-mib=4"));
        wait_for_shelf(fleet);
    };
    start(&mut fleet);
    let (name, ballast) = (new_name(), fleet.local.disk(SHELF).join("ballast"));
    fleet.bench.write("first", "first");
    fleet.bench.write("huge", vec![1; 40 << 20]);
    assert_eq!(ask(&fleet, WORKER, &name, "-T first"), "201");
    assert_ne!(ask(&fleet, WORKER, &new_name(), "-T huge"), "201");
    assert_eq!(fleet.copies(0).len(), 1);

    fs::write(&ballast, vec![1; 40 << 20]).unwrap_err();
    eventually("it is full", || ask(&fleet, WORKER, &new_name(), "-T first") == "507");
    start(&mut fleet);
    assert_eq!(ask(&fleet, READER, &name, ""), "200");
    assert_eq!(ask(&fleet, WORKER, &new_name(), "-T first"), "507");
    fs::remove_file(ballast).unwrap();
    eventually("it has room", || ask(&fleet, WORKER, &new_name(), "-T first") == "201");
    fleet.kill(SHELF);
}
