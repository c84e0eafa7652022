//! A fault, a check and a fork each count only if the run shows that they had their effect, or their input.

use tidelock_tests::Bench;
use tidelock_tests::contract::RUNS_ON;
use tidelock_tests::images::Layer;
use tidelock_tests::services::Script;

/// Whether the only listed fault has struck.
fn strikes(script: Script<'_>) -> bool {
    let bench = Bench::default();
    bench.run(&script.scenario(), "run", "").expect(0);
    let claims = bench.json("run/manifest.json")["sometimes"].take();
    claims.as_object().unwrap().values().next().unwrap().as_bool().unwrap()
}

#[test]
fn a_fault_strikes_a_busy_host_and_not_an_idle_one() {
    let work = "echo x > f; sync f; echo > /dev/udp/peer/9";
    let busy = &format!("for i in 1 2 3; do sleep 0.7; {work}; done; exit 0");
    for fault in [
        "kill",
        "pause",
        "oom_kill",
        "memory_limit, size: 1GiB",
        "throttle, cpu_speed: 1GHz",
        "firewall, peers: peer",
        "link, peers: peer, latency: 1ms",
        "io_error",
        "disk_full",
        "failed_sync",
        "slow_disk, latency: 1ms",
        "hung_disk",
    ] {
        let rest = &format!("faults: [{{ at: 1s, for: 1s, hosts: db, do: {fault} }}]");
        let host = if fault.starts_with("throttle") { "execution: counted" } else { "" };
        let on = |text| strikes(Script { host, other_hosts: "peer: {}", rest, ..Script::of(text) });
        assert_eq!([on(busy), on(":")], [true, false], "{fault}");
    }
}

#[test]
fn a_fault_that_has_nothing_to_strike_has_not_struck() {
    let rest = "faults: [{ do: kill, at: 1s, hosts: empty }]";
    assert!(!strikes(Script { other_hosts: "empty: {}", rest, ..Script::of(":") }));
    let other_hosts = "test: { processes: [{ path: /dev/tidelock/order, args: pause db for=1s, after: db, may_order: true }] }";
    Script { other_hosts, ..Script::of(":") }.run().expect(1).says("exited with 125");
}

#[test]
fn a_strike_that_is_shifted_into_the_quiet_period_has_not_struck() {
    let rest = "faults: [{ do: clock_skew, rate: 1ppm, every: 5s, for: 1s }]";
    let general = "faults_after: db, quiet_period: 30s";
    let after = |text| strikes(Script { general, rest, ..Script::of(text) });
    assert_eq!(["sleep 1", "sleep 29.99"].map(after), [true, false]);
}

#[test]
fn an_upgrade_takes_no_host_down_in_the_quiet_period() {
    let server = Script {
        general: "quiet_period: 20s",
        process: &format!("{RUNS_ON}, ready: {{ prints: up }}"),
        host: "count: 2, versions: { new: { environment: { NEW: '1' } } }",
        rest: "faults: [{ do: upgrade, at: 35s, to: new }]",
        ..Script::of("sleep 10; echo up; exec sleep 1d")
    };
    let bench = Bench::default();
    bench.run(&server.scenario(), "run", "").expect(0).says("never struck");
    assert_eq!(
        ["db0", "db1"].map(|host| bench.output("run", host, "stdout")),
        ["up\nup\n", "up\n"]
    );
}

#[test]
fn a_sweep_whose_runs_end_before_their_fork_does_not_pass() {
    let bench = Bench::default();
    bench
        .write("s.yaml", Script { general: "stop_after: db", ..Script::of("sleep 10") }.scenario());
    let sweep = |at| {
        bench.tidelock(&format!("sweep s.yaml --seeds 1..2 --jobs 1 --fork-at {at} --store {at}"))
    };
    sweep("5s").expect(0);
    sweep("15s").expect(1).says("until its fork");
}

#[test]
fn each_check_of_assertions_needs_its_own_input() {
    let other_hosts = "silent: { processes: [{ path: 'true' }] }";
    let rest = "checks: [{ assertions: antithesis, hosts: silent }, { assertions: antithesis, hosts: db }]";
    let client = Script::of("echo '{}' > $ANTITHESIS_SDK_LOCAL_OUTPUT");
    Script { other_hosts, rest, ..client }.run().expect(1).says("undecided");
}

