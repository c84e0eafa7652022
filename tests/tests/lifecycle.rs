//! Readiness, the order of starts, restart policies and early ends.

use serde_json::{Value, json};
use tidelock_tests::{Bench, Ended};

/// A shell that prints the time of the run in milliseconds, after a word, with `mark WORD`.
fn shell(script: &str, keys: Value) -> Value {
    let mark = r#"mark() { echo "$1 $(($(date +%s%3N) - 1798761600000))"; }"#;
    let mut process = json!({ "path": "bash", "args": ["-c", format!("{mark}; {script}")] });
    process.as_object_mut().unwrap().extend(keys.as_object().cloned().unwrap_or_default());
    process
}

fn server(script: &str, keys: Value) -> Value {
    let mut process = shell(&format!("{script}; sleep 1000"), keys);
    process["expected_final_state"] = json!("running");
    process
}

fn host(processes: impl IntoIterator<Item = Value>) -> Value {
    json!({ "latency": "10ms", "processes": Value::from_iter(processes) })
}

/// A host whose processes may exit with 1, as those do that a restart policy is meant for.
fn retrying_host(processes: impl IntoIterator<Item = Value>) -> Value {
    let mut host = host(processes);
    host["allow"] = json!([{ "exit": 1 }]);
    host
}

/// Runs a scenario for up to a minute. It must verify, and replay whole and host by host.
fn run(mut scenario: Value) -> (Bench, Ended) {
    let bench = Bench::default();
    scenario["general"]["stop_time"] = json!("1 min");
    let ended = bench.run(&scenario.to_string(), "run", "--workers 3 --payloads");
    assert!(matches!(ended.code, Some(0 | 1)), "{}", ended.stderr);
    bench.tidelock("verify run").expect(0);
    bench.tidelock("replay run --workers 1 --strict-lockstep").says("identical");
    for host in bench.json("run/manifest.json")["hosts"].as_array().unwrap() {
        let name = host["name"].as_str().unwrap();
        bench.tidelock(&format!("replay run --host {name}")).says("identical");
    }
    (bench, ended)
}

/// When `host` printed `word`, in tenths of a second.
fn marks(bench: &Bench, host: &str, word: &str) -> Vec<u64> {
    let output = bench.output("run", host, "stdout");
    let times = output.lines().filter_map(|line| line.strip_prefix(word)?.trim().parse().ok());
    let mut tenths = Vec::from_iter(times.map(|ms: u64| ms / 100));
    tenths.sort_unstable();
    tenths
}

fn ended_ms(bench: &Bench) -> u64 {
    bench.json("run/manifest.json")["ended_ns"].as_u64().unwrap() / 1_000_000
}

#[test]
fn each_sign_of_readiness_lets_another_host_start() {
    let socket = |code: &str| {
        format!("perl -MSocket -e '{code}; sleep 1000' & :")
            .replace("ANY", "pack_sockaddr_in(80, INADDR_ANY)")
    };
    let (tcp, udp) = (
        socket("socket(S, AF_INET, SOCK_STREAM, 0); bind(S, ANY); sleep 1; listen(S, 1)"),
        socket("sleep 1; socket(S, AF_INET, SOCK_DGRAM, 0); bind(S, ANY)"),
    );
    let sdk = r#"sleep 1; echo '{"antithesis_setup": {"status": "complete"}}' > $ANTITHESIS_SDK_LOCAL_OUTPUT"#;
    for (script, ready) in [
        ("echo not up 1; printf 'up '; sleep 1; echo 12", json!({ "prints": r"^up \d+$" })),
        (&tcp, json!({ "port": 80 })),
        (&udp, json!({ "udp_port": 80 })),
        ("sleep 0.9; touch {name}.up", json!({ "run": "test -e {name}.up" })),
        (sdk, json!({ "setup_complete": "antithesis" })),
    ] {
        // The second of the group is ready after 2 s, and a partition doesn't hide that.
        let mut db =
            host([server(&format!("sleep {{index}}; {script}"), json!({ "ready": ready }))]);
        db["count"] = json!(2);
        let (bench, ended) = run(json!({
            "hosts": { "db": db, "client": host([shell("mark start", json!({ "after": "db" }))]) },
            "faults": [{ "do": "partition", "at": 0, "hosts": "client" }],
        }));
        ended.expect(0);
        assert_eq!(marks(&bench, "client", "start"), [20], "{ready}");
    }
}

