//! Takes the scenario's measures from a run's records. Each host's are read once, for all measures, and in parallel.
//!
//! What gives no sample is counted apart:
//!
//! | as | when |
//! |---|---|
//! | `away` | the host was crashed, killed, absent or shut down in the time that the sample may take. A pause is none of those |
//! | `missed` | the host was up, and never ended the span, took longer than `within`, or had no such metric |
//! | `cut_off` | the run ended too soon to tell. A span may take `within`, or else as long as the slowest sample |
//! | `unreadable`, `repeated` | a value was no number; a line began a span whose id was still open at the host |

mod checks;
mod downtime;
mod host;
#[cfg(test)]
mod oracle;
mod owed;
mod spans;

use rayon::prelude::*;
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::measures::{Dimension, Measure, Source};
use tidelock_trace::{Cursor, Measured, Result, Unit};

pub use self::checks::{MEASURE_CLAIM, figure, judge, show_figure};
use self::host::{Gathered, HostFindings};

/// What one measure gives in a run.
pub struct Taken {
    pub measured: Measured,
    is_of_spans: bool,
    /// The figures with the [partial](Gathered::partial) samples, if there are any. The true ones are no lower.
    at_least: Option<Measured>,
    doubts: Doubts,
}

/// What the spans that gave no sample leave open.
#[derive(Default)]
struct Doubts {
    /// No span had all of its `within` before the run ended, so none could be missed.
    is_run_too_short: bool,
    /// How many had been open for longer than the samples explain, while their host was up and the run went on.
    overdue: u64,
    /// How many repeats may have been spans of their own, which were missed.
    merged: u64,
}

/// Returns what each of the `measures` gives in a run of so many `hosts`, which `ended` then.
pub fn take<'a>(
    measures: &[Measure],
    hosts: usize,
    ended: Instant,
    records: impl Fn(HostId) -> Cursor<'a> + Sync,
) -> Result<Vec<Taken>> {
    let read = |host| HostFindings::read(measures, host, ended, records(host));
    let hosts = (0..hosts as u32).into_par_iter().map(HostId).map(read);
    let hosts = hosts.collect::<Result<Vec<_>>>()?;
    let summarise = |(place, measure)| summarise(measure, place, &hosts, ended);
    Ok(measures.par_iter().enumerate().map(summarise).collect())
}

/// `place` is that of the `measure` among all.
fn summarise(measure: &Measure, place: usize, hosts: &[HostFindings], ended: Instant) -> Taken {
    let (mut all, doubts) = match &measure.source {
        Source::Spans(rules) => spans::pair(measure, rules, hosts, place, ended),
        _ => Default::default(),
    };
    for host in hosts {
        let Gathered { samples, partial, tally, .. } = &host.gathered[place];
        all.samples.extend(samples);
        all.partial.extend(partial);
        all.tally += *tally;
    }
    let Gathered { mut samples, partial, tally, .. } = all;
    let figures =
        |samples: &mut [f64]| Measured::of(&measure.name, unit_of(measure), samples, tally);
    let measured = figures(&mut samples);
    samples.extend(&partial);
    let at_least = (!partial.is_empty()).then(|| figures(&mut samples));
    Taken { measured, is_of_spans: matches!(measure.source, Source::Spans(_)), at_least, doubts }
}

fn unit_of(measure: &Measure) -> Unit {
    match measure.scale.dimension {
        Dimension::Number => Unit::None,
        Dimension::Time => Unit::Nanoseconds,
        Dimension::Size => Unit::Bytes,
        Dimension::Bandwidth => Unit::BitsPerSecond,
    }
}
