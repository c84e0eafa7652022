//! A log is the bytes that guests wrote to it, whatever is later copied, renamed or linked.

use tidelock_tests::{Bench, Ended, alone};

/// Runs a script on a host that comes with two old files, and must not print `check: FAILED`.
fn run(logs: &str, script: &str, more: &str) -> (Bench, Ended) {
    let bench = Bench::default();
    bench.write("script", script);
    bench.write("data/old", "check: FAILED\n");
    let files = "{ /srv: { bind: data }, /var/log/db/old: { bind: data/old } }";
    let settings = format!(
        "host_option_defaults: {{ logs: ['{logs}'], files: {files} }}
checks: [{{ must_not_print: 'check: FAILED' }}]\n{more}"
    );
    let ended = bench.run(&(alone("sh", "-e /scenario/script") + &settings), "run", "");
    (bench, ended)
}

fn assert_seen(logs: &str, script: &str) {
    run(logs, script, "").1.expect(1).says("printed \"check: FAILED\"");
}

#[test]
fn a_log_is_followed_through_links_to_directories() {
    let relink = "cd /tmp; mkdir db; : > db/log; rm -r db; mkdir new";
    for logs in ["/tmp/db", "/tmp/db/log", "/tmp/db/*g", "/tmp/d*/log"] {
        assert_seen(logs, &format!("{relink}; ln -s new db; cd db; echo check: FAILED > log"));
        assert_seen(logs, &format!("{relink}; exec > new/log; ln -s new db; echo check: FAILED"));
    }
    assert_seen("/var/run/*.log", "echo check: FAILED > /run/db.log");
}

#[test]
fn a_line_that_a_failed_process_began_is_matched_whole_too() {
    for line in [
        "(printf 'check: '; exit 1) || echo FAILED",
        "(printf 'check: '; exit 1) || printf FAILED",
        "(printf che; exit 1) || (printf 'ck: '; exit 1) || { printf FAI; echo LED; }",
    ] {
        assert_seen("log", &format!("exec > log; {line}"));
    }
    let long = "exec > log; (printf '%40000s' 'check: '; exit 1) || echo FAILED";
    run("log", long, "").1.expect(1).says(" check: FAILED");
    run("log", "(printf 'check: ' > log; exit 1) || echo FAILED > log", "").1.expect(0);
}

#[test]
fn a_rejoined_line_sets_a_fault_off_once() {
    let script = "exec >> log; (printf 'step '; exit 1) || echo done; sleep 5; echo done";
    for (trigger, second) in [("on_output: step done", "0.0"), ("on_output: done, nth: 2", "5.0")] {
        let faults = format!("faults: [{{ do: pause, {trigger}, for: 1s }}]");
        let (bench, ended) = run("log", script, &faults);
        ended.expect(0);
        let calls = bench.tidelock("trace syscalls run").stdout;
        let struck = calls.lines().find(|line| line.contains("fault:")).expect("it strikes");
        assert!(struck.contains(second), "{struck}");
    }
}

#[test]
fn what_a_file_came_with_is_not_output() {
    for log in ["/srv/log", "/tmp/log"] {
        run(log, &format!("echo fine >> /srv/old; mv /srv/old {log}"), "").1.expect(0);
        for how in [">", ">>"] {
            assert_seen(log, &format!("echo check: FAILED {how} /srv/old; mv /srv/old {log}"));
        }
    }
    run("/var/log/db", "cd /var/log/db; cp old log", "").1.expect(0);
}

#[test]
fn a_copy_of_a_log_is_not_written_again() {
    for copy in [
        "cp log log.1",
        "dd if=log of=log.1 bs=100k",
        "cat log >> log.1",
        "cp log /tmp/copy; mv /tmp/copy log.1",
        "cat log | tee log.1 > /dev/null",
        "cat log | cat | tee log.1 log.2 > /dev/null",
        "tail -n 3000 log > short; mv short log.1",
        "grep -v 7 log | tail -n 2 > log.1",
        "sed -i /7/d log",
        "echo \"$(tail -n 5 log)\" > log",
        "python3 -c 'import shutil; shutil.copy(\"log\", \"log.1\")'",
    ] {
        let script =
            format!("cd /var/log/db; seq 40000 > log; echo ready >> log; {copy}; echo ready > log");
        let (bench, ended) = run("/var/log/db", &script, "");
        ended.expect(0);
        assert_eq!(bench.tidelock("trace output run").stdout.matches("ready").count(), 2, "{copy}");
    }
}

