//! The history check on one machine, with the real servers, while each kind of process is killed
//! and paused, and servers come back with old and empty disks.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::thread::sleep;
use std::time::Duration;

use tidelock_tests::fleet::{Fleet, Node, OWNER, Process};
use tidelock_tests::{Bench, alone, binary};

/// Of keepers, and of shelves.
const SERVERS: usize = 3;
const WORKERS: usize = 4;
/// The sweep starts with this many, and gets more whenever it ends before the faults do.
const SEEDS: u64 = 1500;
/// Longer than the lease, so that seeds are taken over.
const OUTAGE: Duration = Duration::from_secs(3);
/// While this file exists the clients go on asking, so that no fault comes after their last round.
const FAULTS_REMAIN: &str = "faults-remain";
const DESTROYED: &str = "destroyed-copies";

#[test]
fn clients_are_told_one_story_whatever_fails() {
    let mut fleet = start_fleet();
    fleet.bench.write(FAULTS_REMAIN, "");
    let mut checker = start_checker(&fleet.bench);
    for node in 0..SERVERS {
        pause(&mut fleet, &[Node::Worker(node), Node::Keeper(node)]);
        start_worker(&mut fleet, node + 1);
        return_with_old_disk(&mut fleet, Node::Shelf(node));
        pause(&mut fleet, &[Node::Worker(node), Node::Shelf(node)]);
        return_with_old_disk(&mut fleet, Node::Keeper(node));
    }
    // A disk that was rolled back may have left some blobs on one shelf alone.
    fleet.wait_until_whole();
    crash(&mut fleet, &[Node::Shelf(1), Node::Keeper(1)], Fleet::wipe);
    // All lose their memory, and with it every lease, and one its disk too.
    fleet.wipe(Node::Keeper(2));
    crash(&mut fleet, &[0, 1, 2].map(Node::Keeper), Fleet::kill);
    let servers = Vec::from_iter(fleet.local.servers());
    crash(&mut fleet, &servers, Fleet::kill);
    let said = || fs::read_to_string(fleet.bench.path("checker.log")).unwrap();
    assert!(checker.check().is_ok(), "the checker ended before the faults: {}", said());
    fs::remove_file(fleet.bench.path(FAULTS_REMAIN)).unwrap();

    let has_passed = checker.child.wait().unwrap().success();
    let judgement = said();
    let count = |what| judgement.lines().find_map(|it| it.strip_suffix(what)?.trim().parse().ok());
    let (seeds, compared) = (count("in the end: passed"), count("plain run: exit 0"));
    assert!(has_passed && seeds >= Some(SEEDS) && compared == seeds, "{judgement}");
    assert_eq!(judgement.matches("in the end:").count(), 1, "not all passed: {judgement}");
    println!("{judgement}");
}

fn start_fleet() -> Fleet {
    let bench = Bench::default();
    // Static, so that installing a package meanwhile changes none of its inputs.
    bench.compile("programs/random_bytes.c", &["-static"]);
    bench.write("scenario.yaml", alone("./random_bytes", ""));
    let mut fleet = Fleet::plan(bench, SERVERS, SERVERS).started();
    (0..WORKERS).for_each(|index| start_worker(&mut fleet, index));
    fleet
}

/// It takes the place of one that runs.
fn start_worker(fleet: &mut Fleet, index: usize) {
    let cache = fleet.bench.path(format!("worker{index}"));
    fleet.start_with(Node::Worker(index), |command| {
        command.arg("--jobs=1").env("XDG_CACHE_HOME", cache)
    });
}

fn start_checker(bench: &Bench) -> Process {
    let (program, log) = (env!("CARGO_BIN_EXE_history-check"), bench.path("checker.log"));
    let started = Process::start_group(program, &log, |command| {
        command.args(["record", "record.jsonl", "--scenario=scenario.yaml", "--store=history"]);
        command.args(["--fleet", OWNER, "--while-exists", FAULTS_REMAIN, "--destroyed", DESTROYED]);
        command.arg("--tidelock").arg(binary("tidelock")).arg(format!("--last={SEEDS}"));
        command.args(["--more=50", "--submitter-life-s=10", "--at-least-s=70"]);
        command.args(["--", "--lease=2s", "--rerun-percent=10"]).current_dir(bench.path(""));
        command.envs(["XDG_CACHE_HOME", "XDG_STATE_HOME"].map(|name| (name, bench.path("checker"))))
    });
    started.unwrap()
}

/// Ends a `server` by `end`. Tells the checker of the copies that this destroys, which alone `verify` may miss.
fn end_and_announce(fleet: &mut Fleet, server: Node, end: impl Fn(&mut Fleet, Node)) {
    let Node::Shelf(shelf) = server else { return end(fleet, server) };
    fleet.kill(server);
    let before = BTreeSet::from_iter(fleet.copies(shelf));
    end(fleet, server);
    let after = BTreeSet::from_iter(fleet.copies(shelf));
    let mut list =
        fs::File::options().create(true).append(true).open(fleet.bench.path(DESTROYED)).unwrap();
    before.difference(&after).for_each(|file| writeln!(list, "{}", file.display()).unwrap());
}

fn pause(fleet: &mut Fleet, nodes: &[Node]) {
    nodes.iter().for_each(|&node| fleet.pause(node));
    sleep(OUTAGE);
    nodes.iter().for_each(|&node| fleet.resume(node));
}

/// Ends the `servers` by `end`, and starts them again after an outage.
fn crash(fleet: &mut Fleet, servers: &[Node], end: impl Fn(&mut Fleet, Node)) {
    servers.iter().for_each(|&server| end_and_announce(fleet, server, &end));
    sleep(OUTAGE);
    servers.iter().for_each(|&server| fleet.start(server));
}

fn return_with_old_disk(fleet: &mut Fleet, server: Node) {
    fleet.back_up(server, "old");
    sleep(OUTAGE);
    crash(fleet, &[server], |fleet, server| fleet.restore(server, "old"));
}
