//! What a run keeps about how it was made, so that it can be made again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelock_inputs::Listing;
use tidelock_scenario::{Course, Scenario};
use tidelock_trace::{Draft, Manifest, Run, layout};

use crate::{Error, Result};

const SCENARIO: &str = "scenario.yaml";

/// The manifest's `settings`.
#[derive(Serialize, Deserialize)]
struct Settings {
    /// Where the scenario was. Its programs are looked for relative to that.
    scenario: PathBuf,
    /// By the names that the scenario gives them. Each is attached under its place in this list.
    side_files: Vec<String>,
    #[serde(flatten)]
    course: Course,
}

pub struct Recipe {
    pub scenario: Scenario,
    pub seed: u64,
    /// What the guests looked at.
    pub inputs: Listing,
}

fn side_file(index: usize) -> String {
    format!("side/{index}")
}

/// Returns the settings for the manifest.
pub(crate) fn attach(scenario: &Scenario, draft: &Draft) -> Result<serde_json::Value> {
    draft.attach(SCENARIO, scenario.text().as_bytes())?;
    for (index, bytes) in scenario.side_files().values().enumerate() {
        draft.attach(&side_file(index), bytes)?;
    }
    let settings = Settings {
        scenario: scenario.absolute_path().to_string_lossy().into_owned().into(),
        side_files: scenario.side_files().keys().cloned().collect(),
        course: scenario.course().clone(),
    };
    Ok(serde_json::json!(settings))
}

impl Recipe {
    /// Where a run keeps its scenario's text.
    pub fn scenario_in(run: &Path) -> PathBuf {
        run.join(layout::ATTACHMENTS).join(SCENARIO)
    }

    pub fn of(run: &Run) -> Result<Self> {
        Self::read(run.manifest(), &|name| Ok(run.attachment(name)?))
    }

    /// For a run whose trace may be in a form that this version can't read.
    pub fn in_folder(folder: &Path, manifest: &Manifest) -> Result<Self> {
        Self::read(manifest, &|name| Ok(manifest.attachment(folder, name)?))
    }

    /// `attachment` reads what the run has under a name.
    pub(crate) fn read(
        manifest: &Manifest,
        attachment: &dyn Fn(&str) -> Result<Vec<u8>>,
    ) -> Result<Self> {
        let malformed = |error: serde_json::Error| Error::Recipe(error.to_string());
        let settings = Settings::deserialize(&manifest.settings).map_err(malformed)?;
        let inputs = Listing::deserialize(&manifest.inputs).map_err(malformed)?;
        let mut side_files = BTreeMap::new();
        for (index, name) in settings.side_files.into_iter().enumerate() {
            side_files.insert(name, attachment(&side_file(index))?);
        }
        let text = attachment(SCENARIO)?;
        let scenario =
            Scenario::parse(&String::from_utf8_lossy(&text), &settings.scenario, &side_files)?;
        Ok(Self { scenario: scenario.on_course(settings.course)?, seed: manifest.seed, inputs })
    }
}
