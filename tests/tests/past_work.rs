//! Only a host's past work decides that it is counted: not its future, and not real time. The jobs are the
//! steps of `scripted_job.c`.

use fastrand::Rng;
use tidelock_tests::{Bench, alone, counted, edited};

const COUNTED: &str = "is counted from";
/// So many turns of the step `k` are as much work as the limit.
const LIMIT_TURNS: u64 = 24_000_000_000 / 128;

fn job(steps: &str) -> String {
    format!("{{ path: ./scripted_job, args: {steps} }}")
}

fn daemon(steps: &str) -> String {
    job(&format!("{steps} w, expected_final_state: running"))
}

/// After 50 ms, `client` sends a datagram to the host with the `processes`, and ends.
fn scenario(processes: &str) -> String {
    format!(
        "general: {{ stop_time: 10s, cpu_budget: 20s }}
hosts: {{ peer: {{ processes: [{processes}] }}, client: {{ processes: [{}] }} }}\n",
        job("s50000 m")
    )
}

/// Returns random steps with so many `turns` of work among them.
fn draw_job(random: &mut Rng, turns: u64) -> String {
    let parts = random.u64(1..60);
    let part = |_| {
        let between = random.choice(["c", "f", "o", "s", "y", "z"]).unwrap();
        format!("k{} {between}{} ", turns / parts, random.u32(1..10))
    };
    // The first print and the first read of zeros move new data, and so does a read after many different lines.
    let steps = String::from_iter((0..parts).map(part));
    format!("o z1 {} o", steps.replace(if random.bool() { 'o' } else { 'z' }, "p"))
}

#[test]
fn a_random_job_is_counted_by_its_work_whatever_comes_later() {
    let bench = Bench::with_program("scripted_job");
    for seed in 0..6 {
        let (mut random, is_over) = (Rng::with_seed(seed), seed % 3 > 0);
        let turns = LIMIT_TURNS * if is_over { 102 } else { 98 } / 100;
        let job = job(&draw_job(&mut random, turns));
        let with_late_process = format!("{job}, {{ path: 'true', start_time: 5s }}");
        let pasts = [("alone", &job), ("beside", &with_late_process)].map(|(name, processes)| {
            let run = format!("{name}{seed}");
            let said = bench.run(&scenario(processes), &run, "").expect(0).stderr;
            assert_eq!(said.contains(COUNTED), is_over, "{processes}\n{said}");
            bench.tidelock(&format!("trace syscalls {run} --to 4s")).expect(0).stdout
        });
        assert!(!pasts[0].is_empty() && pasts[0] == pasts[1], "{job}");
        bench.tidelock(&format!("replay alone{seed} --disturb")).expect(0).says("identical");
    }
}

/// The job comes later in the same period, so the run begins again with the spinner metered from its start.
#[test]
fn a_metered_spinner_does_what_a_native_one_does() {
    let bench = Bench::with_program("spinner");
    let and_job = "}, { path: ./spinner, args: over-limit, start_time: 200ms }]";
    for way in ["x87", "blinker", "signal", "trylock", "emulated", "generated-fill"] {
        let plain = alone("./spinner", way);
        let metered = edited(&plain, &[("}]", and_job)]);
        let pasts = [(plain, false), (metered, true)].map(|(scenario, is_metered)| {
            let run = format!("{way}-{is_metered}");
            let said = bench.run(&scenario, &run, "").expect(0).stderr;
            assert!(!is_metered || said.contains("had to be measured"), "{way}: {said}");
            let calls = bench.tidelock(&format!("trace syscalls {run} --to 199ms")).expect(0);
            (calls.stdout, bench.output(&run, "host", "stderr"))
        });
        assert!(pasts[0].0.contains("exit_group") && pasts[0] == pasts[1], "{way}");
    }
}

/// That instruction runs outside the cache, and comes too often for a slice to be used up.
#[test]
fn a_loop_with_a_far_branch_is_counted() {
    let bench = Bench::with_program("spinner");
    bench.run(&alone("./spinner", "far"), "run", "").expect(0).says(COUNTED);
    for options in ["--disturb", "--host host"] {
        bench.tidelock(&format!("replay run {options}")).expect(0).says("identical");
    }
}

