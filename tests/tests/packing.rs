//! `--pack` changes no digest, keeps programs apart, and falls back to real processes by itself.

use std::collections::BTreeSet;
use std::process::Command;

use tidelock_tests::sweeps::{by_seed, hooked_bench};
use tidelock_tests::{Bench, Ended, alone, binary, driftnet, eventually, execute, native};

const RESTART: &str = "began again";

fn lodger(actions: &str) -> String {
    format!("{{ path: ./lodger, args: '{{index}} {actions}' }}")
}

/// Each process has the home next to that of the one before it, so that wild pointers find neighbours.
fn scenario(groups: &[(&str, usize, &str)]) -> String {
    let (mut text, mut home) = (String::from("general: { stop_time: 1 s }\nhosts:\n"), 0);
    for (name, count, processes) in groups {
        for index in 0..*count {
            let processes = processes.replace("{index}", &index.to_string());
            text += &format!("  {name}{index}: {{ home: {home}, processes: [{processes}] }}\n");
            home += processes.matches("path:").count();
        }
    }
    text
}

/// Runs it unpacked and packed, and returns how the second run ended.
#[track_caller]
fn agrees(bench: &Bench, scenario: &str, packed_hosts: u64) -> Ended {
    let plain = bench.run(scenario, "plain", "--workers 1");
    let packed = bench.run(scenario, "packed", "--workers 1 --pack");
    assert_eq!((plain.code, bench.digest("plain")), (packed.code, bench.digest("packed")));
    assert_eq!(bench.json("packed/stats.json")["packed_hosts"], packed_hosts, "{}", packed.stderr);
    packed
}

#[test]
fn no_call_reaches_a_neighbour() {
    let bench = Bench::with_program("lodger");
    agrees(&bench, &scenario(&[("host", 5, &lodger("trespass"))]), 5).expect(0);
}

#[test]
fn each_process_keeps_its_registers_and_each_host_its_files() {
    let bench = Bench::with_program("lodger");
    let processes = [lodger("registers file exec"), lodger("registers registers")].join(",");
    agrees(&bench, &scenario(&[("host", 40, &processes)]), 40).expect(0);
    bench.tidelock("replay plain --pack --workers 3 --disturb --no-fast-path").expect(0);
}

/// A process that has slept through its neighbour's long turn is asked about its ticks at the end.
#[test]
fn a_confirmed_hosts_sleeping_process_does_not_outlive_it() {
    let bench = Bench::with_program("lodger");
    let sleeper = "{ path: ./lodger, args: '0 rest rest', expected_final_state: running }";
    let toiler = "{ path: ./lodger, args: '0 toil rest rest', expected_final_state: running }";
    let hosts = native(&scenario(&[("host", 6, &[sleeper, toiler].join(","))]));
    assert!(!agrees(&bench, &hosts, 6).expect(0).stderr.contains(RESTART));
}

#[test]
fn a_crash_is_one_programs_alone() {
    let bench = Bench::with_program("lodger");
    let (deep, rash, sound) = (lodger("overflow"), lodger("abort"), lodger("file trespass"));
    let hosts = [("a", 1, &*sound), ("b", 1, &deep), ("c", 1, &sound), ("d", 1, &rash)];
    agrees(&bench, &scenario(&hosts), 4).expect(1).says("signal 11").says("signal 6");
    for host in ["a0", "c0"] {
        assert_eq!(bench.output("packed", host, "stdout"), "done\n");
    }
}

#[test]
fn a_huge_stack_frame_crashes_as_it_does_in_a_real_process() {
    let bench = || Bench::with_program("lodger");
    let beside_others = |action: &str| {
        scenario(&[("leaper", 1, &lodger(action)), ("other", 16, &lodger("file file"))])
    };
    for mib in [256, 1024, 2048, 4000, 4096, 32768] {
        agrees(&bench(), &beside_others(&format!("leap {mib}")), 17).expect(1).says("signal 11");
    }
    let ended = agrees(&bench(), &beside_others("leap-and-call 39396"), 0).expect(1);
    ended.says("signal 11").says("huge stack frame");
}

#[test]
fn an_index_that_has_wrapped_crashes_as_it_does_in_a_real_process() {
    for element_bytes in [1, 4, 8, 16, 24, 48] {
        let rash = lodger(&format!("chomp {element_bytes}"));
        let hosts = [("a", 25, &*lodger("rest")), ("b", 1, &rash), ("c", 25, &lodger("rest"))];
        agrees(&Bench::with_program("lodger"), &scenario(&hosts), 51).expect(1).says("signal 11");
    }
}

