//! Finding out how much of a scenario can be packed. Packing never changes the digest, so an
//! attempt that meets a host that needs a real process is simply begun again without packing it.
//! What that has shown is kept in the user's cache, for the scenario's other seeds.

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tidelock_engine::{PackFailure, PackLimits, Packing, machine};
use tidelock_inputs::{Hash, Listing};
use tidelock_scenario::Scenario;

use crate::{Options, user_cache, version};

/// Whether light hosts share real processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PackMode {
    #[default]
    Never,
    /// As [`Self::Confirmed`] if that costs less, or if the machine lacks a process id for each host.
    Auto,
    /// Each packed host is run again in real processes, which makes the run exact.
    Confirmed,
    /// A wild pointer may reach a neighbour unnoticed, so such a run is good only for screening.
    Unconfirmed,
}

impl PackMode {
    /// Whether it packs all that can be packed, at any cost.
    pub fn is_packed(self) -> bool {
        matches!(self, Self::Confirmed | Self::Unconfirmed)
    }
}

/// What is kept in the cache.
#[derive(Default, Serialize, Deserialize)]
struct Memo {
    limits: PackLimits,
    /// Whether an unpacked run has found that packing costs less.
    pays: bool,
}

pub struct Packer {
    options: Options,
    lacks_processes: bool,
    memo: Memo,
    file: Option<PathBuf>,
}

impl Packer {
    /// `programs` is what was looked at to find the scenario's programs. A file that is missing or
    /// damaged only costs restarts.
    pub fn recall(scenario: &Scenario, programs: &Listing, hosts: usize, options: Options) -> Self {
        // Some kinds of host are kept out of packs only by what it takes to confirm them.
        let is_screening = options.pack_mode == PackMode::Unconfirmed;
        let subject = serde_json::to_vec(&(version(), scenario.text(), programs, is_screening));
        let name = format!("packing/{}.json", Hash::of(&subject.expect("it is plain data")));
        let file = user_cache().map(|cache| cache.join(name));
        let read = |file| serde_json::from_slice(&fs::read(file).ok()?).ok();
        Self {
            options,
            lacks_processes: options.pack_mode == PackMode::Auto
                && !machine::has_processes_for(hosts),
            memo: file.as_ref().and_then(read).unwrap_or_default(),
            file,
        }
    }

    /// `None` if the next attempt is to be unpacked.
    pub fn packing(&self) -> Option<Packing<'_>> {
        let Options { pack_mode, max_unpacked_hosts, .. } = self.options;
        (self.is_needed() || self.memo.pays).then(|| Packing {
            limits: &self.memo.limits,
            doubts_errors: max_unpacked_hosts.is_none(),
            is_confirmed: pack_mode != PackMode::Unconfirmed,
            max_unpacked_hosts: max_unpacked_hosts.unwrap_or(u64::MAX),
        })
    }

    /// Whether hosts are to be packed, whatever that costs.
    pub fn is_needed(&self) -> bool {
        self.options.pack_mode.is_packed() || self.lacks_processes
    }

    pub fn pays(&self) -> bool {
        self.memo.pays
    }

    pub fn learn_that_it_pays(&mut self, limits: &PackLimits) {
        self.memo = Memo { limits: limits.clone(), pays: true };
        let _only_costs_restarts = self.keep();
    }

    pub fn learn(&mut self, failure: &PackFailure) {
        self.memo.limits.learn(failure);
        let _only_costs_restarts = self.keep();
    }

    fn keep(&self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let folder = file.parent().expect("it is in the cache");
        fs::create_dir_all(folder)?;
        let mut draft = NamedTempFile::new_in(folder)?;
        draft.write_all(&serde_json::to_vec(&self.memo)?)?;
        Ok(draft.persist(file).map(drop)?)
    }
}