#[test]
fn half_a_line_that_was_copied_is_matched_whole_once_it_is_completed() {
    let after = |copy: &str| format!("cd /var/log/db; echo check: FALSE > log; {copy}");
    for copy in [
        "head -c 9 log > log.1; echo ILED >> log.1",
        "dd if=log of=log.1 bs=1 count=9; printf ILED >> log.1",
        "head -c 9 log > /tmp/new; echo ILED >> /tmp/new; mv /tmp/new log.1",
    ] {
        assert_seen("/var/log/db", &after(copy));
    }
    run("/var/log/db", &after("head -c 9 log > log.1; echo ILED > log.1"), "").1.expect(0);
    restart_with("mv log old; head -c 2 old > log", "echo >> log")
        .expect(1)
        .says("never ready again");
}

#[test]
fn an_old_line_that_is_cut_short_or_overwritten_is_matched_with_its_new_end() {
    let after = |change: &str| format!("cd /var/log/db; echo check: FALSE > log; {change}");
    for change in [
        "truncate -s 9 log; echo ILED >> log",
        "exec >> log; printf more; truncate -s 9 log; echo ILED",
        "cp log log.1; echo ILED | dd of=log.1 bs=1 seek=9 conv=notrunc",
    ] {
        assert_seen("/var/log/db", &after(change));
    }
    let hole = "truncate -s 9 log; truncate -s 2M log; echo ILED >> log";
    run("/var/log/db", &after(hole), "").1.expect(0);
}

const RESTARTED: &str = "general: { stop_time: 30s }
hosts: { db: { logs: [log], processes: [{ path: sh, args: /scenario/script,
    ready: { prints: up, recovery_time: 5s }, expected_final_state: running }] } }
faults: [{ do: restart, at: 10s }]";

/// A server whose second start does `rotate` and `then`, and has 5 s to log that it is up.
fn restart_with(rotate: &str, then: &str) -> Ended {
    let bench = Bench::default();
    let script = format!("if [ -e log ]; then {rotate}; {then}; else echo up > log; fi; sleep 99");
    bench.write("script", script);
    bench.run(RESTARTED, "run", "")
}

const UNDECIDED: &str = "was ready could not be decided";

#[test]
fn a_server_whose_old_line_nobody_has_read_must_write_it_anew() {
    for rotate in [":", "mv log old", ": > log", "cat /etc/hosts > copy"] {
        restart_with(rotate, ":").expect(1).says("never ready again");
        restart_with(rotate, "echo up >> log").expect(0);
    }
}

/// Each of these makes the very calls of a server that looks at its old log, and then says that it is up.
#[test]
fn a_start_that_may_only_repeat_an_old_line_is_neither_passed_nor_blamed() {
    let python = |code: &str| format!("python3 -Sc 'import mmap, os; {code}' < log");
    for repeat in [
        "cat log",
        "mv log old; cat old | tee log",
        "echo \"$(tail -n 1 log)\" > log",
        "mv log old; sed 's/^/old: /' old > log",
        "gzip < log > old.gz; zcat old.gz > log",
        "old=$(cat log); case $old in up) echo \"$old\" > log ;; *) echo up > log ;; esac",
        &python("print(mmap.mmap(0, 0, prot=1)[:].decode())"),
        &python("os.sendfile(1, 0, 0, 9)"),
    ] {
        let ended = restart_with(repeat, ":").expect(1).says(UNDECIDED);
        assert!(!ended.stderr.contains("never ready"), "{repeat}: {}", ended.stderr);
    }
    restart_with("cat log > /dev/null", ":").expect(1).says("never ready again");
}

/// A server whose first start does `first`, and whose second does `second`.
fn two_starts(scenario: &str, first: &str, second: &str) -> Ended {
    let bench = Bench::default();
    bench.write(
        "script",
        format!("if [ -e seen ]; then {second}; else touch seen; {first}; fi; sleep 99"),
    );
    bench.run(scenario, "run", "")
}

#[test]
fn an_old_line_counts_in_any_file_and_whoever_has_read_it_however_early() {
    let unlisted = RESTARTED.replace("logs: [log], ", "");
    let early = |code: &str| {
        let look = format!("python3 -Sc 'import mmap, os, time; {code}; time.sleep(2)' < log");
        format!("echo .. > log; {look} | sleep 3 & sleep 1; echo up 1<> log; echo up")
    };
    for first in [
        "touch log; tail -f log & echo up >> log",
        "echo up | tee log; gzip log",
        "echo up; printf up > /tmp/any | :; wc -l /tmp/any",
        &early("m = mmap.mmap(0, 0, prot=1)"),
        &early("os.splice(0, 1, 3)"),
    ] {
        two_starts(&unlisted, first, "echo up").expect(1).says(UNDECIDED);
        two_starts(&unlisted.replace("do: restart", "do: pause, for: 1s"), first, ":").expect(0);
    }
    let other = "running }, { path: cat, args: log, start_time: 5s }]";
    let scenario = RESTARTED.replace("running }]", other);
    two_starts(&scenario, "echo up > log", "echo up > log").expect(1).says(UNDECIDED);
    for first in ["echo up | tee log", "echo down > log; cat log; echo up >> log; echo up"] {
        two_starts(&unlisted, first, "echo up; cat log").expect(0);
    }
}

