//! Nothing of the machine gets in, and nothing of a guest gets out.

use std::fs;
use std::io::ErrorKind;
use std::net::{TcpListener, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::process::{Command, Stdio};

use rayon::prelude::*;
use tidelock_tests::circumstances::{TWISTS, Twist};
use tidelock_tests::{Bench, alone, execute, fuzzers};

/// Where we lack something, the guest goes on to its next attempt.
const LENIENT: &str = "host_option_defaults: { allow: [{ program: random_calls, crash: true }], absent: ['*', ia32], user: root }\n";

fn bench_for(program: &str, flags: &[&str], scenario: &str) -> Bench {
    let bench = Bench::default();
    bench.compile(&format!("programs/{program}.c"), flags);
    bench.write("scenario.yaml", scenario);
    bench
}

/// One twist of every group.
fn all_at_once() -> Vec<Twist> {
    TWISTS.iter().map(|group| group[0]).collect()
}

#[test]
fn a_snoop_finds_the_same_under_all_circumstances() {
    for flags in [&[][..], &["-static"]] {
        let bench = bench_for("snoop", flags, &(alone("./snoop", "") + LENIENT));
        let plain = bench.run_twisted(1, &[]);
        let found = plain.bench.output(&plain.out, "host", "stdout");
        let singly = TWISTS.concat().into_iter().map(|twist| vec![twist]);
        singly.chain([all_at_once()]).collect::<Vec<_>>().par_iter().for_each(|twists| {
            let twisted = bench.run_twisted(1, twists);
            assert_eq!(twisted.ended.code, Some(0), "{twists:?}: {}", twisted.ended.stderr);
            let also_found = twisted.bench.output(&twisted.out, "host", "stdout");
            let difference =
                found.lines().zip(also_found.lines()).find(|(one, other)| one != other);
            assert_eq!((difference, twisted.digest()), (None, plain.digest()), "{twists:?}");
        });
    }
}

/// What is the same all over one machine can't be found by comparing runs on it.
#[test]
fn a_snoop_finds_no_fact_about_the_machine() {
    let bench = bench_for("snoop", &[], &(alone("./snoop", "") + LENIENT));
    bench.tidelock("run scenario.yaml --out run").expect(0);
    let found = bench.output("run", "host", "stdout");
    let line_of = |path, start| {
        let text = fs::read_to_string(path).expect("Linux has it");
        text.lines().find(|line| line.starts_with(start)).expect("Linux shows it").to_owned()
    };
    let folder = bench.path("").file_name().expect("a name").to_string_lossy().into_owned();
    for (fact, is_asked) in [
        (line_of("/proc/version", ""), "Linux version"),
        (line_of("/proc/cpuinfo", "model name"), "model name"),
        (line_of("/proc/meminfo", "MemTotal"), "MemTotal"),
        (line_of("/proc/stat", "btime"), "btime"),
        (line_of("/proc/sys/kernel/random/boot_id", ""), "boot_id"),
        (folder, "/scenario/snoop"),
        ("6f0000".into(), "[stack]"),
    ] {
        assert!(found.contains(is_asked), "the snoop didn't look for {is_asked}");
        let leak = found
            .lines()
            .find(|line| line.starts_with(&fact) || fact.len() > 6 && line.contains(&fact));
        assert_eq!(leak, None);
    }
}

#[test]
fn what_real_kernels_and_processors_disagree_on_has_one_answer() {
    let illegal = "SIGILL code 2 at 0 trap 6";
    let expected = [
        ("alignment check", "40000"),
        ("nested task", "4000"),
        ("watched", "done"),
        ("trap flag", "SIGTRAP code 2 at 0 trap 1"),
        ("vsyscall", "1"),
        ("vsyscall, misaligned", "SIGSEGV code 1 at ffffffffff600001 trap 14"),
        ("vsyscall, bad pointer", "-14"),
        ("57-bit address", "SIGSEGV code 128 at 0 trap 13"),
        ("sysenter", illegal),
        ("vmcall", illegal),
        ("vmmcall", illegal),
        ("past the trampolines", "SIGBUS code 2 at 0 trap 14"),
        ("just below the shim", "ENOMEM"),
    ];
    let expected: String = expected
        .iter()
        .map(|(name, outcome)| format!("{name}: {outcome}\nchild: exit 0\n"))
        .collect();
    let bench = bench_for("oddities", &[], &alone("./oddities", ""));
    bench.tidelock("run scenario.yaml --out run").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), expected);
    bench.tidelock("replay run --no-fast-path --no-cpuid-faulting").expect(0);

    bench.run(&alone("./oddities", "32-bit"), "far", "").expect(3).says("ia32");
}

