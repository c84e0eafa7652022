//! Loops of calls see their event in time, and are named. Only `execution: native` slows them.

use tidelock_tests::{Bench, alone, counted, native};

/// Three seconds of calls at their least cost.
const CHEAP_CALLS: u64 = 3_000_000;

/// Returns how many calls a native run made, and whether its summary names a spinner.
fn poll(way: &str) -> (u64, bool) {
    let bench = Bench::with_program("poller");
    let summary = bench.run(&native(&alone("./poller", way)), "run", "").expect(0).stderr;
    let late_us: u64 = bench.output("run", "host", "stdout").trim().parse().unwrap();
    assert!(late_us <= 1_000, "{way}: {late_us} µs late");
    let words = summary.split_once(" syscalls").expect("a count").0;
    (words.rsplit(' ').next().unwrap().parse().unwrap(), summary.contains("was spinning"))
}

#[test]
fn a_loop_that_does_nothing_new_slows_down_and_is_named() {
    for way in ["yield", "file", "connect", "write", "nap"] {
        let (calls, is_named) = poll(way);
        assert!(calls < CHEAP_CALLS / 10 && is_named, "{way}: {calls} calls, named: {is_named}");
    }
}

#[test]
fn a_loop_whose_calls_all_differ_slows_down_after_two_seconds() {
    let (calls, is_named) = poll("search");
    assert!(calls < CHEAP_CALLS * 7 / 10 && is_named, "{calls} calls, named: {is_named}");
}

#[test]
fn a_loop_of_a_hundred_thousand_different_calls_is_named() {
    assert!(poll("long-round").1);
}

#[test]
fn a_loop_of_two_hundred_calls_slows_down_only_as_far_as_is_in_time() {
    for way in ["descriptors", "deadline"] {
        let (calls, is_named) = poll(way);
        assert!(calls < CHEAP_CALLS / 4 && is_named, "{way}: {calls} calls, named: {is_named}");
    }
}

/// The program fails if its three seconds take more than half a million rounds.
#[test]
fn a_loop_on_the_clock_slows_down_even_if_it_allocates() {
    for way in ["benchmark", "frugal-benchmark"] {
        assert!(poll(way).1, "{way} is not named");
    }
}

#[test]
fn the_same_message_again_and_again_is_work() {
    let (calls, is_named) = poll("traffic");
    assert!(calls >= CHEAP_CALLS && !is_named, "{calls} calls, named: {is_named}");
}

/// Forty seconds at 25 µs a round are 1.6 million rounds, each of which might compute for long. Only a loop that
/// changes nothing is spared them.
#[test]
fn a_poller_that_finds_nothing_is_in_time_and_naps_if_it_only_waits() {
    let bench = Bench::with_program("relay");
    for (way, state, rounds) in
        [("still", "{ exited: 0 }", 0..16_000), ("counting", "running", 1_500_000..1_700_000)]
    {
        let scenario = alone("./relay", way)
            .replace(" }] }", &format!(", expected_final_state: {state} }}] }}"));
        bench.run(&native(&scenario), way, "").expect(0).says("was spinning");
        let calls = bench.json(&format!("{way}/stats.json"))["syscalls"].as_u64().unwrap();
        let output = bench.output(way, "host", "stdout");
        let in_time = output.lines().filter(|late_us| late_us.parse::<u64>().unwrap() <= 1_000);
        assert!(rounds.contains(&calls) && in_time.count() == 2, "{way}: {calls} calls, {output}");
        for options in ["--disturb --no-fast-path", "--strict-lockstep --pack"] {
            bench.tidelock(&format!("replay {way} {options}")).expect(0);
        }
    }
}

/// Its forty seconds would be 400 million rounds.
#[test]
fn such_a_poller_naps_by_default_too_and_when_it_is_counted() {
    let (bench, scenario) = (Bench::with_program("relay"), alone("./relay", "still"));
    for (name, scenario) in [("auto", scenario.clone()), ("counted", counted(&scenario))] {
        bench.run(&scenario, name, "").expect(0).says("was spinning");
        let calls = bench.json(&format!("{name}/stats.json"))["syscalls"].as_u64().unwrap();
        let output = bench.output(name, "host", "stdout");
        let in_time = output.lines().filter(|late_us| late_us.parse::<u64>().unwrap() <= 1_000);
        assert!(calls < 16_000 && in_time.count() == 2, "{name}: {calls} calls, {output}");
        bench.tidelock(&format!("replay {name} --disturb")).expect(0);
    }
}

