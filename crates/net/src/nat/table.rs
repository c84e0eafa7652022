//! A NAT's table: which external port stands for which internal endpoint, and who may send to it.
//!
//! A packet of a known connection is translated as that connection's first was. Only any other asks the forwarded
//! ports, and then the mappings. So a forward that comes or goes changes no connection.
//!
//! A mapping has a session for each remote endpoint that it has sent to, and lives as long as any of
//! them does. There is no timer. What has expired is ignored, and swept away now and then.

use alloc::collections::BTreeMap;
use core::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use core::ops::RangeInclusive;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::ipv4_for;
use tidelock_protocol::world::network::{Dependence, NatPlan, PortAssignment};
use tidelock_protocol::{Instant, Span};

use super::connections::{Connection, Connections, ExternalPort, InnerEnds, OuterEnds};
use super::datagram::{Flow, Role};
use super::forwards::Forwards;
use super::session::{Session, Way};
use crate::wire::Flags;

const PORTS: RangeInclusive<u16> = 1024..=u16::MAX;
/// How many ports a new mapping tries, as Linux's `NF_NAT_MAX_ATTEMPTS`. Trying them all would make
/// each packet cost milliseconds once the table is full.
const MAX_ATTEMPTS: usize = 128;
const SWEEP_INTERVAL: Span = Span::from_secs(10);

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

pub struct Table {
    pub forwards: Forwards,
    plan: NatPlan,
    connections: Connections,
    mappings: BTreeMap<ExternalPort, Mapping>,
    ports: BTreeMap<Key, ExternalPort>,
    random: Random,
    last_port: Option<u16>,
    next_sweep: Instant,
}

impl Table {
    pub fn new(plan: NatPlan, random: Random) -> Self {
        let (forwards, connections, mappings, ports, last_port, next_sweep) = Default::default();
        Self { forwards, plan, connections, mappings, ports, random, last_port, next_sweep }
    }

    /// Forgets the mappings and the connections, and keeps the forwarded ports.
    pub fn clear(&mut self) {
        let forwards = core::mem::take(&mut self.forwards);
        *self = Self { forwards, ..Self::new(self.plan, self.random.clone()) };
    }

    /// A host inside has got a `new` address.
    pub fn follow_move(&mut self, old: Ipv4Addr, new: Ipv4Addr) {
        self.forwards.follow_move(old, new);
        self.connections.forget_host(old);
    }

    /// Whether an external port can be forwarded `to` that endpoint, without taking it from another.
    pub fn is_free_for(&self, now: Instant, (protocol, port): (u8, u16), to: SocketAddrV4) -> bool {
        let is_meant =
            |other: SocketAddr| (ipv4_for(other.ip()), other.port()) == (Some(*to.ip()), to.port());
        let mappings = [false, true]
            .map(|is_ipv6| self.mappings.get(&ExternalPort { protocol, is_ipv6, port }));
        self.forwards.get(now, (protocol, port)).is_none_or(|forward| forward.to == to)
            && (mappings.into_iter().flatten())
                .all(|mapping| !mapping.is_alive(now) || is_meant(mapping.key.internal))
    }

    /// The ends of a packet that goes out, unless it must be dropped.
    pub fn outbound(&mut self, now: Instant, flow: &Flow) -> Option<OuterEnds> {
        self.sweep(now);
        let Flow { protocol, source: internal, destination: remote, role } = *flow;
        let inner = InnerEnds { protocol, internal, remote };
        if let Some(outer) = self.connections.outer_ends(now, inner)
            && let Some((_, is_forwarded)) = self.go_on(now, outer, Way::Out, role)
        {
            let inner = InnerEnds { remote: outer.remote, ..inner };
            return if is_forwarded { Some(outer) } else { self.map_out(now, inner, role) };
        }
        if !self.session_of(inner).is_some_and(|session| session.goes_on_with(now, role))
            && let Some(port) = self.forwards.outbound(now, protocol, internal)
        {
            let external = ExternalPort { protocol, is_ipv6: internal.is_ipv6(), port };
            let outer = OuterEnds { external, remote };
            // The port may still carry this peer's connection to the endpoint that it led to before.
            if self.connections.at(now, outer).is_none() {
                self.begin(now, (outer, inner), true, Way::Out, role);
                return Some(outer);
            }
        }
        self.map_out(now, inner, role)
    }

    /// The ends of a packet that comes in, unless it is filtered.
    pub fn inbound(&mut self, now: Instant, flow: &Flow) -> Option<InnerEnds> {
        self.sweep(now);
        let Flow { protocol, source: remote, destination, role } = *flow;
        let (is_ipv6, port) = (destination.is_ipv6(), destination.port());
        let outer = OuterEnds { external: ExternalPort { protocol, is_ipv6, port }, remote };
        let known = self.go_on(now, outer, Way::In, role);
        if let Some((inner, true)) = known {
            return Some(inner);
        }
        let known_for = |internal| known.map(|it| it.0).filter(|inner| inner.internal == internal);
        if let Some(Mapping { key, sessions }) = self.mappings.get_mut(&outer.external)
            && let Some(session) = sessions.get_mut(&remote).filter(|it| it.is_alive(now))
        {
            // Only TCP is refreshed from outside: RFC 4787, REQ-6.
            if matches!(role, Role::Tcp(_)) {
                session.note(now, Way::In, role, &self.plan);
            }
            let internal = key.internal;
            return known_for(internal).or(Some(InnerEnds { protocol, internal, remote }));
        }
        let forwarded = self.forwards.inbound(now, protocol, destination);
        let internal = forwarded.or_else(|| self.filter(now, outer))?;
        if let Some(inner) = known_for(internal) {
            self.connections.at(now, outer)?.is_forwarded = forwarded.is_some();
            return Some(inner);
        }
        let wanted = InnerEnds { protocol, internal, remote };
        let inner = self.unused_ends(now, wanted, forwarded.is_some(), role)?;
        self.begin(now, (outer, inner), forwarded.is_some(), Way::In, role);
        Some(inner)
    }

