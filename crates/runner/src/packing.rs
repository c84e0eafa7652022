//! Finding out how much of a scenario can be packed. Packing never changes the digest, so an
//! attempt that meets a host that needs a real process is simply begun again without packing it.
//! What that has shown is kept in the user's cache, for the scenario's other seeds.

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;

use tempfile::NamedTempFile;
use tidelock_engine::{PackFailure, PackLimits, Packing};
use tidelock_inputs::{Hash, Listing};
use tidelock_scenario::Scenario;

use crate::{VERSION, user_cache};

/// What to tell a user whose run had so many `hosts` that could have been packed.
pub fn packing_advice(hosts: usize) -> String {
    format!(
        "with --pack, {hosts} hosts would share real processes, for less memory and the same digest; \
         the run may take longer"
    )
}

pub struct Packer {
    limits: PackLimits,
    file: Option<PathBuf>,
}

impl Packer {
    /// `programs` is what was looked at to find the scenario's programs. A file that is missing or
    /// damaged only costs restarts.
    pub fn recall(scenario: &Scenario, programs: &Listing) -> Self {
        let subject = serde_json::to_vec(&(VERSION, scenario.text(), programs));
        let name = format!("packing/{}.json", Hash::of(&subject.expect("it is plain data")));
        let file = user_cache().map(|cache| cache.join(name));
        let read = |file| serde_json::from_slice(&fs::read(file).ok()?).ok();
        Self { limits: file.as_ref().and_then(read).unwrap_or_default(), file }
    }

    pub fn packing(&self, doubts_errors: bool) -> Packing<'_> {
        Packing { limits: &self.limits, doubts_errors }
    }

    pub fn learn(&mut self, failure: &PackFailure) {
        self.limits.learn(failure);
        let _only_costs_restarts = self.keep();
    }

    fn keep(&self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let folder = file.parent().expect("it is in the cache");
        fs::create_dir_all(folder)?;
        let mut draft = NamedTempFile::new_in(folder)?;
        draft.write_all(&serde_json::to_vec(&self.limits)?)?;
        Ok(draft.persist(file).map(drop)?)
    }
}
