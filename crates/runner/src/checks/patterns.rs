//! Judges all of a host's `must_print` and `must_not_print` checks in one pass over its lines.

use std::borrow::Cow;
use std::collections::BTreeMap;

use regex::bytes::{RegexSet, RegexSetBuilder};
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{Check, Pattern, Requirement};
use tidelock_trace::Cursor;

use super::excerpt;
use super::lines::{self, Line};
use crate::Result;

/// The first line that a pattern matches.
pub struct Sighting {
    pub at: Instant,
    /// What `must_not_print` has against it.
    pub offence: String,
}

/// What one host has printed.
#[derive(Default)]
struct Printed {
    /// By the text of the pattern.
    sightings: BTreeMap<String, Sighting>,
    /// When it first printed a line that was too long to be kept whole.
    first_cut_line: Option<Instant>,
}

/// What the hosts have printed, as far as some check has asked.
#[derive(Default)]
pub struct Patterns {
    hosts: BTreeMap<HostId, Printed>,
    /// By the texts of their patterns. Most hosts have the same checks.
    sets: BTreeMap<Vec<String>, RegexSet>,
}

impl Patterns {
    /// Searches the `records` of `host` for the patterns of all its `checks`, unless that has been done.
    pub fn search<'a>(
        &mut self,
        host: HostId,
        checks: &[Check],
        records: impl FnOnce() -> Cursor<'a>,
    ) -> Result<()> {
        if self.hosts.contains_key(&host) {
            return Ok(());
        }
        let own = checks.iter().filter(|check| check.hosts.binary_search(&host).is_ok());
        let patterns = Vec::from_iter(own.filter_map(|check| match &check.requirement {
            Requirement::MustPrint { pattern, .. } | Requirement::MustNotPrint { pattern } => {
                Some(pattern)
            }
            _ => None,
        }));
        let texts = patterns.iter().map(|pattern| pattern.as_str().to_owned()).collect();
        let set = self.sets.entry(texts).or_insert_with_key(|texts| {
            let mut builder = RegexSetBuilder::new(texts);
            builder.multi_line(true).crlf(true).size_limit(usize::MAX);
            builder.build().expect("each has been compiled by itself")
        });
        let mut printed = Printed::default();
        lines::for_each_reading(records(), |line| printed.add(&line, set, &patterns))?;
        self.hosts.insert(host, printed);
        Ok(())
    }

    /// When `host` first printed a whole line that matches.
    pub fn first_printed(&self, host: HostId, pattern: &Pattern) -> Option<Instant> {
        Some(self.hosts[&host].sightings.get(pattern.as_str())?.at)
    }

    /// The first thing that `must_not_print` has against `host`.
    pub fn first_offence(&self, host: HostId, pattern: &Pattern) -> Option<(Instant, String)> {
        let Printed { sightings, first_cut_line } = &self.hosts[&host];
        let seen = sightings.get(pattern.as_str()).map(|seen| (seen.at, seen.offence.clone()));
        let cut =
            first_cut_line.map(|at| (at, "printed a line that is too long to be checked".into()));
        seen.into_iter().chain(cut).min_by_key(|(at, _)| *at)
    }
}

impl Printed {
    /// No class of Unicode's, not even `.`, takes a byte that isn't UTF-8. So a line with such bytes is tried
    /// with U+FFFD for them too.
    fn add(&mut self, &Line { at, ref text, .. }: &Line, set: &RegexSet, patterns: &[&Pattern]) {
        if lines::is_cut(text) {
            self.first_cut_line.get_or_insert(at);
            return;
        }
        let repaired =
            if text.is_ascii() { Cow::Borrowed("") } else { String::from_utf8_lossy(text) };
        let repaired = matches!(repaired, Cow::Owned(_)).then_some(repaired.as_bytes());
        for line in [&text[..]].into_iter().chain(repaired).filter(|line| set.is_match(line)) {
            for pattern in set.matches(line).into_iter().map(|place| patterns[place]) {
                if self.sightings.get(pattern.as_str()).is_none_or(|seen| at < seen.at) {
                    let sighting = Sighting { at, offence: offence(line, pattern) };
                    self.sightings.insert(pattern.as_str().into(), sighting);
                }
            }
        }
    }
}

fn offence(line: &[u8], pattern: &Pattern) -> String {
    const CONTEXT_BYTES: usize = 150;
    let start = pattern.find(line).map_or(0, |found| found.start());
    let shown = &line[start.saturating_sub(CONTEXT_BYTES)..];
    format!("printed {:?}", excerpt(&String::from_utf8_lossy(shown)))
}
