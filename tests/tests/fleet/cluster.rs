//! The folder of `tidelock cluster`.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tidelock_fleet::Client;
use tidelock_ledger::{Body, Fact, Ledger};
use tidelock_tests::fleet::{Fleet, Node, Plan, Process};
use tidelock_tests::{Bench, alone, binary, eventually, execute};

#[test]
fn a_copy_of_a_running_cluster_is_never_called_ready() {
    let original = Fleet::plan(Bench::default(), 1, 2).started();
    let (copy, log) = (original.bench.path("copy"), original.bench.path("copy.log"));
    fs::create_dir(&copy).unwrap();
    execute(Command::new("cp").arg("-a").arg(original.local.plans()).arg(&copy)).expect(0);
    for path in original.local.servers().map(|server| original.local.log(server)) {
        fs::copy(&path, copy.join(path.file_name().unwrap())).unwrap();
    }
    let cluster = Process::start_group(binary("tidelock"), &log, |command| {
        command
            .args(["cluster", "--workers=1"])
            .arg(&copy)
            .env("XDG_STATE_HOME", original.bench.path("state"))
    });
    let (mut cluster, said) = (cluster.unwrap(), || fs::read_to_string(&log).unwrap());
    eventually("it has decided", || cluster.check().is_err() || said().contains("ready;"));
    assert!(said().contains("can't listen on") && !said().contains("ready;"), "{}", said());
}

#[test]
fn a_cluster_does_not_wait_for_a_shelf_that_it_does_not_start() {
    let mut fleet = Fleet::plan(Bench::default(), 1, 2);
    let (folder, log) = (fleet.bench.path("cluster"), fleet.bench.path("cluster.log"));
    fs::create_dir(&folder).unwrap();
    execute(Command::new("cp").arg("-a").arg(fleet.local.plans()).arg(&folder)).expect(0);
    fleet.start(Node::Keeper(0));
    let address = fleet.local.shelves[0].address.with_port(7419).to_string();
    let joined = Fact::of_fleet(Body::ShelfJoined { name: "added".into(), address });
    let keeper = Plan::read(&fleet.local.plan(Node::Keeper(0))).unwrap();
    let client = Client::new(&keeper).unwrap().with_receipts_in(fleet.bench.path("receipts"));
    tokio::runtime::Runtime::new().unwrap().block_on(client.append(&[joined])).unwrap();
    fleet.kill(Node::Keeper(0));
    execute(Command::new("mv").arg(fleet.local.disk(Node::Keeper(0))).arg(&folder)).expect(0);
    let _cluster = Process::start_group(binary("tidelock"), &log, |command| {
        command.args(["cluster", "--workers=0"]).arg(&folder);
        command.env("XDG_STATE_HOME", fleet.bench.path("state"))
    });
    eventually("it is ready", || fs::read_to_string(&log).unwrap().contains("ready;"));
    fleet.status().expect(1).says("added");
}

#[test]
fn a_scenario_beside_a_cluster_runs_and_does_not_see_it() {
    let bench = Bench::default();
    fs::set_permissions(bench.path(""), Permissions::from_mode(0o755)).unwrap();
    bench.write("s.yaml", alone("/bin/ls", "/scenario"));
    let log = bench.path(".tidelock-log");
    bench.tidelock("run s.yaml --out before").expect(0);
    let _cluster = Process::start_group(binary("tidelock"), &log, |command| {
        command.args(["cluster", "--workers=0"]).arg(bench.path("cluster"));
        command.env("XDG_STATE_HOME", bench.path(Bench::CACHE))
    });
    eventually("it is ready", || fs::read_to_string(&log).unwrap().contains("ready;"));
    bench.tidelock("run s.yaml --out after").expect(0);
    assert_eq!(bench.digest("after"), bench.digest("before"));
}