#[test]
fn a_probe_that_hangs_is_killed_and_tried_again() {
    let probe = ["sh", "-c", "test -e tried || { touch tried; exec sleep 1000; }"];
    let ready = json!({ "run": probe, "every": "1s", "timeout": "3s" });
    let processes =
        [server(":", json!({ "ready": ready })), shell("mark start", json!({ "after": "./0" }))];
    let (bench, ended) = run(json!({ "hosts": { "a": host(processes) } }));
    ended.expect(0);
    assert_eq!(marks(&bench, "a", "start"), [50]);
}

#[test]
fn what_never_gets_ready_fails_the_run() {
    let (_, ended) = run(json!({
        "general": { "faults_after": "db" },
        "hosts": {
            "db": host([server(":", json!({ "ready": { "port": 80 } }))]),
            "client": host([shell(":", json!({ "after": "db" }))]),
        },
    }));
    ended.expect(1).says("was never ready").says("never started").says("faults never began");
}

#[test]
fn a_fault_that_halts_a_server_before_it_is_ready_fails_the_run_and_blames_nobody() {
    let script = "sleep 5; echo x > file || exit 1; echo up";
    let db = host([server(script, json!({ "ready": { "prints": "up" } }))]);
    for kind in ["kill", "pause", "crash", "disk_full"] {
        let with = |fault: Value| run(json!({ "hosts": { "db": db }, "faults": [fault] }));
        let (bench, ended) = with(json!({ "do": kind, "at": "2s" }));
        ended.expect(1).says("before it was ever ready, on db").says("could not be decided");
        let failures = &bench.json("run/manifest.json")["failures"];
        assert_eq!(failures[0]["signature"], "a fault halted db before it was ever ready");
        assert!(failures[0]["host"].is_null() && failures[1].is_null(), "{failures}");
        with(json!({ "do": kind, "at": "2s", "for": "9s" })).1.expect(0);
        with(json!({ "do": kind, "at": "9s" })).1.expect(0);
    }
}

#[test]
fn a_server_that_hangs_in_its_recovery_fails_the_run() {
    let outcome = |recovery: &str, ready: Value, faults: Value| {
        let script = format!("test -e data && {recovery}; touch data up; sync; echo up");
        let db = host([server(&format!("rm -f up; {script}"), json!({ "ready": ready }))]);
        let scenario =
            json!({ "general": { "stop_time": "3 min" }, "hosts": { "db": db }, "faults": faults });
        Bench::default().run(&scenario.to_string(), "run", "")
    };
    let prints = json!({ "prints": "up" });
    for kind in ["kill", "crash"] {
        let at = |time: &str| json!({ "do": kind, "at": time, "for": "1s" });
        for mut ready in [prints.clone(), json!({ "run": "test -e up" })] {
            outcome("sleep 999", ready.clone(), json!([at("5s")]))
                .expect(1)
                .says("never ready again");
            outcome("sleep 90", ready.clone(), json!([at("5s")])).expect(1).says("too late");
            ready["recovery_time"] = json!("100s");
            outcome("sleep 90", ready, json!([at("5s")])).expect(0);
        }
        // A late fault doesn't make up for the time that it has had.
        for late in [at("170s"), json!({ "do": kind, "at": "170s" })] {
            outcome("sleep 999", prints.clone(), json!([at("5s"), late])).expect(1);
        }
        let pause = json!({ "do": "pause", "at": "170s", "for": "1s" });
        outcome("sleep 999", prints.clone(), json!([at("5s"), pause])).expect(1);
        let often = json!(["5s", "50s", "100s", "150s"].map(at));
        // It hasn't had its time when the run ends: the fault came late, or a pause took it.
        let pause = json!({ "do": "pause", "at": "7s", "for": "160s" });
        for (faults, slow) in [
            (often, "sleep 55"),
            (json!([at("150s")]), "sleep 55"),
            (json!([at("5s"), pause]), "sleep 215"),
        ] {
            outcome(slow, prints.clone(), faults.clone()).expect(0);
            outcome("sleep 999", prints.clone(), faults).expect(1).says("control that went on");
        }
        let patient = json!({ "prints": "up", "recovery_time": "1h" });
        outcome("sleep 999", patient, json!([at("5s")])).expect(0);
    }
}

