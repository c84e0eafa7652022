//! What a failure says of the files that `logs` doesn't list. Their text never enters its title.

use tidelock_protocol::record::DISCARDED;
use tidelock_protocol::world::HOSTS_FOLDER;
use tidelock_trace::Failure;

use super::breach::BadReport;
use crate::checks::excerpt;

/// A failure names so many of them.
const MAX_NAMED_FILES: usize = 3;
pub const EXCUSE: &str = "only text that may be data excuses it";

/// The files that a service has written text to before an end, and that `logs` doesn't list.
pub struct Unlisted<'a> {
    /// Those of its last second.
    pub files: Vec<&'a str>,
    /// If `logs` listed this one, the end would pass.
    pub excusing: Option<&'a str>,
    /// If `logs` listed this one, the end would have another reason than the one that excuses it.
    pub overruling: Option<&'a str>,
}

/// Names the `unlisted` files of an end's `failure`, and the reports that were `filed` in them. The failure
/// becomes undecided if a file would excuse it or overrule its excuse, unless it `has_sure_report`.
pub fn add_to_end(
    mut failure: Failure,
    unlisted: &Unlisted<'_>,
    filed: &[BadReport<'_>],
    has_sure_report: bool,
) -> Failure {
    for BadReport { report, entry, .. } in filed {
        let file = excerpt(report.unlisted.as_deref().map_or("", as_in_logs));
        failure.text += &format!("\n  it wrote to {file}: {}", excerpt(report.line.trim()));
        failure.allow.push(entry.to_string());
    }
    failure.allow.dedup();
    if let Some(file) = unlisted.overruling.filter(|_| !has_sure_report) {
        return ask(failure, "that text may be data", file);
    }
    if let Some(file) = unlisted.excusing.filter(|_| !has_sure_report) {
        return ask(failure, EXCUSE, file);
    }
    let files = unlisted.files.iter().filter(|&&file| file != DISCARDED).take(MAX_NAMED_FILES);
    let files = Vec::from_iter(files.map(|file| excerpt(as_in_logs(file))));
    if !files.is_empty() {
        failure.text += &format!(
            "\n  text in these files would count if `logs` listed them: {}",
            files.join(", ")
        );
    }
    failure
}

/// Leaves `failure` undecided for this `reason`, and gives the line that lists the `file`.
pub fn ask(failure: Failure, reason: &str, file: &str) -> Failure {
    let (mut failure, path) = (failure.undecided(), serde_json::Value::from(as_in_logs(file)));
    failure.text += "\n  that could not be decided: ";
    failure.text += &if file == DISCARDED {
        format!(
            "it depends on an error that went to {DISCARDED}. If that is the reason, don't discard it"
        )
    } else {
        format!("{reason}. If this file is a log, give its host\n    logs: [{path}]")
    };
    failure
}

/// A path in a host's own folder is relative, so that it suits all hosts of a group.
fn as_in_logs(path: &str) -> &str {
    let below =
        path.strip_prefix(HOSTS_FOLDER).and_then(|rest| rest.strip_prefix('/')?.split_once('/'));
    below.map_or(path, |(_host, rest)| rest)
}
