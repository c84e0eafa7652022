//! Giving up after an error of the disk: which ends and reports that excuses, the control with a sound disk,
//! and what is started again when the fault ends.

use serde_json::json;
use tidelock_tests::Bench;
use tidelock_tests::contract::Verdict::{self, End, Passed, Report};
use tidelock_tests::contract::{RUNS_ON, SHELLS, THREAD_ASSERTS, check, judge, python};

/// Runs `script` with a disk that is full for its first `seconds`, and counts its starts if it passes.
/// `keys` add to its entry.
fn starts(bench: &Bench, program: &str, script: &str, seconds: u32, keys: &str) -> Option<usize> {
    let process = format!("{{ path: {program}, args: {}, {keys} }}", json!(["-c", script]));
    let scenario = format!(
        "general: {{ stop_time: 30s }}\nhosts: {{ db: {{ processes: [{process}] }} }}\n\
         faults: [{{ do: disk_full, at: 0s, for: {seconds}s }}]"
    );
    let has_passed = bench.run(&scenario, "run", "").code == Some(0);
    has_passed.then(|| bench.output("run", "db", "stdout").matches("start").count())
}

const FULL_DISK: &str = "faults: [{ do: disk_full, at: 0s, for: 20s }]";

/// Runs a Python server whose `log` is listed. It only sleeps if it is started after 4 s.
fn logging(script: &str, faults: &str) -> Verdict {
    let bench = Bench::default();
    bench.write(
        "app.py",
        format!("import os, sys, time\nif time.time() % 60 > 4: time.sleep(99)\n{script}"),
    );
    let host = format!(
        "{{ logs: [log, /dev/shm/log], processes: [{{ path: python3, args: /scenario/app.py, {RUNS_ON} }}] }}"
    );
    judge(&bench, &format!("general: {{ stop_time: 40s }}\nhosts: {{ db: {host} }}\n{faults}"))
}

/// A server that does `answer` if it can't make a file, with the exception in `error`.
fn answering(answer: &str) -> String {
    format!("try: open('journal', 'w')\nexcept OSError as error:\n {answer}\ntime.sleep(99)")
}

#[test]
fn an_exit_is_excused_only_if_its_last_second_names_the_error() {
    let cases = [
        ("raise", Passed),
        ("sys.exit(error.strerror)", Passed),
        ("print(f'errno={error.errno}'); sys.exit(3)", Passed),
        ("print(error, flush=True); os.abort()", Passed),
        ("print(error, flush=True); time.sleep(0.9); sys.exit(0)", Passed),
        ("print(error, flush=True); time.sleep(1.1); sys.exit(1)", End),
        ("time.sleep(0.09); raise", Passed),
        ("time.sleep(0.11); raise", End),
        ("time.sleep(9); raise", End),
        ("time.sleep(11); raise", End),
        ("sys.exit('the store is not writable')", End),
        ("print(error, flush=True); os.kill(os.getpid(), signal.SIGSEGV)", End),
    ];
    for restart in ["", "restart: on_failure"] {
        check(cases.map(|(answer, expected)| {
            let found = python(&answering(answer), &format!("{RUNS_ON}, {restart}"), FULL_DISK);
            (format!("{restart} {answer}"), found, expected)
        }));
    }
}

#[test]
fn a_fault_that_holds_a_process_up_between_its_last_words_and_its_exit_does_not_silence_it() {
    let holds = [
        "do: pause, at: 300ms, for: 5s",
        "do: kill, signal: SIGSTOP, at: 300ms, for: 5s",
        "do: stall, before_call: exit_group, for: 5s",
    ];
    let places = ["sys.stdout", "open('/dev/shm/log', 'w')"];
    check(holds.into_iter().flat_map(|hold| places.map(|place| (hold, place))).flat_map(|(hold, place)| {
        [("0.5", Passed), ("1.5", End)].map(|(seconds, expected)| {
            let answer = format!(
                "print(error, file={place}, flush=True); [time.sleep({seconds} / 50) for _ in range(50)]; os._exit(1)"
            );
            let faults = FULL_DISK.replace(']', &format!(", {{ {hold} }}]"));
            (format!("{hold}: {answer}"), logging(&answering(&answer), &faults), expected)
        })
    }));
}

#[test]
fn a_line_that_the_full_disk_refuses_names_the_error_all_the_same() {
    let script = "log = open('log', 'wb', 0); time.sleep(2)\ntry: open('journal', 'w')\n\
                  except OSError as error:\n try: log.write(f'{error}\\n'.encode())\n finally: os._exit(1)";
    let fault = "faults: [{ do: disk_full, at: 1s, for: 20s }]";
    assert_eq!(logging(script, fault), Passed);
}

