//! Draws the faults for one seed. Each entry of the list has random streams of its own, which
//! depend neither on the stop time nor on its place in the list. So a run that is cut short, and
//! rid of the faults that would come too late, is the beginning of the long one.

use std::collections::HashMap;

use serde_json::json;
use tidelock_protocol::Instant;
use tidelock_protocol::random::Random;

use super::healable::as_firewalls;
use super::{cuts_nothing, own_keys, quiet_start};
use crate::document::units::{Count, Drawn, Quantity, Time};
use crate::document::{Document, Fault, FaultKind, Located, Words};
use crate::error::Result;
use crate::hosts::Hosts;
use crate::{Edition, Fork};

const MAX_OCCURRENCES: usize = 100_000;
/// The keys that say which effect a fault has, what it strikes, and what sets it off.
const AIM_KEYS: &[&str] = &[
    "signal",
    "to",
    "one_way",
    "edge",
    "behind",
    "new_address",
    "hosts",
    "process",
    "peers",
    "ports",
    "direction",
    "files",
    "before_call",
    "woken_in",
    "after_call",
    "on_output",
    "on_hosts",
    "nth",
];

/// Where the draws of a fork's two seeds meet.
#[derive(Clone, Copy)]
pub struct Splice {
    pub fork: Fork,
    /// Faults of the network meet here, once the packets from before the fork have crossed their links.
    pub links_at: Time,
}

impl Splice {
    /// Occurrences of `fault` from this time on are drawn from the run's own seed.
    fn time_for(self, document: &Document, fault: &Fault) -> Time {
        match fault.kind {
            // Hosts know such a fault from the start.
            _ if fault.is_triggered() => Time(u64::MAX),
            _ if document.general.faults_after.is_some() => Time(0),
            FaultKind::Partition | FaultKind::Link if fault.is_laid_out() => self.links_at,
            _ => self.fork.at,
        }
    }
}

/// Those that have a time are in its order.
pub fn draw(
    edition: Edition,
    document: &Document,
    hosts: &Hosts,
    seed: u64,
    splice: Option<Splice>,
) -> Result<Vec<Located<Fault>>> {
    let quiet = quiet_start(document);
    let heals = |fault: &Located<Fault>| matches!(fault.kind, FaultKind::Heal | FaultKind::Quiet);
    let may_heal = document.has_orders()
        || crate::antithesis::may_stop_faults(document)
        || document.faults.iter().any(heals);
    let mut drawn = Vec::new();
    let mut entries_alike = HashMap::<String, usize>::new();
    for fault in &document.faults {
        let identity = identity(fault, edition);
        let ordinal = *entries_alike.entry(identity.clone()).and_modify(|it| *it += 1).or_default();
        let Some(fault) = &hosts.without_regions(document, fault)? else { continue };
        let candidates = fault
            .pick
            .map_or(Ok(0), |_| hosts.select(fault.hosts.as_ref()).map(|all| all.len()))?;
        let own_since = splice.map_or(Time(0), |splice| splice.time_for(document, fault));
        let shared = splice.map(|splice| (splice.fork.seed, Time(0)..own_since));
        for (seed, period) in shared.into_iter().chain([(seed, own_since..Time(u64::MAX))]) {
            let stream =
                |purpose| Random::new(seed, "", &format!("{purpose} {identity} {ordinal}"));
            let (values, victims) = (&mut stream("values of"), &mut stream("victims of"));
            let mut times = times(fault, period.start, quiet, &mut stream("times of"))?;
            times.retain(|at| period.contains(at));
            for &at in &times {
                let mut value = narrow(fault, at, quiet, values);
                if edition > Edition::UntilFormat7 && picks_at_each_pass(fault) {
                    let key = Drawn::exactly(Count(victims.below(1 << u32::BITS)));
                    (value.pick, value.draw) = (fault.pick, value.draw.or(Some(key)));
                    drawn.push(Located { value, bytes: fault.bytes.clone() });
                    continue;
                }
                if let Some(count) =
                    fault.pick.map(|pick| pick.among(candidates).draw(victims).0 as usize)
                {
                    if count == 0 {
                        continue;
                    }
                    value.hosts = Some(pick(hosts, fault, count, victims)?);
                }
                hosts.add_routers_to_sides(&mut value)?;
                if !cuts_nothing(hosts, &value)? {
                    let values =
                        match value.kind == FaultKind::Partition && value.is_laid_out() && may_heal
                        {
                            true => as_firewalls(hosts, &value)?,
                            false => vec![value],
                        };
                    let located = |value| Located { value, bytes: fault.bytes.clone() };
                    drawn.extend(values.into_iter().map(located));
                }
            }
            if fault.every.is_none() && !times.is_empty() {
                break;
            }
        }
    }
    // Triggers keep the list's order, which no other entry can change, and in which they are written out.
    drawn.sort_by_key(|fault| match edition > Edition::UntilFormat7 && fault.is_triggered() {
        true => Instant::ZERO,
        false => fault.start(),
    });
    Ok(drawn)
}

/// Whether `fault` may be set off many times, and so keeps its `pick` when it is drawn.
pub fn picks_at_each_pass(fault: &Fault) -> bool {
    fault.pick.is_some()
        && fault.is_triggered()
        && fault.nth.is_none()
        && fault.kind != FaultKind::Upgrade
}

