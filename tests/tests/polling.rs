//! Loops of calls see their event in time, cost little, and are named.

use std::process::Command;

use tidelock_tests::{Bench, alone, binary, edited, execute};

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

const UNDECIDED: &str = "could not be decided";
/// More parts than a run is given rounds for. They take 30 s.
const LONG_JOB: &str = "parts 1200000 0";

fn shell_daemon(script: &str, stop_time: &str, more: &str) -> String {
    daemon("jobs", stop_time, more)
        .replace("./relay, args: jobs", &format!("sh, args: [-c, '{script}']"))
}

#[test]
fn a_daemons_job_is_in_time_whatever_it_then_does() {
    let bench = Bench::with_program("relay");
    for (name, way) in
        [("many", "200000 0 pause"), ("costly", "5000 100000 pause"), ("polls", "200000 0 poll")]
    {
        let scenario = daemon(&format!("parts {way}"), "20s", "");
        bench.run(&(scenario + "checks: [{ must_print: done, by: 6s }]"), name, "").expect(0);
    }
    let calls = bench.json("polls/stats.json")["syscalls"].as_u64().unwrap();
    assert!(calls < 210_000, "{calls}");
    bench.tidelock("replay polls --disturb").expect(0);
    let script = "(/scenario/relay jobs > out &); sleep 5; test $(wc -l < out) = 2 && sleep 999";
    bench.run(&shell_daemon(script, "10s", ""), "beside", "").expect(0);
}

#[test]
fn what_fails_at_the_end_of_a_daemons_job_is_reached() {
    let bench = Bench::with_program("relay");
    let short = signature(&bench, "short", &daemon("parts 20000 0 abort", "1 min", ""));
    assert!(short.contains("SIGABRT") && !short.ends_with(UNDECIDED), "{short}");
    let long = signature(&bench, "long", &daemon(&format!("{LONG_JOB} abort"), "1 min", ""));
    assert_eq!(long, format!("{short} {UNDECIDED}"));
    bench.tidelock("replay long").says("identical");
    let stop = signature(&bench, "stop", &daemon(&format!("{LONG_JOB} stop"), "1 min", ""));
    assert!(stop.contains("kexec_load") && stop.ends_with(UNDECIDED), "{stop}");
}

#[test]
fn nobody_is_blamed_for_what_naps_have_made_late() {
    let bench = Bench::with_program("relay");
    let deadline = daemon(&format!("{LONG_JOB} pause"), "1 min", "")
        + "checks: [{ must_print: done, by: 40s }]";
    assert!(signature(&bench, "deadline", &deadline).ends_with(UNDECIDED));
    let counted = format!("host_option_defaults: {{ execution: counted }}\n{deadline}");
    bench.run(&counted, "counted", "").expect(0);

    for (name, end) in [("exit", "exit 1"), ("abort", "kill -ABRT $$")] {
        let wait = format!("sleep 40; grep -q done out || {end}; sleep 999");
        let script = format!("(/scenario/relay {LONG_JOB} pause > out &); {wait}");
        assert!(signature(&bench, name, &shell_daemon(&script, "1 min", "")).ends_with(UNDECIDED));
    }
}

#[test]
fn nor_for_a_job_that_is_seen_to_be_late_only_after_its_end() {
    let bench = Bench::with_program("relay");
    let job = "start=$(date +%s); /scenario/relay beat 1500 | head -n 1";
    let script = format!("{job}; sleep 10; test $(($(date +%s) - start)) -lt 13 || exit 1");
    bench.run(&shell_daemon(&format!("{script}; sleep 999"), "10 min", ""), "short", "").expect(0);
    // A long job follows, so the run doesn't begin again.
    let script = format!("{script}; /scenario/relay {LONG_JOB} pause");
    assert!(signature(&bench, "long", &shell_daemon(&script, "10 min", "")).ends_with(UNDECIDED));
    assert_eq!(bench.output("long", "host", "stdout"), "alive\n");
}

/// No one of these loops lasts 100 ms, but naps would make each several times as long.
#[test]
fn a_job_of_many_short_loops_is_in_time_too() {
    let script = "/scenario/relay beat 1600 | { head -n 100 > /dev/null; echo done; sleep 999; }";
    let scenario = shell_daemon(script, "5s", "") + "checks: [{ must_print: done, by: 3s }]";
    Bench::with_program("relay").run(&scenario, "run", "").expect(0);
}

#[test]
fn a_control_that_stops_by_name_says_so() {
    let client = ", { path: 'false', start_time: 40s }";
    let scenario = daemon(&format!("{LONG_JOB} stop"), "1 min", client);
    let ended = Bench::with_program("relay").run(&scenario, "run", "").expect(1);
    assert!(!ended.stderr.contains("doesn't happen otherwise"), "{}", ended.stderr);
    ended.says("otherwise the run stops with UnsupportedSyscall: kexec_load");
}

