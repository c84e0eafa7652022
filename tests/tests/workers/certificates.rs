//! Users and groups of workers with certificates of their own, which expire and can be revoked.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use tidelock_ledger::{BlobCopy, Hash};
use tidelock_tests::fleet::{Fleet, Node, OWNER, Plan};
use tidelock_tests::sweeps::hooked_bench;
use tidelock_tests::{Ended, binary, eventually, execute};

use crate::rig::{Client, Rig, SWEEP, end, hear};

const PLANS: &str = ".tidelock-fleet/plans";

fn plan(fleet: &Fleet, options: &str) -> Ended {
    fleet.bench.tidelock(&format!("fleet plan {PLANS} {options}"))
}

fn revoke(fleet: &Fleet, names: &str) -> Ended {
    fleet.bench.tidelock(&format!("fleet revoke {PLANS} {names}"))
}

fn status(fleet: &Fleet, file: &str) -> Ended {
    fleet.bench.tidelock(&format!("fleet status {PLANS}/{file}"))
}

fn worker_of(rig: &Rig, group: &str) -> Client {
    let options = format!("--jobs 1 --allow-checkers --fleet {PLANS}/worker-{group}.json");
    rig.spawn_as(group, &format!("{} worker {options}", binary("tidelock").display()), "")
}

fn curl(fleet: &Fleet, file: &str, path: &str) -> Command {
    curl_to(fleet, file, &fleet.local.shelves[0].address.url(path))
}

/// A request that prints the answer's status. It reads no plan, as a thief need not.
fn curl_to(fleet: &Fleet, file: &str, url: &str) -> Command {
    let credentials = &fleet.bench.json(&format!("{PLANS}/{file}"))["credentials"];
    let [authority, certificate, key] =
        ["authority", "certificate", "key"].map(|field| credentials[field].as_str().unwrap());
    fleet.bench.write(".tidelock-authority.pem", authority);
    fleet.bench.write(".tidelock-own.pem", format!("{certificate}{key}"));
    let mut curl = Command::new("curl");
    curl.current_dir(fleet.bench.path(""));
    curl.args(["-s", "--noproxy", "*", "-o", ".tidelock-answer", "-w", "%{http_code}"]);
    curl.args(["--cacert", ".tidelock-authority.pem", "--cert", ".tidelock-own.pem"]);
    curl.arg(url);
    curl
}

fn shelf_answers(fleet: &Fleet, file: &str) -> String {
    execute(&mut curl(fleet, file, "/state")).stdout
}

