//! Counted execution: every loop ends, work takes virtual time, and threads race anywhere. The
//! conformance guests, the examples and `ourselves` are run counted too.

use std::process::Command;

use tidelock_tests::{Bench, alone, counted, edited, execute, root};

/// One counted program, on a host with these further settings. `worker.c` then does 10 ms of work.
fn scenario(program: &str, arguments: &str, settings: &str) -> String {
    edited(
        &counted(&alone(program, arguments)),
        &[
            ("{ processes", &format!("{{ {settings} processes")),
            ("counted }", "counted, cpu_speed: 2 GHz }"),
        ],
    )
}

/// What the program printed. It must do the same when its cache is flushed and its horizons are cut.
fn output(bench: &Bench, scenario: &str) -> String {
    std::fs::remove_dir_all(bench.path("run")).ok();
    bench.run(scenario, "run", "").expect(0);
    bench.tidelock("replay run --disturb --no-cpuid-faulting").expect(0);
    bench.output("run", "host", "stdout")
}

#[test]
fn every_loop_sees_its_event_in_time() {
    let bench = Bench::with_program("spinner");
    let ways = "counted fenced generated thread process signal profiler dawdler clock spinlock trylock \
                backoff blinker x87";
    for (way, cpus) in ways.split(' ').flat_map(|way| [(way, 1), (way, 2)]) {
        let said = output(&bench, &scenario("./spinner", way, &format!("cpus: {cpus},")));
        // A loop that is parked may be an eighth of its wait late.
        let is_in_time = (50..=58).any(|time| said == format!("done at {time} ms\n"));
        assert!(is_in_time, "{way} on {cpus}: {said}");
    }
}

#[test]
fn a_loop_that_only_waits_is_parked() {
    let bench = Bench::with_program("spinner");
    let for_ever = [("10 min", "1000h"), ("\"nothing\"", "nothing, expected_final_state: running")];
    let scenario = edited(&scenario("./spinner", "nothing", ""), &for_ever);
    bench.run(&scenario, "run", "").expect(0).says("spinning");
}

#[test]
fn a_loop_that_changes_only_memory_is_not_parked() {
    let said = output(&Bench::with_program("spinner"), &scenario("./spinner", "computation", ""));
    assert!(said.starts_with("400000000 turns, flag 1, done at 60"), "{said}");
}

/// The JVM and Node.js compile the loop while it runs.
#[test]
fn so_does_a_loop_that_counts_its_turns_in_any_language() {
    let bench = Bench::with_spinners();
    for (program, arguments) in [
        ("python3", "/scenario/spin.py 100"),
        ("node", "/scenario/spin.js 100"),
        ("java", "-cp /scenario Spin 100"),
        ("./spin", "100"),
    ] {
        assert_eq!(output(&bench, &scenario(program, arguments, "")), "done\n", "{program}");
    }
}

#[test]
fn work_takes_time_at_the_speed_of_the_host_and_is_shared_over_its_cpus() {
    let bench = Bench::with_program("worker");
    for (arguments, settings, wall_ms, cpu_ms) in [
        ("threads 1", "", 10, 10),
        ("threads 1", "cpu_speed: 500 MHz,", 40, 40),
        ("threads 1", "cpus: 4,", 10, 10),
        ("threads 4", "", 40, 40),
        ("threads 4", "cpus: 4,", 10, 40),
        ("threads 2", "cpus: 4,", 10, 20),
        ("threads 4 2", "cpus: 4,", 40, 40),
        ("threads 4 5", "cpus: 4,", 20, 40),
        ("fill 40000", "", 10, 10),
        ("fill 4000000", "", 10, 10),
        ("child", "", 10, 10),
        ("threads 4", "execution: native,", 0, 0),
    ] {
        let said = output(&bench, &scenario("./worker", arguments, settings));
        assert_eq!(said, format!("{wall_ms} ms, {cpu_ms} ms of CPU\n"), "{arguments}, {settings}");
    }
    // One thread may be left over at the end.
    let said = output(&bench, &scenario("./worker", "threads 6", "cpus: 2,"));
    assert!((30..=33).any(|time| said == format!("{time} ms, 60 ms of CPU\n")), "{said}");
}

#[test]
fn cpu_timers_and_limits_follow_the_count() {
    let bench = Bench::with_program("worker");
    let said = output(&bench, &scenario("./worker", "profiled", ""));
    assert!((50..=54).any(|time| said == format!("{time} ms, {time} ms of CPU\n")), "{said}");
    let said = output(&bench, &scenario("./worker", "limited", "cpu_speed: 100 MHz,"));
    assert!((995..=1004).any(|time| said == format!("{time} ms, {time} ms of CPU\n")), "{said}");
}

/// One thread works for a second out of two, as a server that sheds load must be able to see.
#[test]
fn proc_shows_how_busy_the_processors_have_been() {
    let (bench, look) = (Bench::default(), "head -1 /proc/stat");
    let work = "timeout 1 sh -c 'while :; do i=$((i + 1)); done'";
    bench.write("script", format!("{look}; {work}; sleep 1; {look}"));
    let said = output(&bench, &scenario("sh", "/scenario/script", "cpus: 2, cpu_speed: 200 MHz,"));
    let ticks = Vec::from_iter(said.split_whitespace().filter_map(|word| word.parse::<u64>().ok()));
    let (before, after) = ticks.split_at(ticks.len() / 2);
    let [user, idle] = [0, 3].map(|column| after[column] - before[column]);
    assert!((95..=110).contains(&user) && (295..=310).contains(&idle), "{said}");
}

