//! Where two runs part. Hosts with equal digests are not read at all; of the others' first
//! differences, the earliest is the one that the rest follow from.

use std::fmt;

use rayon::prelude::*;
use tidelock_protocol::{HostId, Instant};

use crate::show::{Line, Signatures};
use crate::{Cursor, Entry, Error, Result, Run};

/// How many of the records before a difference are shown.
const CONTEXT_RECORDS: u64 = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Difference {
    /// The hosts at this place in the two scenarios have different names, or one is missing.
    Hosts {
        place: usize,
        names: [Option<String>; 2],
    },
    Record(Parting),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parting {
    pub host: String,
    /// How many of the host's records are equal.
    pub number: u64,
    pub at: Instant,
    /// The last few of those.
    pub before: Vec<String>,
    /// What each run has next, unless it has no more.
    pub next: [Option<String>; 2],
    pub hosts_differing: usize,
}

/// `None` if the runs have the same digest.
pub fn diff(first: &Run, second: &Run, signatures: Signatures) -> Result<Option<Difference>> {
    let runs = [first, second];
    let [ours, theirs] = runs.map(|run| &run.manifest().hosts);
    let names = |place: usize| [ours, theirs].map(|all| Some(all.get(place)?.name.clone()));
    let mut places = 0..ours.len().max(theirs.len());
    if let Some(place) = places.find(|&place| matches!(names(place), [a, b] if a != b)) {
        return Ok(Some(Difference::Hosts { place, names: names(place) }));
    }

    let mut differing = first.hosts();
    differing.retain(|host| ours[host.index()] != theirs[host.index()]);
    let partings = differing.par_iter().map(|&host| part(runs, host));
    let Some((at, host, number)) = partings.collect::<Result<Vec<_>>>()?.into_iter().min() else {
        return Ok(None);
    };
    let lines = |run: &Run, from: u64, to: u64| -> Result<Vec<String>> {
        let (mut cursor, mut lines) = (run.records(host), Vec::new());
        while let Some(entry) = cursor.read()?.filter(|entry| entry.number < to) {
            if entry.number >= from {
                lines.push(Line { run, signatures, host, entry: &entry }.to_string());
            }
        }
        Ok(lines)
    };
    Ok(Some(Difference::Record(Parting {
        host: first.name(host).into(),
        number,
        at,
        before: lines(first, number.saturating_sub(CONTEXT_RECORDS), number)?,
        next: [lines(first, number, number + 1)?.pop(), lines(second, number, number + 1)?.pop()],
        hosts_differing: differing.len(),
    })))
}

/// The time and number of the first of `host`'s records to differ.
fn part(runs: [&Run; 2], host: HostId) -> Result<(Instant, HostId, u64)> {
    let [mut ours, mut theirs]: [Cursor<'_>; 2] = runs.map(|run| run.records(host));
    let mut number = 0;
    loop {
        let pair = [ours.read()?, theirs.read()?];
        let Some(at) = pair.iter().flatten().map(|entry| entry.at).min() else {
            let what = format!("the digest of {}", runs[0].name(host));
            return Err(Error::damaged(what, "it differs between runs with equal records"));
        };
        if !matches!(pair, [Some(Entry { encoded: a, .. }), Some(Entry { encoded: b, .. })] if a == b)
        {
            return Ok((at, host, number));
        }
        number += 1;
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Hosts { place, names } => {
                let [first, second] = names.each_ref().map(|it| it.as_deref().unwrap_or("absent"));
                write!(f, "the runs have different hosts: host {place} is {first}, then {second}")
            }
            Self::Record(Parting { host, number, at, before, next, hosts_differing }) => {
                writeln!(f, "the runs first differ on {host} at {at}, in its record {number}:")?;
                before.iter().try_for_each(|line| writeln!(f, "  {line}"))?;
                for (sign, line) in ['-', '+'].iter().zip(next) {
                    writeln!(f, "{sign} {}", line.as_deref().unwrap_or("(no more records)"))?;
                }
                write!(f, "hosts that differ by the end: {hosts_differing}")
            }
        }
    }
}
