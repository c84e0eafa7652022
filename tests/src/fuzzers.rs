//! The fuzzers that run as guests. Each is set up as a `scenario.yaml`, and begins its output with
//! the number of cases that it has tried.

use std::fs;
use std::ops::RangeInclusive;

use crate::{Bench, root};

/// The names of the programs in `guests/`.
pub fn conformance_guests() -> Vec<String> {
    let files = fs::read_dir(root().join("tests/guests")).expect("the guests' folder");
    let mut names: Vec<String> = files
        .filter_map(|entry| Some(entry.ok()?.file_name().to_str()?.strip_suffix(".c")?.into()))
        .collect();
    names.sort();
    names
}

/// No entry of `allow` can tell a fuzzer from its orphans. So the fuzzer must show that it has lived to its
/// end, by the counts that it prints as it exits.
const SURVIVES: &str = r"checks: [{ must_print: '^\d+ [a-z ]+(, \d+ [a-z ]+)+$' }]";

/// For the process of a fuzzer that has `programs/supervisor.h`. Without a port, any round that has listened might be the server.
pub const READY: &str = "ready: { port: 23456 }";

/// Gives the entry `host` of `scenario` orphans that may crash, or exit with whatever status they have drawn.
pub fn with_wild_orphans(scenario: &str) -> String {
    let exits = (1..=255).map(|status| format!("{{ exit: {status} }}"));
    let crashes = ["ILL", "TRAP", "ABRT", "BUS", "FPE", "SEGV", "SYS"];
    let entries =
        Vec::from_iter(exits.chain(crashes.map(|name| format!("{{ signal: SIG{name} }}"))));
    let host = format!(" host: {{ allow: [{}],", entries.join(", "));
    format!("{}{SURVIVES}\n", scenario.replace(" host: {", &host))
}

/// `programs/random_calls.c` or `programs/random_programs.c`.
pub fn random(program: &str, seed: u32, cases: u64) -> Bench {
    let ready = if program == "random_calls" { READY } else { "" };
    let process = format!("path: ./{program}, args: {seed} {cases}, {ready}");
    with_scenario(Bench::with_program(program), &process)
}

/// A conformance guest whose calls `programs/call_mutator.c` spoils.
pub fn with_mutated_calls(guest: &str, seed: u32, cases: u64) -> Bench {
    let (bench, call_mutator) = (Bench::default(), root().join("tests/programs/call_mutator.c"));
    bench.compile(&format!("guests/{guest}.c"), &[&call_mutator.to_string_lossy()]);
    with_scenario(
        bench,
        &format!("path: ./{guest}, environment: {{ MUTATE_CALLS: {seed} {cases} }}, {READY}"),
    )
}

/// Random series of requests to netlink, each followed by damaged copies. This one prints nothing.
pub fn damaged_netlink(seeds: RangeInclusive<u64>) -> Bench {
    let (bench, (first, last)) = (Bench::default(), seeds.into_inner());
    let program = fs::read(root().join("tests/programs/routes/random_netlink.py"));
    bench.write("program.py", program.expect("the fuzzer's source"));
    let process =
        format!("{{ path: /usr/bin/python3, args: /scenario/program.py {first} {last} --damage }}");
    let host = format!("{{ user: root, absent: ['sendmsg:*'], processes: [{process}] }}");
    let scenario = format!("{{ general: {{ stop_time: 1h }}, hosts: {{ host: {host} }} }}");
    bench.write("scenario.yaml", scenario);
    bench
}

/// Where we lack something, the guest goes on to its next case. The power fails at the very end, so
/// that the model of the disk follows every call, and then has to deal with the dirty pages.
fn with_scenario(bench: Bench, process: &str) -> Bench {
    let general = "general: { stop_time: 100000h, memory_budget: 4 GiB }";
    let settings = "absent: ['*', ia32], user: root, dirty_expire: 100000h";
    let hosts = format!(
        "{}hosts: {{ host: {{ {settings}, processes: [{{ {process} }}] }} }}",
        crate::MAY_CRASH
    );
    let faults = "faults: [{ do: crash, at: 99999h }]";
    bench.write("scenario.yaml", with_wild_orphans(&format!("{general}\n{hosts}\n{faults}\n")));
    bench
}
