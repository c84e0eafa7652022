//! Imports a Compose file or manifests whose image is `tools`, and sweeps the scenario.

use std::fs;

use serde_json::{Value, json};

use crate::images::{Layer, save};
use crate::{Bench, Ended};

pub fn with_input(input: impl AsRef<[u8]>) -> Bench {
    let bench = Bench::default();
    bench.write("tools.tar", save("tools:latest", &[Layer::base().finish()], json!({})));
    bench.write("input.yaml", input);
    bench
}

impl Bench {
    /// Returns the scenario.
    pub fn import_input(&self) -> String {
        self.tidelock("import input.yaml --out imported.yaml").expect(0);
        fs::read_to_string(self.path("imported.yaml")).expect("it was written")
    }

    /// Returns how the sweep has ended, or the import if that fails. The scenario gets `more` at its end.
    pub fn sweep_input(&self, more: &str, seeds: &str) -> Ended {
        let imported = self.tidelock("import input.yaml");
        if imported.code != Some(0) {
            return imported;
        }
        self.write(
            "s.yaml",
            fs::read_to_string(self.path("scenario.yaml")).expect("it was written") + more,
        );
        self.tidelock(&format!("sweep s.yaml --seeds {seeds} --jobs 2 --store store"))
    }
}

#[track_caller]
pub fn passes(input: &str, more: &str) {
    with_input(input).sweep_input(more, "1..4").expect(0);
}

#[track_caller]
pub fn ends_with(status: i32, input: &str, more: &str) -> Ended {
    with_input(input).sweep_input(more, "1..1").expect(status)
}

/// Returns a Compose file with the services `a`, `b` and so on, each with its script and its other keys.
pub fn compose(services: &[(&str, Value)]) -> String {
    let mut file = json!({});
    for (name, (script, keys)) in ('a'..).zip(services) {
        let service = &mut file["services"][name.to_string()];
        *service = keys.clone();
        service["image"] = json!("tools");
        service["command"] = json!(["sh", "-ec", script.replace('$', "$$")]);
    }
    file.to_string()
}
