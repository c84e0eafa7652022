//! Finding out how much of a scenario can be packed. Packing never changes the digest, so an
//! attempt that meets a host that needs a real process is simply begun again without packing it.
//! What that has shown is kept in the user's cache, for the scenario's other seeds.
//!
//! A replay needs no second run of its packed hosts: an equal digest shows that each did what it did in the original.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidelock_engine::{HostKind, PackFailure, PackLimits, Packing, machine};
use tidelock_inputs::Listing;
use tidelock_protocol::HostId;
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
    /// Those of the next attempt, and the part of them that this run's own attempts have shown.
    limits: PackLimits,
    proved: PackLimits,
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
        Self::new(file, hosts, options)
    }

    /// For a run that repeats a part of `original` to look at it. That is packed only if it must be, and is confirmed.
    pub fn for_repeat(
        original: &Original,
        options: Options,
        real_host: Option<HostId>,
    ) -> Option<Self> {
        let mut this = Self::new(MemoFile::default(), original.manifest().hosts.len(), options);
        (this.limits.real_host, this.proved.real_host) = (real_host, real_host);
        this.limits.exclude(unpackable_of(original).unwrap_or_default());
        this.is_needed().then_some(this)
    }

    /// The same for a run of so many `hosts` of which nothing is known.
    pub fn if_needed(hosts: usize, options: Options) -> Option<Self> {
        Some(Self::new(MemoFile::default(), hosts, options)).filter(Self::is_needed)
    }

    fn new(file: MemoFile, hosts: usize, options: Options) -> Self {
        let memo: Memo = file.read().unwrap_or_default();
        let (mut limits, mut proved) = (memo.limits.clone(), PackLimits::default());
        if let PackMode::AllBut(spared_hosts) = options.pack_mode
            && !memo.pays
        {
            (limits.spared_hosts, proved.spared_hosts) = (spared_hosts, spared_hosts);
        }
        Self {
            options,
            lacks_processes: options.pack_mode == PackMode::Auto
                && !machine::has_processes_for(hosts),
            memo,
            limits,
            proved,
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
        let unpackable = unpackable_of(original);
        if unpackable.is_some() || self.is_needed() {
            self.limits.exclude(unpackable.unwrap_or_default());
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
            limits: &self.limits,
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

    pub fn learn_that_it_pays(&mut self, found: &PackLimits) {
        for limits in [&mut self.limits, &mut self.proved, &mut self.memo.limits] {
            limits.take_over(found);
        }
        self.memo.pays = true;
        self.file.write(&self.memo);
    }

    pub fn learn(&mut self, failure: &PackFailure) {
        self.limits.learn(failure);
        self.proved.learn(failure);
        if failure.is_lasting() {
            self.memo.limits.learn(failure);
            self.file.write(&self.memo);
        }
    }

    /// Whether the next attempt has limits that only other runs have shown.
    pub fn has_guesses(&self) -> bool {
        self.packing().is_some() && !self.limits.is_like(&self.proved)
    }

    /// Drops those, from the cache too.
    pub fn drop_guesses(&mut self) {
        if self.has_guesses() {
            (self.limits, self.memo.limits) = (self.proved.clone(), PackLimits::default());
            self.file.write(&self.memo);
        }
    }
}

fn unpackable_of(original: &Original) -> Option<BTreeSet<HostKind>> {
    costs::unpackable_in(original.trace()?.folder())
}