    /// Notes a packet of a known connection. Returns that connection's inner ends, and whether it is forwarded.
    fn go_on(
        &mut self,
        now: Instant,
        outer: OuterEnds,
        way: Way,
        role: Role,
    ) -> Option<(InnerEnds, bool)> {
        let Connection { inner, is_forwarded, session } = self.connections.at(now, outer)?;
        let is_mapped = || {
            let mapping = self.mappings.get(&outer.external);
            mapping.is_some_and(|it| it.key.internal == inner.internal && it.is_alive(now))
        };
        if !session.goes_on_with(now, role) || !(*is_forwarded || is_mapped()) {
            self.connections.remove(outer);
            return None;
        }
        session.note(now, way, role, &self.plan);
        Some((*inner, *is_forwarded))
    }

    fn begin(
        &mut self,
        now: Instant,
        (outer, inner): (OuterEnds, InnerEnds),
        is_forwarded: bool,
        way: Way,
        role: Role,
    ) {
        if !is_refusal(role) {
            let mut session = Session::default();
            session.note(now, way, role, &self.plan);
            self.connections.insert(outer, Connection { inner, is_forwarded, session });
        }
    }

    /// The `wanted` ends, or the same with another remote port, so that the answers to two connections can be told apart:
    /// Linux's `nf_nat_alloc_null_binding`. Unless one is forwarded, the mapping behaviour gives both the same answers.
    fn unused_ends(
        &mut self,
        now: Instant,
        wanted: InnerEnds,
        is_forwarded: bool,
        role: Role,
    ) -> Option<InnerEnds> {
        let first = wanted.remote.port();
        let ports = (first..=u16::MAX).chain(*PORTS.start()..first).take(MAX_ATTEMPTS);
        let with = |port| InnerEnds { remote: SocketAddr::new(wanted.remote.ip(), port), ..wanted };
        ports.map(with).find(|&inner| {
            let is_mapped = self.session_of(inner).is_some_and(|it| it.goes_on_with(now, role));
            let outer = self.connections.outer_ends(now, inner);
            let other = outer.and_then(|outer| self.connections.at(now, outer));
            match other.filter(|other| other.session.goes_on_with(now, role)) {
                Some(other) => !is_forwarded && !other.is_forwarded,
                None => !is_forwarded || !is_mapped,
            }
        })
    }

    fn key_of(&self, InnerEnds { protocol, internal, remote }: InnerEnds) -> Key {
        Key { protocol, internal, remote: part_of(remote, self.plan.mapping) }
    }

    fn session_of(&self, inner: InnerEnds) -> Option<&Session> {
        self.mappings[self.ports.get(&self.key_of(inner))?].sessions.get(&inner.remote)
    }

    fn map_out(&mut self, now: Instant, inner: InnerEnds, role: Role) -> Option<OuterEnds> {
        let (key, remote) = (self.key_of(inner), inner.remote);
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
        let is_open = sessions.get(&remote).is_some_and(|session| session.is_alive(now));
        if is_open || may_begin {
            sessions.entry(remote).or_default().note(now, Way::Out, role, &self.plan);
        }
        // A reset or an error may answer a stranger whom the filtering behaviour has let in.
        (is_open || may_begin || is_refusal(role)).then_some(OuterEnds { external, remote })
    }

    /// The internal endpoint of a mapping whose filtering behaviour lets a stranger in.
    fn filter(
        &self,
        now: Instant,
        OuterEnds { external, remote }: OuterEnds,
    ) -> Option<SocketAddr> {
        let mapping = self.mappings.get(&external)?;
        let part = |endpoint| part_of(endpoint, self.plan.filtering);
        let alike = mapping.sessions.range(part(remote)..);
        let mut alike = alike.take_while(|&(&other, _)| part(other) == part(remote));
        alike.any(|(_, session)| session.is_alive(now)).then_some(mapping.key.internal)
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
            .filter(|&port| !self.connections.use_for_another(now, port, internal))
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
        self.connections.forget_expired(now);
        self.mappings.retain(|_, mapping| {
            mapping.sessions.retain(|_, session| session.is_alive(now));
            !mapping.sessions.is_empty()
        });
        self.ports.retain(|_, port| self.mappings.contains_key(port));
    }
}

impl Mapping {
    fn is_alive(&self, now: Instant) -> bool {
        self.sessions.values().any(|session| session.is_alive(now))
    }
}

fn is_refusal(role: Role) -> bool {
    role == Role::Error || matches!(role, Role::Tcp(flags) if flags.contains(Flags::RST))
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
