//! Every `examples/*/scenario.yaml` must pass its own checks, and come to the same digest on one
//! worker, on eight, packed, and on the slow path that serves as the reference.
//! It must pass when it is counted too, and under chaos, each with one digest. Without chaos, the
//! measurements in its `calm.yaml` must hold as well.

use libtest_mimic::{Arguments, Trial};
use tidelock_tests::{Bench, counted, examples};

/// The most traps and faults that a calm run may take, which is twice the usual count or more.
/// Translated blocks have no bound, since real time decides when a process is metered.
const MAX_SIGNALS: &[(&str, [u64; 2])] = &[
    ("address-sanitizer bash busybox go iperf3 musl overload", [2_000, 1_000]),
    ("postgresql python-asyncio quic redis tokio", [2_000, 1_000]),
    ("etcd", [3_000, 4_000]),
    ("java", [12_000, 150_000]),
    ("nginx", [7_000, 6_000]),
    ("node", [2_000, 75_000]),
];

fn main() {
    let parts = [("chaotic", chaotic as fn(&str)), ("calm", calm), ("counted", count)];
    let mut trials = Vec::new();
    for example in examples() {
        for (part, check) in parts {
            let example = example.clone();
            trials.push(Trial::test(format!("{example}::{part}"), move || {
                check(&example);
                Ok(())
            }));
        }
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}

fn chaotic(example: &str) {
    let bench = Bench::with_example(example);
    bench.tidelock("run scenario.yaml --chaos --out chaotic").expect(0);
    bench.tidelock("replay chaotic --workers 3 --disturb").expect(0);
}

fn calm_scenario(bench: &Bench) -> String {
    std::fs::read_to_string(bench.path("scenario.yaml")).expect("each example has one")
        + &std::fs::read_to_string(bench.path("calm.yaml")).unwrap_or_default()
}

fn calm(example: &str) {
    let bench = Bench::with_example(example);
    bench.write("scenario.yaml", calm_scenario(&bench));
    bench.tidelock("run scenario.yaml --workers 1 --out first").expect(0);
    let bounds = MAX_SIGNALS.iter().find(|(names, _)| names.split(' ').any(|name| name == example));
    if let Some(&(_, bounds)) = bounds {
        let stats = bench.json("first/stats.json");
        for (kind, most) in ["traps", "faults"].into_iter().zip(bounds) {
            let count = stats[kind].as_u64().expect("a count");
            assert!(count <= most, "{count} {kind}, and at most {most} are expected");
        }
    }
    bench.tidelock("verify first").expect(0);
    bench.tidelock("replay first --workers 8").expect(0);
    bench.tidelock("replay first --workers 1 --pack").expect(0);
    bench.tidelock("replay first --workers 8 --no-fast-path --strict-lockstep").expect(0);
}

fn count(example: &str) {
    let bench = Bench::with_example(example);
    bench.run(&counted(&calm_scenario(&bench)), "counted", "--workers 8").expect(0);
    bench.tidelock("replay counted --workers 3 --no-cpuid-faulting --pack").expect(0);
}
