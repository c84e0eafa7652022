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

#[test]
fn an_old_line_makes_no_server_ready_and_the_same_line_anew_does() {
    for rotate in [
        "mv log old; cat old | tee log",
        "mv log old; cat old | cat > log",
        "cat log",
        "gzip < log > old.gz; rm log",
        "lines=$(cat log)",
        "echo starting >> log; mv log old; grep up old > log",
    ] {
        restart_with(rotate, ":").expect(1).says("never ready again");
        restart_with(rotate, "echo up >> log").expect(0);
    }
}

/// Each of these makes the very calls of a server that looks at its old log, and then says that it is up.
#[test]
fn a_server_that_may_only_repeat_an_old_line_does_not_pass() {
    for rotate in [
        "echo \"$(tail -n 1 log)\" > log",
        "mv log old; while read line; do echo $line; done < old > log",
        "mv log old; sed 's/^/old: /' old > log",
        "echo starting >> log; tac log | tail -n 1",
        "gzip < log > old.gz; zcat old.gz > log",
    ] {
        let ended = restart_with(rotate, ":").expect(1);
        assert!(ended.stderr.contains("could not be decided"), "{rotate}: {}", ended.stderr);
        restart_with(rotate, "echo up > log").expect(0);
    }
}

#[test]
fn an_old_line_that_is_mapped_or_was_packed_away_does_not_make_a_hung_server_pass() {
    let mapped = "python3 -c 'import mmap; print(mmap.mmap(0, 0, prot=1)[:].decode())' < log";
    for (keep, restore) in [
        (":", mapped),
        ("gzip log", "zcat log.gz > log"),
        ("python3 -c 'import os; os.sendfile(1, 0, 0, 9)' < log | gzip > old.gz", "zcat old.gz"),
        ("cat log | base64 > old", "base64 -d old > log"),
        ("sed 's/^/old: /' log > old", "cat old >> log"),
        (&format!("{mapped} | gzip > old.gz"), "zcat old.gz"),
    ] {
        let run = |then: &str| {
            let bench = Bench::default();
            let first = format!("touch seen; echo up > log; sleep 1; {keep}");
            let script = format!("if [ -e seen ]; then {restore}; {then}; else {first}; fi");
            bench.write("script", script + "; sleep 99");
            bench.run(RESTARTED, "run", "")
        };
        let ended = run(":").expect(1);
        assert!(ended.stderr.contains("could not be decided"), "{restore}: {}", ended.stderr);
        run("echo up > log").expect(0);
    }
}

#[test]
fn a_wrapper_may_wait_for_its_servers_line_in_the_log() {
    let run = |server: &str| {
        let bench = Bench::default();
        let wait = "sleep 1; grep -q up log || [ -e seen ] || exit 3; touch seen";
        bench.write("script", format!("{{ {server}; }} > log; {wait}; sleep 99"));
        bench.run(RESTARTED, "run", "")
    };
    run("echo up").expect(0);
    run("[ -e seen ] || echo up").expect(1).says("never ready again");
}

/// A server whose first start logs that it is up and does `first`, and whose second does `second`.
fn two_starts(scenario: &str, first: &str, second: &str) -> Ended {
    let bench = Bench::default();
    bench.write("server", "echo up > log; sleep 99");
    let first = format!("sh /scenario/server & sleep 1; {first}");
    bench.write("script", format!("if [ -e kept ]; then {second}; else {first}; fi; sleep 99"));
    bench.run(scenario, "run", "")
}

