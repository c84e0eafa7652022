//! The faults of a run. Those that strike a host are in its stream. Those of the network are in
//! the world table, as changes to each host's link.

use std::fmt;
use std::io::Write;

use serde::Serialize;
use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::world::{Chance, Conditions};
use tidelock_protocol::{HostId, Instant};

use super::{Described, Style, write_json_line};
use crate::{Filter, Result, Run};

#[derive(Serialize)]
struct Row<'a> {
    time_ns: Instant,
    host: &'a str,
    fault: &'a str,
}

pub fn faults(run: &Run, filter: &Filter, style: Style, out: &mut dyn Write) -> Result<()> {
    let struck = run.merged(filter, |host, entry| match entry.record {
        Record::Event(Event::Fault { text }) => {
            Some((entry.at, host, text.escape_debug().to_string()))
        }
        Record::Event(Event::Struck { strike, thread }) => {
            let described = Described { run, strike, thread };
            described.is_news().then(|| (entry.at, host, described.to_string()))
        }
        _ => None,
    })?;
    let mut all = struck.collect::<Result<Vec<_>>>()?;
    for (host, _) in run.cursors(filter) {
        let changes = link_changes(run, host).into_iter().filter(|&(at, _)| filter.covers(at));
        all.extend(changes.map(|(at, text)| (at, host, text)));
    }
    all.sort_by_key(|&(at, host, _)| (at, host));
    for (time_ns, host, fault) in all {
        let host = run.name(host);
        match style {
            Style::Text => writeln!(out, "{time_ns} {host} {fault}")?,
            Style::Json => write_json_line(out, &Row { time_ns, host, fault: &fault })?,
        }
    }
    Ok(())
}

/// What faults did to `host`'s link before the run ended, in words.
pub fn link_changes(run: &Run, host: HostId) -> Vec<(Instant, String)> {
    let timeline: Vec<Conditions> = run.world_of(host).timeline(host).collect();
    let steps = timeline.array_windows().filter(|[_, now]| now.since <= run.manifest().ended_ns);
    let changes = steps.map(|[before, now]| (now.since, describe(before, now)));
    changes.filter(|(_, text)| !text.is_empty()).collect()
}

fn describe(before: &Conditions, now: &Conditions) -> String {
    let values = |it: &Conditions| {
        [
            format!("latency {}", it.latency),
            format!("jitter {}", it.jitter),
            format!("uplink {} bit/s", it.link.up_bits_per_second),
            format!("downlink {} bit/s", it.link.down_bits_per_second),
            format!("loss {}", Percent(it.loss)),
            format!("duplication {}", Percent(it.duplication)),
            format!("reordering {}", Percent(it.reordering)),
            format!("DNS {}", if it.dns_faults > 0 { "fails" } else { "works" }),
        ]
    };
    let pairs = values(before).into_iter().zip(values(now));
    let mut parts: Vec<String> = pairs.filter(|(old, new)| old != new).map(|pair| pair.1).collect();
    parts.extend(new_cuts(now, before).map(|way| format!("a partition{way} heals")));
    parts.extend(new_cuts(before, now).map(|way| format!("a partition{way} begins")));
    parts.join(", ")
}

/// Which way the cuts go that `now` has and `before` lacks, if there are any.
fn new_cuts(before: &Conditions, now: &Conditions) -> Option<&'static str> {
    match (now.cuts_out & !before.cuts_out != 0, now.cuts_in & !before.cuts_in != 0) {
        (true, true) => Some(""),
        (true, false) => Some(" of what it sends"),
        (false, true) => Some(" of what it receives"),
        (false, false) => None,
    }
}

struct Percent(Chance);

impl fmt::Display for Percent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}%", f64::from(self.0.0) / 1e7)
    }
}
