//! The isolation of transactions that append to lists and read them (Kingsbury and Alvaro, "Elle", 2020).
//!
//! A list that was read shows the order of all the appends in it ([`versions`]). That says which transactions
//! must come before which ([`graph`]), and each level of isolation forbids some of the cycles ([`cycle`]) that
//! Adya's thesis of 1999 names. Appends that nobody read have no known order. Only snapshot isolation may
//! lack one that fits, so only there is one searched for ([`unread`]). Each check is thus exact.

mod cycle;
mod graph;
mod unread;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::ops::ControlFlow;

use self::graph::{Dependencies, Dependency};
use self::versions::{Transaction, Versions};
use crate::budget::Budget;
use crate::{Anomaly, AnomalyKind, History};

/// An anomaly's text has at most so many transactions.
const SHOWN_TRANSACTIONS: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Isolation {
    ReadCommitted,
    Snapshot,
    Serializable,
    StrictSerializable,
}

/// Returns the plainest anomaly of each name, plainest first, or `None` if `watch`, which is asked now and then, interrupts.
pub fn check_transactions(
    history: &History,
    isolation: Isolation,
    watch: &mut dyn FnMut() -> ControlFlow<()>,
) -> Option<Vec<Anomaly>> {
    let mut budget = Budget::new(watch);
    let (versions, mut anomalies) = Versions::of(history, isolation);
    let dependencies = Dependencies::of(&versions, isolation);
    anomalies.extend(cycles(&versions, &dependencies, isolation));
    if anomalies.is_empty() && versions.lists.iter().all(|list| list.reads.is_empty()) {
        anomalies.push(Anomaly::nothing_like(r#""txn", "value": [["r", …"#));
    }
    if anomalies.is_empty() && isolation == Isolation::Snapshot {
        budget.add_share(versions.transactions.len());
        anomalies.extend(unread::find_order(&versions, &dependencies, &mut budget).err());
    }
    let mut names = BTreeSet::new();
    anomalies.retain(|anomaly| names.insert(anomaly.name.clone()));
    (!budget.is_interrupted).then_some(anomalies)
}

/// Returns the smallest cycle of each name, so that a common anomaly hides no other.
fn cycles(
    versions: &Versions<'_>,
    dependencies: &Dependencies,
    isolation: Isolation,
) -> Vec<Anomaly> {
    let mut smallest = BTreeMap::<_, Vec<_>>::new();
    let is_whole = cycle::each_shortest(&dependencies.graph, |edges| {
        let cycle = dependencies.along(edges);
        let best = smallest.entry(name_of(&cycle, isolation)).or_default();
        if best.is_empty() || cycle.len() < best.len() {
            *best = cycle;
        }
    });
    let mut cycles = Vec::from_iter(smallest.into_values());
    cycles.sort_by_key(Vec::len);
    let text = "there are too many cycles to search for those of other kinds";
    let rest = (!is_whole).then(|| versions.anomaly(AnomalyKind::Undecided, text.into(), &[]));
    cycles.into_iter().map(|cycle| describe_cycle(versions, cycle, isolation)).chain(rest).collect()
}

/// Each transaction of the `cycle` comes with the reason why it precedes the next.
fn describe_cycle(
    versions: &Versions<'_>,
    mut cycle: Vec<(Transaction, Dependency)>,
    isolation: Isolation,
) -> Anomaly {
    let earliest = (0..cycle.len()).min_by_key(|&place| cycle[place].0);
    cycle.rotate_left(earliest.unwrap_or_default());
    let (name, length) = (name_of(&cycle, isolation), cycle.len());
    let mut text = format!("{length} transactions form a cycle ({name})");
    for (number, &(transaction, dependency)) in (1..).zip(&cycle).take(SHOWN_TRANSACTIONS) {
        let (this, next) = (format!("T{number}"), format!("T{}", number % length + 1));
        let append = |append| versions.describe_append(append);
        let reason = match dependency {
            Dependency::Write(later) => format!("{next}'s {} follows its own", append(later)),
            Dependency::Read(seen) => format!("{next} read its {}", append(seen)),
            Dependency::Anti(missed) => format!("it did not see {next}'s {}", append(missed)),
            Dependency::RealTime => format!("it completed before {next} was invoked"),
        };
        let operation = versions.operation(transaction);
        write!(text, "\n  {this} is {operation}\n    and precedes {next}, since {reason}").ok();
    }
    if length > SHOWN_TRANSACTIONS {
        write!(text, "\n  and so on, for {} more", length - SHOWN_TRANSACTIONS).ok();
    }
    versions
        .anomaly_among(cycle.iter().map(|link| link.0), AnomalyKind::Violation, text)
        .named(&name)
}

/// Returns Adya's or Elle's name for the cycle.
fn name_of(cycle: &[(Transaction, Dependency)], isolation: Isolation) -> String {
    let count = |is_counted: fn(&Dependency) -> bool| {
        cycle.iter().filter(|(_, dependency)| is_counted(dependency)).count()
    };
    let name = match count(|dependency| matches!(dependency, Dependency::Anti(_))) {
        0 if count(|dependency| matches!(dependency, Dependency::Read(_))) == 0 => "G0",
        0 => "G1c",
        1 => "G-single",
        _ if isolation == Isolation::Snapshot && cycle.len() == 2 => "a lost update",
        _ if isolation == Isolation::Snapshot => "G-nonadjacent",
        _ => "G2-item",
    };
    let needs_time = count(|dependency| matches!(dependency, Dependency::RealTime)) > 0;
    format!("{name}{}", if needs_time { "-realtime" } else { "" })
}
