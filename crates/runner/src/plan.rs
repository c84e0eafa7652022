//! How the engine is to compute a world: what it packs, meters and restores. No part of a plan changes the digest,
//! so when the engine asks for a [`Change`], the plan takes it and the world simply begins again.

use tidelock_engine::{Change, Error};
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
}

impl<'a> Plan<'a> {
    /// Packs nothing, and uses no snapshots.
    pub fn plain(hints: &'a mut Hints) -> Self {
        Self { packer: None, snapshots: None, hints, findings: None, makes_bets: true }
    }

    /// Makes the `change`, after which an attempt at `world` can't end for the same reason. Fails if it can't be made.
    pub fn apply(&mut self, change: Change, world: World<'_>) -> Result<(), Error> {
        match (&change, &mut self.packer, &mut self.snapshots) {
            (Change::Unpack(failure), Some(packer), _) => packer.learn(failure),
            (Change::Pack(limits), Some(packer), _) => packer.learn_that_it_pays(limits),
            // The comparison has used up the expected digest.
            (Change::ConfirmPacks, Some(_), _) => {}
            (Change::Meter { host, from }, _, snapshots) => {
                self.hints.learn(world, host, *from);
                if let Some(snapshots) = snapshots {
                    snapshots.restore_no_later_than(*from);
                }
            }
            (Change::WatchFirstStores { host }, ..) => self.hints.watch(world, host),
            (Change::StartNoHostEarly | Change::RunNoHostAhead, ..) => self.makes_bets = false,
            (Change::BetOnNoPeers, ..) => self.hints.expect_strangers(),
            (Change::AvoidSnapshot { at, .. }, _, Some(snapshots)) => {
                snapshots.restore_no_later_than(*at - Span::from_nanos(1));
            }
            (Change::UseNoSnapshots { .. }, _, snapshots) => *snapshots = None,
            (Change::RestoreSaved, _, Some(snapshots)) => snapshots.go_on_after_saving(),
            _ => return Err(change.into()),
        }
        Ok(())
    }
}
