//! `--profile` blames the right host for the right thing, and changes nothing.

use std::process::Command;

use tidelock_tests::{Bench, alone, binary, driftnet, edited, execute, native};

const SCENARIO: &str = "
general: { stop_time: 1h }
hosts:
  caller:
    processes: [{ path: dd, args: if=/dev/zero of=/dev/null bs=1 count=1500000 }]
  idler:
    processes: [{ path: sleep, args: '1' }]
  thinker:
    processes: [{ path: sh, args: [-c, 'i=0; while [ $i -lt 400000 ]; do i=$((i + 1)); done'] }]
";

#[test]
fn time_is_put_down_to_its_host_and_cause() {
    let bench = Bench::default();
    bench.run(&native(SCENARIO), "plain", "").expect(0);
    let report = bench.run(&native(SCENARIO), "profiled", "--profile").expect(0).stderr;
    assert_eq!(bench.digest("profiled"), bench.digest("plain"));

    let seconds_of = |host| -> Vec<f64> {
        let line = report.lines().rfind(|line| line.ends_with(host)).expect("it is listed");
        line.split_whitespace().map_while(|cell| cell.parse().ok()).collect()
    };
    let [caller, idler, thinker] = ["caller", "idler", "thinker"].map(seconds_of);
    let (all, programs, kernel) = (0, 1, 4);
    assert!(caller[kernel] > caller[programs], "{report}");
    assert!(thinker[programs] > thinker[kernel], "{report}");
    assert!(idler[all] < caller[all].min(thinker[all]), "{report}");
}

/// Every process on one processor, beside a neighbour that is always runnable.
#[test]
fn a_busy_machine_is_not_put_down_to_making_processes() {
    let bench = Bench::default();
    bench.write("scenario.yaml", edited(&driftnet("small.yaml"), &[("15 s", "90 s")]));
    let script = r#"cpu=$(awk '{ print $39 }' /proc/self/stat); taskset -cp $cpu $$
        timeout 300 sh -c 'while :; do :; done' >&- 2>&- &
        "$0" run scenario.yaml --workers 1 --out run --profile; kill $!"#;
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).arg(binary("tidelock")).current_dir(bench.path(""));
    let report = execute(shell.env("XDG_CACHE_HOME", bench.path(Bench::CACHE))).stderr;
    let seconds_of = |what| -> f64 {
        let line = report.lines().find(|line| line.ends_with(what)).expect(&report);
        line.split_whitespace().next().and_then(|cell| cell.parse().ok()).expect("a number")
    };
    let making = seconds_of("making and ending processes");
    assert!(making < seconds_of("the simulated kernel") / 8.0, "{report}");
}

/// `perf` finds a sample by its offset in the mapped file, and may not be allowed where tests run.
#[test]
fn the_file_for_perf_names_each_copy_of_a_function_at_its_offset() {
    let bench = Bench::default();
    bench.write("main.c", "long marked(void) { return 0x1122334455667788; } int main() {}");
    execute(Command::new("cc").args(["-static", "main.c"]).current_dir(bench.path(""))).expect(0);
    bench.run(&alone("./a.out", ""), "plain", "").expect(0);
    bench.run(&alone("./a.out", ""), "named", "--perf-symbols guests").expect(0);
    assert_eq!(bench.digest("named"), bench.digest("plain"));
    bench.run(&alone("./a.out", ""), "again", "--perf-symbols guests").expect(2);

    let symbols = execute(Command::new("nm").arg("--print-size").arg(bench.path("guests")));
    let symbols = symbols.expect(0).says("[a.out trampolines]").stdout;
    let named = symbols.lines().filter(|line| line.ends_with(" marked")).map(|line| {
        let [start, bytes] =
            [0..16, 17..33].map(|it| usize::from_str_radix(&line[it], 16).unwrap());
        start..start + bytes
    });
    let (named, file) = (Vec::from_iter(named), std::fs::read(bench.path("guests")).unwrap());
    let mark = 0x1122_3344_5566_7788_u64.to_le_bytes();
    let marks = Vec::from_iter((0..file.len()).filter(|&at| file[at..].starts_with(&mark)));
    assert_eq!((named.len(), marks.len()), (3, 3), "the original, and two patched copies");
    assert!(marks.iter().all(|at| named.iter().any(|function| function.contains(at))));
}
