//! What the tests of sweeps have in common.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tidelock_ledger::Hash;

use crate::{Bench, Ended, alone, binary};

/// Each seed prints other bytes, and is then held by `gate`.
pub const TINY: &str = "\
general: { stop_time: 1 s }
hosts: { host: { processes: [{ path: /usr/bin/od, args: -An -N8 -tx8 /dev/urandom }] } }
checks: [{ name: gate, run: ./gate, timeout: 10 min }]
";

/// A checker runs on the real machine, so it lets a test stop a worker in the middle of a seed. A
/// seed whose output is in the file `$POISON` kills its run, or with `$KILLS_WORKER` its worker.
const GATE: &str = r#"#!/bin/sh
if [ -s "$POISON" ] && grep -qrFf "$POISON" .; then
    [ -n "$KILLS_WORKER" ] && kill -KILL $(cut -d' ' -f4 /proc/$PPID/stat)
    kill -KILL $PPID
fi
while [ -e "$GATE" ] && kill -0 $PPID; do touch "$GATE.reached"; sleep 0.05; done
"#;

pub fn tiny_bench() -> Bench {
    let bench = Bench::default();
    bench.write("tiny/scenario.yaml", TINY);
    bench.write("tiny/gate", GATE);
    make_executable(&bench.path("tiny/gate"));
    bench
}

/// A bench with `s.yaml`, whose checker is whatever the shell commands in `$HOOK` do.
pub fn hooked_bench(program: &str, arguments: &str) -> Bench {
    let bench = Bench::default();
    let checks = r#"checks: [{ name: hook, run: [sh, -c, 'eval "$HOOK"'], timeout: 10 min }]"#;
    bench.write("s.yaml", alone(program, arguments) + checks);
    bench
}

pub fn make_executable(path: &Path) {
    fs::set_permissions(path, PermissionsExt::from_mode(0o755)).expect("the file is ours");
}

/// Has the gate recognise `seed`.
pub fn write_poison(bench: &Bench, seed: u64) {
    bench.tidelock(&format!("run tiny/scenario.yaml --seed {seed} --out poisoned")).expect(0);
    bench.write("poison", bench.output("poisoned", "host", "stdout"));
}

/// The lines of `results --json` by seed, of which none may come twice.
pub fn by_seed(results: &Ended) -> BTreeMap<u64, serde_json::Value> {
    let lines = results.stdout.lines().map(|line| serde_json::from_str(line).expect("JSON"));
    let keyed = lines.map(|line: serde_json::Value| (line["seed"].as_u64().expect("a seed"), line));
    let by_seed: BTreeMap<_, _> = keyed.collect();
    assert_eq!(by_seed.len(), results.stdout.lines().count(), "{}", results.stdout);
    by_seed
}

/// Every result must have the digest of a plain run.
pub fn compare_with_plain_runs(
    bench: &Bench,
    scenario: &str,
    results: &BTreeMap<u64, serde_json::Value>,
) {
    let compare = |(seed, result): &(&u64, &serde_json::Value)| {
        let out = format!("plain/{seed}");
        if !bench.path(&out).exists() {
            bench.tidelock(&format!("run {scenario} --seed {seed} --out {out}")).says("digest");
        }
        assert_eq!(result["digest"], bench.digest(&out), "seed {seed}");
    };
    let results: Vec<_> = results.iter().collect();
    std::thread::scope(|scope| {
        for some in results.chunks(results.len() / 4 + 1) {
            scope.spawn(|| some.iter().for_each(compare));
        }
    });
}

/// Makes `./other`, which is this Tidelock under another version. Returns its hash.
pub fn make_another_build(bench: &Bench) -> Hash {
    let version = bench.tidelock("--version").stdout;
    // The compiler may have cut the version into words of eight bytes, so only its start is sought.
    let version = version.split(' ').nth(1).expect("it is ours");
    let start = &version.as_bytes()[..version.find('+').expect("it is ours") + 2];
    let mut bytes = fs::read(binary("tidelock")).expect("it is ours");
    let is_there = |&place: &usize| bytes[place] == start[0] && bytes[place..].starts_with(start);
    let places = Vec::from_iter((0..bytes.len()).filter(is_there));
    places.into_iter().for_each(|place| bytes[place + start.len() - 1] = b'x');
    bench.write("other", &bytes);
    make_executable(&bench.path("other"));
    Hash::of(&bytes)
}
