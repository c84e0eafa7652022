//! No shortcut, and no note in the cache, costs a run the result that it would have without them.

use std::fs;
use std::process::Command;

use fastrand::Rng;
use tidelock_tests::cgroup::{Group, NO_GROUPS};
use tidelock_tests::{Bench, Ended, binary, execute};

const RESTART: &str = "began again";

fn group(name: &str, count: usize, program: &str, actions: &str) -> String {
    format!(
        "  {name}: {{ count: {count}, processes: [{{ path: ./{program}, args: '{actions}', environment: {{ SEED: '{{seed}}' }} }}] }}\n"
    )
}

fn scenario(groups: &[String]) -> String {
    format!("general: {{ stop_time: 1 min }}\nhosts:\n{}", groups.concat())
}

/// Runs `tidelock` on a machine that seems to have only 250 process ids.
fn with_few_ids(bench: &Bench, arguments: &str) -> Ended {
    bench.write(".tidelock-threads", "250");
    bench.write(".tidelock-load", "0 0 0 1/1 1");
    let script = format!(
        r#"mount --bind .tidelock-threads /proc/sys/kernel/threads-max && mount --bind .tidelock-load /proc/loadavg &&
        exec "$0" {arguments}"#
    );
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(binary("tidelock"));
    for variable in ["XDG_CACHE_HOME", "XDG_STATE_HOME"] {
        command.env(variable, bench.path(Bench::CACHE));
    }
    execute(command.current_dir(bench.path("")))
}

fn forget_notes(bench: &Bench) {
    fs::remove_dir_all(bench.path(Bench::CACHE)).ok();
}

fn among_a_hundred(actions: &str) -> String {
    scenario(&[group("idle", 98, "mappings", ""), group("server", 2, "mappings", actions)])
}

#[test]
fn merging_stops_before_it_has_taken_all_mappings() {
    let bench = Bench::with_program("mappings");
    let ended = bench.run(&among_a_hundred("pool"), "run", "--workers 2 --no-pack").expect(0);
    assert!(!ended.stderr.contains(RESTART), "{}", ended.stderr);
}

#[test]
fn a_program_that_later_needs_the_mappings_of_its_merged_pages_gets_them() {
    let bench = Bench::with_program("mappings");
    bench.run(&among_a_hundred("few guards=32000"), "run", "--workers 1 --no-pack").expect(0);
}

#[test]
fn a_watched_program_gets_the_mappings_that_it_would_have_on_linux() {
    let bench = Bench::with_program("mappings");
    for (run, actions) in [("one", "guards=30000 scatter"), ("two", "scatter guards=32000")] {
        let scenario = scenario(&[group("host", 1, "mappings", &format!("lend {actions}"))]);
        bench.run(&scenario, run, "--digest-only").expect(0).says("had to be watched");
    }
}

#[test]
fn a_run_does_not_begin_again_for_each_of_many_programs() {
    let bench = Bench::with_program("mappings");
    let groups = Vec::from_iter((0..12).map(|number| {
        let name = format!("program{number}-");
        bench.copy("mappings", &name);
        group(&name, 1, &name, "lend")
    }));
    let restarts = |run| {
        let ended = bench.run(&scenario(&groups), run, "--workers 1").expect(0);
        ended.stderr.matches("had to be watched").count()
    };
    assert_eq!([restarts("first"), restarts("second")], [3, 0]);
    assert_eq!(bench.digest("first"), bench.digest("second"));
}

/// In seed 2 the peers can't be packed, and so don't fit the machine. In seed 3 only the few servers can't. Whatever notes
/// earlier seeds have left, each must end as it does with none.
#[test]
fn a_seed_ends_alike_whatever_other_seeds_have_left_in_the_cache() {
    let bench = Bench::with_program("mappings");
    bench.copy("mappings", "server");
    for (peers, servers) in [("seed=2 fork", "seed=3 lend"), ("seed=2 lend", "seed=3 fork")] {
        let groups = [group("peer", 300, "mappings", peers), group("server", 9, "server", servers)];
        bench.write("s.yaml", scenario(&groups));
        let run = |seed: usize| {
            fs::remove_dir_all(bench.path("run")).ok();
            let arguments = format!("run s.yaml --seed {seed} --workers 1 --out run");
            (with_few_ids(&bench, &arguments).code == Some(0)).then(|| bench.digest("run"))
        };
        let with_no_notes = [1, 2, 3].map(|seed| (forget_notes(&bench), run(seed)).1);
        assert_eq!(with_no_notes.each_ref().map(Option::is_some), [true, false, true]);
        let mut random = Rng::with_seed(1);
        for seed in [2, 1, 2, 3].into_iter().chain((0..4).map(|_| random.usize(1..=3))) {
            assert_eq!(run(seed), with_no_notes[seed - 1], "seed {seed} of {peers}");
        }
    }
}

#[test]
fn so_it_does_in_a_sweep() {
    let bench = Bench::with_program("mappings");
    bench.write("s.yaml", scenario(&[group("peer", 300, "mappings", "seed=2 fork")]));
    with_few_ids(&bench, "run s.yaml --seed 2 --workers 1 --out run").expect(4);
    with_few_ids(&bench, "sweep s.yaml --seeds 3..4 --jobs 1 --store store").expect(0);
}

#[test]
fn every_command_that_looks_into_a_run_fits_where_the_run_does() {
    let bench = Bench::with_program("mappings");
    bench.copy("mappings", "server");
    let late = |group: String| group.replace("args:", "start_time: 1s, args:");
    let groups = [group("peer", 300, "mappings", "greet"), group("server", 9, "server", "fork")];
    bench.write("s.yaml", scenario(&groups.map(late)));
    with_few_ids(&bench, "run s.yaml --workers 8 --out run").expect(0);
    for (command, expected) in [
        ("replay run --host peer3 --workers 1", "identical"),
        ("trace syscalls run --host peer3 --replay", "exit_group"),
        ("trace follow run --host peer3 --at 1s", ""),
        ("shell run --host peer3 --at 2s --workers 1 -- hostname", "peer3"),
        ("debug run --host peer3 --at 1s --workers 1 -- -batch -ex when", "peer3"),
        ("coverage run --lcov lines.info", ""),
    ] {
        forget_notes(&bench);
        with_few_ids(&bench, command).expect(0).says(expected);
    }
    assert!(fs::read_to_string(bench.path("lines.info")).unwrap().contains("mappings.c"));
}

/// The directories take 300 MiB, so over 260 of the 600 that are idle must go, and a margin of 120. Without room for the
/// merged pages, only about 200 would.
#[test]
fn idle_pages_are_parked_before_linux_evicts_merged_ones() {
    let bench = Bench::with_program("directories");
    let files = ["memory.max", "memory.limit_in_bytes"];
    let Some(limit) = Group::new(&bench, "memory", &files, 640 << 20) else {
        return eprintln!("{NO_GROUPS}");
    };
    let hosts = scenario(&[group("peer", 100, "directories", "{index}")]);
    bench.write("s.yaml", hosts.replace("1 min", "1 h"));
    let script =
        format!(r#"{} && exec "$0" run s.yaml --workers 1 --no-pack --out run"#, limit.enter());
    let mut command = Command::new("sh");
    command.args(["-c", &script]).arg(binary("tidelock")).current_dir(bench.path(""));
    execute(command.env("XDG_CACHE_HOME", bench.path(Bench::CACHE))).expect(0);
    let parked_mib = bench.json("run/stats.json")["parked_pages"].as_u64().unwrap() / 256;
    assert!(parked_mib > 330, "{parked_mib}");
}
