//! Python's exceptions under a restart policy. An exit fails the run by itself, and an exception for a mistake
//! fails it as a report, whoever has caught it and whatever follows.

use std::process::Command;

use serde_json::json;
use tidelock_tests::contract::Verdict::{self, End, Passed, Report};
use tidelock_tests::contract::{RUNS_ON, THREAD_ASSERTS, check, judge, python, verdict};
use tidelock_tests::{Bench, execute, root};

fn check_python(head: &str, cases: &[(&str, Verdict)]) {
    let head = format!(
        "import json, logging, os, sys, threading, time, traceback\n\
         def bug(): return {{}}['k']\n\
         def connect(): raise ConnectionRefusedError\n{head}"
    );
    let commands = ["python3 /scenario/app.py", "python3 -m app 2> /dev/null"];
    check(commands.into_iter().flat_map(|command| {
        let head = &head;
        cases.iter().map(move |(script, expected)| {
            let found = verdict(command, &format!("{head}{script}"), "");
            (format!("{command}: {script}"), found, *expected)
        })
    }));
}

#[test]
fn a_defect_that_may_be_the_reason_is_hidden_by_no_wrapper_thread_or_exit_handler() {
    let head = "import atexit, sys, threading, time, traceback\n\
                def fail(): time.sleep(1); raise OSError\n";
    let cases = [
        (
            "try: 1 + ''\nexcept TypeError: traceback.print_exc(); time.sleep(0.1); sys.exit(1)",
            Report,
        ),
        ("atexit.register(fail); assert False", Report),
        ("threading.Thread(target=fail).start(); assert False", Report),
        ("threading.Thread(target=fail).start(); raise ConnectionError", End),
    ];
    let commands = ["python3 /scenario/app.py", "sh -c 'python3 /scenario/app.py || exit'"];
    check(commands.into_iter().flat_map(|command| {
        cases.map(|(script, expected)| {
            let found = verdict(command, &format!("{head}{script}"), "");
            (format!("{command}: {script}"), found, expected)
        })
    }));
}

#[test]
fn a_mistake_that_was_handled_and_printed_is_a_report_whatever_follows() {
    let head = "import atexit, sys, threading, time, traceback\n\
                def farewell(): time.sleep(3); print('bye', file=sys.stderr)\n";
    let handled = |then| format!("try: 1 + ''\nexcept TypeError: traceback.print_exc()\n{then}");
    let harmless = "try: raise OSError\nexcept OSError: traceback.print_exc()";
    let hook = "sys.excepthook = traceback.print_exception";
    let cases = [
        (handled("time.sleep(3); sys.exit('fatal')"), Report),
        (handled("time.sleep(3); raise ConnectionError"), Report),
        (handled("sys.exit(1)"), Report),
        (handled("sys.exit('fatal')"), Report),
        (handled("time.sleep(3); assert False"), Report),
        (handled("farewell(); sys.exit(1)"), Report),
        (handled("atexit.register(farewell); sys.exit(1)"), Report),
        (handled("time.sleep(0.01); sys.exit('fatal')"), Report),
        (handled("time.sleep(3); sys.stderr.write('bye'); sys.exit(1)"), Report),
        (handled("time.sleep(3); atexit.register(print, file=sys.stderr); sys.exit(1)"), Report),
        (format!("{harmless}\ntime.sleep(3); sys.stderr = sys.stdout; assert False"), Report),
        ("atexit.register(farewell); 1 + ''".into(), Report),
        ("sys.stdout = open('/dev/full', 'w'); print(); assert False".into(), Report),
        ("threading.Thread(target=farewell).start(); 1 + ''".into(), Report),
        (format!("{hook}; atexit.register(farewell); 1 + ''"), Report),
    ];
    let commands = ["python3 /scenario/app.py", "python3 -m app 2> /dev/null"];
    check(commands.into_iter().flat_map(|command| {
        cases.iter().map(move |(script, expected)| {
            let found = verdict(command, &format!("{head}{script}"), "");
            (format!("{command}: {script}"), found, *expected)
        })
    }));
}

