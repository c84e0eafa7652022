//! `tidelock debug`, by driving gdb. A session that goes on to the end must find the host's digest.

use tidelock_tests::{Bench, Ended, execute};

const IDENTICAL: &str = "identical: host has digest";

/// A run of one of `suspect.c`'s parts, in the folder `run`.
fn stored(part: &str, flags: &[&str], code: i32) -> Bench {
    let bench = Bench::default();
    bench.compile("programs/suspect.c", &[&["-O0"], flags].concat());
    store(&bench, "./suspect", part, code);
    bench
}

fn store(bench: &Bench, program: &str, arguments: &str, code: i32) {
    store_scenario(bench, tidelock_tests::alone(program, arguments), code);
}

fn store_scenario(bench: &Bench, scenario: String, code: i32) {
    let is_counted = env!("CARGO_CRATE_NAME") == "debug_counted";
    let scenario = if is_counted { tidelock_tests::counted(&scenario) } else { scenario };
    bench.run(&scenario, "run", "").expect(code);
}

fn debug(bench: &Bench, arguments: &str, commands: &[&str]) -> Ended {
    let mut tidelock = bench.command(["debug", "--host", "host"]);
    tidelock.args(arguments.split_whitespace()).args(["--", "-nx", "-batch"]);
    execute(tidelock.args(commands.iter().flat_map(|command| ["-ex", command])))
}

/// What gdb's `print` has shown, in order.
fn values(ended: &Ended) -> Vec<&str> {
    ended
        .stdout
        .lines()
        .filter_map(|line| line.strip_prefix('$')?.split_once(" = "))
        .map(|it| it.1)
        .collect()
}

#[test]
fn a_process_is_shown_as_it_was_at_a_time() {
    let bench = stored("count", &[], 0);
    let commands = ["backtrace", "print ticks", "info sharedlibrary", "info proc mappings", "when"];
    let ended = debug(&bench, "run --at 3.5s", &commands).expect(0);
    assert_eq!(values(&ended), ["3"]);
    ended.says("in count () at").says("libc.so.6").says("[heap]").says("\n3.500000000s");
}

#[test]
fn breakpoints_and_steps_leave_the_run_as_it_was() {
    for flags in [&[][..], &["-static"]] {
        let commands = [
            "break tick if ticks == 2",
            "continue",
            "print share",
            "print $xmm0.v2_double[0]",
            "next",
            "print ticks",
            "set variable ticks = 100",
            "set variable $rax = 0",
            "finish",
            "next 4",
            "print ticks",
            "continue",
        ];
        let ended = debug(&stored("count", flags, 0), "run", &commands).expect(0);
        assert_eq!(values(&ended), ["0.5", "0.5", "3", "4"], "{ended:?}");
        ended.says("but not changed").says(IDENTICAL).says("exited normally");
    }
}

#[test]
fn it_goes_back_and_forth_and_keeps_breakpoints() {
    let commands = [
        "break tick",
        "print ticks",
        "goto 1.5s",
        "print ticks",
        "continue",
        "print share",
        "delete",
        "continue",
        "goto 9500ms",
        "print ticks",
        "go-back 4s",
        "print ticks",
    ];
    let ended = debug(&stored("count", &[], 0), "run --at 7.5s", &commands).expect(0);
    assert_eq!(values(&ended), ["7", "1", "0.25", "9", "5"]);
}

#[test]
fn an_event_selects_its_thread_and_all_threads_are_there() {
    let bench = stored("threads", &[], 0);
    let calls = bench.tidelock("trace syscalls run --json").expect(0).stdout;
    let calls = calls.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let call =
        calls.filter(|it| it["name"] == "clock_nanosleep" && it["tid"] == 1002).nth(1).unwrap();
    let commands = [
        "thread",
        "frame function add",
        "print amount",
        "print $_inferior_thread_count",
        "thread apply all backtrace",
        "break add",
        "continue 30",
        "next 3",
        "delete",
        "continue",
    ];
    let ended = debug(&bench, &format!("run --event {}", call["record"]), &commands).expect(0);
    assert_eq!(values(&ended), ["2", "4"], "{ended:?}");
    assert_eq!(ended.stdout.matches(" in work (amount=").count(), 3, "{ended:?}");
    ended.says("(Thread 1000.1002)").says("worker, in clock_nanosleep").says(IDENTICAL);
}

#[test]
fn no_instruction_shows_that_it_is_being_stepped() {
    let commands = ["break awkward", "continue", "stepi 2500", "continue"];
    let ended = debug(&stored("awkward", &["-Wl,-z,lazy"], 0), "run", &commands);
    ended.says("Breakpoint 1, awkward").says(IDENTICAL);
}

