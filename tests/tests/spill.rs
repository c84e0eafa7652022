//! Files that don't fit in memory go to a real disk, and no guest can tell.

use std::process::Command;

use tidelock_tests::{Bench, Ended, binary, counted, execute};

const BUDGET: &str = "memory_budget: 64 MiB";

fn scenario(general: &str, hosts: usize, arguments: &str) -> String {
    format!(
        "general: {{ stop_time: 10 min, {general} }}
hosts: {{ node: {{ count: {hosts}, processes: [{{ path: ./spill, args: {arguments} }}] }} }}\n"
    )
}

fn assert_fits_and_is_alike(bench: &Bench, scenario_with: impl Fn(&str) -> String, options: &str) {
    bench.run(&scenario_with(""), "roomy", "--workers 2").expect(0);
    bench.run(&scenario_with(BUDGET), "tight", &format!("--workers 2 {options}")).expect(0);
    assert_eq!(bench.digest("tight"), bench.digest("roomy"));
    assert!(bench.output("tight", "node0", "stdout").contains("right\n"));
}

#[test]
fn a_run_writes_ten_times_its_budget() {
    for (way, options) in [("own", ""), ("own", "--pack"), ("mapped", ""), ("grown", "")] {
        let arguments = format!("{way} /var/tmp/data 320");
        let bench = Bench::with_program("spill");
        assert_fits_and_is_alike(&bench, |general| scenario(general, 2, &arguments), options);
    }
}

#[test]
fn what_was_synced_and_spilled_outlasts_a_power_cut_and_is_stored() {
    let bench = Bench::with_program("spill");
    let cut = "faults: [{ do: crash, at: 1005ms, for: 1s }]";
    assert_fits_and_is_alike(&bench, |general| scenario(general, 2, "own data 120") + cut, "");
    assert!(bench.output("tight", "node1", "stdout").contains("found 10"));
    let [roomy, tight] = ["roomy", "tight"]
        .map(|run| std::fs::read(bench.path(run).join("hosts/node1/data")).unwrap());
    let trace_bytes: u64 =
        bench.files("tight/trace").iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(trace_bytes < 1 << 20, "the trace has a second copy");
    assert!(tight.len() == 120 << 20 && tight == roomy);
}

#[test]
fn spills_at_random_change_nothing() {
    let bench = Bench::with_program("spill");
    let copied = scenario("", 4, "[-c, 'cp /bin/cat /bin/ls . && ./ls -ls && ./cat ls | cksum']");
    let scenarios = [
        scenario("", 3, "mixed data 3000"),
        scenario("", 24, "mixed data 60"),
        counted(&scenario("", 6, "mixed data 200")),
        scenario("", 4, "grown /var/tmp/data 24"),
        counted(&scenario("", 2, "grown /var/tmp/data 24")),
        copied.replace("./spill", "sh"),
    ];
    for (index, scenario) in scenarios.iter().enumerate() {
        let [calm, disturbed] = ["--strict-lockstep", "--disturb"].map(|option| {
            let run = format!("run{index}{option}");
            bench.run(scenario, &run, &format!("--workers 2 {option}")).expect(0);
            bench.digest(&run)
        });
        assert_eq!(calm, disturbed, "{scenario}");
    }
}

fn run_on_a_small_disk(arguments: &str) -> Ended {
    let bench = Bench::with_program("spill");
    bench.write("it.yaml", scenario("memory_budget: 128 MiB", 8, arguments));
    run_it_on_a_small_disk(&bench)
}

/// The run's folder and `/var/tmp` are on a file system of 48 MiB.
fn run_it_on_a_small_disk(bench: &Bench) -> Ended {
    let script = r#"mount -t tmpfs -o size=48m small /var/tmp && "$0" run it.yaml --workers 2 --out /var/tmp/run
        code=$?; echo "left: [$(ls -A /var/tmp)]"; exit $code"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(binary("tidelock"));
    execute(command.current_dir(bench.path("")))
}

#[test]
fn equal_pages_of_different_hosts_are_kept_once() {
    run_on_a_small_disk("same /data 32").expect(0).says("left: [run]");
}

/// They are 768 MiB, so the run can keep to its budget only with room on a real disk.
#[test]
fn nameless_files_whose_writers_are_gone_are_held_to_the_budget() {
    let bench = Bench::with_program("greedy");
    let scenario = "general: { stop_time: 10 min, memory_budget: 600 MiB }
hosts: { host: { count: 3, processes: [{ path: ./greedy, args: hoard disk-files, expected_final_state: running }] } }";
    bench.run(scenario, "run", "").expect(0);
    bench.write("it.yaml", scenario.replace("10 min", "2 h"));
    run_it_on_a_small_disk(&bench).expect(4).says("can't keep the hosts' files in");
}

#[test]
fn a_full_real_disk_is_no_guests_fault() {
    let full = run_on_a_small_disk("own /data 32").expect(4);
    full.says("can't keep the hosts' files in").says("No space left").says("left: []");
    run_on_a_small_disk("mapped /data 32").expect(4).says("disk space").says("left: []");
}
