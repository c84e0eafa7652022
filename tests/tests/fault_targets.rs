//! A fault is a target, an effect and a trigger, in any combination.

use tidelock_tests::{Bench, Ended};

fn guest(arguments: &str) -> String {
    format!(
        "{{ path: /usr/bin/python3, args: '-IB /scenario/targets.py {arguments}', expected_final_state: running }}"
    )
}

fn script(text: &str) -> String {
    format!("{{ path: sh, args: [-c, '{text}; exec sleep 99'], expected_final_state: running }}")
}

fn attempt(hosts: &[(&str, String)], faults: &str) -> (Bench, Ended) {
    let bench = Bench::default();
    bench.write("targets.py", include_str!("../programs/targets.py"));
    let hosts =
        hosts.iter().map(|(name, processes)| format!("  {name}: {{ processes: [{processes}] }}\n"));
    let scenario = format!(
        "general: {{ stop_time: 10s }}\nhost_option_defaults: {{ latency: 5ms }}\nhosts:\n{}faults: [{faults}]\n",
        String::from_iter(hosts)
    );
    let ended = bench.run(&scenario, "run", "--workers 1 --payloads");
    (bench, ended)
}

/// Every fault must strike. The run must keep the link promises, and be the same when it is disturbed, on
/// each host alone, and with its strikes written out.
fn suffer(hosts: &[(&str, String)], faults: &str) -> Bench {
    let (bench, ended) = attempt(hosts, faults);
    let said = ended.expect(0).stderr;
    assert!(!said.contains("never struck"), "{said}");
    bench.tidelock("verify run").expect(0);
    for (host, _) in hosts {
        bench.tidelock(&format!("replay run --host {host}")).expect(0);
    }
    bench.write("written.yaml", bench.tidelock("trace scenario run").expect(0).stdout);
    bench.tidelock("run written.yaml --out again --workers 2 --disturb").expect(0);
    bench.tidelock("diff run again").expect(0);
    bench
}