#[test]
fn a_pointer_that_is_a_whole_home_out_crashes_as_it_does_in_a_real_process() {
    for action in ["peek", "poke"] {
        let (calm, rash) = (lodger("rest"), lodger(action));
        let two_hosts = scenario(&[("a", 3, &calm), ("b", 1, &rash)]);
        let one_host = scenario(&[("a", 1, &format!("{calm}, {rash}"))]);
        for scenario in [two_hosts, one_host] {
            let ended = agrees(&Bench::with_program("lodger"), &scenario, 0).expect(1);
            ended.says("signal 11").says("a wild pointer");
        }
    }
}

#[test]
fn a_screen_of_few_hosts_hides_no_wild_pointer() {
    let bench = Bench::with_program("lodger");
    bench.write("s.yaml", scenario(&[("a", 3, &lodger("rest")), ("b", 1, &lodger("poke"))]));
    for (store, options) in [("plain", ""), ("packed", "--pack")] {
        let sweep = "sweep s.yaml --seeds 1 --jobs 1 --screen --rerun-percent 0";
        bench.tidelock(&format!("{sweep} --store {store} {options}")).expect(1).says("SIGSEGV");
    }
}

#[test]
fn an_error_that_a_wild_pointer_has_caused_in_a_neighbour_is_not_the_runs() {
    for (reaction, execution, note) in [
        ("count-if-poked", "native", "no result while"),
        // It may come to be metered before it has used up the budget.
        ("count-if-poked", "auto", RESTART),
        ("look-if-poked", "native", "no result while"),
        ("look-if-poked", "auto", "no result while"),
    ] {
        let bench = Bench::with_program("lodger");
        let (victim, rash) = (lodger(&format!("rest {reaction}")), lodger("poke"));
        let hosts = [("a", 3, &*victim), ("b", 1, &rash)];
        let scenario = native(&scenario(&hosts).replace("1 s", "1 s, cpu_budget: 300 ms"))
            .replace("native", execution);
        bench.run(&scenario, "first", "--workers 1").expect(1).says("signal 11");
        bench.tidelock("replay first --workers 1 --pack").expect(0).says(note);
        if note != RESTART {
            agrees(&bench, &scenario, 0).expect(1).says("signal 11");
        }
    }
}

fn replay_with(bench: &Bench, options: &str) -> (serde_json::Value, String) {
    std::fs::remove_dir_all(bench.path("again")).ok();
    let replay = format!("replay run --workers 1 --out again {options}");
    let said = bench.tidelock(&replay).expect(0).says("identical").stderr;
    (bench.json("again/stats.json"), said)
}

#[test]
fn a_replay_packs_what_its_original_could_have_and_runs_no_host_twice() {
    let bench = Bench::with_program("lodger");
    let forker = "{ path: sh, args: [-c, 'sleep 0.5; sleep 0.1'] }";
    let hosts = [("light", 120, &*lodger("file")), ("forker", 5, forker)];
    bench.run(&scenario(&hosts), "run", "--workers 1 --no-pack").expect(0);
    for (options, packed, confirmed) in
        [("", 120, 0), ("--pack", 120, 0), ("--no-pack", 0, 0), ("--strict-lockstep", 0, 0)]
    {
        let (stats, said) = replay_with(&bench, options);
        assert!(!said.contains(RESTART), "{options}: {said}");
        let counts = ["packed_hosts", "confirmed_hosts"].map(|name| stats[name].as_u64().unwrap());
        assert_eq!(counts, [packed, confirmed], "{options}");
    }
    bench.run(&scenario(&hosts), "packed", "--workers 1 --pack").expect(0);
    assert_eq!(bench.json("packed/stats.json")["confirmed_hosts"], 120);
}

#[test]
fn a_packed_replay_that_differs_is_made_exactly_before_anything_is_reported() {
    let bench = Bench::with_program("lodger");
    let hosts = [("a", 120, &*lodger("rest")), ("b", 1, &lodger("poke"))];
    bench.run(&scenario(&hosts), "run", "--workers 1 --no-pack").expect(1).says("signal 11");
    for options in ["", "--pack"] {
        let (stats, said) = replay_with(&bench, options);
        assert!(said.contains("another digest while it was packed"), "{options}: {said}");
        assert_eq!(stats["packed_hosts"], stats["confirmed_hosts"]);
    }
}

