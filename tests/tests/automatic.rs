//! `execution: auto`: a host is counted from where its computation must take time, and that is the same
//! place on every machine.

use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity};
use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs};
use tidelock_tests::{Bench, alone, binary, counted, edited, execute, native};

const COUNTED: &str = "host is counted from";
const BEGAN_AGAIN: &str = "the run began again";
/// `computer.c` does as much as the limit in so many wide turns.
const LIMIT_TURNS: u64 = 24_000_000_000 / 128;

fn computer(arguments: &str) -> String {
    alone("./computer", arguments)
}

/// Returns what makes `taskset` commands, which all have the same one processor.
fn on_one_processor(bench: &Bench) -> impl Fn() -> Command {
    let allowed = sched_getaffinity(None).unwrap();
    let cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu));
    let cpu = fastrand::choice(Vec::from_iter(cpus)).unwrap().to_string();
    move || {
        let mut taskset = Command::new("taskset");
        taskset.args(["-c", &cpu]).current_dir(bench.path(""));
        taskset.env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
        taskset
    }
}

/// Returns the arguments of a run of the last scenario that must search for itself, unlike a replay.
fn search_again(bench: &Bench) -> [&'static str; 4] {
    std::fs::remove_dir_all(bench.path("again")).ok();
    bench.forget_metering();
    ["run", "scenario.yaml", "--out", "again"]
}

/// Makes `run` again on one processor, which it shares with two loops.
fn rerun_starved(bench: &Bench) {
    rerun_beside_loops(bench, 2);
}

fn rerun_beside_loops(bench: &Bench, loops: usize) {
    let pinned = on_one_processor(bench);
    // Each loop ends when its pipe is closed.
    let script = "while ! read -t 0; do :; done";
    let hog = || pinned().args(["bash", "-c", script]).stdin(Stdio::piped()).spawn().unwrap();
    let hogs = Vec::from_iter(std::iter::repeat_with(hog).take(loops));
    let ended = execute(pinned().arg(binary("tidelock")).args(search_again(bench)));
    hogs.into_iter().for_each(|mut hog| _ = hog.wait());
    ended.expect(0);
    assert_eq!(bench.digest("again"), bench.digest("run"));
}

fn assert_is_counted_alike(bench: &Bench, scenario: &str) -> String {
    std::fs::remove_dir_all(bench.path("run")).ok();
    let said = bench.run(scenario, "run", "").expect(0).says(COUNTED).stderr;
    assert!(!said.contains("warning"), "{said}");
    for options in ["--disturb --no-fast-path --pack", "--host host"] {
        bench.tidelock(&format!("replay run {options}")).expect(0).says("identical");
    }
    bench.output("run", "host", "stdout")
}

fn spinner_gives_one_digest(program: &str, arguments: &str) {
    let bench = Bench::with_spinners();
    assert_eq!(assert_is_counted_alike(&bench, &alone(program, arguments)), "done\n");
    rerun_starved(&bench);
}

#[test]
fn a_spinner_in_c_gives_one_digest_on_a_starved_core_and_on_a_free_one() {
    let bench = Bench::with_program("computer");
    assert_eq!(assert_is_counted_alike(&bench, &computer("tightly")), "done at 50 ms\n");
    rerun_starved(&bench);
}

#[test]
fn so_does_one_in_python() {
    spinner_gives_one_digest("python3", "/scenario/spin.py 20");
}

#[test]
fn so_does_one_in_node() {
    spinner_gives_one_digest("node", "/scenario/spin.js 20");
}

#[test]
fn so_does_one_in_java() {
    spinner_gives_one_digest("java", "-cp /scenario Spin 20");
}

#[test]
fn so_does_one_in_go() {
    spinner_gives_one_digest("./spin", "20");
}

/// The job loses its core at each tick, and a beat comes before it has the core again.
#[test]
fn a_job_is_counted_though_it_waits_for_its_core_after_every_tick() {
    let bench = Bench::with_program("quick_job");
    bench.run(&alone("./quick_job", ""), "run", "--workers 1").expect(0).says(COUNTED);
    [4, 6, 8].into_iter().for_each(|loops| rerun_beside_loops(&bench, loops));
}