#[test]
fn a_daemon_is_not_blamed_for_a_pause_in_its_recovery() {
    let outcome = |seconds: u32, pause_for: &str| {
        let script =
            &format!("(test -e data && sleep {seconds}; touch data; sync; echo up; sleep 999) &");
        let scenario = json!({
            "general": { "stop_time": "3 min" },
            "hosts": { "db": host([shell(script, json!({ "ready": { "prints": "up" } }))]) },
            "faults": [
                { "do": "crash", "at": "5s", "for": "1s" },
                { "do": "pause", "at": "9s", "for": pause_for },
            ],
        });
        Bench::default().run(&scenario.to_string(), "run", "")
    };
    outcome(215, "160s").expect(0);
    outcome(999, "160s").expect(1).says("control that went on");
    outcome(215, "10s").expect(1).says("never ready again");
}

#[test]
fn a_recovery_that_hangs_is_not_forgiven_when_the_next_one_succeeds() {
    let outcome = |again_at: &str| {
        let script = "echo >> starts; test $(wc -l < starts) = 2 || echo up";
        let scenario = json!({
            "general": { "stop_time": "3 min" },
            "hosts": { "db": host([server(script, json!({ "ready": { "prints": "up" } }))]) },
            "faults": [{ "do": "restart", "at": "5s" }, { "do": "restart", "at": again_at }],
        });
        Bench::default().run(&scenario.to_string(), "run", "")
    };
    outcome("70s").expect(1).says("never ready again");
    outcome("60s").expect(0);
}

#[test]
fn a_daemon_that_hangs_in_its_recovery_is_not_forgiven_by_the_next_fault() {
    let outcome = |fault: &Value, at: &str| {
        let script =
            "echo >> starts; sync; (test $(wc -l < starts) = 2 || echo up; exec sleep 999) &";
        let mut fault = fault.clone();
        fault["at"] = json!(at);
        let scenario = json!({
            "general": { "stop_time": "3 min" },
            "hosts": { "db": host([shell(script, json!({ "ready": { "prints": "up" } }))]) },
            "faults": [{ "do": "restart", "at": "5s" }, fault],
        });
        Bench::default().run(&scenario.to_string(), "run", "")
    };
    for fault in [
        json!({ "do": "restart" }),
        json!({ "do": "kill", "for": "90s" }),
        json!({ "do": "crash", "for": "90s" }),
        json!({ "do": "crash" }),
    ] {
        outcome(&fault, "70s").expect(1).says("never ready again");
        outcome(&fault, "60s").expect(0);
    }
}

#[test]
fn a_crash_between_two_tries_begins_the_time_to_recover_anew() {
    let outcome = |stop_time: &str, seconds: u32| {
        let script = &format!(
            "echo >> starts; sync; case $(wc -l < starts) in 1) echo up;; 2) sleep 40; exit 1;; *) sleep {seconds}; echo up;; esac"
        );
        let keys =
            json!({ "ready": { "prints": "up" }, "restart": "always", "restart_delay": "5s" });
        let scenario = json!({
            "general": { "stop_time": stop_time },
            "hosts": { "db": retrying_host([server(script, keys)]) },
            "faults": [{ "do": "restart", "at": "5s" }, { "do": "crash", "at": "52s", "for": "8s" }],
        });
        Bench::default().run(&scenario.to_string(), "run", "")
    };
    outcome("110s", 55).expect(0);
    outcome("110s", 999).expect(1).says("control that went on");
    outcome("130s", 999).expect(1).says("never ready again");
}