#[test]
fn an_old_line_is_followed_wherever_it_is_kept() {
    let python = |code: &str| {
        format!("python3 -Sc 'import ctypes, os, socket; c = ctypes.CDLL(None); {code}'")
    };
    let listen = python(
        "s = socket.create_server((\"\", 99)); d = s.accept()[0].recv(9); s.accept()[0].send(d)",
    );
    let store = serde_json::json!({ "path": "sh", "args": ["-c", format!("{listen} & sleep 99")], "expected_final_state": "running" });
    let scenario =
        RESTARTED.replace("}] } }", &format!("}}] }}, store: {{ processes: [{store}] }} }}"));
    let scenario = scenario.replace("at: 10s", "at: 10s, hosts: db");
    let connect = "socket.create_connection((\"store\", 99))";
    let number = "int.from_bytes(os.read(0, 3), \"big\")";
    let from_status = |field| {
        python(&format!("os.write(1, int(os.stat(\"kept\").st_{field}).to_bytes(3, \"big\"))"))
    };
    for (keep, restore) in [
        ("ln -s $(cat log) link".into(), "readlink link".into()),
        ("mkdir old; touch old/$(cat log)".into(), "ls old".into()),
        ("mkdir old; touch old/$(rev log)".into(), "ls old | rev".into()),
        (python(&format!("os.utime(\"kept\", ({number},) * 2)")), from_status("mtime")),
        (python(&format!("os.truncate(\"kept\", {number})")), from_status("size")),
        ("gzip > kept".into(), "python3 -c 'import pty; pty.spawn([\"zcat\", \"kept\"])'".into()),
        ("printenv L; gzip > kept".into(), "L=$(zcat < kept) printenv L".into()),
        (
            python("os.setxattr(\".\", \"user.a\", os.read(0, 3))"),
            python("os.write(1, os.getxattr(\".\", \"user.a\"))"),
        ),
        (
            python("c.msgsnd(c.msgget(1, 0o1600), b\"\\1\" * 8 + os.read(0, 3), 3, 0)"),
            python(
                "d = ctypes.create_string_buffer(11); c.msgrcv(c.msgget(1, 0), d, 3, 0, 0); os.write(1, d[8:])",
            ),
        ),
        (
            python(&format!("{connect}.send(os.read(0, 3))")),
            python(&format!("os.write(1, {connect}.recv(9))")),
        ),
    ] {
        let keep = format!("grep -q up log || exit 3; touch kept; {keep} < log");
        let ended = two_starts(&scenario, &keep, &restore).expect(1);
        assert!(ended.stderr.contains("may have kept"), "{restore}: {}", ended.stderr);
    }
}

/// A masked run says nothing of these, since its first start never comes to keep the line.
#[test]
fn an_old_line_that_is_checked_and_then_kept_does_not_make_a_hung_server_pass() {
    let python = |code: &str| format!("python3 -Sc 'import os, zlib; {code}'");
    let pack = python(
        "d = open(\"log\", \"rb\").read(); b\"up\" in d and open(\"kept\", \"wb\").write(zlib.compress(d))",
    );
    let unpack = python("os.write(1, zlib.decompress(open(\"kept\", \"rb\").read()))");
    let store = python("import mmap; m = mmap.mmap(1, 3); m[:] = os.read(0, 3)");
    let store = format!("grep -q up log || exit 3; echo .. > kept; {store} < log 1<> kept");
    let gzip = "grep -q up log || exit 3; gzip < log > kept";
    for (keep, restore) in [
        (gzip, "zcat < kept > log"),
        (gzip, "zcat < kept > new; mv new log"),
        (gzip, "/bin/echo $(zcat < kept)"),
        ("grep up log | base64 > new; [ -s new ] && mv new kept", "base64 -d kept | cat > log"),
        (&pack, &unpack),
        (&store, "cat kept"),
    ] {
        let ended = two_starts(RESTARTED, keep, restore).expect(1);
        assert!(ended.stderr.contains("could not be decided"), "{restore}: {}", ended.stderr);
        two_starts(RESTARTED, keep, &format!("{restore}; sh /scenario/server")).expect(0);
    }
    let script = "if grep -qs up log; then echo \"$(cat log)\" > log; else echo up > log; fi";
    two_starts(RESTARTED, "touch kept", script).expect(1).says("could not be decided");
}

#[test]
fn a_line_that_overwrites_a_spliced_page_does_not_make_a_hung_server_pass() {
    let run = |check: &str, then: &str| {
        let bench = Bench::default();
        let splice = "python3 -Sc 'import os; os.splice(0, 1, 3)' < log";
        let keep = format!("sleep 2; read line; {check} echo $line | gzip > kept");
        let first = format!("echo .. > log; {splice} | {{ {keep}; }} & sleep 1; echo up 1<> log");
        let script = format!("if [ -e kept ]; then zcat < kept; {then}; else {first}; fi");
        bench.write("script", script + "; sleep 99");
        bench.run(RESTARTED, "run", "")
    };
    run("", ":").expect(1).says("could not be decided");
    run("[ $line = up ] &&", ":").expect(1).says("could not be decided");
    run("", "echo up > log").expect(0);
}

