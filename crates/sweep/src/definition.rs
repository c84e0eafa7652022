//! What a sweep runs. Its hash is the sweep's identity, which every result carries, so a different
//! scenario, program or simulator can never mix in.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidelock_inputs::{ContentFolder, Contents, Hash, Listing};
use tidelock_protocol::lower::Question;
use tidelock_runner::{Attempt, source_of, version};
use tidelock_scenario::{Course, Fork, Scenario};

use crate::origin::Origin;
use crate::outset::Outset;
use crate::{Choice, Error, Result};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Definition {
    pub version: String,
    /// Where the scenario was. It is stored empty, so that it is no part of the hash.
    pub path: PathBuf,
    /// Its name on a fleet. So two sweeps of one scenario there may see different files.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub(crate) name: String,
    pub text: String,
    #[serde(default)]
    pub course: Course,
    /// Such as a graph, and the files of checkers.
    pub(crate) side_files: BTreeMap<String, Hash>,
    pub(crate) keeps_payloads: bool,
    /// How many the scenario starts, and one for each host that starts none.
    pub processes: u64,
    /// The start of the bundle: the programs, and the folders that the scenario includes.
    pub inputs: Listing,
}

/// A scenario on this machine, about to be swept.
pub struct Proposal {
    pub(crate) definition: Definition,
    pub(crate) origin: Origin,
}

impl Proposal {
    pub fn fork(&self) -> Option<Fork> {
        self.definition.course.fork
    }

    /// Finds whatever would keep a seed from starting.
    pub fn new(scenario: Scenario, choice: Choice, keeps_payloads: bool) -> Result<Self> {
        let source = source_of(&scenario)?;
        let attempt = Attempt::new(&scenario, choice.sample.seed, source.clone())?;
        let world = attempt.resolved().world();
        let processes = world.hosts().map(|it| world.plan(it).processes.len().max(1) as u64).sum();
        let mut inputs = attempt.looked_at().clone();
        for program in &attempt.resolved().programs {
            let (program, _) = inputs.follow(&source, program.as_ref())?;
            inputs.record(&source, Question::Content, &program)?;
        }
        for folder in scenario.included_folders() {
            inputs.record_tree(&source, folder.as_ref())?;
        }

        let mut files = Vec::new();
        let mut keep = |bytes: Vec<u8>| {
            let hash = Hash::of(&bytes);
            files.push(bytes);
            hash
        };
        let side_files = scenario.side_files().iter();
        let definition = Definition {
            version: version().into(),
            path: scenario.absolute_path(),
            name: String::new(),
            text: scenario.text().into(),
            course: Course { fork: scenario.fork(), ..scenario.course().clone() },
            side_files: side_files.map(|(name, it)| (name.clone(), keep(it.clone()))).collect(),
            keeps_payloads,
            processes,
            inputs,
        };
        let (path, named) = (definition.path.clone(), definition.inputs.clone());
        let outset = Outset::record(&scenario.places().mounts, &source);
        Ok(Self { definition, origin: Origin::new(path, source, named, files, choice, outset) })
    }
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

    pub fn require_this_version(&self) -> Result<()> {
        if self.version == version() {
            return Ok(());
        }
        let problem =
            format!("the sweep is for Tidelock {}, and this is {}", self.version, version());
        Err(Error::refused(problem, "use that version, or sweep into another store"))
    }

    /// What would make `other`'s results differ from ours, apart from the files that guests read.
    pub(crate) fn difference(&self, other: &Self) -> Option<&'static str> {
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
    pub(crate) fn files(&self) -> impl Iterator<Item = Hash> {
        self.side_files.values().copied()
    }

    pub(crate) fn scenario(&self, contents: &ContentFolder) -> Result<Scenario> {
        let mut side_files = BTreeMap::new();
        for (name, &hash) in &self.side_files {
            let bytes = Some(contents.read(hash)?).filter(|bytes| Hash::of(bytes) == hash);
            side_files.insert(name.clone(), bytes.ok_or(tidelock_inputs::Error::Damaged(hash))?);
        }
        Ok(Scenario::parse(&self.text, &self.path, &side_files)?.on_course(self.course.clone())?)
    }
}
