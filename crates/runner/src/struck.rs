//! Which kinds of fault have struck in a run, under the names that a scenario gives them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidelock_protocol::world::{Conditions, HostFault, MetChange, World};
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{FaultKind, Resolved, kind_of};
use tidelock_trace::HostSummary;

use crate::finds_target;

pub fn kinds(resolved: &Resolved, hosts: &[HostSummary], end: Instant) -> BTreeSet<String> {
    let met = met_changes(resolved.world(), hosts, end);
    let has_power = power(resolved.world(), hosts, end);
    let listed = resolved.listed_faults.iter();
    let of_links =
        listed.filter(|fault| fault.is_met_on_links(&met, has_power)).map(|fault| fault.kind);
    let mut kinds = Vec::new();
    for kind in of_hosts(resolved, hosts).map(|(_, kind)| kind).chain(of_links) {
        if !kinds.contains(&kind) {
            kinds.push(kind);
        }
    }
    kinds.into_iter().map(FaultKind::name).collect()
}

/// Returns when each of the [`kinds`] first struck.
pub fn first_strikes(
    resolved: &Resolved,
    hosts: &[HostSummary],
    end: Instant,
) -> BTreeMap<String, Instant> {
    let (world, listed) = (resolved.world(), &resolved.listed_faults);
    let (met, has_power) = (met_changes(world, hosts, end), power(world, hosts, end));
    let of_links = listed.iter().filter_map(|fault| {
        let first = met.iter().find(|&&change| fault.is_met_on_links(&[change], has_power))?;
        Some((origin(world, hosts)? + (first.since - Instant::ZERO), fault.kind))
    });
    let mut firsts = BTreeMap::<String, Instant>::new();
    for (at, kind) in of_hosts(resolved, hosts).chain(of_links) {
        firsts.entry(kind.name()).and_modify(|first| *first = at.min(*first)).or_insert(at);
    }
    firsts
}

/// What the times of faults counted from, if the run got there.
pub fn origin(world: World<'_>, hosts: &[HostSummary]) -> Option<Instant> {
    world.fault_origin().or(hosts.iter().find_map(|host| host.fault_origin))
}

/// Hosts carry out as firewalls a ring, and a listed partition that may have to be healed.
fn of_hosts(
    resolved: &Resolved,
    hosts: &[HostSummary],
) -> impl Iterator<Item = (Instant, FaultKind)> {
    let listed = resolved.listed_faults.iter();
    let partitions =
        listed.filter(|fault| matches!(fault.kind, FaultKind::Partition | FaultKind::Ring));
    let parts = partitions.flat_map(|listed| listed.timed.iter().map(|part| (part, listed.kind)));
    (0..).map(HostId).zip(hosts).flat_map(move |(id, host)| {
        let own = Vec::from_iter(
            parts
                .clone()
                .filter(|((other, _), _)| *other == id)
                .map(|((_, part), kind)| (part.fault, kind)),
        );
        faults_on(host).map(move |(at, fault)| {
            let listed = own.iter().find(|&&(part, _)| part == fault);
            (at, listed.map_or(kind_of(fault), |&(_, kind)| kind))
        })
    })
}

fn faults_on(host: &HostSummary) -> impl Iterator<Item = (Instant, HostFault)> {
    let hits = host.strikes.iter().filter(|&&(at, strike)| finds_target(host, at, strike));
    // Those strikes have only the first of the holds.
    let on_target = host.faults_on_target.iter().copied();
    let all = hits.map(|&(at, strike)| (at, strike.fault)).chain(on_target);
    all.filter(|(_, fault)| !matches!(fault, HostFault::Survey { .. }))
}

/// Returns a test of whether a host is ever up in a time that counts from the [`origin`], and before the run's `end`.
pub fn power<'a>(
    world: World<'_>,
    hosts: &'a [HostSummary],
    end: Instant,
) -> impl Fn(HostId, Range<Instant>) -> bool + Copy + use<'a> {
    let (origin, end) = (origin(world, hosts).unwrap_or(end), end.min(world.calm_from()));
    move |host, time| {
        // `Peers::ALL` goes on beyond the last host.
        let Some(host) = hosts.get(host.index()) else { return true };
        let [from, until] = [time.start, time.end].map(|at| origin + (at.min(end) - Instant::ZERO));
        let cuts = host.strikes.iter().filter(|(_, strike)| strike.fault.cuts_power());
        let first_up = cuts.fold(from, |up, &(at, cut)| match at <= up {
            true => up.max(host.last_moment_of(at, cut)),
            false => up,
        });
        first_up < until.min(end)
    }
}

/// Returns in order the changes of links that packets have met. A queued packet meets one ahead of its time,
/// which counts only if the run got there before its `end`.
pub fn met_changes(world: World<'_>, hosts: &[HostSummary], end: Instant) -> Vec<MetChange> {
    let origin = origin(world, hosts);
    let has_come = |change: &MetChange| {
        origin.is_some_and(|origin| origin + (change.since - Instant::ZERO) < end)
    };
    let mut met =
        Vec::from_iter(hosts.iter().flat_map(|host| &host.met_changes).copied().filter(has_come));
    met.sort_unstable();
    met
}

/// Returns when faults were in force on `host`'s link before `end`. The world has those, and no record does.
pub fn faults_of_link(
    world: World<'_>,
    host: HostId,
    end: Instant,
) -> Vec<(FaultKind, Range<Instant>)> {
    let (mut timeline, mut faults) =
        (world.timeline(host).take_while(|now| now.since < end).peekable(), Vec::new());
    let link = |now: Conditions| Conditions {
        since: Instant::ZERO,
        cuts_out: 0,
        cuts_in: 0,
        dns_faults: 0,
        ..now
    };
    let sound_link = timeline.peek().copied().map(link);
    while let Some(now) = timeline.next() {
        let time = now.since..timeline.peek().map_or(end, |next| next.since);
        let in_force = [
            (now.cuts_out | now.cuts_in != 0).then_some(FaultKind::Partition),
            (now.dns_faults > 0).then_some(FaultKind::DnsFailure),
            (Some(link(now)) != sound_link).then_some(FaultKind::Link),
        ];
        faults.extend(in_force.into_iter().flatten().map(|kind| (kind, time.clone())));
    }
    faults
}
