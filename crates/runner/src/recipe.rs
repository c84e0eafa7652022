//! What a run keeps about how it was made, so that it can be made again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tidelock_inputs::Listing;
use tidelock_scenario::{Course, Edition, Places, Scenario};
use tidelock_trace::{Draft, Manifest, Run, Settings, layout};
use tidelock_untrusted::Readers;

use crate::{Error, Result};

const SCENARIO: &str = "scenario.yaml";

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
pub(crate) fn attach(scenario: &Scenario, draft: &Draft) -> Result<Settings> {
    draft.attach(SCENARIO, scenario.text().as_bytes())?;
    for (index, bytes) in scenario.side_files().values().enumerate() {
        draft.attach(&side_file(index), bytes)?;
    }
    tidelock_trace::confine_attachments(
        draft.path(),
        crate::files::readers_of_attachments(scenario.places()),
    )?;
    let Course { chaos, branches, fork } = scenario.course();
    Ok(Settings {
        scenario: scenario.absolute_path().to_string_lossy().into_owned().into(),
        side_files: scenario.side_files().keys().cloned().collect(),
        chaos: *chaos,
        branches: branches.iter().map(ToString::to_string).collect(),
        fork: fork.as_ref().map(ToString::to_string),
        draws_of_format_7: scenario.edition() == Edition::UntilFormat7,
        defaults_of_format_9: scenario.edition() == Edition::UntilFormat9,
        edition_of_format_10: scenario.edition() == Edition::UntilFormat10,
        edition_of_format_11: scenario.edition() == Edition::UntilFormat11,
        date_ns: Some(scenario.date().start()),
        ..Settings::default()
    })
}

impl Recipe {
    /// Where a run keeps its scenario's text.
    pub fn scenario_in(run: &Path) -> PathBuf {
        run.join(layout::ATTACHMENTS).join(SCENARIO)
    }

    /// Returns who may read the scenario and the side files that the folder `run` holds.
    pub fn readers_in(run: &Path) -> Readers {
        Readers::at(&run.join(layout::ATTACHMENTS))
    }

    pub fn of(run: &Run) -> Result<Self> {
        Self::read(
            run.manifest(),
            Self::readers_in(run.folder()),
            &|name| Ok(run.attachment(name)?),
        )
    }

    /// For a run whose trace may be in a form that this version can't read.
    pub fn in_folder(folder: &Path, manifest: &Manifest) -> Result<Self> {
        Self::read(manifest, Self::readers_in(folder), &|name| {
            Ok(manifest.attachment(folder, name)?)
        })
    }

    /// `attachment` reads what the run has under a name, which only `readers` may.
    pub(crate) fn read(
        manifest: &Manifest,
        readers: Readers,
        attachment: &dyn Fn(&str) -> Result<Vec<u8>>,
    ) -> Result<Self> {
        let Written { text, side_files } = Written::read(manifest, attachment)?;
        let Settings { scenario: path, chaos, branches, fork, .. } = &manifest.settings;
        let branches: std::result::Result<_, _> =
            branches.iter().map(|text| text.parse()).collect();
        let fork = fork.as_deref().map(str::parse).transpose().map_err(Error::Recipe)?;
        let course = Course { chaos: *chaos, branches: branches.map_err(Error::Recipe)?, fork };
        let scenario = Scenario::parse_as(edition_of(manifest), &text, path, &side_files)?;
        let (scenario, inputs) =
            (scenario.only_for(readers).on_course(course)?, Self::inputs_of(manifest)?);
        Ok(Self { scenario, seed: manifest.seed, inputs })
    }

    /// What the guests looked at. This and [`Self::places_of`] are for commands that only read a run.
    pub fn inputs_of(manifest: &Manifest) -> Result<Listing> {
        Listing::deserialize(&manifest.inputs).map_err(|error| Error::Recipe(error.to_string()))
    }

    pub fn places_of(folder: &Path, manifest: &Manifest) -> Result<Places> {
        let written = Written::read(manifest, &|name| Ok(manifest.attachment(folder, name)?))?;
        Ok(Places::parse(&written.text, &manifest.settings.scenario, &written.side_files)?)
    }
}

fn edition_of(Manifest { format, settings, .. }: &Manifest) -> Edition {
    if *format <= 7 || settings.draws_of_format_7 {
        Edition::UntilFormat7
    } else if settings.date_ns.is_none() || settings.defaults_of_format_9 {
        Edition::UntilFormat9
    } else if *format <= 10 || settings.edition_of_format_10 {
        Edition::UntilFormat10
    } else if *format <= 11 || settings.edition_of_format_11 {
        Edition::UntilFormat11
    } else {
        Edition::Current
    }
}

/// A scenario as a run holds it.
struct Written {
    text: String,
    side_files: BTreeMap<String, Vec<u8>>,
}

impl Written {
    fn read(manifest: &Manifest, attachment: &dyn Fn(&str) -> Result<Vec<u8>>) -> Result<Self> {
        let mut side_files = BTreeMap::new();
        for (index, name) in manifest.settings.side_files.iter().enumerate() {
            side_files.insert(name.clone(), attachment(&side_file(index))?);
        }
        let text = String::from_utf8_lossy(&attachment(SCENARIO)?).into_owned();
        Ok(Self { text, side_files })
    }
}
