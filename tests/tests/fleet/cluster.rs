//! `tidelock cluster` on a copy of another's folder.

use std::fs;
use std::process::Command;

use tidelock_tests::fleet::{Fleet, Process};
use tidelock_tests::{Bench, binary, eventually, execute};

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
