//! The failures that a team knows of already: those of an earlier store, or those that a file lists.
//!
//! Signatures are compared whole and exactly, so that no entry can stand for more than it says.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use regex::Regex;
use serde::Deserialize;
use tidelock_protocol::lower::exports;
use tidelock_report::triage::{NotSeen, Record, Triage};
use tidelock_scenario::stops_at_first_failure;
use tidelock_sweep::{History, RunResult, State, Sweep};
use tidelock_trace::Outcome;

use crate::Rate;
use crate::findings::result_of;

const HEADER: &str =
    "# Known failures, for `tidelock hunt --known`. Delete an entry once its bug is fixed.\n";

#[derive(Clone, Default)]
pub struct Known {
    records: BTreeMap<String, Record>,
    /// Whether the runs that it is applied to end at their first failure.
    are_runs_cut_short: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    signature: String,
    /// So many runs had it, of so many `runs`.
    failed: Option<u64>,
    runs: Option<u64>,
    note: Option<String>,
}

impl Known {
    /// Reads a file of known failures, which is a list in YAML.
    pub fn parse(text: &str) -> Result<Self, String> {
        let options = serde_saphyr::options! { with_snippet: false };
        let entries: Option<Vec<Entry>> =
            serde_saphyr::from_str_with_options(text.trim_start_matches('\u{feff}'), options)
                .map_err(|error| error.to_string())?;
        let mut known = Self::default();
        for Entry { signature, failed, runs, note } in entries.unwrap_or_default() {
            let before = match (failed, runs) {
                (None, None) => None,
                (Some(failed), Some(runs)) if failed <= runs && runs <= u32::MAX.into() => {
                    Some([failed, runs])
                }
                _ => return Err(format!("`failed` and `runs` of {signature:?} make no rate")),
            };
            known.records.insert(signature, Record { before, note });
        }
        Ok(known)
    }

    /// Returns every failure of those runs that `triage` is about.
    pub fn from_runs(triage: &Triage) -> Self {
        let of_runs = triage.findings.iter().filter(|finding| finding.runs > 0);
        let records = of_runs.map(|finding| {
            (
                finding.signature.clone(),
                Record { before: Some([finding.runs, triage.runs]), note: None },
            )
        });
        Self { records: records.collect(), are_runs_cut_short: false }
    }

    /// Where both have a rate or a note for one failure, that of `later` counts.
    pub fn merge(&mut self, later: Self) {
        for (signature, Record { before, note }) in later.records {
            let record = self.records.entry(signature).or_default();
            *record =
                Record { before: before.or(record.before), note: note.or(record.note.take()) };
        }
    }

    /// Returns the same list, to be applied to the runs of `sweep`.
    pub fn applied_to(self, sweep: &Sweep) -> Self {
        Self { are_runs_cut_short: stops_at_first_failure(&sweep.definition.text), ..self }
    }

    pub fn forget(&mut self, signatures: &Regex) {
        self.records.retain(|signature, _| !signatures.is_match(signature));
    }

    pub fn record(&self, signature: &str) -> Option<&Record> {
        self.records.get(signature)
    }

    /// Whether the run has two results, or a failure that is not known, or one that its screen had and its exact run
    /// lacks. A named error is no failure.
    pub fn is_exceeded_by(&self, history: &History) -> bool {
        // A command may end while a screen's failure is being confirmed.
        let is_new = |failure: &&String| history.disagreement().is_some() || !self.excuses(failure);
        match (history.state(), result_of(history)) {
            _ if history.unconfirmed_failures().iter().any(is_new) => true,
            (State::Finished(_) | State::Unreachable(_), Some(result)) => !self.covers(result),
            _ => history.has_failed(),
        }
    }

    /// The same, but a named error counts too, unless it is known.
    pub fn is_news(&self, history: &History) -> bool {
        let mut failures = result_of(history).into_iter().flat_map(|result| &result.failures);
        self.is_exceeded_by(history) || failures.any(|signature| !self.excuses(signature))
    }

    fn covers(&self, result: &RunResult) -> bool {
        let mut failures = &result.failures[..];
        match result.outcome {
            Outcome::Passed | Outcome::Undecided => return true,
            Outcome::Stopped => _ = failures.split_off_last(),
            Outcome::Failed if !failures.is_empty() => {}
            Outcome::Failed | Outcome::Unchecked | Outcome::Interrupted => return false,
        }
        failures.iter().all(|signature| self.excuses(signature))
    }

    /// Whether a run may have this failure and still count as known.
    pub fn excuses(&self, signature: &str) -> bool {
        !self.are_runs_cut_short && self.records.contains_key(signature)
    }

