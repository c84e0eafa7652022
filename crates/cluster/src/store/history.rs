//! Finds out whether a monitor's disk has a history that the other nodes' disks don't share.
//!
//! To restore all nodes from backups forks a store's history, and a later backup is then of the branch
//! that was given up. Ceph would join the two branches' logs by their numbers, and so wreck the sound
//! monitors. Each start of an OSD makes maps, so the branches have different maps for the same epoch.
//!
//! Only proof of a fork counts. What can't be found out leaves the decision to the [gate](super::gate).

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::ceph::{Ceph, Freshness};
use super::status::Status;
use super::view::View;

/// Ceph's `mon_min_osdmap_epochs`.
const MIN_KEPT_MAPS: u64 = 500;

/// Of an OSD map that has been committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapId {
    epoch: u64,
    /// When it was made, to the nanosecond.
    modified: u64,
}

/// Where a monitor's history ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    map: MapId,
    /// The last that its log has committed.
    version: u64,
}

/// On whose word a monitor has passed the gate.
pub enum Witness {
    Quorum,
    /// All nodes, when they had no quorum.
    Nodes(Vec<Option<View>>),
}

impl MapId {
    /// A map begins with two headers of 6 bytes, the cluster's ID, the epoch, and two times.
    fn of(map: &[u8]) -> Option<Self> {
        let epoch = u32::from_le_bytes(*map.get(28..)?.first_chunk()?).into();
        Some(Self { epoch, modified: u64::from_le_bytes(*map.get(40..)?.first_chunk()?) })
    }

    fn stored(ceph: &Ceph, epoch: u64) -> Option<Self> {
        Self::of(&ceph.stored_value(&format!("osdmap full_{epoch}")).ok()?)
    }
}

impl Tip {
    /// The monitor must not be running, as for all that follows.
    pub fn read(ceph: &Ceph, [version, ..]: Freshness) -> Option<Self> {
        if version == 0 {
            return None;
        }
        let epoch = ceph.stored_value("osdmap last_committed").ok()?.try_into().ok()?;
        Some(Self { map: MapId::stored(ceph, u64::from_le_bytes(epoch))?, version })
    }

    /// For a node whose monitor is new. It has no log, so only a quorum's maps can contradict it.
    pub fn read_from_osd(ceph: &Ceph) -> Option<Self> {
        let file = ceph.folder.join("osd.map");
        std::fs::remove_file(&file).ok();
        let options = "--no-mon-config --data-path osd --op get-osdmap --file osd.map";
        ceph.folder.join("osd").exists().then_some(())?;
        ceph.run(&format!("ceph-objectstore-tool {options}")).ok()?;
        Some(Self { map: MapId::of(&std::fs::read(file).ok()?)?, version: 0 })
    }

    /// Unlike the rest, it asks the quorum. There is such a map once the node's OSD has started.
    pub fn next_map(self, ceph: &Ceph) -> Option<MapId> {
        let words = format!("ceph --connect-timeout 30 osd getmap {}", self.map.epoch + 1);
        MapId::of(&ceph.run(&words).ok()?)
    }

    /// Within one history, a monitor that has a newer map has a longer log, however far behind it is.
    /// This finds a branch that has gone on from a snapshot without a new map.
    fn is_too_long_for(self, epoch: u64, version: u64) -> bool {
        epoch > self.map.epoch && version <= self.version
    }
}

pub fn has_forked(ceph: &Ceph, ours: Tip, witness: &Witness) -> bool {
    match witness {
        Witness::Quorum => contradicts_quorum(ceph, ours).unwrap_or(false),
        Witness::Nodes(views) => {
            let stored = |epoch| MapId::stored(ceph, epoch);
            views.iter().flatten().any(|view| contradicts_node(ours, &view.status, stored))
        }
    }
}

/// The gate lets no quorum form that lacks a commit, so one of the same history has every map of ours.
fn contradicts_quorum(ceph: &Ceph, ours: Tip) -> Option<bool> {
    let ask = |words: &str| ceph.run(&format!("ceph --connect-timeout 30 {words}"));
    let has_our_map = match ask(&format!("osd getmap {}", ours.map.epoch)) {
        Ok(map) if MapId::of(&map)? != ours.map => return Some(true),
        Err(error) if !error.to_string().contains("ENOENT") => return None,
        map => map.is_ok(),
    };
    let report: Value = serde_json::from_slice(&ask("report").ok()?).ok()?;
    let epoch = report["osdmap"]["epoch"].as_u64()?;
    let is_too_long = ours.is_too_long_for(epoch, report["paxos"]["last_committed"].as_u64()?);
    let may_be_trimmed = epoch >= ours.map.epoch + MIN_KEPT_MAPS;
    Some(is_too_long || !has_our_map && !may_be_trimmed)
}

/// A node that has kept running checks nobody, and its tip may be older than the fork.
fn contradicts_node(ours: Tip, node: &Status, stored: impl Fn(u64) -> Option<MapId>) -> bool {
    node.next_map.is_some_and(|theirs| stored(theirs.epoch).is_some_and(|it| it != theirs))
        || node.tip.is_some_and(|theirs| contradicts(ours, theirs, stored))
}

/// Of two nodes that start together, the one that has more maps looks the other's newest up.
fn contradicts(ours: Tip, theirs: Tip, stored: impl Fn(u64) -> Option<MapId>) -> bool {
    ours.is_too_long_for(theirs.map.epoch, theirs.version)
        || theirs.map != ours.map && stored(theirs.map.epoch).is_some_and(|it| it != theirs.map)
}

#[test]
fn two_disks_have_forked_if_they_differ_in_a_map_or_the_longer_log_lacks_one() {
    let tip = |epoch, modified, version| Tip { map: MapId { epoch, modified }, version };
    let stored = |epoch| (5..=9).contains(&epoch).then_some(MapId { epoch, modified: epoch });
    for theirs in [tip(7, 0, 70), tip(9, 0, 90), tip(10, 10, 90), tip(10, 10, 80)] {
        assert!(contradicts(tip(9, 9, 90), theirs, stored), "{theirs:?}");
    }
    for theirs in [tip(7, 7, 70), tip(9, 9, 80), tip(9, 9, 99), tip(4, 0, 40), tip(10, 0, 91)] {
        assert!(!contradicts(tip(9, 9, 90), theirs, stored), "{theirs:?}");
    }
}

#[test]
fn a_disk_has_forked_from_a_running_node_if_it_differs_in_the_map_after_that_nodes_tip() {
    let map = |epoch, modified| MapId { epoch, modified };
    let stored = |epoch| (5..=9).contains(&epoch).then_some(map(epoch, epoch));
    let has_forked = |epoch, next_map| {
        let tip = Some(Tip { map: map(epoch, epoch), version: epoch * 10 });
        let node = Status { tip, next_map, ..Status::default() };
        contradicts_node(Tip { map: map(9, 9), version: 90 }, &node, stored)
    };
    assert!(has_forked(6, Some(map(7, 0))));
    assert!(!has_forked(6, Some(map(7, 7))));
    assert!(!has_forked(6, None));
    assert!(!has_forked(9, Some(map(10, 0))));
}
