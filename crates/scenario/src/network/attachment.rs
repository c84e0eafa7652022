//! Checks how each host is attached to the network, and makes its [`NetworkPlan`].

use std::collections::BTreeMap;

use tidelock_protocol::Span;
use tidelock_protocol::world::network::{
    CongestionControl, Dependence, Lan, NatPlan, NetworkPlan, PortAssignment, Qdisc, QueueLimit,
};

use crate::document::attachment::{self as written, NatKind, Ports, QueueKind, Unsolicited};
use crate::document::units::Time;
use crate::document::{Document, Located};
use crate::error::Result;
use crate::hosts::Hosts;

/// The shortest timeouts that RFC 4787 and RFC 5382 allow, each in its REQ-5.
const UDP_TIMEOUT: Span = Span::from_secs(2 * 60);
const TCP_TIMEOUT: Span = Span::from_secs(124 * 60);

/// Linux's `txqueuelen`, and the `limit` of its CoDel.
const QUEUE_LIMIT: QueueLimit = QueueLimit::Packets(1000);
/// RFC 8289, 4.2 and 4.3.
const CODEL_INTERVAL: Span = Span::from_millis(100);
const CODEL_TARGET: Span = Span::from_millis(5);

/// A plan for each host.
pub fn plans(document: &Document, hosts: &Hosts) -> Result<Vec<NetworkPlan>> {
    // A LAN is a name, and the NAT that its hosts are behind.
    let (mut lans, follows_pods) = (BTreeMap::new(), document.has_pods());
    let plans = hosts.all.iter().map(|host| {
        let entry = host.written(document);
        if let Some(nat) = entry.nat.as_ref().filter(|_| !entry.processes.is_empty()) {
            let help = format!("move them to a host with `behind: {}`", host.key(document).value);
            return Err(nat.mistake("a NAT can't run processes", help));
        }
        let (name, next) = (document.setting(entry, |given| given.lan), Lan(lans.len() as u32));
        Ok(NetworkPlan {
            secondary_address: entry.secondary_ip_addr.as_ref().map(|given| given.0),
            lan: match entry.nat.is_some() || name.is_some_and(|name| name == "none") {
                true => Lan::NONE,
                false => *lans.entry((name, host.gateway)).or_insert(next),
            },
            gateway: host.gateway,
            follows_pods,
            nat: entry
                .nat
                .as_ref()
                .map(|given| nat(given, host.draws.own_nat.and_then(|own| own.0)))
                .transpose()?,
            queue: document.setting(entry, |given| given.queue).map_or(Ok(Qdisc::Fair), qdisc)?,
            congestion_control: match document.setting(entry, |given| given.congestion_control) {
                Some(written::CongestionControl::Reno) => CongestionControl::Reno,
                Some(written::CongestionControl::Bbr) => CongestionControl::Bbr,
                Some(written::CongestionControl::Cubic) | None => CongestionControl::Cubic,
            },
        })
    });
    plans.collect()
}

/// A host's own router is of the kind that the host has `drawn`.
fn nat(
    given: &Located<written::OrType<written::Nat, NatKind>>,
    drawn: Option<NatKind>,
) -> Result<NatPlan> {
    use Dependence::*;
    let nat = &given.0;
    let (mapping, filtering, ports) = match drawn.unwrap_or(nat.kind) {
        NatKind::FullCone => (EndpointIndependent, EndpointIndependent, Ports::Preserve),
        NatKind::RestrictedCone => (EndpointIndependent, AddressDependent, Ports::Preserve),
        NatKind::PortRestrictedCone => {
            (EndpointIndependent, AddressAndPortDependent, Ports::Preserve)
        }
        NatKind::Symmetric => (AddressAndPortDependent, AddressAndPortDependent, Ports::Random),
    };
    let dependence = |given| match given {
        written::Dependence::EndpointIndependent => EndpointIndependent,
        written::Dependence::AddressDependent => AddressDependent,
        written::Dependence::AddressAndPortDependent => AddressAndPortDependent,
    };
    if [nat.udp_timeout, nat.tcp_timeout].contains(&Some(Time(0))) {
        return Err(given.mistake("a timeout can't be zero", "give it a length, such as `30 s`"));
    }
    Ok(NatPlan {
        mapping: nat.mapping.map_or(mapping, dependence),
        filtering: nat.filtering.map_or(filtering, dependence),
        ports: match nat.ports.unwrap_or(ports) {
            Ports::Preserve => PortAssignment::Preserve,
            Ports::Sequential => PortAssignment::Sequential,
            Ports::Random => PortAssignment::Random,
        },
        udp_timeout: nat.udp_timeout.map_or(UDP_TIMEOUT, Time::span),
        tcp_timeout: nat.tcp_timeout.map_or(TCP_TIMEOUT, Time::span),
        hairpinning: nat.hairpinning.unwrap_or(true),
        rejects: nat.unsolicited == Some(Unsolicited::Reject),
    })
}

fn qdisc(given: &Located<written::OrType<written::Queue, QueueKind>>) -> Result<Qdisc> {
    let written::Queue { kind, limit, target, interval } = given.0;
    if kind != QueueKind::Codel && target.or(interval).is_some() {
        let help = "write `type: codel`, or remove them";
        return Err(given.mistake("only CoDel has a `target` and an `interval`", help));
    }
    if kind == QueueKind::Fair && limit.is_some() {
        let help = "write `type: fifo` or `type: codel`, or remove `limit`";
        return Err(given.mistake("the fair queue's size follows from the bandwidth", help));
    }
    let limit = limit.map_or(QUEUE_LIMIT, |limit| limit.0);
    let target = target.map_or(CODEL_TARGET, Time::span);
    let interval = interval.map_or(CODEL_INTERVAL, Time::span);
    if [target, interval].iter().any(|it| *it == Span::ZERO || *it > Span::from_secs(60)) {
        return Err(given.mistake("CoDel can't work with this time", "choose from 1 ns to 1 min"));
    }
    Ok(match kind {
        QueueKind::Fair => Qdisc::Fair,
        QueueKind::Fifo => Qdisc::Fifo(limit),
        QueueKind::Codel => Qdisc::Codel { limit, target, interval },
    })
}
