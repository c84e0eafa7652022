//! Every `examples/*/scenario.yaml` must pass its own checks, and come to the same digest on one
//! worker, on eight, packed, and on the slow path that serves as the reference.
//! It must pass when it is counted too, and under chaos, each with one digest. Without chaos, the
//! measurements in its `calm.yaml` must hold as well.

use libtest_mimic::{Arguments, Failed, Trial};
use tidelock_tests::{Bench, counted, examples};

fn main() {
    let trials =
        examples().into_iter().map(|name| Trial::test(name.clone(), move || passes(&name)));
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}

fn passes(example: &str) -> Result<(), Failed> {
    let bench = Bench::with_example(example);
    bench.tidelock("run scenario.yaml --chaos --out chaotic").expect(0);
    bench.tidelock("replay chaotic --workers 3 --disturb").expect(0);

    let scenario = std::fs::read_to_string(bench.path("scenario.yaml"))?
        + &std::fs::read_to_string(bench.path("calm.yaml")).unwrap_or_default();
    bench.write("scenario.yaml", &scenario);
    bench.tidelock("run scenario.yaml --workers 1 --out first").expect(0);
    bench.tidelock("verify first").expect(0);
    bench.tidelock("replay first --workers 8").expect(0);
    bench.tidelock("replay first --workers 1 --pack").expect(0);
    bench.tidelock("replay first --workers 8 --no-fast-path --strict-lockstep").expect(0);

    bench.run(&counted(&scenario), "counted", "--workers 8").expect(0);
    bench.tidelock("replay counted --workers 3 --no-cpuid-faulting --pack").expect(0);
    Ok(())
}
