//! What the conformance guests can't show of memory and output: limits, the shim's range, abuse.

use tidelock_tests::{Bench, Ended, MAY_CRASH, alone, counted};

fn greedy(kind: &str) -> (Bench, Ended) {
    let bench = Bench::with_program("greedy");
    bench.write("given", "old text");
    let scenario = alone("./greedy", kind).replace("{ processes", "{ user: root, processes");
    let ended = bench.run(&scenario, "run", "");
    (bench, ended)
}

#[test]
fn a_memory_hog_ends_in_a_named_error() {
    greedy("memory").1.expect(3).says("OutOfMemory").says("16 GiB");
}

fn herd(general: &str) -> Bench {
    let bench = Bench::with_program("greedy");
    bench.write("herd.yaml", alone("./greedy", "herd").replace("stop_time: 10 min", general));
    bench
}

#[test]
fn a_hog_of_many_processes_is_held_to_the_budget() {
    let bench = herd("stop_time: 10 min, memory_budget: 300 MiB");
    bench
        .tidelock("run herd.yaml --out run")
        .expect(4)
        .says("`memory_budget` is 300 MiB")
        .says("`greedy` takes 5")
        .says("MiB in 32 processes, up to 16 MiB on host host");
    assert!(!bench.path("run").exists());
    herd("stop_time: 20 s, memory_budget: 1 GiB").tidelock("run herd.yaml").expect(1);
    herd("stop_time: 1 s, memory_budget: 4").tidelock("run herd.yaml").expect(2).says("not a size");
}

#[test]
fn what_is_left_with_the_kernels_of_many_hosts_is_held_to_the_budget() {
    let bench = Bench::with_program("greedy");
    for kind in ["files", "pipes", "sockets"] {
        let scenario = format!(
            "general: {{ stop_time: 2 h, memory_budget: 600 MiB }}
hosts: {{ host: {{ count: 3, user: root, processes: [{{ path: ./greedy, args: hoard {kind} }}] }} }}"
        );
        bench.run(&scenario, "run", "").expect(4).says("`memory_budget` is 600 MiB");
    }
}

/// The machine only seems full. Its reserve is 256 MiB.
#[test]
fn a_hog_is_ended_before_the_machine_runs_out_and_a_small_run_is_not() {
    let bench = herd("stop_time: 10 min");
    bench.write("small.yaml", alone("sleep", "1"));
    let fakes =
        [("/proc/meminfo", "MemTotal: 8388608 kB\nMemAvailable: 200000 kB\nSwapFree: 0 kB\n")];
    let run = |scenario| bench.tidelock_with_fakes(&fakes, &format!("run {scenario}"));
    run("herd.yaml").expect(4).says("out of memory").says("this machine has hardly any left");
    run("small.yaml").expect(0);
}

#[test]
fn endless_output_ends_in_a_named_error() {
    greedy("output").1.expect(3).says("TooMuchOutput");
}

#[test]
fn what_is_written_through_a_vast_and_empty_mapping_is_found() {
    let (bench, ended) = greedy("sparse");
    ended.expect(0);
    let bytes = std::fs::read(bench.path("run/hosts/host/sparse")).expect("it is exported");
    let written: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
    assert_eq!(written, [200_000, (1 << 20) - 1, 1 << 20, 3 << 20]);
}

#[test]
fn a_store_into_a_lent_page_shows_only_if_the_page_has_had_one() {
    let bench = Bench::with_program("untouched_loan");
    for name in ["filled", "zeros", "program"] {
        bench.run(&tidelock_tests::alone("./untouched_loan", name), name, "").expect(0);
    }
}

#[test]
fn a_counted_program_lends_a_page_alike_wherever_the_horizons_fall() {
    let bench = Bench::with_program("untouched_loan");
    // At this speed a few instructions take longer than any gap between disturbed horizons.
    let slow =
        alone("./untouched_loan", "zeros").replace("{ processes", "{ cpu_speed: 10 kHz, processes");
    bench.run(&counted(&slow), "run", "").expect(0);
    bench.tidelock("replay run --disturb").expect(0);
}

#[test]
fn first_stores_are_seen_in_more_pages_than_a_process_may_have_mappings() {
    let bench = Bench::default();
    bench.compile("guests/file_lending_first_stores.c", &[]);
    bench.run(&alone("./file_lending_first_stores", "scattered"), "run", "").expect(0);
    assert!(
        bench.output("run", "host", "stdout").ends_with("the first of many: n\nbetween two: 0\n")
    );
    bench.tidelock("replay run --host host").expect(0);
}

