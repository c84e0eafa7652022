//! Loops with no call in them end, and the same way however the real clock falls.

use tidelock_tests::{Bench, alone, counted, native};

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
    assert_eq!(spin("generated-backoff"), "done at 50 ms\n");
}

#[test]
fn a_cycle_may_show_only_in_memory_or_in_floating_point_registers() {
    assert_eq!(spin("blinker"), "done at 50 ms\n");
    assert_eq!(spin("x87"), "done at 50 ms\n");
}

#[test]
fn a_cycle_may_run_through_many_pages_of_writable_code() {
    assert_eq!(spin("generated-pages"), "done at 50 ms\n");
}

#[test]
fn a_cycle_may_have_a_repeated_store_that_spares_its_own_bytes() {
    assert_eq!(spin("generated-fill"), "done at 50 ms\n");
    assert_eq!(spin("shared-fill"), "done at 50 ms\n");
}

/// Only on AMD's processors could this fail.
#[test]
fn the_watchdog_steps_no_instruction_that_its_translation_differs_from() {
    assert_eq!(spin("generated-prefix"), "done at 50 ms\n");
}

/// Charged one tick for each slice, this loop would take a quarter of an hour to use up its budget.
#[test]
fn slow_generated_code_is_charged_all_its_time() {
    let scenario =
        alone("./spinner", "generated-count").replace("10 min", "10 min, cpu_budget: 4s");
    Bench::with_program("spinner")
        .run(&native(&scenario), "run", "")
        .expect(4)
        .says("has made no call");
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

/// Saving up for a second long inspection would take more than 4 s of CPU time.
#[test]
fn a_short_loop_is_caught_soon_after_a_long_one_has_been_inspected_in_vain() {
    let scenario = "
general: { stop_time: 1s, cpu_budget: 3500ms }
hosts: { host: { processes: [{ path: ./spinner, args: afterwards }] } }
";
    Bench::with_program("spinner").run(scenario, "run", "").expect(0);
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
fn a_native_loop_that_counts_its_turns_is_given_up_on_with_the_line_that_ends_it() {
    let bench = Bench::with_program("spinner");
    let scenario = "
general: { stop_time: 1s, cpu_budget: 400ms }
host_option_defaults: { execution: native }
hosts:
  host:
    processes: [{ path: ./spinner, args: counted }]
";
    let said = bench.run(scenario, "stuck", "").expect(4).says("/scenario/spinner+0x").stderr;
    let warning = said.lines().find(|line| line.starts_with("warning: host host: thread 1000"));
    let line = warning.and_then(|warning| warning.split('`').nth(1)).expect("a line to add");
    assert_eq!(said.matches(line).count(), 2, "the error gives it too:\n{said}");
    bench.run(&format!("{scenario}    {line}\n"), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "done at 50 ms\n");
}

#[test]
fn a_loop_that_computes_long_between_reads_of_the_clock_is_told_of_that_line_too() {
    let scenario = "
general: { stop_time: 1s, cpu_budget: 200ms }
hosts: { host: { processes: [{ path: ./spinner, args: benchmark }] } }
";
    let ended = Bench::with_program("spinner").run(&native(scenario), "run", "");
    ended.expect(0).says("between reads of the clock").says("`execution: counted`");
}

/// A hundred rounds of 100 µs. Were they taken for one long wait, they would last a third of a second.
#[test]
fn nor_are_those_whose_progress_shows_only_in_memory() {
    let (bench, scenario) = (Bench::with_program("spinner"), alone("./spinner", "long-relay"));
    for (run, scenario) in [("native", scenario.clone()), ("counted", counted(&scenario))] {
        bench.run(&scenario, run, "").expect(0);
        bench.tidelock(&format!("replay {run} --disturb --no-fast-path")).expect(0);
        let output = bench.output(run, "host", "stdout");
        assert!((0..=25).any(|time| output == format!("done at {time} ms\n")), "{run}: {output}");
    }
}

#[test]
fn a_loop_with_a_fence_that_changes_nothing_is_parked() {
    assert_eq!(spin("fenced-for-long"), "done at 90000 ms\n");
}

#[test]
fn a_loop_is_caught_however_much_has_been_spent_on_an_earlier_one() {
    let scenario = alone("./spinner", "after-backoff").replace("10 min", "10 min, cpu_budget: 60s");
    Bench::with_program("spinner").run(&scenario, "run", "").expect(0);
}

#[test]
fn a_loop_that_holds_the_clock_back_is_given_up_on_whatever_calls_it_makes() {
    let scenario = alone("./spinner", "collected").replace("10 min", "10 min, cpu_budget: 1s");
    let ended = Bench::with_program("spinner").run(&native(&scenario), "run", "").expect(4);
    ended.says("warning: host host").says("clock hardly moved").says("`execution: counted`");
}

#[test]
fn so_is_one_whose_time_goes_into_its_calls() {
    let scenario = alone("./spinner", "costly").replace("10 min", "10 min, cpu_budget: 1s");
    Bench::with_program("spinner").run(&scenario, "run", "").expect(4).says("clock hardly moved");
}

#[test]
fn a_loop_with_an_emulated_instruction_that_changes_nothing_is_parked() {
    assert_eq!(spin("emulated"), "done at 50 ms\n");
}

/// Its own work would take a thousand million rounds to get there.
#[test]
fn so_is_one_that_is_counted() {
    let (bench, scenario) =
        (Bench::with_program("spinner"), alone("./spinner", "emulated-for-long"));
    bench.run(&counted(&scenario), "run", "").expect(0);
    bench.tidelock("replay run --disturb").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "done at 90000 ms\n");
}

/// What `switched.c` prints, native and counted.
fn switched(way: &str, cpus: u32) -> [String; 2] {
    let bench = Bench::with_program("switched");
    let scenario =
        alone("./switched", way).replace("{ processes", &format!("{{ cpus: {cpus}, processes"));
    [("native", scenario.clone()), ("counted", counted(&scenario))].map(|(run, scenario)| {
        bench.run(&scenario, run, "").expect(0);
        bench.output(run, "host", "stdout")
    })
}

#[test]
fn no_thread_goes_on_inside_a_restartable_sequence_after_another_has_run() {
    for way in ["parked", "time-stamp", "fence"] {
        assert_eq!(switched(way, 2), ["0 lost\n"; 2], "{way}");
    }
}

#[test]
fn no_thread_stays_inside_an_instruction_when_linux_would_interrupt_it() {
    let bench = Bench::with_program("switched");
    for way in ["stop", "protect"] {
        let scenario =
            counted(&alone("./switched", way)).replace("{ processes", "{ cpus: 2, processes");
        bench.run(&scenario, way, "").expect(0);
        assert_eq!(bench.output(way, "host", "stdout"), "0 lost\n", "{way}");
    }
}

#[test]
fn a_signal_finds_a_loop_with_a_fence_in_its_own_code() {
    assert_eq!(switched("unwind", 1), ["whole\n"; 2]);
}

/// By default the timer would have the host counted.
#[test]
fn spinning_counts_as_cpu_time_natively_too() {
    let bench = Bench::with_program("spinner");
    bench.run(&native(&alone("./spinner", "profiler")), "run", "").expect(0);
    let output = bench.output("run", "host", "stdout");
    assert!((50..=57).any(|time| output == format!("done at {time} ms\n")), "{output}");
}
