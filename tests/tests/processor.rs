//! What the real processor has beyond the model neither spoils a run nor goes unsaid.

use std::process::Command;

use tidelock_tests::{Bench, MAY_CRASH, alone, counted, execute};

fn caveats(bench: &Bench, run: &str) -> String {
    bench.json(&format!("{run}/manifest.json"))["caveats"].to_string()
}

fn holds_its_vector_registers(is_wide: bool) {
    let bench = Bench::with_program("wide");
    let scenario = alone("./wide", &u8::from(is_wide).to_string());
    let summary = bench.run(&scenario, "run", "").expect(0).stderr;
    assert_eq!(bench.output("run", "host", "stderr"), "");
    bench.tidelock("replay run --disturb").expect(0);
    assert_eq!(summary.contains("AVX-512"), is_wide, "{summary}");
    assert_eq!(caveats(&bench, "run").contains("AVX-512"), is_wide);
}

#[test]
fn each_thread_and_each_handler_has_its_own_vector_registers() {
    holds_its_vector_registers(false);
}

/// A processor without AVX-512 has no such registers to keep. There the guest must not pass.
#[test]
fn each_has_its_own_registers_of_avx_512_too() {
    if is_x86_feature_detected!("avx512f") {
        return holds_its_vector_registers(true);
    }
    let bench = Bench::with_program("wide");
    bench.run(&alone("./wide", "1"), "run", "").expect(4).says("AVX512");
}

/// No processor has both half floats and XOP. A signal for either would be a second digest.
#[test]
fn what_only_some_machines_can_do_works_or_gives_no_result() {
    let bench = Bench::with_program("unasked");
    let ways = [
        ("sha", "SHA"),
        ("evex", "AVX512F"),
        ("half-floats", "AVX512_FP16"),
        ("xop", "XOP"),
        ("vsyscall", "vsyscall=emulate"),
    ];
    for (way, name) in ways {
        let real = execute(Command::new(bench.path("unasked")).arg(way)).expect(0).stdout;
        let (plain, generated) =
            (alone("./unasked", way), alone("./unasked", &format!("{way} generated")));
        for (index, scenario) in [counted(&plain), plain, generated].iter().enumerate() {
            let run = format!("{way}{index}");
            let ended = bench.run(scenario, &run, "");
            if real == "refused\n" {
                ended.expect(4).says(name);
            } else {
                ended.expect(0);
                assert_eq!(bench.output(&run, "host", "stdout"), real);
            }
        }
    }
    bench.run(&alone("./unasked", "invalid"), "invalid", "").expect(0);
    assert_eq!(bench.output("invalid", "host", "stdout"), "refused\n");
}

#[test]
fn a_spin_in_generated_code_is_parked_in_the_same_place_on_every_machine() {
    let bench = Bench::with_program("spinner");
    bench.run(&alone("./spinner", "generated"), "run", "--no-cpuid-faulting").expect(0);
    assert_eq!(caveats(&bench, "run"), "null");
    bench.tidelock("replay run --disturb").expect(0);
}

#[test]
fn an_entropy_source_finds_jitter_in_the_clock_that_differs_between_hosts_and_seeds() {
    let bench = Bench::with_program("jitter");
    for clock in ["rdtsc", "clock_gettime"] {
        let scenario = alone("./jitter", clock).replace("{ processes", "{ count: 2, processes");
        let mut pools = std::collections::BTreeSet::new();
        for seed in 1..=2 {
            let run = format!("{clock}{seed}");
            bench.run(&scenario, &run, &format!("--seed {seed}")).expect(0);
            bench.tidelock(&format!("replay {run} --disturb")).expect(0);
            pools.extend(["host0", "host1"].map(|host| bench.output(&run, host, "stdout")));
        }
        assert_eq!(pools.len(), 4, "{pools:?}");
    }
}

/// What `revealer.c` prints. It must do the same in a replay, and when it is counted.
#[track_caller]
fn reveal(bench: &Bench, way: &str) -> String {
    let scenario = alone("./revealer", way) + MAY_CRASH;
    bench.run(&scenario, way, "").expect(0);
    bench.tidelock(&format!("replay {way} --no-fast-path --no-cpuid-faulting --disturb")).expect(0);
    let (output, run) = (bench.output(way, "host", "stdout"), format!("counted-{way}"));
    bench.run(&counted(&scenario), &run, "").expect(0);
    assert_eq!(bench.output(&run, "host", "stdout"), output, "{way}");
    output
}

