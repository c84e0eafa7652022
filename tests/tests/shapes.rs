//! A service has one life cycle. So under the same faults, a server goes through the same states, prints the same
//! and gets the same verdict, however it is started.
//!
//! `SCENARIOS=200 cargo test --test shapes` draws more of them.

use fastrand::Rng;
use serde_json::{Value, json};
use tidelock_tests::Bench;
use tidelock_tests::services::lasting_states;

/// All of them ignore `SIGUSR1`. One that ends with `&` has daemons.
const SHAPES: [&str; 7] = [
    "exec SERVER",
    "SERVER; exit $?",
    "SERVER &",
    "SERVER & sleep 1d &",
    "exec > >(exec tee log); exec SERVER",
    "set -o pipefail; SERVER | tee log",
    "SERVER | tee log &",
];
const IGNORED: &str = "kill, signal: SIGUSR1";
/// `FOR` stands for a time.
const FAULTS: [&str; 10] = [
    "kill",
    "kill, for: FOR",
    "kill, signal: SIGTERM",
    "kill, signal: SIGTERM, for: FOR",
    "restart",
    "restart, grace: 2500ms",
    "upgrade, to: original, grace: 2500ms",
    "pause, for: FOR",
    "crash, for: FOR",
    IGNORED,
];

#[derive(Debug)]
struct Case {
    ending: &'static str,
    policy: &'static str,
    /// Each with its second. Those are whole, so that many faults begin and end together.
    faults: Vec<(u64, String)>,
}

impl Case {
    fn draw(random: &mut Rng) -> Self {
        let count = random.usize(..6);
        let faults = Vec::from_iter((0..count).map(|_| {
            let lasts = format!("{}s", random.u64(1..5));
            (random.u64(1..22), random.choice(FAULTS).unwrap().replace("FOR", &lasts))
        }));
        let policies = [
            "",
            "restart: on_failure, restart_delay: 2.3s",
            "restart: always, restart_delay: 0.3s",
        ];
        let ending = random.choice(["none", "exit1", "crash"]).unwrap();
        Self { ending, policy: random.choice(policies).unwrap(), faults }
    }

    /// A host for each shape. The first is spared the signal that all ignore.
    fn scenario(&self) -> String {
        let (mut hosts, mut faults) = (String::new(), String::new());
        for (number, shape) in SHAPES.iter().enumerate() {
            let script =
                shape.replace("SERVER", &format!("/scenario/shaped_server {}", self.ending));
            let state = if shape.ends_with('&') { "{ exited: 0 }" } else { "running" };
            hosts += &format!(
                "  h{number}:\n    versions: {{ other: {{ args: none }} }}\n    processes: [{{ path: bash, args: {}, \
                 ready: {{ prints: up }}, expected_final_state: {state}, {} }}]\n",
                json!(["-c", format!("trap '' USR1; {script}")]),
                self.policy
            );
            for (at, fault) in
                self.faults.iter().filter(|(_, fault)| number > 0 || fault != IGNORED)
            {
                let at = if fault == IGNORED { format!("{at}.7") } else { at.to_string() };
                faults += &format!("{{ at: {at}s, hosts: h{number}, do: {fault} }}, ");
            }
        }
        format!("general: {{ stop_time: 30s }}\nhosts:\n{hosts}faults: [{faults}]")
    }
}

/// A host's states, what it printed, and whether it is blamed.
fn story(bench: &Bench, manifest: &Value, host: &str) -> (Vec<(u64, String)>, String, bool) {
    let mut failures = manifest["failures"].as_array().into_iter().flatten();
    let is_blamed = failures.any(|failure| failure["host"] == host);
    (lasting_states(bench, host), bench.output("run", host, "stdout"), is_blamed)
}

#[test]
fn a_server_has_the_same_life_in_every_shape() {
    for seed in 1..=std::env::var("SCENARIOS").map_or(40, |count| count.parse().unwrap()) {
        let (bench, case) =
            (Bench::with_program("shaped_server"), Case::draw(&mut Rng::with_seed(seed)));
        let ended = bench.run(&case.scenario(), "run", "");
        assert!(matches!(ended.code, Some(0 | 1)), "{}", ended.stderr);
        let manifest = bench.json("run/manifest.json");
        let plain = story(&bench, &manifest, "h0");
        assert_eq!(plain.2, case.ending != "none" && plain.1.contains("15\n"), "{case:?}");
        for (number, shape) in SHAPES.iter().enumerate().skip(1) {
            assert_eq!(story(&bench, &manifest, &format!("h{number}")), plain, "{shape}: {case:?}");
        }
    }
}