#[test]
fn the_delays_between_tries_count_as_time_to_recover() {
    let script = "test -e data && exit 0; touch data; echo up";
    let keys = json!({ "ready": { "prints": "up" }, "restart": "always", "restart_delay": "1s" });
    let scenario = json!({
        "general": { "stop_time": "3 min" },
        "hosts": { "db": host([server(script, keys)]) },
        "faults": [{ "do": "restart", "at": "5s" }],
    });
    Bench::default().run(&scenario.to_string(), "run", "").expect(1).says("never ready again");
}

#[test]
fn a_server_that_fails_in_each_recovery_fails_the_run() {
    let outcome = |until_mss: u32| {
        let script = format!(
            "if test -e data -a $(date +%-M%S) -lt {until_mss}; then sleep 7; exit 1; fi; touch data; sync; echo up"
        );
        let db = server(&script, json!({ "ready": { "prints": "up" }, "restart": "always" }));
        let scenario = json!({
            "general": { "stop_time": "3 min" },
            "hosts": { "db": retrying_host([db]) },
            "faults": [{ "do": "crash", "at": "5s", "for": "1s" }],
        });
        Bench::default().run(&scenario.to_string(), "run", "")
    };
    outcome(999).expect(1).says("never ready again");
    outcome(200).expect(1).says("too late");
    outcome(100).expect(0);
}

#[test]
fn a_disk_error_of_the_probe_does_not_excuse_the_server() {
    let ready = json!({ "run": ["sh", "-c", "touch probed; exit 0"], "every": "1s" });
    let (_, ended) = run(json!({
        "hosts": { "db": host([server("sleep 3; exit 3", json!({ "ready": ready }))]) },
        "faults": [{ "do": "disk_full", "at": "0s" }],
    }));
    ended.expect(1).says("exited with 3");
}

#[test]
fn steps_run_once_or_at_each_boot_and_in_order() {
    let processes = [
        server("mark serves$(cat data)", json!({ "after": "./1 ./2" })),
        shell("sleep 1; echo -kept > data; mark once", json!({ "runs": "once" })),
        shell("sleep 2; mkdir /dev/shm/x; mark each", json!({ "runs": "at_each_boot" })),
    ];
    let (bench, ended) = run(json!({
        "hosts": { "a": host(processes) },
        "faults": [{ "do": "crash", "at": "3s", "for": "1s" }, { "do": "restart", "at": "9s" }],
    }));
    ended.expect(0);
    let times = ["once", "each", "serves-kept"].map(|word| marks(&bench, "a", word));
    assert_eq!(times, [vec![10], vec![20, 60], vec![20, 60, 90]]);
}

#[test]
fn a_restart_policy_starts_a_process_again_and_undoes_kills_but_excuses_no_failure() {
    let with = |script: &str, policy: &str, faults: Value| {
        let keys = json!({ "restart": policy, "restart_delay": "2s" });
        let process = server(&format!("mark start; {script}"), keys);
        let (bench, ended) =
            run(json!({ "hosts": { "a": retrying_host([process]) }, "faults": faults }));
        (ended.code.unwrap(), marks(&bench, "a", "start"))
    };
    let at_first = |action| format!("test -e old || {{ touch old; {action}; }}");
    assert_eq!(with(&at_first("exit 1"), "on_failure", json!([])), (0, vec![0, 20]));
    assert_eq!(with(&at_first("exit 3"), "on_failure", json!([])), (1, vec![0, 20]));
    assert_eq!(with(&at_first("exit 0"), "on_failure", json!([])), (1, vec![0]));
    assert_eq!(with(&at_first("exit 0"), "always", json!([])), (0, vec![0, 20]));
    assert_eq!(with(&at_first("kill -SEGV $$"), "always", json!([])), (1, vec![0, 20]));
    assert_eq!(with("exit 3", "always", json!([])).0, 1);
    let kills = json!([{ "do": "kill", "at": "5s" }, { "do": "kill", "at": "10s", "for": "5s" }]);
    assert_eq!(with(":", "on_failure", kills), (0, vec![0, 70, 150]));
}