/// In a run, this instruction's bytes are the end of a jump.
#[test]
fn a_breakpoint_may_be_inside_a_pair_that_a_run_moves_aside() {
    let bench = Bench::with_program("hider");
    store(&bench, "./hider", "moved-pair", 0);
    let commands = ["break *follower", "continue", "print $edx", "delete", "continue"];
    let ended = debug(&bench, "run", &commands).expect(0);
    assert_eq!(values(&ended), ["32768"], "{ended:?}");
    ended.says("Breakpoint 1, ").says(IDENTICAL);
}

/// In a run, the instruction before this `syscall` is replaced by a jump, and runs elsewhere.
#[test]
fn a_call_site_is_where_the_file_says() {
    let commands = [
        "break *before_call",
        "continue",
        "x/2i $pc",
        "stepi",
        "print $pc - (char *) &before_call",
        "stepi",
        "print $pc - (char *) &before_call",
        "print $rax",
        "continue",
    ];
    let ended = debug(&stored("awkward", &[], 0), "run", &commands).expect(0);
    assert_eq!(values(&ended), ["5", "7", "1000"], "{ended:?}");
    ended.says("mov    $0x27,%eax").says(IDENTICAL);
}

#[test]
fn a_thread_in_the_vdso_has_a_backtrace() {
    let bench = stored("clock", &[], 0);
    debug(&bench, "run --at 0.5s", &["backtrace"]).expect(0).says("in watch_clock () at");
}

#[test]
fn children_pass_the_parents_breakpoints_and_can_be_chosen() {
    let bench = stored("family", &[], 0);
    let commands = [
        "break tick",
        "continue",
        "print step",
        "continue",
        "goto 5.5s",
        "print ticks",
        "delete",
        "continue",
    ];
    let ended = debug(&bench, "run", &commands).expect(0);
    assert_eq!(values(&ended), ["1", "4"], "{ended:?}");
    ended.says("process 1000 now runs").says(IDENTICAL);

    // At this time the host rests in one of the two, and the other has to be woken to be seen.
    for (process, function) in [("1000", "wait"), ("1001", "sleep")] {
        let arguments = format!("run --at 0.5s --process {process}");
        debug(&bench, &arguments, &["backtrace"]).expect(0).says(function).says("in family () at");
    }
    let commands = ["break tick", "continue", "print step", "continue"];
    let ended = debug(&bench, "run --process 1001", &commands).expect(0);
    assert_eq!(values(&ended.says(IDENTICAL)), ["100"]);
}

#[test]
fn the_symbols_follow_a_change_of_program() {
    let bench = stored("count", &[], 0);
    let script = "-c 'sleep 1; exec /scenario/suspect count'";
    bench.run(&tidelock_tests::alone("/bin/sh", script), "script", "").expect(0);
    let commands = [
        "goto 3.5s",
        "print ticks",
        "break tick",
        "goto 0.5s sleep",
        "backtrace",
        "goto 0 suspect",
        // gdb has turned the breakpoint off, because `sleep` has no such function.
        "enable",
        "continue",
        "print ticks",
    ];
    let ended = debug(&bench, "script --at 0.5s", &commands).expect(0);
    assert_eq!(values(&ended), ["2", "0"], "{ended:?}");
    ended.says("its other processes").says("nanosleep").says("Breakpoint 1, tick");
}

#[test]
fn signals_stop_the_process_where_they_come() {
    let commands = ["continue", "continue", "print nowhere", "continue"];
    let ended = debug(&stored("crash", &[], 1), "run", &commands).expect(0);
    assert_eq!(values(&ended), ["(int *) 0x0"]);
    ended.says("received signal SIGUSR1").says("terminated with signal SIGSEGV").says(IDENTICAL);
}

#[test]
fn a_parked_spinner_can_be_seen_and_stepped() {
    let commands = ["thread 2", "backtrace", "stepi 7", "print is_ready", "continue"];
    let ended = debug(&stored("spinner", &[], 0), "run --at 1s", &commands).expect(0);
    assert_eq!(values(&ended), ["1"]);
    ended.says("spin (unused=0x0)").says(IDENTICAL);
}

#[test]
fn a_process_that_outlives_the_run_can_be_seen_at_its_end() {
    let bench = stored("count", &[], 0);
    let scenario = tidelock_tests::alone("./suspect", "count").replace("10 min", "4500 ms");
    bench.run(&scenario, "short", "").expect(1);
    let ended = debug(&bench, "short", &["continue", "print ticks", "continue", "print ticks"]);
    assert_eq!(values(&ended.expect(0).says(IDENTICAL)), ["4", "4"]);
}

