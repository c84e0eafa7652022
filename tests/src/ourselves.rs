//! Tidelock against itself. A seed gives a small scenario, with faults and chaos, in which every host runs
//! `programs/random_threads.c`. It is run once in the plainest way, and once with horizons cut and
//! watchdog ticks sent at random, in a mixture of modes. The digests must be equal.
//!
//! A new way to compute a run joins [`MODES`]. A new feature that changes what guests see joins
//! [`FEATURES`], or else [`scenario`].

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use fastrand::Rng;
use serde_json::{Value, json};

use crate::networks::{draw_attachment, draw_nat};
use crate::{Bench, Ended, execute};

const REFERENCE: &str = "--workers 1 --strict-lockstep";

/// Options that must never change a digest. The second run takes one from each row.
const MODES: &[&[&str]] = &[
    &["--disturb"],
    &["--workers 1", "--workers 1", "--workers 2", "--workers 3"],
    &["", "", "", "--strict-lockstep"],
    &["", "", "", "--no-fast-path"],
    &["", "--no-cpuid-faulting"],
    &["", "", "", "--profile"],
    &["", "--pack"],
];

/// Options that do change it. Both runs take the same one from each row.
const FEATURES: &[&[&str]] = &[];

const FAULTS: &[&str] = &[
    r#"{ "do": "link", "latency": "1us..1ms", "loss": "0%..20%" }"#,
    r#"{ "do": "link", "reordering": "20%", "duplication": "10%", "jitter": "100us" }"#,
    r#"{ "do": "partition" }"#,
    r#"{ "do": "crash" }"#,
    r#"{ "do": "kill" }"#,
    r#"{ "do": "pause" }"#,
    r#"{ "do": "clock_jump", "by": "-1s" }"#,
    r#"{ "do": "clock_skew", "rate": "5%" }"#,
    r#"{ "do": "firewall" }"#,
    r#"{ "do": "hold" }"#,
    r#"{ "do": "throttle", "cpu_speed": "10MHz..1GHz" }"#,
];

const AIMED_FAULTS: &[&str] = &[
    r#"{ "do": "link", "peers": "host", "latency": "1us..1ms", "jitter": "100us", "loss": "10%", "for": "1ms" }"#,
    r#"{ "do": "link", "direction": "in", "reordering": "20%", "duplication": "20%" }"#,
    r#"{ "do": "hold", "ports": "1..40000", "for": "1us..500us" }"#,
    r#"{ "do": "firewall", "connection": "1..9", "for": "1us..500us" }"#,
    r#"{ "do": "reset" }"#,
    r#"{ "do": "slow_disk", "latency": "1us..100us" }"#,
    r#"{ "do": "hung_disk", "for": "1us..500us" }"#,
    r#"{ "do": "wipe", "new_address": true, "for": "1us..500us" }"#,
    r#"{ "do": "restart", "grace": "100us" }"#,
    r#"{ "do": "memory_limit", "size": "1KiB", "for": "1us..500us" }"#,
];

const OTHER_ORDERS: &[&str] = &[
    r#"{ "do": "heal", "hosts": "host" }"#,
    r#"{ "do": "quiet", "hosts": "host", "for": "1us..500us" }"#,
    r#"{ "do": "ready", "hosts": "host", "timeout": "300us" }"#,
    r#"{ "do": "upgrade", "hosts": "host", "to": "new", "signal": "SIGKILL" }"#,
    r#"{ "do": "run", "hosts": "host1", "command": "/dev/tidelock/order", "timeout": "90us" }"#,
    r#"{ "do": "crash", "hosts": "test", "for": "200us" }"#,
];

pub struct Fuzzer {
    tidelock: PathBuf,
    /// The guest, linked in two ways.
    builds: [Bench; 2],
}

impl Fuzzer {
    pub fn new(tidelock: &Path) -> Self {
        let build = |linking| {
            let bench = Bench::default();
            bench.compile("programs/random_threads.c", &[linking]);
            bench.compile("programs/random_orders.c", &[linking]);
            bench
        };
        Self { tidelock: tidelock.into(), builds: ["-static-pie", "-pie"].map(build) }
    }

