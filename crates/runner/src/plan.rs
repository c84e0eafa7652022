//! How the engine is to compute a world: what it packs, meters, bets on and restores. No part of a plan changes the digest,
//! so when the engine asks for a [`Change`], the plan takes it and the world simply begins again.
//!
//! Plans form a ladder. The first has *guesses*: the notes that other runs have left in the cache. A run that keeps beginning
//! again for new kinds of host guesses that all kinds need the same. Any error with guesses leads to the last rung, which has
//! only what this run's own attempts have shown, and only an error there is the run's. Every other change gives up a shortcut
//! for good, so the ladder ends. See journal/ladder-of-plans.md.

use tidelock_engine::{Attempted, Change, Error, Options, machine};
use tidelock_protocol::Span;
use tidelock_protocol::world::World;
use tidelock_trace::{HostSummary, Settings};

use crate::metering::{Blanket, Hints};
use crate::packing::Packer;
use crate::snapshots::Planner;

pub struct Plan<'a> {
    pub packer: Option<Packer>,
    pub snapshots: Option<Planner>,
    pub hints: &'a mut Hints,
    /// What the original of a replay has found out about its hosts.
    pub findings: Option<&'a Settings>,
    /// Whether hosts may run further than is known to be safe.
    pub makes_bets: bool,
    /// Whether it is still a screen's, whose generated code runs in place.
    pub runs_code_in_place: bool,
    pub merges_pages: bool,
    /// The hints that this run's own attempts have shown.
    pub proved: Hints,
    /// Whether it is on the last rung.
    pub is_plainest: bool,
}

impl<'a> Plan<'a> {
    /// Packs nothing, uses no snapshots, and takes the risks that `options` allow.
    pub fn plain(hints: &'a mut Hints, options: Options) -> Self {
        let Options { makes_bets, runs_code_in_place, merges_pages, .. } = options;
        Self {
            packer: None,
            snapshots: None,
            hints,
            findings: None,
            makes_bets,
            runs_code_in_place,
            merges_pages,
            proved: Hints::default(),
            is_plainest: false,
        }
    }

    /// Returns `options` without the risks that an earlier attempt has lost.
    pub fn restrict(&self, options: Options) -> Options {
        Options {
            makes_bets: self.makes_bets,
            bets_on_peers: !self.hints.has_strangers,
            runs_code_in_place: self.runs_code_in_place,
            merges_pages: self.merges_pages,
            ..options
        }
    }

    /// Returns the table of `world` with the hosts marked that are to be metered or watched, if any is.
    pub fn mark(&self, world: World<'_>, options: Options) -> Option<Vec<u8>> {
        self.hints.mark(world, self.findings, self.blanket(), options)
    }

    /// A host that is metered or watched can't be packed, so a run that must be packed has no blanket.
    fn blanket(&self) -> Blanket {
        if self.is_plainest || self.packer.as_ref().is_some_and(Packer::is_needed) {
            return Blanket::default();
        }
        self.proved.blanket()
    }

    /// A run of `world` has ended with these `hosts`.
    pub fn learn_from_end(&mut self, world: World<'_>, hosts: &[HostSummary]) {
        if self.blanket() != Blanket::default() {
            self.hints.learn_from_all(world, hosts);
        }
        if !self.runs_code_in_place {
            self.hints.age(world, hosts);
        }
    }

    /// Returns the `outcome` of an attempt at `world`, unless that is an error which a guess may have caused.
    pub fn doubt<T>(
        &self,
        outcome: crate::Result<Attempted<T>>,
        world: World<'_>,
        options: Options,
    ) -> crate::Result<Attempted<T>> {
        match outcome {
            Err(crate::Error::Engine(error))
                if may_depend_on_plan(&error) && self.has_guesses(world, options) =>
            {
                Ok(Attempted::Again(Change::MakeNoGuesses { cause: error.to_string() }))
            }
            outcome => outcome,
        }
    }

    fn has_guesses(&self, world: World<'_>, options: Options) -> bool {
        let options = Options { is_disturbed: false, ..self.restrict(options) };
        let table = |marked: Option<Vec<u8>>| marked.unwrap_or_else(|| world.with_plans(|_, _| {}));
        let proved = || self.proved.mark(world, self.findings, Blanket::default(), options);
        !self.is_plainest
            && (self.packer.as_ref().is_some_and(Packer::has_guesses)
                || table(self.mark(world, options)) != table(proved()))
    }

    /// Makes the `change`, after which an attempt at `world` can't end for the same reason. Fails if it can't be made.
    pub fn apply(&mut self, change: Change, world: World<'_>) -> Result<(), Error> {
        match (&change, &mut self.packer, &mut self.snapshots) {
            (Change::Unpack(failure), Some(packer), _) => packer.learn(failure),
            (Change::Pack(limits), Some(packer), _) => packer.learn_that_it_pays(limits),
            // The comparison has used up the expected digest.
            (Change::ConfirmPacks, Some(_), _) => {}
            // A long stretch or a counted host has the rest of a screen translated, and its controls too.
            (Change::Meter { .. }, ..) if self.runs_code_in_place => {
                self.runs_code_in_place = false
            }
            (Change::Meter { host, from }, _, snapshots) => {
                self.hints.learn(world, host, *from);
                self.proved.learn(world, host, *from);
                if let Some(snapshots) = snapshots {
                    snapshots.restore_no_later_than(*from);
                }
            }
            (Change::WatchFirstStores { host }, ..) => {
                self.hints.watch(world, host);
                self.proved.watch(world, host);
            }
            (Change::MergeNoPages, ..) if self.merges_pages => self.merges_pages = false,
            (Change::MakeNoGuesses { .. }, packer, _) => {
                self.is_plainest = true;
                self.hints.reduce_to(&self.proved);
                if let Some(packer) = packer {
                    packer.drop_guesses();
                }
            }
            (Change::MakeNoBets(_), ..) => self.makes_bets = false,
            (Change::BetOnNoPeers, ..) => self.hints.expect_strangers(),
            (Change::AvoidSnapshot { at, .. }, _, Some(snapshots)) => {
                snapshots.restore_no_later_than(*at - Span::from_nanos(1));
            }
            (Change::UseNoSnapshots { .. }, _, snapshots) => *snapshots = None,
            (Change::RestoreSaved, _, Some(snapshots)) => snapshots.go_on_after_saving(),
            _ => return Err(change.refuse()),
        }
        Ok(())
    }
}

fn may_depend_on_plan(error: &Error) -> bool {
    match error {
        Error::Interrupted | Error::Input(_) | Error::Trace(_) | Error::CannotBeginAgain(_) => {
            false
        }
        // A caller that shares out process ids will come back with so many, if the machine has them.
        Error::NeedsProcesses(hosts) => !machine::has_processes_for(*hosts as usize),
        Error::Machine(_)
        | Error::Guest(_)
        | Error::GuestLost(_)
        | Error::OverBudget(_)
        | Error::System { .. } => true,
    }
}
