//! Scenarios drawn at random, to be hard on the engine's scheduler: latencies from a nanosecond to seconds,
//! graphs, hosts that are idle or slow, faults and early stops. Any number of workers must come to
//! the digest that strict lockstep has on one.
//!
//! `SCENARIOS=2000 cargo test --test schedules` draws more of them.

use std::env;

use fastrand::Rng;
use libtest_mimic::{Arguments, Failed, Trial};
use serde_json::{Map, Value, json};
use tidelock_tests::Bench;

fn main() {
    let count = env::var("SCENARIOS").map_or(32, |count| count.parse().expect("a number"));
    let trials = (1..=count).map(|seed| Trial::test(format!("seed_{seed}"), move || agrees(seed)));
    let with_notices = (1..=count / 2)
        .map(|seed| Trial::test(format!("notices_{seed}"), move || agrees_with_notices(seed)));
    let with_bets = (1..=count / 2)
        .map(|seed| Trial::test(format!("bets_{seed}"), move || agrees_with_bets(seed)));
    let trials = trials.chain(with_notices).chain(with_bets);
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}

/// A disturbed run bets on peers and has regions however few its hosts are, and under faults too.
fn agrees_with_bets(seed: u64) -> Result<(), Failed> {
    let mut draw = Draw::new(seed);
    draw.hosts = draw.hosts.min(20);
    let mut scenario = draw.scenario(seed);
    draw.make_subscribers(&mut scenario);
    if draw.percent(25) {
        draw.add_notices(&mut scenario);
    }
    let bench = Bench::with_program("subscriber");
    let ended = bench.run(&scenario.to_string(), "run", "--workers 1 --strict-lockstep");
    if !matches!(ended.code, Some(0 | 1 | 3)) {
        return Err(format!("{}\n{scenario}", ended.stderr).into());
    }
    for workers in ["1", "3", "1 --pack"] {
        let replayed =
            bench.tidelock(&format!("replay run --disturb --workers {workers}")).expect(0);
        assert!(!replayed.stderr.contains("does otherwise"), "{}", replayed.stderr);
    }
    Ok(())
}

fn agrees(seed: u64) -> Result<(), Failed> {
    compare(&Draw::new(seed).scenario(seed), &[0, 3]).map(drop)
}

/// What is never ready fails the run, which is no matter here.
fn agrees_with_notices(seed: u64) -> Result<(), Failed> {
    let mut draw = Draw::new(seed);
    let mut scenario = draw.scenario(seed);
    draw.add_notices(&mut scenario);
    let bench = compare(&scenario, &[0, 1, 3])?;
    bench.tidelock("replay run --host host1").expect(0);
    Ok(())
}

fn compare(scenario: &Value, exits: &[i32]) -> Result<Bench, Failed> {
    let bench = Bench::with_program("random_traffic");
    let ended = bench.run(&scenario.to_string(), "run", "--workers 1 --strict-lockstep");
    if !ended.code.is_some_and(|code| exits.contains(&code)) {
        return Err(format!("{}\n{scenario}", ended.stderr).into());
    }
    bench.tidelock("verify run").expect(0);
    for workers in ["1", "2", "3", "8", "3 --strict-lockstep"] {
        bench.tidelock(&format!("replay run --workers {workers}")).expect(0);
    }
    Ok(bench)
}

/// A scenario's hosts take theirs from one of these.
const LATENCIES: [&[&str]; 7] = [
    &["1ns", "2ns", "1us"],
    &["1us", "50us", "1ms"],
    &["5ms"],
    &["1ms..120ms"],
    &["1ns", "100ms"],
    &["10us..5ms", "300ms"],
    &["1ms", "2s"],
];

const FAULTS: [&str; 10] = [
    r#"{ "do": "link", "latency": "1ns" }"#,
    r#"{ "do": "link", "latency": "1us..1ms" }"#,
    r#"{ "do": "link", "latency": "1ms..500ms" }"#,
    r#"{ "do": "link", "reordering": "20%", "duplication": "10%" }"#,
    r#"{ "do": "link", "jitter": "10ms", "bandwidth": "1Mbit" }"#,
    r#"{ "do": "partition" }"#,
    r#"{ "do": "crash" }"#,
    r#"{ "do": "kill" }"#,
    r#"{ "do": "pause" }"#,
    r#"{ "do": "clock_skew", "rate": "5%" }"#,
];

struct Draw {
    random: Rng,
    hosts: u64,
    length_us: u64,
}

