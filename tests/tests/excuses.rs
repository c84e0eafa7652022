//! Nothing but its own reason excuses a failure: no earlier warning, no pipe, no script and no name.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use serde_json::json;
use tidelock_tests::Bench;
use tidelock_tests::contract::Verdict::{self, End, Passed};
use tidelock_tests::contract::{RUNS_ON, check, judge, python};

/// `keys` add to the entry of the `script`, and `rest` to its scenario.
fn bash(script: &str, keys: &str, rest: &str) -> Verdict {
    let process = format!("{{ path: bash, args: {}, {keys} }}", json!(["-c", script]));
    let hosts = format!("hosts: {{ db: {{ processes: [{process}] }} }}");
    judge(&Bench::default(), &format!("general: {{ stop_time: 30s }}\n{hosts}\n{rest}"))
}

#[test]
fn only_the_fatal_message_can_name_the_error_of_the_disk() {
    let cases = [
        ("say(error); say('confirmed'); time.sleep(0.3); exit('fatal: a record is missing')", End),
        ("say(error); time.sleep(0.01); exit('a record is missing')", End),
        ("say(f'warning: {error}'); exit('fatal: a record is missing')", End),
        ("say(f'WARN {error}'); say('confirmed'); time.sleep(0.3); exit(7)", End),
        ("say(error); time.sleep(0.3); say('fatal: a record is missing'); os.abort()", End),
        (
            "say('write: Input/output error'); time.sleep(0.3); say('a record is missing'); os.abort()",
            End,
        ),
        ("say(f'error: {error}'); time.sleep(0.3); exit('a record is missing, exiting')", End),
        ("say(f'CRITICAL {error}'); time.sleep(0.3); exit('error: a record is missing')", End),
        ("say(f'CRITICAL {error}'); time.sleep(0.3); exit('shutdown complete')", Passed),
        ("say(f'error: {error}'); say('Exiting...'); time.sleep(0.3); exit('cleaned up')", Passed),
        (
            "say(f'fatal: {error}'); time.sleep(0.3); os.system('echo error: no server'); exit(1)",
            Passed,
        ),
        ("say(error); exit('fatal: cannot go on')", Passed),
        ("say(f'fatal: {error}'); time.sleep(0.05); exit('shut down')", Passed),
        ("exit(f'warning: {error}')", Passed),
        ("exit(f'Error: cannot save\\n\\nCaused by:\\n    {error}')", Passed),
        ("raise RuntimeError('cannot save')", Passed),
        ("say(f'panic: {error}'); dump('main.checkError(...)'); exit(2)", Passed),
        ("say(error); dump('  at save'); exit('fatal: cannot save')", Passed),
        (
            "say(error); dump('  at save'); time.sleep(0.01); exit('fatal: a record is missing')",
            End,
        ),
    ];
    check(cases.map(|(answer, expected)| {
        let script = format!(
            "def say(text): print(text, file=sys.stderr)\n\
             def dump(frame): [say(frame) or time.sleep(0.001) for _ in range(20)]\n\
             try: open('journal', 'w')\nexcept OSError as error: {answer}\ntime.sleep(99)"
        );
        let found = python(&script, RUNS_ON, "faults: [{ do: disk_full, at: 0s, for: 20s }]");
        (answer.into(), found, expected)
    }));
}

#[test]
fn a_pause_does_not_cut_the_fatal_message_of_a_young_start_in_two() {
    let script = "echo x > f && exec sleep 99; echo aborting; echo fatal: no journal; exit 1";
    let faults = "faults: [{ do: disk_full, at: 0s, for: 20s }, { do: pause, on_output: aborting, for: 50ms }]";
    assert_eq!(bash(script, &format!("{RUNS_ON}, start_time: 5s"), faults), Passed);
}

#[test]
fn a_pipe_excuses_only_the_zombie_of_a_filter_that_has_found_nothing() {
    let cases = [
        ("exec sleep 1d < <(sleep 1; exec perl -e 'exit 1')", End),
        ("exec sleep 1d < <(sleep 1; exec sh -c 'exit 1')", End),
        ("exec sleep 1d < <(sleep 1; exit 3)", End),
        ("exec sleep 1d < <(sleep 1; exec grep word missing)", End),
        ("perl -e 'sleep 1; close STDOUT; exit 1' & exec sleep 1d", End),
        ("exec sleep 1d < <(sleep 1; echo a | grep b)", Passed),
        ("exec sleep 1d < <(sleep 1; exec diff /etc/hosts /dev/null)", End),
    ];
    check(cases.map(|(script, expected)| (script.into(), bash(script, RUNS_ON, ""), expected)));
}

