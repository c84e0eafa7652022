//! What a run is to measure. Measures are only read here; they are taken from the records after the run.

mod bounds;
mod numbers;
mod scrape;

use std::ops::Range;

use tidelock_protocol::{HostId, Instant, Span};

pub use self::bounds::{Bound, Statistic};
pub(crate) use self::bounds::{read_bounds, written_bounds};
pub use self::numbers::{Dimension, Scale};
pub(crate) use self::scrape::add_scrapes;
pub use self::scrape::{Labels, Metric};
use crate::checks::{Pattern, pattern};
use crate::document::{self, Document, LinkDirection, Located};
use crate::error::Result;
use crate::hosts::Hosts;

const LINK_PERIOD: Span = Span::from_secs(1);
const SCRAPE_PERIOD: Span = Span::from_secs(10);
/// A measure's samples are all in memory at once.
const MAX_PERIODIC_SAMPLES: u64 = 50_000_000;

#[derive(Clone, Debug)]
pub struct Measure {
    pub name: String,
    /// In order of id.
    pub hosts: Vec<HostId>,
    pub between: Range<Instant>,
    pub source: Source,
    pub scale: Scale,
}

#[derive(Clone, Debug)]
pub enum Source {
    Spans(Spans),
    /// The number in the first group, of each line that matches.
    Value(Pattern),
    Link {
        direction: LinkDirection,
        every: Span,
    },
    Scrape(Metric),
}

/// The times from one line to the others that have the same text in their groups.
#[derive(Clone, Debug)]
pub struct Spans {
    pub from: Pattern,
    pub to: Pattern,
    pub same_host: bool,
    pub within: Option<Span>,
}

impl Spans {
    /// Whether the patterns have groups.
    pub fn has_ids(&self) -> bool {
        self.from.captures_len() > 1
    }
}

impl Measure {
    pub fn has_host(&self, host: HostId) -> bool {
        self.hosts.binary_search(&host).is_ok()
    }

    /// Whether it is read from packets, which a run that keeps no trace would otherwise not record.
    pub fn needs_packets(&self) -> bool {
        matches!(self.source, Source::Link { .. })
    }
}

pub(crate) fn read(document: &Document, hosts: &Hosts) -> Result<Vec<Measure>> {
    let read_one = |(name, written): &(Located<String>, document::Measure)| {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "_-.".contains(letter);
        if name.is_empty() || !name.chars().all(is_plain) {
            return Err(
                name.mistake("this is no name for a measure", "use letters, digits and _ - .")
            );
        }
        let mut chosen = hosts.select(written.hosts.as_ref())?;
        if written.hosts.is_none() {
            chosen.retain(|host| !hosts.all[host.index()].written(document).processes.is_empty());
        }
        if chosen.is_empty() {
            let help = "name a group whose `count` isn't 0, or remove the measure";
            return Err(name.mistake("this measure has no host", help));
        }
        let (source, between) = (source(name, written)?, between(written)?);
        if let Source::Link { every, .. } | Source::Scrape(Metric { every, .. }) = source {
            let length = between.end.min(document.stop_time()).max(between.start) - between.start;
            let periods = length.as_nanos().checked_div(every.as_nanos()).unwrap_or(u64::MAX);
            if periods.saturating_mul(chosen.len() as u64) > MAX_PERIODIC_SAMPLES {
                let help = "give it a longer `every`, a shorter `between`, or fewer `hosts`";
                return Err(name.mistake("this measure would have over 50 million samples", help));
            }
        }
        let scale = match (&source, &written.unit) {
            (Source::Spans(_), _) => Scale::of(Dimension::Time),
            (Source::Link { .. }, _) => Scale::of(Dimension::Bandwidth),
            (_, Some(unit)) => Scale::of_unit(unit).ok_or_else(|| {
                let help = "write one of time, size or bandwidth, such as `ms`, `KiB` or `Mbit`, or leave it out";
                unit.mistake(format!("`{}` is not a unit", unit.value), help)
            })?,
            (_, None) => Scale::of(Dimension::Number),
        };
        Ok(Measure { name: name.value.clone(), hosts: chosen, between, source, scale })
    };
    document.measures.0.iter().map(read_one).collect()
}

fn between(written: &document::Measure) -> Result<Range<Instant>> {
    match &written.between {
        Some(range) if range.low == range.high => {
            Err(range.mistake("this is an instant", "write a range, such as `30s..60s`"))
        }
        Some(range) => Ok(range.low.instant()..range.high.instant()),
        None => Ok(Instant::ZERO..Instant::NEVER),
    }
}

fn source(name: &Located<String>, written: &document::Measure) -> Result<Source> {
    let document::Measure { from, to, value, link, scrape, .. } = written;
    let (is_span, is_scrape) = (from.is_some(), scrape.is_some());
    let companions = [
        ("same_host", written.same_host.is_some(), is_span, "`from`"),
        ("within", written.within.is_some(), is_span, "`from`"),
        ("unit", written.unit.is_some(), value.is_some() || is_scrape, "`value` or `scrape`"),
        ("metric", written.metric.is_some(), is_scrape, "`scrape`"),
        ("rate", written.rate.is_some(), is_scrape, "`scrape`"),
        ("every", written.every.is_some(), link.is_some() || is_scrape, "`link` or `scrape`"),
    ];
    for (key, is_given, fits, others) in companions {
        if is_given && !fits {
            return Err(name.mistake(format!("`{key}` goes with {others}"), "remove it"));
        }
    }
    let every = |default| written.every.as_ref().map_or(default, |every| every.span());
    match (from, to, value, link, scrape) {
        (Some(from), Some(to), None, None, None) => {
            let spans = Spans {
                from: pattern::compile(from)?,
                to: pattern::compile(to)?,
                same_host: written.same_host.as_deref() == Some(&true),
                within: written.within.as_ref().map(|within| within.span()),
            };
            if spans.from.captures_len() != spans.to.captures_len() {
                let help = "lines are paired by their groups; write `(?:…)` for one that is no part of the id";
                return Err(to.mistake("`from` and `to` have different numbers of groups", help));
            }
            Ok(Source::Spans(spans))
        }
        (None, None, Some(text), None, None) => match pattern::compile(text)? {
            pattern if pattern.captures_len() > 1 => Ok(Source::Value(pattern)),
            _ => Err(text.mistake("this pattern has no group", r"mark the number: `took (\d+)`")),
        },
        (None, None, None, Some(link), None) => {
            Ok(Source::Link { direction: link.value, every: every(LINK_PERIOD) })
        }
        (None, None, None, None, Some(url)) => {
            Metric::read(url, written, every(SCRAPE_PERIOD)).map(Source::Scrape)
        }
        _ => {
            let help = "give it one of `from` with `to`, `value`, `link` and `scrape`";
            Err(name.mistake("a measure has exactly one source", help))
        }
    }
}