#[test]
fn only_a_report_that_names_the_error_is_excused_with_the_exit() {
    let panics = "os.write(2, f'panic: {error}\\n'.encode())";
    let cases = [
        (format!("{panics}; os._exit(2)"), Passed),
        (format!("os.fork() or ({panics}, os._exit(2))"), Passed),
        (panics.into(), Report),
        (format!("{panics}; os.system('touch f')"), Report),
        (format!("{panics}; os.system('perl -e \"open F, q(>f) or die qq($!\\\\n)\"')"), Report),
        ("print(error); assert False, 'the index is behind'".into(), Report),
    ];
    check(cases.map(|(answer, expected)| {
        (answer.clone(), python(&answering(&answer), RUNS_ON, FULL_DISK), expected)
    }));
}

#[test]
fn a_server_that_ignores_a_failed_write_and_fails_an_assertion_for_it_is_blamed() {
    let script = "entries, index = [1], []\ntry: open('journal', 'w'); index.append(1)\n\
                  except OSError: pass\nassert len(entries) == len(index)\ntime.sleep(99)";
    assert_eq!(python(script, RUNS_ON, FULL_DISK), Report);
}

#[test]
fn an_entry_for_after_a_disk_error_allows_no_other_exit() {
    let run = |script: &str, fault: &str| {
        let process = format!("{{ path: sh, args: [-c, '{script}'], {RUNS_ON} }}");
        let host =
            format!("{{ processes: [{process}], allow: [{{ exit: 3, after: disk_error }}] }}");
        let scenario = format!("general: {{ stop_time: 30s }}\nhosts: {{ db: {host} }}\n{fault}");
        Bench::default().run(&scenario, "run", "")
    };
    run("test $(stat -fc %a .) = 0 && exit 3; sleep 99", FULL_DISK).expect(0).says("allowed once");
    run("stat -f .; exit 3", FULL_DISK).expect(1).says("ends alike without that");
    run("exit 3", "").expect(1);
}

#[test]
fn an_end_that_is_allowed_in_the_control_is_not_held_against_the_giving_up() {
    let run = |allow: &str| {
        let process = "{ path: sh, args: [-c, 'echo x > f && echo the peer is away; exit 1'] }";
        let hosts = format!("{{ db: {{ processes: [{process}], allow: [{allow}] }} }}");
        let scenario = format!("general: {{ stop_time: 30s }}\nhosts: {hosts}\n{FULL_DISK}");
        Bench::default().run(&scenario, "run", "")
    };
    run("").expect(1).says("ends alike without that");
    run("{ exit: 1, says: the peer is away }").expect(0);
}

/// The server ends anyway only if chaos has held it up, so a control that drew its own chaos could differ.
#[test]
fn written_out_chaos_has_the_verdict_of_its_seed() {
    let bench = Bench::default();
    let script = "import os, sys, time\nfailed, late = os.system('touch f'), False\nfor _ in range(300):\n \
                  began = time.monotonic(); time.sleep(0.01); late |= time.monotonic() - began > 0.1\n\
                  if failed or late: sys.exit('No space left on device')\ntime.sleep(99)";
    bench.write("app.py", script);
    let scenario = format!(
        "general: {{ stop_time: 10s }}\nchaos: {{ between: 0s..4s }}\n{FULL_DISK}\n\
         hosts: {{ db: {{ processes: [{{ path: python3, args: -BS /scenario/app.py, {RUNS_ON} }}] }} }}"
    );
    let codes = Vec::from_iter((1..=12).map(|seed| {
        let (chaotic, written) = (format!("chaotic{seed}"), format!("written{seed}"));
        let code = bench.run(&scenario, &chaotic, &format!("--seed {seed}")).code;
        let text = bench.tidelock(&format!("trace scenario {chaotic}")).expect(0).stdout;
        assert_eq!(bench.run(&text, &written, "").code, code, "{text}");
        assert_eq!(bench.digest(&chaotic), bench.digest(&written));
        code
    }));
    assert!(codes.contains(&Some(0)) && codes.contains(&Some(1)), "{codes:?}");
}

#[test]
fn a_disk_error_excuses_no_assertion_of_a_thread() {
    let answers = "threading.Thread(target=exec, args=['assert %d == 0' % status]).start()";
    let saves = "status = os.system('touch f')";
    let passes = |first, second| {
        let script = format!(
            "import os, threading, time; {first}; time.sleep(1); {second}; exit(status > 0)"
        );
        let script = format!("echo start; [ $(date +%S) != 00 ] || exec python3 -Bc \"{script}\"");
        starts(&Bench::default(), "sh", &script, 5, "").is_some()
    };
    assert!(passes("pass", saves) && !passes(saves, answers));
    assert!(!passes(saves, THREAD_ASSERTS) && !passes(THREAD_ASSERTS, saves));
}