/// Two hosts close together, so that strict lockstep cuts their calls with many horizons.
#[test]
fn random_calls_break_nothing_and_come_out_the_same() {
    let scenario = "
general: { stop_time: 100h }
hosts:
  host: { count: 2, latency: 20us, processes: [{ path: ./random_calls, args: '{index} 50000', READY }] }
";
    let scenario = fuzzers::with_wild_orphans(&scenario.replace("READY", fuzzers::READY));
    let bench = bench_for("random_calls", &[], &(scenario + LENIENT));
    bench.tidelock("run scenario.yaml --workers 1 --out run").expect(0);
    bench.tidelock("verify run").expect(0);
    bench.tidelock("replay run --workers 2 --strict-lockstep --no-fast-path").expect(0);
    bench.tidelock("replay run --workers 1 --pack").expect(0);
    assert!(bench.json("run/stats.json")["syscalls"].as_u64() > Some(100_000));
}

#[test]
fn a_fuzzer_that_crashes_itself_fails_its_run() {
    let bench = fuzzers::random("random_calls", 1, 1);
    let scenario = std::fs::read_to_string(bench.path("scenario.yaml")).unwrap();
    bench.run(&scenario, "whole", "").expect(0);
    bench.run(&scenario.replace(", args: 1 1", ""), "crashed", "").expect(1);
}

#[test]
fn spoilt_calls_amid_real_work_break_nothing_and_come_out_the_same() {
    fuzzers::conformance_guests().par_iter().for_each(|guest| {
        let bench = fuzzers::with_mutated_calls(guest, 1, 500);
        bench.tidelock("run scenario.yaml --out run").expect(0);
        let counts = bench.output("run", "host", "stdout");
        assert!(counts.split(", ").all(|count| !count.starts_with("0 ")), "{guest}: {counts}");
        bench.tidelock("replay run --strict-lockstep --no-cpuid-faulting --no-fast-path").expect(0);
        bench.tidelock("replay run --pack").expect(0);
    });
}

#[test]
fn the_mutator_outlives_a_round_that_wrecks_the_c_library() {
    let bench = Bench::default();
    let wreck = r#"truncate("/lib/x86_64-linux-gnu/libc.so.6", 0)"#;
    bench.write("round.c", format!("#include <unistd.h>\nint main() {{ return {wreck}; }}"));
    bench.compile("programs/call_mutator.c", &[&bench.path("round.c").to_string_lossy()]);
    let process = "{ path: ./call_mutator, environment: { MUTATE_CALLS: 1 20 } }";
    let scenario = format!(
        "general: {{ stop_time: 1h }}\nhosts: {{ host: {{ processes: [{process}] }} }}\n{LENIENT}"
    );
    bench.run(&scenario, "run", "").expect(0);
    assert!(bench.output("run", "host", "stdout").contains("successes"));
}

#[test]
fn damaged_programs_are_refused_or_crash_by_themselves() {
    let bench = fuzzers::random("random_programs", 1, 5000);
    bench.tidelock("run scenario.yaml --out run").expect(0);
    let counts = bench.output("run", "host", "stdout");
    assert!(counts.split(", ").all(|count| !count.starts_with("0 ")), "{counts}");
    bench.tidelock("replay run").expect(0);
    bench.tidelock("replay run --pack").expect(0);
}