#[test]
fn random_numbers_in_generated_code_come_from_the_seed() {
    let bench = Bench::with_program("revealer");
    assert_eq!(reveal(&bench, "generated").lines().count(), 6);
    assert_eq!(reveal(&bench, "shared").lines().count(), 1);
}

#[test]
fn so_do_those_that_the_first_entry_to_their_page_does_not_lead_to() {
    assert_eq!(reveal(&Bench::with_program("revealer"), "later-entries").lines().count(), 9);
}

#[test]
fn a_short_instruction_just_after_data_is_not_taken_for_an_operand() {
    assert_eq!(reveal(&Bench::with_program("revealer"), "after-data"), "0x1.279a74p-1\n");
}

#[test]
fn generated_code_cannot_tell_that_it_is_translated() {
    assert_eq!(
        reveal(&Bench::with_program("revealer"), "introspective"),
        "246\n246\n7\n246\nchild: SIGTRAP\n"
    );
}

#[test]
fn no_disguise_gets_an_instruction_of_generated_code_to_the_real_processor() {
    let bench = Bench::with_program("revealer");
    for way in ["disguised", "disguised-others", "worn-out", "after-ss"] {
        assert_ne!(reveal(&bench, way), "");
    }
    bench.tidelock("replay disguised --host host").expect(0).says("identical");
}

/// What `hider.c` prints. It must do the same in a replay, and when it is counted.
#[track_caller]
fn uncover(bench: &Bench, way: &str) -> String {
    let (scenario, run) = (alone("./hider", way), format!("counted-{way}"));
    bench.run(&scenario, way, "--no-cpuid-faulting").expect(0);
    bench.tidelock(&format!("replay {way} --no-fast-path --disturb --pack")).expect(0);
    bench.run(&counted(&scenario), &run, "").expect(0);
    assert_eq!(bench.output(way, "host", "stdout"), bench.output(&run, "host", "stdout"), "{way}");
    bench.output(way, "host", "stdout")
}

#[test]
fn a_file_cannot_hide_an_instruction_among_data_or_a_rare_one_inside_another() {
    let bench = Bench::with_program("hider");
    for way in ["tables", "operands", "moved", "moved-wide", "moved-pair", "constant", "protected"]
    {
        assert_ne!(uncover(&bench, way), "");
    }
}

#[test]
fn a_function_that_works_anywhere_can_be_copied_though_it_has_rare_bytes() {
    Bench::with_program("patched").run(&alone("./patched", "copy"), "run", "").expect(0);
}

#[test]
fn a_fault_in_an_instruction_that_was_moved_aside_has_its_own_address() {
    assert_eq!(uncover(&Bench::with_program("hider"), "moved-fault"), "0xa20f 1");
}

/// This could fail only on AMD's processors.
#[test]
fn a_branch_with_an_odd_prefix_in_a_file_is_the_same_for_every_vendor() {
    assert_eq!(uncover(&Bench::with_program("hider"), "branches"), "1 1 2 2 3 3 4 4 ");
}

#[test]
fn the_same_bytes_do_no_harm_as_an_operand() {
    assert_eq!(reveal(&Bench::with_program("revealer"), "operand"), "c3f0c70f\n");
}

#[test]
fn a_trap_flag_that_generated_code_sets_is_its_own() {
    let scenario = alone("./revealer", "generated-trap-flag");
    Bench::with_program("revealer").run(&scenario, "run", "").expect(3).says("single_step");
}

#[test]
fn a_hot_loop_is_not_stepped_for_ever_because_of_what_shares_its_page() {
    assert_eq!(reveal(&Bench::with_program("revealer"), "hot-neighbours").lines().count(), 3);
}

/// That would take a quarter of an hour.
#[test]
fn a_page_is_not_stepped_again_each_time_that_it_is_protected() {
    Bench::with_program("revealer").run(&alone("./revealer", "resealed"), "run", "").expect(0);
}

