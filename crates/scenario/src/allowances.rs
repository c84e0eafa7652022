//! What a scenario lets happen that would fail a run: the entries of `allow`. Each can be asked
//! whether it permits an end or a report, and the narrowest entry that does is made here too, so
//! that the two agree.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex::{Captures, Regex};
use tidelock_protocol::HostId;
use tidelock_protocol::record::Status;

use crate::Scenario;
use crate::document::values::{LinePart, ProgramName};
use crate::document::{After, Allow, Document, Located, Settings, Signal};
use crate::error::Result;
use crate::hosts::HostInstance;

/// An entry that is made for a line has at most so many of its characters.
const QUOTED_CHARACTERS: usize = 300;

/// The end of a process, as far as an allowance looks at it.
pub struct EndFacts<'a> {
    /// The file name of the program that it ran last, and then of any that the scenario started it as.
    pub programs: Vec<&'a str>,
    pub status: Status,
    /// What its service wrote in its last second.
    pub last_lines: Vec<&'a str>,
    /// Whether the process itself made a report in that time.
    pub has_reported: bool,
    /// The scenario started it, and its `restart` policy, if it has one, doesn't start it again in time.
    pub is_final_state: bool,
    /// It may be giving up after an error of the disk.
    pub follows_disk_error: bool,
}

/// A report, as far as an allowance looks at it.
pub struct ReportFacts<'a> {
    /// As for an end.
    pub programs: Vec<&'a str>,
    pub text: &'a str,
    /// It is among the last words of a process that gives up after an error of the disk.
    pub follows_disk_error: bool,
}

pub struct Allowance {
    /// Where and how the scenario has it. Hosts that share an entry share its name.
    pub name: String,
    entry: Allow,
}

impl Allowance {
    /// `evidence` gives the end's fingerprint, and is called only if that matters.
    pub fn permits_end(&self, end: &EndFacts<'_>, evidence: impl Fn() -> Option<String>) -> bool {
        let entry = &self.entry;
        let is_said = |part| end.last_lines.iter().any(|line| has_part(line, part));
        let is_meant = if entry.crash.is_some() {
            !end.is_final_state && (end.status.is_crash() || end.has_reported)
        } else {
            entry.status() == Some(end.status) && entry.says.as_ref().is_none_or(is_said)
        };
        is_meant && entry.applies_to(&end.programs, end.follows_disk_error) && entry.fits(evidence)
    }

    pub fn permits_report(
        &self,
        report: &ReportFacts<'_>,
        evidence: impl Fn() -> Option<String>,
    ) -> bool {
        let entry = &self.entry;
        let is_quoted = entry.report.as_ref().is_some_and(|part| has_part(report.text, part));
        (entry.crash.is_some() || is_quoted)
            && entry.applies_to(&report.programs, report.follows_disk_error)
            && entry.fits(evidence)
    }

    /// The status of the ends that it may permit, if there are any. The inner `None` stands for all.
    pub(crate) fn status(&self) -> Option<Option<Status>> {
        if self.entry.crash.is_some() { Some(None) } else { self.entry.status().map(Some) }
    }
}

impl Allow {
    /// The entry that permits `end`. It quotes `fatal_line`, which is a part of one of the last lines.
    pub fn for_end(end: &EndFacts<'_>, fatal_line: Option<&str>, evidence: Option<String>) -> Self {
        Self {
            program: end.programs[0].parse().ok(),
            exit: if let Status::Exited(code) = end.status { Some(code) } else { None },
            signal: if let Status::Signalled(number) = end.status {
                Some(Signal(number))
            } else {
                None
            },
            says: fatal_line.and_then(quote),
            evidence,
            after: end.follows_disk_error.then_some(After::DiskError),
            ..Self::default()
        }
    }

    /// The entry that permits `report`. It quotes `part` of that report's text.
    pub fn for_report(report: &ReportFacts<'_>, part: &str, evidence: String) -> Self {
        Self {
            program: report.programs[0].parse().ok(),
            report: quote(part),
            evidence: Some(evidence),
            after: report.follows_disk_error.then_some(After::DiskError),
            ..Self::default()
        }
    }

    fn status(&self) -> Option<Status> {
        self.exit.map(Status::Exited).or(self.signal.map(|signal| Status::Signalled(signal.0)))
    }

    fn fits(&self, evidence: impl Fn() -> Option<String>) -> bool {
        self.evidence.is_none() || self.evidence == evidence()
    }

    fn applies_to(&self, programs: &[&str], follows_disk_error: bool) -> bool {
        self.program.as_ref().is_none_or(|name| name.is_among(programs))
            && (self.after.is_none() || follows_disk_error)
    }
}