    /// Adds to `triage` the known failures that it lacks, and what limits the comparison.
    pub(crate) fn add_absent(&self, triage: &mut Triage) {
        let seen = Vec::from_iter(triage.findings.iter().map(|finding| finding.signature.as_str()));
        let absent =
            self.records.iter().filter(|(signature, _)| !seen.contains(&signature.as_str()));
        let not_seen = absent.map(|(signature, record)| {
            let before = record.before.filter(|_| !is_outdated(signature, &seen));
            let now = Rate { failures: 0, runs: triage.runs };
            let chance = before.map(|[failures, runs]| now.chance_if_same_as(Rate { failures, runs }));
            let odds = match chance {
                Some(chance) => crate::odds::of_absence(triage.runs, chance),
                None if is_outdated(signature, &seen) => {
                    "it can't be matched, since it has an address or a line's number, or names no anomaly. \
                     A new failure may be this one"
                        .into()
                }
                None => format!("in none of {} runs, and its rate is unknown", triage.runs),
            };
            let (signature, known) = (signature.clone(), record.clone());
            NotSeen { signature, standing: "not_seen", known, chance, odds }
        });
        triage.not_seen = Some(not_seen.collect());
        triage.are_runs_cut_short = self.are_runs_cut_short
            && triage.findings.iter().any(|finding| finding.known.is_some() && finding.runs > 0);
    }
}

/// Whether `signature` is tied to one build of a program, as earlier releases made them, or is that of a history before
/// they named anomalies. `seen` are today's.
fn is_outdated(signature: &str, seen: &[&str]) -> bool {
    static PLACE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r" at \S*0x[0-9a-f]+|[^N](:\d+|, line \d+)\)+( could not be decided)?$")
            .expect("valid")
    });
    let names_anomaly =
        |other: &&str| other.strip_prefix(signature).is_some_and(|rest| rest.starts_with(": "));
    PLACE.is_match(signature) || signature.starts_with("check `") && seen.iter().any(names_anomaly)
}

/// Returns the `text` of a file of known failures with more entries. Its comments stay.
pub fn with_entries<'a>(text: &str, entries: impl Iterator<Item = (&'a str, Record)>) -> String {
    let newline = if text.contains("\r\n") { "\r\n" } else { "\n" };
    let mut text = if text.is_empty() { [exports::SCENARIO, HEADER].concat() } else { text.into() };
    let first_item =
        text.lines().find(|line| line.trim_start().starts_with('-') && !line.starts_with("---"));
    let margin = " ".repeat(first_item.map_or(0, |line| line.len() - line.trim_start().len()));
    text.extend((!text.ends_with('\n')).then_some(newline));
    for (signature, Record { before, note }) in entries {
        let quoted = |text: &str| tidelock_scenario::to_yaml(&serde_json::json!({ "_": text }));
        let field = |name: &str, text: &str| format!("{name}{}", quoted(text)[1..].trim_end());
        let mut lines = vec![format!("- {}", field("signature", signature))];
        if let Some([failed, runs]) = before {
            lines.extend([format!("  failed: {failed}"), format!("  runs: {runs}")]);
        }
        lines.extend(note.map(|note| format!("  {}", field("note", note.trim()))));
        text.extend(lines.into_iter().map(|line| format!("{margin}{line}{newline}")));
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_signature_is_read_back_from_a_file_as_people_save_it() {
        let odd = "check `a: 'b' \"c\" # \u{1b}é\\`";
        for start in [
            "",
            "# none yet",
            "\u{feff}---\r\n  - signature: old # ours\r\n",
            "- { signature: old }",
        ] {
            let record = Record { before: Some([1, 2]), note: Some("see #7".into()) };
            let text = with_entries(start, [(odd, record)].into_iter());
            let known = Known::parse(&text).unwrap();
            assert_eq!(known.record(odd).unwrap().before, Some([1, 2]), "{text}");
            assert_eq!(known.excuses("old"), start.contains("old"), "{text}");
        }
        assert!(Known::parse("").is_ok() && Known::parse("# nothing\n").is_ok());
        assert!(Known::parse("- signatur: a").is_err());
        assert!(Known::parse("- { signature: a, failed: 3, runs: 2 }").is_err());
    }

    #[test]
    fn only_signatures_of_one_build_or_of_an_earlier_release_are_outdated() {
        let seen = ["check `kept`: stale read"];
        for old in [
            "db: killed by SIGSEGV at /db+0x12a6",
            "a (log.c:18)",
            "a (a.rs:3:5)",
            "a (\"a.py\", line 4)",
            "check `kept`",
        ] {
            assert!(is_outdated(old, &seen), "{old}");
        }
        for new in ["db: killed by SIGSEGV in f (db), reading", "a (a.rs:N:5)", "check `other`"] {
            assert!(!is_outdated(new, &seen), "{new}");
        }
    }
}