#[test]
fn generated_code_finds_no_real_state_in_the_x87_unit() {
    let output = reveal(&Bench::with_program("revealer"), "generated-environments");
    assert_eq!(output, "0\n0\n0\nffff\n");
}

#[test]
fn so_do_those_in_a_routine_that_has_data_after_it() {
    reveal(&Bench::with_program("revealer"), "beside-data");
}

#[test]
fn shared_code_is_translated_again_however_it_is_rewritten() {
    let bench = Bench::with_program("rewriter");
    let ways = "alias same-view own-store late-alias reopened moved read pwrite child grown \
        duplicate third-view punched truncated helper late-child two-private";
    for way in ways.split(' ') {
        let harmless = format!("{way}-harmless");
        bench.run(&alone("./rewriter", &format!("{way} harmless")), &harmless, "").expect(0);
        bench.tidelock(&format!("replay {harmless} --disturb --pack")).expect(0);
        let scenario = alone("./rewriter", &format!("{way} rdrand"));
        bench.run(&scenario, way, "").expect(0);
        bench.run(&counted(&scenario), &format!("counted-{way}"), "").expect(0);
        let output = |run: &str| bench.output(run, "host", "stdout");
        assert_eq!(output(way), output(&format!("counted-{way}")));
    }
}

#[test]
fn so_is_a_private_view_of_a_file_that_changes() {
    let bench = Bench::with_program("rewriter");
    bench.run(&alone("./rewriter", "private rdrand"), "run", "").expect(0);
    bench.tidelock("replay run").expect(0);
}

#[test]
fn approximate_reciprocals_are_the_same_for_every_vendor() {
    let output = reveal(&Bench::with_program("revealer"), "approximations");
    assert_eq!(output, "0 wrong; -inf 0 -0.25 0; -inf 0 -nan\n");
}

/// Real processors round some of these results the other way.
#[test]
fn so_are_the_transcendentals_of_the_x87_unit() {
    let bench = Bench::with_program("revealer");
    assert_eq!(reveal(&bench, "transcendentals"), "0 wrong\n");
    let real = execute(Command::new(bench.path("revealer")).arg("odd-transcendentals")).expect(0);
    assert_eq!(reveal(&bench, "odd-transcendentals"), real.stdout);
}

#[test]
fn the_c_librarys_computations_need_no_signal() {
    let bench = Bench::default();
    bench.write("main.c", include_str!("../programs/emulated_loop.c"));
    execute(Command::new("cc").args(["-O2", "main.c", "-lm"]).current_dir(bench.path("")))
        .expect(0);
    bench.run(&alone("./a.out", ""), "run", "").expect(0);
    let real = execute(&mut Command::new(bench.path("a.out"))).expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), real.stdout);
    let traps = bench.json("run/stats.json")["traps"].as_u64().expect("they are counted");
    assert!(traps < 1000, "{traps} traps");
    bench.tidelock("replay run --no-fast-path --disturb").expect(0);
}

/// A real processor may forget those pointers at any interrupt, and `fegetenv` would show when.
#[test]
fn the_x87_unit_stores_no_pointer_to_its_last_instruction() {
    let bench = Bench::with_program("revealer");
    let real = execute(Command::new(bench.path("revealer")).arg("environments")).expect(0);
    assert_eq!(reveal(&bench, "environments"), real.stdout);
    for run in ["environments", "counted-environments"] {
        assert_eq!(bench.output(run, "host", "stderr"), "0 0 0 ffff0000 ".repeat(4));
    }
}

#[test]
fn system_tables_and_instructions_beyond_the_model_have_one_answer() {
    let bench = Bench::with_program("revealer");
    let expected = "80050033 0 40 cff300 1\n".to_owned() + &"child: SIGILL\n".repeat(3);
    assert_eq!(reveal(&bench, "tables"), expected);
    assert_eq!(bench.output("tables", "host", "stderr"), "fa\n");
}

/// A real interrupt would turn such a selector into 0, at another moment in each run.
#[test]
fn a_load_that_would_change_a_segment_register_is_stopped_by_name() {
    let bench = Bench::with_program("revealer");
    assert_eq!(reveal(&bench, "selectors"), "child: SIGSEGV\n");
    for way in ["move-selector", "pop-selector", "generated-selector"] {
        let scenario = alone("./revealer", way);
        for (run, scenario) in
            [(way.into(), scenario.clone()), (format!("counted-{way}"), counted(&scenario))]
        {
            bench.run(&scenario, &run, "").expect(3).says("a load of a segment register");
        }
    }
}

