//! When a node that has just started may take part. It can't tell whether its disk is the one that it
//! stopped with, an older copy or a new one, so it assumes the worst.
//!
//! The rules hold as long as one copy of each confirmed write survives. Each is a pure function of what
//! every node answered after this one started, by index, with `None` for one that is silent.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::ceph::OsdMap;
use super::configuration::COPIES;
use super::status::{Stage, Status};
use super::view::{Copies, Group, View};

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

/// The OSDs that stand in for the absent: for each placement group, its primary at a time when it had
/// peered among OSDs that had all caught up. Ceph lets a group peer only if it has heard from one of
/// those that served it last, so that primary knows every write that was confirmed until then.
///
/// No other member will do, as it may still be being filled. Ceph then prefers any whole disk, however old.
#[derive(Debug, Default)]
pub struct StandIns {
    epoch: u64,
    by_group: BTreeMap<String, usize>,
}

impl StandIns {
    /// Before this node's OSD starts. Each group must have one, or all its copies.
    pub fn find(me: usize, views: &[Option<View>], map: &OsdMap) -> Option<Self> {
        let has_caught_up = |&node: &usize| {
            node != me && by_map(views, node, map).is_some_and(|it| it.0 >= Stage::CaughtUp)
        };
        let sound = groups(views, map).filter(|it| it.2.members.iter().all(has_caught_up));
        let by_group = sound.map(|(primary, id, _)| (id.clone(), primary)).collect();
        let found = Self { epoch: map.epoch, by_group };
        found.cover_all(views, map).then_some(found)
    }

    /// Whether this OSD has compared its logs with them.
    pub fn have_peered_with(&self, me: usize, views: &[Option<View>], map: &OsdMap) -> bool {
        map.is_up(me)
            && by_map(views, me, map).is_some()
            && !self.are_outdated(me, map)
            && self.cover_all(views, map)
    }

    /// Whether this OSD has been up since they were found, in what may have been an earlier run. Or
    /// whether one of them has come up since, perhaps with another disk.
    pub fn are_outdated(&self, me: usize, map: &OsdMap) -> bool {
        self.by_group.values().any(|&node| {
            let osds = map.osd(me).zip(map.osd(node));
            osds.is_none_or(|(ours, theirs)| ours.down_at.max(theirs.up_from) > self.epoch)
        })
    }

    fn cover_all(&self, views: &[Option<View>], map: &OsdMap) -> bool {
        let covered = groups(views, map).filter(|(_, id, group)| {
            group.members.len() as u64 == COPIES
                || self.by_group.get(*id).is_some_and(|it| group.members.contains(it))
        });
        // Nobody may know of a group whose only copy that is up is on an empty disk, so they are counted.
        let count: usize = map.pools.iter().map(|pool| pool.pg_num).sum();
        count > 0 && covered.map(|(_, id, _)| id).collect::<BTreeSet<_>>().len() == count
    }
}

/// The groups that have peered by exactly that map, each with its primary and its ID.
fn groups<'a>(
    views: &'a [Option<View>],
    map: &OsdMap,
) -> impl Iterator<Item = (usize, &'a String, &'a Group)> {
    let said = (0..views.len()).filter_map(|node| Some((node, by_map(views, node, map)?.1)));
    said.flat_map(|(node, copies)| {
        copies.groups.iter().filter_map(move |(id, group)| Some((node, id, group.as_ref()?)))
    })
}

/// What a node says, if its OSD is up and has exactly that map.
fn by_map<'a>(views: &'a [Option<View>], node: usize, map: &OsdMap) -> Option<(Stage, &'a Copies)> {
    let view = views.get(node)?.as_ref()?;
    Some((view.status.stage, view.copies.as_ref().filter(|it| it.epoch == map.epoch)?))
}

/// Ceph takes an OSD's word for all that happened while that OSD was up, so an old disk must never
/// be the only witness. It peers only while the pools demand all their copies, so every node must
/// promise that. A silent one does so by having no notice that it releases them.
pub fn admits_osd(nodes: &[Option<Status>], is_releasing: impl Fn(usize) -> bool) -> bool {
    nodes.iter().enumerate().all(|(index, node)| match node {
        Some(node) => node.stage >= Stage::OsdAtGate && node.holds_pools,
        None => !is_releasing(index),
    })
}

/// The pools may do with fewer copies again once no OSD that could be stale is up, or about to be.
/// A silent node may have been cut off while it was peering, and its OSD would then come up again
/// without passing the gate. It has a notice then, and only an operator can say that it is gone.
pub fn releases_pools(
    nodes: &[Option<Status>],
    is_osd_up: impl Fn(usize) -> bool,
    is_peering: impl Fn(usize) -> bool,
) -> bool {
    let are_silent_nodes_gone = nodes.iter().flatten().any(|node| node.is_trusted);
    nodes.iter().enumerate().all(|(index, node)| match node.map(|node| node.stage) {
        Some(Stage::CaughtUp | Stage::Serving) => true,
        Some(Stage::OsdAtGate | Stage::OsdPeering) => false,
        Some(_) => !is_osd_up(index),
        None => (are_silent_nodes_gone || !is_peering(index)) && !is_osd_up(index),
    })
}

#[cfg(test)]
mod tests;
