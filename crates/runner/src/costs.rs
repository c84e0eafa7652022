//! What a run cost this machine, as `stats.json` has it. None of it is in the digest.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};
use tidelock_engine::{HostKind, ParkingReport, Summary, reaped_cpu};
use tidelock_protocol::Instant;
use tidelock_untrusted::Directory;

use crate::packing::Packer;
use crate::simulator::Simulator;
use crate::{Cost, own_cpu, snapshots};

const PACKING_PAYS: &str = "packing_pays";
const UNPACKABLE: &str = "unpackable";

#[derive(Clone, Copy)]
pub struct Stopwatch {
    started: std::time::Instant,
    cpu_before: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { started: std::time::Instant::now(), cpu_before: own_cpu() + reaped_cpu() }
    }

    pub fn wall(self) -> Duration {
        self.started.elapsed()
    }

    /// The processor time of this process, and of the children that it has reaped.
    pub fn cpu(self) -> Duration {
        own_cpu() + reaped_cpu() - self.cpu_before
    }
}

/// What a whole run adds to [`stats_of`].
pub fn costs_of(
    summary: &Summary,
    cpu: Duration,
    simulator: &Simulator<'_>,
) -> impl Iterator<Item = (String, serde_json::Value)> {
    let costs = [
        ("cpu_s", json!(cpu.as_secs_f64())),
        ("wakeups", json!(summary.wakeups)),
        ("workers", json!(simulator.options.workers)),
        ("packed_hosts", json!(summary.packed_hosts)),
        ("measured_alone", json!(summary.measured.len())),
        ("confirmed_hosts", json!(if summary.is_confirmed { summary.packed_hosts } else { 0 })),
    ];
    let pays = simulator
        .plan
        .packer
        .as_ref()
        .is_some_and(Packer::pays)
        .then_some((PACKING_PAYS, json!(true)));
    let slow_paths = std::iter::zip(Cost::NAMES, summary.costs.map(|count| json!(count)));
    costs
        .into_iter()
        .chain(slow_paths)
        .chain(pays)
        .chain(summary.unpackable.iter().map(|kinds| (UNPACKABLE, json!(kinds))))
        .chain(stats_of_parking(summary.parking))
        .chain(snapshots::stats_of(&summary.snapshots))
        .map(|(name, value)| (name.into(), value))
}

/// A run that has parked no page adds nothing to its `stats.json`.
fn stats_of_parking(report: ParkingReport) -> impl Iterator<Item = (&'static str, Value)> {
    let stats = [
        ("restored_as_parked_pages", json!(report.restored_pages)),
        ("parked_pages", json!(report.parked_pages)),
        ("returned_pages", json!(report.returned_pages)),
        ("parking_visits", json!(report.visits)),
        ("held_wall_s", json!(report.held.as_secs_f64())),
    ];
    stats.into_iter().filter(move |_| report.restored_pages + report.visits > 0)
}

/// The processor time of a run that was just made on this machine, with guests, controls and checkers.
pub fn cost_of(run: &Path) -> Option<Duration> {
    Duration::try_from_secs_f64(read_stats(run)?["cpu_s"].as_f64()?).ok()
}

/// Whether a run that was just made on this machine knew that its scenario costs less packed.
pub fn packing_pays(run: &Path) -> bool {
    read_stats(run).is_some_and(|stats| stats[PACKING_PAYS] == true)
}

/// The kinds of host that can't be packed, if `run` has many hosts. A wrong answer only costs time.
pub fn unpackable_in(run: &Path) -> Option<BTreeSet<HostKind>> {
    serde_json::from_value(read_stats(run)?.get_mut(UNPACKABLE)?.take()).ok()
}

pub(crate) fn read_stats(run: &Path) -> Option<serde_json::Value> {
    let text = Directory::open(run).ok()?.read(tidelock_trace::layout::STATS).ok()?;
    serde_json::from_slice(&text).ok()
}

/// What every run's `stats.json` has, besides the trace's own counts.
pub fn stats_of(end: Instant, wall: Duration) -> serde_json::Map<String, serde_json::Value> {
    let times = [("simulated_s", Duration::from_nanos(end.as_nanos())), ("wall_s", wall)];
    times.into_iter().map(|(name, time)| (name.into(), json!(time.as_secs_f64()))).collect()
}
