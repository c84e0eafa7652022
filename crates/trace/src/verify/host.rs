//! One host's part of a verification: its digest, its two links, and the packets that reached it.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};

use tidelock_protocol::notice::Notice;
use tidelock_protocol::record::{Crossing, DataHash, Dropped, Event, Received, Record, Sent};
use tidelock_protocol::world::{Link, World};
use tidelock_protocol::{HostId, Instant, Span};

use super::bandwidth::{Breach, Meter};
use super::{Problem, Verification};
use crate::headers::Headers;
use crate::{Cursor, Result, Run};

const MAX_PROBLEMS: usize = 4;
/// Before this format there was no [`Event::Broadcast`], and only the last address of a /24 had copies.
const FIRST_FORMAT_WITH_BROADCASTS: u64 = 12;

pub(super) struct HostCheck<'run> {
    cursor: Cursor<'run>,
    links: Links<'run>,
    /// The time of the last record read.
    reached: Instant,
    records: u64,
}

struct Links<'run> {
    run: &'run Run,
    world: World<'run>,
    host: HostId,
    uplink: Meter,
    downlink: Meter,
    packets: u64,
    last_sequence: Option<u64>,
    /// The last packet on the uplink, and its destination.
    last_up: Option<(Crossing, HostId)>,
    /// What that packet was, if it was for a group.
    last_flooded: Option<Flooded>,
    /// How many packets of the latest [`Event::Broadcast`] are still to come.
    copies_left: u32,
    /// In order of sequence.
    departures: Vec<Departure>,
    /// Those whose departure hasn't been read yet.
    arrivals: Vec<Received>,
    problems: Vec<Problem>,
}

/// What the copies of a multicast or broadcast have in common: group, length and payload.
type Flooded = (SocketAddr, usize, DataHash);

/// A packet that left its source for good.
pub(super) struct Departure {
    sequence: u64,
    destination: HostId,
    length: usize,
    left: Instant,
    latency: Span,
    arrived: AtomicBool,
}

impl<'run> HostCheck<'run> {
    pub fn new(run: &'run Run, host: HostId) -> Self {
        let links = Links {
            run,
            world: run.world_of(host),
            host,
            uplink: Meter::default(),
            downlink: Meter::default(),
            packets: 0,
            last_sequence: None,
            last_up: None,
            last_flooded: None,
            copies_left: 0,
            departures: Vec::new(),
            arrivals: Vec::new(),
            problems: Vec::new(),
        };
        Self { cursor: run.records(host).hashing(), links, reached: Instant::ZERO, records: 0 }
    }