#[test]
fn undefined_flags_are_clear_when_a_program_is_counted() {
    let bench = Bench::with_program("undefined");
    bench.run(&counted(&alone("./undefined", "")), "run", "").expect(0);
    bench.tidelock("replay run --disturb").expect(0);
    let expected = "0 0,801 801,0 0,0 0,5 5,5 5,0 8d5,880 880,44 44,44 44,1 1,44 44,0,";
    assert_eq!(bench.output("run", "host", "stdout"), expected.replace(',', "\n"));
}

#[test]
fn the_x87_units_condition_codes_are_the_models_when_a_program_is_counted() {
    let bench = Bench::with_program("condition_codes");
    bench.run(&counted(&alone("./condition_codes", "")), "run", "").expect(0);
    let expected = "all tried\n100\n4200\nSIGFPE at 2\nSIGFPE at 2\n";
    assert_eq!(bench.output("run", "host", "stdout"), expected);
}

#[test]
fn a_long_string_instruction_can_be_interrupted_when_it_is_counted() {
    let bench = Bench::with_program("strings");
    bench.run(&counted(&alone("./strings", "")), "run", "").expect(0);
    bench.tidelock("replay run --disturb").expect(0);
    let real = execute(&mut Command::new(bench.path("strings"))).expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), real.stdout);
}

#[test]
fn a_function_may_branch_into_the_first_bytes_of_another() {
    assert_eq!(reveal(&Bench::with_program("revealer"), "second-entry"), "1 1\n");
}

#[test]
fn a_program_may_overwrite_its_own_call() {
    assert_eq!(reveal(&Bench::with_program("revealer"), "overwritten"), "39\n");
}

#[test]
fn a_program_may_map_the_place_of_its_trampolines() {
    let bench = Bench::with_program("revealer");
    assert_eq!(["below", "below-if-free"].map(|way| reveal(&bench, way)), ["1\n"; 2]);
}

#[test]
fn a_stray_read_of_the_trampolines_is_the_same_without_the_fast_path() {
    let bench = Bench::with_program("revealer");
    reveal(&bench, "stray");
    assert!(!bench.output("stray", "host", "stderr").is_empty());
}

#[test]
fn generated_code_may_be_scattered_over_more_pages_than_linux_allows_mappings() {
    let (bench, scenario) = (Bench::with_program("revealer"), alone("./revealer", "scattered"));
    for (run, scenario) in [("native", scenario.clone()), ("counted", counted(&scenario))] {
        bench.run(&scenario, run, "").expect(0);
        assert_eq!(bench.output(run, "host", "stdout"), "50000\n");
    }
}

#[test]
fn a_fault_is_the_same_when_it_is_counted() {
    let bench = Bench::with_program("revealer");
    assert_eq!(reveal(&bench, "fault-flags"), "SIGSEGV 85\n");
    assert_eq!(reveal(&bench, "undecodable"), "child: SIGSEGV\nchild: SIGILL\n");
}

#[test]
fn a_program_that_single_steps_itself_is_stopped_by_name() {
    let ended = Bench::with_program("revealer").run(&alone("./revealer", "trap-flag"), "run", "");
    ended.expect(3).says("single_step");
}

fn signals_of_oddities(bench: &Bench, way: &str) -> String {
    bench.run(&alone("./oddity", way), way, "").expect(0);
    bench.tidelock(&format!("replay {way} --disturb")).expect(0);
    bench.output(way, "host", "stdout")
}

/// The watchdog takes a thread out of the cache at any moment. Most of these cases differed only on AMD's processors.
#[test]
fn code_from_a_file_does_the_same_when_generated_code_calls_it() {
    let bench = Bench::with_program("oddity");
    assert_eq!(signals_of_oddities(&bench, "generated"), signals_of_oddities(&bench, "direct"));
}

/// Only an instruction with a byte in generated code is emulated, since the other also runs outside the cache.
#[test]
fn a_missed_instruction_just_before_generated_code_does_the_same_in_the_cache() {
    let printed = signals_of_oddities(&Bench::with_program("oddity"), "edge");
    assert_eq!(printed, "same 1, across 0x1.279a74p-1");
}