/// It takes over a real minute to reach the limit, which is more than a host may spend on such a budget in any other way.
#[test]
fn a_slow_loop_is_counted_however_small_the_budget_is() {
    let slow = job(&format!("K{}", LIMIT_TURNS * 101 / 100));
    let run = edited(&scenario(&slow), &[("cpu_budget: 20s", "cpu_budget: 10s")]);
    Bench::with_program("scripted_job").run(&run, "run", "").expect(0).says(COUNTED);
}

/// Else any amount of work could hide between ticks that all land in calls.
#[test]
fn a_process_is_metered_though_all_its_ticks_land_in_its_calls() {
    let bench = Bench::with_program("scripted_job");
    let said = bench.run(&scenario(&job("z9000")), "run", "--profile").expect(0).stderr;
    let blocks = bench.json("run/stats.json")["translated_blocks"].as_u64();
    assert!(blocks.unwrap() > 0 && !said.contains(COUNTED), "{said}");
}

#[test]
fn a_loop_that_is_alone_is_counted_whatever_it_waits_for() {
    let bench = Bench::with_program("scripted_job");
    let cued =
        "faults: [{ do: kill, hosts: peer, signal: SIGUSR1, on_output: waiting, delay: 10ms }]";
    for (name, steps, faults) in [
        ("printing-until-a-deadline", "d50000", ""),
        ("polling-seldom", "e20000000", ""),
        ("sigio", "g", ""),
        ("cued-signal", "g", cued),
    ] {
        bench.run(&(scenario(&job(steps)) + faults), name, "").expect(0).says(COUNTED);
    }
}

#[test]
fn so_is_one_that_prints_by_another_descriptor() {
    let bench = Bench::default();
    bench.write(
        "loop.py",
        "import os, time
log, end = os.open('/dev/stdout', os.O_WRONLY), time.monotonic() + 0.02
while (now := time.monotonic()) < end:
    os.write(log, b'%r %d\\n' % (now, sum(range(50000))))
",
    );
    bench.run(&alone("python3", "/scenario/loop.py"), "run", "").expect(0).says(COUNTED);
}

#[test]
fn the_turns_of_a_parked_thread_leave_no_trace_in_the_onset() {
    let bench = Bench::with_program("scripted_job");
    let server = daemon(&format!("y100000 h1 k{}", LIMIT_TURNS * 11 / 10));
    let run =
        edited(&scenario(&server), &[("10s", "10s, stop_after: client"), ("s50000 ", "s999999 ")]);
    bench.run(&run, "run", "").says(COUNTED);
    for options in ["", "--disturb", "--host peer"] {
        bench.tidelock(&format!("replay run {options}")).says("identical");
    }
}

#[test]
fn threads_that_hand_over_by_spinning_are_counted_and_get_no_later() {
    let bench = Bench::with_program("scripted_job");
    let run = edited(&scenario(&job("h10000")), &[("10s", "2100ms")]);
    bench.run(&run, "run", "").expect(0).says(COUNTED);
    for options in ["--disturb", "--host peer"] {
        bench.tidelock(&format!("replay run {options}")).expect(0).says("identical");
    }
}

#[test]
fn a_thread_that_has_been_parked_for_long_still_sees_its_flag_in_time() {
    let steps = format!("h0 {} u1 a", "s10000 ".repeat(300));
    let run = edited(&scenario(&daemon(&steps)), &[("10s", "3003ms")]);
    Bench::with_program("scripted_job").run(&run, "run", "").expect(1).says("SIGABRT");
}

/// If each retry of one were a reason to retry the other, this would take a thousand hours.
#[test]
fn threads_that_only_wait_for_each_other_come_to_rest() {
    let bench = Bench::with_program("scripted_job");
    let run = edited(&scenario(&daemon("h0 h0 h0")), &[("10s", "1000h")]);
    bench.run(&run, "auto", "").expect(0).says("was spinning");
    bench.run(&counted(&run), "counted", "").expect(0).says("was spinning");
}

