//! Tidelock against itself, past the limit of work. Hosts with `execution: auto` run `programs/random_rounds.c`, come to
//! be counted, and compute for long enough to hold `stop_after` back. Where horizons fall decides which of their calls
//! take a fast path, so a run in strict lockstep and a disturbed one must end alike.

use fastrand::Rng;
use serde_json::{Value, json};

use crate::{Bench, Ended};

/// The folder and the options of each run.
const WAYS: &[(&str, &str)] = &[
    ("reference", "--strict-lockstep --workers 1"),
    ("plain", "--workers 2"),
    ("disturbed", "--disturb --workers 2"),
];

/// After a failure, the runs are kept, and the error says where.
pub fn try_seed(seed: u64) -> Result<(), String> {
    let bench = Bench::with_program("random_rounds");
    compare(&bench, seed)
        .map_err(|problem| format!("seed {seed}, in {}: {problem}", bench.keep().display()))
}

fn compare(bench: &Bench, seed: u64) -> Result<(), String> {
    // The way to the true limit takes three seconds, or thirty if it is disturbed. A timer on CPU time has a host
    // counted at once, and in the same way.
    let (onset, ways) = if seed % 40 == 1 { ("limit", &WAYS[..2]) } else { ("timer", WAYS) };
    let scenario = scenario(seed, onset).to_string();
    for (out, options) in ways {
        let Ended { code, stderr, .. } = bench.run(&scenario, out, options);
        let is_unfinished = code == Some(3) && stderr.contains("UnfinishedComputation");
        // A loop that is proved to wait may nap, and so stay below the limit.
        let is_as_meant = onset == "limit" || stderr.contains("is counted from");
        if code != Some(0) && !is_unfinished || !is_as_meant {
            return Err(format!("`{options}` ended with {code:?}\n{stderr}"));
        }
        if bench.digest(out) != bench.digest("reference") {
            let difference = bench.tidelock(&format!("diff reference {out}")).stdout;
            return Err(format!("`{options}` changes the digest\n{difference}"));
        }
    }
    Ok(())
}

fn scenario(seed: u64, onset: &str) -> Value {
    let random = &mut Rng::with_seed(seed);
    let process = |onset: &str, random: &mut Rng| {
        let args = format!("{} {onset}", random.u32(..));
        json!({ "path": "./random_rounds", "args": args, "expected_final_state": "running" })
    };
    let mut processes = vec![process(onset, random)];
    if random.u8(..4) == 0 {
        processes.push(process("timer", random));
    }
    if random.u8(..4) == 0 {
        processes[0]["container"] = json!({ "memory_limit": "64 MiB" });
    }
    json!({
        "general": { "stop_time": "1500ms", "stop_after": "client", "seed": seed },
        "host_option_defaults": { "latency": random.choice(["100us", "2ms"]) },
        "hosts": {
            "spinner": { "cpus": random.u8(1..=2), "cpu_speed": "200MHz", "processes": processes },
            "client": { "processes": [{ "path": "./random_rounds" }] },
        },
    })
}
