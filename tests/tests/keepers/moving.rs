//! A keeper that is replaced at another address.

use tidelock_fleet::Process;
use tidelock_fleet::keeper::Standing;
use tidelock_tests::fleet::{Fleet, Role};
use tidelock_tests::{binary, eventually};

use crate::rig::*;

fn move_b(fleet: &Fleet) {
    let [a, b, c] = [0, 1, 2].map(|keeper| &fleet.local.keepers[keeper].address);
    let (plans, b) = (fleet.local.plans(), b.with_port(7500));
    let words = format!("fleet plan {} --keepers {a},{b},{c}", plans.display());
    fleet.bench.tidelock(&words).expect(0).says("keeper-a.json").says("worker.json");
}

#[test]
fn a_keeper_moves_with_an_empty_disk_and_old_plans_go_on_working() {
    let mut fleet = started(3);
    let earlier = fleet.client(Role::Worker);
    fleet.kill(C);
    fleet.commit(0..10);
    fleet.wipe(B);
    move_b(&fleet);
    fleet.restart(&[A, B, C]);
    commit(&earlier, 10..20).unwrap();
    fleet.expect(&[A, B, C], 0..20);
    fleet.kill(A);
    fleet.commit(20..30);
    assert_eq!((read(&earlier).unwrap().len(), fleet.skipped()), (30, vec![]));
}

#[test]
fn a_keeper_that_still_runs_at_its_old_address_is_in_no_second_majority() {
    let mut fleet = started(3);
    let earlier = fleet.client(Role::Worker);
    move_b(&fleet);
    fleet.restart(&[C]);
    let (plan, log) = (fleet.local.plan(B), fleet.bench.path("new-b.log"));
    let _new_b = Process::start_group(binary("tidelock"), &log, |command| {
        command.args(["fleet", "keeper"]).arg(plan).arg(fleet.bench.path("new-b"))
    })
    .unwrap();
    let waits = Some(Standing::WaitingFor(vec!["a".into()]));
    eventually("the new plans wait for a", || [B, C].iter().all(|&it| fleet.standing(it) == waits));
    commit(&earlier, 0..10).unwrap();
    fleet.restart(&[A]);
    fleet.expect(&[A, B, C], 0..10);
}