impl Draw {
    fn new(seed: u64) -> Self {
        let mut draw = Self { random: Rng::with_seed(seed), hosts: 0, length_us: 0 };
        draw.hosts = draw.one_of(&[2, 2, 3, 4, 5, 8, 20, 60]);
        draw.length_us = draw.one_of(&[20_000, 400_000, 2_000_000, 20_000_000]);
        draw
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.usize(..choices.len())]
    }

    fn percent(&mut self, chance: u8) -> bool {
        self.random.u8(..100) < chance
    }

    fn scenario(&mut self, seed: u64) -> Value {
        let nodes = self.one_of(&[0, 0, 0, 1, 3, 5]);
        let latencies =
            if nodes > 0 && self.random.bool() { &["0"] } else { self.one_of(&LATENCIES) };
        let (idle, stopping) = (self.one_of(&[0, 0, 50, 90]), self.one_of(&[0, 0, 0, 10, 50]));
        let mut hosts = Map::new();
        for index in 0..self.hosts {
            let (is_idle, stops) = (index > 0 && self.percent(idle), self.percent(stopping));
            let mut host = self.host(latencies, is_idle, stops);
            if nodes > 0 {
                host["network_node_id"] = self.random.u64(..nodes).into();
            }
            hosts.insert(format!("host{index}"), host);
        }
        let faults = Vec::from_iter((0..self.one_of(&[0, 1, 3, 6])).map(|_| self.fault()));
        let general = json!({ "stop_time": format!("{}us", self.length_us), "seed": seed, "first_address": "11.0.0.1" });
        let mut scenario = json!({ "general": general, "hosts": hosts, "faults": faults });
        if nodes > 0 {
            scenario["network"] =
                json!({ "graph": { "type": "gml", "inline": self.graph(nodes) } });
        }
        scenario
    }

    /// Has the first hosts serve, and the others be their clients.
    fn make_subscribers(&mut self, scenario: &mut Value) {
        let servers = self.random.u64(1..=(self.hosts / 2).min(6));
        for index in 0..self.hosts {
            let gap_us = self.length_us / self.one_of(&[10, 100]);
            let trouble_us = if self.percent(5) { self.random.u64(1..self.length_us) } else { 0 };
            let (role, others) =
                if index < servers { ("serve", self.hosts) } else { ("ask", servers) };
            let host = &mut scenario["hosts"][format!("host{index}")];
            host["ip_addr"] = format!("11.0.0.{}", index + 1).into();
            host["processes"][0]["path"] = "./subscriber".into();
            host["processes"][0]["args"] = format!("{role} {gap_us} {trouble_us} {others}").into();
        }
    }

    /// Has hosts wait for each other, faults wait for hosts, and the run end early.
    fn add_notices(&mut self, scenario: &mut Value) {
        for index in 0..self.hosts {
            let host = &mut scenario["hosts"][format!("host{index}")];
            let seconds = self.random.u64(..self.length_us / 2) as f64 / 1e6;
            let mut step = json!({ "path": "sleep", "args": format!("{seconds:.6}") });
            if index > 0 && self.random.bool() {
                let waiter = if self.random.bool() { &mut step } else { &mut host["processes"][0] };
                waiter["after"] =
                    json!(format!("host{}/{}", self.random.u64(..index), self.random.u8(..2)));
            }
            if self.percent(10) {
                step["expected_final_state"] = json!({ "exited": 1 });
                step["restart"] = self.one_of(&[Some("always"), None]).into();
            }
            host["processes"].as_array_mut().expect("a list").push(step);
        }
        for key in ["faults_after", "stop_after"] {
            let hosts = [(); 2].map(|()| format!("host{}", self.random.u64(..self.hosts)));
            scenario["general"][key] = json!(self.random.bool().then_some(hosts));
        }
        scenario["general"]["stop_at_first_failure"] = self.random.bool().into();
    }

    fn host(&mut self, latencies: &[&str], is_idle: bool, stops: bool) -> Value {
        let utterances = self.one_of(&[3, 20, 1500 / self.hosts]);
        let gap_us = if is_idle { 0 } else { self.length_us / utterances };
        let max_work = self.one_of(&[0, 0, 20_000, 2_000_000]);
        let stop_us = if stops { self.random.u64(1..self.length_us) } else { 0 };
        json!({
            "latency": self.one_of(latencies),
            "bandwidth": self.one_of(&["200Kbit", "1Mbit..100Mbit", "1Gbit", "100Gbit"]),
            "jitter": self.one_of(&["0", "0", "0", "1us", "50ms"]),
            "loss": self.one_of(&["0", "0", "3%"]),
            "processes": [{
                "path": "./random_traffic",
                "args": format!("{} {gap_us} {max_work} {stop_us}", self.hosts),
                "start_time": format!("0..{}us", self.one_of(&[0, 0, self.length_us / 2])),
                "expected_final_state": "running",
            }],
        })
    }

    fn fault(&mut self) -> Value {
        let mut fault: Value = self.one_of(&FAULTS).parse().expect("JSON");
        fault["pick"] = self.random.u64(1..=self.hosts / 2).into();
        fault["every"] = format!("{}us", self.length_us / 3).into();
        fault["for"] = format!("1us..{}us", self.length_us / 5).into();
        fault
    }

    /// Directed, so that the way there and the way back differ.
    fn graph(&mut self, nodes: u64) -> String {
        let latencies = self.one_of(&[["1 ns", "1 us", "3 ms"], ["2 ms", "80 ms", "150 ms"]]);
        let mut text = String::from("graph [ directed 1\n");
        for source in 0..nodes {
            text += &format!("node [ id {source} ]\n");
            for target in 0..nodes {
                let latency = self.one_of(&latencies);
                text += &format!("edge [ source {source} target {target} latency {latency:?} ]\n");
            }
        }
        text + "]"
    }
}
