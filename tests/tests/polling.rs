//! Loops of calls see their event in time, cost little, and are named.

use tidelock_tests::{Bench, alone};

/// Three seconds of calls at their least cost.
const CHEAP_CALLS: u64 = 3_000_000;

/// Returns how many calls the run made, and whether its summary names a spinner.
fn poll(way: &str) -> (u64, bool) {
    let bench = Bench::with_program("poller");
    let summary = bench.run(&alone("./poller", way), "run", "").expect(0).stderr;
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

/// Forty seconds at 25 µs a round would be 1.6 million rounds, each of which might compute for long.
#[test]
fn a_poller_that_finds_nothing_needs_few_rounds_and_is_still_in_time() {
    let bench = Bench::with_program("relay");
    for (way, state) in [("still", "{ exited: 0 }"), ("counting", "running")] {
        let scenario = alone("./relay", way)
            .replace(" }] }", &format!(", expected_final_state: {state} }}] }}"));
        bench.run(&scenario, way, "").expect(0).says("was spinning");
        let calls = bench.json(&format!("{way}/stats.json"))["syscalls"].as_u64().unwrap();
        let output = bench.output(way, "host", "stdout");
        let in_time = output.lines().filter(|late_us| late_us.parse::<u64>().unwrap() <= 1_000);
        assert!(calls < 16_000 && in_time.count() == 2, "{way}: {calls} calls, {output}");
        for options in ["--disturb --no-fast-path", "--strict-lockstep --pack"] {
            bench.tidelock(&format!("replay {way} {options}")).expect(0);
        }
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
fn a_daemons_jobs_are_put_to_a_trial() {
    let bench = Bench::with_program("relay");
    bench.run(&daemon("jobs", "10 min", ""), "run", "").expect(0);
    let output = bench.output("run", "host", "stdout");
    let took_s = Vec::from_iter(output.lines().map(|it| it.parse::<u64>().unwrap() / 1_000_000));
    assert!(matches!(took_s[..], [..250, ..250]), "{took_s:?}");
    bench.tidelock("replay run --disturb --no-fast-path").expect(0);
}

/// With no naps these would make millions of rounds, each of which might compute for long.
#[test]
fn a_poller_that_logs_now_and_then_needs_few_rounds_too() {
    let bench = Bench::with_program("relay");
    for (period, most) in [(2_000, 600_000), (5_000, 10_000), (1_000_000, 10_000)] {
        let name = period.to_string();
        bench.run(&daemon(&format!("beat {period}"), "2 min", ""), &name, "").expect(0);
        let calls = bench.json(&format!("{name}/stats.json"))["syscalls"].as_u64().unwrap();
        assert!(calls < most, "{period}: {calls}");
    }
}

fn signature(bench: &Bench, name: &str, scenario: &str) -> String {
    bench.run(scenario, name, "").expect(1);
    bench.json(&format!("{name}/manifest.json"))["signature"].as_str().unwrap().to_owned()
}

#[test]
fn nobody_is_blamed_for_what_naps_have_made_late() {
    let bench = Bench::with_program("relay");
    let deadline = daemon("jobs", "10s", "") + "checks: [{ must_print: '[0-9]', by: 1s }]";
    assert!(signature(&bench, "deadline", &deadline).ends_with("could not be decided"));
    let counted = format!("host_option_defaults: {{ execution: counted }}\n{deadline}");
    bench.run(&counted, "counted", "").expect(0);

    for (name, stop_time, wait) in [("during-job", "10s", 5), ("after-job", "5 min", 290)] {
        let script =
            format!("(./relay jobs > out &); sleep {wait}; test $(wc -l < out) = 2 && sleep 999");
        let scenario = daemon("jobs", stop_time, "")
            .replace("./relay, args: jobs", &format!("sh, args: [-c, '{script}']"))
            .replace("(./relay", "(/scenario/relay");
        assert!(signature(&bench, name, &scenario).ends_with("could not be decided"), "{name}");
    }
}

#[test]
fn an_error_that_only_the_control_meets_says_so() {
    let script = "/scenario/relay jobs | { read _; while :; do i=$((i + 1)); done; }";
    let scenario = daemon("jobs", "10s, cpu_budget: 250ms", ", { path: 'false', start_time: 5s }")
        .replace("./relay, args: jobs", &format!("sh, args: [-c, '{script}']"));
    Bench::with_program("relay").run(&scenario, "run", "").expect(4).says("That was in a control");
}

#[test]
fn a_failure_that_naps_have_not_caused_keeps_its_signature() {
    let bench = Bench::with_program("relay");
    for (name, way, script) in [
        ("during-job", "jobs", "sleep 5; exit 1"),
        ("after-job", "jobs", "sleep 500; exit 1"),
        ("crash", "jobs", "sleep 5; kill -SEGV $$"),
        ("during-wait", "counting", "sleep 5; exit 1"),
        ("after-wait", "counting", "sleep 100; exit 1"),
        ("between-beats", "beat 5000", "sleep 100; exit 1"),
    ] {
        let client = format!(", {{ path: sh, args: [-c, '{script}'] }}");
        let signature = signature(&bench, name, &daemon(way, "10 min", &client));
        assert!(!signature.ends_with("could not be decided"), "{name}");
    }
}

#[test]
fn a_poller_sees_in_time_what_another_poller_stores() {
    let bench = Bench::with_program("relay");
    bench.run(&alone("./relay", "pair"), "run", "").expect(0);
    let rounds_late: u64 = bench.output("run", "host", "stdout").trim().parse().unwrap();
    assert!(rounds_late * 25 <= 1_000, "{rounds_late}");
}
