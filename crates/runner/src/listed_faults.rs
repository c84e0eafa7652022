//! Which entries of the scenario's `faults` have struck in a run. One that strikes in no seed has
//! tested nothing, so each is a claim that some run of a sweep must meet.
//!
//! A strike's record doesn't name its entry, since chaos makes the same records with no list. So an
//! entry has struck if a strike has its effect and its cue, and finds what it is aimed at.

use std::collections::BTreeMap;

use tidelock_protocol::notice::Notice;
use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::world::strike::{Cue, Strike, Trigger, TriggeredFault};
use tidelock_protocol::world::{HostFault, TimedFault};
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{ListedFault, Resolved, could_set_off};
use tidelock_trace::{Draft, HostSummary, Verdict};

use crate::Result;
use crate::checks::lines;

pub const CLAIM: &str = " strikes";

/// The fault that `claim`, of a verdict's `sometimes`, is about, if it is about one. It fits on a line, though
/// a stored run may have any claim.
pub fn fault_of_claim(claim: &str) -> Option<&str> {
    let name = claim.strip_suffix(CLAIM).filter(|name| !name.contains(char::is_control));
    name.filter(|name| name.starts_with("fault ") && name.ends_with("`)"))
}

/// Adds a claim for each listed fault to the `verdict` of a run that went on until its `end`.
pub fn judge(
    resolved: &Resolved,
    draft: &Draft,
    end: Instant,
    verdict: &mut Verdict,
) -> Result<()> {
    let world = resolved.world();
    let origin = crate::struck::origin(world, &draft.hosts);
    let in_run = |at: Instant| {
        Some(origin? + (at - Instant::ZERO)).filter(|&at| at < end.min(world.calm_from()))
    };
    let met = crate::struck::met_changes(world, &draft.hosts, end);
    let has_power = crate::struck::power(world, &draft.hosts, end);
    let mut hosts = BTreeMap::<HostId, Strikes>::new();
    for fault in &resolved.listed_faults {
        let hits = |&(host, TimedFault { at, lasts, fault }): &(HostId, _)| {
            let strike = Strike { cue: Cue::Time, fault, lasts };
            in_run(at).is_some_and(|at| finds_target(&draft.hosts[host.index()], at, strike))
        };
        let mut has_struck = fault.is_met_on_links(&met, has_power) || fault.timed.iter().any(hits);
        for (host, trigger) in &fault.triggers {
            if !has_struck && !hosts.contains_key(host) {
                hosts.insert(*host, Strikes::read(resolved, draft, *host, end)?);
            }
            has_struck = has_struck || hosts[host].include(fault, trigger);
        }
        let claims = match fault.must_strike {
            true => &mut verdict.sometimes,
            false => &mut verdict.tested.optional_assertions,
        };
        claims.insert(format!("{}{CLAIM}", fault.name), has_struck);
    }
    Ok(())
}

/// Whether a strike that began `at` that time has had an effect while it lasted.
pub fn finds_target(
    summary: &HostSummary,
    at: Instant,
    strike @ Strike { fault, .. }: Strike,
) -> bool {
    use HostFault::{Damage, GracefulRestart, Kill, OomKill, Reset, Restart, Throttle, Wipe};
    let last = match fault {
        Kill { .. } | Restart { .. } | GracefulRestart { .. } | OomKill { .. } => at,
        Reset { .. } | Damage { .. } | Wipe { .. } => at,
        _ => summary.last_moment_of(at, strike),
    };
    let found = &summary.faults_on_target;
    let later = found[found.partition_point(|&(when, _)| when < at)..].iter();
    let is_counted = || summary.counted.as_ref().is_some_and(|counted| counted.onset.at < last);
    !fault.needs_target()
        || later
            .take_while(|&&(when, _)| when < last || when == at)
            .any(|&(_, other)| other == fault)
        || matches!(fault, Throttle { .. }) && is_counted()
}

/// The strikes on one host that a call or a line has set off.
#[derive(Default)]
struct Strikes {
    all: Vec<(Instant, Strike)>,
    /// Those that the host has sent as notices: when, to whom and what.
    sent: Vec<(Instant, HostId, HostFault)>,
    /// The lines that were printed when one of those was set off by a line.
    lines: BTreeMap<Instant, Vec<Vec<u8>>>,
}

impl Strikes {
    fn read(resolved: &Resolved, draft: &Draft, host: HostId, end: Instant) -> Result<Self> {
        let (streams, name, mut strikes) =
            (draft.streams()?, resolved.world().name(host), Self::default());
        let mut records = streams.records(host, name);
        while let Some(entry) = records.read()? {
            if let Some((target, TimedFault { at, lasts, fault })) =
                sent_strike(host, &entry.record)
            {
                let strike = Strike { cue: Cue::Notice { source: host }, fault, lasts };
                if at < end && finds_target(&draft.hosts[target.index()], at, strike) {
                    strikes.lines.insert(entry.at, Vec::new());
                    strikes.sent.push((entry.at, target, fault));
                }
            }
            if let Record::Event(Event::Struck { strike, .. }) = entry.record {
                if let Cue::Output { delay } = strike.cue {
                    strikes.lines.insert(entry.at - delay, Vec::new());
                }
                let summary = &draft.hosts[host.index()];
                if strike.cue != Cue::Time && finds_target(summary, entry.at, strike) {
                    strikes.all.push((entry.at, strike));
                }
            }
        }
        if !strikes.lines.is_empty() {
            lines::for_each_reading(
                streams.records(host, name),
                |_, _| {},
                |line| {
                    strikes.lines.entry(line.at).and_modify(|lines| lines.push(line.text));
                },
            )?;
        }
        Ok(strikes)
    }

    /// Whether one of them is the doing of `trigger`, which is a part of `listed`.
    fn include(&self, listed: &ListedFault, trigger: &TriggeredFault) -> bool {
        if let Some(target) = trigger.target {
            return self.sent.iter().any(|&(at, struck, fault)| {
                let has_line = || self.lines[&at].iter().any(|line| listed.awaits(line));
                (struck, fault) == (target, trigger.fault)
                    && (matches!(trigger.trigger, Trigger::Call(_)) || has_line())
            });
        }
        self.all.iter().any(|&(at, strike)| {
            let has_line = || match strike.cue {
                Cue::Output { delay } => {
                    self.lines[&(at - delay)].iter().any(|line| listed.awaits(line))
                }
                _ => true,
            };
            could_set_off(trigger, strike) && has_line()
        })
    }
}

/// The fault that `host` sends in this record, if it sends one, and to whom. A notice to itself is only received.
fn sent_strike(host: HostId, record: &Record<'_>) -> Option<(HostId, TimedFault)> {
    match *record {
        Record::Event(Event::NoticeSent { destination, notice: Notice::Strike(timed) }) => {
            Some((destination, timed))
        }
        Record::Event(Event::NoticeReceived { source, notice: Notice::Strike(timed), .. })
            if source == host =>
        {
            Some((host, timed))
        }
        _ => None,
    }
}
