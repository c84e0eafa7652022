//! Loops with no call in them end, and the same way however the real clock falls.

use std::process::Command;

use tidelock_tests::{Bench, alone, execute};

/// What the spinner printed. Each replay is interrupted at other points of its loop.
fn spin(way: &str) -> String {
    let bench = Bench::with_program("spinner");
    bench.run(&alone("./spinner", way), "run", "").expect(0);
    for options in ["", "", "--no-fast-path", "--strict-lockstep", "--pack"] {
        bench.tidelock(&format!("replay run {options}")).expect(0);
    }
    bench.output("run", "host", "stdout")
}

/// The event comes at 50 ms, and may be seen an eighth of the wait late.
fn assert_ends_in_time(way: &str) {
    let output = spin(way);
    assert!((50..=57).any(|time| output == format!("done at {time} ms\n")), "{output}");
}

#[test]
fn a_flag_is_raised_by_a_thread() {
    assert_eq!(spin("thread"), "done at 50 ms\n");
}

#[test]
fn a_flag_is_raised_by_a_process() {
    assert_eq!(spin("process"), "done at 50 ms\n");
}

#[test]
fn a_flag_is_raised_by_a_handler_that_looks_at_the_registers() {
    assert_eq!(spin("signal"), "done at 50 ms\n");
}

#[test]
fn a_long_cycle_backs_off_with_pause() {
    assert_eq!(spin("backoff"), "done at 50 ms\n");
}

#[test]
fn a_cycle_may_show_only_in_memory_or_in_floating_point_registers() {
    assert_eq!(spin("blinker"), "done at 50 ms\n");
    assert_eq!(spin("x87"), "done at 50 ms\n");
}

#[test]
fn spinning_counts_as_cpu_time() {
    assert_ends_in_time("profiler");
}

#[test]
fn a_flag_is_raised_on_a_busy_host() {
    assert_ends_in_time("dawdler");
}

/// The tries are timers, which the other thread's reads of the clock must not run past.
#[test]
fn a_flag_is_raised_by_a_thread_that_watches_the_clock() {
    assert_ends_in_time("clock");
}

#[test]
fn a_spinlock_changes_hands() {
    assert_ends_in_time("spinlock");
}

#[test]
fn two_spinners_share_a_lock() {
    assert_ends_in_time("trylock");
}

/// Sixty rounds of 100 µs. Were they taken for one long wait, they would last a second.
#[test]
fn spinners_that_get_somewhere_are_not_held_back() {
    let output = spin("relay");
    assert!((0..=12).any(|time| output == format!("done at {time} ms\n")), "{output}");
}

#[test]
fn a_loop_with_a_fence_gives_way_whether_or_not_it_counts() {
    assert_eq!(spin("fenced"), "done at 50 ms\n");
    assert_eq!(spin("fenced-circle"), "done at 50 ms\n");
}

#[test]
fn computation_is_not_disturbed() {
    assert_eq!(spin("computation"), "400000000 turns, flag 0, done at 50 ms\n");
    assert_eq!(spin("segment"), "flag 0, done at 50 ms\n");
}

#[test]
fn a_loop_that_never_ends_lets_the_run_finish() {
    let scenario = "
general: { stop_time: 1000h }
hosts: { host: { processes: [{ path: ./spinner, args: nothing, expected_final_state: running }] } }
";
    Bench::with_program("spinner").run(scenario, "run", "").expect(0).says("spinning");
}

#[test]
fn a_loop_that_counts_its_turns_is_given_up_on() {
    let scenario = "
general: { stop_time: 1s, cpu_budget: 400ms }
hosts: { host: { processes: [{ path: ./spinner, args: counting }] } }
";
    let ended = Bench::with_program("spinner").run(scenario, "run", "").expect(4);
    ended
        .says("warning: host host: thread 1000")
        .says("preemption_points: [\"/scenario/spinner+0x");
}

#[test]
fn a_loop_in_generated_code_is_followed_to_where_it_enters_a_file() {
    let bench = Bench::with_program("generator");
    let symbols = execute(Command::new("nm").arg(bench.path("generator"))).expect(0).stdout;
    let entrance = symbols.lines().find_map(|line| line.strip_suffix(" T entrance")).unwrap();
    let hasty = alone("./generator", "").replace("stop_time", "cpu_budget: 400ms, stop_time");
    let place = format!("[\"/scenario/generator+0x{}\"]", entrance.trim_start_matches('0'));
    bench.run(&hasty, "run", "").expect(4).says(&place);
}

fn with_preemption_point(place: &str) -> String {
    alone("./spinner", "counted")
        .replace("{ processes", &format!("{{ preemption_points: [{place:?}], processes"))
}

/// The loop is in `file`.
fn ends_at_the_suggested_point(bench: &Bench, file: &str) {
    let hasty = alone("./spinner", "counted").replace("stop_time", "cpu_budget: 400ms, stop_time");
    let advice = bench.run(&hasty, "stuck", "").expect(4).stderr;
    let place = advice
        .split('"')
        .find(|part| part.starts_with(&format!("/scenario/{file}+0x")))
        .expect("a place");
    bench.run(&with_preemption_point(place), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "done at 50 ms\n");
    for options in ["", "--no-fast-path", "--strict-lockstep", "--pack"] {
        bench.tidelock(&format!("replay run {options}")).expect(0);
    }
}

#[test]
fn a_loop_that_counts_ends_at_the_preemption_point_that_was_suggested() {
    ends_at_the_suggested_point(&Bench::with_program("spinner"), "spinner");
}

/// A file with a preemption point has no trampolines, which are what counts fences.
#[test]
fn a_fenced_loop_beside_a_preemption_point_is_named_and_ends_at_a_point_of_its_own() {
    let bench = Bench::with_program("spinner");
    let symbols = execute(Command::new("nm").arg(bench.path("spinner"))).expect(0).stdout;
    let unused = symbols.lines().find_map(|line| line.strip_suffix(" t dawdle")).unwrap();
    let first = format!("spinner+0x{}", unused.trim_start_matches('0'));
    let scenario = with_preemption_point(&first).replace("counted", "fenced");
    let hasty = scenario.replace("stop_time", "cpu_budget: 400ms, stop_time");
    let advice = bench.run(&hasty, "stuck", "").expect(4).stderr;
    let second = advice.split('"').find(|part| part.starts_with("/scenario/spinner+0x")).unwrap();
    bench.run(&scenario.replace(&first, &format!("{first}\", \"{second}")), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "done at 50 ms\n");
    bench.tidelock("replay run --disturb").expect(0);
}

#[test]
fn a_preemption_point_may_be_in_a_library() {
    let bench = Bench::default();
    bench.compile("programs/spinner.c", &["-shared", "-fPIC"]);
    std::fs::rename(bench.path("spinner"), bench.path("libspinner.so")).unwrap();
    let arguments = "-o spinner -L. -lspinner -Wl,-rpath,/scenario".split(' ');
    execute(Command::new("cc").args(arguments).current_dir(bench.path(""))).expect(0);
    ends_at_the_suggested_point(&bench, "libspinner.so");
}

#[test]
fn a_preemption_point_must_be_a_place_in_code() {
    let bench = Bench::with_program("spinner");
    bench
        .run(&with_preemption_point("spinner"), "unread", "")
        .expect(2)
        .says("not a place in code");
    bench
        .run(&with_preemption_point("spinner+0x0"), "run", "")
        .expect(3)
        .says("BadPreemptionPoint");
}