/// AMD's processors take it for a call to their hypervisor.
#[test]
fn the_watchdog_runs_no_instruction_that_its_translation_refuses() {
    assert_eq!(signals_of_oddities(&Bench::with_program("oddity"), "vmgexit"), "4 ".repeat(200));
}

#[test]
fn the_watchdog_follows_no_far_branch() {
    let bench = Bench::with_program("oddity");
    for run in 0..12 {
        bench.run(&alone("./oddity", "far"), &run.to_string(), "--disturb").says("ia32");
    }
}

/// The signals could differ only on a processor that has these instructions, but the stop shows on any.
#[test]
fn an_instruction_that_the_decoder_refuses_is_refused_at_a_later_entry_too() {
    let bench = Bench::with_program("oddity");
    assert_eq!(signals_of_oddities(&bench, "newer"), "0 4 ".repeat(3));
    let ended = bench.run(&alone("./oddity", "long-far-later"), "far", "");
    ended.expect(3).says("an invalid instruction with many prefixes");
}

/// The loop makes 65,536 rounds before it may rest, and a real signal in each would take seconds.
#[test]
fn generated_code_goes_on_in_the_cache_after_an_emulated_instruction() {
    let bench = Bench::with_program("emulated_spin");
    for instruction in ["rcpps", "fsin", "xgetbv"] {
        bench.run(&alone("./emulated_spin", instruction), instruction, "").expect(0);
        assert_eq!(bench.output(instruction, "host", "stdout"), "saw the flag\n");
        let stats = bench.json(&format!("{instruction}/stats.json"));
        assert!(stats["faults"].as_u64().unwrap() < 5000, "{instruction}: {stats}");
    }
}

#[test]
fn xgetbv_with_a_prefix_is_invalid() {
    assert_eq!(signals_of_oddities(&Bench::with_program("oddity"), "xgetbv"), "4 4 4 4 4 ");
}

/// AMD's processors would cut the address to 16 bits, or take the condition from the prefix.
#[test]
fn a_translated_loop_heeds_no_prefix_but_that_of_the_address_size() {
    let bench = Bench::with_program("oddity");
    assert_eq!(signals_of_oddities(&bench, "loops"), "0 0 0 0 0 ");
    bench.run(&counted(&alone("./oddity", "loops")), "counted", "").expect(0);
    assert_eq!(bench.output("counted", "host", "stdout"), "0 0 0 0 0 ");
}

#[test]
fn a_long_instruction_raises_what_every_processor_does_or_is_stopped_by_name() {
    let bench = Bench::with_program("oddity");
    let real = execute(Command::new(bench.path("oddity")).arg("long")).expect(0);
    assert_eq!(signals_of_oddities(&bench, "long"), real.stdout);
    bench.run(&counted(&alone("./oddity", "long")), "counted", "").expect(0);
    assert_eq!(bench.output("counted", "host", "stdout"), real.stdout);
    let far = alone("./oddity", "long-far");
    for (run, scenario) in [("far", far.clone()), ("counted-far", counted(&far))] {
        bench.run(&scenario, run, "").expect(3).says("an invalid instruction with many prefixes");
    }
}

#[test]
fn a_programs_own_forbidden_byte_is_told_from_a_patch_and_from_a_copy_of_one() {
    let bench = Bench::with_program("oddity");
    let real = execute(Command::new(bench.path("oddity")).arg("own-bytes")).expect(0);
    assert_eq!(signals_of_oddities(&bench, "own-bytes"), real.stdout);
    let ended = bench.run(&alone("./oddity", "own-or-copied"), "either", "");
    ended.expect(3).says("may be a copy of a patch");
}

#[test]
fn a_fault_that_the_translator_has_found_is_not_left_to_the_processor() {
    assert_eq!(signals_of_oddities(&Bench::with_program("oddity"), "faults"), "11 11 1");
}

#[test]
fn a_repeated_store_that_overwrites_itself_runs_to_its_end() {
    let bench = Bench::with_program("oddity");
    for way in ["overwrite", "overwrite-alias", "overwrite-alias-down"] {
        assert_eq!(signals_of_oddities(&bench, way), "0 ".repeat(200), "{way}");
    }
}

