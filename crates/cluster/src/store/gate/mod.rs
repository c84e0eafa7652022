//! When a node that has just started may take part. It can't tell whether its disk is the one that it
//! stopped with, an older copy or a new one, so it assumes the worst.
//!
//! The rules hold as long as one copy of each confirmed write survives. Each is a pure function of what
//! every node answered after this one started, by index, with `None` for one that is silent.

use std::cmp::Reverse;

use super::configuration::COPIES;
use super::status::{Stage, Status};
use super::view::{Group, View};

/// Whether a majority are in one quorum that this node is not in, and have committed a write in it.
/// Each of them then knows all that this node's monitor ever voted for. Without that write, some may
/// have been elected and have yet to hear what they missed.
pub fn has_quorum_without(me: usize, views: &[Option<View>]) -> bool {
    let quorums = || views.iter().flatten().map(|view| view.quorum.as_ref());
    let settled = views.iter().flatten().filter_map(|view| {
        view.quorum.as_ref().filter(|it| view.status.settled_election == Some(it.election))
    });
    let mut without_me = settled.filter(|quorum| !quorum.members.contains(&me));
    let voters = views.iter().flatten().filter(|view| view.quorum.is_some());
    without_me.any(|quorum| quorums().filter(|it| *it == Some(quorum)).count() > views.len() / 2)
        && !are_of_two_stores(voters.chain(&views[me]))
}

/// The logs of two stores can't be compared, and Ceph would replace the shorter with the longer.
fn are_of_two_stores<'a>(views: impl Iterator<Item = &'a View> + Clone) -> bool {
    views.clone().any(|one| views.clone().any(|other| one.status.is_foreign_to(&other.status)))
}

/// A monitor may join a quorum that the others have without it, since it then learns from them.
/// Failing that, all nodes must be there to compare their logs. Only a bare majority then starts,
/// the freshest first, so that no quorum can form without the freshest.
///
/// That counts on knowing who runs. So a node that is admitted announces it, and starts its monitor
/// only if a second look admits it too. Of two nodes that do so at once, at least one sees the other,
/// however long either stalls. `views[me]` must show this node at the gate in both looks.
pub fn admits_monitor(me: usize, views: &[Option<View>]) -> bool {
    if has_quorum_without(me, views) {
        return true;
    } else if are_of_two_stores(views.iter().flatten()) {
        return false;
    }
    let (mut waiting, mut running) = (Vec::new(), 0);
    for (index, view) in views.iter().enumerate() {
        match view.as_ref().map(|view| view.status.stage) {
            None | Some(Stage::Starting) => return false,
            Some(Stage::MonitorAtGate(freshness)) => waiting.push((Reverse(freshness), index)),
            Some(_) => running += 1,
        }
    }
    waiting.sort();
    let majority = views.len() / 2 + 1;
    waiting.iter().take(majority.saturating_sub(running)).any(|&(_, index)| index == me)
}

/// Whether the other OSDs have gone on without this one since its node started. Ceph serves a
/// placement group only after it has heard from one of the OSDs that served it last, which know all
/// that this one ever confirmed. So from then on it is no different from an OSD that was only cut
/// off, and needs no other rule.
pub fn is_superseded(me: usize, views: &[Option<View>]) -> bool {
    let others = || views.iter().enumerate().filter(|&(index, _)| index != me).map(|it| it.1);
    others().all(|view| view.as_ref().is_some_and(|it| it.status.stage >= Stage::CaughtUp))
        && holds_of_every_group(others(), |it| it.is_active && !it.members.contains(&me))
}

/// Whether all the OSDs of each placement group have compared their logs.
pub fn have_peered(views: &[Option<View>]) -> bool {
    holds_of_every_group(views.iter(), |group| group.members.len() as u64 == COPIES)
}

/// A primary that is cut off goes on believing its old map, so all must speak of the same one.
fn holds_of_every_group<'a>(
    views: impl Iterator<Item = &'a Option<View>>,
    is_so: impl Fn(&Group) -> bool,
) -> bool {
    let said =
        views.map(|view| view.as_ref().and_then(|it| it.quorum.as_ref().zip(it.copies.as_ref())));
    let Some((quorums, all)) = said.collect::<Option<(Vec<_>, Vec<_>)>>() else { return false };
    quorums.iter().all(|it| *it == quorums[0])
        && all.iter().all(|it| it.epoch == all[0].epoch && it.all_are(&all, &is_so))
}

/// Ceph takes an OSD's word for all that happened while that OSD was up, so an old disk must never
/// be the only witness. It peers only with every other OSD there, and while the pools demand all
/// their copies, in case one leaves again.
pub fn admits_osd(nodes: &[Option<Status>]) -> bool {
    nodes
        .iter()
        .all(|node| node.is_some_and(|node| node.stage >= Stage::OsdAtGate && node.holds_pools))
}

/// The pools may do with fewer copies again once no OSD that could be stale is up, or about to be.
/// A silent node may have been cut off while it was peering, and its OSD would then come up again
/// without passing the gate. Only an operator can say that such a node is gone.
pub fn releases_pools(nodes: &[Option<Status>], is_osd_up: impl Fn(usize) -> bool) -> bool {
    let are_silent_nodes_gone = nodes.iter().flatten().any(|node| node.is_trusted);
    nodes.iter().enumerate().all(|(index, node)| match node.map(|node| node.stage) {
        Some(Stage::CaughtUp | Stage::Serving) => true,
        Some(Stage::OsdAtGate | Stage::OsdPeering) => false,
        Some(_) => !is_osd_up(index),
        None => are_silent_nodes_gone && !is_osd_up(index),
    })
}

#[cfg(test)]
mod tests;