#[test]
fn a_defect_that_was_printed_is_hidden_by_no_later_exception_or_status() {
    check_python(
        "try: bug()\nexcept KeyError as error:\n ",
        &[
            ("traceback.print_exc(); raise RuntimeError('fatal')", Report),
            ("traceback.print_exc(); time.sleep(2); sys.exit(3)", Report),
            ("traceback.print_exc()", Report),
            ("traceback.print_exc(); os.kill(os.getpid(), 15)", Report),
            ("traceback.print_exc(); os.execlp('false', 'false')", Report),
            (
                "traceback.print_exc()\n try: connect()\n except OSError: traceback.print_exc(); exit(1)",
                Report,
            ),
            ("print(json.dumps({'error': traceback.format_exc()})); exit(1)", Report),
            ("sys.stderr.write(repr(error)); exit(2)", End),
            ("logging.exception('fatal'); exit(1)", Report),
            ("traceback.print_exc(); time.sleep(99)", Report),
        ],
    );
    check_python(
        "def run(code): thread = threading.Thread(target=code); thread.start(); thread.join()\n",
        &[
            ("run(bug); time.sleep(2); exit('the worker is gone')", Report),
            ("run(bug); connect()", Report),
            ("run(connect); exit(1)", End),
        ],
    );
    let script = "import traceback\ntry: 1 + ''\nexcept TypeError: traceback.print_exc()";
    assert_eq!(verdict("sh -c 'python3 /scenario/app.py; exit'", script, ""), Report);
}

#[test]
fn a_failed_lookup_or_a_type_error_is_no_report_as_an_earlier_link_of_a_chain() {
    check_python(
        "",
        &[
            ("try: bug()\nexcept KeyError:\n raise ValueError('no such setting')", End),
            ("try: bug()\nexcept KeyError as error: raise ValueError(repr(error)) from error", End),
            ("try: os.environ['PEER']\nexcept KeyError: connect()", End),
            ("try: os.connection\nexcept AttributeError: connect()", Report),
            ("try: int(None)\nexcept TypeError: raise ValueError('no port')", End),
            ("try: {}['k']\nexcept (OSError, LookupError): connect()", End),
            ("try: {}['k']\nfinally: connect()", End),
            ("try: os.connection\nexcept Exception: connect(); raise", Report),
            ("try: [][0]\nexcept KeyError: pass\nfinally: connect()", End),
            ("with open('/dev/full', 'w') as file: file.write('a'); {}['k']", End),
            ("try: bug()\nexcept Exception as error: raise OSError from error", End),
            (
                "try:\n try: {}['k']\n except KeyError: connect()\n\
                 except OSError: print(json.dumps(traceback.format_exc())); exit(1)",
                End,
            ),
            ("try: bug()\nfinally: os.remove('pid')", End),
            ("try: 1 + ''\nfinally: connect()", End),
            ("try: assert False\nexcept Exception as error: raise OSError from error", Report),
        ],
    );
}

#[test]
fn a_link_of_a_chain_may_be_in_a_compiled_module() {
    let bench = Bench::default();
    bench.write("lookup.py", "try: {}['k']\nexcept KeyError: raise ConnectionRefusedError");
    let mut compile = Command::new("/usr/bin/python3");
    compile.args(["-m", "compileall", "--invalidation-mode=unchecked-hash"]);
    execute(compile.arg(bench.path("lookup.py"))).expect(0);
    let scenario = r#"general: { stop_time: 30s }
hosts: { db: { processes: [{ path: sh, restart: always, expected_final_state: running,
    args: [-c, "mkdir old || exec sleep 99; cd /scenario; exec python3 -c 'import lookup'"] }] } }"#;
    assert_eq!(judge(&bench, scenario), End);
}

