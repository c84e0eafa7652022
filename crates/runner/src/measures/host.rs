//! The one pass over a host's records.

use std::collections::BTreeMap;

use tidelock_protocol::record::{Crossing, Event, Record};
use tidelock_protocol::text::without_colours;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::measures::{Labels, Measure, Metric, Source};
use tidelock_scenario::{LinkDirection, Pattern};
use tidelock_trace::{Cursor, Downlink, Result, Tally};

use super::downtime::Downtime;
use crate::checks::lines;

pub struct HostFindings {
    pub downtime: Downtime,
    /// One for each measure.
    pub gathered: Vec<Gathered>,
}

#[derive(Default)]
pub struct Gathered {
    pub samples: Vec<f64>,
    /// What each span or period had come to when its host went down or the run ended. Its sample would have been no less.
    pub partial: Vec<f64>,
    pub tally: Tally,
    /// For spans, in order of time. They are paired when all hosts' are known.
    pub marks: Vec<Mark>,
}

/// A line that begins or ends a span.
pub struct Mark {
    pub at: Instant,
    pub id: Box<[u8]>,
    pub is_start: bool,
}

/// The bytes that a link has carried in each period of a measure.
struct Meter {
    place: usize,
    direction: LinkDirection,
    start: Instant,
    /// It may cut the last period short.
    end: Instant,
    every: Span,
    bytes: Vec<u64>,
}

/// What the records have besides lines.
#[derive(Default)]
struct Others {
    downtime: Downtime,
    meters: Vec<Meter>,
    downlink: Downlink,
    /// The copies of a multicast share one crossing.
    last_sent: Option<Crossing>,
    /// By the measure's name and the time of the request.
    pages: BTreeMap<String, BTreeMap<Instant, Vec<u8>>>,
}

impl HostFindings {
    pub fn read(
        measures: &[Measure],
        host: HostId,
        ended: Instant,
        records: Cursor<'_>,
    ) -> Result<Self> {
        let own = || measures.iter().enumerate().filter(|(_, measure)| measure.has_host(host));
        let meters = own().filter_map(|(place, measure)| Meter::new(place, measure, ended));
        let mut others = Others { meters: meters.collect(), ..Others::default() };
        let mut gathered = Vec::from_iter(measures.iter().map(|_| Gathered::default()));
        lines::for_each_among_records(
            records,
            |at, record| others.observe(at, record),
            |line| {
                let text = without_colours(&line.text).unwrap_or(line.text);
                let text = String::from_utf8_lossy(&text);
                for (measure, gathered) in measures.iter().zip(&mut gathered) {
                    gathered.read_line(measure, host, line.at, text.as_bytes());
                }
            },
        )?;

        let Others { downtime, mut meters, downlink, pages, .. } = others;
        for packet in downlink.finish(ended) {
            count(&mut meters, LinkDirection::Down, packet.down, packet.length.into());
        }
        for meter in meters {
            gathered[meter.place].read_meter(&meter, &downtime);
        }
        for (place, measure) in own() {
            if let (Source::Scrape(metric), Some(pages)) =
                (&measure.source, pages.get(&measure.name))
            {
                gathered[place].read_pages(measure, metric, pages, &downtime);
            }
        }
        for Gathered { marks, .. } in &mut gathered {
            marks.sort_by_key(|mark| mark.at);
        }
        Ok(Self { downtime, gathered })
    }
}

impl Others {
    fn observe(&mut self, at: Instant, record: &Record<'_>) {
        match record {
            Record::Call(_) | Record::ClockReads { .. } => return,
            &Record::Event(Event::Scraped { measure, since, lines }) => {
                self.pages
                    .entry(measure.into())
                    .or_default()
                    .entry(since)
                    .or_default()
                    .extend(lines);
            }
            Record::Event(event) => self.downtime.observe(at, event),
            Record::Sent(sent) if sent.up.is_some() && sent.up != self.last_sent => {
                self.last_sent = sent.up;
                count(&mut self.meters, LinkDirection::Up, sent.up, sent.packet.length() as u64);
            }
            Record::Sent(_) | Record::Received(_) => {}
        }
        if !self.meters.is_empty() {
            for packet in self.downlink.observe(at, record) {
                count(&mut self.meters, LinkDirection::Down, packet.down, packet.length.into());
            }
        }
    }
}

