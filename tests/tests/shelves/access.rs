//! What each role's credentials can do on a shelf, tried with `curl`.

use std::fs;
use std::io::Write;
use std::process::{Child, Command, Stdio};

use tidelock_ledger::{BlobCopy, Body, Error, Fact, Hash, Reason};
use tidelock_tests::fleet::{Fleet, Node, OWNER, Plan, READER, WORKER};
use tidelock_tests::{Bench, eventually, execute};

use crate::{Rig, clients, sweep};

const KEEPER: &str = ".tidelock-fleet/plans/keeper-a.json";
const SHELF: &str = ".tidelock-fleet/plans/shelf-s2.json";

/// A request to the first shelf, with the credentials of `plan` if there is one. It prints the status.
pub fn curl(fleet: &Fleet, plan: Option<&str>, path: &str, options: &str) -> Command {
    let read = |plan| Plan::read(&fleet.bench.path(plan)).unwrap().credentials;
    fleet.bench.write("authority.pem", read(READER).authority);
    let mut curl = Command::new("curl");
    curl.current_dir(fleet.bench.path("")).args(options.split_whitespace());
    curl.args([
        "-s",
        "--noproxy",
        "*",
        "--cacert",
        "authority.pem",
        "-o",
        "answer",
        "-w",
        "%{http_code}",
    ]);
    if let Some((plan, own)) = plan.map(|plan| (format!("{plan}.pem"), read(plan))) {
        fleet.bench.write(&plan, own.certificate + &own.key);
        curl.args(["--cert", &plan]);
    }
    curl.arg(fleet.local.shelves[0].address.url(path));
    curl
}

pub fn ask(fleet: &Fleet, plan: &str, path: &str, options: &str) -> String {
    execute(&mut curl(fleet, Some(plan), path, options)).stdout
}

pub fn new_name() -> String {
    format!("/blobs/{}", BlobCopy::new("s1", Hash::of(b""), 0).key())
}

/// Returns when the first shelf has part of a write on its disk. The rest comes from the child's input.
pub fn begin_write(fleet: &Fleet, name: &str) -> Child {
    let mut curl = curl(fleet, Some(WORKER), name, "-T -");
    let mut curl = curl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    curl.stdin.as_ref().unwrap().write_all(&vec![1; 20 << 20]).unwrap();
    eventually("the write has begun", || !uploads(fleet).is_empty());
    assert!(curl.try_wait().unwrap().is_none());
    curl
}

pub fn uploads(fleet: &Fleet) -> Vec<std::path::PathBuf> {
    fleet.bench.files(&fleet.local.disk(Node::Shelf(0)).join("uploads").to_string_lossy())
}

/// A fleet of which only the keeper runs. A shelf serves clients once that has told it whose plans are revoked.
pub fn lone_keeper() -> Fleet {
    let mut fleet = Fleet::plan(Bench::default(), 1, 2);
    fleet.start(Node::Keeper(0));
    fleet
}

pub fn lone_shelf() -> Fleet {
    let mut fleet = lone_keeper();
    fleet.bench.write("first", "first");
    fleet.bench.write("second", "second");
    fleet.start(Node::Shelf(0));
    wait_for_shelf(&fleet);
    fleet
}

pub fn wait_for_shelf(fleet: &Fleet) {
    eventually("the shelf answers", || ask(fleet, READER, "/state", "") == "200");
}

#[test]
fn nobody_replaces_a_copy_and_only_a_keeper_deletes_one() {
    let (fleet, name) = (lone_shelf(), new_name());
    assert_eq!(ask(&fleet, WORKER, &name, "-T first"), "201");
    let roles = [
        (READER, ["200", "403", "403", "403"]),
        (WORKER, ["200", "201", "405", "403"]),
        (OWNER, ["200", "201", "405", "403"]),
        (SHELF, ["403", "403", "403", "403"]),
    ];
    for (plan, expected) in roles {
        let requests =
            [(&name, ""), (&new_name(), "-T second"), (&name, "-T second"), (&name, "-X DELETE")];
        assert_eq!(
            requests.map(|(name, options)| ask(&fleet, plan, name, options)),
            expected,
            "{plan}"
        );
        for method in ["MOVE", "COPY", "MKCOL", "POST", "PATCH"] {
            let options = format!("-X {method} -H Destination:{}", new_name());
            assert_eq!(ask(&fleet, plan, &name, &options), "403", "{plan} {method}");
        }
    }
    assert_eq!(ask(&fleet, KEEPER, &name, "-T second"), "405");
    assert_eq!(ask(&fleet, KEEPER, &name, ""), "200");
    assert_eq!(fs::read_to_string(fleet.bench.path("answer")).unwrap(), "first");
    for path in ["/", "/blobs/", &name[..10], "/shelf.json", "/uploads/0000000001"] {
        assert_eq!(["", "-X DELETE"].map(|options| ask(&fleet, KEEPER, path, options)), ["400"; 2]);
    }
    assert_eq!(ask(&fleet, KEEPER, &name, "-X DELETE"), "204");
    assert_eq!(fleet.copies(0).len(), 2);
}

