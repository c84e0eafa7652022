//! Which leg a NAT or a router has passed on as which.
//!
//! Such a host sends packets on in the order in which they crossed its downlink, and a packet that it drops says so in
//! its record. So each packet that it sends is the oldest one of that length that it still holds.

use std::collections::{BTreeMap, VecDeque};
use std::sync::OnceLock;

use tidelock_protocol::record::{Event, Received, Record};
use tidelock_protocol::{HostId, Instant};

use super::{HostFlows, Leg};
use crate::Run;
use crate::headers::Headers;

/// No more packets are taken to wait in a host at once.
const MAX_HELD: usize = 4096;
/// A forged trace may have a loop.
const MAX_LEGS: usize = 64;

#[derive(Default)]
pub(crate) struct Forwarding {
    held: VecDeque<Received>,
    /// By the host and the ports from which packets came, which is all that the record of an arrival has.
    onward: BTreeMap<(HostId, [u16; 2]), Vec<Onward>>,
}

struct Onward {
    leg: Leg,
    last: Instant,
}

impl Forwarding {
    pub(super) fn observe(&mut self, host: HostId, at: Instant, record: &Record<'_>) {
        match record {
            Record::Received(packet) if packet.dropped.is_none() && packet.ports != [0; 2] => {
                self.held.drain(..self.held.len().saturating_sub(MAX_HELD));
                self.held.push_back(*packet);
            }
            &Record::Event(Event::Firewalled { source, sequence }) => {
                self.held.retain(|packet| (packet.source, packet.sequence) != (source, sequence));
            }
            Record::Event(Event::PowerCut { .. }) => self.held.clear(),
            Record::Sent(sent) => {
                let headers = Headers::parse(sent.packet.headers());
                if let Some(leg) =
                    headers.and_then(|headers| Leg::of(host, sent.destination, &headers))
                {
                    self.pass_on(at, leg, sent.packet.length());
                }
            }
            _ => {}
        }
    }

    fn pass_on(&mut self, at: Instant, leg: Leg, length: usize) {
        let [source_port, destination_port] = leg.ports();
        let fits = |packet: &Received| {
            let is_answer =
                packet.source == leg.next && packet.ports == [destination_port, source_port];
            usize::from(packet.length) == length && !is_answer
        };
        let crossed =
            || self.held.iter().take_while(|packet| packet.down.is_some_and(|down| down.end <= at));
        // Only a packet that turns round at a NAT has both ports changed.
        let keeps_port = |packet: &Received| {
            packet.ports[0] == source_port || packet.ports[1] == destination_port
        };
        let place = crossed().position(|packet| fits(packet) && keeps_port(packet));
        let place = place.or_else(|| crossed().position(fits));
        let Some(packet) = place.and_then(|place| self.held.remove(place)) else { return };
        let known = self.onward.entry((packet.source, packet.ports)).or_default();
        match known.iter_mut().rfind(|onward| onward.leg == leg) {
            Some(onward) => onward.last = at,
            None => known.push(Onward { leg, last: at }),
        }
    }

    /// Returns the leg on which this host has passed on what `leg` brought it `since` then.
    pub(crate) fn onward(&self, leg: &Leg, since: Instant) -> Option<Leg> {
        let known = self.onward.get(&(leg.sender, leg.ports()))?.iter();
        let later = known.filter(|onward| onward.leg.is_tcp == leg.is_tcp && onward.last >= since);
        let mut later = later.map(|onward| onward.leg);
        let keeps_an_end =
            |onward: &Leg| onward.source == leg.source || onward.destination == leg.destination;
        let turns_round = |onward: &Leg| onward.source.ip() == leg.destination.ip();
        later.clone().find(keeps_an_end).or_else(|| later.find(turns_round))
    }
}

/// Returns the last leg of what was sent on `leg` `since` then. Its `next` is the far end, or the host that dropped it all.
pub(super) fn last_leg<'a>(
    leg: Leg,
    since: Instant,
    forwarding_of: impl Fn(&Leg) -> Option<&'a Forwarding>,
) -> Leg {
    let legs = std::iter::successors(Some(leg), |leg| forwarding_of(leg)?.onward(leg, since));
    legs.take(MAX_LEGS).last().unwrap_or(leg)
}

/// Reads the records of a run's NATs and routers when they are first needed.
pub(crate) struct Forwarders<'a> {
    run: &'a Run,
    hosts: Vec<OnceLock<Option<Forwarding>>>,
}

impl<'a> Forwarders<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self { run, hosts: run.hosts().iter().map(|_| OnceLock::new()).collect() }
    }

    /// Returns `None` if the host has a process. Damage to its records is left for whoever lists them to find.
    pub fn of(&self, host: HostId) -> Option<&Forwarding> {
        let read = || {
            let (mut flows, mut records) = (HostFlows::new(host), self.run.records(host));
            while !flows.has_processes
                && let Ok(Some(entry)) = records.read()
            {
                flows.observe(entry.at, &entry.record);
            }
            (!flows.has_processes).then_some(flows.forwarding)
        };
        self.hosts.get(host.index())?.get_or_init(read).as_ref()
    }

    pub fn last_leg(&self, leg: Leg, since: Instant) -> Leg {
        last_leg(leg, since, |leg| self.of(leg.next))
    }
}
