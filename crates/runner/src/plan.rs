//! How the engine is to compute a world: what it packs, meters, bets on and restores. No part of a plan changes the digest,
//! so when the engine asks for a [`Change`], the plan takes it and the world simply begins again.

use tidelock_engine::{Change, Error, Options};
use tidelock_protocol::Span;
use tidelock_protocol::world::World;
use tidelock_trace::Settings;

use crate::metering::Hints;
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
}

impl<'a> Plan<'a> {
    /// Packs nothing, uses no snapshots, and takes the risks that `options` allow.
    pub fn plain(hints: &'a mut Hints, options: Options) -> Self {
        let Options { makes_bets, runs_code_in_place, .. } = options;
        Self {
            packer: None,
            snapshots: None,
            hints,
            findings: None,
            makes_bets,
            runs_code_in_place,
        }
    }

    /// Returns `options` without the risks that an earlier attempt has lost.
    pub fn restrict(&self, options: Options) -> Options {
        Options {
            makes_bets: self.makes_bets,
            bets_on_peers: !self.hints.has_strangers,
            runs_code_in_place: self.runs_code_in_place,
            ..options
        }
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
                if let Some(snapshots) = snapshots {
                    snapshots.restore_no_later_than(*from);
                }
            }
            (Change::WatchFirstStores { host }, ..) => self.hints.watch(world, host),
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