/// Counted, its loop would go on until the stop time.
#[test]
fn nor_is_a_neighbour_counted_for_it() {
    let bench = Bench::with_program("lodger");
    let daemon = lodger("rest count-if-poked").replace("' }", "', shutdown_time: 19 s }");
    let hosts = [("a", 3, &*daemon), ("b", 1, &lodger("poke"))];
    let scenario = scenario(&hosts).replace("1 s", "20 s");
    let said = agrees(&bench, &scenario, 3).expect(1).says("had to be measured").stderr;
    assert!(!said.contains("is counted from"), "{said}");
}

#[test]
fn nor_does_one_whose_loop_moves_new_data_go_on() {
    let bench = Bench::with_program("lodger");
    let hosts = [("a", 3, &*lodger("rest work-if-poked")), ("b", 1, &lodger("poke"))];
    let scenario = scenario(&hosts).replace("1 s", "1 s, cpu_budget: 2 s");
    agrees(&bench, &scenario, 0).expect(1).says("no result while");
}

#[test]
fn a_guest_that_is_killed_while_it_is_confirmed_does_not_get_its_kind_blamed() {
    let bench = Bench::with_program("scripted_job");
    bench.write("s.yaml", native(&alone("./scripted_job", "k100000000")));
    // Each real run has a group of its own, and the second is the confirmation's.
    let script = r#""$0" run s.yaml --out run --workers 1 --pack & run=$!
        while [ -e /proc/$run/exe ]; do
            for group in $(ps -C tidelock-guest -o pgid=); do
                [ $group = ${first:=$group} ] || { kill -KILL -- -$group; break 2; }
            done
        done
        wait $run"#;
    let mut unshare = Command::new("unshare");
    unshare.args(["--map-root-user", "--pid", "--fork", "--mount-proc", "bash", "-c", script]);
    unshare.arg(binary("tidelock")).env("XDG_CACHE_HOME", bench.path("cache"));
    let ended = execute(unshare.current_dir(bench.path("")));
    ended.expect(0).says("it had no result while it was packed");
}

#[test]
fn a_file_that_only_a_given_up_attempt_has_looked_at_is_no_input() {
    let bench = Bench::with_program("lodger");
    let hosts = [("a", 3, &*lodger("rest look-if-poked")), ("b", 1, &lodger("poke"))];
    agrees(&bench, &scenario(&hosts), 0).expect(1).says(RESTART);
    let inputs = |run| bench.json(&format!("{run}/manifest.json"))["inputs"].take();
    assert_eq!(inputs("packed"), inputs("plain"));
}

/// They fill the disk that the trace needs too, and either may be the first to find it full. A run with a budget keeps
/// none of them in memory.
#[test]
fn a_run_whose_packets_outgrow_the_disk_begins_again_unpacked() {
    let bench = Bench::default();
    let scenario = "
general: { stop_time: 3 s, memory_budget: 1 GiB }
hosts:
  server: { processes: [{ path: iperf3, args: -s -1 }] }
  client: { processes: [{ path: iperf3, args: -c server -n 8M, start_time: 100 ms }] }";
    bench.run(scenario, "plain", "--workers 1").expect(0);
    let script = r#"mkdir small && mount -t tmpfs -o size=2m none small &&
        "$0" run scenario.yaml --workers 1 --pack --out small/run && [ "$(ls -A small)" = run ]"#;
    let mut command = std::process::Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]);
    command.arg(tidelock_tests::binary("tidelock")).current_dir(bench.path(""));
    let ended = tidelock_tests::execute(command.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)));
    ended.expect(0).says(RESTART).says(&bench.digest("plain"));
    bench.run(scenario, "with-room", "--workers 1 --pack").expect(0);
    assert_eq!(bench.json("with-room/stats.json")["packed_hosts"], 2);
}

#[test]
fn the_watchdog_parks_those_that_spin_and_names_one_that_counts() {
    let bench = Bench::with_program("lodger");
    agrees(&bench, &scenario(&[("host", 6, &lodger("spin"))]), 6).expect(0);
    let hosts = [("calm", 3, &*lodger("file")), ("endless", 1, &lodger("file count"))];
    let scenario = native(&scenario(&hosts).replace("1 s", "1 s, cpu_budget: 300 ms"));
    bench.run(&scenario, "run", "--workers 1 --pack").expect(4).says("error: host endless0:");
    let scenario = self::scenario(&hosts).replace("1 s", "100 ms");
    bench.run(&scenario, "auto", "--workers 1 --pack").expect(1).says("endless0 is counted from");
}

