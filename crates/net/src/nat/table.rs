//! A NAT's mappings: which external port stands for which internal endpoint, and who may send to it.
//!
//! A mapping has a session for each remote endpoint that it has sent to, and lives as long as any of
//! them does. There is no timer. What has expired is ignored, and swept away now and then.

use alloc::collections::BTreeMap;
use core::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use core::ops::RangeInclusive;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::network::{Dependence, NatPlan, PortAssignment};
use tidelock_protocol::{Instant, Span};

use super::datagram::{Flow, Role};
use super::forwards::Forwards;
use crate::wire::Flags;

const PORTS: RangeInclusive<u16> = 1024..=u16::MAX;
/// For a TCP connection that is being opened or closed: RFC 5382, REQ-5.
const TRANSITORY_TIMEOUT: Span = Span::from_secs(240);
/// RFC 5508, REQ-2.
const ECHO_TIMEOUT: Span = Span::from_secs(60);
/// How many ports a new mapping tries, as Linux's `NF_NAT_MAX_ATTEMPTS`. Trying them all would make
/// each packet cost milliseconds once the table is full.
const MAX_ATTEMPTS: usize = 128;
const SWEEP_INTERVAL: Span = Span::from_secs(10);

/// Each protocol has ports of its own, in each family.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ExternalPort {
    protocol: u8,
    is_ipv6: bool,
    port: u16,
}

/// What packets that go out by one mapping have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    protocol: u8,
    internal: SocketAddr,
    /// As much of the remote endpoint as the mapping behaviour depends on.
    remote: SocketAddr,
}

struct Mapping {
    key: Key,
    /// By remote endpoint.
    sessions: BTreeMap<SocketAddr, Session>,
}

#[derive(Default)]
struct Session {
    expires: Instant,
    /// The flags that TCP has sent out and in, since the last connection began.
    flags: [Flags; 2],
}

const OUT: usize = 0;
const IN: usize = 1;

pub struct Table {
    pub forwards: Forwards,
    plan: NatPlan,
    mappings: BTreeMap<ExternalPort, Mapping>,
    ports: BTreeMap<Key, ExternalPort>,
    random: Random,
    last_port: Option<u16>,
    next_sweep: Instant,
}

impl Table {
    pub fn new(plan: NatPlan, random: Random) -> Self {
        let (forwards, mappings, ports) = Default::default();
        Self { forwards, plan, mappings, ports, random, last_port: None, next_sweep: Instant::ZERO }
    }

    /// Forgets the mappings, and keeps the forwarded ports.
    pub fn clear(&mut self) {
        let forwards = core::mem::take(&mut self.forwards);
        *self = Self { forwards, ..Self::new(self.plan, self.random.clone()) };
    }

    /// Whether an external port can be forwarded `to` that endpoint, without taking it from another.
    pub fn is_free_for(&self, now: Instant, (protocol, port): (u8, u16), to: SocketAddrV4) -> bool {
        let mapping = self.mappings.get(&ExternalPort { protocol, is_ipv6: false, port });
        self.forwards.get(now, (protocol, port)).is_none_or(|forward| forward.to == to)
            && mapping.is_none_or(|it| !it.is_alive(now) || it.key.internal == SocketAddr::V4(to))
    }

    /// The external port for a packet that goes out, unless it must be dropped.
    pub fn outbound(&mut self, now: Instant, flow: &Flow) -> Option<u16> {
        self.sweep(now);
        let Flow { protocol, source: internal, destination: remote, role } = *flow;
        if let Some(port) = self.forwards.outbound(now, protocol, internal) {
            return Some(port);
        }
        let key = Key { protocol, internal, remote: part_of(remote, self.plan.mapping) };
        let may_begin = match role {
            Role::Udp | Role::EchoRequest => true,
            Role::Tcp(flags) => flags.contains(Flags::SYN),
            Role::EchoReply | Role::Error => false,
        };
        let known = self.ports.get(&key).copied();
        let external = match known.filter(|port| self.mappings[port].is_alive(now)) {
            Some(external) => external,
            None if may_begin => self.create(now, key)?,
            None => return None,
        };
        let sessions = &mut self.mappings.get_mut(&external)?.sessions;
        let is_open = sessions.get(&remote).is_some_and(|session| session.expires > now);
        if is_open || may_begin {
            sessions.entry(remote).or_default().note(now, OUT, role, &self.plan);
        }
        // A reset or an error may answer a stranger whom the filtering behaviour has let in.
        let is_refusal =
            role == Role::Error || matches!(role, Role::Tcp(it) if it.contains(Flags::RST));
        (is_open || may_begin || is_refusal).then_some(external.port)
    }

