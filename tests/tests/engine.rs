//! However a run is computed, it comes out the same; and one that can't be finished leaves nothing.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use tidelock_tests::circumstances::children_of;
use tidelock_tests::{Bench, Ended, alone, binary, execute};

const CHATTER: &str = "
general: { stop_time: 4s }
hosts:
  peer:
    count: 40
    latency: 1ms..120ms
    bandwidth: 1Mbit..100Mbit
    jitter: 2ms
    loss: 1%
    processes: [{ path: ./chatter, args: '{index} 40', expected_final_state: running }]
";

/// Takes far longer than any test waits.
const ENDLESS: &str = "
general: { stop_time: 1000h }
hosts:
  host:
    count: 3
    processes: [{ path: ./trouble, args: busy, expected_final_state: running }]
";

/// `tidelock`, started by a shell after `setup`.
fn after(bench: &Bench, setup: &str, arguments: &str) -> Ended {
    let script = format!("{setup} {} {arguments}", binary("tidelock").display());
    execute(Command::new("bash").args(["-c", &script]).current_dir(bench.path("")))
}

#[test]
fn the_digest_depends_on_the_seed_and_on_nothing_else() {
    let bench = Bench::with_program("chatter");
    bench.run(CHATTER, "one", "--workers 1 --strict-lockstep").expect(0);
    assert!(bench.json("one/stats.json")["packets"].as_u64() > Some(10_000));
    bench.tidelock("verify one").expect(0);
    for workers in [1, 2, 7, 32, 100] {
        bench.tidelock(&format!("replay one --workers {workers}")).expect(0);
        bench.tidelock(&format!("replay one --workers {workers} --strict-lockstep")).expect(0);
    }
    bench.tidelock("replay one --payloads --no-fast-path --no-cpuid-faulting").expect(0);

    bench.run(CHATTER, "other", "--seed 2").expect(0);
    assert_ne!(bench.digest("one"), bench.digest("other"));
    bench.tidelock("diff one other").expect(1);
}

/// `early` keeps one worker busy for 3 s and then runs a command, while the other worker has time to
/// start the `late` hosts.
fn late_starters(command: &str) -> String {
    format!(
        "
general: {{ stop_time: 30s }}
hosts:
  early:
    processes: [{{ path: bash, args: [-c, 'timeout 3 /scenario/trouble busy; {command}'] }}]
  late:
    count: 8
    processes: [{{ path: date, start_time: 10s..20s }}]
"
    )
}

#[test]
fn a_run_begins_again_only_if_something_precedes_a_start_that_was_computed_early() {
    let bench = Bench::with_program("trouble");
    for (name, command, code, begins_again) in [
        ("quiet", "true", 0, false),
        ("packet", "for n in $(seq 0 7); do echo > /dev/udp/late$n/9; done", 0, true),
        ("stop", "/scenario/trouble unsupported 1", 3, true),
    ] {
        let (scenario, plain) = (late_starters(command), format!("{name}-plain"));
        bench.run(&scenario, &plain, "--workers 1 --strict-lockstep").expect(code);
        let ended = bench.run(&scenario, name, "--workers 2 --disturb").expect(code);
        assert_eq!(ended.stderr.contains("computed in advance"), begins_again, "{name}");
        assert_eq!(bench.digest(name), bench.digest(&plain), "{name}");
    }
}

#[test]
fn contention_for_processors_changes_nothing() {
    let bench = Bench::with_program("chatter");
    bench.run(CHATTER, "calm", "").expect(0);
    let is_over = AtomicBool::new(false);
    let ended = thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(2, usize::from) {
            scope.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    std::hint::spin_loop()
                }
            });
        }
        let first_cpu = "taskset -c $(taskset -cp $$ | grep -o ': [0-9]*' | tr -d ': ')";
        let ended = [
            bench.tidelock("replay calm --workers 7"),
            after(&bench, first_cpu, "replay calm --workers 7"),
        ];
        is_over.store(true, Ordering::Relaxed);
        ended
    });
    for ended in ended {
        ended.expect(0);
    }
}

#[test]
fn thousands_of_hosts_need_few_descriptors() {
    let bench = Bench::with_program("trouble");
    bench.write(
        "many.yaml",
        ENDLESS.replace("1000h", "3s").replace("3\n", "3900\n").replace("busy", "idle"),
    );
    after(&bench, "ulimit -n 1024;", "run many.yaml --out many").expect(0);
    assert_eq!(bench.json("many/manifest.json")["hosts"].as_array().map(Vec::len), Some(3900));
}

