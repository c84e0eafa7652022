//! What `store status` says. People replace disks on its word, so it is drawn from fresh views alone.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::{fmt, io};

use super::plan::Plan;
use super::port::Question;
use super::room::FULL_PERCENT;
use super::setup;
use super::status::Stage;
use super::view::{Copies, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Health {
    pub condition: Condition,
    pub used_percent: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Silent,
    /// Its link to that node is broken.
    Yielding(Ipv4Addr),
    /// It is kept at the gate, since some node's disk is of another store.
    Foreign,
    /// It stays out, since its disk has a history that other nodes' disks don't share.
    Forked,
    Returning(Stage),
    NoQuorum,
    OsdDown,
    GatewaySilent,
    /// Every OSD has answered, and some placement group is on none of them.
    Lost,
    /// Some object that belongs on this node is not known to have all its copies.
    Degraded,
    /// Its disk may be a torn copy, so its objects don't count until they have been read.
    Scrubbing,
    Serving,
}

impl Plan {
    /// Of each node. If all are serving, each write that was confirmed before has all its copies.
    pub fn health(&self) -> Vec<Health> {
        let statuses = self.statuses();
        // Views are much work for the daemons, and a node that doesn't serve is judged without them.
        let needs_views = statuses.iter().flatten().any(|it| it.stage == Stage::Serving);
        let views = self.ask_all(|index| match statuses[index] {
            None => Err(io::ErrorKind::TimedOut.into()),
            Some(_) if needs_views => self.ask(index, Question::Daemons),
            Some(status) => Ok(View { status, ..View::default() }),
        });
        judge(&views, &setup::POOLS.map(|(_, groups)| groups))
    }

    /// Whether every node serves, and every object has all its copies.
    pub fn is_whole(&self) -> bool {
        self.health().iter().all(|it| it.condition == Condition::Serving)
    }

    /// The same, but it doesn't wait for disks to be read.
    pub(crate) fn is_ready(&self) -> bool {
        let is_ready =
            |it: &Health| matches!(it.condition, Condition::Scrubbing | Condition::Serving);
        self.health().iter().all(is_ready)
    }
}

impl Health {
    pub fn is_full(&self) -> bool {
        self.used_percent >= Some(FULL_PERCENT)
    }
}

/// A node that names an older election or an older map than another does is behind. `pools` says how many
/// placement groups each of the store's pools has.
pub(super) fn judge(views: &[Option<View>], pools: &[usize]) -> Vec<Health> {
    let election = |view: &View| view.quorum.as_ref().map(|it| it.election);
    let newest_election = views.iter().flatten().filter_map(election).max();
    let all: Vec<_> = views.iter().flatten().filter_map(|view| view.copies.as_ref()).collect();
    let newest_map = all.iter().map(|it| it.epoch).max();
    let is_lost = all.len() == views.len() && !have_every_group(&all, pools);
    let is_foreign = |view: &View| {
        view.status.stage < Stage::MonitorAdmitted
            && views.iter().flatten().any(|other| other.status.is_foreign_to(&view.status))
    };
    let condition = |view: &View| match &view.copies {
        _ if is_foreign(view) => Condition::Foreign,
        _ if view.status.has_forked => Condition::Forked,
        _ if view.status.stage != Stage::Serving => Condition::Returning(view.status.stage),
        _ if view.quorum.is_none() || election(view) != newest_election => Condition::NoQuorum,
        None => Condition::OsdDown,
        Some(_) if !view.has_gateway => Condition::GatewaySilent,
        Some(_) if is_lost => Condition::Lost,
        Some(it) if Some(it.epoch) == newest_map && it.all_are(&all, |group| group.is_clean) => {
            if view.status.doubt.is_some() {
                Condition::Scrubbing
            } else {
                Condition::Serving
            }
        }
        Some(_) => Condition::Degraded,
    };
    let health = |view: &Option<View>| Health {
        condition: view.as_ref().map_or(Condition::Silent, |view| {
            view.status.yields_to.map_or_else(|| condition(view), Condition::Yielding)
        }),
        used_percent: view.as_ref().and_then(|it| it.status.used_percent),
    };
    views.iter().map(health).collect()
}

/// A group's ID begins with its pool's number. The store's own pools were made before any other, though
/// not always in order.
fn have_every_group(all: &[&Copies], pools: &[usize]) -> bool {
    let mut found = BTreeMap::<u64, BTreeSet<_>>::new();
    for id in all.iter().flat_map(|it| it.groups.keys()) {
        if let Some(pool) = id.split('.').next().and_then(|it| it.parse().ok()) {
            found.entry(pool).or_default().insert(id);
        }
    }
    let mut sizes: Vec<_> = found.values().take(pools.len()).map(BTreeSet::len).collect();
    let mut expected = pools.to_vec();
    sizes.sort();
    expected.sort();
    sizes == expected
}

impl fmt::Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Silent => formatter.write_str("doesn't answer"),
            Self::Yielding(peer) => {
                write!(formatter, "stands aside, since its link to {peer} is broken")
            }
            Self::Foreign => formatter
                .write_str("waiting, since its disk and another node's are of different stores"),
            Self::Forked => formatter
                .write_str("stays out, since its disk and another node's have different histories"),
            Self::Returning(stage) => stage.fmt(formatter),
            Self::NoQuorum => formatter.write_str("has no quorum"),
            Self::OsdDown => formatter.write_str("has an OSD that is down"),
            Self::GatewaySilent => formatter.write_str("has a gateway that doesn't answer"),
            Self::Lost => formatter.write_str(
                "serving, but some data is on no node's disk: give back all old disks at once",
            ),
            Self::Degraded => formatter.write_str("serving, but not all copies are there"),
            Self::Scrubbing => formatter.write_str("serving, but its copies are still being read"),
            Self::Serving => Stage::Serving.fmt(formatter),
        }
    }
}