/// What a drawn fault comes to, each with the [turns](tidelock_protocol::world::strike::TriggeredFault::turns)
/// in which it does. Its `draw` decides the picks, so it has them again when it is written out.
pub fn by_turns(hosts: &Hosts, fault: &Fault) -> Result<Vec<(u64, Fault)>> {
    let Some(range) = fault.pick else { return Ok(vec![(u64::MAX, fault.clone())]) };
    let range = range.among(hosts.select(fault.hosts.as_ref())?.len());
    let random = &mut Random::new(fault.draw.map_or(0, |draw| draw.low.0), "", "victims");
    let mut turns = Vec::new();
    for turn in 0..u64::BITS {
        let count @ 1.. = range.draw(random).0 as usize else { continue };
        let picked =
            Fault { hosts: Some(pick(hosts, fault, count, random)?), pick: None, ..fault.clone() };
        if !cuts_nothing(hosts, &picked)? {
            turns.push((1 << turn, picked));
        }
    }
    Ok(turns)
}

/// What happens, to whom, and from when. How long and how hard can be changed without drawing anew.
fn identity(fault: &Fault, edition: Edition) -> String {
    let first = fault.at.or(fault.between).map(|range| range.low);
    let (keys, mut identity) = (json!(fault), json!([fault.kind, first, fault.every]).to_string());
    if edition == Edition::UntilFormat7 {
        return identity;
    }
    identity.extend(AIM_KEYS.iter().filter_map(|&key| Some(format!(" {key} {}", keys.get(key)?))));
    if fault.kind == FaultKind::Link {
        let (_, changes) = own_keys(fault.kind);
        identity.extend(changes.iter().filter_map(|&key| keys.get(key).map(|_| format!(" {key}"))));
    }
    identity
}

fn times(
    fault: &Located<Fault>,
    since: Time,
    quiet: Time,
    random: &mut Random,
) -> Result<Vec<Time>> {
    if fault.is_triggered() {
        return Ok(vec![Time(0)]);
    }
    let Some(mean_gap) = fault.every else {
        let at = fault.at.and_then(|range| range.rest(since)).map(|range| range.draw(random));
        return Ok(Vec::from_iter(at.filter(|&at| at < quiet)));
    };
    let Drawn { low: mut time, high } =
        fault.between.unwrap_or(Drawn { low: Time(0), high: quiet });
    let mut times = Vec::new();
    while times.len() < MAX_OCCURRENCES {
        time.0 = time.0.saturating_add(exponential(mean_gap.0, random));
        if time >= high.min(quiet) {
            return Ok(times);
        }
        times.push(time);
    }
    let message = format!("this fault would happen more than {MAX_OCCURRENCES} times");
    Err(fault.mistake(message, "make `every` longer"))
}

/// By von Neumann's method, which only compares draws. A logarithm could round differently on
/// another machine.
fn exponential(mean: u64, random: &mut Random) -> u64 {
    let mut whole_means = 0_u64;
    loop {
        let first = random.draw();
        let (mut previous, mut accepted) = (first, true);
        while let Some(next) = Some(random.draw()).filter(|&next| next < previous) {
            (previous, accepted) = (next, !accepted);
        }
        if accepted {
            let fraction = ((u128::from(first) * u128::from(mean)) >> 64) as u64;
            return whole_means.saturating_mul(mean).saturating_add(fraction);
        }
        whole_means += 1;
    }
}

/// One occurrence, with a value drawn from each range.
fn narrow(fault: &Fault, at: Time, quiet: Time, random: &mut Random) -> Fault {
    fn one<T: Quantity>(range: Option<Drawn<T>>, random: &mut Random) -> Option<Drawn<T>> {
        range.map(|range| Drawn::exactly(range.draw(random)))
    }

    let needs_draw = fault.share.is_some()
        || matches!(fault.kind, FaultKind::Corrupt | FaultKind::Truncate | FaultKind::LoseFile)
        || matches!(fault.kind, FaultKind::Ring | FaultKind::SkewChoices);
    let any_number = Drawn { low: Count(0), high: Count(u32::MAX.into()) };
    let time_left = Time(quiet.0 - at.0);
    Fault {
        at: (!fault.is_triggered()).then_some(Drawn::exactly(at)),
        every: None,
        between: fault.between.filter(|_| fault.is_triggered()),
        pick: None,
        lasts: fault.lasts.map(|lasts| Drawn::exactly(lasts.draw(random).min(time_left))),
        latency: one(fault.latency, random),
        jitter: one(fault.jitter, random),
        bandwidth: one(fault.bandwidth, random),
        bandwidth_up: one(fault.bandwidth_up, random),
        bandwidth_down: one(fault.bandwidth_down, random),
        loss: one(fault.loss, random),
        duplication: one(fault.duplication, random),
        reordering: one(fault.reordering, random),
        by: one(fault.by, random),
        rate: one(fault.rate, random),
        cpu_speed: one(fault.cpu_speed, random),
        gap: one(fault.gap, random),
        delay: one(fault.delay, random),
        connection: one(fault.connection, random),
        size: one(fault.size, random),
        share: one(fault.share, random),
        draw: one(fault.draw.or(needs_draw.then_some(any_number)), random),
        ..fault.clone()
    }
}

fn pick(hosts: &Hosts, fault: &Fault, count: usize, random: &mut Random) -> Result<Located<Words>> {
    let mut candidates = hosts.select(fault.hosts.as_ref())?;
    let mut next = || candidates.swap_remove(random.below(candidates.len() as u64) as usize);
    let mut chosen: Vec<_> = (0..count).map(|_| next()).collect();
    chosen.sort_unstable();
    Ok(hosts.names_of(&chosen))
}