/// Its count may be a job's progress, so none of the two million rounds of its 200 ms may be left out.
#[test]
fn by_default_a_poller_that_counts_makes_every_round_and_is_in_time() {
    let bench = Bench::with_program("relay");
    bench.run(&daemon("counting 100000", "10 min", ""), "run", "").expect(0).says("was spinning");
    let calls = bench.json("run/stats.json")["syscalls"].as_u64().unwrap();
    let output = bench.output("run", "host", "stdout");
    let in_time = output.lines().filter(|late_us| late_us.parse::<u64>().unwrap() <= 1_000);
    assert!((1_999_000..2_010_000).contains(&calls) && in_time.count() == 2, "{calls}, {output}");
    for options in ["--disturb --no-fast-path", "--strict-lockstep --pack"] {
        bench.tidelock(&format!("replay run {options}")).expect(0);
    }
}

#[test]
fn a_job_that_polls_between_the_parts_of_its_work_is_not_taken_for_one() {
    Bench::with_program("relay").run(&alone("./relay", "job"), "run", "").expect(0);
}

#[test]
fn nor_is_a_daemon_that_looks_for_one_file_after_another() {
    let bench = Bench::with_program("relay");
    let scenario =
        alone("./relay", "search").replace(" }] }", ", expected_final_state: running }] }");
    bench.run(&scenario, "run", "").expect(0);
    let took_us: u64 = bench.output("run", "host", "stdout").trim().parse().unwrap();
    assert!(took_us <= 50_000 * 25, "{took_us}");
}

fn daemon(way: &str, stop_time: &str, more: &str) -> String {
    format!(
        "general: {{ stop_time: {stop_time} }}
hosts: {{ host: {{ processes: [{{ path: ./relay, args: {way}, expected_final_state: running }}{more}] }} }}\n"
    )
}

#[test]
fn a_daemons_jobs_are_not_slowed() {
    let bench = Bench::with_program("relay");
    bench.run(&daemon("jobs", "10 min", ""), "run", "").expect(0);
    let output = bench.output("run", "host", "stdout");
    let took_ms = Vec::from_iter(output.lines().map(|it| it.parse::<u64>().unwrap() / 1_000));
    assert!(matches!(took_ms[..], [..=500, ..=500]), "{took_ms:?}");
    for options in ["--disturb --no-fast-path", "--strict-lockstep --pack", "--host host"] {
        bench.tidelock(&format!("replay run {options}")).expect(0);
    }
}

/// Five minutes take 12 million rounds, and the next five would take as many.
#[test]
fn a_loop_that_has_polled_for_five_minutes_slows_down_further() {
    let bench = Bench::with_program("relay");
    bench.run(&native(&daemon("parts 1 0 poll", "10 min", "")), "run", "").expect(0);
    let calls = bench.json("run/stats.json")["syscalls"].as_u64().unwrap();
    assert!((14_900_000..15_100_000).contains(&calls), "{calls}");
}

fn signature(bench: &Bench, name: &str, scenario: &str) -> String {
    bench.run(scenario, name, "").expect(1);
    bench.json(&format!("{name}/manifest.json"))["signature"].as_str().unwrap().to_owned()
}

/// Slowed, they would take 30 s.
const LONG_JOB: &str = "parts 1200000 0";

fn shell_daemon(script: &str, stop_time: &str, more: &str) -> String {
    daemon("jobs", stop_time, more)
        .replace("./relay, args: jobs", &format!("sh, args: [-c, '{script}']"))
}