/// A sweep's worker goes on watching once one seed has needed it, and that must change no other seed.
#[test]
fn a_watch_on_first_stores_changes_no_digest() {
    let bench = Bench::with_program("untouched_loan");
    let script = "-c '[ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] && /scenario/untouched_loan zeros; seq 9999 | sort'";
    for (name, scenario) in
        [("native", alone("sh", script)), ("counted", counted(&alone("sh", script)))]
    {
        bench.write("scenario.yaml", scenario);
        bench
            .tidelock(&format!("sweep scenario.yaml --seeds 1..8 --jobs 1 --store {name}"))
            .expect(0);
        let mut watched = std::collections::BTreeSet::new();
        for seed in 1..=8 {
            bench.tidelock(&format!("fetch {name} --seed {seed} --out {name}{seed}")).expect(0);
            bench.tidelock(&format!("replay {name}{seed}")).expect(0);
            let calls =
                bench.tidelock(&format!("trace syscalls {name}{seed} --call vmsplice")).expect(0);
            watched.insert(calls.stdout.contains("vmsplice"));
        }
        assert_eq!(watched.len(), 2, "some seeds lend a page, and some don't");
    }
}

#[test]
fn a_stack_that_outgrows_the_host_ends_in_a_named_error() {
    let bench = Bench::default();
    bench.compile("guests/memory_large_stack.c", &[]);
    bench.write("deep.sh", "ulimit -s unlimited; exec /scenario/memory_large_stack 16500");
    let ended = bench.run(&alone("/bin/sh", "/scenario/deep.sh"), "run", "");
    ended.expect(3).says("OutOfMemory").says("a stack");
}

#[test]
fn no_call_reaches_the_shim() {
    let (bench, ended) = greedy("shim");
    ended.expect(0);
    let output = bench.output("run", "host", "stdout");
    let results: Vec<_> = output.lines().filter_map(|line| line.rsplit(' ').next()).collect();
    assert_eq!(results, ["ENOMEM", "0", "ENOMEM", "ENOMEM", "EFAULT", "0", "EFAULT"]);
}

#[test]
fn a_shared_view_of_a_given_file_follows_it_into_the_writable_layer() {
    let (bench, ended) = greedy("view");
    ended.expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "old text, child: exit 0\nnew text, 0\n");
}

#[test]
fn extreme_arguments_and_damaged_programs_break_nothing() {
    for arguments in ["calls 300000", "programs 2000"] {
        let bench = Bench::with_program("hostile");
        bench.run(&(alone("./hostile", arguments) + MAY_CRASH), "run", "").expect(0);
        assert_eq!(bench.output("run", "host", "stdout"), "survived\n");
    }
}

#[test]
fn thread_sanitizer_starts_and_finds_a_race() {
    let bench = Bench::default();
    bench.compile("programs/racer.c", &["-fsanitize=thread"]);
    bench.run(&alone("./racer", ""), "run", "").expect(1).says("exited with 66");
    assert!(bench.output("run", "host", "stderr").contains("ThreadSanitizer: data race"));
    bench.tidelock("replay run --no-fast-path").expect(0);
}

/// Other processes take the homes before theirs.
#[test]
fn sanitizers_work_in_the_last_homes() {
    let bench = Bench::default();
    let mut processes: Vec<_> =
        (0..4092).map(|ms| format!("{{ path: /bin/true, start_time: {ms}ms }}")).collect();
    for (name, runtime, status) in [("thread", "t", 66), ("address", "a", 0)] {
        for linking in [format!("-static-lib{runtime}san"), "-pie".into()] {
            bench.compile("programs/racer.c", &[&format!("-fsanitize={name}"), &linking]);
            bench.copy("racer", &format!("{name}{linking}"));
            let state = format!("expected_final_state: {{ exited: {status} }}");
            processes.push(format!("{{ path: ./{name}{linking}, {state} }}"));
        }
    }
    let hosts = format!("hosts: {{ host: {{ processes: [{}] }} }}", processes.join(","));
    bench.run(&format!("general: {{ stop_time: 1 min }}\n{hosts}"), "run", "").expect(0);
}

#[test]
fn a_scattered_loop_gets_no_spare_blocks_even_when_its_pages_move() {
    let bench = Bench::with_program("spare_blocks");
    bench.run(&alone("./spare_blocks", ""), "run", "").expect(0);
    let expected = "blocks / 8 = 20000\nstatus_of(fd).st_blocks == blocks = 1\nsum = 20000\n";
    assert_eq!(bench.output("run", "host", "stdout"), expected);
}

#[test]
fn a_run_with_the_least_budget_that_it_fits_can_be_replayed() {
    let bench = Bench::default();
    bench.write("app.py", "import asyncio, sqlite3, ssl\nsum(range(9_000_000))");
    let fits = |mib: &u32| {
        let scenario = alone("/usr/bin/python3", "/scenario/app.py");
        let general = format!("stop_time: 10 min, memory_budget: {mib} MiB");
        bench.run(&scenario.replace("stop_time: 10 min", &general), "run", "").code != Some(4)
    };
    assert!((8..400).step_by(2).find(fits) > Some(8));
    bench.tidelock("replay run").expect(0).says("identical");
}