#[test]
fn a_write_that_began_earlier_cannot_replace_one_that_was_confirmed() {
    let (fleet, name) = (lone_shelf(), new_name());
    let slow = begin_write(&fleet, &name);
    assert_eq!(ask(&fleet, WORKER, &name, "-T first"), "409");
    assert_eq!(slow.wait_with_output().unwrap().stdout, b"201");
    assert_eq!(fleet.copies(0)[0].metadata().unwrap().len(), 20 << 20);
}

#[test]
fn a_shelf_admits_only_its_own_fleets_certificates() {
    let (fleet, name) = (lone_shelf(), new_name());
    assert_eq!(ask(&fleet, WORKER, &name, "-T first"), "201");
    fleet
        .bench
        .tidelock("fleet plan other --keepers 127.0.0.1 --shelves 127.0.0.1,127.0.0.2")
        .expect(0);
    for options in ["", "-T second", "-X DELETE"] {
        assert_eq!(execute(&mut curl(&fleet, None, &name, options)).stdout, "000");
        assert_eq!(ask(&fleet, "other/keeper-a.json", &name, options), "000");
    }
    let plain = fleet.local.shelves[0].address.url(&name).replace("https", "http");
    let plain = execute(Command::new("curl").args(["-s", "--noproxy", "*", &plain]));
    assert!(plain.code != Some(0) && plain.stdout.is_empty(), "{plain:?}");
    assert_eq!(fs::read_to_string(&fleet.copies(0)[0]).unwrap(), "first");
}

#[test]
fn a_worker_cannot_have_the_keepers_delete_a_copy_or_retire_a_shelf() {
    let rig = Rig::with_shelves(3);
    let copies = rig.store(1, 1000, false);
    let facts = [
        Fact::of_sweep(sweep(), Body::Delete { copy: copies[0].id, reason: Reason::Expired }),
        Fact::of_fleet(Body::ShelfRetired { name: copies[0].shelf.clone() }),
        Fact::of_fleet(Body::ShelfJoined { name: "mine".into(), address: "127.0.0.1:1".into() }),
    ];
    for plan in [WORKER, READER] {
        for fact in &facts {
            let committed = rig.runtime.block_on(clients(&rig, plan).0.commit(vec![fact.clone()]));
            assert!(matches!(committed, Err(Error::Refused(_))), "{plan} {fact:?}: {committed:?}");
        }
        rig.bench.tidelock(&format!("fleet retire {plan} s1")).expect(2).says("needs owner");
        let keepers = crate::keepers(&rig, plan);
        let retired = rig.runtime.block_on(tidelock_fleet::audit::retire(&keepers, "s1"));
        assert!(matches!(retired, Err(Error::Refused(_))), "{retired:?}");
    }
    crate::audit(&rig).expect(0);
    assert!(copies.iter().all(|copy| rig.is_intact(copy)));
}

#[test]
fn a_shelf_reads_only_the_copy_that_a_keeper_lends_it_and_only_once() {
    let (fleet, names) = (lone_shelf(), [new_name(), new_name()]);
    names.iter().for_each(|name| assert_eq!(ask(&fleet, WORKER, name, "-T first"), "201"));
    let lend = |plan, borrower: &str| {
        let loan = serde_json::json!({ "copy": names[0]["/blobs/".len()..], "borrower": borrower });
        ask(&fleet, plan, "/lend", &format!("-H Content-Type:application/json -d {loan}"))
    };
    let reads = || names.each_ref().map(|name| ask(&fleet, SHELF, name, ""));
    for plan in [SHELF, OWNER, WORKER, READER] {
        assert_eq!(lend(plan, "s2"), "403");
        assert_eq!(
            ["/list", "/hash", "/fetch"].map(|path| ask(&fleet, plan, path, "-d 0")),
            ["403"; 3]
        );
    }
    assert_eq!(lend(KEEPER, "s3"), "200");
    assert_eq!(reads(), ["403", "403"]);
    assert_eq!(lend(KEEPER, "s2"), "200");
    assert_eq!([reads(), reads()], [["200", "403"], ["403", "403"]]);
}
