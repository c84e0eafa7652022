//! Takes the scenario's measures from a run's records. Each host's are read once, for all measures, and in parallel.
//!
//! A span begins at the first line with its id, and each host ends it once. What gives no sample is counted apart:
//!
//! | as | when |
//! |---|---|
//! | `away` | the host was crashed, killed, absent or shut down in the time that the sample may take. A pause is none of those |
//! | `missed` | the host was up, and never ended the span, took longer than `within`, or had no such metric |
//! | `cut_off` | the run ended too soon to tell. A span may take `within`, or else as long as the slowest sample |
//! | `unreadable`, `repeated` | a value was no number; a line began a span whose id was in use |

mod checks;
mod downtime;
mod host;
mod spans;

use rayon::prelude::*;
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::measures::{Dimension, Measure, Source};
use tidelock_trace::{Cursor, Measured, Result, Tally, Unit};

pub use self::checks::{MEASURE_CLAIM, figure, judge, show_figure};
use self::host::{Gathered, HostFindings};
use self::spans::Doubts;

/// What one measure gives in a run.
pub struct Taken {
    pub measured: Measured,
    doubts: Doubts,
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
    let summarise = |(place, measure): (usize, &Measure)| {
        let (mut samples, mut tally, mut doubts) =
            (Vec::new(), Tally::default(), Doubts::default());
        for host in &hosts {
            let Gathered { samples: own, tally: others, .. } = &host.gathered[place];
            samples.extend(own);
            tally += *others;
        }
        if let Source::Spans(rules) = &measure.source {
            (samples, tally, doubts) = spans::pair(measure, rules, &hosts, place, ended);
        }
        let measured = Measured::of(&measure.name, unit_of(measure), &mut samples, tally);
        Taken { measured, doubts }
    };
    Ok(measures.par_iter().enumerate().map(summarise).collect())
}

fn unit_of(measure: &Measure) -> Unit {
    match measure.scale.dimension {
        Dimension::Number => Unit::None,
        Dimension::Time => Unit::Nanoseconds,
        Dimension::Size => Unit::Bytes,
        Dimension::Bandwidth => Unit::BitsPerSecond,
    }
}
