//! Parking: runs fit into less memory than their programs take, and no guest can tell. `parked.c` aborts if a
//! page is wrong, so a run that passes within a small budget has had its pages parked and brought back.

use std::process::Command;

use tidelock_tests::{Bench, alone, binary, counted, execute};

fn hosts(count: u32, arguments: &str, budget: &str) -> String {
    format!(
        "general: {{ stop_time: 30 min, memory_budget: {budget} }}
hosts:
  host:
    count: {count}
    user: root
    processes: [{{ path: ./parked, args: {arguments}, start_time: 0s..200s }}]"
    )
}

#[test]
fn equal_tables_are_stored_once_and_the_digest_is_that_of_a_run_with_room() {
    let bench = Bench::with_program("parked");
    bench.run(&hosts(32, "table 32", "8 GiB"), "roomy", "--workers 2").expect(0);
    // A store that is ten times the budget ends the run, and the tables don't compress.
    for (out, options) in [("real", "--workers 2"), ("packed", "--workers 1 --pack")] {
        let ended = bench.run(&hosts(32, "table 32", "80 MiB"), out, options).expect(0);
        assert!(!ended.stderr.contains("began again"), "{}", ended.stderr);
        assert_eq!(bench.digest(out), bench.digest("roomy"));
    }
}

/// They write 384 MiB and read it once, so no page need be parked more than twice.
#[test]
fn what_doesnt_fit_is_parked_and_little_more() {
    let bench = Bench::with_program("parked");
    bench.run(&hosts(96, "table 4", "200 MiB"), "run", "--workers 2").expect(0);
    let stats = bench.json("run/stats.json");
    let mib = |name: &str| stats[name].as_u64().unwrap() >> 8;
    assert!((184..2 * 384 + 96).contains(&mib("parked_pages")), "{stats}");
    assert!(mib("returned_pages") <= mib("parked_pages"), "{stats}");
    bench.run(&hosts(96, "table 4", "8 GiB"), "roomy", "--workers 2").expect(0);
    assert!(bench.json("roomy/stats.json")["parked_pages"].is_null());
    assert_eq!(bench.digest("run"), bench.digest("roomy"));
}

#[test]
fn a_heap_is_parked_by_one_process_and_read_by_another() {
    Bench::with_program("parked").run(&hosts(2, "pipes 200", "100 MiB"), "run", "").expect(0);
}

#[test]
fn parked_pages_outlive_the_process_that_parked_them() {
    Bench::with_program("parked").run(&hosts(1, "heirs 200", "150 MiB"), "run", "").expect(0);
}

/// The tables take twice the budget.
#[test]
fn pages_that_forks_share_are_parked_when_no_others_are_left() {
    Bench::with_program("parked").run(&hosts(1, "ancestors 8", "96 MiB"), "run", "").expect(0);
}

#[test]
fn touching_every_other_parked_page_needs_no_more_mappings_than_linux_allows() {
    Bench::with_program("parked").run(&hosts(1, "comb 1024", "300 MiB"), "run", "").expect(0);
}

/// Together the children park twenty times the budget, and a store of ten times ends the run.
#[test]
fn the_store_reuses_the_room_of_processes_that_have_exited() {
    Bench::with_program("parked").run(&hosts(1, "children 128", "80 MiB"), "run", "").expect(0);
}

#[test]
fn a_program_that_grows_without_end_is_named_before_it_fills_the_disk() {
    let ended = Bench::with_program("parked").run(&hosts(1, "endless 16", "80 MiB"), "run", "");
    ended.expect(4).says("out of memory").says("`parked` takes").says("on host host");
}

#[test]
fn a_full_disk_gives_no_result() {
    let bench = Bench::with_program("parked");
    bench.write("large.yaml", hosts(1, "table 400", "100 MiB"));
    let script = r#"mkdir small && mount -t tmpfs -o size=8m small small && mount --bind small /var/tmp && "$0" run large.yaml --out small/run"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(binary("tidelock"));
    let ended = execute(command.current_dir(bench.path("")));
    ended.expect(4).says("can't park pages on the disk").says("No space left");
}

/// The machine only seems full, so the run must stay below its reserve of 256 MiB.
#[test]
fn a_full_machine_starts_parking_with_no_budget() {
    let bench = Bench::with_program("parked");
    bench.write("large.yaml", alone("./parked", "comb 1024"));
    let meminfo = "MemTotal: 8388608 kB\nMemAvailable: 1000 kB\nSwapFree: 0 kB\n";
    bench.tidelock_with_fakes(&[("/proc/meminfo", meminfo)], "run large.yaml").expect(0);
}

#[test]
fn pages_that_are_parked_at_random_survive_every_change_of_their_mappings() {
    let bench = Bench::with_program("parked");
    let (plain, forking) = (alone("./parked", "random 20000"), alone("./parked", "forks 20000"));
    for (out, scenario, options) in
        [("packed", plain, "--pack"), ("counted", counted(&forking), ""), ("forks", forking, "")]
    {
        bench.run(&scenario, out, "").expect(0);
        bench.tidelock(&format!("replay {out} --disturb {options}")).expect(0);
    }
}

#[test]
fn gdb_sees_and_watches_pages_that_are_parked_at_random() {
    let bench = Bench::default();
    bench.compile("programs/suspect.c", &["-O0"]);
    bench.run(&alone("./suspect", "count"), "run", "").expect(0);
    let commands = [
        "break tick if ticks == 2",
        "continue",
        "watch ticks",
        "continue",
        "continue",
        "print ticks",
        "delete",
        "continue",
    ];
    let mut tidelock = bench.command("debug run --host host --disturb -- -nx -batch".split(' '));
    let ended = execute(tidelock.args(commands.iter().flat_map(|command| ["-ex", command])));
    ended.expect(0).says("$1 = 4").says("identical: host has digest");
}