#[test]
fn kills_restarts_and_reboots_stay_packed() {
    let bench = Bench::with_program("lodger");
    let staying = lodger("stay").replace(" }", ", expected_final_state: running }");
    let faults = "faults:
- { do: kill, pick: 2, at: 10ms..200ms, for: 20ms }
- { do: restart, pick: 2, at: 10ms..200ms }
- { do: crash, pick: 3, at: 10ms..400ms, for: 50ms }";
    let scenario = scenario(&[("host", 6, &[&*staying; 2].join(","))]) + faults;
    agrees(&bench, &scenario, 6).expect(0);
}

#[test]
fn a_program_that_needs_a_real_process_gets_one_and_is_remembered() {
    let cases = [
        ("fork", "-pie", "it forks"),
        ("spawn", "-pie", "another program"),
        ("reserve", "-pie", "too much memory"),
        ("file", "-no-pie", "position-independent"),
        ("file", "-fsanitize=address", "is sanitized"),
        ("file", "-fsanitize=thread", "is sanitized"),
    ];
    for (action, flag, reason) in cases {
        let bench = Bench::default();
        bench.compile("programs/lodger.c", &[flag]);
        bench.copy("lodger", "needy");
        bench.compile("programs/lodger.c", &[]);
        let needy = lodger(&format!("registers {action}")).replace("lodger", "needy");
        let scenario = scenario(&[("light", 3, &lodger("file")), ("needy", 2, &needy)]);
        agrees(&bench, &scenario, 3).expect(0).says(RESTART).says("/needy").says(reason);
        let again = bench.run(&scenario, "again", "--workers 1 --pack --seed 2").expect(0);
        assert!(!again.stderr.contains(RESTART), "{}", again.stderr);

        bench.files(&format!("{}/tidelock/packing", Bench::CACHE)).iter().for_each(|file| {
            std::fs::write(file, "damaged").expect("the cache is writable");
        });
        bench.run(&scenario, "forgotten", "--workers 1 --pack").expect(0).says(RESTART);
    }
}

#[test]
fn a_pack_that_runs_out_of_mappings_or_descriptors_is_split() {
    let bench = Bench::with_program("lodger");
    agrees(&bench, &scenario(&[("host", 4, &lodger("sprawl file"))]), 4).expect(0);

    bench.write("many.yaml", scenario(&[("host", 300, &lodger("file file"))]));
    let mut limited = std::process::Command::new("prlimit");
    limited.arg("--nofile=200").arg(tidelock_tests::binary("tidelock"));
    limited.args("run many.yaml --workers 1 --pack".split(' ')).current_dir(bench.path(""));
    let ended = tidelock_tests::execute(limited.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)));
    ended.expect(0).says("run out of mappings or descriptors");
}

#[test]
fn several_workers_pack_only_the_common_kinds_of_host() {
    let bench = Bench::with_program("lodger");
    bench.copy("lodger", "server");
    let server = lodger("file").replace("lodger", "server");
    let scenario = scenario(&[("client", 200, &lodger("registers")), ("server", 20, &server)]);
    agrees(&bench, &scenario, 220).expect(0);
    bench.run(&scenario, "shared", "--workers 3 --pack --profile").expect(0);
    assert_eq!(bench.digest("shared"), bench.digest("plain"));
    assert_eq!(bench.json("shared/stats.json")["packed_hosts"], 200);
}

#[test]
fn driftnet_is_packed_whole() {
    agrees(&Bench::default(), &driftnet("small.yaml"), 15).expect(0);
}

#[test]
fn the_full_driftnet_takes_few_process_ids() {
    let bench = Bench::default();
    bench.write("full.yaml", driftnet("full.yaml"));
    let mut command = bench.command("run full.yaml --workers 1 --pack".split(' '));
    let mut engine = command.spawn().expect("it starts");
    let (threads, mut ids) = (format!("/proc/{}/task", engine.id()), 0);
    eventually("every pack runs", || {
        let threads = std::fs::read_dir(&threads).expect("it runs").flatten().map(|it| it.path());
        let read = |path| std::fs::read_to_string(path).unwrap_or_default();
        let lists = Vec::from_iter(threads.map(|thread| read(thread.join("children"))));
        let guests = Vec::from_iter(lists.iter().flat_map(|list| list.split_whitespace()));
        ids = lists.len() + guests.len();
        // No guest is loaded until all the real processes have started.
        guests.iter().any(|pid| read(format!("/proc/{pid}/maps").into()).contains("inputs"))
    });
    engine.kill().and_then(|()| engine.wait()).expect("it ends");
    assert!(ids < 20, "{ids}");
}

#[test]
fn generated_code_can_be_rewritten_after_a_neighbour_has_started() {
    let process =
        |start| format!("{{ path: ./revealer, args: rewritten-later, start_time: {start} }}");
    let scenario = scenario(&[("early", 1, &process("0s")), ("late", 1, &process("100ms"))]);
    agrees(&Bench::with_program("revealer"), &scenario, 2).expect(0);
}