#[test]
fn a_revocation_shuts_out_one_client_and_cuts_its_connections() {
    let rig = Rig::start();
    let fleet = &rig.fleet;
    plan(fleet, "--users ann,bob --worker-groups spot,rack").expect(0).says("user-ann.json");
    let (spot, mut rack) = (worker_of(&rig, "spot"), worker_of(&rig, "rack"));
    let sweep = |user: &str, seeds: &str| {
        fleet.bench.tidelock(&format!("{SWEEP} {seeds} --fleet {PLANS}/user-{user}.json"))
    };
    sweep("ann", "1..3").expect(0);
    sweep("ann", "1..3 --user bob").expect(2).says("may not order for another user");

    let name = format!("/blobs/{}", BlobCopy::new("s1", Hash::of(b""), 0).key());
    let mut upload = curl(fleet, "worker-spot.json", &name);
    upload.args(["-T", "-"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut upload = upload.spawn().unwrap();
    upload.stdin.as_mut().unwrap().write_all(&vec![1; 20 << 20]).unwrap();
    let copies = fleet.copies(0);
    revoke(fleet, "ann spot").expect(0).says("ann, spot");
    assert_ne!(upload.wait_with_output().unwrap().stdout, b"201");
    assert_eq!(fleet.copies(0), copies);
    end(spot).expect(2).says("the certificate of worker spot has been revoked");
    sweep("ann", "4..6").expect(2).says("the certificate of owner ann has been revoked");
    assert_eq!(shelf_answers(fleet, "user-ann.json"), "403");
    sweep("bob", "4..6").expect(0);
    assert!(!rack.has_ended());

    // A revoked name gets a new plan only if it is asked for, and the old one stays dead.
    assert_eq!(plan(fleet, "").expect(0).stdout, "");
    let file = |name: &str| fleet.bench.path(format!("{PLANS}/{name}"));
    fs::copy(file("user-ann.json"), file("leaked.json")).unwrap();
    plan(fleet, "--users ann").expect(0).says("user-ann.json");
    status(fleet, "user-ann.json").expect(0);
    status(fleet, "leaked.json").expect(2).says("revoked");
}

#[test]
fn a_revocation_outlasts_old_disks_and_reaches_servers_that_were_away() {
    let mut fleet = Fleet::plan(hooked_bench("/bin/echo", "hello"), 3, 2).started();
    plan(&fleet, "--readers guest").expect(0);
    let servers = Vec::from_iter(fleet.local.servers());
    servers.iter().for_each(|&server| fleet.back_up(server, "before"));
    fleet.kill(Node::Keeper(0));
    fleet.kill(Node::Shelf(0));
    revoke(&fleet, "guest").expect(1).says("keeper a hasn't").says("shelf s1 hasn't");

    // Until a shelf has heard from the keepers, it can't know whom to serve.
    servers.iter().for_each(|&server| fleet.kill(server));
    fleet.start(Node::Shelf(0));
    eventually("the shelf listens", || shelf_answers(&fleet, "keeper-a.json") == "200");
    assert_eq!(shelf_answers(&fleet, "reader-guest.json"), "503");
    let mut fleet = fleet.started();
    assert_eq!(shelf_answers(&fleet, "reader-guest.json"), "403");
    status(&fleet, "reader-guest.json").expect(2).says("revoked");

    // The receipts of whoever revoked it bring it back, with any command.
    servers.iter().for_each(|&server| fleet.restore(server, "before"));
    let fleet = fleet.started();
    status(&fleet, "reader-guest.json").expect(2).says("revoked");
    eventually("the shelf knows", || shelf_answers(&fleet, "reader-guest.json") == "403");
}

#[test]
fn a_keeper_that_has_stood_still_through_a_revocation_wakes_to_refuse_that_plan() {
    let mut fleet = Fleet::plan(hooked_bench("/bin/echo", "hello"), 3, 2).started();
    plan(&fleet, "--readers guest").expect(0);
    // This asks for the catalog from its start.
    fleet.bench.write("question", [0; 7]);
    let url = fleet.local.keepers[0].address.url("/ledger/read");
    let mut read = curl_to(&fleet, "reader-guest.json", &url);
    read.args(["--data-binary", "@question"]).stdout(Stdio::piped());
    eventually("it serves the plan", || read.output().unwrap().stdout == b"200");

    fleet.pause(Node::Keeper(0));
    let reads = [(); 8].map(|()| read.spawn().unwrap());
    revoke(&fleet, "guest").expect(1).says("keeper a hasn't");
    fleet.resume(Node::Keeper(0));
    for read in reads {
        assert_ne!(read.wait_with_output().unwrap().stdout, b"200");
    }
}

#[test]
fn a_certificate_warns_of_its_end_then_ends_and_is_renewed() {
    let rig = Rig::start();
    let fleet = &rig.fleet;
    let first = Plan::read(&fleet.bench.path(OWNER)).unwrap().credentials;
    assert_eq!(first.read_certificate().unwrap().time_left().as_secs() / 86_400, 364);

    plan(fleet, "--worker-groups brief --valid-for 20s").expect(0);
    let worker = worker_of(&rig, "brief");
    hear(&worker, "the certificate of worker brief expires at");
    end(worker).expect(2).says("the certificate of worker brief expired at");
    status(fleet, "worker-brief.json").expect(2).says("expired at").says("tidelock fleet plan");
    // TLS itself refuses it from the next second on.
    assert!(["403", "000"].contains(&&*shelf_answers(fleet, "worker-brief.json")));
    let renewed = plan(fleet, "").expect(0).stdout;
    assert_eq!(renewed, format!("{PLANS}/worker-brief.json\n"));
    assert_eq!(shelf_answers(fleet, "worker-brief.json"), "200");
}

#[test]
fn what_cannot_be_planned_or_revoked_changes_nothing() {
    let fleet = Fleet::plan(hooked_bench("/bin/echo", "hello"), 1, 2);
    let authority = || fs::read(fleet.bench.path(format!("{PLANS}/authority.json"))).unwrap();
    let before = authority();
    plan(&fleet, "--users ann,Bob").expect(2).says("is no name");
    plan(&fleet, "--users ann --readers ann").expect(2).says("choose another name");
    plan(&fleet, "--users ann --valid-for 0s").expect(2).says("a second at least");
    plan(&fleet, "--valid-for 1d").expect(2).says("--users");
    revoke(&fleet, "owner s1").expect(2).says("there are: owner, worker, reader");
    fleet.bench.tidelock(&format!("fleet revoke {OWNER} owner")).expect(2).says("authority.json");
    assert!(authority() == before);
}
