//! The tests of Go's standard library, from Debian's `golang-1.19-src`, in their short form.

use std::path::PathBuf;
use std::process::Command;

use rayon::prelude::*;
use tidelock_tests::{Bench, execute};

use crate::harness::{self, Suite};

const GO: &str = "/usr/lib/go-1.19/bin/go";
const SOURCES: &str = "/usr/share/go-1.19/src";
const DRIVER: &str = include_str!("../../suites/go.sh");
const PACKAGES: [&str; 6] = ["net", "net/http", "os/exec", "os/signal", "time", "sync"];
const BATCH_CASES: usize = 20;

/// A case is a package and a test, as in `net/http.TestServe`.
struct Go {
    built: Bench,
}

impl Go {
    fn build() -> Self {
        let built = Bench::default();
        PACKAGES.par_iter().for_each(|package| {
            // Debian leaves out the archive of time zones that the tests of `time` look for.
            let arguments = ["test", "-c", "-vet=off", "-tags=timetzdata", package];
            execute(Command::new(GO).args(arguments).current_dir(built.path(""))).expect(0);
        });
        Self { built }
    }

    fn program(&self, package: &str) -> PathBuf {
        self.built.path(package.rsplit('/').next().unwrap_or(package)).with_extension("test")
    }

    fn cases(&self, package: &str) -> Vec<String> {
        let listed =
            execute(Command::new(self.program(package)).arg("-test.list=.")).expect(0).stdout;
        let tests =
            listed.lines().filter(|name| name.starts_with("Test") || name.starts_with("Example"));
        tests.map(|test| format!("{package}.{test}")).collect()
    }
}

impl Suite for Go {
    fn name(&self) -> &str {
        "go"
    }

    fn batches(&self) -> Vec<Vec<String>> {
        let cases = PACKAGES.map(|package| self.cases(package)).concat();
        cases.chunks(BATCH_CASES).map(<[String]>::to_vec).collect()
    }

    fn command(&self, cases: &[String]) -> Vec<String> {
        let driver = ["/bin/sh", "-c", DRIVER, "go.sh", SOURCES];
        driver.map(String::from).into_iter().chain(cases.to_vec()).collect()
    }

    fn programs(&self) -> Vec<PathBuf> {
        PACKAGES.map(|package| self.program(package)).into()
    }

    fn absent(&self) -> &[&str] {
        &["ptrace"]
    }
}

#[test]
fn go() {
    harness::check(&Go::build(), "native");
}

#[test]
fn go_counted() {
    harness::check(&Go::build(), "counted");
}
