//! Judges all of a host's `must_print` and `must_not_print` checks in one pass over its lines.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use regex::bytes::{RegexSet, RegexSetBuilder};
use tidelock_protocol::record::{Event, Stream};
use tidelock_protocol::text::other_readings;
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{Check, Pattern, Requirement};
use tidelock_trace::Cursor;

use super::excerpt;
use super::lines;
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
    /// By the text of the pattern, and the time from which its lines count.
    sightings: BTreeMap<(String, Instant), Sighting>,
    /// Those keys whose pattern a log had matched before that time. Any other stream may only be showing that line again.
    logged_early: BTreeSet<(String, Instant)>,
    /// By the same keys, when a log first matched from that time on.
    logged: BTreeMap<(String, Instant), Instant>,
    /// When it first printed a line that was too long to be kept whole.
    first_cut_line: Option<Instant>,
}

/// What the hosts have printed, as far as some check has asked.
#[derive(Default)]
pub struct Patterns {
    hosts: BTreeMap<HostId, Printed>,
    /// The same for the text that their processes have left in buffers.
    unflushed: BTreeMap<HostId, Printed>,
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
            Requirement::MustPrint { pattern, from, .. } => Some((pattern, *from)),
            Requirement::MustNotPrint { pattern } => Some((pattern, Instant::ZERO)),
            _ => None,
        }));
        let texts = patterns.iter().map(|(pattern, _)| pattern.as_str().to_owned()).collect();
        let set = self.sets.entry(texts).or_insert_with_key(|texts| {
            let mut builder = RegexSetBuilder::new(texts);
            builder.multi_line(true).crlf(true).size_limit(usize::MAX);
            builder.build().expect("each has been compiled by itself")
        });
        let mut printed = Printed::default();
        // For each process, what it has left in its buffers, and the start of a line that a flush has cut in two.
        let (mut buffers, mut beginnings) = (BTreeMap::<_, Vec<u8>>::new(), BTreeMap::new());
        let note = |_, event: &Event<'_>| {
            if let Event::Unflushed { process, since, bytes } = *event {
                buffers.entry((process, since)).or_default().extend(bytes);
            }
        };
        lines::for_each_reading(records(), note, |line| {
            let is_logged = line.source.is_none_or(|source| source.stream == Stream::Log);
            printed.add((line.at, is_logged), &line.text, set, &patterns);
            if let Some(source) =
                line.source.filter(|source| !line.has_newline && source.stream != Stream::Stderr)
            {
                beginnings.entry(source.writer).or_insert(line.text);
            }
        })?;
        let mut unflushed = Printed::default();
        for ((process, since), text) in buffers {
            let text = [beginnings.remove(&process).unwrap_or_default(), text].concat();
            for line in text.strip_suffix(b"\n").unwrap_or(&text).split(|&byte| byte == b'\n') {
                for reading in other_readings(line).iter().map(Vec::as_slice).chain([line]) {
                    unflushed.add((since, false), reading, set, &patterns);
                }
            }
        }
        self.hosts.insert(host, printed);
        self.unflushed.insert(host, unflushed);
        Ok(())
    }

    /// When `host` first printed a whole line that matches, `from` that time on.
    pub fn first_printed(&self, host: HostId, pattern: &Pattern, from: Instant) -> Option<Instant> {
        Some(self.hosts[&host].sighting(pattern, from)?.at)
    }

    /// Whether all that `host` has printed `during` that time, and that matches, may be the copy of a log's older line.
    pub fn may_be_copy(
        &self,
        host: HostId,
        pattern: &Pattern,
        during: RangeInclusive<Instant>,
    ) -> bool {
        let (printed, key) = (&self.hosts[&host], (pattern.as_str().into(), *during.start()));
        printed.logged_early.contains(&key)
            && printed.logged.get(&key).is_none_or(|at| at > during.end())
    }

    /// The first thing that `must_not_print` has against `host`.
    pub fn first_offence(&self, host: HostId, pattern: &Pattern) -> Option<(Instant, String)> {
        let printed @ Printed { first_cut_line, .. } = &self.hosts[&host];
        let seen =
            printed.sighting(pattern, Instant::ZERO).map(|seen| (seen.at, seen.offence.clone()));
        let cut =
            first_cut_line.map(|at| (at, "printed a line that is too long to be checked".into()));
        seen.into_iter().chain(cut).min_by_key(|(at, _)| *at)
    }

    /// The first line that matches, of those that `host` has printed and never flushed.
    pub fn first_unflushed(&self, host: HostId, pattern: &Pattern) -> Option<&Sighting> {
        self.unflushed[&host].sighting(pattern, Instant::ZERO)
    }
}

impl Printed {
    fn sighting(&self, pattern: &Pattern, from: Instant) -> Option<&Sighting> {
        self.sightings.get(&(pattern.as_str().into(), from))
    }

    /// No class of Unicode's, not even `.`, takes a byte that isn't UTF-8. So a line with such bytes is tried
    /// with U+FFFD for them too.
    fn add(
        &mut self,
        (at, is_logged): (Instant, bool),
        text: &[u8],
        set: &RegexSet,
        patterns: &[(&Pattern, Instant)],
    ) {
        if lines::is_cut(text) {
            self.first_cut_line.get_or_insert(at);
            return;
        }
        let repaired =
            if text.is_ascii() { Cow::Borrowed("") } else { String::from_utf8_lossy(text) };
        let repaired = matches!(repaired, Cow::Owned(_)).then_some(repaired.as_bytes());
        for line in [text].into_iter().chain(repaired).filter(|line| set.is_match(line)) {
            for (pattern, from) in set.matches(line).into_iter().map(|place| patterns[place]) {
                let key = || (pattern.as_str().into(), from);
                if is_logged && at < from {
                    self.logged_early.insert(key());
                } else if is_logged && from > Instant::ZERO {
                    let first = self.logged.entry(key()).or_insert(at);
                    *first = at.min(*first);
                }
                if from <= at && self.sighting(pattern, from).is_none_or(|seen| at < seen.at) {
                    let sighting = Sighting { at, offence: offence(line, pattern) };
                    self.sightings.insert(key(), sighting);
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
