//! When a keeper founds a cluster, joins one or leaves one. Each is a pure function of what the
//! keepers say of themselves, so a test can try every order of faults.
//!
//! No disk is ever believed to be complete. A cluster that runs is believed, because a majority of
//! the keepers has been in it without a restart. When none runs, the journals are merged until they
//! are equal, and only then is a new one founded.

use serde::{Deserialize, Serialize};
use tidelock_ledger::{Hash, number_of};

use crate::wire::{self, Position};

/// A keeper's place in the plan's list.
pub type KeeperIndex = usize;

/// A keeper's offer to found one cluster on one journal. An offer is used at most once, so no
/// member of etcd votes twice with an empty log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket {
    /// Drawn anew whenever the keeper begins to wait.
    pub nonce: u64,
    pub journal: Position,
    /// Whether the keeper has voted with this very file, as far as it can tell.
    pub is_original: bool,
}

/// The identity of a cluster: for each keeper its ticket, or `None` if it was skipped.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Founding(pub Vec<Option<Ticket>>);

impl Founding {
    pub fn name(&self) -> String {
        format!("{:.16}", Hash::of(&wire::encode(self)).to_string())
    }

    /// What stands for it in [notes](tidelock_ledger::Note).
    pub fn number(&self) -> u64 {
        number_of(Hash::of(&wire::encode(self)))
    }

    /// Whether too few of its journals were originals to show that no confirmed fact is missing.
    pub fn is_on_copies(&self) -> bool {
        self.0.iter().flatten().filter(|ticket| ticket.is_original).count() < majority(self.0.len())
    }

