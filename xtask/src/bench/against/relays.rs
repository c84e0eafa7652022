//! What a relay costs that never waits, and counts its rounds: `bench/counting_relay.*`, for two simulated seconds.

use super::cases::{Case, Figure};

pub fn all() -> Vec<Case> {
    let mut cases = Vec::new();
    for (language, program) in [
        ("c", "./relay-c, args:"),
        ("go", "./relay-go, args:"),
        ("python", "python3, args: -BS /scenario/counting_relay.py"),
    ] {
        for (name, way) in [("polls", "epoll"), ("clock", "clock")] {
            let scenario = format!(
                "general: {{ stop_time: 2s }}
hosts:
  spinner: {{ processes: [{{ path: {program} {way}, expected_final_state: running }}] }}
  user: {{ latency: 5ms, processes: [{{ path: ./relay-c, args: ask spinner, expected_final_state: running }}] }}\n"
            );
            let (name, run) = (format!("relays/{language}-{name}"), "run scenario.yaml --workers 1 --out out");
            cases.push(Case::new(&name, &scenario, run, Figure::Cpu));
        }
    }
    cases
}