#[test]
fn an_early_end_waits_for_a_computation() {
    let bench = Bench::with_program("scripted_job");
    let crash = "faults: [{ do: crash, hosts: peer, at: 150ms, for: 1s }]";
    for (name, then, faults, status) in
        [("ends", "", "", 0), ("fails", "a", "", 1), ("crashes", "a", crash, 0)]
    {
        let server = daemon(&format!("k{} {then}", LIMIT_TURNS * 11 / 10));
        let run = edited(&scenario(&server), &[("10s", "1h, stop_after: client")]) + faults;
        bench.run(&run, name, "").expect(status).says(COUNTED);
        let lasted_s = bench.json(&format!("{name}/stats.json"))["simulated_s"].as_f64().unwrap();
        assert!((0.15..1.0).contains(&lasted_s), "{name}: {lasted_s}");
        bench.tidelock(&format!("replay {name} --disturb")).says("identical");
    }
}

#[test]
fn an_early_end_does_not_pass_in_a_computation_that_the_last_message_began() {
    let server = daemon(&format!("r k{} a", LIMIT_TURNS * 3));
    let run = edited(&scenario(&server), &[("10s", "10s, stop_after: client")]);
    Bench::with_program("scripted_job")
        .run(&run, "run", "")
        .expect(3)
        .says("UnfinishedComputation");
}

#[test]
fn a_long_cycle_is_still_parked_once_parkings_have_its_host_counted() {
    let run = edited(&scenario(&daemon("h70 i1021")), &[("10s", "1s")]);
    Bench::with_program("scripted_job").run(&run, "run", "").expect(0).says(COUNTED);
}

/// At one retry in 100 µs, the half hour would take ten real hours.
#[test]
fn threads_that_wait_with_delay_loops_come_to_rest_and_see_their_flag_in_time() {
    let bench = Bench::with_program("scripted_job");
    let run = edited(&scenario(&daemon("b100 b100 s1800000000 u1")), &[("10s", "1800010ms")]);
    bench.run(&run, "run", "").expect(1).says("SIGABRT");
    bench.tidelock("replay run --disturb").says("identical");
}

#[test]
fn a_parked_thread_gets_to_see_a_lock_that_a_cycle_drops() {
    let run = counted(&scenario(&job(&format!("l1 {}", "s5000 j ".repeat(20)))));
    Bench::with_program("scripted_job").run(&run, "run", "").expect(0);
}

#[test]
fn a_thread_that_is_parked_after_a_long_task_is_not_computing() {
    let steps = format!("h70 v k{} j", LIMIT_TURNS * 2 / 3);
    let bench = Bench::with_program("scripted_job");
    bench.run(&scenario(&daemon(&steps)), "run", "").expect(0).says(COUNTED);
}

#[test]
fn a_job_that_hands_over_by_spinning_fails_in_time() {
    let run = edited(&scenario(&daemon("h0 n10000 a")), &[("10s", "200ms")]);
    Bench::with_program("scripted_job").run(&run, "run", "").expect(1).says("SIGABRT");
}

#[test]
fn a_counted_job_does_not_fault_at_each_store_beside_its_code() {
    let bench = Bench::with_program("nested_sort");
    let run = counted(&alone("./nested_sort", "30000"));
    bench.run(&run, "run", "--profile").expect(0);
    let faults = bench.json("run/stats.json")["faults"].as_u64().unwrap();
    assert!(faults < 10_000, "{faults} faults for {}", bench.output("run", "host", "stdout"));
    bench.tidelock("replay run --disturb").expect(0).says("identical");
}

#[test]
fn a_job_whose_handovers_show_only_in_memory_fails_in_time() {
    let bench = Bench::with_program("scripted_job");
    let run = edited(&scenario(&daemon("h0 N10000 a")), &[("10s", "200ms")]);
    bench.run(&run, "run", "").expect(1).says("SIGABRT");
    bench.tidelock("replay run --disturb").says("identical");
}

/// At one retry in 100 µs, the half hour would take real hours.
#[test]
fn idle_threads_on_one_spinlock_come_to_rest_and_see_their_job_in_time() {
    let bench = Bench::with_program("scripted_job");
    let run = edited(&scenario(&daemon("L L L s1800000000 u1")), &[("10s", "1800020ms")]);
    bench.run(&run, "run", "").expect(1).says("SIGABRT");
    for options in ["--disturb", "--host peer"] {
        bench.tidelock(&format!("replay run {options}")).says("identical");
    }
}

