//! The faults of a run. Those that strike a host are in its stream. Those of the network are in
//! the world table, as changes to each host's link.

use std::collections::HashMap;
use std::fmt;
use std::io::Write;

use serde::Serialize;
use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::world::{Chance, Conditions, World};
use tidelock_protocol::{HostId, Instant, Span};

use super::printer::print;
use super::strike::list_of;
use super::{Described, Style, write_json_line};
use crate::{Entry, Filter, Result, Run};

#[derive(Serialize)]
struct Row<'a> {
    time_ns: Instant,
    host: &'a str,
    fault: &'a str,
}

pub fn faults(run: &Run, filter: &Filter, style: Style, out: &mut dyn Write) -> Result<()> {
    let pick = |host, entry: &Entry<'_>| match entry.record {
        Record::Event(Event::Fault { text }) => {
            Some((entry.at, host, text.escape_debug().to_string()))
        }
        Record::Event(Event::Struck { strike, thread }) => {
            let described = Described { run, strike, thread };
            described.is_news().then(|| (entry.at, host, described.to_string()))
        }
        _ => None,
    };
    let mut all = Vec::new();
    run.merged(filter, pick, |struck| {
        all.push(struck);
        Ok(())
    })?;
    // All the hosts on one side of a partition have the same others.
    let mut sides = HashMap::new();
    for (host, _) in run.cursors(filter) {
        let world = run.world_of(host);
        let other_side = &mut |cuts: Cuts| {
            sides.entry(cuts).or_insert_with(|| cuts.other_side(run, world)).clone()
        };
        let changes = changes_in(run, world, host, other_side)
            .into_iter()
            .filter(|&(at, _)| filter.covers(at));
        all.extend(changes.map(|(at, text)| (at, host, text)));
    }
    all.sort_by_key(|&(at, host, _)| (at, host));
    let format = |(time_ns, host, fault): (Instant, HostId, String), out: &mut Vec<u8>| {
        let host = run.name(host);
        match style {
            Style::Text => writeln!(out, "{time_ns} {host} {fault}"),
            Style::Json => write_json_line(out, &Row { time_ns, host, fault: &fault }),
        }
    };
    print(out, format, |emit| all.into_iter().try_for_each(emit))
}

/// What faults did to `host`'s link before the run ended, in words.
pub fn link_changes(run: &Run, host: HostId) -> Vec<(Instant, String)> {
    changes_in(run, run.world_of(host), host, &mut |_| String::new())
}

/// Gives the words that name the other side of a partition.
type OtherSide<'a> = dyn FnMut(Cuts) -> String + 'a;

fn changes_in(
    run: &Run,
    world: World<'_>,
    host: HostId,
    other_side: &mut OtherSide,
) -> Vec<(Instant, String)> {
    let timeline: Vec<Conditions> = world.timeline(host).collect();
    let steps = timeline.array_windows().filter(|[_, now]| now.since <= run.manifest().ended_ns);
    let changes = steps.map(|[before, now]| (now.since, describe(before, now, other_side)));
    changes.filter(|(_, text)| !text.is_empty()).collect()
}

fn describe(before: &Conditions, now: &Conditions, other_side: &mut OtherSide) -> String {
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
    for (cuts, verb) in [(Cuts::of(before, now), "heals"), (Cuts::of(now, before), "begins")] {
        let way = match (cuts.outward != 0, cuts.inward != 0) {
            (true, true) => "",
            (true, false) => " of what it sends",
            (false, true) => " of what it receives",
            (false, false) => continue,
        };
        parts.push(format!("a partition{way} {verb}{}", other_side(cuts)));
    }
    parts.join(", ")
}

/// Some of the bits of a host's cuts, and a time at which they are in force.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Cuts {
    at: Instant,
    outward: u64,
    inward: u64,
}

impl Cuts {
    /// Those that `with` has and `without` lacks.
    fn of(with: &Conditions, without: &Conditions) -> Self {
        let at = if with.since < without.since {
            without.since - Span::from_nanos(1)
        } else {
            with.since
        };
        let outward = with.cuts_out & !without.cuts_out;
        Self { at, outward, inward: with.cuts_in & !without.cuts_in }
    }

    fn other_side(self, run: &Run, world: World<'_>) -> String {
        let is_cut_off = |&host: &HostId| {
            let conditions = world.timeline(host).take_while(|it| it.since <= self.at).last();
            conditions.is_some_and(|it| it.cuts_in & self.outward | it.cuts_out & self.inward != 0)
        };
        format!(" (other side: {})", list_of(run, world.hosts().filter(is_cut_off)))
    }
}

struct Percent(Chance);

impl fmt::Display for Percent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}%", f64::from(self.0.0) / 1e7)
    }
}