/// Linux charges all the ticks to that neighbour. The reruns have no room for a timer of their own.
fn assert_is_counted_beside_a_periodic_neighbour(scenario: &str, options: &str) {
    let bench = Bench::with_program("quick_job");
    bench.compile("programs/periodic_neighbour.c", &[]);
    bench.run(scenario, "run", "--workers 1").expect(0).says(COUNTED);
    let pinned = on_one_processor(&bench);
    let mut neighbour = pinned().arg("./periodic_neighbour").spawn().unwrap();
    let reruns = [(); 4].map(|()| {
        let mut rerun = pinned();
        rerun.args(["prlimit", "--sigpending=0"]).arg(binary("tidelock"));
        execute(rerun.args(search_again(&bench)).args(options.split_whitespace()))
    });
    neighbour.kill().unwrap();
    neighbour.wait().unwrap();
    for ended in reruns {
        ended.expect(0).says(&format!("digest {}", bench.digest("run")));
    }
}

#[test]
fn a_job_is_counted_beside_that_neighbour_while_the_engine_is_stopped() {
    let bench = Bench::with_program("quick_job");
    bench.compile("programs/periodic_neighbour.c", &[]);
    let sleeper =
        "{ general: { stop_time: 2s }, hosts: { host: { processes: [{ path: sleep, args: '1' },
        { path: ./quick_job, environment: { STAY: 'yes' }, expected_final_state: running }] } } }";
    let pinned = on_one_processor(&bench);
    for (name, scenario) in [("exits", &alone("./quick_job", "")[..]), ("sleeps", sleeper)] {
        bench.run(scenario, name, "--workers 1").expect(0).says(COUNTED);
        let mut neighbour = pinned().arg("./periodic_neighbour").spawn().unwrap();
        let mut rerun =
            pinned().arg(binary("tidelock")).args(search_again(&bench)).spawn().unwrap();
        while rerun.try_wait().unwrap().is_none() {
            for (signal, lasts_ms) in [(Signal::STOP, 600), (Signal::CONT, 20)] {
                kill_process(Pid::from_child(&rerun), signal).unwrap();
                std::thread::sleep(Duration::from_millis(lasts_ms));
            }
        }
        neighbour.kill().unwrap();
        neighbour.wait().unwrap();
        assert!(rerun.wait().unwrap().success(), "{name}");
        assert_eq!(bench.digest("again"), bench.digest(name), "{name}");
    }
}

#[test]
fn a_stall_of_the_machine_is_not_taken_for_work() {
    let bench = Bench::with_program("stalled_machine");
    bench.run(&alone("./stalled_machine", ""), "run", "--workers 1").expect(0);
    let mut stalled = Command::new(bench.path("stalled_machine"));
    stalled.arg(binary("tidelock")).args(search_again(&bench)).current_dir(bench.path(""));
    let stalled = execute(stalled.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)));
    let said = stalled.expect(0).says("the machine has stalled").stderr;
    assert!(!said.contains("began again"), "{said}");
    assert_eq!(bench.digest("again"), bench.digest("run"));
}

#[test]
fn a_thread_that_is_preempted_in_a_fence_keeps_its_registers() {
    Bench::with_program("patched")
        .run(&alone("./patched", "fences"), "run", "")
        .expect(0)
        .says(COUNTED);
}

const JOB_AMONG_MANY: &str = "{ general: { stop_time: 2s }, hosts: {
    host: { processes: [{ path: ./quick_job }] },
    idle: { count: 64, processes: [{ path: 'true' }] } } }";

#[test]
fn a_job_is_counted_beside_a_neighbour_that_keeps_step_with_the_tick() {
    assert_is_counted_beside_a_periodic_neighbour(&alone("./quick_job", ""), "");
}

#[test]
fn a_job_among_many_hosts_is_counted_beside_that_neighbour() {
    assert_is_counted_beside_a_periodic_neighbour(JOB_AMONG_MANY, "");
}

#[test]
fn a_job_in_a_pack_is_counted_beside_that_neighbour() {
    assert_is_counted_beside_a_periodic_neighbour(JOB_AMONG_MANY, "--pack");
}

/// No turn lasts as long as a beat.
#[test]
fn a_job_in_many_turns_is_counted_beside_that_neighbour() {
    let scenario =
        "{ general: { stop_time: 5s }, host_option_defaults: { latency: 200us }, hosts: {
        host: { processes: [{ path: ./quick_job, args: [parts] }] },
        idle: { processes: [{ path: 'true' }] } } }";
    assert_is_counted_beside_a_periodic_neighbour(scenario, "--strict-lockstep");
}

#[test]
fn a_loop_sees_its_event_in_time_whatever_it_waits_for() {
    let bench = Bench::with_program("computer");
    for way in ["alarm", "child", "coarse-clock", "benchmark", "past-a-call", "printing"] {
        assert_eq!(assert_is_counted_alike(&bench, &computer(way)), "done at 50 ms\n", "{way}");
    }
}