#[test]
fn a_disk_error_excuses_no_end_that_comes_without_it() {
    let thread = format!("{THREAD_ASSERTS}; time.sleep(99)");
    let ends = [
        ("assert False", Report),
        ("os.abort()", End),
        ("sys.exit('a write was lost')", End),
        ("os.fork() or os.abort()", End),
        ("os.system('python3 -Sc \"assert False\"')", Report),
        (&thread, Report),
    ];
    let fault = "faults: [{ do: disk_full, at: 0s, for: 20s }]";
    check(ends.into_iter().flat_map(|(end, verdict)| {
        let is_slow = "failed and [os.system('touch g; sleep 1') for _ in range(12)]";
        // Only `touch` names the error, and the slow one ends more than a second later.
        let provoked = if verdict == End { Passed } else { verdict };
        [("True", verdict), ("failed", provoked), (is_slow, verdict)].map(
            |(condition, expected)| {
                let script =
                    format!("failed = os.system('touch f')\nif {condition}: {end}\ntime.sleep(99)");
                (script.clone(), python(&script, RUNS_ON, fault), expected)
            },
        )
    }));
}

#[test]
fn a_warning_about_the_disk_excuses_no_end_that_comes_without_it() {
    let fault = "faults: [{ do: disk_full, at: 0s, for: 20s }]";
    check(["os.abort()", "os._exit(3)", "os.fork() or os.abort()"].into_iter().flat_map(|end| {
        [("True", End), ("error", Passed)].map(|(condition, expected)| {
            let script = format!(
                "error = None\ntry: open('log', 'w')\n\
                 except OSError as it: error = it; print(it, flush=True)\n\
                 if {condition}: {end}\ntime.sleep(99)"
            );
            (script.clone(), python(&script, RUNS_ON, fault), expected)
        })
    }));
}

/// With a control for each, the faulty run takes some two hundred times the CPU of the calm one.
#[test]
fn processes_that_give_up_for_one_fault_share_a_control() {
    let process = "{ path: sh, args: [-c, 'echo x > log$$'], expected_final_state: {exited: 0} }";
    let processes = [process; 200].join(", ");
    let [calm_s, faulty_s] = ["", "{ do: disk_full, at: 0s, for: 1s }"].map(|fault| {
        let bench = Bench::default();
        let scenario = format!(
            "general: {{ stop_time: 2s }}\nfaults: [{fault}]\n\
             hosts: {{ host: {{ processes: [{processes}] }} }}"
        );
        bench.run(&scenario, "run", "").expect(0);
        bench.json("run/stats.json")["cpu_s"].as_f64().unwrap()
    });
    assert!(faulty_s < 30.0 * calm_s, "{faulty_s} s for {calm_s} s");
}

/// Each end is long before the stop time, and so would need a control of another length.
#[test]
fn so_do_those_that_give_up_one_after_another() {
    let process =
        |start| format!("{{ path: sh, args: [-c, 'echo x > log$$'], start_time: {start}ms }}");
    let processes = Vec::from_iter((0..200).map(process)).join(", ");
    let [calm_s, faulty_s] = ["", "{ do: disk_full, at: 0s, for: 1s }"].map(|fault| {
        let bench = Bench::default();
        let scenario = format!(
            "general: {{ stop_time: 1min }}\nfaults: [{fault}]\n\
             hosts: {{ host: {{ processes: [{processes}] }} }}"
        );
        bench.run(&scenario, "run", "").expect(0);
        bench.json("run/stats.json")["cpu_s"].as_f64().unwrap()
    });
    assert!(faulty_s < 30.0 * calm_s, "{faulty_s} s for {calm_s} s");
}

/// The second process ends with 1 either way, but `late` seconds later if it can write.
#[test]
fn a_shared_control_shows_each_process_only_its_own_ten_seconds() {
    for (late, exit) in [(9, 1), (11, 0)] {
        let scenario = format!(
            "general: {{ stop_time: 1min }}
faults: [{{ do: disk_full, at: 0s }}]
hosts:
  host:
    processes:
      - {{ path: sh, args: [-c, 'echo x > a'] }}
      - {{ path: sh, args: [-c, 'echo x > b && sleep {late}; exit 1'], start_time: 1s }}
      - {{ path: sh, args: [-c, 'echo x > c'], start_time: 30s }}"
        );
        Bench::default().run(&scenario, "run", "").expect(exit);
    }
}

