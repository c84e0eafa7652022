//! The history check on a real store, which is linearizable unless it is asked not to be.

use std::fs;

use tidelock_tests::{Bench, edited};

#[test]
fn stale_reads_fail_the_check_and_quorum_reads_pass() {
    let bench = Bench::with_example("lost-writes");
    let scenario = fs::read_to_string(bench.path("register.yaml")).unwrap();
    bench.run(&scenario, "quorum", "").expect(0);
    let exported = bench.tidelock("trace history quorum").expect(0);
    exported.says(":type :ok, :f :read, :value [").says(":type :info, :f :write");

    let stale = edited(&scenario, &[("/register.py", "/register.py serializable")]);
    let failed = bench.run(&stale, "stale", "").expect(1);
    failed.says("check `linearizable`: a read of").says("but the value could only be");
}

#[test]
fn a_history_that_nobody_prints_is_no_pass() {
    let scenario = tidelock_tests::alone("/bin/true", "") + "checks: [{ history: no_lost_writes }]";
    let bench = Bench::default();
    bench.run(&scenario, "run", "").expect(1).says("no line such as");
}

#[test]
fn a_wrong_read_is_not_hidden_by_how_its_line_begins_or_ends() {
    let script = r#"say() { printf "history: {\"f\": \"read\", \"type\": $1}$2"; }
        say '"invoke"' '\n'; say '"ok", "value": null' '\n'; say '"invoke"' '\n'
        echo 'the history: {} so far'; "#;
    for (last, code, phrase) in [
        (r#"printf 'history: {"f": "re'"#, 0, "passed"),
        (r#"say '"ok", "value": 7'"#, 1, "a read of 7"),
        (r#"printf 'retrying...'; say '"ok", "value": 7' '\n'"#, 1, "other output comes before"),
        (r#"printf .; say '"ok", "value": 7' '.\n'"#, 1, "other output comes before"),
        (r#"printf .; say '"ok", "value": 7' ."#, 1, "other output comes before"),
    ] {
        let bench = Bench::default();
        bench.write("client", script.to_owned() + last);
        let scenario = tidelock_tests::alone("sh", "/scenario/client");
        let checks = "checks: [{ history: linearizable }]";
        bench.run(&(scenario + checks), "run", "").expect(code).says(phrase);
    }
}

const SAY: &str = r#"say() { $echo "history: {\"type\": \"$1\", \"f\": \"$2\", \"value\": ${3:-null}}"; }
    echo=echo; "#;

fn judge(client: &str, check: &str) -> tidelock_tests::Ended {
    let bench = Bench::default();
    bench.write("client", format!(": > /tmp/log; {SAY}{client}"));
    let scenario = tidelock_tests::alone("sh", "/scenario/client");
    let scenario = edited(&scenario, &[("processes:", "logs: [/tmp/log], processes:")]);
    bench.run(&format!("{scenario}checks: [{{ history: {check} }}]"), "run", "")
}

#[test]
fn a_final_read_that_fails_is_no_pass() {
    let client = "say invoke add 1; say ok add; say invoke read; say ok read [1]
        say invoke add 2; say ok add; say invoke read; say fail read";
    judge(client, "no_lost_writes").expect(1).says("no successful read follows an add of 2");
}

#[test]
fn operations_count_in_a_log_too() {
    let first = "say invoke write 1; say ok write; say invoke read; say ok read 1";
    let stale = format!("{first}; exec > /tmp/log; say invoke read; say ok read 0");
    judge(&stale, "linearizable").expect(1).says("a read of 0");
    let both = format!(r#"both() {{ echo "$1"; echo "$1" >> /tmp/log; }}; echo=both; {first}"#);
    judge(&both, "linearizable").expect(0);
    let mixed = format!("{{ say invoke write 7; say ok write; }} | tee -a /tmp/log; {both}");
    judge(&mixed, "linearizable").expect(0);
}

#[test]
fn a_line_that_a_slow_relay_prints_has_the_time_at_which_its_client_wrote_it() {
    let relays =
        ["cat", "tee /tmp/log", "cat | tee /dev/null | cat > /tmp/log", "dd bs=1 status=none"];
    for relay in relays {
        let late = |lines: &str, wait| format!("{{ {lines}; }} | {{ sleep {wait}; {relay}; }} &");
        let read = |value| format!("sleep 0.1; say invoke read; say ok read {value}; wait");
        let write = late("say invoke write 1; sleep 0.3; say ok write", 0.2);
        judge(&format!("{write} {}", read("1")), "linearizable").expect(0);
        let write = late("say invoke write 1; say ok write", 0.2);
        judge(&format!("{write} {}", read("null")), "linearizable")
            .expect(1)
            .says("a read of null");
    }
    let long = r#"long=\"$(printf %0999999d 1)\"; { say invoke write $long; say ok write; } | cat"#;
    judge(&format!("{long}; say invoke read; say ok read $long"), "linearizable").expect(0);
}

#[test]
fn a_line_is_no_copy_though_a_relay_has_printed_the_same_text() {
    let work = "say invoke write 1; say ok write; say invoke read; say ok read 1; \
                say invoke write 2; say ok write";
    for (value, code) in [(1, 1), (2, 0)] {
        let last = format!(r#"printf 'history: {{"type": "ok", "f": "read", "value": {value}}}'"#);
        let unended = format!("{{ {work}; say invoke read; {last}; }} | cat");
        let read = format!("say invoke read; say ok read {value}");
        let two_readers = format!(
            "{{ say invoke write 1; say ok write; }} | cat; say invoke read; say ok read 1; \
             {{ say invoke write 2; say ok write; }} | cat; {{ {read}; }} >> /tmp/log"
        );
        for script in [unended, two_readers] {
            let ended = judge(&script, "linearizable").expect(code);
            assert_eq!(ended.stderr.contains("a read of 1"), code == 1, "{ended:?}");
        }
    }
}

#[test]
fn the_children_of_one_script_are_clients_of_their_own() {
    let siblings = "(say invoke read; sleep 2; say ok read) &
        (sleep 1; say invoke write 1; sleep 2; say ok write) & wait";
    judge(siblings, "linearizable").expect(0);
    judge("echo=/bin/echo; say invoke read; say ok read", "linearizable").expect(0);
}

#[test]
fn a_line_that_goes_where_its_time_cannot_be_followed_leaves_the_check_undecided() {
    let socket =
        "python3 -Sc 'import os, socket; pair = socket.socketpair(); pair[0].send(os.read(0, 99))'";
    let (write, read) = ("say invoke write 1", "say invoke read; say ok read 1");
    for client in [
        format!("{write} > spool; {read}; cat spool"),
        format!("{write} > /dev/null; {read}"),
        format!("{write} | cat > spool; {read}; cat spool"),
        format!("{write} | {{ sleep 1; sed s/a/a/; }} & {read}; wait"),
        format!("line=$({write}); {read}; echo \"$line\""),
        format!("{write} >> /tmp/log; {socket} < /tmp/log; {read}"),
    ] {
        judge(&client, "linearizable")
            .expect(1)
            .says("the time of a line of the history is unknown");
    }
    for client in
        [format!("{{ {write}; {read}; }} | tee copy"), format!("{write} | sleep 1; {read}")]
    {
        judge(&client, "linearizable").expect(0);
    }
}

#[test]
fn postgresql_keeps_each_of_its_levels_and_no_higher_one() {
    let checks = ["read_committed", "snapshot_isolation", "serializable"];
    let bench = Bench::with_example("postgresql");
    let scenario = fs::read_to_string(bench.path("isolation.yaml")).unwrap()
        + "  - { history: read_committed }\n  - { history: snapshot_isolation }\n";
    for (kept, level) in
        ["read committed", "repeatable read", "serializable"].into_iter().enumerate()
    {
        let scenario = edited(&scenario, &[(".py, serializable", &format!(".py, {level}"))]);
        let ended = bench.run(&scenario, checks[kept], "").expect(i32::from(kept < 2));
        let failures = bench.json(&format!("{}/manifest.json", checks[kept]))["failures"].clone();
        let texts = failures.as_array().unwrap().iter().map(|it| it["text"].as_str().unwrap());
        let failed =
            std::collections::BTreeSet::from_iter(texts.map(|text| text.split('`').nth(1)));
        assert_eq!(failed.len(), 2 - kept, "{ended:?}");
        checks[kept + 1..].iter().fold(ended, |ended, check| {
            ended.says(&format!("check `{}`: 2 transactions form a cycle", check.replace('_', " ")))
        });
    }
}

#[test]
fn transactions_are_exported_as_elle_reads_them() {
    let bench = Bench::default();
    let client = r#"say invoke txn '[["append", 1, 5], ["r", 2, null]]'; say ok txn '[["append", 1, 5], ["r", 2, []]]'"#;
    bench.write("client", format!("{SAY}{client}"));
    bench.run(&tidelock_tests::alone("sh", "/scenario/client"), "run", "").expect(0);
    let exported = bench.tidelock("trace history run").expect(0);
    exported
        .says(":type :invoke, :f :txn, :value [[:append 1 5] [:r 2 nil]]}")
        .says(":type :ok, :f :txn, :value [[:append 1 5] [:r 2 []]]}");
}

#[test]
fn a_queue_in_redis_outlasts_a_power_cut_only_if_it_syncs() {
    let client = r#"for n in 1 2 3; do say invoke enqueue $n; redis-cli -h queue lpush q $n; say ok enqueue; done
        sleep 10
        while say invoke dequeue; n=$(redis-cli -h queue rpop q); say ok dequeue $n; [ "$n" ]; do :; done"#;
    for (syncs, code, phrase) in
        [("yes", 0, "passed"), ("no", 1, "3 of 3 acknowledged messages never came out")]
    {
        let bench = Bench::default();
        bench.write("client", format!("{SAY}{client}"));
        let scenario = format!(
            "general: {{ stop_time: 30s }}
hosts:
  queue: {{ processes: [{{ path: redis-server, args: --protected-mode no --appendonly {syncs} --appendfsync always, expected_final_state: running }}] }}
  client: {{ processes: [{{ path: sh, args: /scenario/client, start_time: 1s }}] }}
faults: [{{ do: crash, at: 5s, for: 1s, hosts: queue }}]
checks: [{{ history: no_lost_messages }}, {{ history: no_repeated_messages }}]"
        );
        bench.run(&scenario, "run", "").expect(code).says(phrase);
    }
    let twice = "say invoke enqueue 1; say ok enqueue; say invoke drain; say ok drain [1,1]";
    judge(twice, "no_repeated_messages").expect(1).says("came out again, first 1");
}

#[test]
fn a_checker_gets_the_history_with_its_times_or_none() {
    let scenario = tidelock_tests::alone("sh", "/scenario/client") + "checks: [{ run: ./quick }]";
    let quick = r#"jq --exit-status --slurp '.[1].time - .[0].time < 2e9 and .[1].value == 7' "$TIDELOCK_HISTORY""#;
    for (client, code, phrase) in [
        ("say invoke read; sleep 1; say ok read 7", 0, "passed"),
        ("say invoke read; sleep 3; say ok read 7", 1, "false"),
        ("say ok read 7", 1, "there was no $TIDELOCK_HISTORY: this completes nothing"),
    ] {
        let bench = Bench::default();
        bench.write("client", format!("{SAY}{client}"));
        bench.write("quick", format!("#!/bin/sh\n{quick}"));
        bench.run(&scenario, "run", "").expect(code).says(phrase);
    }
}