#[test]
fn the_run_ends_when_the_clients_are_done() {
    let mut clients = host([shell("sleep $((2 + {index})); mark done", json!({}))]);
    clients["count"] = json!(3);
    let stopped =
        json!({ "shutdown_time": "50s", "expected_final_state": { "signaled": "SIGTERM" } });
    let hosts = json!({ "client": clients, "db": host([shell("exec sleep 100", stopped)]) });
    let mut scenario = json!({ "general": { "stop_after": "client" }, "hosts": hosts });
    let (bench, ended) = run(scenario.clone());
    ended.expect(0);
    assert_eq!((marks(&bench, "client2", "done"), ended_ms(&bench) / 100), (vec![40], 40));
    scenario["checks"] = json!([{ "must_print": "done" }]);
    run(scenario).1.expect(1).says("no line matched");
}

#[test]
fn the_run_ends_at_the_first_failure_and_blames_nothing_that_was_still_to_come() {
    let assertion = json!({ "antithesis_assert": {
        "assert_type": "always", "message": "sane", "hit": true, "must_hit": true, "condition": false
    } });
    let broken = &format!("echo '{assertion}' >> $ANTITHESIS_SDK_LOCAL_OUTPUT");
    for (offence, phrase) in [
        ("exit 1", "exited with 1"),
        ("sh -c 'kill -ABRT $$'", "{ program: sh, signal: SIGABRT, evidence: "),
        ("( (sleep 0.01; kill -ABRT $BASHPID) & )", "the daemon bash"),
        ("echo panicked", "printed"),
        (broken, "assertion `sane`"),
    ] {
        let (bench, ended) = run(json!({
            "general": { "stop_at_first_failure": true },
            "hosts": {
                "a": host([shell("sleep 30; echo finished", json!({}))]),
                "b": host([server(&format!("sleep 2; {offence}"), json!({}))]),
            },
            "checks": [
                { "must_not_print": "panic" },
                { "must_print": "finished", "hosts": "a" },
                { "assertions": "antithesis", "hosts": "b" },
            ],
        }));
        let ended = ended.expect(1).says(phrase);
        assert!(!ended.stderr.contains("failed: a at"), "{}", ended.stderr);
        assert_eq!(ended_ms(&bench) / 100, 20, "{offence}");
    }
}

#[test]
fn faults_count_from_readiness_and_keep_out_of_the_quiet_period() {
    let send = "for i in {1..600}; do printf %1000s > /dev/udp/db/9; sleep 0.1; done";
    let (bench, ended) = run(json!({
        "general": { "faults_after": "db", "quiet_period": "30s" },
        "hosts": {
            "db": host([server("mark start; sleep 20; echo up", json!({ "ready": { "prints": "up" } }))]),
            "client": host([server(send, json!({}))]),
        },
        "faults": [
            { "do": "kill", "at": "2s", "for": "20s", "hosts": "db" },
            { "do": "partition", "at": "3s", "for": "20s", "hosts": "db" },
            { "do": "crash", "at": "15s", "hosts": "db" },
        ],
    }));
    ended.expect(1).says("could not strike").says("crash");
    assert!(bench.json("run/manifest.json")["failures"][1].is_null());
    assert_eq!(marks(&bench, "db", "start"), [0, 300]);
    let packets = bench.tidelock("trace packets run --json").expect(0).stdout;
    let packets = packets.lines().map(|line| line.parse::<Value>().unwrap());
    let cut = packets.filter(|packet| packet["dropped"] == "partition");
    let mut seconds =
        Vec::from_iter(cut.map(|it| it["up_end_ns"].as_u64().unwrap() / 1_000_000_000));
    seconds.dedup();
    assert_eq!(seconds, Vec::from_iter(23..30));
    let listed = bench.tidelock("trace faults run --host db").expect(0).stdout;
    let begins = listed.lines().find(|line| line.contains("a partition begins")).unwrap();
    assert!(begins.starts_with("23.0"), "{listed}");
}

#[test]
fn a_link_fault_waits_for_the_packets_that_were_queued_before_it_was_known() {
    let burst = "for i in {1..60}; do printf %1400s > /dev/udp/slow/9; done; sleep 0.1; echo up";
    let mut slow = host([]);
    slow["bandwidth"] = json!("200Kbit");
    let (_, ended) = run(json!({
        "general": { "faults_after": "fast" },
        "hosts": { "fast": host([server(burst, json!({ "ready": { "prints": "up" } }))]), "slow": slow },
        "faults": [{ "do": "link", "at": 0, "hosts": "slow", "bandwidth": "10Kbit" }],
    }));
    ended.expect(0);
}

