//! Finds where two runs diverge. Hosts with equal digests are not read at all. Each of the others
//! has a first differing record, and the earliest of those is the one that the rest follow from.
//!
//! A record holds only 16 bits of its data's hash, so once in 65,536 times it fails to show that
//! the data differs. Then the 64-bit hash of its chunk does, and the answer is a range of records.

use std::fmt;
use std::ops::RangeInclusive;

use rayon::prelude::*;
use tidelock_protocol::{HostId, Instant};

use crate::show::{Line, Signatures};
use crate::{Cursor, Error, Result, Run};

/// How many of the records before a difference are shown.
const CONTEXT_RECORDS: u64 = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Difference {
    /// The hosts at this place in the two scenarios have different names, or one is missing.
    Hosts {
        place: usize,
        names: [Option<String>; 2],
    },
    Record(Divergence),
    /// These records of the host look equal, but the data of one of them differs.
    Data {
        host: String,
        records: RangeInclusive<u64>,
        times: RangeInclusive<Instant>,
    },
    /// All records look equal. The digests of runs in these two formats can say no more than that.
    Formats([u64; 2]),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Divergence {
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
    let partings = Vec::from_iter(partings.collect::<Result<Vec<_>>>()?.into_iter().flatten());
    let Some(&Place { at, host, number, until }) = partings.iter().min() else {
        let formats = Difference::Formats(runs.map(|run| run.manifest().format));
        return Ok((!differing.is_empty()).then_some(formats));
    };
    if let Some((last_at, last)) = until {
        let (host, records, times) = (first.name(host).into(), number..=last, at..=last_at);
        return Ok(Some(Difference::Data { host, records, times }));
    }
    let lines = |run: &Run, from: u64, to: u64, in_full: bool| -> Result<Vec<String>> {
        let (mut cursor, mut lines) = (run.records(host), Vec::new());
        while let Some(entry) = cursor.read()?.filter(|entry| entry.number < to) {
            if entry.number >= from {
                let line = Line { run, signatures, host, entry: &entry, accesses: None };
                lines.push(if in_full {
                    format!("{line} {:?}", entry.record)
                } else {
                    line.to_string()
                });
            }
        }
        Ok(lines)
    };
    let next = |in_full| -> Result<_> {
        let line = |run| lines(run, number, number + 1, in_full);
        Ok([line(first)?.pop(), line(second)?.pop()])
    };
    // A line leaves out some of its record's fields, and the difference may lie in those.
    let brief = next(false)?;
    Ok(Some(Difference::Record(Divergence {
        host: first.name(host).into(),
        number,
        at,
        before: lines(first, number.saturating_sub(CONTEXT_RECORDS), number, false)?,
        next: if brief[0] == brief[1] { next(true)? } else { brief },
        hosts_differing: partings.len(),
    })))
}

/// The first of a host's records to differ.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    at: Instant,
    host: HostId,
    number: u64,
    /// If only the chunk is known, the fields above name its first record, and this its last.
    until: Option<(Instant, u64)>,
}

/// `None` if the runs have different formats, which cut and hash equal records differently.
fn part(runs: [&Run; 2], host: HostId) -> Result<Option<Place>> {
    let is_one_format = runs[0].manifest().format == runs[1].manifest().format;
    let [mut ours, mut theirs]: [Cursor<'_>; 2] = runs.map(|run| run.records(host));
    let mut chunk_start = None;
    for number in 0.. {
        let pair = [ours.read()?, theirs.read()?];
        let Some(at) = pair.iter().flatten().map(|entry| entry.at).min() else { break };
        let [first, second] =
            pair.map(|entry| entry.map(|it| (it.at, it.record.without_payload())));
        if first != second {
            return Ok(Some(Place { at, host, number, until: None }));
        }
        let (first_at, first_number) = *chunk_start.get_or_insert((at, number));
        match pair.map(|entry| entry.and_then(|it| it.chunk_hash)) {
            [Some(first), Some(second)] if first != second && is_one_format => {
                let until = Some((at, number));
                return Ok(Some(Place { at: first_at, host, number: first_number, until }));
            }
            [Some(_), Some(_)] => chunk_start = None,
            _ => {}
        }
    }
    if !is_one_format {
        return Ok(None);
    }
    let what = format!("the digest of {}", runs[0].name(host));
    Err(Error::damaged(what, "it differs between runs with equal records"))
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Hosts { place, names } => {
                let [first, second] = names.each_ref().map(|it| it.as_deref().unwrap_or("absent"));
                write!(f, "the runs have different hosts: host {place} is {first}, then {second}")
            }
            Self::Data { host, records, times } => write!(
                f,
                "the runs first differ on {host} between {} and {}, in the data of one of its \
                 records {} to {}; their short hashes happen to be equal, so it can't be said which",
                times.start(),
                times.end(),
                records.start(),
                records.end(),
            ),
            Self::Formats([first, second]) => write!(
                f,
                "no record differs, but the runs are in formats {first} and {second}, so their \
                 digests can't show that all their data is equal"
            ),
            Self::Record(Divergence { host, number, at, before, next, hosts_differing }) => {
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