    /// After a failure, both runs are kept, and the error says where.
    pub fn try_seed(&self, seed: u64) -> Result<(), String> {
        let bench = Bench::default();
        self.compare(&bench, seed)
            .map_err(|problem| format!("seed {seed}, in {}: {problem}", bench.keep().display()))
    }

    fn compare(&self, bench: &Bench, seed: u64) -> Result<(), String> {
        let mut random = Rng::with_seed(seed);
        let build = &self.builds[random.usize(..self.builds.len())];
        for program in ["random_threads", "random_orders"] {
            fs::hard_link(build.path(program), bench.path(program))
                .expect("both are temporary folders");
        }
        let mut scenario = scenario(seed, &mut random);
        attach(&mut scenario, &mut Rng::with_seed(!seed));
        if seed % 5 < 2 {
            add_driver(&mut scenario, &mut Rng::with_seed(seed));
        }
        if seed.is_multiple_of(2) {
            scenario["chaos"] = chaos(&mut Rng::with_seed(seed));
            if scenario["hosts"].get("router").is_some() {
                scenario["chaos"]["may_fail"].as_array_mut().expect("a list").push("router".into());
            }
        }
        let stays_native =
            scenario["hosts"]["host"]["processes"][0]["environment"]["STAY_NATIVE"].is_string();
        bench.write("scenario.yaml", scenario.to_string());
        let (features, modes) =
            (one_of_each(FEATURES, &mut random), one_of_each(MODES, &mut random));
        for (out, options) in [("reference", REFERENCE), ("other", &modes)] {
            // Chaos that is written out as faults must give the same run too.
            if out == "other" && seed.is_multiple_of(4) {
                bench.write(
                    "scenario.yaml",
                    self.tidelock(bench, "trace scenario reference").stdout,
                );
            }
            let command = format!("run scenario.yaml --out {out} {features} {options}");
            let Ended { code, stderr, .. } = self.tidelock(bench, &command);
            let has_left_native = stays_native && stderr.contains("is counted from");
            if code != Some(0)
                || has_left_native
                || stderr.contains("began again, because its snapshot")
            {
                return Err(format!("`{command}` ended with {code:?}\n{stderr}"));
            }
        }
        if bench.digest("reference") == bench.digest("other") {
            return Ok(());
        }
        let Ended { stdout, stderr, .. } = self.tidelock(bench, "diff reference other");
        Err(format!("`{modes}` changes the digest\n{stdout}{stderr}"))
    }

    fn tidelock(&self, bench: &Bench, arguments: &str) -> Ended {
        let mut command = Command::new(&self.tidelock);
        command.args(arguments.split_whitespace()).current_dir(bench.path(""));
        // Seeds run side by side, and each is too small to share out.
        execute(
            command.env("RAYON_NUM_THREADS", "1").env("XDG_CACHE_HOME", bench.path(Bench::CACHE)),
        )
    }
}

fn one_of<T: Copy>(choices: &[T], random: &mut Rng) -> T {
    choices[random.usize(..choices.len())]
}

fn one_of_each(rows: &[&[&str]], random: &mut Rng) -> String {
    rows.iter().map(|row| one_of(row, random)).collect::<Vec<_>>().join(" ")
}

fn chaos(random: &mut Rng) -> Value {
    let branch = |_| format!("{}us:{}", random.u32(..2_000), random.u8(..));
    let branches = Vec::from_iter((0..2).map(branch));
    json!({
        "longest_delay": one_of(&["100us", "500us"], random),
        "longest_outage": "500us",
        "may_fail": Vec::from_iter(random.bool().then_some("host")),
        "branches": branches[..random.usize(..=2)],
    })
}

