//! What a sweep runs. Its hash is the sweep's identity, which every result carries, so a different
//! scenario, program or simulator can never mix in.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidelock_inputs::{ContentFolder, Contents, Hash, Listing};
use tidelock_scenario::{Course, Scenario};

use crate::{Error, Result};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Definition {
    pub version: String,
    /// Where the scenario was. It is stored empty, so that it is no part of the hash.
    pub path: PathBuf,
    /// Its name on a fleet. So two sweeps of one scenario there may see different files.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub name: String,
    /// How many stores of that name had been deleted. A deleted sweep's id is never used again.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub generation: u64,
    pub text: String,
    #[serde(default)]
    pub course: Course,
    /// Such as a graph, and the files of checkers.
    pub side_files: BTreeMap<String, Hash>,
    pub keeps_payloads: bool,
    /// How many the scenario starts, and one for each host that starts none.
    pub processes: u64,
    /// The start of the bundle: the programs, and the folders that the scenario includes.
    pub inputs: Listing,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

impl Definition {
    /// The name of the scenario's file. It is repeated for each run, so a forged one is cut to Linux's `NAME_MAX`.
    pub fn file_name(&self) -> String {
        const NAME_MAX: usize = 255;
        let name = self.path.file_name().unwrap_or_default().as_encoded_bytes();
        String::from_utf8_lossy(&name[..name.len().min(NAME_MAX)]).into()
    }

    pub fn has_checkers(&self) -> bool {
        !tidelock_scenario::checker_commands(&self.text).is_empty()
    }

    /// `version` is that of the program that is to make or judge its runs.
    pub fn require_version(&self, version: &str) -> Result<()> {
        if self.version == version {
            return Ok(());
        }
        let problem = format!("the sweep is for Tidelock {}, and this is {version}", self.version);
        Err(Error::refused(problem, "use that version, or sweep into another store"))
    }

    /// What would make `other`'s results differ from ours, apart from the files that guests read.
    pub fn difference(&self, other: &Self) -> Option<&'static str> {
        let comparisons = [
            (self.text == other.text, "another scenario"),
            (self.course.fork == other.course.fork, "another choice of --fork-at"),
            (self.course == other.course, "the other choice of --chaos"),
            (self.side_files == other.side_files, "another checker, or other side files"),
            (self.keeps_payloads == other.keeps_payloads, "the other choice of --payloads"),
        ];
        comparisons.into_iter().find_map(|(is_equal, what)| (!is_equal).then_some(what))
    }

    /// The contents that are needed beside those that guests read.
    pub fn files(&self) -> impl Iterator<Item = Hash> {
        self.side_files.values().copied()
    }

    pub fn scenario(&self, contents: &ContentFolder) -> Result<Scenario> {
        let mut side_files = BTreeMap::new();
        for (name, &hash) in &self.side_files {
            let bytes = Some(contents.read(hash)?).filter(|bytes| Hash::of(bytes) == hash);
            side_files.insert(name.clone(), bytes.ok_or(tidelock_inputs::Error::Damaged(hash))?);
        }
        Ok(Scenario::parse(&self.text, &self.path, &side_files)?.on_course(self.course.clone())?)
    }
}
