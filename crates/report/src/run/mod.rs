//! The report of a run. Every host's stream is read once, in parallel; then the few connections
//! and hosts that deserve a closer look are read again.

mod connections;
mod host;
mod lane;
mod neighbourhood;
mod operations;
mod output;
mod partitions;
mod shown_strikes;
mod timeline;

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::Serialize;
use tidelock_protocol::{HostId, Instant};
use tidelock_trace::connections::{HostFlows, Overlay, conversations};
use tidelock_trace::show::Signatures;
use tidelock_trace::{Counts, Digest, Result, Run, Verdict};

use self::connections::Connections;
use self::host::{HostView, Scan};
use self::lane::Lane;
use self::neighbourhood::Neighbourhood;
use self::operations::Operations;
use self::timeline::{Marks, Traffic};
use crate::measures::{self, Plot, Row};
use crate::page::page;

/// How much output the page holds, shared among the hosts.
const OUTPUT_BYTES: usize = 3 << 20;
/// The first so many hosts that failed get more room, and their last calls.
const MAX_SUSPECTS: usize = 40;
const SUSPECT_OUTPUT_BYTES: usize = 32 << 10;

#[derive(Serialize)]
struct Data<'a> {
    folder: String,
    seed: String,
    digest: Digest,
    version: &'a str,
    #[serde(flatten)]
    verdict: &'a Verdict,
    ended_ns: Instant,
    /// The time of the first failure, or else the end. The page has the most about what led up to it.
    focus_ns: Instant,
    operations: Operations,
    explanation: Option<serde_json::Value>,
    plots: Vec<Plot>,
    counts: Counts,
    traffic: Traffic,
    #[serde(flatten)]
    marks: Marks,
    connections: Connections,
    neighbourhood: Neighbourhood,
    hosts: Vec<HostView>,
}

/// `explanation` is what `tidelock explain --json` has printed for the run, if anything. The page begins with the
/// `centre` and its peers, if there is one.
pub fn run_report(
    run: &Run,
    signatures: Signatures,
    explanation: Option<serde_json::Value>,
    centre: Option<HostId>,
) -> Result<String> {
    let manifest = run.manifest();
    let first_failure = manifest.verdict.failures.iter().find_map(|failure| failure.at_ns);
    let focus = first_failure.unwrap_or(Instant::NEVER).min(manifest.ended_ns);
    let mut suspects = suspects(run);
    if let Some(centre) = centre {
        suspects = BTreeMap::from([(centre, suspects.get(&centre).copied().unwrap_or(focus))]);
    }
    let share = (OUTPUT_BYTES / manifest.hosts.len().max(1)).clamp(256, 256 << 10);
    let scans = run.hosts().into_par_iter().map(|host| {
        let failed_at = suspects.get(&host).copied();
        let output_bytes = share.max(failed_at.map_or(0, |_| SUSPECT_OUTPUT_BYTES));
        Scan::of(run, signatures, host, output_bytes, failed_at, focus)
    });
    let (mut scans, flows): (Vec<Scan>, Vec<HostFlows>) =
        scans.collect::<Result<Vec<_>>>()?.into_iter().unzip();
    let conversations = conversations(&flows, manifest.format, manifest.ended_ns);
    let blamed =
        manifest.verdict.failures.first().and_then(|first| run.host(first.host.as_ref()?).ok());
    let last_words = blamed.map(|host| scans[host.index()].host.output.last_words(focus));
    let overlay = Overlay::of(&flows, &conversations, None);
    let neighbourhood =
        Neighbourhood::of(run, &overlay, centre, blamed, &last_words.unwrap_or_default());
    // The hosts that a reader sees first get as much room as those that failed.
    let near = neighbourhood
        .near
        .par_iter()
        .filter(|host| !suspects.contains_key(host) && share < SUSPECT_OUTPUT_BYTES);
    let again = near.map(|&host| {
        Ok((host, Scan::of(run, signatures, host, SUSPECT_OUTPUT_BYTES, None, focus)?.0))
    });
    for (host, scan) in again.collect::<Result<Vec<_>>>()? {
        scans[host.index()] = scan;
    }
    let operations = Operations::of(run, &mut scans, focus)?;
    partitions::add(run.world(), &mut scans, manifest.ended_ns);
    Lane::coarsen(scans.iter_mut().map(|scan| &mut scan.host.lane));

    let (mut counts, mut traffic) = (Counts::default(), Traffic::new(manifest.ended_ns));
    for scan in &scans {
        counts += scan.summary.counts;
        traffic.add(&scan.traffic);
    }
    let data = Data {
        folder: run.folder().display().to_string(),
        seed: manifest.seed.to_string(),
        digest: manifest.digest,
        version: &manifest.version,
        verdict: &manifest.verdict,
        ended_ns: manifest.ended_ns,
        focus_ns: focus,
        operations,
        explanation,
        plots: measures::merged([&manifest.verdict.measures]).iter().map(Row::plot).collect(),
        counts,
        traffic,
        marks: timeline::marks(&scans, manifest.ended_ns, focus),
        connections: Connections::choose(run, &conversations, &suspects)?,
        neighbourhood,
        hosts: scans.into_iter().map(|scan| scan.host).collect(),
    };
    let scripts = [
        include_str!("../../assets/timeline.js"),
        include_str!("../../assets/lanes.js"),
        include_str!("../../assets/log.js"),
        include_str!("../../assets/connections.js"),
        include_str!("../../assets/peers.js"),
        include_str!("../../assets/explanation.js"),
        include_str!("../../assets/measures.js"),
        include_str!("../../assets/run.js"),
    ];
    Ok(page(&data, &scripts))
}

/// The hosts that the verdict blames, each with the time of its first failure.
fn suspects(run: &Run) -> BTreeMap<HostId, Instant> {
    let manifest = run.manifest();
    let blamed = manifest.verdict.failures.iter().filter_map(|failure| {
        Some((run.host(failure.host.as_ref()?).ok()?, failure.at_ns.unwrap_or(manifest.ended_ns)))
    });
    blamed.take(MAX_SUSPECTS).collect::<Vec<_>>().into_iter().rev().collect()
}