#[test]
fn a_repeated_store_that_overwrites_itself_runs_on_into_other_code() {
    let bench = Bench::with_program("oddity");
    for way in ["overwrite-across", "overwrite-shared"] {
        assert_eq!(signals_of_oddities(&bench, way), "0 0 c3", "{way}");
    }
    bench.run(&counted(&alone("./oddity", "overwrite-shared")), "counted", "").expect(0);
    assert_eq!(bench.output("counted", "host", "stdout"), "0 0 c3");
}

#[test]
fn a_trap_flag_is_not_lost_on_the_way_into_the_kernel() {
    let bench = Bench::with_program("oddity");
    for way in ["step-rdtsc", "step-rdtsc-after-ss", "step-syscall", "step-call"] {
        bench.run(&alone("./oddity", way), way, "").expect(3).says("a single step into the kernel");
    }
}

/// A debugger's replay uses no trampoline, and must see the same.
#[test]
fn a_trap_flag_steps_no_jump_to_a_trampoline() {
    let bench = Bench::with_program("oddity");
    let real = execute(Command::new(bench.path("oddity")).arg("step-before-call")).expect(0);
    assert_eq!(signals_of_oddities(&bench, "step-before-call"), real.stdout);
}

/// No thread could go on from there.
#[test]
fn a_trap_flag_that_would_stop_inside_such_a_jump_is_named() {
    let ended = Bench::with_program("oddity").run(&alone("./oddity", "step-into-patch"), "run", "");
    ended.expect(3).says("a single step into a patch");
}

#[test]
fn a_program_that_steps_itself_does_the_same_under_a_debugger_and_for_coverage() {
    let bench = Bench::with_program("oddity");
    for (way, status) in [("step-before-call", 0), ("step-into-patch", 3), ("step-call", 3)] {
        bench.run(&alone("./oddity", way), way, "").expect(status);
        bench.tidelock(&format!("coverage {way} --lcov -")).expect(0).says("oddity.c");
        let mut debug = bench.command(["debug", way, "--host", "host", "--", "-nx", "-batch"]);
        debug.args(["-ex", "continue"].repeat(6));
        execute(&mut debug).says("identical: host has digest");
    }
}

#[test]
fn a_fault_just_before_a_call_is_where_linux_and_a_debugger_find_it() {
    let bench = Bench::with_program("oddity");
    let real = execute(Command::new(bench.path("oddity")).arg("displaced")).expect(0);
    assert_eq!(signals_of_oddities(&bench, "displaced"), real.stdout);
}

/// Only on a Linux that has these calls could this fail.
#[test]
fn calls_that_pass_every_seccomp_filter_are_trapped_too() {
    let bench = Bench::with_program("oddity");
    for (name, number) in [("uretprobe", 335), ("uprobe", 336)] {
        let scenario = alone("./oddity", &format!("call {number}"));
        let ended = bench.run(&scenario, name, "--no-fast-path");
        ended.expect(3).says(&format!("UnsupportedSyscall: {name}"));
    }
}

/// Linux takes these for the results of an interrupted call.
#[test]
fn a_trapped_call_keeps_a_number_that_looks_like_a_restart() {
    let bench = Bench::with_program("oddity");
    for number in [-512_i32, -513, -514, -516] {
        let scenario = alone("./oddity", &format!("call {number}"));
        let ended = bench.run(&scenario, &format!("run{number}"), "--no-fast-path");
        ended.expect(3).says(&format!("syscall_{}", number.cast_unsigned()));
    }
}

#[test]
fn a_hot_page_in_doubt_does_not_fault_after_each_call() {
    let bench = Bench::default();
    bench.write("main.c", include_str!("../programs/doubted.c"));
    execute(Command::new("cc").args(["-O2", "main.c"]).current_dir(bench.path(""))).expect(0);
    bench.run(&alone("./a.out", ""), "run", "").expect(0);
    assert!(bench.output("run", "host", "stdout").starts_with("c3f0c70f\n"));
    let faults = bench.json("run/stats.json")["faults"].as_u64().expect("they are counted");
    assert!((1..10_000).contains(&faults), "{faults} faults");
    bench.tidelock("replay run --disturb").expect(0);
}