impl ProgramName {
    fn is_among(&self, programs: &[&str]) -> bool {
        self.0 == "*" || programs.contains(&self.0.as_str())
    }
}

/// The line with `N` for each number, one form for each kind of thing that is made of numbers, and one space for each gap.
pub fn without_numbers(line: &str) -> String {
    with_plain_compounds(&without_decimals(line))
}

/// Gives all durations, all IPv6 addresses and all UUIDs one form each, in a `text` that has `N` for each number.
pub fn with_plain_compounds(text: &str) -> String {
    static COMPOUNDS: LazyLock<[(Regex, &str); 3]> = LazyLock::new(|| {
        let groups = "(N|[a-f]{1,4})(:(N|[a-f]{1,4}))*";
        [
            (r"\b(N(\.N)?(ns|µs|us|ms|s|m|h))+\b".into(), "Ns"),
            (format!(r"\b(N|f[a-f]{{3}})(:{groups})?::{groups}\b"), "N::N"),
            (r"\b(N|[a-f]{8})(-(N|[a-f]{4})){3}-(N|[a-f]{12})\b".into(), "N-N-N-N-N"),
        ]
        .map(|(pattern, form): (String, _)| (Regex::new(&pattern).expect("valid"), form))
    });
    let plain =
        |text: String, (compound, form): &(Regex, &str)| compound.replace_all(&text, *form).into();
    COMPOUNDS.iter().fold(text.into(), plain)
}

/// The line with `N` for each number, its sign, fraction and exponent included, and one space for each gap.
fn without_decimals(line: &str) -> String {
    static DECIMAL: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(^|[\s(\[{=,])[-+]?[0-9]+(?:\.[0-9]+)?(?:[eE][-+]?[0-9]+)?(\.[0-9])?")
            .expect("valid")
    });
    // One with a second point is an address or a version.
    let shortened = |found: &Captures<'_>| match found.get(2) {
        Some(_) => found[0].to_owned(),
        None => format!("{}0", &found[1]),
    };
    without_digits(&DECIMAL.replace_all(line, shortened))
}

/// The same, but it keeps signs and points.
fn without_digits(line: &str) -> String {
    static NUMBER: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\b(0x)?[0-9a-f]*\d[0-9a-f]*\b|\d+").expect("valid"));
    with_plain_gaps(&NUMBER.replace_all(line, "N"))
}

fn with_plain_gaps(text: &str) -> String {
    let words = text.split(|letter: char| letter.is_whitespace() || letter.is_control());
    Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ")
}

fn has_part(line: &str, part: &LinePart) -> bool {
    let part = with_plain_gaps(&part.0);
    let forms = [with_plain_gaps, without_numbers, without_decimals, without_digits];
    forms.iter().any(|form| form(line).contains(&part))
}

fn quote(line: &str) -> Option<LinePart> {
    String::from_iter(without_numbers(line).chars().take(QUOTED_CHARACTERS)).trim_end().parse().ok()
}

impl Scenario {
    /// Those of `host`, its own first. An edge of the graph has none.
    pub fn allowances(&self, host: HostId) -> Vec<Allowance> {
        self.hosts.all.get(host.index()).map(|host| self.allowances_of(host)).unwrap_or_default()
    }

    /// Whether a child's failure on `host` is in question even if its parent has collected it.
    pub fn has_strict_children(&self, host: HostId) -> bool {
        let written = self.hosts.all.get(host.index()).map(|host| host.written(&self.document));
        written.and_then(|it| self.document.setting(it, |given| given.strict_children))
            == Some(&true)
    }

    /// The texts by which any host's allowances name reports.
    pub(crate) fn quoted_reports(&self) -> BTreeSet<String> {
        let allowances = self.hosts.all.iter().flat_map(|host| self.allowances_of(host));
        allowances.filter_map(|allowance| Some(allowance.entry.report?.0)).collect()
    }

    pub(crate) fn allowances_of(&self, host: &HostInstance) -> Vec<Allowance> {
        let own = self.document.own_layers(host.written(&self.document));
        let own = own.flat_map(|settings| listed_in(host.group(), &settings));
        let defaults = self.document.layers(host.written(&self.document)).last();
        let defaults = defaults.filter(|_| self.document.host_option_defaults.is_some());
        own.chain(defaults.iter().flat_map(|settings| listed_in("host_option_defaults", settings)))
            .collect()
    }
}

fn listed_in(owner: &str, settings: &Settings<'_>) -> Vec<Allowance> {
    let allowance = |Located { value: entry, .. }: &Located<Allow>| {
        let name = entry.stored_name.clone().unwrap_or_else(|| format!("{entry} in `allow`"));
        Allowance { name: format!("{name} of {owner}"), entry: entry.clone() }
    };
    settings.allow.into_iter().flatten().map(allowance).collect()
}