#[test]
fn a_bundle_brings_its_own_symbols() {
    let bench = stored("count", &[], 0);
    bench.tidelock("bundle run --out bundle").expect(0);
    std::fs::remove_file(bench.path("suspect")).unwrap();
    let ended = debug(&bench, "bundle --at 2.5s", &["print ticks", "continue"]).expect(0);
    assert_eq!(values(&ended.says(IDENTICAL)), ["2"]);
    debug(&bench, "run", &[]).expect(2).says("an input has changed");
}

#[test]
fn a_place_that_the_run_lacks_is_bad_input() {
    let bench = stored("count", &[], 0);
    debug(&bench, "run --at 1h", &[]).expect(2).says("the run ends at");
    debug(&bench, "run --at 1min", &[]).expect(2).says("1000 /scenario/suspect");
    debug(&bench, "run --event 99999", &[]).expect(2).says("numbered from 0");
    debug(&bench, "run --process other", &[]).expect(2).says("no process other");
    debug(&bench, "run --gdb no-such-gdb", &[]).expect(4).says("install gdb");
}

#[test]
fn reverse_continue_visits_the_hits_of_a_breakpoint_backwards() {
    let commands = [
        "break tick",
        "reverse-continue",
        "print ticks",
        "reverse-continue",
        "print ticks",
        "condition 1 ticks == 1",
        "reverse-continue",
        "print share",
        "reverse-finish",
        "print second",
        "reverse-continue",
        "continue",
        "print ticks",
        "continue",
    ];
    let ended = debug(&stored("count", &[], 0), "run --at 7.5s", &commands).expect(0);
    assert_eq!(values(&ended), ["6", "5", "0.25", "1", "1"], "{ended:?}");
    ended.says("No more reverse-execution history").says(IDENTICAL);
}

#[test]
fn a_stack_grows_unseen() {
    let commands = [
        ["break deep", "continue", "set $start = $pc", "print/d frame[0]"],
        ["stepi", "print/d frame[0]", "reverse-stepi", "print $pc == $start"],
        ["reverse-stepi", "print $pc < $start", "continue", "next"],
        ["reverse-continue", "print $pc == $start", "reverse-continue", "print $pc == $start"],
        ["continue", "watch frame[0]", "continue", "print/d frame[0] + frame[1]"],
    ];
    let commands = [commands.as_flattened(), &["delete", "continue"]].concat();
    let ended = debug(&stored("deep", &[], 0), "run", &commands).expect(0);
    assert_eq!(values(&ended), ["0", "1", "1", "1", "1", "0", "1"], "{ended:?}");
    ended.says(IDENTICAL);
}

#[test]
fn a_page_becomes_dirty_unseen() {
    let commands = [
        ["break store", "continue", "stepi", "set $start = $pc"],
        ["print/d frame[0]", "stepi", "print/d frame[0]", "reverse-stepi"],
        ["print $pc == $start", "reverse-stepi", "print $pc < $start", "watch -l frame[0]"],
        ["continue", "print/d frame[0] + frame[1]", "delete", "continue"],
    ];
    let ended = debug(&stored("mapped", &[], 0), "run", commands.as_flattened()).expect(0);
    assert_eq!(values(&ended), ["0", "1", "1", "1", "1"], "{ended:?}");
    ended.says(IDENTICAL);
}

/// The way back passes calls, the vDSO and instructions that the kernel emulates.
#[test]
fn reverse_steps_retrace_the_steps_forwards() {
    const STEPS: usize = 100;
    let show = ["print $pc", "print $rax"];
    let walk = |command| [command, show[0], show[1]].repeat(STEPS);
    let there = [&["break awkward", "continue", "delete"], &show[..], &walk("stepi")].concat();
    // Coming by a breakpoint leaves no record of the steps, so they have to be found.
    // The last step may be in `strcmp`, which is called several times with different arguments.
    let (mark, find) = ("set $end = $pc, $argument = $rsi", "tbreak *$end if $rsi == $argument");
    let again = [mark, "goto 0", "break awkward", "continue", find, "continue"];
    let back = [&again[..], &["delete"], &walk("reverse-stepi"), &["continue"]].concat();
    let bench = stored("awkward", &["-static"], 0);
    let ended = debug(&bench, "run", &[there, back].concat()).expect(0);
    let values = values(&ended);
    let states: Vec<_> = values.chunks(2).collect();
    let retraced = Vec::from_iter(states[STEPS + 1..].iter().rev().copied());
    assert_eq!(states[..STEPS], retraced, "{ended:?}");
    ended.says(IDENTICAL);
}

