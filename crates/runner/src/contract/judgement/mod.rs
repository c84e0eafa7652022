//! The rule for the failures of descendants, as a pure function of what a host has recorded.
//!
//! A failure passes if the process died of a signal from Tidelock or an ancestor, or was left over from a start
//! that had ended. One that is no server also passes if its parent collected its status or was cut off within a
//! second, or if it exited inside the handler of an ancestor's signal. If the holder of the `ready` port fails
//! unsignalled, the run fails, and every other failure is undecided. A status that is passed on counts as its
//! first owner's, unless the process that passes it on may have brought it about.
//!
//! Programs that differ only in intent leave the same facts, so a needless question earns no further rule.

use std::collections::BTreeMap;

use tidelock_protocol::record::{Circumstances, Stage, Status};
use tidelock_protocol::world::ProcessPlan;
use tidelock_trace::summary::{Descendant, End, Excuse, Process};

use super::tools::BuiltIn;

/// How a host's processes ended, each list in order of time.
#[derive(Clone, Copy)]
pub struct Facts<'a> {
    pub starts: &'a [Process],
    pub descendants: &'a [Descendant],
}

/// What the scenario says of them, apart from its entries of `allow`.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub planned: &'a [ProcessPlan],
    /// A failure is in question even if its parent has collected it.
    pub strict_children: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    Fails,
    Undecided(Doubt),
    Allowed(BuiltIn),
    /// It passes, since its parent has collected the status. That has then gone no further.
    Dropped,
}

/// Why the facts can't clear a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    SignalledHolder,
    Server,
    Uncollected,
    /// Its parent collected it, but nothing shows that it was only a test or a first try.
    NeverSucceeded,
    /// Only `strict_children` asks.
    Collected,
}

pub struct Judgement<'a> {
    /// The process that the failure is put down to.
    pub subject: &'a Descendant,
    /// The first owner of the status, and then each descendant that has passed it on.
    pub owners: Vec<&'a Descendant>,
    pub ruling: Ruling,
}

/// Returns all failures but those that plainly pass. A crash fails wherever it is, and is not among them.
pub fn judge<'a>(facts: Facts<'a>, terms: Terms<'_>) -> Vec<Judgement<'a>> {
    // By the id of their latest owner.
    let mut statuses = BTreeMap::<u32, Vec<&Descendant>>::new();
    let mut settled = Vec::new();
    for process in facts.descendants.iter().filter(|process| is_plain_failure(&process.end)) {
        let mut children = circumstances(process).collected.into_iter();
        let source = children.find(|child| {
            let latest = statuses.get(child).and_then(|owners| owners.last());
            latest.is_some_and(|child| {
                passes_on(process.id, &process.end, child) && !may_have_stopped(process, child)
            })
        });
        let mut owners = source.and_then(|child| statuses.remove(&child)).unwrap_or_default();
        owners.push(process);
        settled.extend(statuses.insert(process.id, owners));
    }
    let all = settled.into_iter().chain(statuses.into_values());
    let mut judgements =
        Vec::from_iter(all.filter_map(|owners| judge_status(owners, facts, terms)));
    judgements.sort_by_key(|judgement| judgement.subject.end.at);
    judgements
}

fn judge_status<'a>(
    owners: Vec<&'a Descendant>,
    facts: Facts<'_>,
    terms: Terms<'_>,
) -> Option<Judgement<'a>> {
    let (first, last) = (*owners.first()?, *owners.last()?);
    let planned = &terms.planned[first.planned? as usize];
    let server = owners.iter().copied().find(|owner| circumstances(owner).is_server());
    let subject = server.unwrap_or(first);
    if [first, subject].into_iter().any(is_accounted_for)
        || owners.iter().any(|owner| planned.expects(owner.end.status))
    {
        return None;
    }
    let Circumstances { deeds, senders, .. } = circumstances(subject);
    let ruling = if deeds.holds_ready_port && senders.all() == 0 {
        Ruling::Fails
    } else if reaches_listed_process(last, facts) {
        return None;
    } else if deeds.holds_ready_port {
        Ruling::Undecided(Doubt::SignalledHolder)
    } else if server.is_some() {
        Ruling::Undecided(Doubt::Server)
    } else if let Some(built_in) = BuiltIn::for_status_of(&owners) {
        Ruling::Allowed(built_in)
    } else if circumstances(first).exits_in_handler_for_ancestor()
        || is_accounted_for(last)
        || last.collection.is_none() && has_lost_parent(last, facts, planned)
    {
        return None;
    } else if last.collection.is_none() {
        Ruling::Undecided(Doubt::Uncollected)
    } else if terms.strict_children {
        Ruling::Undecided(Doubt::Collected)
    } else {
        Ruling::Dropped
    };
    Some(Judgement { subject, owners, ruling })
}

fn circumstances(process: &Descendant) -> Circumstances {
    process.end.circumstances.unwrap_or_default()
}

fn is_plain_failure(end: &End) -> bool {
    end.circumstances.is_some()
        && end.status != Status::Exited(0)
        && !end.status.is_crash()
        && !end.breaks_budget
}

/// Whether the process `id` exits with the status of a `child` that it has collected in its last second.
fn passes_on(id: u32, end: &End, child: &Descendant) -> bool {
    let is_same = match child.end.status {
        Status::Signalled(signal) => end.status.fatal_signal() == Some(signal),
        status => end.status == status,
    };
    is_same
        && end.circumstances.is_some_and(|own| own.collected.contains(&child.id))
        && child.collection.is_some_and(|(parent, at)| parent == id && end.last_second <= at)
}

/// Whether the `child` obeys an ancestor's signal while nobody has told its `parent` anything. A master that fails
/// stops its workers like that, so its status is its own.
fn may_have_stopped(parent: &Descendant, child: &Descendant) -> bool {
    let (own, childs) = (circumstances(parent), circumstances(child));
    (own.stage, own.senders.all()) == (Stage::Up, 0)
        && (childs.dies_as_told(child.end.status) || childs.exits_in_handler_for_ancestor())
}

/// Whether a listed process passes the status on as its own, and so is judged for it.
fn reaches_listed_process(process: &Descendant, facts: Facts<'_>) -> bool {
    let Some(start) = process.start.map(|start| &facts.starts[start]) else { return false };
    start.end.as_ref().is_some_and(|end| {
        end.excuse != Some(Excuse::Fault) && passes_on(start.leader, end, process)
    })
}

/// Whether Tidelock or an ancestor has ended the process, or it was left over.
fn is_accounted_for(process: &Descendant) -> bool {
    process.end.excuse == Some(Excuse::Fault)
        || circumstances(process).stage == Stage::Over
        || circumstances(process).dies_as_told(process.end.status)
}

/// Whether its parent was cut off within a second of its failure, and so may just have had no time to wait.
fn has_lost_parent(process: &Descendant, facts: Facts<'_>, planned: &ProcessPlan) -> bool {
    let (Some(parent), end) = (process.parent_end, &process.end) else { return false };
    if parent.is_earlier {
        // One that is told to end must do so properly, unless it is a command of a script that was still starting.
        let is_starting = planned.lifecycle.ready.is_shown()
            && process.start.is_some_and(|start| facts.starts[start].ready_at.is_none());
        return parent.is_by_fault
            && end.last_second <= parent.at
            && (is_starting || !circumstances(process).senders.have_asked_to_end());
    }
    let is_cut_off = parent.is_by_fault
        || !matches!(parent.status, Status::Exited(_))
        || planned.shutdown.is_some_and(|shutdown| shutdown.at <= parent.at);
    is_cut_off && parent.last_second <= end.at
}

#[cfg(test)]
mod tests;
