//! What checks are called. A name is also the signature of the check's failures, so two different checks never share one.

use std::collections::BTreeMap;

use crate::document::{Check, Consistency, Document};
use crate::measures;

/// Returns the signatures with which the checks in a scenario's text can fail.
pub fn check_signatures(text: &str) -> Vec<String> {
    let Ok(mut document) = Document::parse(text) else { return Vec::new() };
    part_namesakes(&mut document);
    let named = document.checks.iter().filter(|check| check.assertions.is_none());
    named.map(|check| signature_of(&name_of(check))).collect()
}

pub(super) fn signature_of(name: &str) -> String {
    format!("check `{name}`")
}

/// Adds its other keys to the name of each check that has a namesake, as in `linearizable (hosts: db)`. The names are
/// written into the `document`, so they last when a variant of it has fewer checks or hosts.
pub(crate) fn part_namesakes(document: &mut Document) {
    let mut counts = BTreeMap::<String, usize>::new();
    for check in &document.checks {
        *counts.entry(name_of(check)).or_default() += 1;
    }
    for check in &mut document.checks {
        let (name, details) = (name_of(check), details_of(check));
        if counts[&name] > 1 && !details.is_empty() {
            check.value.name = Some(format!("{name} ({})", details.join(", ")));
        }
    }
}

/// Returns all that the check says, and that its name doesn't.
fn details_of(check: &Check) -> Vec<String> {
    let Check { name, hosts, from, by, at_least, files, .. } = check;
    let files = Vec::from_iter(files.iter().map(|file| file.as_str()));
    let details = [
        name.as_ref().map(|_| default_name(check)),
        hosts.as_ref().map(|hosts| format!("hosts: {}", hosts.0.join(" "))),
        from.as_ref().map(|time| format!("from: {}", time.value)),
        by.as_ref().map(|time| format!("by: {}", time.value)),
        at_least.as_ref().map(|quota| format!("at_least: {}", quota.value)),
        (!files.is_empty()).then(|| format!("files: {}", files.join(" "))),
    ];
    details.into_iter().flatten().collect()
}

pub(super) fn name_of(check: &Check) -> String {
    check.name.clone().unwrap_or_else(|| default_name(check))
}

fn default_name(check: &Check) -> String {
    match check {
        Check { must_print: Some(text), .. } => format!("must print /{}/", text.value),
        Check { must_not_print: Some(text), .. } => {
            format!("must not print /{}/", text.value)
        }
        Check { measure: Some(name), .. } => {
            let bounds = measures::written_bounds(check);
            let bounds = bounds.map(|(statistic, range)| format!("{statistic} {}", range.value));
            format!("{}: {}", name.value, Vec::from_iter(bounds).join(", "))
        }
        Check { deadline: Some(time), .. } => format!("must end by {time}"),
        Check { run: Some(command), .. } => command.0.join(" "),
        Check { history: Some(consistency), .. } => String::from(match consistency {
            Consistency::Linearizable => "linearizable",
            Consistency::NoLostWrites => "no lost writes",
            Consistency::ReadCommitted => "read committed",
            Consistency::SnapshotIsolation => "snapshot isolation",
            Consistency::Serializable => "serializable",
            Consistency::StrictSerializable => "strict serializable",
            Consistency::NoLostMessages => "no lost messages",
            Consistency::NoRepeatedMessages => "no repeated messages",
        }),
        _ => "assertions".into(),
    }
}
