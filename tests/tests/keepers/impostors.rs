//! Servers and plans that claim to be what they aren't.

use std::fs;

use serde_json::{Value, json};
use tidelock_fleet::{ShelfClient, keeper};
use tidelock_ledger::{BlobCopy, Hash, Shelves};
use tidelock_tests::fleet::{Fleet, OWNER, READER, Role};
use tidelock_tests::{alone, eventually};

use crate::rig::*;

const REFUSAL: &str = "another server of this fleet answers in its place";

/// Changes one field of a plan, in its file.
pub fn forge(fleet: &Fleet, plan: &str, field: &str, value: Value) {
    let path = fleet.bench.path(plan);
    let mut plan: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    plan[field] = value;
    fs::write(path, plan.to_string()).unwrap();
}

#[test]
fn neither_a_client_nor_a_keeper_takes_a_shelf_for_the_keeper_on_its_machine() {
    let mut fleet = started(3);
    fleet.commit(0..10);
    fleet.wipe(A);
    let (mut plan, folder) = (fleet.plan_of(Role::Keeper), fleet.local.disk(A));
    plan.credentials = fleet.plan_of(Role::Shelf).credentials;
    let impostor =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let impostor = impostor.unwrap();
    impostor
        .spawn(async move { keeper::serve(&plan, &folder, Default::default(), Vec::new()).await });

    eventually("it is refused by name", || {
        let answer = block_on(fleet.client_of(A).keepers()).remove(0).1;
        answer.unwrap_err().to_string().contains(REFUSAL)
    });
    // Only a keeper that is silent can be skipped.
    fleet.start_with(B, |command| command.args(["--without", "a"]));
    fleet.expect(&[B, C], 0..10);
    assert_eq!(fleet.skipped(), ["a"]);
}

#[test]
fn nor_is_a_keeper_taken_for_the_shelf() {
    let fleet = started(1);
    let mut plan = fleet.plan_of(Role::Reader);
    plan.shelves[0].address = plan.keepers[0].address.clone();
    eventually("its certificate is refused", || {
        let shelves = ShelfClient::new(&plan, fleet.client_by(&plan)).unwrap();
        let read = block_on(shelves.read(&BlobCopy::new("s1", Hash::of(b""), 0), None));
        read.err().unwrap().to_string().contains("invalid peer certificate")
    });
}

#[test]
fn each_field_of_a_plan_is_checked() {
    let fleet = planned(1);
    let server = |name, address| json!({"name": name, "address": address});
    let (genuine, keeper) =
        (fs::read(fleet.bench.path(READER)).unwrap(), server("a", "127.0.0.1:1"));
    for (field, value) in [
        ("fleet", json!("../../../../store")),
        ("fleet", json!("/etc")),
        ("keepers", json!([])),
        ("keepers", json!([keeper, keeper])),
        ("keepers", json!([server("a", "127.0.0.1:65535")])),
        ("shelves", json!([server("\u{1b}[2J", "127.0.0.1:1")])),
        ("bucket", json!("file:///etc")),
        ("member", json!({"role": "owner", "name": "owner"})),
    ] {
        forge(&fleet, READER, field, value);
        fleet.as_reader("results test").expect(2).says(&format!("its `{field}`"));
        fs::write(fleet.bench.path(READER), &genuine).unwrap();
    }
}

#[test]
fn a_plan_that_claims_another_fleets_id_gets_none_of_its_receipts() {
    let (mut own, strangers) = (planned(1).started(), started(1));
    own.bench.write("scenario/s.yaml", alone("echo", "canary"));
    own.as_owner("sweep scenario/s.yaml --seeds 1 --rerun-percent 0 --store test").expect(0);
    forge(&strangers, OWNER, "fleet", json!(own.plan_of(Role::Owner).fleet));
    let plan = strangers.bench.path(OWNER);
    own.bench.tidelock(&format!("results test --fleet {}", plan.display())).expect(2);
    assert_eq!(fs::read_dir(strangers.local.disk(A).join("inputs")).unwrap().count(), 0);

    own.wipe(A);
    own.start(A);
    own.as_reader("results test").expect(0).says("ledger had gone back");
}
