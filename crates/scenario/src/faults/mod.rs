//! Faults go through three stages. They are validated once. For each seed they are drawn, which
//! leaves a list of faults with fixed times, hosts and values. That list is then laid out as
//! timelines of link conditions, and as events for each host's kernel.

mod draw;
mod events;
mod healable;
mod layout;
mod listed;
pub mod ring;
mod roaming;
mod targets;
mod timelines;
mod triggers;

use std::ops::RangeInclusive;
use std::path::Path;

use tidelock_protocol::{HostId, Instant};

pub use self::draw::{Splice, draw};
pub use self::events::{
    HostEvents, hold, host_events, kind_of, parts_on, peer_ranges, usual_grace,
};
pub use self::listed::{ListedFault, could_set_off, listed};
pub use self::roaming::addresses_elsewhere;
pub use self::targets::{file_patterns, spare_addresses};
pub use self::timelines::Timelines;
use crate::document::units::Time;
use crate::document::{Document, Execution, Fault, FaultKind, Located, Process};
use crate::error::{Mistake, Result};
use crate::hosts::Hosts;

const COMMON_KEYS: [&str; 7] = ["do", "at", "every", "between", "hosts", "pick", "must_strike"];

const TRAFFIC_KEYS: &[&str] = &["for", "peers", "direction", "ports", "connection"];

#[rustfmt::skip]
const LINK_KEYS: &[&str] = &[
    "for", "peers", "direction", "ports", "connection", "edge", "one_way",
    "latency", "jitter", "bandwidth", "bandwidth_up", "bandwidth_down", "loss",
    "duplication", "reordering",
];

/// The other keys that a kind of fault takes, and those of which it needs at least one.
fn own_keys(kind: FaultKind) -> (&'static [&'static str], &'static [&'static str]) {
    match kind {
        FaultKind::Partition => (&["for", "peers", "one_way"], &["hosts", "pick"]),
        FaultKind::Link => (LINK_KEYS, &LINK_KEYS[TRAFFIC_KEYS.len() + 2..]),
        FaultKind::DnsFailure => (&["for"], &[]),
        FaultKind::NewAddress => (&["gap"], &[]),
        FaultKind::Move => (&["behind", "gap"], &["hosts"]),
        FaultKind::Crash => (&["for", "new_address"], &[]),
        FaultKind::Wipe => (&["for", "files", "new_address"], &["for"]),
        FaultKind::DiskFull
        | FaultKind::ReadOnlyDisk
        | FaultKind::TornWrites
        | FaultKind::HungDisk => (&["for", "files"], &[]),
        FaultKind::IoError | FaultKind::FailedSync => (&["for", "files", "share", "draw"], &[]),
        FaultKind::Ring | FaultKind::SkewChoices => (&["for", "draw"], &[]),
        FaultKind::SlowDisk => (&["for", "files", "latency"], &["latency"]),
        FaultKind::Corrupt | FaultKind::Truncate => (&["files", "offset", "bytes", "draw"], &[]),
        FaultKind::LoseFile => (&["files", "draw"], &[]),
        FaultKind::MemoryLimit => (&["for", "process", "size"], &["size"]),
        FaultKind::Kill | FaultKind::Restart => (&["for", "process", "signal", "grace"], &[]),
        FaultKind::Pause | FaultKind::OomKill => (&["for", "process"], &[]),
        FaultKind::Sync | FaultKind::Heal | FaultKind::Evict | FaultKind::Churn => (&[], &[]),
        FaultKind::Quiet => (&["for"], &[]),
        FaultKind::Survey => (&["for", "peers"], &["for"]),
        FaultKind::Upgrade => (&["to", "signal", "grace"], &["to"]),
        FaultKind::ClockJump => (&["for", "by"], &["by"]),
        FaultKind::ClockSkew => (&["for", "rate"], &["rate"]),
        FaultKind::Throttle => (&["for", "cpu_speed"], &["cpu_speed"]),
        FaultKind::Firewall => (TRAFFIC_KEYS, &[]),
        FaultKind::Reset => (&["peers", "ports", "connection"], &[]),
        FaultKind::Hold => (TRAFFIC_KEYS, &["for"]),
        FaultKind::Stall | FaultKind::Starve | FaultKind::Repair | FaultKind::DropCache => {
            (&["for"], &["for"])
        }
        FaultKind::ShortRead | FaultKind::ShortWrite => (&["bytes"], &["bytes"]),
    }
}

