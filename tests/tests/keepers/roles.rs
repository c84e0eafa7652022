//! The cells of the manual's table of roles that are about orders, copies, inputs, duties and the authority.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use tidelock_ledger::{BlobCopy, Body, Content, Fact, Hash, Id, Naming, Order, Runs};
use tidelock_tests::fleet::Role::{self, Keeper, Owner, Reader, Shelf, Worker};

use crate::access::{curl, is_allowed};
use crate::rig::*;

#[test]
fn a_worker_adds_copies_and_reports_losses_but_orders_no_run() {
    let (fleet, copy) = (started(1), BlobCopy::new("s1", Hash::of(b"blob"), 4));
    let (user, policy, build, placed_ms) = Default::default();
    let order =
        Order { id: Id::random(), runs: Runs::Seeds(vec![(1, 2)]), user, policy, build, placed_ms };
    let cases: [(_, &[Role]); 4] = [
        (
            Body::Order(Order { runs: Runs::Chosen(vec![1.into()]), ..order.clone() }),
            &[Owner, Keeper],
        ),
        (Body::Order(order), &[Owner, Keeper]),
        (
            Body::Lost { copy: copy.id, loss: Id::random(), problem: "gone".into() },
            &[Worker, Owner, Keeper],
        ),
        (Body::Copy(copy), &[Worker, Owner, Keeper]),
    ];
    for role in Role::ALL {
        for (body, roles) in &cases {
            let outcome = block_on(
                ledger(&fleet.client(role)).commit(vec![Fact::of_sweep(sweep(), body.clone())]),
            );
            assert_eq!(is_allowed(outcome), roles.contains(&role), "{role}: {body:?}");
        }
    }
}

#[test]
fn each_duty_answers_only_its_roles() {
    let mut fleet = tidelock_tests::fleet::Fleet::plan(Default::default(), 1, 3);
    fleet.start(A);
    let clients = [Reader, Worker, Owner, Keeper];
    let allowed = json!({"version": "", "binaries": [], "any_binary": false, "checkers": false});
    let call = json!({
        "worker": {"id": 1, "name": "", "machine": "", "processors": 1, "jobs": 1, "allowed": allowed},
        "sequence": 1, "wish": "Leave", "held": [], "storing": [], "ended": [], "spent": [0, 0, 0],
        "has_idle_processor": true,
    });
    let cases: [(_, _, &[Role]); 9] = [
        ("/jobs/call", call, &[Worker, Owner]),
        ("/jobs/overview", Value::Null, &clients),
        ("/jobs/incomplete", Value::Null, &clients),
        ("/shelves/join", json!(fleet.local.shelves[0].address), &[Shelf]),
        ("/shelves/list", Value::Null, &clients),
        ("/shelves/mirror", json!(sweep()), &[Worker]),
        ("/shelves/read", json!(Id::random()), &[Owner]),
        ("/shelves/report", Value::Null, &clients),
        ("/shelves/retire", json!("s3"), &[Owner]),
    ];
    for role in Role::ALL {
        for (path, question, roles) in &cases {
            let outcome = block_on(fleet.client(role).call::<_, Value>(
                path,
                question,
                Duration::from_secs(30),
            ));
            assert_eq!(is_allowed(outcome), roles.contains(&role), "{role}: {path}");
        }
    }
}

#[test]
fn a_reader_gives_back_only_a_needed_input_of_up_to_256_mib() {
    let fleet = started(1);
    for (bytes, is_taken) in [(1 << 20, true), ((256 << 20) + 1, false)] {
        let input = Content::of_bytes(vec![0; bytes]);
        let give_back = || {
            block_on(
                ledger(&fleet.client(Reader).with_patience(Duration::from_secs(5)))
                    .put_input(input.clone()),
            )
        };
        assert!(!is_allowed(give_back()));
        let naming = Naming { name: "name".into(), scenario: String::new(), start: 0 };
        block_on(
            ledger(&fleet.client(Owner))
                .commit(vec![Fact::of_sweep(input.hash, Body::Named(naming))]),
        )
        .unwrap();
        tidelock_tests::eventually("the keeper decides", || give_back().is_ok() || !is_taken);
        assert_eq!(fleet.local.disk(A).join(format!("inputs/{}", input.hash)).exists(), is_taken);
    }
}

#[test]
fn every_role_but_a_shelf_reads_results_and_inputs() {
    let (fleet, input) = (started(1), Content::of_bytes("an input"));
    fleet.commit(0..1);
    block_on(ledger(&fleet.client(Owner)).put_input(input.clone())).unwrap();
    for role in Role::ALL {
        let client = fleet.client(role);
        let reads =
            [is_allowed(read(&client)), is_allowed(block_on(ledger(&client).document(input.hash)))];
        assert_eq!(reads, [role != Shelf; 2], "{role}");
    }
}

#[test]
fn only_a_keeper_reaches_any_route_between_keepers() {
    let fleet = started(1);
    let routes = "report disk served-journal confirm journal contribute admit promote list-inputs catch-up \
                  oldest-etcd keep-input";
    let posts = routes.split(' ').map(|route| ("-XPOST", format!("/peer/{route}")));
    for (method, path) in posts.chain([("-XGET", format!("/peer/inputs/{}", sweep()))]) {
        for role in Role::ALL {
            let answer = curl(&fleet, Some(&fleet.plan_of(role).credentials), 0, &path, &[method]);
            assert_eq!(
                answer.stdout.contains("may not act as a keeper"),
                role != Keeper,
                "{role}: {path}"
            );
        }
    }
}

#[test]
fn the_authority_makes_every_other_file_and_no_server_needs_it() {
    let fleet = planned(1);
    let (plans, safe) = (fleet.local.plans(), fleet.bench.path("safe"));
    fs::create_dir(&safe).unwrap();
    fs::rename(plans.join("authority.json"), safe.join("authority.json")).unwrap();
    fleet.bench.tidelock("fleet plan safe").expect(0);
    for name in fs::read_dir(&plans).unwrap().map(|file| file.unwrap().file_name()) {
        fs::copy(safe.join(&name), plans.join(&name)).unwrap();
    }
    let fleet = fleet.started();
    fleet.commit(0..1);
    assert_eq!(read(&fleet.client(Reader)).unwrap(), [0].into());
}
