//! What whole Driftnets and their replays cost by default, against the older build's with `--no-pack`, and a sweep of them.

use std::time::Duration;

use super::super::scenarios::{self, stop_at};
use super::cases::{Case, Figure, fixed};

pub fn all() -> Vec<Case> {
    let mut cases = Vec::new();
    for (name, steady, length_s) in [
        ("full", scenarios::driftnet(), 60),
        ("5ms", scenarios::driftnet_at_5_ms(), 20),
        ("regions", scenarios::driftnet_in_regions(), 20),
    ] {
        let scenario = stop_at(&fixed(&steady.text), Duration::from_secs(length_s));
        for (group, command) in [
            ("finished", "run scenario.yaml --workers 1 --out out"),
            ("replayed", "replay kept/run --workers 1 --out out"),
        ] {
            let case = Case::new(&format!("{group}/{name}"), &scenario, command, Figure::Cpu);
            // That run also shows whether packing pays, as a sweep's first does.
            let before = vec!["run scenario.yaml --out kept/run".into()];
            cases.push(Case { before, old_option: Some("--no-pack"), ..case });
        }
    }
    let scenario = stop_at(&fixed(scenarios::FULL), Duration::from_secs(20));
    let sweep = "sweep scenario.yaml --seeds 1..32 --store out";
    cases.push(Case::new("swept/full", &scenario, sweep, Figure::CpuOfAll));
    cases
}