#[test]
fn nor_does_one_that_is_appended_to_such_a_page_after_a_truncation() {
    let bench = Bench::default();
    let keep = "python3 -Sc 'import os; os.splice(0, 1, 4)' < log | { sleep 2; gzip > kept; }";
    let overwrite = "sleep 1; truncate -s 1 log; echo up >&3";
    let first = format!("exec 3>> log; printf '\\n..\\n' >&3; {keep} & {overwrite}");
    bench.write("script", format!("if [ -e kept ]; then zcat < kept; else {first}; fi; sleep 99"));
    bench.run(RESTARTED, "run", "").expect(1).says("could not be decided");
}

#[test]
fn a_command_that_has_differed_only_in_numbers_may_have_the_line() {
    let scenario = RESTARTED.replace("prints: up", "prints: '^80$'");
    let first = "/bin/echo; echo 80 >> log; grep -q 80 log || exit 3; gzip < log > kept";
    let ended = two_starts(&scenario, first, "/bin/echo $(zcat < kept | tail -n 1)");
    ended.expect(1).says("may have kept");
}

#[test]
fn a_wrapper_that_has_read_the_line_may_leave_a_file_for_its_next_start() {
    let first = "until [ \"$(grep up log)\" ]; do sleep 1; done; echo $! > kept";
    two_starts(RESTARTED, first, "read pid < kept; sh /scenario/server").expect(0);
    two_starts(RESTARTED, first, "echo * > /dev/null; echo up > log").expect(0);
}

#[test]
fn an_old_line_is_masked_though_the_mask_would_match() {
    for pattern in ["'.'", r"'^\w+$'"] {
        let scenario = RESTARTED.replace("prints: up", &format!("prints: {pattern}"));
        two_starts(&scenario, "gzip < log > kept", "zcat < kept > log").expect(1);
        two_starts(&scenario, "gzip < log > kept", "sh /scenario/server").expect(0);
    }
}

#[test]
fn an_old_line_is_not_hidden_by_a_mapping_that_was_made_before_it() {
    let first = "echo .. > log; (sleep 1; echo up 1<> log) & \
        python3 -Sc 'import mmap, os, time; m = mmap.mmap(0, 0, prot=1); time.sleep(2); os.write(1, m[:].hex().encode())' < log > kept";
    let second = "python3 -Sc 'print(bytes.fromhex(input()).decode())' < kept";
    two_starts(RESTARTED, first, second).expect(1).says("could not be decided");
    two_starts(RESTARTED, first, &format!("{second}; echo up > log")).expect(0);
}

#[test]
fn a_server_that_reads_its_old_log_may_begin_a_new_one_with_the_same_lines() {
    let run = |second_start: &str| {
        let bench = Bench::default();
        let script = format!(
            "if [ -e log ]; then old=$(cat log); {second_start}; else printf 'starting\\nup\\n' > log; fi; sleep 99"
        );
        bench.write("script", script);
        bench.run(RESTARTED, "run", "")
    };
    run("printf 'starting\\nup\\n' > log").expect(0);
    run("echo \"$old\" > log").expect(1).says("could not be decided");
    // Another program says it this time, and is taken for a filter. It is not blamed for that.
    let ended = run("exec bash -c 'old=$(<log); echo up > log; sleep 99'").expect(1);
    assert!(ended.stderr.contains("taken for a copy") && !ended.stderr.contains("never ready"));
}

#[test]
fn an_old_line_is_known_in_a_log_that_another_service_writes_too() {
    let bench = Bench::default();
    let script =
        "if [ -e log ]; then echo \"$(grep up log)\" > log; else echo up > log; fi; sleep 99";
    bench.write("script", script);
    let other = "running }, { path: bash, args: [-c, 'echo note >> log'], start_time: 5s }]";
    bench
        .run(&RESTARTED.replace("running }]", other), "run", "")
        .expect(1)
        .says("could not be decided");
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
