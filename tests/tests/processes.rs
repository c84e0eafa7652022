//! The life of the scenario's processes, where Linux is no guide.

use std::collections::BTreeSet;
use std::process::Command;

use tidelock_tests::{Bench, alone, execute};

fn family(flags: &[&str]) -> Bench {
    let bench = Bench::default();
    bench.compile("programs/family.c", flags);
    bench
}

#[test]
fn the_seed_decides_how_threads_interleave() {
    let bench = family(&[]);
    let order = |seed: u32, out: &str| {
        bench.run(&alone("./family", "interleave"), out, &format!("--seed {seed}")).expect(0);
        bench.output(out, "host", "stdout")
    };
    let orders: BTreeSet<_> = (1..=8).map(|seed| order(seed, &format!("run{seed}"))).collect();
    assert!(orders.len() > 4, "{orders:?}");
    assert_eq!(order(1, "again"), bench.output("run1", "host", "stdout"));
}

#[test]
fn a_crash_is_a_result_with_a_backtrace() {
    let bench = family(&[]);
    let ended = bench.run(&alone("./family", "crash"), "run", "").expect(1).says("signal 11");
    let offsets = ended.stderr.lines().filter_map(|line| Some(line.split_once("/family+")?.1));
    let mut lookup = Command::new("addr2line");
    let found = execute(lookup.arg("-fe").arg(bench.path("family")).args(offsets)).expect(0).stdout;
    let functions: Vec<_> = found.lines().step_by(2).collect();
    assert_eq!(functions, ["guilty", "accomplice", "main", "_start"]);
}

#[test]
fn a_fork_bomb_ends_in_a_named_error() {
    family(&[]).run(&alone("./family", "bomb"), "run", "").expect(3).says("TooManyProcesses");
}

/// The machine only seems to have few. Those that have ended don't count.
#[test]
fn a_fork_bomb_is_ended_before_the_machine_runs_out_of_processes() {
    let bench = family(&[]);
    bench.write(
        "bomb.yaml",
        alone("./family", "bomb").replace("{ processes", "{ count: 2, processes"),
    );
    bench.write("serial.yaml", alone("sh", "-c 'for i in $(seq 300); do (:); done'"));
    let run = |scenario| {
        let fakes = [("/proc/sys/kernel/pid_max", "200"), ("/proc/loadavg", "0 0 0 1/1 1")];
        bench.tidelock_with_fakes(&fakes, &format!("run {scenario}"))
    };
    run("bomb.yaml").expect(4).says("out of processes");
    run("serial.yaml").expect(0);
}

#[test]
fn a_daemon_outlives_the_process_that_was_started() {
    let bench = family(&[]);
    bench.run(&alone("./family", "daemon"), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "parent 1\n");
}

#[test]
fn the_shutdown_signal_comes_on_time() {
    let bench = family(&[]);
    let scenario = "
general: { stop_time: 9s }
hosts:
  host:
    processes:
      - { path: ./family, args: linger, shutdown_time: 7s, expected_final_state: { exited: 3 } }
";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "signal 15 from 1 at 7\n");
}

#[test]
fn leak_sanitizer_can_stop_the_threads_and_search_them() {
    let bench = family(&["-fsanitize=address", "-fno-builtin"]);
    bench.run(&alone("./family", "leak"), "run", "").expect(1);
    let report = bench.output("run", "host", "stderr");
    assert!(report.contains("byte(s) leaked") && !report.contains("1000 byte(s)"), "{report}");
}

#[test]
fn the_kernel_survives_random_calls() {
    let bench = Bench::with_program("random_tasks");
    let scenario = "
general: { stop_time: 1 min }
hosts:
  host:
    user: root
    allow: [{ program: random_tasks, crash: true }]
    absent: ['shmctl:listing', 'semctl:listing', 'msgctl:listing', 'msgrcv:MSG_COPY', 'seccomp:listener',
      'mq_notify:SIGEV_THREAD', 'rt_sigreturn:single_step', 'prctl:PR_SET_TSC', 'prctl:PR_SET_MM',
      'prctl:PR_MCE_KILL', 'prctl:PR_SET_IO_FLUSHER', 'prctl:PR_SET_SYSCALL_USER_DISPATCH',
      'sched_setattr:SCHED_DEADLINE']
    processes: [{ path: ./random_tasks, args: '1000' }]
";
    bench.run(scenario, "run", "").expect(0);
    bench.tidelock("replay run --no-fast-path").expect(0);
}

/// What is expected is checked against the real Linux, if the test may become other users.
#[test]
fn limits_on_signals_and_changed_ids_are_as_on_linux() {
    const IS_NOT_ROOT: i32 = 77;
    let (bench, expected) =
        (Bench::with_program("root_corners"), include_str!("../programs/root_corners.expected"));
    let native = execute(&mut Command::new(bench.path("root_corners")));
    if native.code != Some(IS_NOT_ROOT) {
        assert_eq!(native.stdout, expected);
    }
    let scenario = alone("./root_corners", "") + "host_option_defaults: { user: root }";
    bench.run(&scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), expected);
}

#[test]
fn a_filters_errno_of_zero_is_traced_as_success() {
    let bench = Bench::default();
    bench.compile("guests/task_corners.c", &[]);
    bench.run(&(alone("./task_corners", "") + tidelock_tests::MAY_CRASH), "run", "").expect(0);
    let calls = bench.tidelock("trace syscalls run").expect(0).stdout;
    let line = calls.lines().find(|line| line.contains(" getsid(")).expect("it is traced");
    assert!(line.contains(") = 0"), "{line}");
}