    /// The internal endpoint for a packet that comes in, unless it is filtered.
    pub fn inbound(&mut self, now: Instant, flow: &Flow) -> Option<SocketAddr> {
        let Flow { protocol, source: remote, destination: external, role } = *flow;
        if let Some(internal) = self.forwards.inbound(now, protocol, external) {
            return Some(internal);
        }
        let port = ExternalPort { protocol, is_ipv6: external.is_ipv6(), port: external.port() };
        let mapping = self.mappings.get_mut(&port)?;
        if let Some(session) = mapping.sessions.get_mut(&remote).filter(|it| it.expires > now) {
            session.note(now, IN, role, &self.plan);
            return Some(mapping.key.internal);
        }
        let part = |endpoint| part_of(endpoint, self.plan.filtering);
        let alike = mapping.sessions.range(part(remote)..);
        let mut alike = alike.take_while(|&(&other, _)| part(other) == part(remote));
        alike.any(|(_, session)| session.expires > now).then_some(mapping.key.internal)
    }

    /// `None` if every port that it tries is taken.
    fn create(&mut self, now: Instant, key: Key) -> Option<ExternalPort> {
        if let Some(expired) = self.ports.remove(&key) {
            self.mappings.remove(&expired);
        }
        let start = match (self.plan.ports, self.last_port) {
            (PortAssignment::Sequential, Some(last)) => last.wrapping_add(1).max(*PORTS.start()),
            _ => PORTS.start() + self.random.below(PORTS.len() as u64) as u16,
        };
        let preserved = (self.plan.ports == PortAssignment::Preserve).then(|| key.internal.port());
        let Key { protocol, internal, .. } = key;
        let in_turn = (start..=*PORTS.end()).chain(*PORTS.start()..start).take(MAX_ATTEMPTS);
        // The next search goes on from the last port that was tried, even if that one was taken.
        let external = (preserved.into_iter().chain(in_turn))
            .inspect(|&port| self.last_port = Some(port))
            .filter(|&port| self.forwards.get(now, (protocol, port)).is_none())
            .map(|port| ExternalPort { protocol, is_ipv6: internal.is_ipv6(), port })
            .find(|port| self.mappings.get(port).is_none_or(|mapping| !mapping.is_alive(now)))?;
        if let Some(expired) =
            self.mappings.insert(external, Mapping { key, sessions: BTreeMap::new() })
        {
            self.ports.remove(&expired.key);
        }
        self.ports.insert(key, external);
        Some(external)
    }

    fn sweep(&mut self, now: Instant) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + SWEEP_INTERVAL;
        self.mappings.retain(|_, mapping| {
            mapping.sessions.retain(|_, session| session.expires > now);
            !mapping.sessions.is_empty()
        });
        self.ports.retain(|_, port| self.mappings.contains_key(port));
    }
}

impl Mapping {
    fn is_alive(&self, now: Instant) -> bool {
        self.sessions.values().any(|session| session.expires > now)
    }
}

impl Session {
    /// A packet has passed in the direction `way`. Only TCP is refreshed from outside (RFC 4787,
    /// REQ-6), and nothing is by an error (RFC 5508, REQ-6).
    fn note(&mut self, now: Instant, way: usize, role: Role, plan: &NatPlan) {
        let timeout = match (role, way) {
            (Role::Udp, OUT) => plan.udp_timeout,
            (Role::EchoRequest, OUT) => ECHO_TIMEOUT,
            (Role::Tcp(flags), _) => {
                if flags.contains(Flags::SYN) && (self.expires <= now || self.is_closed()) {
                    self.flags = Default::default();
                }
                self.flags[way] |= flags;
                match self.flags.iter().all(|it| it.contains(Flags::ACK)) && !self.is_closed() {
                    true => plan.tcp_timeout,
                    false => plan.tcp_timeout.min(TRANSITORY_TIMEOUT),
                }
            }
            _ => return,
        };
        self.expires = now + timeout;
    }

    fn is_closed(&self) -> bool {
        let [sent, received] = self.flags;
        (sent | received).contains(Flags::RST) || (sent & received).contains(Flags::FIN)
    }
}

/// `endpoint` with zeros for whatever a behaviour ignores. That is the lowest of all endpoints that
/// are alike to the behaviour.
fn part_of(endpoint: SocketAddr, dependence: Dependence) -> SocketAddr {
    match dependence {
        Dependence::EndpointIndependent => SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), 0),
        Dependence::AddressDependent => SocketAddr::new(endpoint.ip(), 0),
        Dependence::AddressAndPortDependent => endpoint,
    }
}