#[test]
fn a_daemons_job_is_in_time_whatever_it_then_does() {
    let bench = Bench::with_program("relay");
    for (name, way, by, end) in [
        ("many", "200000 0 pause", "20500us", "20s"),
        ("costly", "5000 100000 pause", "6s", "20s"),
        ("polls", "200000 0 poll", "20500us", "21ms"),
    ] {
        let scenario = daemon(&format!("parts {way}"), end, "");
        let check = format!("checks: [{{ must_print: done, by: {by} }}]");
        bench.run(&(scenario + &check), name, "").expect(0);
    }
    let calls = bench.json("polls/stats.json")["syscalls"].as_u64().unwrap();
    assert!((205_000..210_000).contains(&calls), "{calls}");
    bench.tidelock("replay polls --disturb").expect(0);
    let script = "(/scenario/relay jobs > out &); sleep 5; test $(wc -l < out) = 2 && sleep 999";
    bench.run(&shell_daemon(script, "10s", ""), "beside", "").expect(0);
}

#[test]
fn what_fails_at_the_end_of_a_daemons_job_is_reached() {
    let bench = Bench::with_program("relay");
    for (name, job) in
        [("short", "parts 20000 0"), ("long", LONG_JOB), ("costly", "parts 600000 2000")]
    {
        let scenario = daemon(&format!("{job} abort"), "1 min, cpu_budget: 4s", "");
        let signature = signature(&bench, name, &scenario);
        assert!(signature.contains("SIGABRT"), "{name}: {signature}");
    }
    bench.tidelock("replay long").says("identical");
    bench
        .run(&daemon(&format!("{LONG_JOB} stop"), "1 min", ""), "stop", "")
        .expect(3)
        .says("kexec_load");
}

/// Slowed, they would take 25 s and more.
#[test]
fn the_end_cuts_no_job_short_that_linux_would_finish() {
    let bench = Bench::with_program("relay");
    let waiter = ", { path: ./relay, args: beat 1000000, expected_final_state: running }";
    let shut_down = daemon("parts 1000000 0 abort", "1 min", "").replace(
        "expected_final_state: running",
        "shutdown_time: 2s, expected_final_state: { signaled: SIGTERM }",
    );
    for (name, scenario) in [
        ("alone", daemon("parts 1000000 0 abort", "2s", "")),
        ("beside", daemon("parts 1000000 0 abort", "250ms", waiter)),
        ("counted", counted(&daemon("parts 1000000 0 abort", "2s", ""))),
        ("shut-down", shut_down),
    ] {
        let signature = signature(&bench, name, &scenario);
        assert!(signature.contains("SIGABRT"), "{name}: {signature}");
        bench.tidelock(&format!("replay {name} --disturb")).says("identical");
    }
}

#[test]
fn only_a_native_job_is_slowed_until_its_failure_is_past_the_end() {
    let (bench, job) = (Bench::with_program("relay"), daemon("parts 1000000 0 sleep", "2s", ""));
    bench.run(&job, "run", "").expect(1).says("SIGABRT");
    bench.run(&native(&job), "waits", "").expect(0);
}

/// On Linux each of these aborts within 1.1 s.
#[test]
fn a_failure_after_a_job_is_reached_whatever_becomes_of_the_poller() {
    let bench = Bench::with_program("relay");
    let children = "for n in $(seq 50); do /scenario/relay parts 5000 0 exit; done; kill -ABRT $$";
    assert!(signature(&bench, "children", &shell_daemon(children, "2s", "")).contains("SIGABRT"));
    bench.tidelock("replay children --disturb").says("identical");
    let (sleeper, job) =
        (daemon("parts 70000 0 sleep", "2s", ""), daemon("parts 1000000 0 abort", "2s", ""));
    let shut_down = sleeper.replace("2s", "1 min").replace(
        "expected_final_state: running",
        "shutdown_time: 2s, expected_final_state: { signaled: SIGTERM }",
    );
    let peer = "] }, peer: { processes: [{ path: sh, expected_final_state: running,
  args: [-c, '/scenario/relay await; sleep 1; kill -ABRT $$'] }";
    let tell = "/scenario/relay parts 70000 0 exit; bash -c \"echo > /dev/udp/peer/7\"; sleep 999";
    for (name, scenario) in [
        ("asleep", sleeper),
        ("shut-down", shut_down),
        ("told", shell_daemon(tell, "2s", peer)),
        ("paused", job.clone() + "faults: [{ do: pause, at: 1800ms }]"),
        ("paused-midway", job.clone() + "faults: [{ do: pause, at: 5ms, for: 100ms }]"),
        ("crashed-midway", job.clone() + "faults: [{ do: crash, at: 5ms, for: 100ms }]"),
        ("crashed", job + "faults: [{ do: crash, at: 1800ms, for: 1s }]"),
    ] {
        bench.run(&scenario, name, "").expect(1).says("SIGABRT");
    }
}