/// Each `script` starts at its second, on a full disk.
fn give_up_in_turn(scripts: &[(u32, &str, &str)]) -> tidelock_tests::Ended {
    let process = |(start, script, rest): &(_, _, _)| {
        format!("{{ path: sh, args: [-c, '{script}'], start_time: {start}s, {rest} }}")
    };
    let processes = Vec::from_iter(scripts.iter().map(process)).join(", ");
    let scenario = format!(
        "general: {{ stop_time: 1min, cpu_budget: 5 s }}\nfaults: [{{ do: disk_full, at: 0s }}]\n\
         hosts: {{ host: {{ processes: [{processes}] }} }}"
    );
    Bench::default().run(&scenario, "run", "")
}

#[test]
fn a_control_that_a_close_neighbour_shares_shows_no_more_than_ten_seconds_either() {
    for (late, exit) in [(9, 1), (11, 0)] {
        let script = format!("echo x > b && sleep {late}; exit 1");
        give_up_in_turn(&[(0, "echo x > a", ""), (1, &script, ""), (5, "echo x > c", "")])
            .expect(exit);
    }
}

/// A control that went on for longer would meet a job that is too much for `cpu_budget`.
#[test]
fn a_shared_control_does_not_go_on_for_ends_that_are_in_no_doubt_or_far_off() {
    let (first, job) = ((0, "echo x > a", ""), "echo x > b && sleep 15 && while :; do :; done");
    give_up_in_turn(&[first, (1, job, ""), (9, "echo x > c; exit 0", "")]).expect(0);
    give_up_in_turn(&[first, (1, "echo x > c; exit 1", ""), (20, job, ""), (50, "echo x > d", "")])
        .expect(1);
}

#[test]
fn a_shared_control_that_is_too_much_gives_way_to_a_shorter_one() {
    let job = "echo x > b && sleep 9 && while :; do :; done";
    give_up_in_turn(&[(0, "echo x > a", ""), (1, "echo x > c; exit 1", ""), (5, job, "")])
        .expect(1);
}

#[test]
fn one_services_disk_error_does_not_cover_the_same_report_of_another() {
    let script = "is_bad = os.system('touch f') or sys.argv[1:]\n\
                  threading.Thread(target=exec, args=['assert not is_bad', globals()]).start()\n\
                  time.sleep(99)";
    let fault = "faults: [{ do: disk_full, at: 0s, for: 20s }]";
    let verdicts = ["", "buggy"].map(|argument| {
        let second = format!("path: python3, args: /scenario/app.py {argument}, {RUNS_ON}");
        python(script, &format!("{RUNS_ON} }}, {{ {second}"), fault)
    });
    assert_eq!(verdicts, [Report; 2]);
}

#[test]
fn a_launcher_is_run_again_for_what_may_be_its_daemon_unless_it_runs_once() {
    let cases = [
        ("(echo x > f && sleep 99) & i=0; while [ $((i += 1)) != 999 ]; do echo; done", 5, 2),
        ("(echo x > f && sleep 99; sleep 2; exit 0) & sleep 3", 1, 2),
        ("(sh -c '(echo x > f) && sleep 99; true'; sleep 1; echo done) & sleep 2", 5, 2),
        ("(echo x > f && sleep 9) & sleep 1", 5, 2),
        ("mkdir run && { sleep 99 & }; true", 5, 2),
        ("(until echo x > f; do sleep 0.005; done) 2> /dev/null & sleep 8; wait", 5, 2),
        ("(sh -c '(echo x > f); true'; sleep 1; echo done) & sleep 2; wait", 5, 2),
        ("(echo x > f; sleep 1) & sleep 2; wait", 5, 2),
        ("(echo x > f) & sleep 1; wait", 5, 2),
        ("setsid -w touch f; true", 5, 2),
        ("sleep 2 & until touch f; do sleep 1; done", 5, 2),
        ("until touch f; do sleep 1; done; (sleep 0.5; echo late) &", 5, 2),
        ("(sleep 8; echo too slow) & sleep 1; touch f; kill $!", 5, 2),
        ("(sleep 2; echo x > f && sleep 99; exit 0) &", 5, 2),
    ];
    let shells = SHELLS.into_iter().flat_map(|shell| {
        cases.map(|(script, seconds, expected)| {
            (shell, format!("echo start; {script}"), seconds, expected)
        })
    });
    let python = [("sleep 99", 2), ("true", 2)].map(|(then, expected)| {
        let job = format!("subprocess.Popen('touch f && {then}', shell=True)");
        let script = format!(
            "import subprocess, time; print('start'); job = {job}; time.sleep(1); job.poll()"
        );
        ("python3", script, 5, expected)
    });
    check(shells.chain(python).map(|(program, script, seconds, expected)| {
        let found = ["", "runs: once"]
            .map(|keys| starts(&Bench::default(), program, &script, seconds, keys));
        (format!("{program}: {script}"), found, [Some(expected), Some(1)])
    }));
}

