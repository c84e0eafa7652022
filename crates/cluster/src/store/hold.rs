//! Holds and releases the pools. A held pool stops unless all its copies are up, so two stale OSDs
//! can't serve it by themselves.
//!
//! A command that said "release" could arrive late, from a node that has stalled or died, and end a
//! later hold. So no command says that. The only command tells the leading monitor to give a pool that
//! monitor's own default `min_size`, and it is harmless whenever it arrives. That default holds the
//! pools, which each node publishes as [`Status::holds_pools`](super::Status::holds_pools). Only for a
//! release does the leader's node lower it, through a local socket, and under a [`Notice`].

use std::io;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::ceph::{Ceph, OsdMap};
use super::configuration::{COPIES, MIN_COPIES};
use super::gate;
use super::notices::{Notice, Notices, Posted};
use super::plan::Plan;
use super::status::{Published, Stage, Status};

const PERIOD: Duration = Duration::from_millis(200);
/// A command that comes late holds the pools though no node has changed.
const MAX_TIME_BETWEEN_LOOKS: Duration = Duration::from_secs(20);

/// Releases the pools whenever this node's monitor leads, and nobody needs them held.
pub fn keep(plan: &Plan, me: usize, ceph: &Ceph, status: &Published) -> ! {
    let (mut may_have_notice, mut last_seen) = (true, None);
    loop {
        sleep(PERIOD);
        let holds_pools = set_default(ceph, COPIES).is_ok();
        status.change(|status| status.holds_pools = holds_pools);
        if !holds_pools || status.get().stage < Stage::CaughtUp {
            continue;
        }
        may_have_notice = may_have_notice && Notice::Releasing.withdraw(ceph, me).is_err();
        let nodes = plan.statuses();
        let stages = Vec::from_iter(nodes.iter().map(|node| node.map(|it| it.stage)));
        // A node at this stage may be waiting for a release, or making pools.
        let is_awaited = stages.contains(&Some(Stage::CaughtUp));
        let seen = (stages, status.get().settled_election);
        let is_known =
            |(at, it): &(Instant, _)| *it == seen && at.elapsed() < MAX_TIME_BETWEEN_LOOKS;
        if (is_awaited || !last_seen.as_ref().is_some_and(is_known))
            && gate::releases_pools(&nodes, |_| false, |_| false)
        {
            last_seen = None;
            match map_to_release(ceph, &nodes) {
                Ok(Some(map)) => {
                    may_have_notice = true;
                    release(plan, me, ceph, status, &map).ok();
                }
                Ok(None) => last_seen = Some((Instant::now(), seen)),
                Err(_) => {}
            }
        }
    }
}

/// If this node's monitor leads, the pools are held, and it seems that they needn't be.
fn map_to_release(ceph: &Ceph, nodes: &[Option<Status>]) -> io::Result<Option<OsdMap>> {
    let (_, leads) = ceph.role().ok_or(io::ErrorKind::NotConnected)?;
    let map = leads.then(|| ceph.osd_map()).transpose()?;
    let Some(map) = map.filter(|map| !map.all_pools_need(MIN_COPIES)) else { return Ok(None) };
    Ok(may_release(nodes, &map, || Notices::read(ceph))?.then_some(map))
}

/// This node withdraws its promise and posts its notice before it looks at the others, and a returning
/// node announces itself in both ways before it looks. So at least one of the two sees the other,
/// however long either stalls.
fn release(
    plan: &Plan,
    me: usize,
    ceph: &Ceph,
    status: &Published,
    map: &OsdMap,
) -> io::Result<()> {
    status.change(|status| status.holds_pools = false);
    let ours = Notice::Releasing.post(ceph, me)?;
    if may_release(&plan.statuses(), map, || ours.read_all(ceph))? {
        set_default(ceph, MIN_COPIES)?;
        reset(ceph, map, MIN_COPIES)?;
    }
    Ok(())
}

fn may_release(
    nodes: &[Option<Status>],
    map: &OsdMap,
    read: impl FnOnce() -> io::Result<Notices>,
) -> io::Result<bool> {
    let is_peering = has_notice(Notice::Peering, nodes, read)?;
    Ok(gate::releases_pools(nodes, |node| map.is_up(node), is_peering))
}

/// [`gate::admits_osd`], for a node that is at the gate and has then posted `ours`.
pub fn is_promised(nodes: &[Option<Status>], ceph: &Ceph, ours: &Posted) -> bool {
    gate::admits_osd(nodes, |_| false)
        && has_notice(Notice::Releasing, nodes, || ours.read_all(ceph))
            .is_ok_and(|is_releasing| gate::admits_osd(nodes, is_releasing))
}

/// Notices count only for silent nodes, so they are read only if there are any.
fn has_notice(
    notice: Notice,
    nodes: &[Option<Status>],
    read: impl FnOnce() -> io::Result<Notices>,
) -> io::Result<impl Fn(usize) -> bool> {
    let notices = nodes.contains(&None).then(read).transpose()?;
    Ok(move |node| notices.as_ref().is_none_or(|it| it.has(notice, node)))
}

/// Every node must have promised to hold the pools.
pub fn take(ceph: &Ceph) -> io::Result<()> {
    // A release that the leader has accepted may not be in the map yet. It is once this is answered.
    if let Some(pool) = ceph.osd_map()?.pools.first() {
        ceph.run(&format!("ceph {}", reset_min_size(&pool.pool_name)))?;
    }
    loop {
        let map = ceph.osd_map()?;
        if map.all_pools_need(COPIES) {
            return Ok(());
        }
        reset(ceph, &map, COPIES)?;
    }
}

pub fn are_released(ceph: &Ceph) -> io::Result<bool> {
    ceph.osd_map().map(|map| map.all_pools_need(MIN_COPIES))
}

fn set_default(ceph: &Ceph, min_size: u64) -> io::Result<()> {
    ceph.set("mon", "osd_pool_default_min_size", min_size)
}

/// Resets the pools that don't have `min_size`.
fn reset(ceph: &Ceph, map: &OsdMap, min_size: u64) -> io::Result<()> {
    let pools = map.pools.iter().filter(|pool| pool.min_size != min_size);
    ceph.command_all(pools.map(|pool| reset_min_size(&pool.pool_name)))
}

/// Ceph resets `min_size` to the monitor's default whenever it is told a pool's size.
fn reset_min_size(pool: &str) -> String {
    format!("osd pool set {pool} size {COPIES}")
}