/// Adds a host that orders faults, upgrades and commands, on two channels at once.
fn add_driver(scenario: &mut Value, random: &mut Rng) {
    let orders = (0..random.u8(1..12)).map(|_| {
        let mut order: Value =
            one_of(one_of(&[FAULTS, OTHER_ORDERS], random), random).parse().expect("JSON");
        if order["hosts"].is_null() {
            (order["hosts"], order["pick"], order["for"]) =
                ("host".into(), 1.into(), "1us..500us".into());
        }
        order.to_string()
    });
    let process = json!({ "path": "./random_orders", "args": Vec::from_iter(orders), "may_order": true, "expected_final_state": "running" });
    scenario["hosts"]["host"]["versions"] = json!({ "new": { "environment": { "NEW": "1" } } });
    scenario["hosts"]["test"] = json!({ "latency": "10us..50us", "processes": [process] });
}

/// Chooses the hosts' queues and TCP, and in some seeds adds hosts that are behind a NAT.
fn attach(scenario: &mut Value, random: &mut Rng) {
    let hosts = &mut scenario["hosts"];
    draw_attachment(random, &mut hosts["host"]);
    if hosts["host"]["queue"]["type"] == "codel" {
        // The whole run is far shorter than CoDel's usual interval.
        hosts["host"]["queue"] = json!({ "type": "codel", "target": "10us", "interval": "50us" });
        hosts["host"]["bandwidth_down"] = "100Mbit".into();
    }
    if random.u8(..3) == 0 {
        hosts["inside"] = hosts["host"].clone();
        (hosts["inside"]["count"], hosts["inside"]["behind"]) = (2.into(), "router".into());
        hosts["router"] = json!({ "nat": draw_nat(random), "latency": "10us..100us" });
    }
}

/// Each is set off by a time, by a call of the host that it strikes, or by a call of the first host.
fn aimed_faults(random: &mut Rng, length_us: u64) -> Vec<Value> {
    Vec::from_iter((0..random.u8(..3)).map(|_| {
        let mut fault: Value = one_of(AIMED_FAULTS, random).parse().expect("JSON");
        (fault["hosts"], fault["pick"]) = ("host".into(), 1.into());
        if random.bool() {
            fault["at"] = format!("1us..{}us", length_us * 2 / 3).into();
        } else {
            (fault["before_call"], fault["nth"]) = ("sendto".into(), random.u8(1..9).into());
            fault["on_hosts"] = random.bool().then_some("host0").into();
        }
        fault
    }))
}

fn scenario(seed: u64, random: &mut Rng) -> Value {
    let (hosts, length_us) = (random.u64(2..=3), random.u64(1_000..4_000));
    let has_avx512 = u8::from(is_x86_feature_detected!("avx512f") && random.bool());
    let mut faults = Vec::from_iter((0..random.u8(..4)).map(|_| {
        let mut fault: Value = one_of(FAULTS, random).parse().expect("JSON");
        fault["pick"] = 1.into();
        fault["at"] = format!("1us..{}us", length_us * 2 / 3).into();
        if fault["do"] != "clock_jump" {
            fault["for"] = format!("1us..{}us", length_us / 4).into();
        }
        fault
    }));
    faults.extend(aimed_faults(&mut Rng::with_seed(!seed), length_us));
    let is_counted = random.u8(..4) == 0 || faults.iter().any(|fault| fault["do"] == "throttle");
    let forking = if seed.is_multiple_of(3) { "no-fork" } else { "" };
    // In the other seeds, a timer on CPU time soon has a native host counted.
    let stays_native = !is_counted && !seed.is_multiple_of(7);
    json!({
        "general": { "stop_time": format!("{length_us}us"), "seed": seed, "cpu_budget": "20s", "first_address": "11.0.0.1" },
        "hosts": { "host": {
            "count": hosts,
            "cpus": random.u8(1..=4),
            "execution": if is_counted { "counted" } else { "native" },
            "cpu_speed": one_of(&["2GHz", "200MHz..20GHz"], random),
            "latency": one_of(&["10us..50us", "20us..500us", "2ms"], random),
            "processes": [{
                "path": "./random_threads",
                "args": format!("{hosts} {has_avx512} {} {} {forking}", u8::from(is_counted), random.u8(1..=3)),
                "environment": if stays_native { json!({ "STAY_NATIVE": "1" }) } else { json!({}) },
                "start_time": "0..100us",
                "expected_final_state": "running",
            }],
        } },
        "faults": faults,
        "checks": [{ "must_not_print": "WRONG" }],
    })
}