#[test]
fn a_traceback_that_has_waited_in_a_buffer_is_a_report() {
    check_python(
        "sys.stderr = open(2, 'w', 8192, closefd=False)\n\
         def go_on(file):\n try: bug()\n except KeyError: traceback.print_exc(file=file)\n time.sleep(3)\n",
        &[
            ("go_on(sys.stderr); exit(1)", Report),
            ("go_on(sys.stdout); exit(1)", Report),
            ("bug()", Report),
            ("connect()", End),
        ],
    );
    let script = "import sys, time, traceback\nsys.stderr = open(2, 'w', 8192, closefd=False)\n\
                  try: 1 + ''\nexcept TypeError: traceback.print_exc()\ntime.sleep(3)\n";
    for end in ["exit('away')", "exit(1)", "print('away', file=sys.stderr, flush=True); exit(1)"] {
        let found = verdict("python3 /scenario/app.py", &format!("{script}{end}"), "");
        assert_eq!(found, Report, "{end}");
    }
}

#[test]
fn a_report_that_the_scenario_calls_harmless_hides_no_other() {
    let script = "import time, traceback\ntry: {}['colour']\nexcept KeyError: traceback.print_exc()\n\
                  time.sleep(3)\n";
    let with = |end, host| verdict("python3 /scenario/app.py", &format!("{script}{end}"), host);
    let harmless = "allow: [{ report: \"KeyError: 'colour'\" }]";
    assert_eq!(with("exit('the peer is away')", ""), Report);
    assert_eq!(with("exit('the peer is away')", harmless), End);
    assert_eq!(with("exit('the peer is away')", "allow: [{ program: sh, crash: true }]"), End);
    assert_eq!(with("exit(repr(KeyError('b')))", harmless), End);
    assert_eq!(with("{}['size']", harmless), Report);
    assert_eq!(with("exit(str([TypeError('a'), \"KeyError: 'colour'\"]))", harmless), End);
    let probe = "python3 -Sc 'assert False, \"no such feature\"'; exit 3";
    assert_eq!(verdict("sh /scenario/app.py", probe, "allow: [{ report: no such }]"), End);
}

#[test]
fn a_harmless_report_has_some_words_and_may_have_its_numbers() {
    let run = |text: &str| {
        let process = json!({ "path": "sh", "args": ["-c", "python3 -Sc '{}[17]'; exit 0"] });
        let host = json!({ "processes": [process], "allow": [{ "report": text }] });
        let scenario = json!({ "general": { "stop_time": "5s" }, "hosts": { "db": host } });
        Bench::default().run(&scenario.to_string(), "run", "")
    };
    run("").expect(2).says("could be in any line");
    run(": ").expect(2).says("could be in any line");
    run("KeyError: 18").expect(1).says("KeyError: 17");
    run("KeyError: 17").expect(0);
    run("KeyError: N").expect(0);
}

#[test]
fn pythons_defect_is_found_wherever_it_has_pointed_its_stderr() {
    let setups = [
        "sys.stderr = open('log', 'w', buffering=1)",
        "sys.stdout = sys.stderr = open('log', 'w'); print('up')",
        "import logging; logging.basicConfig(filename='log')\n\
         sys.excepthook = lambda *it: logging.error('died', exc_info=it)",
    ];
    let entry = format!("{RUNS_ON}, restart: always");
    check(setups.into_iter().flat_map(|setup| {
        [("assert False", Report), ("raise OSError", End)].map(|(end, expected)| {
            let script = format!("{setup}; time.sleep(5); {end}");
            (script.clone(), python(&script, &entry, ""), expected)
        })
    }));
    let unheard = "sys.stderr = open(os.devnull, 'w'); time.sleep(5); assert False";
    assert_eq!(python(unheard, &entry, ""), End);
    let beside = format!("sys.stderr = sys.stdout; {THREAD_ASSERTS}; time.sleep(99)");
    assert_eq!(python(&beside, RUNS_ON, ""), Report);
    let closed = |script| verdict("python3 /scenario/app.py 2>&-", script, "");
    assert_eq!(["assert False", "exit(1)"].map(closed), [End; 2]);
}