#[test]
fn only_what_a_check_would_fail_ends_the_run_early() {
    let assertion = json!({ "antithesis_assert": {
        "assert_type": "always", "message": "sane", "hit": true, "must_hit": true, "condition": true,
        "details": { "condition": false },
    } });
    let script = format!("echo ééé; echo '{assertion}' >> $ANTITHESIS_SDK_LOCAL_OUTPUT");
    for (pattern, code, end_s) in [("^.{4}", 0, 60), (r"^\W+$", 0, 60), ("^[éè]{3}$", 1, 0)] {
        let (bench, ended) = run(json!({
            "general": { "stop_at_first_failure": true },
            "hosts": { "a": host([server(&script, json!({}))]) },
            "checks": [{ "must_not_print": pattern }, { "assertions": "antithesis" }],
        }));
        ended.expect(code);
        assert_eq!(ended_ms(&bench) / 1000, end_s, "{pattern}");
    }
}

#[test]
fn an_early_end_blames_no_restart_and_no_read_that_was_still_to_come() {
    let client = r#"for line in '"invoke", "f": "read"' '"ok", "f": "read", "value": null' \
        '"invoke", "f": "write", "value": 1' '"ok", "f": "write"'
        do echo "history: {\"type\": $line}"; done"#;
    let retried = shell("exit 1", json!({ "restart": "on_failure", "restart_delay": "9s" }));
    let (bench, ended) = run(json!({
        "general": { "stop_at_first_failure": true },
        "hosts": { "a": retrying_host([server(client, json!({})), retried, shell("sleep 5; exit 3", json!({}))]) },
        "checks": [{ "history": "no_lost_writes" }],
    }));
    ended.expect(1).says("skipped: check `no lost writes`");
    let manifest = bench.json("run/manifest.json");
    assert_eq!(manifest["signature"], "a: exited with 3");
    assert_eq!(manifest["failures"].as_array().unwrap().len(), 1);
}

#[test]
fn a_deadline_holds_for_what_a_restart_policy_starts_after_it() {
    for (delay, code) in [("1s", 0), ("30s", 1)] {
        let keys = json!({ "restart": "on_failure", "restart_delay": delay });
        let process = shell("test -e old || { touch old; exit 1; }", keys);
        let checks = json!([{ "deadline": "10s" }]);
        run(json!({ "hosts": { "a": retrying_host([process]) }, "checks": checks })).1.expect(code);
    }
}

#[test]
fn a_start_time_that_has_not_come_is_not_held_against_those_who_wait_for_it() {
    for (first, code) in [(json!({ "start_time": "30s" }), 0), (json!({ "after": "client" }), 1)] {
        let waiting = |after| shell(":", json!({ "after": after }));
        let (_, ended) = run(json!({
            "general": { "stop_after": "client" },
            "hosts": {
                "a": host([waiting("./1"), waiting("late")]),
                "client": host([shell("sleep 1", json!({}))]),
                "late": host([shell("sleep 1", first)]),
            },
        }));
        ended.expect(code);
    }
}

#[test]
fn a_line_that_could_never_be_printed_is_refused_as_a_sign_or_a_trigger() {
    let ready =
        json!({ "hosts": { "a": host([server(":", json!({ "ready": { "prints": "up\n" } }))]) } });
    let faults = json!([{ "do": "kill", "on_output": "leader\n" }]);
    for mut scenario in [ready, json!({ "hosts": { "a": host([]) }, "faults": faults })] {
        scenario["general"] = json!({ "stop_time": 1 });
        Bench::default().run(&scenario.to_string(), "run", "").expect(2).says("can never match");
    }
}