#[test]
fn one_of_several_daemons_that_gives_up_is_started_again_at_once() {
    let cases = [
        ("sleep 99 & (sleep 2; echo x > f && sleep 99; exit 0) &", 2),
        ("sleep 99 & (sleep 2; echo x > f && sleep 99) &", 2),
        ("sleep 99 & (echo x > f && sleep 99) & sleep 1", 2),
        ("sleep 99 & sleep 99 & (echo x > f && sleep 99; exit 0) & sleep 1", 2),
        ("(sleep 1; sleep 99 & (sleep 1; echo x > f && sleep 99; exit 0) &) &", 2),
        ("(sleep 2; touch f && sleep 99; exit 0) & (sleep 3; touch g && sleep 99; exit 0) &", 2),
        ("sleep 99 & touch f; true", 2),
        ("sleep 99 & (sleep 1; touch f; sleep 1) &", 2),
        ("sleep 99 & (until touch f; do sleep 1; done) &", 2),
        ("(while sleep 1; do ( (touch f && sleep 3; exit 0) &); done) &", 1),
    ];
    check(SHELLS.into_iter().flat_map(|shell| {
        cases.map(|(script, expected)| {
            let found = starts(&Bench::default(), shell, &format!("echo start; {script}"), 5, "");
            (format!("{shell}: {script}"), found, Some(expected))
        })
    }));
}

#[test]
fn an_assertion_that_answers_a_disk_error_is_a_report() {
    let server = "python3 -Sc 'import os; assert os.system(\"touch f\") == 0'";
    let script = format!("{server} && exec sleep 99; sleep 12; exit 1");
    let process = json!({
        "path": "sh", "args": ["-c", script], "restart": "always", "expected_final_state": "running",
    });
    let scenario = format!(
        "general: {{ stop_time: 30s }}\nhosts: {{ db: {{ processes: [{process}] }} }}\n\
         faults: [{{ do: disk_full, at: 0s, for: 5s }}]"
    );
    assert_eq!(judge(&Bench::default(), &scenario), Report);
}

#[test]
fn a_run_that_starts_a_launcher_again_replays_as_a_whole_and_alone() {
    let bench = Bench::default();
    let script = "echo start; (echo x > f && sleep 99; sleep 2; exit 0) & sleep 3";
    assert_eq!(starts(&bench, "bash", script, 1, ""), Some(2));
    bench.tidelock("replay run").expect(0);
    bench.tidelock("replay run --host db --out alone").expect(0);
    assert_eq!(bench.output("alone", "db", "stdout"), "start\nstart\n");
}

#[test]
fn a_daemon_may_give_up_for_a_fault_that_its_launchers_line_sets_off() {
    let scenario = "general: { stop_time: 10s }
hosts: { db: { processes: [{ path: sh, args: [-c, 'echo start; (sleep 1; echo x > f && sleep 99; exit 0) &'] }] } }
faults: [{ do: disk_full, on_output: start, nth: 1, for: 5s }]";
    let bench = Bench::default();
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "db", "stdout"), "start\nstart\n");
}

/// The start takes long enough for a snapshot to win on any machine. Only the last end can come without its fault.
#[test]
fn controls_that_begin_at_each_others_snapshots_judge_each_end_by_its_own_fault() {
    for (last, exit) in [("echo x > c", 0), ("echo x > c; exit 1", 1)] {
        let scenario = format!(
            "general: {{ stop_time: 2min }}
host_option_defaults: {{ execution: native }}
faults: [{{ do: disk_full, at: 5s, for: 2s }}, {{ do: disk_full, at: 30s, for: 2s }}, {{ do: disk_full, at: 60s, for: 2s }}]
hosts:
  first:
    processes:
      - {{ path: sh, args: [-c, 'head -c 500M /dev/zero | md5sum'] }}
      - {{ path: sh, args: [-c, 'echo x > b'], start_time: 31s }}
  second:
    processes:
      - {{ path: sh, args: [-c, 'echo x > a'], start_time: 6s }}
      - {{ path: sh, args: [-c, '{last}'], start_time: 61s }}"
        );
        Bench::default().run(&scenario, "run", "").expect(exit);
    }
}
