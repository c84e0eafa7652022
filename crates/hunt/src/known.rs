//! The failures that a team knows of already: those of an earlier store, or those that a file lists.
//!
//! What Tidelock lists stands for one signature, evidence included, and a consequence only beside its cause. An entry
//! that somebody has written with only a title stands for all failures that have that title.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::Regex;
use serde::Deserialize;
use tidelock_protocol::lower::exports;
use tidelock_report::triage::{Finding, NotSeen, Record, Triage};
use tidelock_scenario::{stops_at_first_failure, with_plain_compounds};
use tidelock_sweep::{History, RunResult, State, Sweep};
use tidelock_trace::{Failure, Outcome};

use crate::Rate;
use crate::findings::result_of;

const HEADER: &str =
    "# Known failures, for `tidelock hunt --known`. Delete an entry once its bug is fixed.\n";

#[derive(Clone, Default)]
pub struct Known {
    /// By the title, as [`key_of`] gives it.
    entries: BTreeMap<String, Vec<Entry>>,
    /// The signatures that are looked for, whatever the entries say.
    sought: BTreeSet<String>,
    /// Whether the runs that it is applied to end at their first failure.
    are_runs_cut_short: bool,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    signature: String,
    /// It stands for no failure with further evidence, though its signature is only a title.
    #[serde(default)]
    exact: bool,
    /// If there are any, a run must have had a failure with one of these titles first.
    #[serde(default)]
    follows: BTreeSet<String>,
    /// So many runs had it, of so many `runs`.
    failed: Option<u64>,
    runs: Option<u64>,
    note: Option<String>,
}

/// Returns the title of a `signature`, with its durations and addresses in today's form.
fn key_of(signature: &str) -> String {
    with_plain_compounds(&Failure::title_of(signature))
}

impl Entry {
    /// Returns the narrowest entry for a `finding` of so many `runs`.
    pub fn new(finding: &Finding, runs: u64, note: Option<String>) -> Self {
        let has_rate = finding.runs > 0;
        Self {
            signature: finding.signature.clone(),
            exact: true,
            follows: finding.causes.iter().map(|cause| Failure::title_of(cause)).collect(),
            failed: has_rate.then_some(finding.runs),
            runs: has_rate.then_some(runs),
            note,
        }
    }

    fn is_title(&self) -> bool {
        Failure::title_of(&self.signature) == self.signature
    }

    /// Whether it stands for a failure that has its title and this `signature`.
    fn stands_for(&self, signature: &str) -> bool {
        self.signature == signature || !self.exact && self.is_title()
    }

    fn lines(&self) -> Vec<String> {
        let quoted = |text: &str| tidelock_scenario::to_yaml(&serde_json::json!({ "_": text }));
        let value = |text: &str| quoted(text)[2..].trim().to_owned();
        let mut lines = vec![format!("- signature: {}", value(&self.signature))];
        lines.extend((self.exact && self.is_title()).then(|| "  exact: true".into()));
        lines.extend((!self.follows.is_empty()).then(|| "  follows:".into()));
        lines.extend(self.follows.iter().map(|cause| format!("    - {}", value(cause))));
        if let Some((failed, runs)) = self.failed.zip(self.runs) {
            lines.extend([format!("  failed: {failed}"), format!("  runs: {runs}")]);
        }
        lines.extend(self.note.iter().map(|note| format!("  note: {}", value(note.trim()))));
        lines
    }
}

/// Returns what the `entries` for one failure say together. Where several have a rate or a note, the last counts.
fn record_of(entries: &[&Entry]) -> Record {
    let mut latest_first = entries.iter().rev();
    Record {
        before: latest_first.clone().find_map(|entry| Some([entry.failed?, entry.runs?])),
        note: latest_first.find_map(|entry| entry.note.clone()),
        is_by_title: false,
    }
}

impl Known {
    /// Reads a file of known failures, which is a list in YAML.
    pub fn parse(text: &str) -> Result<Self, String> {
        let options = serde_saphyr::options! { with_snippet: false };
        let entries: Option<Vec<Entry>> =
            serde_saphyr::from_str_with_options(text.trim_start_matches('\u{feff}'), options)
                .map_err(|error| error.to_string())?;
        let mut known = Self::default();
        for entry in entries.unwrap_or_default() {
            match (entry.failed, entry.runs) {
                (None, None) => {}
                (Some(failed), Some(runs)) if failed <= runs && runs <= u32::MAX.into() => {}
                _ => {
                    return Err(format!(
                        "`failed` and `runs` of {:?} make no rate",
                        entry.signature
                    ));
                }
            }
            known.add(entry);
        }
        Ok(known)
    }

