//! `--profile` blames the right host for the right thing, and changes nothing.

use tidelock_tests::Bench;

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
    bench.run(SCENARIO, "plain", "").expect(0);
    let report = bench.run(SCENARIO, "profiled", "--profile").expect(0).stderr;
    assert_eq!(bench.digest("profiled"), bench.digest("plain"));

    let seconds_of = |host| -> Vec<f64> {
        let line = report.lines().rfind(|line| line.ends_with(host)).expect("it is listed");
        line.split_whitespace().map_while(|cell| cell.parse().ok()).collect()
    };
    let [caller, idler, thinker] = ["caller", "idler", "thinker"].map(seconds_of);
    let (all, programs, kernel) = (0, 1, 2);
    assert!(caller[kernel] > caller[programs], "{report}");
    assert!(thinker[programs] > thinker[kernel], "{report}");
    assert!(idler[all] < caller[all].min(thinker[all]), "{report}");
}
