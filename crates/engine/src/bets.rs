//! Horizons that the scheduler's safety argument doesn't cover, and their check.
//!
//! A host that only ever hears from a few [peers](crate::peers) runs on until one of those could reach it, which bets
//! that no other host writes to it. [Regions](crate::scheduler::Regions) run far ahead of each other, and so do such
//! hosts, which bets that no named error ends the run early.
//!
//! Both are checked exactly, by the time that each host has *reached*. If no packet arrives before it, and the run
//! doesn't end before it, then every host has had the inputs that it has in any schedule. Otherwise the attempt ends
//! with a [`Change`], and begins again without that bet. See journal/peers.md.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tidelock_protocol::home::MANY_HOSTS;
use tidelock_protocol::world::World;

use crate::scheduler::{Latency, MAX_REGIONS, Regions};
use crate::{Change, Error, Options};

/// Regions are no smaller than this on average. So many hosts stay in the processor's caches together.
const HOSTS_PER_REGION: usize = 32;

pub struct Bets {
    has_regions: bool,
    has_peers: bool,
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
        let regions = (may_bet && options.workers == 1 && std::env::var_os("NOREG").is_none())
            .then(|| Regions::of_world(world, latencies, most.min(MAX_REGIONS)))
            .flatten();
        let has_peers =
            may_bet && options.bets_on_peers && std::env::var_os("NOPEER").is_none() && (options.is_disturbed || is_calm(world));
        (Self { has_regions: regions.is_some(), has_peers, is_unwise: false.into() }, regions)
    }

    /// Whether the run makes any, so that it must note what each host has reached.
    pub fn are_made(&self) -> bool {
        self.has_regions || self.has_peers
    }

    pub fn follows_peers(&self) -> bool {
        self.has_peers && !self.is_unwise.load(Relaxed)
    }

    pub fn stop_following_peers(&self) {
        self.is_unwise.store(true, Relaxed);
    }

    /// Returns the error for a packet that arrives before the time that its host has reached.
    #[cold]
    pub fn lose(&self) -> Error {
        if self.has_peers { Change::BetOnNoPeers } else { Change::RunNoHostAhead }.into()
    }

    /// Returns what to report of an `error`. It may come from a turn that the true run doesn't have.
    pub fn doubt(&self, error: Error) -> Error {
        match error {
            Error::Guest(_) | Error::Input(_) if self.are_made() => Change::RunNoHostAhead.into(),
            _ => error,
        }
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
