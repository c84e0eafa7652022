//! What a node says of itself: how far it has come, and what it has promised. All that its daemons
//! know is in a [`View`](super::view::View) instead.

use std::collections::BTreeMap;
use std::fmt;
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, Weak};

use serde::{Deserialize, Serialize};

use super::ceph::Freshness;
use super::history::{MapId, Tip};
use super::stamp::Stamp;

/// In the order in which a node passes them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Starting,
    MonitorAtGate(Freshness),
    /// The others count the monitor as running, while its node takes a second look at them.
    MonitorAnnounced,
    MonitorAdmitted,
    /// The OSD doesn't run yet, and every node is asked to hold the pools.
    OsdAtGate,
    /// The pools demand every copy, while the OSD compares its logs with its peers'.
    OsdPeering,
    /// The OSD can't deny a confirmed write: it knows what it lacks, or any peer will tell it.
    CaughtUp,
    Serving,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub stage: Stage,
    /// Which store its disk belongs to, once its monitor has been in a quorum. A plan that is started
    /// with every folder empty makes another store.
    pub lineage: Option<u64>,
    /// Of its monitor's disk, before that started.
    pub tip: Option<Tip>,
    /// The map that followed its tip. If all nodes were restored, it is the first of the new history.
    pub next_map: Option<MapId>,
    /// Its disk has a [history](super::history) that others don't share, so it starts no daemon.
    #[serde(default)]
    pub has_forked: bool,
    /// The last election that its monitor won, and whose quorum has committed a write.
    pub settled_election: Option<u64>,
    /// A promise that its monitor releases no pool while another node needs them held.
    pub holds_pools: bool,
    /// The operator vouches for its disk, and so says that the nodes which are silent are gone.
    pub is_trusted: bool,
    /// Its disk may be a torn copy, and has yet to be scrubbed. Each start has a number of its own.
    pub doubt: Option<u64>,
    /// Of its OSD's disk, once that has been measured.
    pub used_percent: Option<u64>,
    /// Where its OSD listens: for clients, for other OSDs, and twice for heartbeats.
    pub osd_ports: [Option<u16>; 4],
    /// Its disk doesn't answer, so the [watchdog](super::watchdog) keeps its daemons paused.
    #[serde(default)]
    pub is_hung: bool,
    /// A bit for each node that answered its last look, had caught up, and didn't hang.
    pub reaches: u16,
    /// A node that it can't reach though others can, and for which it keeps its daemons paused.
    pub yields_to: Option<Ipv4Addr>,
}

/// The status that a node gives to whoever asks, the interval in which it last had each group scrubbed,
/// and the stamp of its disk.
#[derive(Clone, Default)]
pub(super) struct Published(
    Arc<Mutex<Status>>,
    Arc<Mutex<BTreeMap<String, u64>>>,
    Arc<Mutex<Weak<Stamp>>>,
);

impl Stage {
    pub(super) fn needs_held_pools(self) -> bool {
        matches!(self, Self::OsdAtGate | Self::OsdPeering)
    }
}

impl Status {
    pub(super) fn is_foreign_to(&self, other: &Self) -> bool {
        self.lineage.zip(other.lineage).is_some_and(|(ours, theirs)| ours != theirs)
    }
}

impl Published {
    pub fn get(&self) -> Status {
        *self.0.lock().expect("no holder panics")
    }

    pub fn change(&self, change: impl FnOnce(&mut Status)) {
        change(&mut self.0.lock().expect("no holder panics"));
    }

    pub fn is_scrubbed(&self, group: &str, interval: u64) -> bool {
        self.1.lock().expect("no holder panics").get(group) == Some(&interval)
    }

    pub fn note_scrub(&self, group: String, interval: u64) {
        self.1.lock().expect("no holder panics").insert(group, interval);
    }

    pub fn set_stamp(&self, stamp: &Arc<Stamp>) {
        *self.2.lock().expect("no holder panics") = Arc::downgrade(stamp);
    }

    /// That of the OSD's disk, while it runs.
    pub fn stamp(&self) -> Option<Arc<Stamp>> {
        self.2.lock().expect("no holder panics").upgrade()
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Starting => "starting",
            Self::MonitorAtGate(_) | Self::MonitorAnnounced => {
                "waiting for a quorum of the other nodes, or for all nodes"
            }
            Self::MonitorAdmitted => "joining the monitors' quorum",
            Self::OsdAtGate => "waiting for every other node's disk",
            Self::OsdPeering => "comparing its disk with the others",
            Self::CaughtUp => "starting its OSD and its gateway",
            Self::Serving => "serving",
        })
    }
}
