//! Holds and releases the pools. A held pool stops unless all its copies are up, so two stale OSDs
//! can't serve it by themselves.
//!
//! A command that said "release" could arrive late, from a node that has stalled or died, and end a
//! later hold. So no command says that. The only command tells the leading monitor to give a pool that
//! monitor's own default `min_size`, and it is harmless whenever it arrives. Each node sets the
//! default of its own monitor, through a local socket, and publishes it as [`Status::holds_pools`].

use std::io;
use std::thread::sleep;
use std::time::Duration;

use super::ceph::Ceph;
use super::configuration::{COPIES, MIN_COPIES};
use super::gate;
use super::plan::Plan;
use super::status::{Published, Stage};

const PERIOD: Duration = Duration::from_millis(200);

/// Keeps the default of this node's monitor right. Every node releases the pools, since the one that
/// held them may die.
pub fn keep(plan: &Plan, ceph: &Ceph, status: &Published) -> ! {
    let (mut holds, mut may_be_held) = (true, true);
    loop {
        sleep(PERIOD);
        holds = if holds {
            !may_release(plan, ceph, status)
        } else {
            plan.statuses().iter().flatten().any(|node| node.stage.needs_held_pools())
        };
        let min_size = if holds { COPIES } else { MIN_COPIES };
        let is_set = ceph.set("mon", "osd_pool_default_min_size", min_size).is_ok();
        status.change(|status| status.holds_pools = holds && is_set);
        may_be_held = holds || may_be_held && !(is_set && are_released(ceph).unwrap_or(false));
    }
}

/// This node withdraws its promise before it looks at the others, and a returning node announces
/// itself before it looks at the promises. So at least one of the two sees the other, however long
/// either stalls.
fn may_release(plan: &Plan, ceph: &Ceph, status: &Published) -> bool {
    if status.get().stage < Stage::CaughtUp || !gate::releases_pools(&plan.statuses(), |_| false) {
        return false;
    }
    let Ok(map) = ceph.osd_map() else { return false };
    status.change(|status| status.holds_pools = false);
    gate::releases_pools(&plan.statuses(), |index| map.is_up(index))
}

/// Every node must have promised to hold the pools.
pub fn take(ceph: &Ceph) -> io::Result<()> {
    // A release that the leader has accepted may not be in the map yet. It is once this is answered.
    if let Some(pool) = ceph.osd_map()?.pools.first() {
        ceph.run(&format!("ceph {}", reset_min_size(&pool.pool_name)))?;
    }
    while !reach(ceph, COPIES)? {}
    Ok(())
}

/// Releases the pools if the leading monitor allows it. Returns whether they were free already.
pub fn are_released(ceph: &Ceph) -> io::Result<bool> {
    reach(ceph, MIN_COPIES)
}

/// Returns whether every pool has `min_size`, and resets those that haven't.
fn reach(ceph: &Ceph, min_size: u64) -> io::Result<bool> {
    let mut pools = ceph.osd_map()?.pools;
    pools.retain(|pool| pool.min_size != min_size);
    if !pools.is_empty() {
        ceph.command_all(pools.iter().map(|pool| reset_min_size(&pool.pool_name)))?;
    }
    Ok(pools.is_empty())
}

/// Ceph resets `min_size` to the monitor's default whenever it is told a pool's size.
fn reset_min_size(pool: &str) -> String {
    format!("osd pool set {pool} size {COPIES}")
}
