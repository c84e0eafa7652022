//! What all commands have in common: the help, short options, `--quiet`, `--json` and default outputs.

mod defaults;
mod json;
mod retired;
mod usage;

use tidelock_tests::{Bench, alone};

/// Has `s.yaml`, whose one process is this shell script.
fn bench_with(script: &str) -> Bench {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/sh", "/scenario/script"));
    bench.write("script", script);
    bench
}

/// It fails in about half of the seeds.
const COIN: &str = "exit $(($(od -An -N1 -tu1 /dev/urandom) % 2))";