impl Meter {
    fn new(place: usize, measure: &Measure, ended: Instant) -> Option<Self> {
        let Source::Link { direction, every } = measure.source else { return None };
        let start = measure.between.start;
        let end = measure.between.end.min(ended).max(start);
        let periods = (end - start).as_nanos().div_ceil(every.as_nanos());
        Some(Self { place, direction, start, end, every, bytes: vec![0; periods as usize] })
    }
}

/// A packet counts in the period in which its last bit crosses.
fn count(meters: &mut [Meter], direction: LinkDirection, crossing: Option<Crossing>, bytes: u64) {
    let Some(Crossing { end, .. }) = crossing else { return };
    let is_on = |meter: &&mut Meter| (meter.start..meter.end).contains(&end);
    for meter in meters.iter_mut().filter(|meter| meter.direction == direction).filter(is_on) {
        let period = (end - meter.start).as_nanos() / meter.every.as_nanos();
        if let Some(sum) = meter.bytes.get_mut(period as usize) {
            *sum += bytes;
        }
    }
}

impl Gathered {
    fn read_line(&mut self, measure: &Measure, host: HostId, at: Instant, text: &[u8]) {
        match &measure.source {
            Source::Spans(spans) => {
                // A line that matches both ends one span, and begins the next.
                if let Some(id) = id_in(text, &spans.to).filter(|_| measure.has_host(host)) {
                    self.marks.push(Mark { at, id, is_start: false });
                }
                if let Some(id) = id_in(text, &spans.from) {
                    self.marks.push(Mark { at, id, is_start: true });
                }
            }
            Source::Value(pattern) if measure.between.contains(&at) && measure.has_host(host) => {
                if let Some(groups) = pattern.captures(text) {
                    let number = groups.iter().skip(1).flatten().next();
                    let number = number.and_then(|number| str::from_utf8(number.as_bytes()).ok());
                    self.add(number.and_then(|number| measure.scale.read(number)));
                }
            }
            _ => {}
        }
    }

    fn add(&mut self, value: Option<f64>) {
        match value.filter(|value| value.is_finite()) {
            Some(value) => self.samples.push(value),
            None => self.tally.unreadable += 1,
        }
    }

    fn read_meter(&mut self, meter: &Meter, downtime: &Downtime) {
        let (mut start, every_ns) = (meter.start, meter.every.as_nanos());
        for &bytes in &meter.bytes {
            let rate = bytes as f64 * 8e9 / every_ns as f64;
            if start + meter.every > meter.end {
                self.partial.push(rate);
            } else if downtime.touches(start..=start + Span::from_nanos(every_ns - 1)) {
                self.tally.away += 1;
                self.partial.push(rate);
            } else {
                self.samples.push(rate);
            }
            start += meter.every;
        }
    }

    fn read_pages(
        &mut self,
        measure: &Measure,
        metric: &Metric,
        pages: &BTreeMap<Instant, Vec<u8>>,
        downtime: &Downtime,
    ) {
        let (mut last, mut counters) = (None, BTreeMap::new());
        for (&at, lines) in pages {
            let series = metric.series_in(&String::from_utf8_lossy(lines));
            if series.is_empty() {
                let is_away = downtime.touches(at..=at);
                *if is_away { &mut self.tally.away } else { &mut self.tally.missed } += 1;
                continue;
            }
            match last.replace(at) {
                _ if !metric.is_rate => self.add(Some(measure.scale.apply(series.values().sum()))),
                Some(then) if !downtime.touches(then..=at) => {
                    let growth = measure.scale.apply(grow(&mut counters, series));
                    self.add(Some(growth * 1e9 / (at - then).as_nanos() as f64));
                }
                then => {
                    self.tally.away += u64::from(then.is_some());
                    counters = series;
                }
            }
        }
    }
}

/// Brings the `counters` up to the values of `series`, and returns by how much they have grown together. A counter that
/// is new or has fallen has begun at zero, and one that has gone adds nothing.
fn grow(counters: &mut BTreeMap<Labels, f64>, series: BTreeMap<Labels, f64>) -> f64 {
    let growth = |(labels, value): (Labels, f64)| {
        let before = counters.insert(labels, value).unwrap_or(0.0);
        if value < before { value } else { value - before }
    };
    series.into_iter().map(growth).sum()
}

/// Returns the text of the groups that took part in the match, with a newline, which no line has, after each.
fn id_in(text: &[u8], pattern: &Pattern) -> Option<Box<[u8]>> {
    let groups = pattern.captures(text)?;
    let parts = groups.iter().skip(1).flatten().flat_map(|group| [group.as_bytes(), b"\n"]);
    Some(parts.flatten().copied().collect())
}