#[test]
fn a_watchpoint_finds_who_wrote_a_value_in_either_direction() {
    let commands = [
        "watch total",
        "reverse-continue",
        "set $before = total",
        "set $amount = amount",
        "stepi",
        "print total == $before + $amount",
        "print total",
        "continue",
        "print total == $before + $amount + amount",
        "reverse-continue",
        "print total == $before + $amount",
        "delete",
        "continue",
    ];
    let bench = stored("threads", &[], 0);
    let ended =
        debug(&bench, "run --at 2.03s", &[&["print total"], &commands[..]].concat()).expect(0);
    let seen = values(&ended);
    assert_eq!(seen, [seen[0], "1", seen[0], "1", "1"], "{ended:?}");
    ended.says("Hardware watchpoint").says(IDENTICAL);
}

#[test]
fn a_watchpoint_sees_what_a_call_writes() {
    let commands = [
        "break awkward",
        "continue",
        "watch -l now.tv_nsec",
        "continue",
        "backtrace",
        "break write",
        "continue",
        "reverse-continue",
        "backtrace",
        "delete",
        "continue",
    ];
    let ended = debug(&stored("awkward", &[], 0), "run", &commands).expect(0);
    assert_eq!(ended.stdout.matches("New value").count(), 2, "{ended:?}");
    ended.says("clock_gettime").says(IDENTICAL);
}

#[test]
fn a_watchpoint_stops_at_its_store_after_a_long_computation() {
    let commands = ["break ponder", "continue", "watch -l conclusion[0]", "continue", "frame"];
    let ended = debug(&stored("ponder", &[], 0), "run", &commands).expect(0);
    ended.says("New value = 1").says("#0  ponder ()");
}

#[test]
fn going_back_finds_a_write_after_which_the_process_long_did_not_run() {
    let bench = stored("receive", &[], 0);
    let back = ["watch -l receive::value[0]", "reverse-continue", "print receive::value[0]"];
    let from_halt = debug(&bench, "run", &[&["break done", "continue"], &back[..]].concat());
    assert_eq!(values(&from_halt), ["1"], "{from_halt:?}");
    let from_pause = debug(&bench, "run --at 0.5s --process 1000", &back);
    assert_eq!(values(&from_pause), ["1"], "{from_pause:?}");
}

#[test]
fn a_watchpoint_outlasts_its_mapping_and_a_spawned_child() {
    let commands = ["break done", "continue", "watch -l *block", "continue", "continue"];
    let commands = [&commands[..], &["continue", "delete", "continue"]].concat();
    debug(&stored("reuse", &[], 0), "run", &commands).says("New value = 2").says(IDENTICAL);
}

#[test]
fn a_breakpoint_in_a_library_stops_each_time_that_it_is_loaded() {
    let bench = Bench::default();
    bench.compile("programs/suspect.c", &["-O0", "-DPLUGINS"]);
    bench.write("plugin.c", "void plug(void) {}");
    let mut compiler = std::process::Command::new("cc");
    compiler.args("-g -shared -fPIC plugin.c -o plugin.so".split(' ')).current_dir(bench.path(""));
    execute(&mut compiler).expect(0);
    store(&bench, "./suspect", "plugins", 0);
    let forwards = ["continue", "print ticks"].repeat(3);
    let back = ["continue", "reverse-continue", "print ticks", "delete", "continue"];
    let commands = [&["break plug", "break done"], &forwards[..], &back].concat();
    let ended = debug(&bench, "run", &commands).says(IDENTICAL);
    assert_eq!(values(&ended), ["1", "2", "3", "3"], "{ended:?}");
}

#[test]
fn going_back_sets_no_trap_in_the_program_that_came_before() {
    let bench = Bench::default();
    bench.compile("programs/suspect.c", &["-O0"]);
    store(&bench, "/bin/sh", "-c 'exec /scenario/suspect receive'", 0);
    let commands = ["break done", "continue", "break socketpair", "reverse-continue", "backtrace"];
    debug(&bench, "run --process suspect", &commands).expect(0).says("in receive () at");
}

#[test]
fn next_ends_with_a_loop_that_waits_for_another_thread_and_skips_no_line() {
    let show = ["next", "print total"].repeat(3);
    let commands = [&["break wait_busily", "continue", "next", "next"], &show[..], &["continue"]];
    let ended = debug(&stored("wait", &[], 0), "run", &commands.concat()).says(IDENTICAL);
    assert_eq!(values(&ended), ["1", "1", "2"], "{ended:?}");
}