    /// Returns every failure of those runs that `triage` is about.
    pub fn from_runs(triage: &Triage) -> Self {
        let mut known = Self::default();
        for finding in triage.findings.iter().filter(|finding| finding.runs > 0) {
            known.add(Entry::new(finding, triage.runs, None));
        }
        known
    }

    fn add(&mut self, entry: Entry) {
        self.entries.entry(key_of(&entry.signature)).or_default().push(entry);
    }

    /// Where both have a rate or a note for one failure, that of `later` counts.
    pub fn merge(&mut self, later: Self) {
        later.entries.into_values().flatten().for_each(|entry| self.add(entry));
    }

    /// Returns the same list, to be applied to the runs of `sweep`.
    pub fn applied_to(self, sweep: &Sweep) -> Self {
        Self { are_runs_cut_short: stops_at_first_failure(&sweep.definition.text), ..self }
    }

    /// Returns those of a run's `failures` that a fix is meant for: the ones that aren't listed, or else all.
    /// None of those is known from now on.
    pub fn seek(&mut self, failures: &[String]) -> Vec<String> {
        let mut sought = Vec::from_iter(self.unlisted(failures).cloned());
        if sought.is_empty() {
            sought = failures.into();
        }
        self.sought.extend(sought.iter().cloned());
        sought
    }

    fn entries_for(&self, signature: &str) -> Vec<&Entry> {
        if self.entries.is_empty() || self.sought.contains(signature) {
            return Vec::new();
        }
        let alike = self.entries.get(&key_of(signature)).into_iter().flatten();
        alike.filter(|entry| entry.stands_for(signature)).collect()
    }

    /// Returns what the list says of a failure, even if that is only as a consequence.
    pub fn record(&self, signature: &str) -> Option<Record> {
        let entries = self.entries_for(signature);
        let is_by_title = Failure::title_of(signature) != signature
            && entries.iter().any(|entry| entry.signature != signature);
        (!entries.is_empty()).then(|| Record { is_by_title, ..record_of(&entries) })
    }

    /// Whether the list has this failure, in a run that has had the `earlier` ones.
    pub fn lists(&self, signature: &str, earlier: &[String]) -> bool {
        let has_had = |cause: &String| earlier.iter().any(|other| key_of(other) == key_of(cause));
        let mut entries = self.entries_for(signature).into_iter();
        entries.any(|entry| entry.follows.is_empty() || entry.follows.iter().any(has_had))
    }

