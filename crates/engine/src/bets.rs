//! Horizons that the scheduler's safety argument doesn't cover, and their check.
//!
//! A host that only ever hears from a few [peers](crate::peers) runs on until one of those could reach it, which bets
//! that no other host writes to it. [Regions](crate::scheduler::Regions) run far ahead of each other, and so do such
//! hosts, which bets that no named error ends the run early.
//!
//! Both are checked exactly, by the time that each host has *reached*. If no packet arrives before it, and the run
//! doesn't end before it, then every host has had the inputs that it has in any schedule. Otherwise the attempt ends
//! with a [`Change`], and begins again without that bet. See journal/peers.md.
//!
//! A turn that the true run lacks may also crash, or use up the machine's memory, disk or process ids. So an attempt that fails
//! in any way while a bet is open begins again with no bets. That goes for [early starts](crate::early_starts) too.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tidelock_protocol::home::MANY_HOSTS;
use tidelock_protocol::world::World;

use crate::attempted::Abort;
use crate::scheduler::{Latency, MAX_REGIONS, Regions};
use crate::{Change, LostBet, Options};

/// Regions are no smaller than this on average. So many hosts stay in the processor's caches together.
const HOSTS_PER_REGION: usize = 32;

pub struct Bets {
    has_regions: bool,
    has_peers: bool,
    /// Whether any client has been given a longer turn.
    has_extended_turn: AtomicBool,
    /// Whether some host has had a packet from a stranger, although it had peers.
    is_unwise: AtomicBool,
}

impl Bets {
    /// Also returns the regions that are to be scheduled apart. A disturbed run is a test, and bets on anything.
    pub fn new(
        world: World<'_>,
        latencies: &[Latency],
        options: Options,
    ) -> (Self, Option<Regions>) {
        let hosts = world.host_count();
        let may_bet = options.makes_bets
            && !options.strict_lockstep
            && (hosts >= MANY_HOSTS || options.is_disturbed);
        let most = if options.is_disturbed { hosts } else { hosts / HOSTS_PER_REGION };
        let regions = (may_bet && options.workers == 1)
            .then(|| Regions::of_world(world, latencies, most.min(MAX_REGIONS)))
            .flatten();
        let has_peers =
            may_bet && options.bets_on_peers && (options.is_disturbed || is_calm(world));
        let (has_extended_turn, is_unwise) = Default::default();
        (Self { has_regions: regions.is_some(), has_peers, has_extended_turn, is_unwise }, regions)
    }

    /// Whether the run makes any, so that it must note what each host has reached.
    pub fn are_made(&self) -> bool {
        self.has_regions || self.has_peers
    }

    pub fn follows_peers(&self) -> bool {
        self.has_peers && !self.is_unwise.load(Relaxed)
    }

    pub fn note_extended_turn(&self) {
        if !self.has_extended_turn.load(Relaxed) {
            self.has_extended_turn.store(true, Relaxed);
        }
    }

    pub fn stop_following_peers(&self) {
        self.is_unwise.store(true, Relaxed);
    }

    /// A packet arrives before the time that its host has reached.
    #[cold]
    pub fn lose(&self) -> Abort {
        if self.has_peers { Change::BetOnNoPeers.into() } else { LostBet::PastTheEnd.into() }
    }

    /// Whether some host may have had a turn that the true run lacks. Only the run's end settles that.
    pub fn is_any_host_ahead(&self) -> bool {
        self.has_regions || self.has_extended_turn.load(Relaxed)
    }
}

/// Whether no fault makes an old peer speak again, and no supervisor sends notices, which go to anybody.
fn is_calm(world: World<'_>) -> bool {
    world.hosts().all(|host| {
        let plan = world.plan(host);
        world.is_steady(host)
            && plan.faults.is_empty()
            && plan.triggered.is_empty()
            && plan.chaos.rules.is_empty()
            && plan.collections.is_empty()
            && plan.roster.is_empty()
            && !plan.is_pod
    })
}