#[test]
fn a_job_of_thirty_million_polls_is_no_wait() {
    let scenario = daemon("f30000000 a", "5s", "").replace("relay", "scripted_job");
    Bench::with_program("scripted_job").run(&scenario, "run", "").expect(1).says("SIGABRT");
}

/// On Linux each of these aborts after little more than 2 s. The stop times meet every phase of a burst.
#[test]
fn a_job_that_sleeps_between_bursts_of_polls_is_no_wait() {
    let bench = Bench::with_program("bursts");
    for (number, way) in ["10 blind", "50 blind", "50 looking"].into_iter().enumerate() {
        for stop_ms in (4000..4200).step_by(25) {
            let scenario = daemon(way, &format!("{stop_ms}ms"), "").replace("relay", "bursts");
            let run = bench.run(&scenario, &format!("{number}-{stop_ms}"), "");
            run.expect(1).says("SIGABRT");
        }
    }
}

#[test]
fn a_proved_wait_stays_one_though_it_is_paused_at_the_end_or_just_before() {
    let bench = Bench::with_program("relay");
    let waiter =
        shell_daemon("/scenario/relay parts 70000 0 exit; /scenario/relay still", "2s", "");
    for (name, lasts) in [("at", "1s"), ("before", "49999990ns")] {
        let pause = format!("faults: [{{ do: pause, at: 1950ms, for: {lasts} }}]");
        bench.run(&(waiter.clone() + &pause), name, "").expect(0);
    }
}

#[test]
fn a_host_that_has_come_to_rest_for_good_needs_no_more_time() {
    let bench = Bench::with_program("relay");
    let script = "/scenario/relay beat 1600 | { head -n 100 > /dev/null; sleep 999; }";
    bench.run(&shell_daemon(script, "5s", ""), "full-pipe", "").expect(0);
    bench.run(&daemon("parts 1000000 0 pause", "2s", ""), "done", "").expect(0);
}

#[test]
fn a_debugger_sees_where_a_poller_crashed() {
    let bench = Bench::with_program("relay");
    let client = "] }, client: { processes: [{ path: sleep, args: '0.7' }";
    bench
        .run(&daemon("parts 100000 0 abort", "1 min, stop_after: client", client), "run", "")
        .expect(1);
    let seen = bench.tidelock("debug run --host host -- -batch -ex continue -ex backtrace").stdout;
    let is_abort = |line: &str| line.starts_with('#') && line.contains("abort");
    assert!(seen.contains("received signal SIGABRT") && seen.lines().any(is_abort), "{seen}");
}

