//! Every `examples/*/scenario.yaml` must pass its own checks, and come to the same digest on one
//! worker, on eight, and on the slow path that serves as the reference.

use std::fs;
use std::path::Path;
use std::process::Command;

use libtest_mimic::{Arguments, Failed, Trial};
use tidelock_tests::{Bench, execute, root};

fn main() {
    let folders = fs::read_dir(root().join("examples")).expect("the examples' folder");
    let mut folders: Vec<_> = folders.map(|entry| entry.expect("an entry").path()).collect();
    folders.retain(|folder| folder.join("scenario.yaml").exists());
    folders.sort();
    let trials = folders.into_iter().map(|folder| {
        let name = folder.file_name().expect("a name").to_string_lossy().into_owned();
        Trial::test(name, move || passes(&folder))
    });
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}

fn passes(example: &Path) -> Result<(), Failed> {
    let bench = Bench::default();
    execute(Command::new("cp").arg("-R").arg(example.join(".")).arg(bench.path(""))).expect(0);
    if bench.path("build").exists() {
        let mut build = Command::new(bench.path("build"));
        build
            .env("CARGO_TARGET_DIR", root().join("target/examples"))
            .env("EXAMPLE_SOURCE", example);
        execute(build.current_dir(bench.path(""))).expect(0);
    }
    bench.tidelock("run scenario.yaml --workers 1 --out first").expect(0);
    bench.tidelock("verify first").expect(0);
    bench.tidelock("replay first --workers 8").expect(0);
    bench.tidelock("replay first --workers 8 --no-fast-path --strict-lockstep").expect(0);
    Ok(())
}
