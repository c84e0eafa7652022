//! Pairs the lines that begin spans with those that end them.
//!
//! A line ends its host's own open span with that id. If there is none, it ends the first that any host began with
//! that id, once for each host. A span that is not ended before its host goes down, or never, is held against the host
//! only if that was up, and the run went on, for as long as the span may take: `within`, or else the longest sample.
//! One that is excused so is still *overdue* if it had been open for longer than the samples give reason to expect.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::measures::{Measure, Spans};
use tidelock_trace::Tally;

use super::downtime::Downtime;
use super::host::{HostFindings, Mark};

/// A sample of more than so many times the median says nothing of how long a span usually takes.
const OUTLIER_FACTOR: f64 = 10.0;

/// The first line that began each span, and its host.
type Origins<'a> = BTreeMap<&'a [u8], (Instant, HostId)>;

struct Pairing<'a> {
    measure: &'a Measure,
    rules: &'a Spans,
    samples: Vec<f64>,
    tally: Tally,
    /// The earliest time by which one of the samples had to end.
    first_deadline: Instant,
    /// When those spans began that the present host has ended only after it was down.
    interrupted: Vec<Instant>,
}

/// What a host has left undone.
struct Remainder<'a> {
    /// When it began those of its own that it never ended.
    open: Vec<Instant>,
    interrupted: Vec<Instant>,
    /// The ids that it has begun or ended.
    seen: BTreeSet<&'a [u8]>,
}

/// What the spans that gave no sample leave open.
#[derive(Default)]
pub struct Doubts {
    /// No span had all of its `within` before the run ended, so none could be missed.
    pub is_run_too_short: bool,
    /// How many had been open for longer than the slowest sample, while their host was up and the run went on. With no
    /// `within` that sample is what excuses them, so [outliers](OUTLIER_FACTOR) don't count.
    pub overdue: u64,
    pub has_missed: bool,
}

/// `place` is that of the `measure` among all.
pub fn pair(
    measure: &Measure,
    rules: &Spans,
    hosts: &[HostFindings],
    place: usize,
    ended: Instant,
) -> (Vec<f64>, Tally, Doubts) {
    let marks = |host: HostId| &hosts[host.index()].gathered[place].marks;
    let (samples, tally, interrupted) = Default::default();
    let mut pairing =
        Pairing { measure, rules, samples, tally, first_deadline: Instant::NEVER, interrupted };
    let mut origins = Origins::new();
    for host in (0..hosts.len() as u32).map(HostId).filter(|_| !rules.same_host) {
        for mark in marks(host).iter().filter(|mark| mark.is_start) {
            pairing.tally.repeated += u64::from(origins.contains_key(&*mark.id));
            let first = origins.entry(&mark.id).or_insert((mark.at, host));
            *first = (mark.at, host).min(*first);
        }
    }
    let of_host = |&host: &HostId| {
        let downtime = &hosts[host.index()].downtime;
        (downtime, pairing.read_host(marks(host), downtime, &origins))
    };
    let remainders = Vec::from_iter(measure.hosts.iter().map(of_host));

    let Pairing { samples, mut tally, first_deadline, .. } = pairing;
    let mut sorted = samples.clone();
    sorted.sort_by(f64::total_cmp);
    let median = sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    let [typical, longest] = [median * OUTLIER_FACTOR, f64::INFINITY].map(|limit| {
        let slowest = sorted.iter().rfind(|&&sample| sample <= limit);
        Span::from_nanos(slowest.map_or(0, |&sample| sample as u64))
    });
    let (allowed, usual) = rules.within.map_or((longest, typical), |within| (within, longest));
    let mut overdue = 0;
    for (downtime, Remainder { open, interrupted, seen }) in remainders {
        let unseen = origins.iter().filter(|(id, _)| !seen.contains(*id)).map(|(_, first)| first.0);
        let own = open.into_iter().filter(|_| rules.same_host);
        for start in
            own.chain(unseen).chain(interrupted).filter(|start| measure.between.contains(start))
        {
            if downtime.touches(start..=start + allowed) {
                tally.away += 1;
            } else if start + allowed > ended {
                tally.cut_off += 1;
            } else {
                tally.missed += 1;
                continue;
            }
            overdue += u64::from(start + usual < ended && !downtime.touches(start..=start + usual));
        }
    }
    let is_run_too_short = rules.within.is_some() && tally.missed == 0 && first_deadline > ended;
    (samples, tally, Doubts { is_run_too_short, overdue, has_missed: tally.missed > 0 })
}

impl Pairing<'_> {
    fn read_host<'a>(
        &mut self,
        marks: &'a [Mark],
        downtime: &Downtime,
        origins: &Origins<'_>,
    ) -> Remainder<'a> {
        let (mut open, mut abandoned) = (BTreeMap::<&[u8], Instant>::new(), Vec::new());
        let mut seen = BTreeSet::new();
        for &Mark { at, ref id, is_start } in marks {
            if is_start {
                seen.insert(&**id);
                match open.get(&**id) {
                    Some(&start) if !downtime.touches(start..=at) => {
                        self.tally.repeated += u64::from(self.rules.same_host);
                    }
                    _ => abandoned.extend(open.insert(id, at)),
                }
            } else if let Some(start) = open.remove(&**id) {
                self.end(start, at, downtime);
            } else if let Some(&(start, _)) = origins.get(&**id)
                && start <= at
                && seen.insert(id)
            {
                self.end(start, at, downtime);
            }
        }
        abandoned.extend(open.into_values());
        Remainder { open: abandoned, interrupted: std::mem::take(&mut self.interrupted), seen }
    }

    fn end(&mut self, start: Instant, end: Instant, downtime: &Downtime) {
        if !self.measure.between.contains(&start) {
            return;
        }
        let deadline = self.rules.within.map_or(Instant::NEVER, |within| start + within);
        if downtime.touches(start..=end.min(deadline)) {
            self.interrupted.push(start);
        } else if end > deadline {
            self.tally.missed += 1;
        } else {
            self.samples.push((end - start).as_nanos() as f64);
            self.first_deadline = self.first_deadline.min(deadline);
        }
    }
}