#[test]
fn a_job_beside_a_poller_is_done_before_an_early_end_too() {
    let bench = Bench::with_program("relay");
    let others = ", { path: ./relay, args: counting, expected_final_state: running }] },
  client: { processes: [{ path: sleep, args: '0.014' }";
    for (then, status) in [("abort", 1), ("pause", 0), ("poll", 0)] {
        let job = format!("parts 20000 0 {then}");
        bench.run(&daemon(&job, "1 min, stop_after: client", others), then, "").expect(status);
        assert!(status == 1 || bench.output(then, "host", "stdout").contains("done"), "{then}");
        for options in ["--disturb", "--strict-lockstep", "--host host"] {
            bench.tidelock(&format!("replay {then} {options}")).says("identical");
        }
    }
}

/// Linux would take over a second for these parts.
#[test]
fn polls_are_not_free() {
    let scenario = daemon("parts 10000000 0 abort", "400ms", "");
    Bench::with_program("relay").run(&scenario, "run", "").expect(0);
}

#[test]
fn an_interpreters_job_is_heard_and_its_wait_needs_no_setting() {
    let bench = Bench::default();
    let program = "import select, sys, time
left = int(sys.argv[1])
while left and time.monotonic() < 1e9:
    select.select([], [], [], 0)
    left -= 1
assert False";
    bench.write("app.py", program);
    let scenario = |parts: &str| {
        daemon(&format!("/scenario/app.py {parts}"), "500ms", "").replace("./relay", "python3")
    };
    bench.run(&scenario("100000"), "job", "").expect(1).says("AssertionError");
    // Whether this one begins again, to be metered, depends on the machine.
    let said = bench.run(&scenario("-1"), "long-wait", "").expect(0).stderr;
    assert!(!said.contains("counted"), "{said}");
    let said = bench.run(&scenario("-1").replace("500ms", "50ms"), "wait", "").expect(0).stderr;
    assert!(!said.contains("counted") && !said.contains("began again"), "{said}");
    for options in ["--disturb --no-fast-path", "--strict-lockstep --pack", "--host host"] {
        bench.tidelock(&format!("replay wait {options}")).expect(0).says("identical");
    }
}

#[test]
fn a_long_job_meets_its_deadline() {
    let bench = Bench::with_program("relay");
    let deadline = daemon(&format!("{LONG_JOB} pause"), "1 min", "")
        + "checks: [{ must_print: done, by: 40s }]";
    bench.run(&deadline, "deadline", "").expect(0);
    let wait = "sleep 40; grep -q done out || exit 1; sleep 999";
    let script = format!("(/scenario/relay {LONG_JOB} pause > out &); {wait}");
    bench.run(&shell_daemon(&script, "1 min", ""), "watched", "").expect(0);
}

#[test]
fn nobody_finds_a_job_late_after_its_end() {
    let bench = Bench::with_program("relay");
    let job = "start=$(date +%s); /scenario/relay beat 1500 | head -n 1";
    let script = format!("{job}; sleep 10; test $(($(date +%s) - start)) -lt 13 || exit 1");
    let long_job = format!("/scenario/relay {LONG_JOB} pause");
    for (name, then) in [("short", "sleep 999"), ("long", &long_job)] {
        bench.run(&shell_daemon(&format!("{script}; {then}"), "10 min", ""), name, "").expect(0);
    }
    assert!(bench.output("long", "host", "stdout").contains("done"));
}

const UNDECIDED: &str = "could not be decided";

#[test]
fn a_failure_beside_a_poller_keeps_its_signature() {
    let bench = Bench::with_program("relay");
    for (name, way, end, script) in [
        ("during-job", "jobs", "10 min", "sleep 0.001; exit 1"),
        ("after-job", "jobs", "10 min", "sleep 500; exit 1"),
        ("crash", "jobs", "10 min", "sleep 0.001; kill -SEGV $$"),
        ("during-wait", "counting 20000", "10 min", "sleep 0.005; exit 1"),
        ("after-wait", "counting 20000", "10 min", "sleep 100; exit 1"),
        ("during-nap", "still", "30s", "sleep 5; exit 1"),
        ("between-beats", "beat 5000", "50ms", "sleep 0.01; exit 1"),
    ] {
        let client = format!(", {{ path: sh, args: [-c, '{script}'] }}");
        let beside = signature(&bench, name, &daemon(way, end, &client));
        let alone = signature(&bench, &format!("{name}-alone"), &daemon("await", end, &client));
        assert!(beside == alone && !beside.ends_with(UNDECIDED), "{name}: {beside}");
    }
}

/// Uncounted, each simulated second of it would be hours of work. A shorter job does the same until it aborts.
#[test]
fn a_poller_whose_rounds_are_long_is_counted() {
    let bench = Bench::with_program("relay");
    let scenario = daemon("parts 1000000 1000000 abort", "100ms", "");
    bench.run(&scenario, "run", "").expect(3).says("host is counted from").says("Unfinished");
    bench.tidelock("replay run --disturb").says("identical");
    // The error advises either of these.
    bench.run(&counted(&scenario), "counted", "").expect(0);
    bench
        .run(&daemon("parts 1200 1000000 abort", "2s", ""), "longer", "")
        .expect(1)
        .says("SIGABRT");
}

#[test]
fn a_job_of_many_short_loops_is_in_time_too() {
    let bench = Bench::with_program("relay");
    for (then, end) in [("sleep 999", "5s"), ("cat > /dev/null", "100ms")] {
        let script = format!(
            "/scenario/relay beat 1600 | {{ head -n 100 > /dev/null; echo done; {then}; }}"
        );
        let scenario = shell_daemon(&script, end, "") + "checks: [{ must_print: done, by: 60ms }]";
        bench.run(&scenario, end, "").expect(0);
    }
}

#[test]
fn long_work_beside_a_poller_takes_no_time() {
    let worker =
        ", { path: ./relay, args: parts 1 200000000 pause, expected_final_state: running }";
    let scenario =
        daemon("beat 1000000", "1s", worker) + "checks: [{ must_print: done, by: 100ms }]";
    Bench::with_program("relay").run(&scenario, "run", "").expect(0);
}

const ENDLESS_LOOP: &str = "while :; do i=$((i + 1)); done";

#[test]
fn a_loop_that_follows_a_job_costs_no_result() {
    let script = format!("/scenario/relay jobs | {{ read _; {ENDLESS_LOOP}; }}");
    let scenario = shell_daemon(&script, "100ms", ", { path: 'false', start_time: 50ms }");
    assert!(!signature(&Bench::with_program("relay"), "run", &scenario).ends_with(UNDECIDED));
}

/// Whether a loop outlasts `cpu_budget` depends on the machine, so no answer may follow from that.
#[test]
fn a_control_that_runs_out_of_real_time_gives_no_other_answer() {
    let scenario = format!(
        "general: {{ stop_time: 2s, cpu_budget: 250ms }}
hosts: {{ host: {{ processes: [{{ path: bash, args: [-c, 'echo x > f && {ENDLESS_LOOP}'] }}] }} }}
faults: [{{ do: disk_full, at: 0s }}]"
    );
    Bench::default().run(&native(&scenario), "run", "").expect(4).says("That was in a control");
}

/// The translator lacks the trap flag.
#[test]
fn a_host_beside_a_poller_is_not_translated() {
    let scenario = "general: { stop_time: 1s }
hosts:
  poller: { processes: [{ path: ./relay, args: counting, expected_final_state: running }] }
  other: { processes: [{ path: ./relay, args: step, start_time: 900ms, expected_final_state: { signaled: SIGTRAP } }] }";
    Bench::with_program("relay").run(scenario, "run", "").expect(0);
}

/// Each host's job begins when the one before has ended.
#[test]
fn a_chain_of_jobs_is_not_slowed() {
    let host = |name: &str, before: &str, after: &str| {
        let script =
            format!("{before}; /scenario/relay parts 20000 0 pause | {{ read _; {after}; }}");
        format!(
            "  {name}: {{ processes: [{{ path: bash, args: [-c, '{script}'], expected_final_state: running }}] }}\n"
        )
    };
    let scenario = String::from("general: { stop_time: 5s }\nhosts:\n")
        + &host("a", ":", "echo > /dev/udp/b/7")
        + &host("b", "/scenario/relay await", "echo > /dev/udp/c/7")
        + &host("c", "/scenario/relay await", "echo all done")
        + "checks: [{ hosts: c, must_print: all done, by: 2s }]";
    Bench::with_program("relay").run(&scenario, "run", "").expect(0);
}

#[test]
fn a_poller_sees_in_time_what_another_poller_stores() {
    let bench = Bench::with_program("relay");
    bench.run(&alone("./relay", "pair"), "run", "").expect(0);
    let rounds_late: u64 = bench.output("run", "host", "stdout").trim().parse().unwrap();
    assert!(rounds_late * 25 <= 1_000, "{rounds_late}");
}

/// The slowed job takes 2.5 s. The chaos of the branch keeps it from ending.
#[test]
fn what_a_branch_does_to_a_job_leaves_its_past_alone() {
    let bench = Bench::with_program("relay");
    let scenario = native(&daemon("parts 100000 0 pause", "3s", ""));
    let first_second = |name: &str, options: &str| {
        std::fs::remove_dir_all(bench.path(name)).ok();
        bench.run(&scenario, name, options);
        let records =
            bench.tidelock(&format!("trace syscalls {name} --host host")).expect(0).stdout;
        Vec::from_iter(records.lines().filter(|it| it.starts_with("0.")).map(String::from))
    };
    let trunk = first_second("trunk", "");
    let done = bench.tidelock("trace output trunk").expect(0).stdout;
    assert!(done.starts_with("2.4") && done.contains("done"), "{done}");
    assert!((8..200).any(|seed| {
        assert!(first_second("branch", &format!("--branch 1s:{seed}")) == trunk);
        bench.output("branch", "host", "stdout").is_empty()
    }));
    let written = bench.tidelock("trace scenario branch").expect(0).stdout;
    bench.run(&written, "written", "");
    assert_eq!(bench.digest("written"), bench.digest("branch"));
    bench.tidelock("bundle branch --out bundle").expect(0);
    for run in ["branch --disturb", "branch --host host", "bundle"] {
        bench.tidelock(&format!("replay {run}")).says("identical");
    }
}

/// The short futures end before the job does.
#[test]
fn the_futures_of_an_explanation_begin_as_its_run_does() {
    let bench = Bench::with_program("relay");
    let victim = ", { path: sh, args: [-c, 'sleep 0.2; test $(date +%H) = 00'] }";
    let scenario = daemon("parts 140000 0 pause", "4s", victim)
        + "faults: [{ do: clock_jump, by: 2h, after_call: sched_yield, nth: 6000 }]";
    bench.run(&native(&scenario), "run", "").expect(1);
    let found = bench.tidelock("explain run --json --jobs 2 --core-time 10s").expect(0).stdout;
    let found: serde_json::Value = serde_json::from_str(&found).unwrap();
    // A machine that is too slow may have had time for none.
    let last = found["odds"].as_array().unwrap().last().unwrap();
    assert_eq!(last["failures"], last["runs"]);
}

#[test]
fn a_daemon_with_jobs_stays_packed() {
    let bench = Bench::with_program("relay");
    let scenario = "general: { stop_time: 2s }
hosts:
  poller: { processes: [{ path: ./relay, args: jobs, expected_final_state: running }] }
  idle: { count: 5, processes: [{ path: ./relay, args: await, expected_final_state: running }] }";
    bench.run(scenario, "run", "--pack --workers 1").expect(0);
    assert_eq!(bench.json("run/stats.json")["packed_hosts"], 6);
    bench.tidelock("replay run").expect(0);
}

/// The job of `b` begins when that of `a` has ended, and the translator lacks the trap flag.
#[test]
fn no_bystander_is_translated_for_a_chain_of_jobs() {
    let scenario = "general: { stop_time: 2s }
hosts:
  a: { processes: [{ path: bash, args: [-c, '/scenario/relay parts 20000 0 pause | { read _; echo > /dev/udp/b/7; }'], expected_final_state: running }] }
  b: { processes: [{ path: bash, args: [-c, '/scenario/relay await; /scenario/relay parts 20000 0 pause'], expected_final_state: running }] }
  other: { processes: [{ path: ./relay, args: step, start_time: 1s, expected_final_state: { signaled: SIGTRAP } }] }
checks: [{ hosts: b, must_print: done }]";
    Bench::with_program("relay").run(scenario, "run", "").expect(0);
}

#[test]
fn hosts_with_jobs_stay_packed_through_kills_and_crashes() {
    let bench = Bench::with_program("relay");
    let scenario = "general: { stop_time: 30ms }
hosts:
  worker:
    count: 4
    processes:
      - { path: ./relay, args: parts 50000 0 poll, expected_final_state: running, restart: always }
      - { path: env, args: /scenario/relay parts 100 1000 abort, start_time: 1ms..18ms, expected_final_state: { signaled: SIGABRT } }
  idle:
    count: 3
    processes: [{ path: ./relay, args: await, expected_final_state: running }, { path: env, args: 'true' }]
faults:
  - { do: kill, hosts: worker0, process: relay, at: 2ms, for: 1ms }
  - { do: crash, hosts: worker1, at: 3ms, for: 1ms }";
    let said = bench.run(scenario, "run", "--pack --workers 1").expect(0).stderr;
    assert_eq!(bench.json("run/stats.json")["packed_hosts"], 7, "{said}");
    for options in ["--workers 2", "--pack --workers 2 --disturb"] {
        bench.tidelock(&format!("replay run {options}")).expect(0).says("identical");
    }
}

#[test]
fn chaos_that_chooses_no_strike_ends_no_nap() {
    let bench = Bench::with_program("relay");
    for (name, way) in [("job", "parts 100000 0 pause"), ("wait", "counting"), ("proved", "still")]
    {
        for seed in [1, 8, 10] {
            let (run, again) = (format!("{name}{seed}"), format!("{name}{seed}-again"));
            bench.run(&native(&daemon(way, "3s", "")), &run, &format!("--chaos --seed {seed}"));
            bench.run(
                &bench.tidelock(&format!("trace scenario {run}")).expect(0).stdout,
                &again,
                "",
            );
            assert_eq!(bench.digest(&run), bench.digest(&again), "{run}");
        }
    }
}

/// The slowed job takes 2.5 s, unless chaos holds it up.
#[test]
fn chaos_that_is_written_out_does_the_same_to_a_job() {
    let bench = Bench::with_program("relay");
    let scenario = native(&daemon("parts 100000 0 sleep", "3s", ""));
    let is_held_up = |options: &str| {
        std::fs::remove_dir_all(bench.path("run")).ok();
        bench.run(&scenario, "run", options).expect(0);
        !bench.output("run", "host", "stdout").contains("done")
    };
    assert!(!is_held_up(""));
    assert!((14..200).any(|seed| is_held_up(&format!("--chaos --seed {seed}"))));
    bench.run(&bench.tidelock("trace scenario run").expect(0).stdout, "written", "").expect(0);
    assert_eq!(bench.digest("written"), bench.digest("run"));

    bench.run(&daemon("parts 100000 0 pause", "3s", ""), "auto", "--chaos --seed 14").expect(0);
    bench.run(&bench.tidelock("trace scenario auto").expect(0).stdout, "again", "").expect(0);
    assert_eq!(bench.digest("again"), bench.digest("auto"));
}

/// The daemon exits once it is held up after its job.
#[test]
fn chaos_that_is_written_out_gives_the_same_failure_after_a_job() {
    let bench = Bench::with_program("relay");
    let scenario =
        native(&daemon("parts 1100000 0 fret", "60s", "")) + "chaos: { without: [pause] }";
    let failure = signature(&bench, "run", &scenario);
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    assert_eq!(signature(&bench, "written", &written), failure);
    let again = bench.tidelock("trace scenario written").expect(0).stdout;
    assert_eq!(signature(&bench, "again", &again), failure);
    assert_eq!(bench.digest("written"), bench.digest("run"));
}

/// The program that follows the run would never end if it were held up, as that chaos would hold it up.
#[test]
fn chaos_that_is_written_out_strikes_no_other_program() {
    let bench = Bench::default();
    bench.write("app.py", "pass");
    let scenario = "general: { stop_time: 30s, cpu_budget: 10s }
hosts:
  full: { processes: [{ path: sh, args: [-c, 'echo x > f'] }] }
  host: { processes: [{ path: python3, args: /scenario/app.py }] }
faults: [{ do: disk_full, at: 0s, hosts: full }]
chaos: { may_fail: [], without: [pause] }";
    bench.run(scenario, "first", "--seed 2").expect(0);
    let written = bench.tidelock("trace scenario first").expect(0).stdout;
    let program = "import time
for _ in range(9999):
    began = time.monotonic()
    time.sleep(0.001)
    if time.monotonic() - began > 0.01:
        while True: began += 1";
    bench.write("app.py", program);
    bench.run(&written, "second", "").expect(0);
}

#[test]
fn a_world_of_pollers_that_fits_only_packed_has_a_result() {
    let bench = Bench::with_program("relay");
    let world = "general: { stop_time: 300ms, memory_budget: 260 MiB }
hosts: { poller: { count: 300, processes: [{ path: ./relay, args: counting, expected_final_state: running }] } }";
    // At the default price that would be 900 million calls, so there all but two begin just before the end.
    let late =
        "}] }, late: { count: 298, processes: [{ path: ./relay, args: counting, start_time: 297ms,
  expected_final_state: running }]";
    let by_default = world.replace("count: 300", "count: 2").replace("}]", late);
    for (name, scenario) in [("native", native(world)), ("auto", by_default)] {
        let said = bench.run(&scenario, name, "--pack --workers 1").expect(0).stderr;
        assert!(!said.contains("began again"), "{said}");
        assert_eq!(bench.json(&format!("{name}/stats.json"))["packed_hosts"], 300);
    }
}
