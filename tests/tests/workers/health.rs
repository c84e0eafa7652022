//! Servers that answer and yet keep runs from finishing, and machines whose dates are wrong.

use std::fs::File;

use tidelock_tests::eventually;
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::sweeps::hooked_bench;

use crate::rig::{Rig, end, hear};

/// The clients' plans last a year.
const TWO_YEARS_S: u64 = 2 * 365 * 86_400;

/// Starts a fleet in which the `dated` servers have the date that [`put_date_forward`] sets.
fn rig(keepers: usize, dated: &[Node]) -> Rig {
    let mut fleet = Fleet::plan(hooked_bench("/bin/echo", "hello"), keepers, 2);
    fleet.bench.compile("programs/keepers/later_date.c", &["-shared", "-fPIC"]);
    let [library, date] = ["later_date", ".tidelock-date"].map(|name| fleet.bench.path(name));
    for server in Vec::from_iter(fleet.local.servers()) {
        let variables = [("LD_PRELOAD", &library), ("LATER_DATE", &date)];
        let variables = dated.contains(&server).then_some(variables).into_iter().flatten();
        fleet.start_with(server, |command| command.envs(variables));
    }
    fleet.wait_until_whole();
    Rig { fleet }
}

fn put_date_forward(rig: &Rig, seconds: u64) {
    File::create(rig.fleet.bench.path(".tidelock-date")).unwrap().set_len(seconds).unwrap();
}

#[test]
fn a_step_of_the_date_stops_no_majority_of_keepers() {
    for dated in [&[Node::Keeper(0)][..], &[Node::Keeper(0), Node::Keeper(1)]] {
        let mut rig = rig(3, dated);
        let _worker = rig.worker("one", "");
        rig.fleet.kill(Node::Keeper(2));
        end(rig.sweep("1..2")).expect(0);
        put_date_forward(&rig, 3600);
        end(rig.sweep("1..4")).expect(0).says("4 passed");
    }
}

#[test]
fn a_keeper_whose_date_is_past_the_plans_ends_no_worker() {
    let rig = rig(1, &[Node::Keeper(0)]);
    let worker = rig.worker("one", "");
    end(rig.sweep("1..2")).expect(0);
    put_date_forward(&rig, TWO_YEARS_S);
    hear(&worker, "by its clock");
    rig.fleet.status().expect(1).says("by its clock");
    put_date_forward(&rig, 0);
    end(rig.sweep("1..4")).expect(0).says("4 passed");
}

#[test]
fn a_shelf_whose_date_is_past_the_plans_is_named_by_the_status_and_by_the_submitter() {
    let rig = rig(1, &[Node::Shelf(1)]);
    let _worker = rig.worker("one", "");
    end(rig.sweep("1")).expect(0);
    put_date_forward(&rig, TWO_YEARS_S);
    rig.fleet.status().expect(1).says("its machine's date is past");
    let sweep = rig.sweep("1..4");
    hear(&sweep, "shelves take a run; shelf s2");
    rig.fleet.status().expect(1).says("no run finishes");
    put_date_forward(&rig, 0);
    end(sweep).expect(0).says("4 passed");
    rig.fleet.wait_until_whole();
}

#[test]
fn a_shelf_that_cannot_call_the_keepers_is_not_serving() {
    let mut rig = Rig::start();
    let plan = rig.fleet.local.plan(Node::Shelf(1));
    let address = rig.fleet.local.keepers[0].address.to_string();
    let (host, _port) = address.rsplit_once(':').unwrap();
    let sound = std::fs::read_to_string(&plan).unwrap();
    std::fs::write(&plan, sound.replace(&address, &format!("{host}:7499"))).unwrap();
    rig.fleet.start(Node::Shelf(1));
    eventually("the status names it", || {
        rig.fleet.status().stdout.contains("it can't reach the keepers")
    });
    rig.fleet.status().expect(1);
    let sweep = rig.sweep("1");
    hear(&sweep, "shelves take a run; shelf s2");
    std::fs::write(&plan, sound).unwrap();
    rig.fleet.start(Node::Shelf(1));
    end(sweep).expect(0);
    rig.fleet.wait_until_whole();
}