#[test]
fn an_unsupported_call_stops_the_run_by_name_and_the_earliest_is_reported() {
    let bench = Bench::with_program("trouble");
    let scenario = "
general: { stop_time: 10s }
hosts:
  early: { latency: 300ms, processes: [{ path: ./trouble, args: unsupported 1000 }] }
  late: { latency: 1ms, processes: [{ path: ./trouble, args: unsupported 1001 }] }
  other: { latency: 50ms, processes: [{ path: ./trouble, args: idle }] }
";
    let ended = bench.run(scenario, "stopped", "--workers 1").expect(3);
    let ended = ended.says("UnsupportedSyscall").says("early").says("trouble.").says("1.000");
    ended.says("syscall_1246(0x7").says("absent: [\"syscall_1246\"]");
    bench.tidelock("verify stopped").expect(0);
    bench.tidelock("replay stopped --workers 3").expect(0);
    bench.tidelock("replay stopped --strict-lockstep").expect(0);

    let absent =
        alone("./trouble", "unsupported 0") + "host_option_defaults: { absent: [syscall_1246] }";
    bench.run(&absent, "absent", "").expect(0);
    assert_eq!(bench.output("absent", "host", "stdout"), "-1 Function not implemented\n");
}

#[test]
fn a_changed_input_is_named_and_nothing_is_overwritten() {
    let bench = Bench::with_program("trouble");
    bench.run(&alone("./trouble", "none"), "run", "").expect(0);
    let digest = bench.digest("run");
    bench.run(&alone("./trouble", "none"), "run", "--seed 9").expect(2);
    assert_eq!(bench.digest("run"), digest);

    bench.compile("programs/trouble.c", &["-O0"]);
    bench.tidelock("replay run").expect(2).says("trouble");
}