    /// Whether it may have a store whose deletion it has lost.
    pub fn may_have_gone_back(&self) -> bool {
        self.is_on_copies() && self.0.iter().flatten().any(|ticket| ticket.journal.count > 0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Reading its journal, or unable to.
    Opening,
    Waiting(Ticket),
    /// Catching up with a cluster, in which it has no vote yet.
    Joining,
    Voting {
        cluster: Founding,
        /// Whether a majority answered the last time that this keeper asked.
        is_serving: bool,
    },
}

/// What a keeper says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub phase: Phase,
    /// The keepers that its owner has told it not to wait for.
    pub without: Vec<KeeperIndex>,
    /// Whether it waits, and its disk has too little room for it to vote.
    pub is_full: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Start {
    /// Start etcd as one of this cluster's first members.
    Found(Founding),
    /// Catch up with this keeper, and have it add a learner.
    Join(KeeperIndex),
    /// Add these keepers' journals to one's own.
    Merge(Vec<KeeperIndex>),
    WaitFor(Vec<KeeperIndex>),
}

pub fn majority(keepers: usize) -> usize {
    keepers / 2 + 1
}

/// Returns the next step of a keeper that waits. `reports` has one entry for each keeper, `me`
/// included, which is `None` if that keeper didn't answer.
pub fn decide_start(me: KeeperIndex, reports: &[Option<Report>]) -> Start {
    let phase = |keeper: KeeperIndex| reports[keeper].as_ref().map(|report| &report.phase);
    let ticket = |keeper| match phase(keeper) {
        Some(Phase::Waiting(ticket)) => Some(*ticket),
        _ => None,
    };
    let mine = ticket(me).expect("only a keeper that waits decides how to start");
    let keepers = || 0..reports.len();

    let is_serving =
        |&keeper: &_| matches!(phase(keeper), Some(Phase::Voting { is_serving: true, .. }));
    let invitation = keepers().find_map(|keeper| match phase(keeper) {
        Some(Phase::Voting { cluster, .. }) if cluster.0[me] == Some(mine) => Some(cluster),
        _ => None,
    });
    if let Some(cluster) = invitation {
        return Start::Found(cluster.clone());
    }
    if let Some(sponsor) = keepers().find(is_serving) {
        return Start::Join(sponsor);
    }

    let absent: Vec<_> = keepers().filter(|&keeper| ticket(keeper).is_none()).collect();
    let has_majority = reports.len() - absent.len() >= majority(reports.len());
    if !has_majority || !absent.iter().all(|&keeper| is_skipped(keeper, reports)) {
        return Start::WaitFor(absent);
    }
    let differs = |&keeper: &_| ticket(keeper).is_some_and(|other| other.journal != mine.journal);
    let different: Vec<_> = keepers().filter(differs).collect();
    if different.is_empty() {
        Start::Found(Founding(keepers().map(ticket).collect()))
    } else {
        Start::Merge(different)
    }
}

/// Has each full keeper count as having merged the journal `mine`, if that includes all of its own. It has
/// nothing to add, and can't vote. To the others that is as if it had merged and then gone back, which is safe.
pub fn excuse_full_keepers(
    reports: &mut [Option<Report>],
    mine: Position,
    has_been_at: impl Fn(Position) -> bool,
) {
    for report in reports.iter_mut().flatten().filter(|report| report.is_full) {
        if let Phase::Waiting(ticket) = &mut report.phase
            && ticket.journal.count <= mine.count
            && has_been_at(ticket.journal)
        {
            ticket.journal = mine;
        }
    }
}

/// Whether the keeper `me` has room for the step `start`, and with it a majority of any cluster that it founds.
pub fn has_room_for(start: &Start, me: KeeperIndex, reports: &[Option<Report>]) -> bool {
    match start {
        Start::Found(Founding(tickets)) => {
            let can_vote = |&keeper: &usize| tickets[keeper].is_some() && !is_full(keeper, reports);
            can_vote(&me) && (0..tickets.len()).filter(can_vote).count() >= majority(tickets.len())
        }
        Start::Join(_) => !is_full(me, reports),
        Start::Merge(_) | Start::WaitFor(_) => true,
    }
}

/// Returns the position up to which the keeper `me` may be read with no cluster. All keepers must be waiting,
/// its journal must include each of theirs, and a majority must have all of it.
pub fn readable(
    me: KeeperIndex,
    reports: &[Option<Report>],
    has_been_at: impl Fn(Position) -> bool,
) -> Option<Position> {
    let journal = |report: &Option<Report>| match report.as_ref()?.phase {
        Phase::Waiting(ticket) => Some(ticket.journal),
        _ => None,
    };
    let journals: Vec<_> = reports.iter().map(journal).collect::<Option<_>>()?;
    let mine = journals[me];
    let has_all = journals.iter().all(|&other| other.count <= mine.count && has_been_at(other));
    let holders = journals.iter().filter(|&&other| other == mine).count();
    (has_all && holders >= majority(journals.len())).then_some(mine)
}

pub fn is_full(keeper: KeeperIndex, reports: &[Option<Report>]) -> bool {
    reports[keeper].as_ref().is_some_and(|report| report.is_full)
}

/// Whether a voter of `cluster` gives up its etcd and waits again. Silence alone never makes it do
/// so, because the silent may come back with their votes. `is_stalled` says that it has long tried
/// in vain to reach a majority.
pub fn must_leave(cluster: &Founding, is_stalled: bool, reports: &[Option<Report>]) -> bool {
    let count = |is_such: &dyn Fn(KeeperIndex, Option<&Phase>) -> bool| {
        let phases = reports.iter().map(|report| report.as_ref().map(|report| &report.phase));
        phases.enumerate().filter(|&(keeper, phase)| is_such(keeper, phase)).count()
    };
    let possible_voters = count(&|keeper, phase| match phase {
        None => !is_skipped(keeper, reports),
        Some(Phase::Voting { cluster: other, .. }) => other == cluster,
        Some(Phase::Waiting(ticket)) => {
            cluster.0[keeper] == Some(*ticket) && !is_full(keeper, reports)
        }
        Some(Phase::Opening | Phase::Joining) => false,
    });
    let serving = count(&|_, phase| matches!(phase, Some(Phase::Voting { is_serving: true, .. })));
    let awaited = count(&|keeper, phase| phase.is_none() && !is_skipped(keeper, reports));
    let can_start_again = serving >= majority(reports.len()) || awaited == 0;
    possible_voters < majority(reports.len()) || (is_stalled && can_start_again)
}

/// A keeper is skipped if it is silent, and the owner has told any other not to wait for it.
fn is_skipped(keeper: KeeperIndex, reports: &[Option<Report>]) -> bool {
    reports[keeper].is_none()
        && reports.iter().flatten().any(|report| report.without.contains(&keeper))
}