    /// Returns those of a run's `failures`, which begin with the earliest, that the list lacks.
    fn unlisted<'a>(&self, failures: &'a [String]) -> impl Iterator<Item = &'a String> {
        let places = (0..failures.len()).filter(|&at| !self.lists(&failures[at], &failures[..at]));
        places.map(|place| &failures[place])
    }

    /// Returns those of a run's `failures` that keep it from counting as known.
    pub fn news<'a>(&self, failures: &'a [String]) -> Vec<&'a String> {
        if self.are_runs_cut_short {
            failures.iter().collect()
        } else {
            self.unlisted(failures).collect()
        }
    }

    /// Whether the run has two results, or a failure that is not known, or one that its screen had and its exact run
    /// lacks. A named error is no failure.
    pub fn is_exceeded_by(&self, history: &History) -> bool {
        // A command may end while a screen's failure is being confirmed. The order of those is unknown.
        let unconfirmed = Vec::from_iter(history.unconfirmed_failures().into_iter().cloned());
        let is_new = |failure: &String| {
            history.disagreement().is_some()
                || self.are_runs_cut_short
                || !self.lists(failure, &unconfirmed)
        };
        match (history.state(), result_of(history)) {
            _ if unconfirmed.iter().any(is_new) => true,
            (State::Finished(_) | State::Unreachable(_), Some(result)) => !self.covers(result),
            _ => history.has_failed(),
        }
    }

    /// The same, but a named error counts too, unless it is known.
    pub fn is_news(&self, history: &History) -> bool {
        self.is_exceeded_by(history)
            || result_of(history).is_some_and(|result| !self.news(&result.failures).is_empty())
    }

    fn covers(&self, result: &RunResult) -> bool {
        let mut failures = &result.failures[..];
        match result.outcome {
            Outcome::Passed | Outcome::Undecided => return true,
            Outcome::Stopped => _ = failures.split_off_last(),
            Outcome::Failed if !failures.is_empty() => {}
            Outcome::Failed | Outcome::Unchecked | Outcome::Interrupted => return false,
        }
        self.news(failures).is_empty()
    }

    /// Adds to `triage` the known failures that it lacks, and what limits the comparison. Any other failure may have
    /// ended a run before those could show, so only its `passes` count against them.
    pub(crate) fn add_absent(&self, triage: &mut Triage, passes: u64) {
        let seen = Vec::from_iter(triage.findings.iter().map(|finding| finding.signature.as_str()));
        let mut absent = BTreeMap::<_, Vec<_>>::new();
        for (title, entries) in &self.entries {
            let alike = Vec::from_iter(seen.iter().filter(|other| key_of(other) == *title));
            let is_absent = |entry: &&Entry| {
                !self.sought.contains(&entry.signature)
                    && !alike.iter().any(|other| entry.stands_for(other))
            };
            for entry in entries.iter().filter(is_absent) {
                absent.entry(&entry.signature).or_default().push(entry);
            }
        }
        let not_seen = absent.into_iter().map(|(signature, entries)| {
            let known = record_of(&entries);
            let before = known.before.filter(|_| !is_outdated(signature, &seen));
            let now = Rate { failures: 0, runs: passes };
            let chance = before.map(|[failures, runs]| now.chance_if_same_as(Rate { failures, runs }));
            let odds = match chance {
                Some(chance) => crate::odds::of_absence(passes, triage.runs - passes, chance),
                None if is_outdated(signature, &seen) => {
                    "it can't be matched, since it has an address or a line's number, or names no anomaly or place. \
                     A new failure may be this one"
                        .into()
                }
                None => format!("in none of {} runs, and its rate is unknown", triage.runs),
            };
            NotSeen { signature: signature.clone(), standing: "not_seen", known, chance, odds }
        });
        triage.not_seen = Some(not_seen.collect());
        triage.are_runs_cut_short = self.are_runs_cut_short
            && triage.findings.iter().any(|finding| finding.known.is_some() && finding.runs > 0);
    }
}

/// Whether `signature` is tied to one build of a program, as earlier releases made them, or lacks the anomaly or the
/// place that one of today's has. Those are `seen`.
fn is_outdated(signature: &str, seen: &[&str]) -> bool {
    static PLACE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r" at \S*0x[0-9a-f]+|[^N](:\d+|, line \d+)\)+( could not be decided)?$")
            .expect("valid")
    });
    let sequel = if signature.starts_with("check `") { ": " } else { " (" };
    let says_more =
        |other: &&str| other.strip_prefix(signature).is_some_and(|rest| rest.starts_with(sequel));
    PLACE.is_match(signature) || seen.iter().any(says_more)
}

/// Returns the `text` of a file of known failures with more entries. Its comments stay.
pub fn with_entries(text: &str, entries: &[Entry]) -> String {
    let newline = if text.contains("\r\n") { "\r\n" } else { "\n" };
    let mut text = if text.is_empty() { [exports::SCENARIO, HEADER].concat() } else { text.into() };
    let first_item =
        text.lines().find(|line| line.trim_start().starts_with('-') && !line.starts_with("---"));
    let margin = " ".repeat(first_item.map_or(0, |line| line.len() - line.trim_start().len()));
    text.extend((!text.ends_with('\n')).then_some(newline));
    text.extend(
        entries.iter().flat_map(Entry::lines).map(|line| format!("{margin}{line}{newline}")),
    );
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
            let causes = [odd.repeat(20)].into();
            let finding = Finding { signature: odd.into(), runs: 1, causes, ..Finding::default() };
            let text = with_entries(start, &[Entry::new(&finding, 2, Some("see #7".into()))]);
            let known = Known::parse(&text).unwrap();
            assert_eq!(known.record(odd).unwrap().before, Some([1, 2]), "{text}");
            assert!(known.lists(odd, &[odd.repeat(20)]) && !known.lists(odd, &[]), "{text}");
            assert_eq!(known.lists("old", &[]), start.contains("old"), "{text}");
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