    pub fn read_until(&mut self, end: Instant) -> Result<()> {
        while self.reached <= end
            && let Some(entry) = self.cursor.read()?
        {
            self.reached = entry.at;
            self.records += 1;
            match entry.record {
                Record::Sent(sent) => self.links.sent(entry.at, &sent),
                Record::Received(received) => self.links.received(received),
                Record::Event(Event::Broadcast { copies }) => {
                    (self.links.copies_left, self.links.last_flooded) = (copies, None);
                }
                Record::Event(Event::NoticeReceived { source, sent, notice, .. }) => {
                    self.links.check_notice(notice, source, sent, entry.at);
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub fn take_departures(&mut self) -> Vec<Departure> {
        std::mem::take(&mut self.links.departures)
    }

    /// `departures` is by source.
    pub fn match_arrivals(&mut self, departures: &[Vec<Departure>]) {
        for arrival in std::mem::take(&mut self.links.arrivals) {
            let sent = departures.get(arrival.source.index()).map_or(&[][..], Vec::as_slice);
            match sent.binary_search_by_key(&arrival.sequence, |departure| departure.sequence) {
                Ok(place) => self.links.check_journey(&sent[place], &arrival),
                Err(_) => self.links.arrivals.push(arrival),
            }
        }
    }

    pub fn keep_in_flight(&mut self, departures: Vec<Departure>) {
        let in_flight = departures.into_iter().filter(|it| !it.arrived.load(Ordering::Relaxed));
        self.links.departures.extend(in_flight);
    }

    pub fn finish(self, found: &mut Verification) {
        let mut links = self.links;
        for arrival in std::mem::take(&mut links.arrivals) {
            let packet = links.describe(arrival.source, arrival.sequence);
            links.report(Problem::Latency(format!("{packet} arrived, but had not been sent")));
        }
        let recorded = &links.run.manifest().hosts[links.host.index()];
        if self.cursor.digest() != Some(recorded.digest) {
            let text = format!("the trace of {} doesn't match its digest", recorded.name);
            links.problems.push(Problem::Damage(text));
        }
        found.records += self.records;
        found.packets += links.packets;
        found.problems.append(&mut links.problems);
    }
}

impl Links<'_> {
    fn sent(&mut self, at: Instant, sent: &Sent<'_>) {
        let Sent { destination, sequence, packet, up, dropped } = *sent;
        self.packets += u64::from(dropped != Some(Dropped::NoRoute));
        let in_order = self.last_sequence.replace(sequence) < Some(sequence);
        let travels = dropped.is_none();
        let is_routed = destination.index() < self.world.host_count() && up.is_some();
        if !in_order || !packet.payload_is_intact() || (travels && !is_routed) {
            let packet = self.describe(self.host, sequence);
            return self.report(Problem::Damage(format!("the record of {packet} makes no sense")));
        }
        let Some(up) = up else { return };
        if up.start < at {
            let packet = self.describe(self.host, sequence);
            self.report(Problem::Latency(format!("{packet} left before it was sent, at {at}")));
        }
        if !self.is_copy(up, sent) {
            let rate = self.lowest_rate(up, |link| link.up_bits_per_second);
            let metered = self.uplink.add(up, packet.length(), rate);
            self.check_meter(metered, "uplink", up, rate);
        }
        if travels {
            self.departures.push(Departure {
                sequence,
                destination,
                length: packet.length(),
                left: up.end,
                latency: self.world.path(self.host, destination, up.end).latency,
                arrived: AtomicBool::new(false),
            });
        }
    }

    /// Whether the last packet on the uplink was this very multicast or broadcast, on its way to
    /// another host. Only such copies may share a crossing.
    fn is_copy(&mut self, up: Crossing, Sent { destination, packet, .. }: &Sent<'_>) -> bool {
        let group = Headers::parse(packet.headers()).map(|headers| headers.destination);
        let group = group.filter(|group| {
            if self.run.manifest().format < FIRST_FORMAT_WITH_BROADCASTS {
                return self.world.is_group(group.ip());
            }
            group.ip().is_multicast() || self.copies_left > 0
        });
        self.copies_left = self.copies_left.saturating_sub(1);
        let flooded = group.map(|group| (group, packet.length(), packet.payload_hash()));
        let is_same = std::mem::replace(&mut self.last_flooded, flooded) == flooded;
        let last = self.last_up.replace((up, *destination));
        flooded.is_some() && is_same && last.is_some_and(|it| it.0 == up && it.1 < *destination)
    }

    fn received(&mut self, received: Received) {
        if let Some(down) = received.down {
            let rate = self.lowest_rate(down, |link| link.down_bits_per_second);
            let metered = self.downlink.add(down, received.length.into(), rate);
            self.check_meter(metered, "downlink", down, rate);
        }
        if self.run.manifest().only_host().is_none() {
            self.arrivals.push(received);
        }
    }

    /// The lowest rate that is in force at any moment of `crossing`.
    fn lowest_rate(&self, crossing: Crossing, rate_of: fn(Link) -> u64) -> u64 {
        let links = self.world.links_from(self.host, crossing.start);
        let during = links.take_while(|&(since, _)| since < crossing.end);
        during.map(|(_, link)| rate_of(link)).min().unwrap_or_default()
    }

    fn check_notice(&mut self, notice: Notice, source: HostId, sent: Instant, arrival: Instant) {
        let (world, is_known) = (self.world, source.index() < self.world.host_count());
        let latency = || match notice {
            Notice::Recall { .. } => {
                world.min_latency_out(source) + world.min_latency_in(self.host)
            }
            _ => world.normal_latency(source, self.host),
        };
        if source != self.host && !(is_known && sent + latency() <= arrival) {
            let (from, to) = (self.run.name(source), self.run.name(self.host));
            let text = format!("a notice left {from} at {sent} and reached {to} at {arrival}");
            self.report(Problem::Latency(text));
        }
    }

    fn check_journey(&mut self, departure: &Departure, arrival: &Received) {
        let packet = || self.describe(arrival.source, arrival.sequence);
        let Departure { left, latency, .. } = *departure;
        let seen = arrival.down.map_or(arrival.arrival, |down| down.start.min(arrival.arrival));
        if departure.destination != self.host
            || departure.length != usize::from(arrival.length)
            || departure.arrived.swap(true, Ordering::Relaxed)
            || (arrival.down.is_none() && arrival.dropped.is_none())
        {
            self.report(Problem::Damage(format!("{} didn't arrive as it was sent", packet())));
        } else if seen < left + latency {
            let (packet, name) = (packet(), self.run.name(self.host));
            self.report(Problem::Latency(format!(
                "{packet} left at {left} and reached {name} at {seen}, but the way takes {latency}"
            )));
        }
    }

    fn check_meter(
        &mut self,
        metered: std::result::Result<(), Breach>,
        link: &str,
        crossing: Crossing,
        rate: u64,
    ) {
        let what = match metered {
            Ok(()) => return,
            Err(Breach::Overlap) => format!("had no room for the packet at {}", crossing.start),
            Err(Breach::Overload { window_start, parts_per_million: parts }) => format!(
                "carried {}.{:04}% of {rate} bit/s in the millisecond from {window_start}",
                parts / 10_000,
                parts % 10_000,
            ),
        };
        let name = self.run.name(self.host);
        self.report(Problem::Bandwidth(format!("the {link} of {name} {what}")));
    }

    fn describe(&self, source: HostId, sequence: u64) -> String {
        format!("packet {sequence} of {}", self.run.name(source))
    }

    fn report(&mut self, problem: Problem) {
        if self.problems.len() < MAX_PROBLEMS {
            self.problems.push(problem);
        }
    }
}