const INVOKE: &str = r#"echo 'history: {"type":"invoke","f":"read"}'"#;
const OK: &str = r#"echo 'history: {"type":"ok","f":"read","value":null}'"#;
const LINEARIZABLE: &str = "checks: [{ history: linearizable }]";

#[test]
fn a_checker_gets_no_history_that_lacks_lines() {
    let rest = r#"checks: [{ run: [sh, -c, 'test -e "$TIDELOCK_HISTORY"'] }]"#;
    let text = &format!("{INVOKE} >> log; {OK} >> log");
    Script { rest, host: "logs: [log]", ..Script::of(text) }.run().expect(0);
    Script { rest, ..Script::of(text) }.run().expect(1).says("there was no $TIDELOCK_HISTORY");
}

#[test]
fn a_history_that_goes_two_ways_counts_once_if_either_lacks_its_end() {
    for last in ["", ">> log"] {
        let text = &format!("{INVOKE}; {INVOKE} >> log; {OK}; {OK} >> log; {INVOKE} {last}");
        Script { rest: LINEARIZABLE, host: "logs: [log]", ..Script::of(text) }.run().expect(0);
    }
}

#[test]
fn an_operation_that_a_logger_has_quoted_is_not_passed_over() {
    let text =
        &format!(r#"{INVOKE}; {OK}; echo 'msg="history: {{\"type\":\"invoke\",\"f\":\"read\"}}"'"#);
    Script { rest: LINEARIZABLE, ..Script::of(text) }
        .run()
        .expect(1)
        .says("other output comes before");
}

#[test]
fn under_read_committed_another_may_commit_before_a_transactions_own_append() {
    let line = |(process, kind, steps): (u8, &str, &str)| {
        format!(
            r#"echo 'history: {{"process":{process},"type":"{kind}","f":"txn","value":[{steps}]}}'; "#
        )
    };
    let text = &String::from_iter(
        [
            (1, "invoke", r#"["append",0,1],["r",0,null]"#),
            (2, "invoke", r#"["append",0,2]"#),
            (2, "ok", r#"["append",0,2]"#),
            (1, "ok", r#"["append",0,1],["r",0,[1]]"#),
            (2, "invoke", r#"["r",0,null]"#),
            (2, "ok", r#"["r",0,[2,1]]"#),
        ]
        .map(line),
    );
    for (level, code) in [("read_committed", 0), ("snapshot_isolation", 1)] {
        Script { rest: &format!("checks: [{{ history: {level} }}]"), ..Script::of(text) }
            .run()
            .expect(code);
    }
}

#[test]
fn a_pattern_matches_a_coloured_line() {
    let coloured = Script::of(r"printf '\033[1;31mERROR\033[0m lost a write\n'; sleep 1");
    Script { rest: "checks: [{ must_not_print: ^ERROR lost }]", ..coloured }.run().expect(1);
    let process = "ready: { prints: ^ERROR lost }";
    assert!(strikes(Script {
        process,
        rest: "faults: [{ do: sync, on_output: ERROR lost }]",
        ..coloured
    }));
}

#[test]
fn a_number_has_one_form_in_a_signature_and_older_entries_still_fit() {
    for number in ["3", "-3", "0.25", "-1.5e-07"] {
        let text = &format!("echo off by {number} at 10.0.0.1; exit 1");
        Script::of(text).run().expect(1).says("off by N at N.N.N.N");
    }
    Script { host: "allow: [{ exit: 1, says: by -N.N }]", ..Script::of("echo by -1.5; exit 1") }
        .run()
        .expect(0);
}

#[test]
fn the_kept_files_of_an_old_image_are_stored() {
    let bench = Bench::default();
    bench.build_image("image:a", &[&Layer::base().finish()], &[]);
    let scenario = "general: { stop_time: 9s }
hosts:
  db:
    image: image
    user: root
    keep: [/audit]
    processes: [{ path: sh, args: [-c, 'echo LOST > /audit'] }]
    versions: { new: { image: image, args: [-c, 'echo fine > /audit'] } }
faults: [{ do: upgrade, at: 5s, to: new }]
checks: [{ run: [sh, -c, 'grep LOST db/rootfs/replaced-at-5*/audit && grep fine db/rootfs/audit'] }]";
    bench.run(scenario, "run", "").expect(0);
    bench.tidelock("replay run --allow-checkers").expect(0);
}

#[test]
fn a_server_may_give_up_in_its_own_words_if_no_call_has_failed() {
    let careful = |first| {
        let text =
            &format!("{first}; [ $(stat -fc %a .) = 0 ] && echo too low && exit 1; exec sleep 1d");
        Script {
            process: RUNS_ON,
            rest: "faults: [{ do: disk_full, at: 0s, for: 5s }]",
            ..Script::of(text)
        }
        .run()
    };
    careful(":").expect(0);
    careful("touch f; sleep 2").expect(1).says("didn't name that");
}

#[test]
fn a_server_may_refuse_to_start_in_its_own_words_if_only_reads_have_failed() {
    let process = &format!("{RUNS_ON}, ready: {{ prints: ^up }}");
    let rest = "faults: [{ do: io_error, at: 10s, for: 5s }, { do: restart, at: 10s }]";
    for (first, words, code) in [
        (":", "invalid database", 0),
        (":", "panic: invalid database", 0),
        (":", "panic: runtime error: index out of range", 1),
        (":", "AssertionError", 1),
        ("echo up", "a record is missing", 1),
        ("echo y > other", "invalid database", 1),
    ] {
        let text = &format!(
            "[ -e f ] || echo x > f; cat f && echo up && exec sleep 1d; {first}; sleep 2; echo {words}; exit 2"
        );
        Script { process, rest, ..Script::of(text) }.run().expect(code);
    }
}

#[test]
fn a_server_with_no_sign_may_refuse_to_start_until_it_has_sent_something() {
    let rest = "faults: [{ do: io_error, at: 10s, for: 5s }, { do: restart, at: 10s }]";
    for (process, first, code) in [
        (RUNS_ON, ":", 0),
        (RUNS_ON, "echo > /dev/udp/127.0.0.1/9", 1),
        (RUNS_ON, "sleep 2", 1),
        ("", ":", 1),
    ] {
        let text = &format!(
            "[ -e f ] || echo x > f; {first}; cat f && exec sleep 1d; sleep 2; echo invalid database; exit 2"
        );
        let ended = Script { process, rest, ..Script::of(text) }.run().expect(code);
        ended.says(if code == 0 { "after an error of the disk" } else { "invalid database" });
    }
}

#[test]
fn a_withheld_history_leaves_only_a_checker_that_wants_it_undecided() {
    let text = &format!("{INVOKE}; {INVOKE} >> log; {OK} >> log");
    let judged = |command: &str| {
        let rest = &format!("checks: [{{ run: [sh, -c, '{command}'] }}]");
        Script { rest, ..Script::of(text) }.scenario()
    };
    for command in [
        "! grep ok $TIDELOCK_HISTORY",
        "! test -f $TIDELOCK_HISTORY",
        "what=HISTORY; ! grep ok $(printenv TIDELOCK_$what)",
    ] {
        let bench = Bench::default();
        bench.run(&judged(command), "run", "").expect(1).says("there was no $TIDELOCK_HISTORY");
        assert!(bench.json("run/manifest.json").to_string().contains("could not be decided"));
    }
    Bench::default().run(&judged("true"), "run", "").expect(0);
}

#[test]
fn a_fault_that_holds_up_a_sync_of_the_whole_disk_has_struck() {
    for fault in ["slow_disk, latency: 1ms", "hung_disk"] {
        let rest = &format!("faults: [{{ at: 1s, for: 1s, do: {fault} }}]");
        assert!(strikes(Script { rest, ..Script::of("sleep 1.5; echo x > f; sync") }), "{fault}");
    }
}

#[test]
fn a_logger_may_panic_with_a_message_that_it_has_logged_with_the_error() {
    let (process, rest) = (RUNS_ON, "faults: [{ do: disk_full, at: 0s, for: 5s }]");
    for (logged, panic, code) in [
        ("no log", "no log", 0),
        ("no log", "a record is missing", 1),
        ("runtime error: overflow", "runtime error: overflow", 1),
    ] {
        let server = format!(
            "echo x > f && exec sleep 1d; echo {logged} error=ENOSPC; echo panic: {panic}; exit 2"
        );
        for text in [&server, &format!("({server}) > /dev/shm/log; exec sleep 1d")] {
            Script { process, rest, ..Script::of(text) }.run().expect(code);
        }
    }
}

#[test]
fn another_program_may_quote_a_panic_that_is_excused() {
    let (process, rest) = (RUNS_ON, "faults: [{ do: disk_full, at: 0s, for: 5s }]");
    let server =
        "echo x > f && exec sleep 1d; echo no log error=ENOSPC; echo panic: no log; exit 2";
    for (then, code) in [
        ("cat /dev/shm/log", 0),
        ("/bin/echo starting again: panic: no log", 0),
        ("/bin/echo starting again: panic: a record is missing", 1),
        ("/bin/echo panic: no log has the record", 1),
        ("sleep 20; /bin/echo starting again: panic: no log", 1),
        ("(echo panic: no log)", 1),
    ] {
        let text = &format!("({server}) > /dev/shm/log; {then}; exec sleep 1d");
        let listed = Script { process, rest, host: "logs: [/dev/shm/log]", ..Script::of(text) };
        assert_eq!(listed.run().code, Some(code), "{then}");
        Script { process, rest, ..Script::of(text) }.run().expect(1);
    }
}

#[test]
fn a_server_that_listens_before_it_loads_its_data_may_refuse_to_start() {
    let process = "ready: { udp_port: 7000 }, expected_final_state: running";
    let rest = "faults: [{ do: io_error, at: 10s, for: 5s }, { do: restart, at: 10s }]";
    for (first, code) in [("", 0), ("sleep 2", 1), ("send $s, 1, 0, getsockname $s", 1)] {
        let text = &format!(
            "[ -f data ] || echo x > data; exec perl -MIO::Socket -e '
            $s = IO::Socket::INET->new(LocalPort => 7000, Proto => udp); {first};
            open F, data; sysread F, $_, 1 or die qq(bad manifest\\n); sleep 999'"
        );
        assert_eq!(Script { process, rest, ..Script::of(text) }.run().code, Some(code), "{first}");
    }
}

#[test]
fn an_end_that_the_control_has_too_is_known_by_what_it_says_there() {
    let text = "[ -e f ] || { echo x > f; exec sleep 1d; }; cat f && echo bad record; exit 1";
    let signature = |faults: &str| {
        let (bench, rest) =
            (Bench::default(), &format!("faults: [{faults} {{ do: restart, at: 10s }}]"));
        let script = Script { process: RUNS_ON, rest, ..Script::of(text) };
        bench.run(&script.scenario(), "run", "").expect(1);
        let manifest = std::fs::read(bench.path("run/manifest.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&manifest).unwrap()["signature"].clone()
    };
    let plain = signature("");
    assert_eq!(signature("{ do: io_error, at: 10s, for: 5s },"), plain);
    let title = tidelock_trace::Failure::title_of(plain.as_str().unwrap());
    assert_eq!(title, "db: exited with 1: bad record");
}

#[test]
fn an_error_is_named_by_its_number_or_by_a_log_some_time_before_its_panic() {
    let (process, rest) = (RUNS_ON, "faults: [{ do: disk_full, at: 0s, for: 5s }]");
    for (words, code) in [
        ("echo no log: ENOSPC; sleep 0.01; echo panic: no log", 0),
        ("echo no log: ENOSPC; sleep 0.01; echo panic: a record is missing", 1),
        ("echo FATAL: operating system error 28", 0),
        ("echo 'FATAL: fdatasync() returned 5'", 0),
        ("echo FATAL: operating system error 2", 1),
    ] {
        let text = &format!(
            "echo x 2> /dev/null > f && exec sleep 1d; sleep 2; perl -e 'open F, q(>f)'; {words}; exit 2"
        );
        assert_eq!(Script { process, rest, ..Script::of(text) }.run().code, Some(code), "{words}");
    }
}