#[test]
fn a_script_does_not_drop_the_status_of_the_server_that_got_ready() {
    let server = "server() { exec python3 -uc \"import signal, socket, time
signal.signal(15, lambda *_: exit(1)); port = socket.create_server(('', 5000)); print('up')
time.sleep(5); exit($1)\"; }";
    let cases = [
        ("(server 3); echo cleaned", "", End),
        ("(server 3) & wait", "", End),
        ("false; (server 0); echo cleaned", "", Passed),
        ("server 3 & sleep 2; kill $!; wait", "", End),
        ("server 3 & sleep 2; kill -9 $!; wait", "", Passed),
        ("(server 0); echo cleaned", "faults: [{ do: kill, at: 2s, for: 1s }]", Passed),
        ("(server 0); echo cleaned", "faults: [{ do: restart, at: 2s }]", Passed),
    ];
    assert_eq!(bash(&format!("{server}; (server 3) | cat"), "ready: { port: 5000 }", ""), End);
    for ready in ["ready: { prints: up }", "ready: { port: 5000 }"] {
        check(cases.map(|(script, rest, expected)| {
            let found = bash(&format!("{server}; {script}"), ready, rest);
            (format!("{ready} {script} {rest}"), found, expected)
        }));
    }
}

#[test]
fn an_assertion_is_never_taken_for_one_of_tidelocks_own_claims() {
    let sweep = |name: &str, condition: bool, faults: &str| {
        let bench = Bench::default();
        let assertion = json!({ "antithesis_assert": {
            "hit": true, "must_hit": true, "assert_type": "sometimes", "condition": condition, "message": name,
        }});
        bench.write("line", format!("{assertion}\n"));
        let process =
            "{ path: sh, args: [-c, 'cat /scenario/line > $ANTITHESIS_SDK_LOCAL_OUTPUT'] }";
        let scenario = format!(
            "general: {{ stop_time: 5s }}\nhosts: {{ db: {{ processes: [{process}] }} }}\n\
             checks: [{{ assertions: antithesis }}]\nfaults: [{faults}]"
        );
        bench.write("it.yaml", scenario);
        let ended = bench.tidelock("sweep it.yaml --seeds 1..1 --store .tidelock-store").expect(1);
        ended.stdout + &ended.stderr
    };
    let said = sweep("fault 1\n9 seeds: 9 passed\n(`x`) strikes", false, "");
    assert!(!said.contains("\n9 seeds") && said.contains("no seed met the assertion"), "{said}");
    let said = sweep("fault 1 (`do: crash`) strikes", false, "{ do: crash, at: 4s }");
    assert!(said.contains("no seed met the assertion"), "{said}");
}

#[test]
fn two_spellings_of_a_double_are_one_value_of_a_history() {
    let script = r#"for key in range(1, 200):
 value = 1000 / (key + 0.1)
 for step in ('invoke', 'write', repr(value)), ('ok', 'write', 'null'), ('invoke', 'read', 'null'), ('ok', 'read', '%.17g' % value):
  print('history: {"key": %d, "type": "%s", "f": "%s", "value": %s}' % (key, *step), flush=True)"#;
    assert_eq!(python(script, "", "checks: [{ history: linearizable }]"), Passed);
}

#[test]
fn a_script_is_judged_alike_when_it_is_run_by_its_first_line() {
    let server = "perl -e '$| = 1; print qq(up\\n); sleep 3; exit shift'";
    let cases = [
        ("SERVER 3; echo cleaned", End),
        ("timeout 1d SERVER 3; echo cleaned", End),
        ("sleep 9 | SERVER 3; echo cleaned", End),
        ("timeout 1d SERVER 0; echo cleaned", Passed),
        ("timeout 1 SERVER 3; echo cleaned", Passed),
        ("exec SERVER 0 < <(cat /etc/hosts; [ -f extra ] && cat extra)", End),
        ("exec SERVER 0 < <(printenv UNSET)", Passed),
    ];
    check(cases.map(|(script, expected)| {
        let bench = Bench::default();
        bench.write("start", format!("#!/bin/bash\n{}\n", script.replace("SERVER", server)));
        fs::set_permissions(bench.path("start"), Permissions::from_mode(0o755)).unwrap();
        let scenario = "general: { stop_time: 30s }
hosts: { db: { processes: [{ path: ./start, ready: { prints: up } }] } }";
        (script.into(), judge(&bench, scenario), expected)
    }));
}

#[test]
fn a_filter_may_find_nothing_whenever_its_reader_ends() {
    let cases = [
        ("n=$(comm -23 <(grep nothing /etc/hosts) /dev/null | wc -l)", Passed),
        ("(exec sleep 1 < <(sleep 2; grep nothing /etc/hosts)); sleep 3", Passed),
        ("n=$(sort <(cat /etc/hosts | grep nothing) | wc -l)", Passed),
        ("n=$(sort <(grep nothing missing) | wc -l)", End),
        ("exec > >(tee log); cd . && perl -e 'sleep 1; exit 1' && : &", End),
    ];
    check(cases.map(|(script, expected)| (script.into(), bash(script, "", ""), expected)));
}

#[test]
fn a_filter_is_not_excused_for_having_closed_its_stdout() {
    let cases = [
        ("(sleep 1; exec cat /etc/hosts > backup) &", Passed),
        ("(sleep 1; exec cat /etc/hosts missing > backup) &", End),
        ("(sleep 1; exec diff /etc/hosts /dev/null) &", End),
    ];
    check(cases.map(|(script, expected)| (script.into(), bash(script, "", ""), expected)));
}
