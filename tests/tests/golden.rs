//! Digests that must be the same on every machine, and from one commit to the next.
//!
//! The scenarios in `tests/golden/` see no file of the machine. Their programs are committed, built
//! statically from `tests/programs/`, so that no compiler or C library has a say.
//!
//! After a deliberate change of behaviour: `UPDATE_GOLDEN=1 cargo test --test golden`.
//! With `UPDATE_GOLDEN=programs` the programs are built anew too, which needs `musl-gcc`.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use tidelock_tests::{Bench, execute, root};

const SCENARIOS: [&str; 4] = ["network", "random_calls", "snoop", "threads"];
const PROGRAMS: [&str; 4] = ["chatter", "family", "random_calls", "snoop"];

#[test]
fn the_digests_are_the_golden_ones() {
    // `UPDATE_GOLDEN` rewrites the digests, and with `programs` the guests too. Off because the
    // test then can't fail. Set it when guests are meant to see something else. No gain to measure;
    // no journal entry.
    let (golden, update) = (root().join("tests/golden"), env::var("UPDATE_GOLDEN"));
    if update.as_deref() == Ok("programs") {
        PROGRAMS.iter().for_each(|program| build(program, &golden));
    }
    let digests = SCENARIOS.map(|name| format!("{} {name}\n", digest_of(name, &golden))).concat();
    if update.is_ok() {
        fs::write(golden.join("digests"), &digests).expect("the folder is writable");
    }
    assert!(
        digests == fs::read_to_string(golden.join("digests")).expect("they are committed"),
        "guests see something else than they did. If that is meant, run \
         `UPDATE_GOLDEN=1 cargo test --test golden`. The digests are now:\n{digests}"
    );
}

fn digest_of(name: &str, golden: &Path) -> String {
    let bench = Bench::default();
    execute(Command::new("cp").arg("-R").arg(golden.join("root")).arg(bench.path(""))).expect(0);
    let scenario = fs::read_to_string(golden.join(name).with_extension("yaml"));
    bench.run(&scenario.expect("it is committed"), "run", "").expect(0);
    bench.digest("run")
}

fn build(program: &str, golden: &Path) {
    let flags = "-static -Os -s -D_GNU_SOURCE -Dstrerrorname_np=strerror -Dsigabbrev_np=strsignal \
                 -I guests -idirafter /usr/include -idirafter /usr/include/x86_64-linux-gnu";
    let mut compiler = Command::new("musl-gcc");
    compiler.args(flags.split_whitespace()).arg(format!("programs/{program}.c"));
    compiler.arg("-o").arg(golden.join("root/bin").join(program));
    execute(compiler.current_dir(root().join("tests"))).expect(0);
}