pub fn validate(document: &Document, hosts: &Hosts) -> Result<()> {
    document.faults.iter().try_for_each(|fault| {
        check_keys(fault)?;
        triggers::check(fault)?;
        check_times(document, fault)?;
        if fault.latency.is_some_and(|latency| latency.low.0 == 0)
            && fault.is_laid_out()
            && document.network.is_none()
        {
            return Err(fault.mistake("a latency can't be zero", "use at least `1us`"));
        }
        let is_counted = |host: &crate::document::Host| {
            host.processes
                .iter()
                .any(|process| document.execution(host, process) == Execution::Counted)
        };
        if fault.kind == FaultKind::Throttle && !document.hosts.0.iter().any(|it| is_counted(&it.1))
        {
            let help = "add `execution: counted` to the hosts";
            return Err(fault.mistake("only counted processes can be throttled", help));
        }
        let general = &document.general;
        if fault.is_laid_out()
            && fault.lasts.is_none()
            && general.faults_after.is_some()
            && general.quiet_period.0 > 0
        {
            let message =
                "with `faults_after`, a fault of the network can't outlast the quiet period";
            return Err(fault.mistake(message, "give it a `for`, or remove `quiet_period`"));
        }
        let Some(fault) = &hosts.without_regions(document, fault)? else { return Ok(()) };
        hosts.check_edge(fault)?;
        roaming::check(document, hosts, fault)?;
        targets::check(hosts, fault)?;
        check_targets(document, hosts, fault)
    })
}

fn check_keys(fault: &Located<Fault>) -> Result<()> {
    let (allowed, needed) = own_keys(fault.kind);
    let keys = fault.keys();
    let mut keys = keys.iter().map(String::as_str);
    let of_picks: &[&str] = if draw::picks_at_each_pass(fault) { &["draw"] } else { &[] };
    let is_stray = |key: &&str| {
        [&COMMON_KEYS[..], &triggers::KEYS, allowed, of_picks]
            .iter()
            .all(|keys| !keys.contains(key))
    };
    if let Some(stray) = keys.clone().find(is_stray) {
        let help = match (fault.kind, allowed) {
            (FaultKind::Partition, _) if TRAFFIC_KEYS.contains(&stray) => {
                "use `do: firewall`".into()
            }
            (_, []) => "remove it".into(),
            _ => format!("remove it: this kind takes {}", allowed.join(", ")),
        };
        return Err(fault.mistake(format!("`{stray}` doesn't go with this kind of fault"), help));
    }
    let needs_none =
        needed.is_empty() || fault.kind == FaultKind::Partition && fault.is_set_off_by_victim();
    if !needs_none && !keys.any(|key| needed.contains(&key)) {
        return Err(
            fault.mistake("this fault is incomplete", format!("add {}", needed.join(" or ")))
        );
    }
    Ok(())
}

fn check_times(document: &Document, fault: &Located<Fault>) -> Result<()> {
    match (fault.at, fault.every, fault.between) {
        (Some(_), None, None) => {}
        (None, Some(Time(0)), _) => {
            return Err(fault.mistake("`every` can't be zero", "give the mean gap"));
        }
        (None, _, Some(between)) if between.low == between.high => {
            let help = "write a range, such as `10s..60s`";
            return Err(fault.mistake("`between` needs two times", help));
        }
        (None, every, _) if every.is_some() || fault.is_triggered() => {}
        _ => {
            let help =
                "give it either `at`, or `every` with an optional `between`, or a call or a line";
            return Err(fault.mistake("it isn't clear when this fault happens", help));
        }
    }
    if fault.at.or(fault.between).is_some() && is_too_late(document, fault, Instant::ZERO) {
        let quiet = quiet_start(document);
        let help = format!("set it before {quiet}: the stop time, less the quiet period");
        return Err(fault.mistake("this fault comes too late", help));
    }
    Ok(())
}

/// Whether it can't begin before the quiet period, if the times of faults count from `origin`.
pub fn is_too_late(document: &Document, fault: &Fault, origin: Instant) -> bool {
    origin + (fault.start() - Instant::ZERO) >= quiet_start(document).instant()
}