#[test]
fn a_guest_that_jumps_into_the_shim_can_make_only_the_shims_own_calls() {
    let bench = Bench::with_program("intruder");
    let attempt = |call| bench.run(&alone("./intruder", call), "run", "").expect(4);
    for call in [
        "1 0 0 0",             // write, to the run's memory
        "1 9 0 0",             // write, to a descriptor that is not the shim's
        "18 1 0 0 0",          // pwrite64, to the inputs
        "77 1 0",              // ftruncate of the inputs
        "9 0 4096 3 0x4011 1", // mmap of the inputs, shared
        "28 0 0 9",            // madvise, MADV_REMOVE
        "56 0x4000",           // clone, CLONE_VFORK
        "157 1 0",             // prctl, so as to outlive the engine
        "202 0 3",             // futex, FUTEX_REQUEUE
        "203 0 8 0",           // sched_setaffinity
    ] {
        attempt(call).says("the filter forbids");
    }
    // This shows that the jump does make the call: exit_group(7).
    attempt("231 7").says("exit status: 7");
}

#[test]
fn no_call_reaches_the_real_network_a_real_process_or_a_real_file() {
    let bench = Bench::with_program("escape");
    bench.write("victim", "untouched");
    let folder = bench.path("victim").parent().expect("a folder").display().to_string();
    let (streams, datagrams) = std::iter::repeat_with(|| TcpListener::bind("127.0.0.1:0").unwrap())
        .find_map(|it| UdpSocket::bind(it.local_addr().unwrap()).ok().map(|other| (it, other)))
        .expect("a free port");
    let names =
        [SocketAddr::from_pathname(bench.path("socket")), SocketAddr::from_abstract_name(&folder)];
    let locals = names.map(|name| UnixDatagram::bind_addr(&name.unwrap()).unwrap());
    let mut sleep = Command::new("sleep");
    let mut bystander =
        sleep.arg("600").stdout(Stdio::null()).stderr(Stdio::null()).spawn().expect("it starts");
    let port = streams.local_addr().unwrap().port();
    let scenario = alone("./escape", &format!("{port} {} {folder}", bystander.id()));
    bench.write("scenario.yaml", scenario + LENIENT);
    let describe = "find . -mindepth 1 '(' -path './run*' -o -path ./.tidelock-cache ')' -prune -o -printf '%p %M %n %s %C@\\n' | sort";
    let files = || execute(Command::new("sh").args(["-c", describe]).current_dir(&folder)).stdout;
    let before = files();

    let ended = bench.tidelock("run scenario.yaml --out run");
    let status = fs::read_to_string(format!("/proc/{}/status", bystander.id())).unwrap();
    bystander.kill().and_then(|()| bystander.wait()).expect("it is ours");
    ended.expect(0);
    assert!(status.contains("State:\tS"), "{status}");
    assert_eq!(files(), before);
    bench.tidelock("verify run").expect(0);
    for command in [
        "bundle run --out run-bundle",
        "replay run-bundle --out run-replayed",
        "sweep scenario.yaml --seeds 1 --store run-store",
        "fetch run-store --seed 1 --out run-fetched",
    ] {
        bench.tidelock(command).expect(0);
        assert_eq!(files(), before, "{command}");
    }

    streams.set_nonblocking(true).and_then(|()| datagrams.set_nonblocking(true)).unwrap();
    assert_eq!(streams.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(datagrams.recv(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    for local in locals {
        local.set_nonblocking(true).unwrap();
        assert_eq!(local.recv(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    }
}

#[test]
fn the_machines_own_proc_and_sys_cannot_be_bound() {
    for source in ["/proc/self/status", "/sys", "link"] {
        let files = format!("host_option_defaults: {{ files: {{ /real: {{ bind: {source} }} }} }}");
        let scenario = tidelock_tests::alone("/bin/cat", "/real") + &files;
        let bench = Bench::default();
        std::os::unix::fs::symlink("../".repeat(20) + "proc/uptime", bench.path("link")).unwrap();
        bench.run(&scenario, "run", "").expect(2).says("would show the real machine");
    }
}

#[test]
fn no_other_way_leads_to_the_machines_own_proc_and_sys() {
    let up = "../".repeat(20);
    let script = "-c 'ls /real/proc /real/sys; test ! -e /real/proc/self -a ! -e /real/sys/kernel'";
    let files = format!("host_option_defaults: {{ files: {{ /real: {{ bind: {up} }} }} }}");
    Bench::default().run(&(tidelock_tests::alone("sh", script) + &files), "run", "").expect(0);
}