#[test]
fn a_line_that_a_log_came_with_makes_not_even_the_first_start_pass() {
    let run = |script: &str| {
        let bench = Bench::default();
        bench.write("old", "up\n");
        bench.write("script", format!("{script}; sleep 99"));
        let scenario =
            RESTARTED.replace("logs: [log]", "logs: [/log], files: { /log: { bind: old } }");
        bench.run(&scenario.replace("do: restart", "do: pause, for: 1s"), "run", "")
    };
    run("tail -f /log").expect(1).says(UNDECIDED);
    run("echo starting >> /log; cat /log").expect(1).says(UNDECIDED);
    run("echo up >> /log; cat /log").expect(0);
}

#[test]
fn copied_bytes_that_complete_a_new_line_are_a_part_of_it() {
    let first = "cd /var/log/db; printf 'FAILED\\nmore\\n' > log";
    for begin in ["printf 'check: ' > log.1", "(printf 'check: ' > log.1; exit 1) || :"] {
        assert_seen("/var/log/db", &format!("{first}; {begin}; cat log >> log.1"));
    }
}

#[test]
fn chaos_is_written_out_exactly_though_it_leaves_half_lines() {
    let bench = Bench::default();
    let script = "exec >> app.log; while :; do printf 'saving entry: '; sleep 0.3; echo; done";
    bench.write("script", script);
    let scenario = "general: { stop_time: 20s }
chaos: { may_fail: db, longest_outage: 1s }
hosts: { db: { count: 3, logs: [app.log], processes: [{ path: sh, args: /scenario/script, expected_final_state: running }] } }";
    for seed in 1..=12 {
        let (drawn, written) = (format!(".tidelock-a{seed}"), format!(".tidelock-b{seed}"));
        bench.run(scenario, &drawn, &format!("--seed {seed}")).expect(0);
        let faults = bench.tidelock(&format!("trace scenario {drawn}")).expect(0).stdout;
        bench.run(&faults, &written, &format!("--seed {seed}")).expect(0);
        assert_eq!(bench.digest(&drawn), bench.digest(&written), "seed {seed}");
    }
}

#[test]
fn reports_checks_and_readiness_hear_wide_text_however_it_is_cut() {
    let bench = Bench::default();
    bench.write(
        "app.py",
        "import os, sys, time
encoding, mark, path, step, text = sys.argv[1:]
file, step = os.open(path, os.O_WRONLY | os.O_CREAT), int(step)
data = ('\\ufeff' * int(mark) + 'starting up\\n' * 30 + text + '\\n').encode(encoding)
for at in range(0, len(data), step): os.write(file, data[at:at + step])
time.sleep(99)",
    );
    let (report, check) = ("AssertionError: 上 два", "checks: [{ must_not_print: '^上 два$' }]");
    let mut runs = (0..).map(|count| format!(".tidelock-{count}"));
    for encoding in ["utf-16-le", "utf-16-be", "utf-32-le", "utf-32-be"] {
        for (mark, step) in [(0, 1), (1, 7), (0, 9999)] {
            for (path, logs, text, checks) in [
                ("/dev/stderr", "", report, ""),
                ("/tmp/file", "", report, ""),
                ("/dev/stdout", "", "上 два", check),
                ("/tmp/log", "/tmp/log", "上 два", check),
                ("/dev/stdout", "", "ready", check),
                ("/tmp/log", "/tmp/log", "ready", check),
            ] {
                let ready = if text == "ready" { "ready: { prints: '^ready$' }" } else { "" };
                let scenario = format!(
                    "general: {{ stop_time: 9s }}\n{checks}
hosts: {{ db: {{ logs: [{logs}], processes: [{{ path: python3, expected_final_state: running,
  args: [/scenario/app.py, {encoding}, '{mark}', {path}, '{step}', '{text}'], {ready} }}] }} }}"
                );
                let ended = bench.run(&scenario, &runs.next().unwrap(), "");
                match text {
                    "ready" => ended.expect(0),
                    _ => ended.expect(1).says(text),
                };
            }
        }
    }
}
