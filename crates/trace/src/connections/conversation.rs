//! TCP connections from end to end: a flow of one host, joined with the answer of another.

use std::collections::BTreeMap;
use std::ops::Range;

use tidelock_protocol::{HostId, Instant};

use super::forwarding::last_leg;
use super::{Flow, HostFlows, Leg};

/// A run of an older format is shown as its own build showed it, with an abandoned connect still open.
const FIRST_FORMAT_WITH_ABANDONED: u64 = 10;
/// The same for a connection whose hosts have lost their power.
const FIRST_FORMAT_WITH_LOST_SOCKETS: u64 = 11;

pub struct Conversation<'a> {
    /// The one that opened it is first.
    pub sides: [Side<'a>; 2],
    /// How the opener's packets leave it, which is for a NAT if there is one between them.
    pub first_leg: Leg,
    pub opened: Instant,
    /// When either side last sent or acknowledged anything new.
    pub progressed: Instant,
    pub closed: Option<Instant>,
    /// When another connection took over its ports.
    pub until: Instant,
    /// For each side, whether it has dropped its socket without a word.
    is_gone: [bool; 2],
}

#[derive(Clone, Copy)]
pub struct Side<'a> {
    pub host: HostId,
    pub port: u16,
    /// `None` if it never answered.
    pub flow: Option<&'a Flow>,
    /// When its host next lost its power, and with that the socket.
    pub lost: Option<Instant>,
}

type End = (HostId, u16);

/// `hosts` has all of a run's, in order, as far as the time at which it `ended`.
pub fn conversations(hosts: &[HostFlows], format: u64, ended: Instant) -> Vec<Conversation<'_>> {
    let mut by_ends = BTreeMap::<_, Vec<(End, End, Leg, &Flow)>>::new();
    for host in hosts {
        for (&(source, destination), flows) in &host.tcp {
            // What a NAT passes on is not its own, but a refusal is.
            for flow in flows.iter().filter(|flow| host.has_processes || flow.is_refusal()) {
                let leg =
                    Leg { sender: host.host, next: flow.peer, source, destination, is_tcp: true };
                let last = last_leg(leg, flow.opened, |leg| {
                    Some(&hosts.get(leg.next.index())?.forwarding)
                });
                let (own, far) = ((host.host, source.port()), (last.next, last.destination.port()));
                if far.0.index() < hosts.len() {
                    let key = (own.min(far), own.max(far), source.is_ipv4());
                    by_ends.entry(key).or_default().push((own, far, leg, flow));
                }
            }
        }
    }
    let mut all = Vec::new();
    for mut flows in by_ends.into_values() {
        flows.sort_by_key(|&(own, .., flow)| (flow.opened, own));
        let mut rest = flows.into_iter().peekable();
        while let Some((own, far, first_leg, flow)) = rest.next() {
            let answer = rest.next_if(|&(other, ..)| other != own).map(|(.., answer)| answer);
            let until = rest.peek().map_or(Instant::NEVER, |(.., next)| next.opened);
            let side = |(host, port): End, flow| Side { host, port, flow, lost: None };
            let mut sides = [side(own, Some(flow)), side(far, answer)];
            for side in &mut sides {
                side.lost = side
                    .flow
                    .and_then(|flow| hosts[side.host.index()].power_cut_since(flow.opened));
            }
            if hosts[own.0.index()].has_processes {
                all.push(Conversation::new(sides, first_leg, flow.opened..until, format, ended));
            }
        }
    }
    all
}

impl<'a> Conversation<'a> {
    fn new(
        sides: [Side<'a>; 2],
        first_leg: Leg,
        Range { start: opened, end: until }: Range<Instant>,
        format: u64,
        ended: Instant,
    ) -> Self {
        let abandoned = sides[0].flow.and_then(|flow| flow.abandoned_by(ended));
        let abandoned = abandoned.filter(|_| format >= FIRST_FORMAT_WITH_ABANDONED);
        let lost = |side: &Side<'_>| side.lost.filter(|_| format >= FIRST_FORMAT_WITH_LOST_SOCKETS);
        let flows = || sides.iter().filter_map(|side| side.flow);
        let progressed = flows().map(|flow| flow.progressed).fold(opened, Instant::max);
        let closes = || flows().filter_map(|flow| flow.closed);
        let is_over = flows().any(|flow| flow.was_reset) || closes().count() == 2;
        let closed =
            closes().filter(|_| is_over).min_by_key(|&closed| (closed < progressed, closed));
        let all_lost = sides.iter().filter(|side| side.flow.is_some()).map(lost);
        let all_lost = all_lost.collect::<Option<Vec<_>>>().and_then(|cuts| cuts.into_iter().max());
        let otherwise = abandoned.into_iter().chain(all_lost).fold(until, Instant::min);
        let closed = closed.or((otherwise < Instant::NEVER).then_some(otherwise.max(progressed)));
        Self {
            sides,
            first_leg,
            opened,
            progressed,
            closed,
            until,
            is_gone: sides.map(|side| abandoned.or(lost(&side)).is_some()),
        }
    }

    /// When the first side began a close that the other has not joined.
    pub fn closing_since(&self) -> Option<Instant> {
        self.sides
            .iter()
            .filter_map(|side| side.flow?.closed)
            .max()
            .filter(|_| self.closed.is_none())
    }

    /// Whether both sides have agreed to it.
    pub fn was_established(&self) -> bool {
        self.sides.iter().all(|side| side.flow.is_some_and(Flow::has_acknowledged))
    }

    /// What the side at that `place` needs from the network, if anything.
    pub fn needs(&self, place: usize) -> Option<String> {
        let (own, other) = (self.sides[place], self.sides[1 - place]);
        own.flow.filter(|_| !self.is_gone[place])?.needs(other.flow)
    }
}
