//! Whether acknowledged writes last. Only the final reads of each key are judged, so a store that is
//! merely eventually consistent passes, provided that it has settled by then. If the last read
//! failed, or came too early to show every acknowledged write, the check is undecided.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;
use tidelock_protocol::Instant;

use crate::history::{Function, History, Operation, Type};
use crate::{Anomaly, AnomalyKind, UNWRITTEN};

/// At most one anomaly for each key.
pub fn check_no_lost_writes(history: &History) -> Vec<Anomaly> {
    match history.by_key() {
        Ok(keys) => keys.iter().filter_map(|key| check_key(key).err()).collect(),
        Err(anomaly) => vec![anomaly],
    }
}

fn check_key(operations: &[&Operation]) -> Result<(), Anomaly> {
    let read = operations.iter().rfind(|operation| operation.is_successful_read());
    let writes = operations.iter().copied().filter(|it| it.is_change());
    let acknowledged = writes.filter(|write| write.outcome == Type::Ok);
    let (owed, later): (Vec<_>, Vec<_>) =
        acknowledged.partition(|write| read.is_some_and(|read| write.completed < read.invoked));
    if let Some(unseen) = later.iter().find(|write| read.is_none_or(|read| !shows(read, write))) {
        let text = format!("no successful read follows {unseen}; end with a read of every key");
        return Err(unseen.anomaly(AnomalyKind::Undecided, text));
    }
    let Some(read) = read else { return Ok(()) };
    let is_later_read =
        |it: &&&Operation| it.function == Function::Read && it.invoked > read.completed;
    if let Some(failed) =
        operations.iter().rfind(is_later_read).filter(|_| owed.len() + later.len() > 0)
    {
        let text = format!("the final read, {failed}, did not succeed; try it again until it does");
        return Err(failed.anomaly(AnomalyKind::Undecided, text));
    }
    // Nothing orders the reads that were still under way when that one began, so they are as final as it is.
    let is_final = |other: &&&Operation| {
        other.is_successful_read()
            && read.invoked <= other.completed
            && owed.iter().all(|write| write.completed < other.invoked)
    };
    let mut final_reads = operations.iter().rev().filter(is_final);
    final_reads.try_for_each(|read| check_read(read, &owed, operations))
}

/// The writes that are `owed` were acknowledged before `read` began.
fn check_read(read: &Operation, owed: &[&Operation], all: &[&Operation]) -> Result<(), Anomaly> {
    let is_possible = |write: &&Operation| write.is_change() && write.invoked <= read.completed;
    let possible = Vec::from_iter(all.iter().copied().filter(is_possible));
    let problem = if possible.iter().any(|write| write.function == Function::Add) {
        missing_from_set(read, owed).map(|text| ("lost add", text))
    } else if possible.is_empty() && read.value == Value::Array(Vec::new()) {
        None
    } else {
        let was_written = possible.iter().any(|write| *write.result() == read.value);
        let name = if was_written || read.value.is_null() { "lost write" } else { UNWRITTEN };
        overwritten_in_register(read, owed, &possible, all).map(|text| (name, text))
    };
    problem.map_or(Ok(()), |(name, text)| Err(read.violation(name, text)))
}

/// Whether `read` has seen a write that was acknowledged only after it began.
fn shows(read: &Operation, write: &Operation) -> bool {
    write.invoked <= read.completed
        && match write.function {
            Function::Add => read.value.as_array().is_some_and(|set| set.contains(&write.value)),
            _ => *write.result() == read.value,
        }
}

fn missing_from_set(read: &Operation, owed: &[&Operation]) -> Option<String> {
    let members = read.value.as_array().into_iter().flatten();
    let members: BTreeSet<String> = members.map(Value::to_string).collect();
    let mut lost = owed.iter().filter(|add| !members.contains(&add.value.to_string()));
    let first = lost.next()?;
    let count = 1 + lost.count();
    Some(format!("the final read lacks {count} of {} acknowledged adds, first {first}", owed.len()))
}

/// The value must come from a write that no acknowledged one is known to follow.
fn overwritten_in_register(
    read: &Operation,
    owed: &[&Operation],
    possible: &[&Operation],
    all: &[&Operation],
) -> Option<String> {
    let latest = owed.iter().max_by_key(|write| write.invoked);
    let since = latest.map_or(Instant::ZERO, |latest| latest.invoked);
    let writers = writers_by_value(possible);
    let is_earlier = known_to_be_earlier(read, since, possible, &writers, all);
    // A cas that was left open before `since` can have come later only if its old value did.
    let (mut values, mut tried) = (vec![&read.value], BTreeSet::new());
    while let Some(value) = values.pop() {
        let places = writers.get(&value.to_string()).into_iter().flatten();
        for &place in places.filter(|&&place| !is_earlier[place] && tried.insert(place)) {
            let write = possible[place];
            let is_left_open = write.outcome != Type::Ok && write.invoked < since;
            values.push(write.expected().filter(|_| is_left_open)?);
        }
    }
    match latest {
        Some(latest) if *latest.result() == read.value => Some(format!(
            "the final read gave {}, which an acknowledged cas had replaced",
            read.value
        )),
        Some(latest) => Some(format!("the final read gave {}, and not {latest}", read.value)),
        None if read.value.is_null() => None,
        None => Some(format!("the final read gave {}, which nobody wrote", read.value)),
    }
}

/// For each value's text, the places of the writes that give it, in the order of their invocations.
type Writers = BTreeMap<String, Vec<usize>>;

fn writers_by_value(writes: &[&Operation]) -> Writers {
    let mut writers = Writers::new();
    for (place, write) in writes.iter().enumerate() {
        writers.entry(write.result().to_string()).or_default().push(place);
    }
    writers
}

/// Returns for each of the `writes` whether it took effect before one that `read` owes, of which the last began at `since`.
/// That is so if it was acknowledged or seen by then, or if such a write is a cas that saw it.
fn known_to_be_earlier(
    read: &Operation,
    since: Instant,
    writes: &[&Operation],
    writers: &Writers,
    all: &[&Operation],
) -> Vec<bool> {
    let is_done =
        |operation: &Operation| operation.outcome == Type::Ok && operation.completed < since;
    let is_owed = |write: &Operation| {
        write.is_change() && write.outcome == Type::Ok && write.completed < read.invoked
    };
    let mut is_earlier = Vec::from_iter(writes.iter().map(|write| is_done(write)));
    for &witness in all.iter().filter(|operation| is_done(operation) || is_owed(operation)) {
        // A register begins as null, so that value shows no write.
        let mut seen = witness.expected();
        while let Some(value) = seen.take().filter(|value| !value.is_null()) {
            let places = writers.get(&value.to_string()).into_iter().flatten();
            let mut sources = places.take_while(|&&at| writes[at].invoked <= witness.completed);
            if let (Some(&only), None) = (sources.next(), sources.next())
                && !std::mem::replace(&mut is_earlier[only], true)
            {
                seen = writes[only].expected();
            }
        }
    }
    is_earlier
}