/// Refuses an entry that could permit nothing, or that says two things.
pub fn validate(document: &Document) -> Result<()> {
    document.all_settings().filter_map(|settings| settings.allow).flatten().try_for_each(check)
}

fn check(entry: &Located<Allow>) -> Result<()> {
    let Allow { exit, signal, says, report, evidence, crash, after, .. } = &entry.value;
    let subjects = [exit.is_some(), signal.is_some(), report.is_some(), crash.is_some()];
    let (message, help) = if subjects.iter().filter(|&&is_given| is_given).count() != 1 {
        (
            "an entry allows exactly one thing",
            "give it one of `exit`, `signal`, `report` and `crash`, and make an entry for each other",
        )
    } else if *crash == Some(false) {
        ("this entry allows nothing", "delete it")
    } else if crash.is_some() && (says.is_some() || evidence.is_some() || after.is_some()) {
        ("`crash` goes only with `program`", "to allow less, use `exit`, `signal` or `report`")
    } else if evidence
        .as_ref()
        .is_some_and(|text| text.len() != 8 || u32::from_str_radix(text, 16).is_err())
    {
        ("`evidence` takes eight hexadecimal digits", "copy the entry that the failure prints")
    } else if says.is_some() && report.is_some() {
        ("`says` goes with `exit` or `signal`", "put that text in `report`")
    } else if after.is_some() && signal.is_some_and(|signal| signal != Signal::ABORT) {
        ("only an exit or `SIGABRT` counts as giving up", "remove `after`")
    } else {
        return Ok(());
    };
    Err(entry.mistake(message, help))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// The allowance that a scenario has once `entry` is pasted into it.
    fn pasted(entry: &Allow) -> Allowance {
        let text =
            format!("general: {{ stop_time: 1s }}\nhosts:\n  db:\n    allow:\n    - {entry}\n");
        let scenario = Scenario::parse(&text, "s.yaml".as_ref(), &BTreeMap::new());
        scenario.unwrap_or_else(|error| panic!("{text}: {error}")).allowances(HostId(0)).remove(0)
    }

    fn line() -> impl Strategy<Value = String> {
        prop_oneof![
            any::<String>(),
            r#"([ -~\t\r\x00\x7f\u{85}\u{feff}\u{ffff}]|0x1f|null){0,200}"#
        ]
    }

    fn program() -> impl Strategy<Value = String> {
        prop_oneof!["[^/\0]{0,8}", "null|Null|true|no|1|1e3|~|\\*|a: b|a\\.sh"]
    }

    proptest! {
        #[test]
        fn the_entry_for_an_end_permits_it_and_no_other_status(
            program in program(),
            line in line(),
            status in prop_oneof![any::<u8>().prop_map(Status::Exited), (1..=64_u8).prop_map(Status::Signalled)],
            fingerprint in "[0-9a-f]{8}",
            after_disk_error: bool,
        ) {
            let can_give_up = matches!(status, Status::Exited(_) | Status::Signalled(6));
            let end = EndFacts {
                programs: vec![&program],
                status,
                last_lines: vec!["starting", &line],
                has_reported: false,
                is_final_state: true,
                follows_disk_error: after_disk_error && can_give_up,
            };
            let allowance = pasted(&Allow::for_end(&end, Some(&line), Some(fingerprint.clone())));
            let evidence = || Some(fingerprint.clone());
            prop_assert!(allowance.permits_end(&end, evidence));
            prop_assert!(!allowance.permits_end(&end, || Some("another".into())));
            let status = Status::Exited(u8::from(status == Status::Exited(0)));
            let other = EndFacts { status, ..end };
            prop_assert!(!allowance.permits_end(&other, evidence));
        }

        #[test]
        fn the_entry_for_a_report_permits_it_and_no_other(
            program in program(),
            message in line(),
            fingerprint in "[0-9a-f]{8}",
            follows_disk_error: bool,
        ) {
            let text = format!("panic: {message}");
            let report = ReportFacts { programs: vec![&program], text: &text, follows_disk_error };
            let allowance = pasted(&Allow::for_report(&report, &text, fingerprint.clone()));
            let evidence = || Some(fingerprint.clone());
            prop_assert!(allowance.permits_report(&report, evidence));
            prop_assert!(!allowance.permits_report(&report, || Some("another".into())));
            let other = ReportFacts { text: "AssertionError", ..report };
            prop_assert!(!allowance.permits_report(&other, evidence));
        }
    }
}