#[test]
fn an_outage_with_an_end_replaces_the_restart_delay() {
    let keys = json!({ "restart": "always", "restart_delay": "9s" });
    let starts = |script: &str, faults: Value| {
        let db = host([server(&format!("mark start; {script}"), keys.clone())]);
        let (bench, ended) = run(json!({ "hosts": { "db": db }, "faults": faults }));
        ended.expect(0);
        marks(&bench, "db", "start")
    };
    let outage = |kind| json!({ "do": kind, "at": "1s", "for": "2s" });
    assert_eq!(starts(":", json!([outage("kill")])), [0, 30]);
    assert_eq!(starts(":", json!([{ "do": "kill", "at": "1s" }])), [0, 100]);
    let faults = json!([outage("io_error"), outage("repair")]);
    assert_eq!(starts("sleep 2; echo x > f || exit 1", faults.clone()), [0, 30]);
    assert_eq!(starts("sleep 2; echo x > f", faults), [0, 30]);
}

#[test]
fn what_a_probe_logs_satisfies_no_check() {
    let ready = json!({ "run": ["sh", "-c", "logger done; echo done >> a.log"] });
    let hosts = json!({ "a": { "logs": ["a.log"], "processes": [server(":", json!({ "ready": ready }))] } });
    let (_, ended) = run(json!({ "hosts": hosts, "checks": [{ "must_print": "done" }] }));
    assert!(!ended.expect(1).says("no line matched").stderr.contains("never ready"));
}

#[test]
fn a_fault_that_could_not_strike_is_not_lost_when_the_run_is_written_out_or_shrunk() {
    let early = json!({ "do": "pause", "on_output": "up", "nth": 1, "for": "1s" });
    for (fault, chaos) in [(json!({ "do": "crash", "at": "15s" }), false), (early, true)] {
        let mut scenario = json!({
            "general": { "faults_after": "db", "quiet_period": "30s" },
            "hosts": { "db": host([server("sleep 20; echo up", json!({ "ready": { "prints": "up" } }))]) },
            "faults": [fault],
        });
        if chaos {
            scenario["chaos"] = true.into();
        }
        let (bench, ended) = run(scenario);
        ended.expect(1).says("could not strike");
        let written = bench.tidelock("trace scenario run").expect(0).stdout;
        bench.run(&written, "written", "").expect(1).says("could not strike");
        assert_eq!(bench.digest("written"), bench.digest("run"));
        bench.tidelock("shrink run --out small").expect(0);
    }
}

#[test]
fn a_listed_fault_that_the_wait_for_readiness_rules_out_fails_the_run() {
    let with = |fault: Value| {
        run(json!({
            "general": { "faults_after": "db", "quiet_period": "30s" },
            "hosts": { "db": host([server("sleep 20; echo up", json!({ "ready": { "prints": "up" } }))]) },
            "faults": [fault],
        }))
    };
    let refusal = "a listed fault could not strike";
    with(json!({ "do": "crash", "at": "15s" })).1.expect(1).says(refusal);
    with(json!({ "do": "restart", "on_output": "up", "nth": 1 })).1.expect(1).says(refusal);
    let (bench, ended) = with(json!({ "do": "pause", "every": "1s", "for": "1ms" }));
    ended.expect(0);
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    bench.run(&written, "written", "").expect(0);
}

#[test]
fn a_restart_policy_hides_no_failed_assertion() {
    let with = |statement: &str, may_crash: &[&str]| {
        let program = format!(
            "import os, socket, time\nif not os.path.exists('old'): os.mkdir('old'); {statement}\ntime.sleep(99)"
        );
        let keys = json!({ "restart": "on_failure", "expected_final_state": "running" });
        let bench = Bench::default();
        bench.write("app.py", program);
        let mut host = retrying_host([shell("python3 /scenario/app.py; exit $?", keys)]);
        let entries = may_crash.iter().map(|name| json!({ "program": name, "crash": true }));
        host["allow"].as_array_mut().unwrap().extend(entries);
        let scenario = json!({ "general": { "stop_time": 5 }, "hosts": { "a": host } });
        bench.run(&scenario.to_string(), "run", "")
    };
    with("assert False, 'two leaders'", &[]).expect(1).says("AssertionError: two leaders");
    with("assert False, 'two leaders'", &["bash"]).expect(1).says("{ program: python3, report:");
    with("assert False, 'two leaders'", &["python3"]).expect(0);
    with("socket.create_connection(('127.0.0.1', 1))", &[]).expect(0);
}