/// `a` has three connections to `b`, and one to `c`. A round trip takes 20 ms.
fn talkers() -> [(&'static str, String); 3] {
    let asker = guest("ask first:b:1001 second:b:1001 other:b:1002 far:c:1001");
    [("a", asker), ("b", guest("serve 1001 1002")), ("c", guest("serve 1001"))]
}

/// For each of the named activities of `a`: its longest step in milliseconds, or less its errno.
fn worst<const N: usize>(bench: &Bench, names: [&str; N]) -> [i64; N] {
    let output = bench.output("run", "a", "stdout");
    let lines = Vec::from_iter(output.lines().map(|line| Vec::from_iter(line.split(' '))));
    names.map(|name| {
        let own = Vec::from_iter(lines.iter().filter(|words| words[1] == name));
        match own.last().expect("it has printed")[2..] {
            ["errno", number] => -number.parse::<i64>().unwrap(),
            _ => own.iter().map(|words| words[2].parse().unwrap()).max().unwrap(),
        }
    })
}

fn round_trips(fault: &str) -> [i64; 4] {
    worst(&suffer(&talkers(), &format!("{{ {fault} }}")), ["first", "second", "other", "far"])
}

fn writes(fault: &str) -> [i64; 5] {
    let bench = suffer(&[("a", guest("store"))], &format!("{{ at: 2s, {fault} }}"));
    worst(&bench, ["fsync", "o_dsync", "msync", "buffered", "/dev/shm/memory"])
}

/// Without the times at their starts.
fn lines(bench: &Bench, host: &str) -> Vec<String> {
    let output = bench.output("run", host, "stdout");
    output.lines().map(|line| line.split_once(' ').unwrap().1.into()).collect()
}

#[test]
fn a_delay_strikes_one_pair_direction_port_or_connection() {
    let delay =
        |target| round_trips(&format!("do: link, at: 2s, for: 3s, latency: 100ms, {target}"));
    assert_eq!(delay("hosts: a, peers: b"), [220, 220, 220, 20]);
    assert_eq!(delay("hosts: a, peers: c, direction: in"), [20, 20, 20, 120]);
    assert_eq!(delay("hosts: b, ports: 1002..1005, direction: out"), [20, 20, 120, 20]);
    assert_eq!(delay("hosts: a, connection: 2"), [20, 220, 20, 20]);
    // A packet is delayed once, though both its ends are struck, or its port is listed twice.
    assert_eq!(delay("ports: [1001, 1000..1001]"), [220, 220, 20, 220]);
    assert_eq!(delay("hosts: [a, b], peers: [a, b, c]"), [220; 4]);
}

#[test]
fn loss_a_firewall_and_a_clog_leave_other_connections_alone() {
    let is_stuck = |fault| {
        round_trips(&format!("at: 2s, for: 2s, hosts: b, {fault}")).map(|longest_ms| {
            assert!(longest_ms == 20 || longest_ms > 1800, "{fault}: {longest_ms}");
            longest_ms > 20
        })
    };
    assert_eq!(is_stuck("do: firewall, ports: 1001"), [true, true, false, false]);
    assert_eq!(is_stuck("do: link, peers: a, direction: in, loss: 1"), [true, true, true, false]);
    assert_eq!(is_stuck("do: hold, ports: 1001, connection: 3"), [true, false, false, false]);
    assert_eq!(is_stuck("do: hold, ports: 1002, direction: out"), [false, false, true, false]);
}

#[test]
fn both_ends_see_a_reset_and_live_on() {
    let bench = suffer(&talkers(), "{ do: reset, at: 2s, hosts: b, peers: a, ports: 1001 }");
    assert_eq!(worst(&bench, ["first", "second", "other", "far"]), [-104, -104, 20, 20]);
    assert_eq!(lines(&bench, "b")[1..], ["errno 104"; 2]);
    let at_call = "do: reset, hosts: a, connection: 4, after_call: sendto, nth: 50";
    assert_eq!(round_trips(at_call), [20, 20, 20, -104]);
}

#[test]
fn a_call_sets_off_a_fault_of_the_network() {
    let at_call = |fault| round_trips(&format!("{fault}, before_call: sendto, nth: 20, for: 2s"));
    assert_eq!(at_call("do: link, hosts: c, latency: 1ms"), [20, 20, 20, 22]);
    assert_eq!(at_call("do: link, hosts: b, on_hosts: c, latency: 1ms"), [22, 22, 22, 20]);
    assert_eq!(at_call("do: partition, hosts: c").map(|ms| ms > 2000), [false, false, false, true]);
}

#[test]
fn a_line_on_one_host_strikes_another() {
    let hosts = [
        ("a", script("sleep 2; echo elected")),
        ("b", script("echo 0 up")),
        ("c", script("echo elected")),
    ];
    let bench = suffer(&hosts, "{ do: crash, hosts: b, on_hosts: a, on_output: elected, for: 1s }");
    assert_eq!(lines(&bench, "b"), ["up"; 2]);
    let faults = bench.tidelock("trace faults run --json").says("set off by a").stdout;
    let first: serde_json::Value = serde_json::from_str(faults.lines().next().unwrap()).unwrap();
    assert!(
        (2_010_000_000..2_020_000_000).contains(&first["time_ns"].as_u64().unwrap()),
        "{first}"
    );
}

#[test]
fn only_calls_that_wait_for_the_device_feel_a_slow_or_hung_disk() {
    assert_eq!(writes("do: slow_disk, latency: 50ms"), [50, 50, 50, 0, 0]);
    assert_eq!(writes("do: slow_disk, latency: 3s, for: 1s, files: 'o_*'"), [0, 3000, 0, 0, 0]);
    assert_eq!(writes("do: hung_disk, for: 5050ms").map(|ms| (ms + 100) / 1000), [5, 5, 5, 0, 0]);
}

#[test]
fn asynchronous_requests_wait_for_a_slow_disk_too() {
    // The four requests of a batch wait side by side in an io_uring, and in turn in `io_submit`.
    for (engine, expected_ms) in [("io_uring", "200"), ("libaio", "800")] {
        let options =
            "--name=f --size=32k --rw=write --direct=1 --iodepth=4 --iodepth_batch=4 --thread";
        let hosts = [("a", script(&format!("fio --ioengine={engine} {options}")))];
        let bench = suffer(&hosts, "{ do: slow_disk, at: 0s, latency: 100ms }");
        let said = bench.output("run", "a", "stdout");
        assert!(
            said.contains("short=0,0,0,0") && said.contains(&format!("run={}", &expected_ms[..2])),
            "{said}"
        );
    }
}

#[test]
fn an_error_of_the_disk_strikes_one_file() {
    assert_eq!(writes("do: io_error, files: buffered"), [0, 0, 0, -5, 0]);
    assert_eq!(writes("do: failed_sync, files: [fsync, buffered]"), [-5, 0, 0, 0, 0]);
    assert_eq!(writes("do: disk_full, files: msync"), [0, 0, -28, 0, 0]);
}

#[test]
fn damage_shows_at_once_and_outlasts_a_power_cut() {
    let keeper = script(
        "test -d d || { mkdir d; printf aaaaaaaa | tee d/f > g; sync; }; sleep 3; echo 0 $(cat d/f || echo gone) $(cat g)",
    );
    let after = |damage| {
        let faults = format!("{{ at: 1s, files: d, {damage} }}, {{ do: crash, at: 4s, for: 1s }}");
        let seen = lines(&suffer(&[("a", keeper.clone())], &faults), "a");
        assert_eq!(seen[0], seen[1]);
        seen[0].strip_suffix(" aaaaaaaa").expect("the other file is whole").to_owned()
    };
    assert_eq!(after("do: lose_file"), "gone");
    assert_eq!(after("do: truncate, bytes: 3"), "aaaaa");
    assert_eq!(after("do: truncate, offset: 2"), "aa");
    assert!(after("do: truncate").len() < 8);
    assert_eq!(after("do: corrupt").matches('a').count(), 7);
    let corrupted = after("do: corrupt, offset: 5, bytes: 100");
    assert!(
        corrupted.strip_prefix("aaaaa").is_some_and(|rest| !rest.is_empty() && !rest.contains('a'))
    );
}

#[test]
fn a_wiped_host_is_set_up_again() {
    let set_up = "{ path: mkdir, args: data }";
    let server =
        script("echo 0 has $(ls -d data/* kept); mkdir -p data/sub; touch data/sub/f kept; sync");
    let hosts = [("a", format!("{set_up}, {}", server.replace("path:", "after: ./mkdir, path:")))];
    let after = |keys| lines(&suffer(&hosts, &format!("{{ at: 2s, for: 1s, {keys} }}")), "a");
    assert_eq!(after("do: crash"), ["has", "has data/sub kept"]);
    assert_eq!(after("do: wipe, files: data"), ["has", "has kept"]);
    assert_eq!(after("do: wipe, files: data/*"), ["has", "has kept"]);
    let bench = suffer(&hosts, "{ do: wipe, at: 2s, for: 1s }");
    assert_eq!(lines(&bench, "a"), ["has", "has"]);
    let calls = bench.tidelock("trace syscalls run").stdout;
    let made = calls.lines().filter(|line| line.contains("mkdir(\"data\"") && line.contains("= 0"));
    assert_eq!(made.count(), 2);
}

#[test]
fn a_host_comes_back_with_another_address() {
    let hosts = [("a", guest("follow b")), ("b", guest("serve 1001"))];
    let bench = suffer(&hosts, "{ do: crash, at: 3s, for: 1s, hosts: b, new_address: true }");
    assert_eq!(lines(&bench, "b"), ["I am 12.0.0.2", "I am 12.0.0.42"]);
    let calls = lines(&bench, "a");
    assert_eq!(calls[..2], ["name 12.0.0.2", "cache 12.0.0.2"]);
    assert_eq!(calls.as_chunks::<2>().0.last().unwrap(), &["name 12.0.0.42", "cache fails"]);
}

#[test]
fn a_graceful_restart_waits_for_the_exit_and_no_longer_than_its_grace() {
    let after = |lingers| {
        let hosts = [("a", guest(&format!("linger {lingers}")))];
        lines(&suffer(&hosts, "{ do: restart, on_output: up, nth: 1, delay: 1s, grace: 3s }"), "a")
    };
    assert_eq!(after(2), ["up", "bye", "up"]);
    assert_eq!(after(4), ["up", "up"]);
}

#[test]
fn a_process_that_outgrows_its_memory_is_killed() {
    let hosts = [("a", guest("leak"))];
    let bench = suffer(&hosts, "{ do: memory_limit, at: 0s, for: 5s, size: 100MiB }");
    let said = lines(&bench, "a");
    assert_eq!(said[8..10], ["has 9", "has 1"]);
    assert_eq!(said.last().unwrap(), "has 49");
    bench.tidelock("trace faults run").says("out of memory: kill python3");
    // A limit with no end is a budget.
    attempt(&hosts, "{ do: memory_limit, at: 5s, size: 100MiB }")
        .1
        .expect(1)
        .says("`memory_limit`");
}

#[test]
fn a_budget_that_only_untouched_pages_break_leaves_the_run_undecided() {
    for (touched_mib, is_decided) in [(1, false), (100, true)] {
        let code = format!(
            "import mmap, time; pages = mmap.mmap(-1, 256 << 20, mmap.MAP_PRIVATE); \
             pages[:{touched_mib} << 20:4096] = bytes([1]) * ({touched_mib} << 8); time.sleep(99)"
        );
        let daemon =
            format!("{{ path: python3, args: [-Ic, '{code}'], expected_final_state: running }}");
        let (bench, ended) = attempt(&[("a", daemon)], "{ do: memory_limit, at: 1s, size: 64MiB }");
        let said = ended
            .expect(1)
            .says("has broken its `memory_limit`")
            .says("SIGKILL, evidence: ")
            .stderr;
        assert_eq!(said.contains("could not be decided"), !is_decided, "{said}");
        bench.tidelock("replay run --disturb --pack").says("identical");
    }
}

#[test]
fn the_oom_killer_takes_the_largest_process_alone() {
    let kill = "{ do: oom_kill, at: 2s, for: 1s }";
    let bench = suffer(
        &[("a", script("/usr/bin/python3 -IB /scenario/targets.py leak > /dev/null; echo 0 $?"))],
        kill,
    );
    assert_eq!(lines(&bench, "a"), ["137"]);
    // A script that passes the end on is not blamed.
    let relay =
        script("echo 0 up; /usr/bin/python3 -IB /scenario/targets.py leak > /dev/null || exit");
    assert_eq!(lines(&suffer(&[("a", relay)], kill), "a"), ["up", "up"]);
}

#[test]
fn the_oom_killer_prefers_a_small_process_that_offers_itself() {
    let services = "/usr/bin/python3 -IB /scenario/targets.py leak > /dev/null & \
                    (echo 1000 > /proc/self/oom_score_adj; echo 0 $(cat /proc/self/oom_score); exec sleep 99); echo 0 $?";
    let bench = suffer(&[("a", script(services))], "{ do: oom_kill, at: 2s, for: 1s }");
    assert_eq!(lines(&bench, "a"), ["1333", "137"]);
}

#[test]
fn a_fault_that_finds_no_target_has_not_struck() {
    let faults = [
        "do: reset, at: 2s, hosts: b, peers: c",
        "do: firewall, at: 2s, ports: 9",
        "do: hold, at: 0s, for: 5s, connection: 1",
        "do: slow_disk, at: 2s, latency: 1s, files: none",
        "do: io_error, at: 2s, files: none",
        "do: corrupt, at: 2s",
        "do: oom_kill, at: 0s, hosts: b",
        "do: sync, hosts: b, on_hosts: a, on_output: I am",
        "do: sync, hosts: b, on_hosts: a, on_output: far, delay: 9900ms",
    ];
    let ended = attempt(&talkers(), &faults.map(|fault| format!("{{ {fault} }}")).join(", ")).1;
    let said = ended.expect(0).stderr;
    assert_eq!(said.matches("never struck").count(), faults.len(), "{said}");
}

#[test]
fn a_combination_that_makes_no_sense_is_refused() {
    for (fault, message) in [
        ("do: crash, at: 1s, ports: 80", "`ports` doesn't go with"),
        ("do: reset, at: 1s, for: 1s", "`for` doesn't go with"),
        ("do: partition, at: 1s, hosts: a, ports: 80", "use `do: firewall`"),
        ("do: link, at: 1s, peers: b, bandwidth: 1Mbit", "only for a whole link"),
        ("do: reset, at: 1s, hosts: a, peers: a", "sends to itself"),
        ("do: firewall, at: 1s, ports: 65536", "is no port"),
        ("do: firewall, at: 1s, ports: []", "names nothing"),
        ("do: reset, at: 1s, connection: 0", "counted from 1"),
        ("do: reset, at: 1s, connection: 1, ports: [1, 3]", "one range of `ports`"),
        ("do: truncate, at: 1s, offset: 1, bytes: 1", "remove one of the two"),
        ("do: corrupt, at: 1s, files: '{name}.db'", "no placeholders"),
        ("do: slow_disk, at: 1s", "add latency"),
        ("do: wipe, at: 1s", "add for"),
        ("do: restart, at: 1s, for: 1s", "graceful restart"),
        ("do: crash, at: 1s, on_hosts: a", "whose calls or lines"),
        ("do: crash, on_output: x, on_hosts: d", "`d`"),
        ("do: stall, for: 1s, before_call: read, on_hosts: a", "only the thread"),
    ] {
        attempt(&talkers(), &format!("{{ {fault} }}")).1.expect(2).says(message);
    }
}

#[test]
fn shrinking_keeps_the_one_fault_that_matters() {
    let faults = "{ do: link, every: 1s, for: 1s, hosts: a, ports: 1001, latency: 1ms..9ms },
        { do: slow_disk, at: 1s, latency: 5ms }, { do: memory_limit, at: 1s, size: 1GiB },
        { do: reset, hosts: b, ports: 1002, on_hosts: a, on_output: other, nth: 30 }";
    let (bench, _) = attempt(&talkers(), faults);
    let scenario = std::fs::read_to_string(bench.path("scenario.yaml")).unwrap();
    bench
        .run(
            &format!("{scenario}checks: [{{ must_not_print: other errno 104 }}]"),
            "failed",
            "--chaos",
        )
        .expect(1);
    bench.tidelock("shrink failed --out small").expect(0);
    let left = bench.tidelock("trace scenario small").stdout;
    assert!(left.matches("do:").count() == 1 && left.contains("reset"), "{left}");
}

#[test]
fn files_that_chaos_meets_in_no_seed_fail_a_sweep() {
    let sweep = |files: &str| {
        let bench = Bench::default();
        let scenario = format!(
            "general: {{ stop_time: 60s }}\nhosts: {{ a: {{ processes: [{}] }} }}
chaos: {{ may_fail: [a], failures: [wipes], files: {files} }}",
            script("echo 1 > data; sync")
        );
        bench.write("s.yaml", scenario);
        bench.tidelock("sweep s.yaml --seeds 1..8 --jobs 2 --store store")
    };
    sweep("data").expect(0).says("wipe in");
    sweep("date").expect(1).says("(`files: date`) struck in no seed");
}
