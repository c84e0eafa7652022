//! A JVM's parallel streams spin with no call, and count their turns. On one processor most seeds
//! meet such a loop, and only the fences in `libjvm.so` end it.

use std::fs;

use tidelock_tests::{Bench, edited};

fn passes_on(cpus: u32) {
    let bench = Bench::with_example("java");
    let example = fs::read_to_string(bench.path("scenario.yaml")).unwrap();
    let scenario = edited(&example, &[("cpus: 4", &format!("cpus: {cpus}"))]);
    for seed in 1..=3 {
        let out = format!("run{seed}");
        bench.run(&scenario, &out, &format!("--seed {seed}")).expect(0);
        bench.tidelock(&format!("replay {out} --no-fast-path")).expect(0);
    }
}

#[test]
fn a_stock_jvm_on_one_processor_needs_no_option() {
    passes_on(1);
}

#[test]
fn nor_does_one_on_four() {
    passes_on(4);
}
