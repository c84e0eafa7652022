//! Finding out how much of a scenario can be packed. Packing never changes the digest, so an
//! attempt that meets a host that needs a real process is simply begun again without packing it.
//! What that has shown is kept in the user's cache, for the scenario's other seeds.
//!
//! A replay needs no second run of its packed hosts: an equal digest shows that each did what it did in the original.

use serde::{Deserialize, Serialize};
use tidelock_engine::{PackFailure, PackLimits, Packing, machine};
use tidelock_inputs::Listing;
use tidelock_scenario::Scenario;
use tidelock_trace::Digest;

use crate::memo_file::MemoFile;
use crate::{Options, Original, costs, version};

/// Whether light hosts share real processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PackMode {
    #[default]
    Never,
    /// As [`Self::Confirmed`] if that costs less, or if the machine lacks a process id for each host.
    Auto,
    /// Each packed host is run again in real processes, which makes the run exact.
    Confirmed,
    /// As [`Self::Confirmed`], but so many hosts keep real processes, unless it costs less to pack all.
    AllBut(usize),
    /// A wild pointer may reach a neighbour unnoticed, so such a run is good only for screening.
    Unconfirmed,
}

impl PackMode {
    /// Whether it packs hosts at any cost.
    pub fn is_packed(self) -> bool {
        matches!(self, Self::Confirmed | Self::AllBut(_) | Self::Unconfirmed)
    }

    /// Whether it packs all hosts if that is found to cost less.
    pub(crate) fn is_open_to_advice(self) -> bool {
        matches!(self, Self::Auto | Self::AllBut(_))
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
    file: MemoFile,
    /// The digest that would confirm the next attempt.
    expected: Option<Digest>,
}

impl Packer {
    /// `programs` is what was looked at to find the scenario's programs.
    pub fn recall(scenario: &Scenario, programs: &Listing, hosts: usize, options: Options) -> Self {
        // Some kinds of host are kept out of packs only by what it takes to confirm them.
        let is_screening = options.pack_mode == PackMode::Unconfirmed;
        let file = MemoFile::about("packing", (scenario.text(), programs, is_screening));
        let mut memo: Memo = file.read().unwrap_or_default();
        if let PackMode::AllBut(spared_hosts) = options.pack_mode
            && !memo.pays
        {
            memo.limits.spared_hosts = spared_hosts;
        }
        Self {
            options,
            lacks_processes: options.pack_mode == PackMode::Auto
                && !machine::has_processes_for(hosts),
            memo,
            file,
            expected: None,
        }
    }

    /// Has the replay of `original` packed and not confirmed, if the user asks for packs or most hosts are known to fit them.
    pub fn expect_digest_of(&mut self, original: &Original) {
        let manifest = original.manifest();
        // Another build is likely to get another digest.
        if manifest.version != version() {
            return;
        }
        let unpackable = original.trace().and_then(|run| costs::unpackable_in(run.folder()));
        if unpackable.is_some() || self.is_needed() {
            self.memo.limits.exclude(unpackable.unwrap_or_default());
            self.expected = Some(manifest.digest);
        }
    }

    /// Returns the digest without which the last attempt is no result, if it had packs. No later attempt does without confirmation.
    pub fn take_expected_digest(&mut self) -> Option<Digest> {
        self.expected.take()
    }

    /// `None` if the next attempt is to be unpacked.
    pub fn packing(&self) -> Option<Packing<'_>> {
        let Options { pack_mode, max_unpacked_hosts, .. } = self.options;
        (self.is_needed() || self.memo.pays || self.expected.is_some()).then(|| Packing {
            limits: &self.memo.limits,
            doubts_errors: max_unpacked_hosts.is_none(),
            is_confirmed: pack_mode != PackMode::Unconfirmed && self.expected.is_none(),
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
        self.memo.limits.take_over(limits);
        self.memo.pays = true;
        self.file.write(&self.memo);
    }

    pub fn learn(&mut self, failure: &PackFailure) {
        self.memo.limits.learn(failure);
        self.file.write(&self.memo);
    }
}