#[test]
fn so_it_is_in_generated_code_where_breakpoints_and_watchpoints_work_too() {
    let generated = |part| stored(part, &["-DIS_GENERATED"], 0);
    let commands = ["break wait_busily", "continue", "next 3", "print total", "continue"];
    let ended = debug(&generated("wait"), "run", &commands).says(IDENTICAL);
    assert_eq!(values(&ended), ["1"], "{ended:?}");
    let commands =
        ["break tick", "continue", "delete", "watch ticks", "continue", "delete", "continue"];
    debug(&generated("count"), "run", &commands).says("New value = 1").says(IDENTICAL);
}

#[test]
fn a_crash_can_be_left_backwards() {
    let commands = [
        "handle SIGUSR1 noprint",
        "continue",
        "break main",
        "reverse-continue",
        "continue",
        "continue",
    ];
    let ended = debug(&stored("crash", &[], 1), "run", &commands).expect(0);
    assert_eq!(ended.stdout.matches("received signal SIGSEGV").count(), 2, "{ended:?}");
    ended.says("Breakpoint 1, main").says(IDENTICAL);
}

#[test]
fn a_script_in_a_program_is_not_run_even_if_gdbinit_allows_all() {
    let bench = Bench::default();
    bench.write(".gdbinit", "set auto-load safe-path /");
    let section = r#".section .debug_gdb_scripts, "MS", @progbits, 1
        .asciz "\4name\nopen('ran', 'w')\n""#;
    bench.write("script.s", section);
    bench.compile("programs/suspect.c", &[&bench.path("script.s").to_string_lossy()]);
    bench.run(&tidelock_tests::alone("./suspect", "count"), "run", "").expect(0);
    let debug = |more: &[&str]| {
        let mut tidelock = bench.command("debug run --host host -- -batch".split(' '));
        execute(tidelock.args(more).env("HOME", bench.path(""))).expect(0);
        bench.path("ran").exists()
    };
    assert!(!debug(&[]));
    assert!(debug(&["-iex", "set auto-load safe-path /"]));
}

#[test]
fn a_spin_that_branches_past_a_call_is_parked_where_it_was_in_the_run() {
    debug(&stored("bypass", &[], 0), "run", &["continue"]).expect(0).says(IDENTICAL);
}

#[test]
fn packets_are_captured_only_as_far_as_gdb_goes_and_it_goes_back_from_snapshots() {
    let bench = Bench::default();
    let scenario = "general: { stop_time: 60s }
hosts:
  host:
    processes: [{ path: redis-server, args: --protected-mode no, expected_final_state: running }]
  client:
    processes: [{ path: redis-cli, args: -h host -r 40000 incr n, start_time: 1s, expected_final_state: running }]";
    bench.run(scenario, "run", "").expect(0);
    let near = debug(&bench, "run --at 2s", &["stepi", "when"]).expect(0);
    assert!(!near.stderr.contains("capturing"), "{near:?}");
    let commands = [
        "goto 30s",
        "stepi",
        "print $pc",
        "stepi",
        "reverse-stepi",
        "print $pc",
        "go-back 9s",
        "continue",
    ];
    let far = debug(&bench, "run --at 2s", &commands).expect(0);
    assert!(matches!(values(&far)[..], [before, after] if before == after), "{far:?}");
    far.says("capturing what reaches host until 34.75").says("until 60.0").says(IDENTICAL);
    assert!(bench.files(&format!("{}/tidelock/snapshots", Bench::CACHE)).len() > 1);
}

#[test]
fn threads_come_and_go_with_the_time_and_one_that_has_long_slept_steps_back() {
    let bench = Bench::default();
    let program = "import threading, time
time.sleep(1); threading.Thread(target=time.sleep, args=[500]).start()
for _ in range(600): time.sleep(1)";
    bench.write("sleeper.py", program);
    let scenario = tidelock_tests::alone("python3", "/scenario/sleeper.py");
    store_scenario(&bench, scenario.replace("10 min", "11 min"), 0);
    let count = "thread apply all -q print 7";
    let commands = [
        "goto 400s",
        count,
        "reverse-stepi",
        "when",
        "thread 2",
        // Only then does gdb say which thread it means.
        "with scheduler-locking on -- reverse-stepi",
        "when",
        "goto 0.9s",
        "print $_thread",
        count,
        "continue",
    ];
    let ended = debug(&bench, "run --at 0.8s", &commands).expect(0);
    assert_eq!(values(&ended), ["7", "7", "1", "7"], "{ended:?}");
    ended.says("\n399.0").says("\n1.0").says(IDENTICAL);
}