fn is_alive(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

/// Whether the engine's children are three hosts, and no forker, which has no heap.
fn are_three_hosts_up(engine: u32) -> bool {
    let has_heap = |pid: &u32| {
        fs::read_to_string(format!("/proc/{pid}/maps"))
            .is_ok_and(|maps| maps.contains("tidelock-store"))
    };
    let children = children_of(engine);
    children.len() == 3 && children.iter().all(has_heap)
}

fn wait_until(what: &str, is_so: impl Fn() -> bool) {
    let came_true = (0..6000).any(|_| {
        thread::sleep(Duration::from_millis(10));
        is_so()
    });
    assert!(came_true, "gave up waiting until {what}");
}

fn start_endless(bench: &Bench) -> (Child, Vec<u32>) {
    bench.write("endless.yaml", ENDLESS);
    let mut command = bench.command(["run", "endless.yaml", "--out", "run"]);
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().expect("it starts");
    wait_until("the guests run", || are_three_hosts_up(child.id()));
    let guests = children_of(child.id());
    (child, guests)
}

fn signal(name: &str, pid: u32) {
    execute(Command::new("sh").args(["-c", &format!("kill -{name} {pid}")])).expect(0);
}

#[track_caller]
fn assert_no_run(bench: &Bench) {
    let folders: Vec<_> = bench.entries().into_iter().filter(|path| path.is_dir()).collect();
    assert!(folders.is_empty(), "{folders:?}");
}

#[test]
fn an_interrupt_or_a_killed_guest_gives_no_result() {
    for (name, is_for_guest) in [("INT", false), ("TERM", false), ("KILL", true), ("SEGV", true)] {
        let bench = Bench::with_program("trouble");
        let (child, guests) = start_endless(&bench);
        signal(name, if is_for_guest { guests[1] } else { child.id() });
        Ended::from(child.wait_with_output().expect("it ends")).expect(4);
        assert!(!guests.into_iter().any(is_alive));
        if !is_for_guest {
            assert!(!bench.path("run/manifest.json").exists());
            bench.tidelock("verify run").expect(4).says("no result");
            fs::remove_dir_all(bench.path("run")).unwrap();
        }
        assert_no_run(&bench);
    }
}

#[test]
fn guests_die_with_the_simulator() {
    let bench = Bench::with_program("trouble");
    let (mut child, guests) = start_endless(&bench);
    child.kill().and_then(|()| child.wait()).expect("it is killed");
    wait_until("the guests are gone", || !guests.iter().copied().any(is_alive));
    assert!(!bench.path("run").exists());
}

#[test]
fn a_guest_holds_no_descriptor_that_the_simulator_has_inherited() {
    let bench = Bench::with_program("trouble");
    bench.write("endless.yaml", ENDLESS);
    let mut command = Command::new("bash");
    command.args(["-c", r#"exec "$0" run endless.yaml --out run 3>low 200>high"#]);
    let mut child = command.arg(binary("tidelock")).current_dir(bench.path("")).spawn().unwrap();
    wait_until("the guests run", || are_three_hosts_up(child.id()));
    let files = fs::read_dir(format!("/proc/{}/fd", children_of(child.id())[0])).unwrap();
    let files: Vec<_> = files.map(|it| fs::read_link(it.unwrap().path()).unwrap()).collect();
    child.kill().and_then(|()| child.wait()).expect("it is killed");
    let is_ours = |file: &str| file.starts_with("/memfd:tidelock") || file.starts_with("pipe:");
    let others = files.iter().map(|file| file.to_string_lossy()).filter(|file| !is_ours(file));
    // Those of parked pages and of spilled files, which lost their hidden names at once.
    let (stores, inherited): (Vec<_>, _) = others
        .partition(|file| file.contains("/.tidelock-unfinished-") && file.ends_with(" (deleted)"));
    let names = std::collections::BTreeSet::from_iter(&stores);
    assert!(
        files.len() >= 5 && (stores.len(), names.len()) == (3, 2) && inherited.is_empty(),
        "{files:?}"
    );
}

/// The limit counts only the processes of a new user namespace, and never those of the real root.
#[test]
fn a_machine_that_runs_out_of_process_ids_gives_no_result() {
    let bench = Bench::default();
    fs::copy(binary("tidelock"), bench.path("tidelock")).expect("the folder is writable");
    bench.write("scenario.yaml", alone("/bin/true", "") + "checks: [{ run: /bin/true }]");
    let other_user = match rustix::process::getuid().is_root() {
        true => "setpriv --reuid 65534 --regid 65534 --clear-groups",
        false => "",
    };
    // The sleepers take ids that the check of `ulimit -u` before a run doesn't know of.
    let script = |spare: u32| {
        format!(
            "chmod 777 .; exec {other_user} unshare --map-root-user --pid --fork bash -c '
             for sleeper in {{1..20}}; do sleep 600 >&- 2>&- & done; ulimit -u {}
             HOME=. RAYON_NUM_THREADS=2 exec ./tidelock run scenario.yaml --workers 2 --out run{spare}'",
            22 + spare
        )
    };
    let ends = (0..12).map(|spare| {
        execute(Command::new("bash").args(["-c", &script(spare)]).current_dir(bench.path("")))
    });
    let ends: Vec<_> = ends.collect();
    let codes: Vec<_> = ends.iter().map(|ended| ended.code).collect();
    assert!(codes.iter().all(|code| matches!(code, Some(0 | 4))), "{ends:#?}");
    assert!(codes[..5] == [Some(4); 5] && codes[11] == Some(0), "{ends:#?}");
}

#[test]
fn an_absurd_number_of_workers_or_jobs_is_bad_input() {
    let bench = Bench::default();
    bench.write("scenario.yaml", alone("/bin/true", ""));
    for number in ["0", "100000", "18446744073709551615"] {
        for command in
            ["run scenario.yaml --workers", "sweep scenario.yaml --seeds 1 --store s --jobs"]
        {
            bench.tidelock(&format!("{command} {number}")).expect(2).says("from 1 to 1024");
        }
    }
}

#[test]
fn a_full_disk_gives_no_result() {
    let bench = Bench::with_program("trouble");
    bench.write("noise.yaml", ENDLESS.replace("busy", "noise"));
    fs::create_dir(bench.path("disk")).expect("the folder is writable");
    let script = format!(
        "mount -t tmpfs -o size=2m small disk && {} run noise.yaml --out disk/run; echo exit $?; ls -A disk",
        binary("tidelock").display()
    );
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &script]).current_dir(bench.path(""));
    assert_eq!(execute(&mut command).says("No space left").stdout, "exit 4\n");
}

/// Under strict overcommit Linux answers a page that it can't provide with `SIGBUS`, as it does
/// here for one that has been cut off the host's store.
#[test]
fn a_page_that_the_machine_refuses_gives_no_result() {
    const HEAP_BYTES: u64 = 1 << 36;
    let bench = Bench::with_program("trouble");
    bench.write("shared.yaml", alone("./trouble", "shared"));
    let mut command = bench.command(["run", "shared.yaml", "--out", "run"]);
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().expect("it starts");
    let store = || {
        let guest = *children_of(child.id()).first()?;
        let mut paths =
            fs::read_dir(format!("/proc/{guest}/fd")).ok()?.flatten().map(|it| it.path());
        paths.find(|path| fs::metadata(path).is_ok_and(|it| it.len() == 1 << 62))
    };
    wait_until("the host has a store", || store().is_some());
    let store = fs::File::options().write(true).open(store().expect("it is still there"));
    store.and_then(|store| store.set_len(HEAP_BYTES)).expect("it is ours");
    Ended::from(child.wait_with_output().expect("it ends")).expect(4).says("could not provide");
    assert_no_run(&bench);
}

/// For a hog that grows faster than the engine looks.
#[test]
fn a_machine_that_runs_out_of_memory_kills_a_guest_first() {
    let bench = Bench::with_program("trouble");
    let (mut child, guests) = start_endless(&bench);
    let adjustment = fs::read_to_string(format!("/proc/{}/oom_score_adj", guests[0]));
    child.kill().and_then(|()| child.wait()).expect("it is killed");
    assert_eq!(adjustment.expect("the guest was alive"), "1000\n");
}

#[test]
fn the_binary_is_small_enough_to_copy_around() {
    let bytes = tidelock_tests::binary("tidelock").metadata().unwrap().len();
    assert!(bytes < 64 << 20, "{bytes} bytes");
}
