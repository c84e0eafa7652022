//! Checks how each host is attached to the network, and makes its [`NetworkPlan`].

use std::collections::BTreeMap;

use tidelock_protocol::packet::{MTU, TCP, UDP};
use tidelock_protocol::world::network::{
    CongestionControl, Dependence, ForwardedPort, Lan, NatPlan, NetworkPlan, PortAssignment, Qdisc,
    QueueLimit,
};
use tidelock_protocol::{HostId, Span};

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
    let plans = (0..).map(HostId).zip(&hosts.all).map(|(id, host)| {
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
            first_edge: None,
            mtu: document.setting(entry, |given| given.mtu).map(mtu).transpose()?,
            drops_inbound: entry.nat.is_none()
                && document.setting(entry, |given| given.inbound) == Some(&written::Inbound::Drop),
            forwarded_ports: entry
                .nat
                .as_ref()
                .map_or(Ok(Vec::new()), |nat| forwarded_ports(hosts, id, nat))?,
            addresses_elsewhere: Vec::new(),
            lacks_ipv6: host.draws.lacks_ipv6,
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
fn mtu(given: &Located<u32>) -> Result<u32> {
    let is_possible = (576..=MTU as u32).contains(&given.value);
    let help = "choose from 576 to 1500; IPv6 needs 1280";
    is_possible.then_some(given.value).ok_or_else(|| given.mistake("no line has this MTU", help))
}

/// Of the hosts that a `to` names, each NAT takes the first that is behind it.
fn forwarded_ports(
    hosts: &Hosts,
    nat: HostId,
    given: &Located<written::OrType<written::Nat, NatKind>>,
) -> Result<Vec<ForwardedPort>> {
    let mut all = Vec::<ForwardedPort>::new();
    for written::Forward { port, to, to_port, protocol } in given.0.forward.iter().flatten() {
        let named = hosts.require(to, &to.bytes)?.map(HostId);
        if !named.clone().any(|host| hosts.all[host.index()].gateway.is_some()) {
            return Err(to.mistake(format!("{} is behind no NAT", to.value), "give it a `behind`"));
        }
        let Some(host) = { named }.find(|host| hosts.all[host.index()].gateway == Some(nat)) else {
            continue;
        };
        let numbers = [(written::Transport::Tcp, TCP), (written::Transport::Udp, UDP)].into_iter();
        for (_, number) in numbers.filter(|&(own, _)| protocol.is_none_or(|asked| asked == own)) {
            if all.iter().any(|other| (other.protocol, other.port) == (number, port.get())) {
                return Err(to.mistake(format!("port {port} is forwarded twice"), "keep one"));
            }
            all.push(ForwardedPort {
                protocol: number,
                port: port.get(),
                to: host,
                to_port: to_port.unwrap_or(*port).get(),
            });
        }
    }
    Ok(all)
}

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
        has_nat_pmp: nat
            .port_mapping
            .iter()
            .flatten()
            .any(|&it| it == written::PortMapping::NatPmp),
        has_upnp: nat.port_mapping.iter().flatten().any(|&it| it == written::PortMapping::Upnp),
        rejects: nat.unsolicited == Some(Unsolicited::Reject),
    })
}

/// An edge's `queue`: `fair`, or `fifo` or `codel` with an optional limit, such as `fifo 64 KiB`.
pub struct EdgeQueue(pub Qdisc);

impl std::str::FromStr for EdgeQueue {
    type Err = String;

    fn from_str(text: &str) -> std::result::Result<Self, String> {
        let (kind, limit) = text.split_once(' ').unwrap_or((text, ""));
        let given = (!limit.is_empty()).then(|| limit.parse::<written::Limit>()).transpose()?;
        let limit = given.map_or(QUEUE_LIMIT, |limit| limit.0);
        Ok(Self(match kind {
            "fair" if given.is_none() => Qdisc::Fair,
            "fifo" => Qdisc::Fifo(limit),
            "codel" => Qdisc::Codel { limit, target: CODEL_TARGET, interval: CODEL_INTERVAL },
            _ => {
                return Err(format!(
                    "`{text}` is not a queue; write `fair`, `fifo`, `codel` or the like of `fifo 100`"
                ));
            }
        }))
    }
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