#[test]
fn the_summary_and_the_trace_name_the_loop() {
    let bench = Bench::with_program("computer");
    let said = bench.run(&computer("counting"), "run", "").expect(0).stderr;
    let (_, frames) = said.split_once("computer.1000 kept computing in\n  ").expect("a note");
    let place = frames.lines().next().unwrap();
    bench.tidelock("trace syscalls run").expect(0).says(&format!("computes at {place}"));
    let mut addr2line = Command::new("addr2line");
    addr2line.arg("-fe").arg(bench.path("computer"));
    execute(addr2line.arg(place.strip_prefix("/scenario/computer+").unwrap()))
        .says("count_until_flag");
}

#[test]
fn a_loop_that_calibrates_itself_ends_soon() {
    let bench = Bench::with_program("computer");
    let scenario = edited(&computer("extrapolating"), &[("10 min", "1s")]);
    assert_is_counted_alike(&bench, &scenario);
    // At 2 GHz, a millisecond is a million turns.
    let scenario = computer("doubling") + "host_option_defaults: { cpu_speed: 2 GHz }";
    assert_eq!(assert_is_counted_alike(&bench, &scenario), "1048576 turns, done at 1 ms\n");
}

/// The native part of these is of unknown length, and their cycle is caught after any number of turns.
#[test]
fn the_limit_is_exact() {
    let bench = Bench::with_program("computer");
    for turns in [LIMIT_TURNS / 8, LIMIT_TURNS * 2 / 3, LIMIT_TURNS - 4_000, LIMIT_TURNS + 4_000] {
        let said = bench.run(&computer(&format!("in-company {turns}")), "run", "").expect(0).stderr;
        assert_eq!(said.contains(COUNTED), turns > LIMIT_TURNS, "{turns}: {said}");
        for options in ["--disturb", "--host host"] {
            bench.tidelock(&format!("replay run {options}")).expect(0).says("identical");
        }
        std::fs::remove_dir_all(bench.path("run")).unwrap();
    }
}

#[test]
fn a_computation_with_nobody_to_wait_for_is_counted_too_unless_it_is_native() {
    let bench = Bench::with_program("computer");
    let script = format!("/scenario/computer wide {}; true", LIMIT_TURNS * 3 / 2);
    let scenario = alone("sh", &format!("-c '{script}'"));
    assert_ne!(assert_is_counted_alike(&bench, &scenario), "done at 0 ms\n");
    let said = bench.run(&native(&scenario), "native", "").expect(0).stderr;
    assert!(!said.contains(COUNTED) && !said.contains(BEGAN_AGAIN), "{said}");
    assert_eq!(bench.output("native", "host", "stdout"), "done at 0 ms\n");
    let timed =
        "import time; start = time.time(); sum(range(150_000_000)); print(time.time() - start)";
    for (name, program) in
        [("bare", "-BSc 'sum(range(150_000_000))'".into()), ("timed", format!("-c '{timed}'"))]
    {
        bench.run(&alone("python3", &program), name, "").expect(0);
        let scenario = native(&alone("python3", &program));
        let said = bench.run(&scenario, &format!("{name}-native"), "").expect(0).stderr;
        assert!(!said.contains(COUNTED) && !said.contains(BEGAN_AGAIN), "{name}: {said}");
    }
}

#[test]
fn a_run_does_not_pass_in_the_middle_of_a_computation() {
    let scenario = "general: { stop_time: 50ms }
hosts: { host: { processes: [{ path: sh, args: [-c, 'while :; do i=$((i + 1)); done'], expected_final_state: running }] } }";
    let bench = Bench::default();
    bench.run(scenario, "run", "").expect(3).says("UnfinishedComputation").says("sh.1000");
    for options in ["--disturb --no-fast-path --pack", "--host host"] {
        bench.tidelock(&format!("replay run {options}")).says("identical");
    }
    bench.run(&counted(scenario), "counted", "").expect(0);
    let failing = format!("{scenario}\nchecks: [{{ must_print: done }}]");
    assert!(!bench.run(&failing, "failing", "").expect(1).stderr.contains("Unfinished"));
}

/// The first process has the host counted. The second then works for far longer than the budget, in short rounds.
#[test]
fn a_poller_only_waits_on_a_counted_host_too() {
    let scenario = "general: { stop_time: 20s, cpu_budget: 4s }
hosts:
  host:
    cpu_speed: 100 MHz
    processes:
      - { path: ./computer, args: counting }
      - { path: ./relay, args: parts 100000000 1000 abort, start_time: 1s, expected_final_state: running }";
    let bench = Bench::with_program("computer");
    bench.compile("programs/relay.c", &[]);
    bench.run(scenario, "run", "").expect(0).says(COUNTED);
}