#[test]
fn a_sweep_of_hosts_that_seldom_wake_is_packed_only_if_asked() {
    let bench = Bench::with_program("lodger");
    bench.write("many.yaml", scenario(&[("host", 120, &lodger("file"))]));
    for (store, option, packed_hosts) in [("plain", "--jobs=2", 0), ("packed", "--pack", 120)] {
        let sweep = "sweep many.yaml --seeds 1..4 --rerun-percent 100";
        bench.tidelock(&format!("{sweep} --store {store} {option}")).expect(0);
        bench.tidelock(&format!("fetch {store} --seed 4 --out {store}.run")).expect(0);
        assert_eq!(bench.json(&format!("{store}.run/stats.json"))["packed_hosts"], packed_hosts);
    }
}

#[test]
fn a_packed_sweep_runs_the_first_seed_of_each_failure_again() {
    let bench = Bench::with_program("lodger");
    bench.write("flaky.yaml", scenario(&[("host", 1, &lodger("gamble"))]));
    let sweep = "sweep flaky.yaml --seeds 1..30 --store store --jobs 1 --rerun-percent 0 --pack";
    bench.tidelock(sweep).expect(1);
    let mut seen = BTreeSet::new();
    for (seed, result) in by_seed(&bench.tidelock("results store --json")) {
        let is_first = result["outcome"] == "failed" && seen.insert(result["cause"].to_string());
        assert_eq!(result["confirmed"] == true, is_first, "seed {seed}: {result}");
    }
    assert_eq!(seen.len(), 2);
}

/// The checker fails the first run of a seed, and passes its rerun.
#[test]
fn a_packed_sweep_that_stops_at_a_failure_waits_for_its_rerun() {
    let bench = hooked_bench("/bin/echo", "hello");
    let hook = r#"! mkdir "$BENCH/.tidelock-seen-$TIDELOCK_SEED" 2> /dev/null"#;
    let sweep = "sweep s.yaml --seeds 1..9 --store store --jobs 1 --rerun-percent 0 --pack";
    let mut sweep = bench.command(sweep.split(' ').chain(["--stop-at-first-failure"]));
    let ended = tidelock_tests::execute(sweep.env("HOOK", hook).env("BENCH", bench.path("")));
    ended.expect(1).says("NONDETERMINISTIC");
}

/// The second host reads the first one's memory, which in a real process is a crash.
#[test]
fn a_sweep_stores_no_failure_that_only_a_pack_has() {
    let bench = Bench::with_program("lodger");
    let hosts = [("a", 1, &*lodger("spin spin")), ("b", 1, &lodger("file stray"))];
    bench.write("stray.yaml", scenario(&hosts));
    let [plain, packed] = ["plain", "packed --pack"].map(|store| {
        let sweep = "sweep stray.yaml --seeds 1..9 --jobs 1 --rerun-percent 0 --store";
        let ended = bench.tidelock(&format!("{sweep} {store}")).expect(1).says("SIGSEGV");
        assert!(!(ended.stdout + &ended.stderr).contains("NONDETERMINISTIC"));
        let results = format!("results {} --json", store.trim_end_matches(" --pack"));
        Vec::from_iter(by_seed(&bench.tidelock(&results)).values().map(|it| it["digest"].clone()))
    });
    assert!(plain.len() > 1 && plain.iter().all(|digest| digest.is_string()), "{plain:?}");
    assert_eq!(plain, packed);
}

/// Packed, a host that was poked uses up its `cpu_budget`. Unpacked, all is over at once.
#[test]
fn the_cpu_time_of_a_run_includes_an_attempt_that_was_given_up() {
    let bench = Bench::with_program("lodger");
    let hosts = [("a", 1, &*lodger("rest count-if-poked")), ("b", 1, &lodger("poke"))];
    bench.write("s.yaml", native(&scenario(&hosts).replace("1 s", "1 s, cpu_budget: 2 s")));
    bench.tidelock("sweep s.yaml --seeds 1 --pack --jobs 1 --store store").expect(1);
    bench.tidelock("run s.yaml --workers 1 --pack --out run").expect(1).says(RESTART);
    let swept = &by_seed(&bench.tidelock("results store --json"))[&1];
    let used_s = [&bench.json("run/stats.json"), swept].map(|it| it["cpu_s"].as_f64().unwrap());
    assert!(used_s.iter().all(|&it| it > 1.5), "{used_s:?}");
}
