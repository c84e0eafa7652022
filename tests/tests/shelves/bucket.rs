//! A fleet whose only shelf is a bucket, which here is a small server on loopback.

use std::fs;

use tidelock_tests::fleet::{Fleet, Layout, LocalFleet, Node, OWNER, Process};
use tidelock_tests::{Ended, eventually, execute, root};

use crate::sweeps::bench;
use crate::{audit, report, rot};

#[test]
fn a_bucket_gets_each_blob_once_and_what_it_loses_is_run_again() {
    let bucket = Some("s3://traces/fleet".into());
    let mut fleet =
        Fleet::plan_as(bench(), &Layout { bucket, ..LocalFleet::loopback_layout(1, 0) });
    let host = fleet.local.keepers[0].address.host();
    fs::create_dir(fleet.bench.path("objects")).unwrap();
    let server = Process::start_group("python3", &fleet.bench.path("bucket.log"), |command| {
        command.arg(root().join("tests/programs/plain_bucket.py"));
        command.args([&host, "7480"]).arg(fleet.bench.path("objects"))
    });
    let server = server.unwrap();
    let endpoint = format!("http://{host}:7480");
    let variables = [
        ("AWS_ENDPOINT", &*endpoint),
        ("AWS_ACCESS_KEY_ID", "test"),
        ("AWS_SECRET_ACCESS_KEY", "test"),
        ("AWS_REGION", "us-east-1"),
    ];
    let client = |fleet: &Fleet, arguments: &str| -> Ended {
        execute(fleet.bench.command(arguments.split(' ')).args(["--fleet", OWNER]).envs(variables))
    };
    let start_worker = |fleet: &mut Fleet| {
        fleet.start_with(Node::Worker(0), |command| command.arg("--jobs=1").envs(variables));
    };
    fleet.start_with(Node::Keeper(0), |command| command.envs(variables));
    start_worker(&mut fleet);
    fleet.wait_until_whole();
    client(&fleet, "sweep scenario/s.yaml --seeds 1..10 --rerun-percent 0 --store test").expect(0);
    fleet.kill(Node::Worker(0));
    audit(&fleet).expect(0);
    let (objects, whole) = (fleet.bench.files("objects"), report(&fleet));
    assert!(whole["blobs"] == objects.len() && whole["copies"] == objects.len(), "{whole}");

    rot(&objects[0]);
    objects[1..].iter().for_each(|object| fs::remove_file(object).unwrap());
    audit(&fleet).expect(1).says("10 runs are lost");
    start_worker(&mut fleet);
    fleet.wait_until_whole();
    client(&fleet, "verify test").expect(0);

    drop(server);
    eventually("the outage shows", || fleet.status().expect(1).stdout.contains("the bucket"));
    assert_eq!(report(&fleet)["lost_runs"], 0);
}