fn check_targets(document: &Document, hosts: &Hosts, fault: &Located<Fault>) -> Result<()> {
    let targets = hosts.select(fault.hosts.as_ref())?;
    hosts.select(fault.peers.as_ref())?;
    let pick = fault.pick.map(|pick| pick.among(targets.len()));
    if pick.is_some_and(|pick| pick.high.0 == 0) {
        return Err(fault.mistake("this picks no host", "pick at least 1"));
    }
    if pick.is_some_and(|pick| pick.high.0 as usize > targets.len()) {
        let help = format!("pick at most {}", targets.len());
        return Err(fault.mistake("there aren't that many hosts to pick from", help));
    }
    let fewest = pick.map_or(targets.len(), |pick| pick.low.0 as usize);
    if fault.kind == FaultKind::Ring && fewest < ring::MIN_HOSTS {
        let help = format!("name at least {} hosts, or use `do: partition`", ring::MIN_HOSTS);
        return Err(fault.mistake("in so small a ring, every host is next to every other", help));
    }
    let takes_all = pick.is_none_or(|pick| pick.low.0 as usize == targets.len());
    if takes_all && cuts_nothing(hosts, fault)? {
        let help =
            "name other hosts in `peers`, or cut some of these off from the rest with `pick`";
        return Err(fault.mistake("nobody is on the other side of this partition", help));
    }
    let Some(wanted) = &fault.process else { return Ok(()) };
    let lists = targets.iter().map(|host| &hosts.all[host.index()].written(document).processes);
    if lists.clone().all(|processes| matching(processes, Some(wanted)).next().is_none()) {
        let mut known: Vec<&str> = lists.flatten().map(file_name).collect();
        known.dedup();
        return Err(Mistake::unknown(wanted.bytes.clone(), "process", wanted, known));
    }
    Ok(())
}

/// Whether it is a partition whose `peers` are all among its `hosts`.
fn cuts_nothing(hosts: &Hosts, fault: &Fault) -> Result<bool> {
    if fault.kind != FaultKind::Partition {
        return Ok(false);
    }
    // A host that sets a partition off is alone on its side.
    let cuts_among_hosts =
        fault.is_set_off_by_victim() && hosts.select(fault.peers.as_ref())?.len() > 1;
    Ok(!cuts_among_hosts && other_side(hosts, fault)?.is_empty())
}

/// The hosts from which a partition cuts its `hosts` off.
pub fn other_side(hosts: &Hosts, fault: &Fault) -> Result<Vec<HostId>> {
    let side = hosts.select(fault.hosts.as_ref())?;
    let mut peers = hosts.select(fault.peers.as_ref())?;
    peers.retain(|peer| side.binary_search(peer).is_err());
    Ok(peers)
}

pub fn quiet_start(document: &Document) -> Time {
    Time(document.general.stop_time.0.saturating_sub(document.general.quiet_period.0))
}

/// The times at which a fault, as it is written, may begin.
pub fn window(document: &Document, fault: &Fault) -> RangeInclusive<Instant> {
    let last = Time(quiet_start(document).0.saturating_sub(1));
    let (low, high) = fault.at.or(fault.between).map_or((Time(0), last), |it| (it.low, it.high));
    low.instant()..=high.min(last).instant()
}

/// The places of the processes that a fault's `process` names.
pub fn matching<'a>(
    processes: &'a [Process],
    wanted: Option<&'a Located<String>>,
) -> impl Iterator<Item = u32> + 'a {
    let is_wanted = move |place: u32, process: &Process| {
        wanted.is_none_or(|wanted| {
            wanted.value == file_name(process)
                || process
                    .container
                    .as_ref()
                    .is_some_and(|own| own.name.as_ref() == Some(&wanted.value))
                || wanted.parse() == Ok(place)
        })
    };
    (0..)
        .zip(processes)
        .filter(move |&(place, process)| is_wanted(place, process))
        .map(|pair| pair.0)
}

pub fn file_name(process: &Process) -> &str {
    Path::new(process.path.as_str()).file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

impl Fault {
    /// When a drawn fault begins, or the earliest time at which a triggered one may.
    pub fn start(&self) -> Instant {
        self.at.or(self.between).map_or(Instant::ZERO, |at| at.low.instant())
    }

    /// When a drawn fault is undone, if it is.
    pub fn end(&self) -> Option<Instant> {
        self.lasts.map(|lasts| self.start() + lasts.low.span())
    }
}
