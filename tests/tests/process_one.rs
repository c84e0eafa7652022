//! A container's command is process 1 of a namespace of ids, and a probe for a user namespace gets an answer.

use std::process::Command;

use serde_json::json;
use tidelock_tests::imports::{compose, ends_with, passes};
use tidelock_tests::{Bench, MAY_CRASH, alone, execute};

fn contained(path: &str, arguments: &str) -> String {
    format!(
        "general: {{ stop_time: 1h }}\n\
         hosts: {{ host: {{ processes: [{{ path: {path}, args: [{arguments}], container: {{ pid_1: true }} }}] }} }}\n"
    )
}

#[test]
fn every_id_is_that_of_a_namespace_of_linux() {
    let bench = Bench::default();
    bench.compile("programs/process_one.c", &[]);
    let mut unshare = Command::new("unshare");
    unshare.args("--map-root-user --pid --fork --mount-proc setsid ./process_one".split(' '));
    let linux = execute(unshare.current_dir(bench.path(""))).expect(0).stdout;
    bench.run(&contained("./process_one", ""), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), linux);
    bench.tidelock("replay run --no-fast-path --strict-lockstep").expect(0);
}

#[test]
fn guests_that_name_tasks_print_the_same_in_a_namespace() {
    let guests = "task_futex task_futex2 task_identity task_ipc task_wait task_meddling task_compare task_seccomp task_exec \
        signal_delivery time_timers file_terminal file_asynchronous files_locks files_leases socket_passing";
    for name in guests.split(' ') {
        let bench = Bench::default();
        bench.compile(&format!("guests/{name}.c"), &[]);
        let script = format!("-c, '/scenario/{name}; exit'");
        let inside = contained("sh", &script) + MAY_CRASH;
        bench.run(&inside.replace("pid_1: true", "pid_1: false"), "outside", "").expect(0);
        bench.run(&inside, "inside", "").expect(0);
        let [outside, inside] =
            ["outside", "inside"].map(|run| bench.output(run, "host", "stdout"));
        assert!(!outside.is_empty() && inside.lines().count() == outside.lines().count(), "{name}");
        // The container's process 1 is its user's, and the host's is root's.
        for (inside, outside) in inside.lines().zip(outside.lines()) {
            assert!(
                inside == outside || outside.contains("(1, "),
                "{name}: {inside}, not {outside}"
            );
        }
    }
}

#[test]
fn a_stale_file_of_ids_names_the_new_start() {
    let script =
        "if [ -e /pid ] && kill -0 $(cat /pid); then exit 7; fi; echo $$ > /pid; sleep 999";
    let restart = "faults: [{ do: kill, at: 20s }]";
    let with = |has_init| compose(&[(script, json!({ "init": has_init, "restart": "always" }))]);
    ends_with(1, &with(false), restart).says("exited with 7");
    passes(&with(true), restart);
}

#[test]
fn a_probe_runs_in_its_containers_namespace() {
    let test = "grep -q marker /proc/1/cmdline && test $$PPID = 0 && kill -0 1";
    let keys = json!({ "healthcheck": { "test": test.replace("grep", "busybox grep"), "interval": "1s" } });
    passes(&compose(&[("sleep 999; : marker", keys)]), "");
}

#[test]
fn to_reap_an_orphan_is_not_to_collect_its_status() {
    let orphan = "(sh -c 'sleep 1; exit 5' &); sleep 3; sleep 3; true";
    for has_init in [false, true] {
        ends_with(1, &compose(&[(orphan, json!({ "init": has_init }))]), "")
            .says("exited with 5 could not be decided");
    }
}

#[test]
fn a_probe_for_a_namespace_gets_an_answer_of_linux() {
    let bench = Bench::default();
    let script =
        "-c, 'unshare --user true; unshare --net true; cat /proc/sys/user/max_user_namespaces'";
    bench.run(&contained("sh", script), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "0\n");
    let errors = bench.output("run", "host", "stderr");
    assert!(errors.contains("No space left") && errors.contains("not permitted"), "{errors}");
    let as_root = alone("unshare", "--net true").replace("path:", "user: root, path:");
    bench.run(&as_root, "root", "").expect(3).says("unshare:namespaces");
}
