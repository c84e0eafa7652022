//! Defects that must be heard, whoever has started the process that shows them, and in whichever version.

use serde_json::json;
use tidelock_tests::Bench;
use tidelock_tests::contract::RUNS_ON;
use tidelock_tests::images::Layer;
use tidelock_tests::services::Script;

/// A host whose test orders `command` on `db`, and throws its output away.
fn ordering(command: &str) -> String {
    let text = "exec 3<>/dev/tidelock/channel; echo \"$0\" >&3; read -r reply <&3";
    let order = json!({ "do": "run", "hosts": "db", "command": ["sh", "-c", command] });
    let process =
        json!({ "path": "bash", "args": ["-c", text, order.to_string()], "may_order": true });
    format!("test: {{ processes: [{process}] }}")
}

#[test]
fn what_an_ordered_command_writes_is_judged_on_its_host() {
    let history = r#"echo 'history: {"type":"invoke","f":"read"}'; echo 'history: {"type":"ok","f":"read","value":7}'"#;
    for (command, rest, words) in [
        ("echo AssertionError >&2", "", "reported: AssertionError"),
        ("echo AssertionError > file", "", "reported: AssertionError"),
        ("echo corrupt", "checks: [{ must_not_print: corrupt, hosts: db }]", "corrupt"),
        (history, "checks: [{ history: linearizable, hosts: db }]", "a read of 7"),
    ] {
        let other_hosts = &ordering(command);
        Script { other_hosts, rest, ..Script::of(":") }.run().expect(1).says(words);
    }
}

#[test]
fn an_ordered_command_makes_no_service_ready() {
    let (process, other_hosts) =
        (&format!("{RUNS_ON}, ready: {{ prints: up }}"), &ordering("echo up"));
    Script { process, other_hosts, ..Script::of("sleep 1d") }.run().expect(1).says("never ready");
}

#[test]
fn a_python_process_that_dies_of_a_mistake_is_heard_under_any_name() {
    for (exception, code) in [("ValueError", 1), ("ConnectionResetError", 0)] {
        let worker =
            format!("m.Process(target=exec, args=[\"raise {exception}\"], name=\"indexer\")");
        Script::of(&format!("python3 -c 'import multiprocessing as m; {worker}.start()'"))
            .run()
            .expect(code);
    }
}

const UPGRADE: &str = "faults: [{ do: upgrade, at: 10s, hosts: db, to: new }]";
const NEW_VERSION: &str = "versions: { new: { environment: { NEW: 'yes' } } }";

#[test]
fn every_version_can_report_through_the_sdks_file() {
    let set_up = r#"{"antithesis_setup":{"status":"complete"}}"#;
    let wrong = r#"{"antithesis_assert":{"assert_type":"always","message":"sum","hit":true,"must_hit":true,"condition":false}}"#;
    let process = &format!("{RUNS_ON}, ready: {{ setup_complete: antithesis, recovery_time: 5s }}");
    for (line, code) in [("{}", 0), (wrong, 1)] {
        let text = format!(
            "(echo '{set_up}'; [ $NEW ] && echo '{line}') >> $ANTITHESIS_SDK_LOCAL_OUTPUT; exec sleep 1d"
        );
        let rest = &format!("{UPGRADE}\nchecks: [{{ assertions: antithesis }}]");
        // The old version's subshell has written the line of `ready`, and exits with 1.
        let host = &format!("{NEW_VERSION}, allow: [{{ program: bash, exit: 1 }}]");
        let ended = Script { process, host, rest, ..Script::of(&text) }.run().expect(code);
        assert_eq!(ended.stderr.contains("`sum` was false"), code == 1);
    }
}

#[test]
fn an_upgrade_waits_for_a_daemon_and_its_launcher_but_not_for_a_workload() {
    for (text, process, second) in [
        ("(sleep 5; echo up; sleep 1d) &", "ready: { prints: up }", "15"),
        ("sleep 1d & sleep 5", "", "15"),
        ("exec sleep 20", "", "10"),
    ] {
        let (bench, host) = (Bench::default(), &format!("count: 2, {NEW_VERSION}"));
        let text = &format!("[ $NEW ] && date +%S >&2; {text}");
        let script = Script { process, host, rest: UPGRADE, ..Script::of(text) };
        bench.run(&script.scenario(), "run", "").expect(0);
        assert_eq!(bench.output("run", "db1", "stderr").trim(), second, "{text}");
    }
}

#[test]
fn a_new_image_runs_its_steps_again_unless_they_run_once() {
    let bench = Bench::default();
    for tag in ["old", "new"] {
        let mut layer = Layer::base();
        layer.file("bin/prepare", 0o755, 0, format!("#!/bin/sh\nsleep 1; echo {tag} > /conf"));
        layer.file("bin/server", 0o755, 0, "#!/bin/sh\ncat /conf; exec sleep 1d");
        bench.build_image(&format!("image:{tag}"), &[&layer.finish()], &[]);
    }
    for (run, keys, said) in [("usual", "", "old\nnew\n"), ("once", "runs: once", "old\n")] {
        let processes = format!(
            "{{ path: /bin/prepare, {keys} }}, {{ path: /bin/server, after: ./prepare, {RUNS_ON} }}"
        );
        let host = format!(
            "image: 'image#old', user: root, versions: {{ new: {{ image: 'image#new' }} }}, processes: [{processes}]"
        );
        let scenario =
            format!("general: {{ stop_time: 30s }}\nhosts: {{ db: {{ {host} }} }}\n{UPGRADE}");
        bench.run(&scenario, run, "").expect(0);
        assert_eq!(bench.output(run, "db", "stdout"), said);
    }
}

#[test]
fn a_history_that_an_order_passes_on_counts_once() {
    for (value, hosts, code, words) in
        [("null", "", 0, "passed"), ("7", "", 1, "a read of 7"), ("7", "hosts: test", 1, "flush")]
    {
        let text = &format!(
            r#"cat > client <<'END'
echo 'history: {{"type":"invoke","f":"read"}}'; sleep 1; echo 'history: {{"type":"ok","f":"read","value":{value}}}'
END"#
        );
        let order =
            "path: /dev/tidelock/order, args: run db -- sh client, start_time: 1s, may_order: true";
        let other_hosts = &format!("test: {{ processes: [{{ {order} }}] }}");
        let rest = &format!("checks: [{{ history: linearizable, {hosts} }}]");
        Script { other_hosts, rest, ..Script::of(text) }.run().expect(code).says(words);
    }
}