#[test]
fn a_loop_that_is_alone_sees_a_signal_that_the_scenario_sends_later() {
    let bench = Bench::with_program("computer");
    let by_fault =
        computer("signalled") + "faults: [{ do: kill, hosts: host, signal: SIGUSR1, at: 50500us }]";
    let sender = " }, { path: sh, args: [-c, 'kill -USR1 1000'], start_time: 50ms }] }";
    let by_process = edited(&computer("signalled"), &[(" }] }", sender)]);
    for scenario in [by_fault, by_process] {
        let scenario = edited(&scenario, &[("10 min", "2s, cpu_budget: 30s")]);
        assert!(assert_is_counted_alike(&bench, &scenario).starts_with("done at 5"));
    }
}

/// Nobody can tell whether such a job would end.
#[test]
fn a_job_that_outlasts_the_budget_stops_the_run_by_name() {
    let bench = Bench::with_program("relay");
    let scenario = "general: { stop_time: 10s, cpu_budget: 4s }
hosts: { host: { cpu_speed: 100 MHz, processes: [{ path: ./relay, args: parts 1000000 1000000 abort, expected_final_state: running }] } }";
    bench.run(scenario, "run", "").expect(3).says("EndlessComputation").says("`cpu_budget`");
    bench.tidelock("replay run --disturb").says("identical");
    bench.run(&edited(scenario, &[("4s", "11s")]), "longer", "").expect(3).says("Unfinished");
    bench.run(&counted(scenario), "counted", "").expect(0);
    // A job that the budget stops too, and whose failure a higher one reaches.
    let shorter = edited(scenario, &[("parts 1000000", "parts 5000"), ("10s", "2 min")]);
    bench.run(&shorter, "shorter", "").expect(3).says("EndlessComputation");
    bench.run(&edited(&shorter, &[("4s", "2 min")]), "reached", "").expect(1).says("SIGABRT");
}

/// Each `alone` is 10 ms of work.
#[test]
fn the_whole_host_is_counted_from_then_on_and_no_other() {
    let scenario = "general: { stop_time: 2s }
host_option_defaults: { cpu_speed: 2 GHz }
hosts:
  host:
    processes:
      - { path: ./computer, args: alone 10000000 }
      - { path: ./computer, args: counting, start_time: 100ms }
      - { path: ./computer, args: alone 10000000, start_time: 200ms }
      - { path: ./computer, args: alone 10000000, start_time: 300ms, execution: native }
      - { path: sh, args: [-c, 'sleep 0.4; /scenario/computer alone 10000000'] }
      - { path: ./computer, args: alone 10000000, start_time: 1s }
  other: { processes: [{ path: ./computer, args: alone 10000000, start_time: 200ms }] }
faults: [{ do: crash, hosts: host, at: 600ms, for: 100ms }]";
    let bench = Bench::with_program("computer");
    let output = assert_is_counted_alike(&bench, scenario);
    let mut times = Vec::from_iter(output.lines().map(|line| line.split(' ').nth(2).unwrap()));
    times.sort_unstable();
    assert_eq!(times, ["0", "0", "10", "10", "10", "50"]);
    assert_eq!(bench.output("run", "other", "stdout"), "done at 0 ms\n");
}

const STAGGERED: &str = "general: { stop_time: 2s }
hosts: { host: { count: 3, processes: [{ path: ./computer, args: counting, start_time: 0s..1s }] } }";

#[test]
fn hosts_of_one_kind_begin_a_run_again_only_twice() {
    let scenario = edited(STAGGERED, &[("count: 3", "count: 4"), ("0s..1s", "0s..200ms")]);
    let said =
        Bench::with_program("computer").run(&scenario, "run", "--workers 1").expect(0).stderr;
    assert_eq!((said.matches(BEGAN_AGAIN).count(), said.matches("is counted").count()), (2, 4));
}

#[test]
fn neither_a_second_run_nor_a_replay_searches_again() {
    let bench = Bench::with_program("computer");
    let scenario = edited(STAGGERED, &[("count: 3", "count: 2")]);
    bench.run(&scenario, "run", "").expect(0).says(BEGAN_AGAIN);
    let second = bench.run(&scenario, "second", "").expect(0).stderr;
    assert!(!second.contains(BEGAN_AGAIN), "{second}");
    assert_eq!(bench.digest("second"), bench.digest("run"));
    // As on another machine.
    bench.forget_metering();
    let replay = bench.tidelock("replay run").expect(0).says("identical").stderr;
    assert!(!replay.contains(BEGAN_AGAIN), "{replay}");
}