#[test]
fn a_relay_that_works_between_its_polls_has_a_result() {
    let bench = Bench::with_program("scripted_job");
    let idle = edited(&scenario(&daemon("e200000 a")), &[("s50000 m", "s600000")]);
    for (name, changes, status) in [
        ("idle", ("10s", "700ms"), 0),
        ("early-end", ("10s", "1h, stop_after: client"), 0),
        ("told", ("s600000", "s600000 m"), 1),
    ] {
        bench.run(&edited(&idle, &[changes]), name, "").expect(status).says(COUNTED);
    }
}

#[test]
fn a_job_that_polls_between_its_parts_is_waited_for() {
    let bench = Bench::with_program("scripted_job");
    for (name, steps, end, status, words) in [
        ("signals", "G1400 a", "1h, stop_after: client", 1, "SIGABRT"),
        ("input", "P1400 a", "1h, stop_after: client", 1, "SIGABRT"),
        ("cut", "G1400 a", "150ms", 3, "UnfinishedComputation"),
        ("input-cut", "P1400 a", "150ms", 3, "UnfinishedComputation"),
    ] {
        let run = edited(&scenario(&daemon(steps)), &[("10s", end), ("s50000 m", "s50000")]);
        bench.run(&run, name, "").expect(status).says(words);
    }
}

#[test]
fn a_job_that_polls_for_input_does_not_pass_by_outlasting_the_budget() {
    let bench = Bench::with_program("scripted_job");
    for (name, steps, status, words) in
        [("within", "P965 a", 1, "SIGABRT"), ("beyond", "P1080 a", 3, "EndlessComputation")]
    {
        let changes = [
            ("10s", "1h, stop_after: client"),
            ("s50000 m", "s50000"),
            ("peer: {", "peer: { cpu_speed: 50 MHz,"),
        ];
        let run = edited(&scenario(&daemon(steps)), &changes);
        bench.run(&run, name, "").expect(status).says(words);
    }
}

/// Nothing tells it from a job that fails after some more rounds.
#[test]
fn a_relay_that_counts_its_rounds_passes_only_if_its_host_is_said_to_be_counted() {
    let bench = Bench::with_program("scripted_job");
    let run = edited(&scenario(&daemon("P-1")), &[("10s", "300ms"), ("s50000 m", "s50000")]);
    bench.run(&run, "auto", "").expect(3).says("UnfinishedComputation").says("execution: counted");
    bench.run(&counted(&run), "counted", "").expect(0);
}

/// Until its last part it does what that relay does. Its work takes 4.5 s at the default `cpu_speed`.
#[test]
fn a_job_that_polls_for_input_passes_no_run_that_is_too_short_for_its_work() {
    let bench = Bench::with_program("scripted_job");
    let pasts = [("150ms", 3), ("4500ms", 1)].map(|(end, status)| {
        let run = edited(&scenario(&daemon("P1400 a")), &[("10s", end), ("s50000 m", "s50000")]);
        let said = bench.run(&run, end, "").expect(status).says(COUNTED).stderr;
        assert_eq!(said.contains("SIGABRT"), status == 1, "{said}");
        bench.tidelock(&format!("trace syscalls {end} --to 149ms")).expect(0).stdout
    });
    assert!(pasts[0].contains("poll") && pasts[0] == pasts[1]);
}

#[test]
fn a_job_whose_handovers_show_only_in_vectors_or_in_a_vast_mapping_fails_in_time() {
    let bench = Bench::with_program("scripted_job");
    for (name, steps) in
        [("vectors", "V10000"), ("private", "M99999 N10000"), ("shared", "S64 N10000")]
    {
        let run = edited(&scenario(&daemon(&format!("h0 {steps} a"))), &[("10s", "200ms")]);
        bench.run(&run, name, "").expect(1).says("SIGABRT");
        bench.tidelock(&format!("replay {name} --disturb")).says("identical");
    }
}

#[test]
fn idle_threads_come_to_rest_though_their_memory_is_too_large_to_hash() {
    let bench = Bench::with_program("scripted_job");
    for (name, mapping) in [("private", "M99999"), ("shared", "S64")] {
        let steps = format!("{mapping} L L L s1800000000 u1");
        let run = edited(&scenario(&daemon(&steps)), &[("10s", "1800020ms")]);
        bench.run(&run, name, "").expect(1).says("SIGABRT");
        bench.tidelock(&format!("replay {name} --disturb")).says("identical");
    }
}