#[test]
fn long_work_takes_no_time_in_the_control() {
    let worker =
        ", { path: ./relay, args: parts 1 500000000 pause, expected_final_state: running }";
    let scenario =
        daemon("beat 1000000", "1s", worker) + "checks: [{ must_print: done, by: 100ms }]";
    Bench::with_program("relay").run(&scenario, "run", "").expect(0);
}

const ENDLESS_LOOP: &str = "while :; do i=$((i + 1)); done";

#[test]
fn a_loop_that_only_the_control_meets_costs_no_result() {
    let script = format!("/scenario/relay jobs | {{ read _; {ENDLESS_LOOP}; }}");
    let client = ", { path: 'false', start_time: 1s }";
    let scenario = shell_daemon(&script, "2s, cpu_budget: 250ms", client);
    assert!(!signature(&Bench::with_program("relay"), "run", &scenario).ends_with(UNDECIDED));
}

/// Whether a loop outlasts `cpu_budget` depends on the machine, so no answer may follow from that.
#[test]
fn a_control_that_runs_out_of_real_time_gives_no_other_answer() {
    let scenario = format!(
        "general: {{ stop_time: 2s, cpu_budget: 250ms }}
hosts: {{ host: {{ processes: [{{ path: sh, args: [-c, '(echo x > f && {ENDLESS_LOOP}) & sleep 1'] }}] }} }}
faults: [{{ do: disk_full, at: 0s }}]"
    );
    Bench::default().run(&scenario, "run", "").expect(4).says("That was in a control");
}

#[test]
fn a_host_that_has_not_napped_is_not_translated() {
    let scenario = "general: { stop_time: 1s }
hosts:
  poller: { processes: [{ path: ./relay, args: counting, expected_final_state: running }] }
  other: { processes: [{ path: ./relay, args: far }] }";
    Bench::with_program("relay").run(scenario, "run", "").expect(0);
}

/// Each host's job begins when the one before has ended, which the first run never comes to.
#[test]
fn a_job_that_only_the_control_begins_is_not_slowed_there() {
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
        assert!(!signature.ends_with(UNDECIDED), "{name}");
    }
}

#[test]
fn a_poller_sees_in_time_what_another_poller_stores() {
    let bench = Bench::with_program("relay");
    bench.run(&alone("./relay", "pair"), "run", "").expect(0);
    let rounds_late: u64 = bench.output("run", "host", "stdout").trim().parse().unwrap();
    assert!(rounds_late * 25 <= 1_000, "{rounds_late}");
}