/// Each of these has done 2³² units after some tenths of a second.
#[test]
fn making_keys_is_no_spin() {
    let scenario = "general: { stop_time: 10s }
hosts: { host: { count: 6, processes: [{ path: openssl, args: genrsa 3072 }] } }";
    let said = Bench::default().run(scenario, "run", "").expect(0).stderr;
    assert!(!said.contains("is counted"), "{said}");
}

#[test]
fn what_a_sweep_remembers_changes_no_result() {
    let bench = Bench::with_program("computer");
    bench.write("scenario.yaml", edited(STAGGERED, &[("count: 3", "count: 2")]));
    bench.tidelock("sweep scenario.yaml --seeds 1..3 --jobs 1 --store store").expect(0);
    let results = by_seed(&bench.tidelock("results store --json").expect(0));
    assert_eq!(results.len(), 3);
    compare_with_plain_runs(&bench, "scenario.yaml", &results);
}

#[test]
fn nothing_earlier_changes_and_a_branch_has_the_past_of_its_trunk() {
    let bench = Bench::with_program("computer");
    let script = "for i in 1 2 3 4 5; do date +%N; sleep 0.25; done; /scenario/computer counting";
    let scenario = edited(&alone("sh", &format!("-c '{script}'")), &[("10 min", "5s")]);
    let first_second = |name: &str, scenario: &str, options: &str| {
        bench.run(scenario, name, options);
        let records = bench.tidelock(&format!("trace syscalls {name}")).expect(0).stdout;
        Vec::from_iter(records.lines().filter(|line| line.starts_with("0.")).map(String::from))
    };
    let trunk = first_second("trunk", &scenario, "");
    assert!(trunk.len() > 100);
    assert!(first_second("short", &edited(&scenario, &[("5s", "1100ms")]), "") == trunk);
    assert!(first_second("branch", &scenario, "--branch 1s:8") == trunk);
    bench
        .run(&bench.tidelock("trace scenario branch").expect(0).stdout, "written", "")
        .says(COUNTED);
    assert_eq!(bench.digest("written"), bench.digest("branch"));
    bench.tidelock("bundle branch --out bundle").expect(0);
    bench.tidelock("replay bundle --host host").says("identical");
}

/// A debugger runs calls in place, and has breakpoints in the code's bytes.
#[test]
fn gdb_stops_before_and_after_the_host_is_counted() {
    let bench = Bench::with_program("computer");
    for way in ["counting", "past-a-call", "benchmark", "doubling"] {
        bench.run(&computer(way), way, "").expect(0).says(COUNTED);
        let commands = [
            "break main",
            "break conclude",
            "continue",
            "stepi 20",
            "continue",
            "print turns",
            "continue",
        ];
        let mut debug =
            bench.command(["debug", way, "--host", "host", "--at", "0s", "--", "-nx", "-batch"]);
        let ended = execute(debug.args(commands.iter().flat_map(|command| ["-ex", command])));
        let turns = bench.output(way, "host", "stderr").replace(" turns", "");
        ended.expect(0).says("Breakpoint 1, main").says(&format!("$1 = {turns}")).says("identical");
    }
}

#[test]
fn a_failure_after_the_host_is_counted_can_be_shrunk() {
    let bench = Bench::with_program("computer");
    let scenario = "general: { stop_time: 2s }
hosts:
  host: { processes: [{ path: sh, args: [-c, '/scenario/computer doubling; exit 1'] }] }
  bystander: { processes: [{ path: 'true' }] }";
    bench.run(scenario, "run", "").expect(1).says(COUNTED);
    bench.tidelock("shrink run --out small --jobs 2").expect(0);
    assert_eq!(bench.json("small/manifest.json")["hosts"].as_array().unwrap().len(), 1);
}

/// A hunt's budget goes by it.
#[test]
fn the_cpu_time_of_a_run_includes_its_first_beginning() {
    let bench = Bench::with_program("computer");
    bench.write("scenario.yaml", computer("counting"));
    let script = "TIMEFORMAT=%U; time $0 run scenario.yaml --out run &> log";
    let mut shell = Command::new("bash");
    shell.args(["-c", script]).arg(binary("tidelock")).current_dir(bench.path(""));
    shell.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)).env("LC_ALL", "C");
    let used_s: f64 = execute(&mut shell).expect(0).stderr.trim().parse().unwrap();
    let told_s = bench.json("run/stats.json")["cpu_s"].as_f64().unwrap();
    assert!(told_s > used_s * 0.8, "{told_s} s of {used_s} s");
}
