//! Credentials, and what a worker tells the outside.

use std::fs;
use std::process::Command;

use tidelock_tests::fleet::{Fleet, Node, OWNER, READER, WORKER};
use tidelock_tests::sweeps::{TINY, tiny_bench};
use tidelock_tests::{eventually, execute};

const SWEEP: &str = "sweep tiny/scenario.yaml --seeds 1..4 --rerun-percent 0 --store test";

#[test]
fn only_an_owner_submits_and_a_reader_is_no_worker() {
    let fleet = Fleet::plan(tiny_bench(), 1, 2).started();
    for plan in [READER, WORKER] {
        fleet.bench.tidelock(&format!("{SWEEP} --fleet {plan}")).expect(2);
    }
    fleet.as_reader("worker").expect(2);
    fleet.as_reader("results test").expect(2);
}

#[test]
fn no_secret_is_logged_or_stored_and_metrics_count_the_results() {
    let mut fleet = Fleet::plan(tiny_bench(), 1, 2).started();
    let metrics = format!("{}:19464", fleet.local.keepers[0].address.host());
    fleet.bench.write("tiny/scenario.yaml", TINY.replace("./gate", "\"sh -c 'env; false'\""));
    fleet.start_with(Node::Worker(0), |command| {
        command.args(["--allow-checkers", "--jobs=1", "--metrics", &metrics]);
        command.env("AWS_SECRET_ACCESS_KEY", "correct-horse-battery")
    });

    let swept = fleet.as_owner(SWEEP).expect(1).says("4 failed");
    fleet.as_reader("fetch test --seed 4 --out run").expect(0);
    let manifest = fs::read_to_string(fleet.bench.path("run/manifest.json")).unwrap();
    let log = fleet.log(Node::Worker(0));
    for line in log.lines() {
        assert!(serde_json::from_str::<serde_json::Value>(line).unwrap()["message"].is_string());
    }
    let said = format!("{swept:?}{manifest}{log}");
    assert!(!manifest.contains("AWS_") && !said.contains("correct-horse-battery"));
    for plan in [OWNER, WORKER] {
        let plan = fs::read_to_string(fleet.bench.path(plan)).unwrap();
        let plan: serde_json::Value = serde_json::from_str(&plan).unwrap();
        let key = plan["credentials"]["key"].as_str().unwrap().lines().nth(1).unwrap();
        assert!(!said.contains(key));
    }

    let mut scrape = Command::new("curl");
    scrape.args(["--noproxy", "*", &format!("http://{metrics}/metrics")]);
    let finished = "tidelock_seeds_total{event=\"finished\"} 3";
    eventually(finished, || execute(&mut scrape).stdout.contains(finished));
}