/// The job takes 2.5 s. The chaos of the branch keeps it from ending.
#[test]
fn what_a_branch_does_to_a_job_leaves_its_past_alone() {
    let bench = Bench::with_program("relay");
    let scenario = daemon("parts 100000 0 pause", "3s", "");
    let first_second = |name: &str, options: &str| {
        bench.run(&scenario, name, options);
        let records =
            bench.tidelock(&format!("trace syscalls {name} --host host")).expect(0).stdout;
        Vec::from_iter(records.lines().filter(|it| it.starts_with("0.")).map(String::from))
    };
    let trunk = first_second("trunk", "");
    assert!(first_second("branch", "--branch 1s:8") == trunk);
    assert_eq!(bench.output("branch", "host", "stdout"), "");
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
fn the_futures_of_an_explanation_have_the_jobs_of_its_run() {
    let bench = Bench::with_program("relay");
    let victim = ", { path: sh, args: [-c, 'sleep 0.2; test $(date +%H) = 00'] }";
    let scenario = daemon("parts 140000 0 pause", "4s", victim)
        + "faults: [{ do: clock_jump, by: 2h, after_call: sched_yield, nth: 6000 }]";
    bench.run(&scenario, "run", "").expect(1);
    let found = bench.tidelock("explain run --json --jobs 2 --core-time 10s").expect(0).stdout;
    let found: serde_json::Value = serde_json::from_str(&found).unwrap();
    // A machine that is too slow may have had time for none.
    let last = found["odds"].as_array().unwrap().last().unwrap();
    assert_eq!(last["failures"], last["runs"]);
}

#[test]
fn hosts_beside_a_metered_one_stay_packed() {
    let bench = Bench::with_program("relay");
    let scenario = "general: { stop_time: 2s }
hosts:
  poller: { processes: [{ path: ./relay, args: jobs, expected_final_state: running }] }
  idle: { count: 5, processes: [{ path: ./relay, args: await, expected_final_state: running }] }";
    bench.run(scenario, "run", "--pack --workers 1").expect(0);
    assert_eq!(bench.json("run/stats.json")["packed_hosts"], 5);
    bench.tidelock("replay run").expect(0);
}

/// The job of `b` begins only in the control.
#[test]
fn no_bystander_is_translated_for_a_chain_of_jobs() {
    let scenario = "general: { stop_time: 2s }
hosts:
  a: { processes: [{ path: bash, args: [-c, '/scenario/relay parts 20000 0 pause | { read _; echo > /dev/udp/b/7; }'], expected_final_state: running }] }
  b: { processes: [{ path: bash, args: [-c, '/scenario/relay await; /scenario/relay parts 20000 0 pause'], expected_final_state: running }] }
  other: { processes: [{ path: ./relay, args: far }] }";
    Bench::with_program("relay").run(scenario, "run", "").expect(0);
}

#[test]
fn chaos_that_chooses_no_strike_ends_no_nap() {
    let bench = Bench::with_program("relay");
    for (name, way) in [("job", "parts 100000 0 pause"), ("wait", "counting"), ("proved", "still")]
    {
        for seed in [1, 8, 10] {
            let (run, again) = (format!("{name}{seed}"), format!("{name}{seed}-again"));
            bench.run(&daemon(way, "3s", ""), &run, &format!("--chaos --seed {seed}"));
            bench.run(
                &bench.tidelock(&format!("trace scenario {run}")).expect(0).stdout,
                &again,
                "",
            );
            assert_eq!(bench.digest(&run), bench.digest(&again), "{run}");
        }
    }
}

/// Chaos keeps the job from ending in the control too. The strikes of the run alone would not.
#[test]
fn chaos_that_is_written_out_finds_no_other_jobs() {
    let bench = Bench::with_program("relay");
    bench.run(&daemon("parts 100000 0 pause", "3s", ""), "run", "--chaos --seed 14").expect(0);
    bench.run(&bench.tidelock("trace scenario run").expect(0).stdout, "written", "").expect(0);
    assert_eq!(bench.digest("written"), bench.digest("run"));
}

/// The job stays slow in the run. Only the control gets past it, and there the daemon exits once it is held up.
#[test]
fn chaos_that_is_written_out_has_the_same_control() {
    let bench = Bench::with_program("relay");
    let scenario = daemon("parts 1100000 0 fret", "60s", "") + "chaos: { without: [pause] }";
    bench.run(&scenario, "run", "--seed 1").expect(1).says("could not be decided");
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    bench.run(&written, "written", "").expect(1).says("could not be decided");
    assert_eq!(bench.digest("written"), bench.digest("run"));
    bench.run(&bench.tidelock("trace scenario written").expect(0).stdout, "again", "").expect(1);
    bench.tidelock("shrink run --out small --tries 2").expect(0).says("could not be decided");

    // Once anything is changed, only what is listed strikes.
    bench.run(&edited(&written, &[("stop_time: 60s", "stop_time: 61s")]), "edited", "").expect(0);
}

/// Each `worker` has a job, so the run itself is metered. Its neighbours of the same kind have none.
#[test]
fn metered_hosts_are_packed_with_each_other() {
    let bench = Bench::with_program("relay");
    let scenario = "general: { stop_time: 1500ms }
hosts:
  worker:
    count: 4
    processes:
      - { path: ./relay, args: parts 10000 0 poll, expected_final_state: running, restart: always }
      - { path: env, args: /scenario/relay parts 100 1000 abort, start_time: 10ms..900ms, expected_final_state: { signaled: SIGABRT } }
  idle:
    count: 3
    processes: [{ path: ./relay, args: await, expected_final_state: running }, { path: env, args: 'true' }]
faults:
  - { do: kill, hosts: worker0, at: 100ms, for: 50ms }
  - { do: crash, hosts: worker1, at: 150ms, for: 50ms }";
    let said = bench.run(scenario, "run", "--pack --workers 1").expect(0).stderr;
    assert!(said.contains("was doing a job") && !said.contains("packed"), "{said}");
    assert_eq!(bench.json("run/stats.json")["packed_hosts"], 7);
    for options in ["--workers 2", "--pack --workers 2 --disturb"] {
        bench.tidelock(&format!("replay run {options}")).expect(0).says("identical");
    }
}

/// The control takes 170 MiB, and over 300 MiB if its hosts have real processes of their own.
#[test]
fn a_world_of_pollers_that_fits_only_packed_has_a_result() {
    let scenario = "general: { stop_time: 300ms, memory_budget: 260 MiB }
hosts: { poller: { count: 300, processes: [{ path: ./relay, args: counting, expected_final_state: running }] } }";
    let said = Bench::with_program("relay").run(scenario, "run", "--pack --workers 1").expect(0);
    assert!(!said.stderr.contains("began again"), "{}", said.stderr);
}

/// A hunt's budget goes by it. Nine tenths of it are in the controls, and in the seed's own run.
#[test]
fn the_cpu_time_of_a_run_includes_its_controls() {
    let bench = Bench::with_program("relay");
    bench.write("scenario.yaml", daemon("counting", "20s", ""));
    let script = "TIMEFORMAT=%U; time $0 run scenario.yaml --branch 1s:3 --out run &> log";
    let mut shell = Command::new("bash");
    shell.args(["-c", script]).arg(binary("tidelock")).current_dir(bench.path(""));
    shell.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)).env("LC_ALL", "C");
    let used_s: f64 = execute(&mut shell).expect(0).stderr.trim().parse().unwrap();
    let told_s = bench.json("run/stats.json")["cpu_s"].as_f64().unwrap();
    assert!(told_s > used_s / 2.0, "{told_s} s of {used_s} s");
}
