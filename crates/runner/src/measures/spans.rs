//! Pairs the lines that begin spans with those that end them.
//!
//! Each line that a host [must answer](super::owed) begins a span there, which the host's next `to` line with that id
//! ends. A line that comes while the span is open is a *repeat*, and the span keeps its first start.
//!
//! A span that is not ended before its host goes down, or never, is held against the host only if that was up, and the run
//! went on, for as long as the span may take: `within`, or else the longest sample.
//! One that is excused so is still *overdue* if it had been open for longer than the samples give reason to expect.

use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::measures::{Measure, Spans};

use super::Doubts;
use super::host::{Gathered, HostFindings};
use super::owed::{self, Line};

/// A sample of more than so many times the median says nothing of how long a span usually takes.
const OUTLIER_FACTOR: f64 = 10.0;

struct Pairing<'a> {
    measure: &'a Measure,
    rules: &'a Spans,
    hosts: &'a [HostFindings],
    gathered: Gathered,
    doubts: Doubts,
    /// The earliest time by which one of the samples had to end.
    first_deadline: Instant,
    unended: Vec<Begun>,
}

struct Begun {
    start: Instant,
    /// The first time since then at which its host was down, which may be never.
    down: Instant,
    repeats: u64,
}

/// `place` is that of the `measure` among all.
pub fn pair(
    measure: &Measure,
    rules: &Spans,
    hosts: &[HostFindings],
    place: usize,
    ended: Instant,
) -> (Gathered, Doubts) {
    let (gathered, doubts, unended) = Default::default();
    let first_deadline = Instant::NEVER;
    let mut pairing = Pairing { measure, rules, hosts, gathered, doubts, first_deadline, unended };
    let marks = hosts.iter().map(|host| &*host.gathered[place].marks);
    owed::for_each(marks, &measure.hosts, rules.same_host, |host, starts, ends| {
        pairing.pair(host, starts, ends);
    });
    pairing.finish(ended)
}

impl Pairing<'_> {
    /// All the lines have one id.
    fn pair(&mut self, host: HostId, starts: &[Line], ends: &[Line]) {
        let (between, downtime) = (&self.measure.between, &self.hosts[host.index()].downtime);
        let mut rest = &starts[starts.partition_point(|start| start.at < between.start)..];
        while let Some(start) = rest.split_off_first().filter(|start| start.at < between.end) {
            let end = ends.get(ends.partition_point(|end| end < start));
            let down = downtime.first_from(start.at);
            let is_before_end = |line: &Line| end.is_none_or(|end| line < end);
            let repeats = rest.partition_point(|line| line.at < down && is_before_end(line));
            rest = &rest[repeats..];
            let begun = Begun { start: start.at, down, repeats: repeats as u64 };
            self.add(begun, end.map(|end| end.at).filter(|&end| end < down));
        }
    }

    fn add(&mut self, begun: Begun, end: Option<Instant>) {
        let Begun { start, repeats, .. } = begun;
        self.gathered.tally.repeated += repeats;
        let deadline = self.rules.within.map_or(Instant::NEVER, |within| start + within);
        match end {
            None => self.unended.push(begun),
            Some(end) if end > deadline => self.miss(&begun),
            Some(end) => {
                self.gathered.samples.push((end - start).as_nanos() as f64);
                self.first_deadline = self.first_deadline.min(deadline);
                // Only an id shows that a repeat was a second try.
                self.doubts.merged += if self.rules.has_ids() { 0 } else { repeats };
            }
        }
    }

    fn miss(&mut self, begun: &Begun) {
        self.gathered.tally.missed += 1;
        self.doubts.merged += begun.repeats;
    }

    fn finish(mut self, ended: Instant) -> (Gathered, Doubts) {
        self.gathered.samples.sort_unstable_by(f64::total_cmp);
        let longest = self.gathered.samples.last().map_or(0, |&sample| sample as u64);
        let allowed = self.rules.within.unwrap_or(Span::from_nanos(longest));
        for begun in std::mem::take(&mut self.unended) {
            let Begun { start, down, .. } = begun;
            if down <= start + allowed {
                self.gathered.tally.away += 1;
            } else if ended < start + allowed {
                self.gathered.tally.cut_off += 1;
            } else {
                self.miss(&begun);
                continue;
            }
            self.gathered.partial.push((down.min(ended) - start).as_nanos() as f64);
        }
        let Self { rules, mut gathered, doubts, first_deadline, .. } = self;
        gathered.partial.sort_unstable_by(f64::total_cmp);
        let overdue = match rules.within {
            Some(_) => gathered.partial.iter().filter(|&&age| age > longest as f64).count(),
            None => count_unmatched(&gathered.partial, &gathered.samples),
        };
        let is_run_too_short =
            rules.within.is_some() && gathered.tally.missed == 0 && first_deadline > ended;
        (gathered, Doubts { is_run_too_short, overdue: overdue as u64, ..doubts })
    }
}

/// Returns how many of the `ages` above the median have no sample of their own that is as slow, and is no outlier. So one
/// slow sample excuses one span at most. Both lists are sorted.
fn count_unmatched(ages: &[f64], samples: &[f64]) -> usize {
    let median = samples.get(samples.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    let usual = samples.iter().rev().filter(|&&sample| sample <= median * OUTLIER_FACTOR);
    let mut usual = usual.peekable();
    let old = ages.iter().rev().take_while(|&&age| age > median);
    old.filter(|&age| usual.next_if(|&sample| sample >= age).is_none()).count()
}