#[test]
fn a_process_cpu_timer_keeps_up_with_several_processors() {
    let scenario = scenario("./worker", "profiled-threads", "cpus: 4,");
    let said = output(&Bench::with_program("worker"), &scenario);
    assert!((20..=24).any(|time| said.starts_with(&format!("{time} ms, "))), "{said}");
}

#[test]
fn a_handler_sees_the_flags_that_the_loop_was_about_to_overwrite() {
    assert_eq!(output(&Bench::with_program("worker"), &scenario("./worker", "flags", "")), "");
}

/// Programs run from the code caches that others have left, unless `--disturb` has flushed those.
#[test]
fn programs_that_follow_each_other_run_their_own_code() {
    let bench = Bench::with_program("worker");
    let round = "/scenario/worker threads 1 | tr m M | sort; /bin/echo $i | sed s/^/round/";
    std::fs::write(bench.path("script"), format!("for i in 1 2 3; do {round}; done")).unwrap();
    for shell in ["dash", "bash"] {
        let said = output(&bench, &scenario(shell, "/scenario/script", ""));
        let rounds = Vec::from_iter(said.lines().skip(1).step_by(2));
        assert_eq!(rounds, ["round1", "round2", "round3"]);
        assert_eq!(said.matches(", 10 Ms of CPU").count(), 3, "{said}");
    }
}

#[test]
fn a_throttle_slows_a_host_while_it_lasts() {
    let bench = Bench::with_program("worker");
    // Of the 10 ms of work, 2 are done in those 20.
    let fault = "faults: [{ do: throttle, at: 2ms, for: 20ms, cpu_speed: 200 MHz }]\n";
    assert_eq!(
        output(&bench, &(scenario("./worker", "threads 1", "") + fault)),
        "28 ms, 28 ms of CPU\n"
    );
    let native = alone("./worker", "threads 1") + fault;
    bench.run(&native, "native", "").expect(2).says("execution: counted");
}

#[test]
fn one_process_of_a_host_may_be_counted() {
    let scenario = "
general: { stop_time: 1s }
hosts:
  host:
    cpu_speed: 2 GHz
    processes:
      - { path: ./worker, args: threads 1 }
      - { path: ./worker, args: threads 1, start_time: 100ms, execution: counted }
      - { path: ./worker, args: threads 1, start_time: 200ms }
      - { path: ./worker, args: threads 1, start_time: 300ms, execution: counted }
      - { path: ./worker, args: threads 1, start_time: 305ms }
";
    let said = output(&Bench::with_program("worker"), scenario);
    let cpu_times = said.lines().map(|line| line.split(' ').nth(2).unwrap());
    assert_eq!(Vec::from_iter(cpu_times), ["0", "10", "0", "10", "0"]);
}

#[test]
fn what_cannot_be_translated_stops_the_run_by_name() {
    let bench = Bench::with_program("worker");
    for (way, name) in [
        ("far", "far branch"),
        ("trap-flag", "trap flag"),
        ("shld", "16-bit shld"),
        ("shrd", "16-bit shld or shrd"),
    ] {
        let ended = bench.run(&scenario("./worker", way, ""), way, "");
        ended.expect(3).says(&format!("UnsupportedWhenCounted: {name}"));
    }
}

/// .NET goes on from a hardware exception with `iretq`.
#[test]
fn a_far_return_may_stay_in_its_segments() {
    assert_eq!(
        output(&Bench::with_program("worker"), &scenario("./worker", "far-returns", "")),
        "carry 1\n"
    );
}

/// Whether the program, in this many rounds of one run, meets its race.
fn races(bench: &Bench, way: &str, settings: &str) -> bool {
    std::fs::remove_dir_all(bench.path("run")).ok();
    let ended = bench.run(&scenario("./data_race", way, settings), "run", "");
    let has_raced = bench.output("run", "host", "stdout") == "a race!\n";
    ended.expect(has_raced.into());
    bench.tidelock("replay run --disturb").expect(0);
    has_raced
}

#[test]
fn threads_race_between_any_two_instructions_and_inside_an_unlocked_update() {
    let bench = Bench::with_program("data_race");
    assert!(races(&bench, "check 5000", ""));
    assert!(races(&bench, "increment 5000", "cpus: 2,"));
    assert!(!races(&bench, "check 5000", "cpus: 2, execution: native,"));
}

#[test]
fn processes_race_inside_their_first_update_of_a_mapped_page() {
    let bench = Bench::with_program("data_race");
    assert!(races(&bench, "mapped 2000", "cpus: 2,"));
    assert!(races(&bench, "mapped 2000 synced", "cpus: 2,"));
    assert!(!races(&bench, "mapped 2000", ""));
}

#[test]
fn what_is_atomic_stays_atomic() {
    let bench = Bench::with_program("data_race");
    assert!(!races(&bench, "increment 5000", ""));
    assert!(!races(&bench, "increment 5000 pinned", "cpus: 2,"));
    assert!(!races(&bench, "restartable 5000", ""));
    assert!(!races(&bench, "locked 5000", "cpus: 2,"));
}

#[test]
fn goroutines_race_too() {
    let (bench, source) = (Bench::default(), root().join("tests/programs/data_race.go"));
    execute(Command::new("go").args(["build", "-o"]).arg(bench.path("data_race")).arg(source))
        .expect(0);
    assert!(races(&bench, "check 200", "cpus: 2,"));
    assert!(races(&bench, "increment 200", "cpus: 2,"));
}
