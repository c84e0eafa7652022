//! What a run keeps about how it was made, so that it can be made again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelock_inputs::Listing;
use tidelock_scenario::{Course, Places, Scenario};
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
        let Written { settings, text, side_files } = Written::read(manifest, attachment)?;
        let scenario = Scenario::parse(&text, &settings.scenario, &side_files)?;
        let (scenario, inputs) = (scenario.on_course(settings.course)?, Self::inputs_of(manifest)?);
        Ok(Self { scenario, seed: manifest.seed, inputs })
    }

    /// What the guests looked at. This and [`Self::places_of`] are for commands that only read a run.
    pub fn inputs_of(manifest: &Manifest) -> Result<Listing> {
        Listing::deserialize(&manifest.inputs).map_err(malformed)
    }

    pub fn places_of(folder: &Path, manifest: &Manifest) -> Result<Places> {
        let written = Written::read(manifest, &|name| Ok(manifest.attachment(folder, name)?))?;
        Ok(Places::parse(&written.text, &written.settings.scenario, &written.side_files)?)
    }
}

/// A scenario as a run holds it.
struct Written {
    settings: Settings,
    text: String,
    side_files: BTreeMap<String, Vec<u8>>,
}

impl Written {
    fn read(manifest: &Manifest, attachment: &dyn Fn(&str) -> Result<Vec<u8>>) -> Result<Self> {
        let settings = Settings::deserialize(&manifest.settings).map_err(malformed)?;
        let mut side_files = BTreeMap::new();
        for (index, name) in settings.side_files.iter().enumerate() {
            side_files.insert(name.clone(), attachment(&side_file(index))?);
        }
        let text = String::from_utf8_lossy(&attachment(SCENARIO)?).into_owned();
        Ok(Self { settings, text, side_files })
    }
}

fn malformed(error: serde_json::Error) -> Error {
    Error::Recipe(error.to_string())
}
