//! `examples/java` passes `-Xbatch`. This runs it as most people would, with the compilers in the
//! background: each seed must pass, at worst after following the advice of the watchdog's error.

use std::fs;
use std::process::Command;

use tidelock_tests::{Bench, execute, root};

const MOST_POINTS: usize = 3;

#[test]
fn a_stock_jvm_passes_with_the_preemption_points_that_were_suggested() {
    let (bench, example) = (Bench::default(), root().join("examples/java"));
    let source = example.join("Factorials.java");
    execute(Command::new("javac").arg("-d").arg(bench.path("target")).arg(source)).expect(0);
    let stock = fs::read_to_string(example.join("scenario.yaml")).unwrap().replace("-Xbatch", "");
    let stock = stock.replace("stop_time", "cpu_budget: 10 s, stop_time");

    let mut points = Vec::new();
    for seed in 1..=3 {
        let (out, options) = (format!("run{seed}"), format!("--seed {seed}"));
        loop {
            let scenario = stock.replace("cpus:", &format!("preemption_points: {points:?}, cpus:"));
            let ended = bench.run(&scenario, &out, &options);
            if ended.code == Some(0) {
                break;
            }
            let advice = ended.expect(4).stderr;
            let place = advice.split('"').nth(1).filter(|part| part.contains("libjvm.so+0x"));
            points.push(place.expect(&advice).to_owned());
            assert!(points.len() <= MOST_POINTS, "{points:?}");
        }
        bench.tidelock(&format!("replay {out}")).expect(0);
    }
}