#[test]
fn a_handler_that_logs_to_a_file_and_exits_hides_no_defect_by_naming_it() {
    let cases = [
        ("KeyError", "logging.exception('fatal'); sys.exit(1)", Report),
        ("KeyError", "logging.exception('fatal')\n time.sleep(2)\n sys.exit(1)", Report),
        ("KeyError", "logging.exception('fatal'); is_done = True", Report),
        ("AssertionError", "logging.error('fatal: %r', error); sys.exit(1)", End),
        ("KeyError", "logging.error('bad request: %r', error)", End),
        ("KeyError", "logging.exception('bad request')\n if is_done:\n  sys.exit(1)", Report),
        ("KeyError", "logging.exception('bad request'); is_done = lacks_peer()", Report),
        ("OSError", "logging.error('fatal: %r', error); sys.exit(1)", End),
    ];
    check(cases.map(|(kind, handler, expected)| {
        let script = format!(
            "import logging, socket, sys, time; logging.basicConfig(filename='log'); is_done = False\n\
             def lacks_peer(): return socket.socket().connect_ex(('127.0.0.1', 1))\n\
             try:\n raise {kind}('a')\nexcept {kind} as error:\n {handler}\n\
             is_done or time.sleep(1); sys.exit(1)"
        );
        (format!("{kind}: {handler}"), verdict("python3 /scenario/app.py", &script, ""), expected)
    }));
}

#[test]
fn bad_input_that_is_logged_with_its_traceback_is_a_report_whatever_follows() {
    let head = std::fs::read_to_string(root().join("tests/programs/reports/senders.py")).unwrap();
    let cases = [
        ("pass", Report),
        ("peer.send(b'400')", Report),
        ("threading.Timer(0.1, client.close).start(); peer.recv(9)", Report),
        ("answer(b'newer term'); select.select([client], [], [])", Report),
        ("attempt(socket.socket(socket.AF_UNIX).connect, 'db.sock')", Report),
        ("attempt(socket.create_connection, ('nowhere', 1))", Report),
        ("raise ConnectionRefusedError", Report),
    ];
    check(cases.map(|(next, expected)| {
        let script = format!(
            "{head}logging.basicConfig(filename='log')\n\
             try: {{}}['colour']\nexcept KeyError: logging.exception('bad request')\n{next}\nexit(1)"
        );
        (next.into(), verdict("python3 /scenario/app.py", &script, ""), expected)
    }));
}

#[test]
fn it_is_one_though_it_was_caught_by_name() {
    let cases = [
        ("{}['name']", "KeyError", Report),
        ("int(None)", "(TypeError, ValueError)", Report),
        ("{}['name']", "Exception", Report),
        ("serve()", "KeyError", Report),
        ("assert False", "AssertionError", Report),
    ];
    check(cases.map(|(action, kinds, expected)| {
        let script = format!(
            "import logging, time; logging.basicConfig(filename='log')\ndef serve(): {{}}[1]\n\
             try:\n {action}\nexcept {kinds}:\n logging.exception('bad request')\n\
             time.sleep(1); exit('the peer is away')"
        );
        (script.clone(), verdict("python3 /scenario/app.py", &script, ""), expected)
    }));
}

/// No table knows the name of a program's own class, whatever it derives from.
#[test]
fn an_exception_of_its_own_fails_the_run_by_ending_a_thread_or_the_process() {
    let cases = [
        ("class kind(AssertionError): pass", Report),
        ("class Broken(AssertionError): pass\nclass kind(\n Broken,\n): pass", Report),
        ("kind = type('Broken', (AssertionError,), {})", Report),
        ("kind = type('Worse', (ValueError, type('Broken', (AssertionError,), {})), {})", Report),
        ("base = type('Broken', (AssertionError,), {})\nclass kind(base): pass", Report),
        ("kind = type('Lost', (OSError,), {})", Report),
        ("other = type('OSError', (AssertionError,), {}); kind = OSError", Passed),
    ];
    check(cases.map(|(classes, if_in_thread)| {
        let script = format!("{classes}\ndef fail(): raise kind('two leaders')\n");
        let in_thread = format!("{script}threading.Thread(target=fail).start(); time.sleep(99)");
        let in_main = verdict("python3 -u /scenario/app.py", &(script + "fail()"), "");
        (classes.into(), [python(&in_thread, RUNS_ON, ""), in_main], [if_in_thread, End])
    }));
}
