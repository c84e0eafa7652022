//! The packets and faults of the run that is explained, and the words for those that are named.

use std::collections::BTreeSet;

use tidelock_protocol::record::{Event, Received, Record, Sent};
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::Strike;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::{FaultKind, Variant, kind_of};
use tidelock_trace::show::Described;
use tidelock_trace::{Entry, Failure, Filter, Journey, Run};

use super::suspects::{self, Kind, Suspect};
use super::{HOLD, INSTANT, Place, Step, earlier};
use crate::Result;

/// Of the events that only go along with another, no more than these are named.
const MAX_COMPANIONS: usize = 6;
/// A packet that takes longer than this is weighed as if it had been lost.
const MAX_FLIGHT: Span = Span::from_secs(5);

pub struct Events<'a> {
    run: &'a Run,
    pub failing: Option<HostId>,
    failed_at: Instant,
    of_network: Vec<Begun>,
    /// When each of the faults begins that are listed with a time.
    set_times: Vec<Instant>,
    steps: Vec<Step>,
}

/// A strike on a host, or a packet's arrival there.
pub struct Felt {
    host: HostId,
    at: Instant,
    pub packet: Option<Journey>,
}

struct Struck {
    host: HostId,
    at: Instant,
    strike: Strike,
    thread: Option<u32>,
}

/// A strike, or a fault of the network with one of its hosts.
#[derive(Clone)]
struct Begun {
    host: HostId,
    at: Instant,
    text: String,
}

impl<'a> Events<'a> {
    pub fn new(
        run: &'a Run,
        whole: &Variant<'_>,
        origin: Instant,
        failure: &Failure,
        failed_at: Instant,
    ) -> Self {
        let mut hosts = run.hosts().into_iter();
        let failing = hosts.find(|&host| failure.host.as_deref() == Some(run.name(host)));
        let of_network = whole.faults_of_network().filter_map(|(start, hosts, text)| {
            let host = failing.filter(|it| hosts.contains(it)).or(hosts.first().copied());
            Some(Begun { host: host?, at: origin + (start - Instant::ZERO), text })
        });
        let set_times = whole.set_times().map(|start| origin + (start - Instant::ZERO)).collect();
        Self {
            run,
            failing,
            failed_at,
            of_network: of_network.collect(),
            set_times,
            steps: Vec::new(),
        }
    }

    /// The faults within `from..until`, and the packets too if they count, in order of time.
    pub fn suspects(
        &self,
        from: Instant,
        until: Instant,
        counts_packets: bool,
    ) -> Result<Vec<Suspect>> {
        let struck = self.strikes(&[], from, until)?.into_iter().map(|it| (it.host, it.at));
        let faults = struck.chain(self.network_faults(from, until).map(|it| (it.host, it.at)));
        let mut events = Vec::from_iter(faults.map(|(host, at)| suspects::Event {
            at,
            host,
            felt_at: at,
            kind: Kind::Strike,
            sent: None,
        }));
        if counts_packets {
            events.extend(self.packet_events(from, until)?);
        }
        events.sort_by_key(|event| event.at);
        Ok(suspects::weigh(&events, self.run.hosts().len(), self.failing))
    }

    /// The packets that were sent within `from..until`. Hosts are read one after another, which costs a tenth of
    /// merging their records into journeys.
    fn packet_events(&self, from: Instant, until: Instant) -> Result<Vec<suspects::Event>> {
        let (mut by_source, mut crossings) = (vec![Vec::new(); self.run.hosts().len()], Vec::new());
        for (source, mut records) in self.run.cursors(&Filter { from, ..Filter::default() }) {
            while let Some(Entry { at, record, .. }) = records.read()?
                && at < until + MAX_FLIGHT
            {
                match record {
                    Record::Sent(Sent { destination: host, sequence, packet, .. })
                        if (from..until).contains(&at) =>
                    {
                        let kind = if packet.payload_bytes() > 0 {
                            Kind::Data { source }
                        } else {
                            Kind::NoData
                        };
                        let sent = Some(suspects::Sent { source, sequence });
                        by_source[source.index()].push(suspects::Event {
                            at,
                            host,
                            felt_at: at,
                            kind,
                            sent,
                        });
                    }
                    Record::Received(Received { source, sequence, down: Some(down), .. }) => {
                        crossings.push((source, sequence, down.end));
                    }
                    _ => {}
                }
            }
        }
        for (source, sequence, end) in crossings {
            let Some(own) = by_source.get_mut(source.index()) else { continue };
            if let Ok(place) =
                own.binary_search_by_key(&Some(sequence), |event| Some(event.sent?.sequence))
            {
                own[place].felt_at = end;
            }
        }
        Ok(by_source.concat())
    }

    /// Notes what happened at the instant of `likeliest`, and gives where that was felt. If that
    /// instant `is_needed`, and only one thing happened in it, then so is that thing.
    pub fn describe(
        &mut self,
        likeliest: &suspects::Event,
        is_needed: bool,
    ) -> Result<Option<Felt>> {
        let at = likeliest.at;
        let mut packets = self.packets(&[], at, at + INSTANT)?;
        packets.sort_by_key(|it| (it.payload_bytes == 0, it.destination != likeliest.host));
        // What one call sends may take several packets.
        let mut paths = BTreeSet::new();
        packets.retain(|packet| paths.insert((packet.source, packet.destination)));
        let struck = self.describe_faults(at, is_needed && packets.is_empty())?;
        let is_needed = is_needed && struck.is_none() && packets.len() == 1;
        packets.iter().take(MAX_COMPANIONS).for_each(|packet| self.add_packet(packet, is_needed));
        let arrived = packets.into_iter().find_map(|packet| {
            Some(Felt { host: packet.destination, at: packet.down?.end, packet: Some(packet) })
        });
        let struck = struck.map(|host| Felt { host, at, packet: None });
        Ok(match likeliest.kind {
            Kind::Strike => struck.or(arrived),
            Kind::Data { .. } | Kind::NoData => arrived.or(struck),
        })
    }

    /// Notes the faults that begin `at` an instant, and gives the host of the likeliest. No run tells
    /// several apart, so only one that is alone can be needed.
    pub fn describe_faults(&mut self, at: Instant, is_needed: bool) -> Result<Option<HostId>> {
        let strikes = self.strikes(&[], at, at + INSTANT)?;
        let mut faults = Vec::from_iter(strikes.iter().map(|struck| self.begun(struck)));
        if self.are_one_fault(&strikes) {
            let text = Vec::from_iter(faults.iter().map(|part| &*part.text)).join("; ");
            faults = vec![Begun { text, ..faults[0] }];
        }
        faults.extend(self.network_faults(at, at + INSTANT).cloned());
        faults.sort_by_key(|fault| Some(fault.host) != self.failing);
        let (is_needed, host) = (is_needed && faults.len() == 1, faults.first().map(|it| it.host));
        faults.into_iter().for_each(|fault| self.add_fault(fault, is_needed));
        Ok(host)
    }

    /// Whether the `strikes` of one instant are the parts of one fault, such as a wipe and its new address.
    fn are_one_fault(&self, strikes: &[Struck]) -> bool {
        let [first, rest @ ..] = strikes else { return false };
        let kind = kind_of(first.strike.fault);
        let is_part = |other: &Struck| {
            let follows_wipe = kind == FaultKind::Wipe && other.strike.fault == HostFault::Move;
            other.host == first.host && (kind_of(other.strike.fault) == kind || follows_wipe)
        };
        let listed = self.set_times.iter().filter(|&&at| at == first.at).count();
        listed <= 1 && rest.iter().all(is_part)
    }

    /// In order of time, and each once.
    pub fn into_steps(mut self) -> Vec<Step> {
        let identity = |it: &Step| (it.at_ns, it.text.clone(), it.host.clone());
        self.steps.sort_by_key(|step| (identity(step), !step.is_needed));
        self.steps.dedup_by_key(|step| identity(step));
        self.steps
    }

    /// Notes what kept a host from acting on what it `felt`, and the packets that piled up meanwhile, of those that
    /// were sent before the turning point. The place is where it `read` the packet, or else could first act.
    pub fn describe_wait(
        &mut self,
        &Felt { host, at: arrival, .. }: &Felt,
        read: Option<Instant>,
        turning_point: Instant,
    ) -> Result<Place> {
        let mut strikes = self.strikes(&[host], Instant::ZERO, self.failed_at)?;
        let mut seen = read.unwrap_or(arrival);
        strikes.retain(|Struck { at, strike, .. }| {
            let end = strike.lasts.map_or(*at, |lasts| *at + lasts);
            let is_in_force = *at <= seen && arrival.max(*at) < end;
            if is_in_force
                && read.is_none()
                && matches!(
                    strike.fault,
                    HostFault::HoldIn
                        | HostFault::HungDisk { .. }
                        | HostFault::Pause { .. }
                        | HostFault::Stall
                )
            {
                seen = seen.max(end);
            }
            is_in_force
        });
        strikes.iter().for_each(|struck| self.add_fault(self.begun(struck), false));
        let since = strikes.first().map_or(arrival, |struck| struck.at);
        let mut others = self.packets(&[host], earlier(since, HOLD), seen)?;
        others.retain(|it| {
            let has_piled_up = it.down.is_some_and(|down| (since..=seen).contains(&down.end));
            it.destination == host
                && it.payload_bytes > 0
                && has_piled_up
                && it.sent < turning_point
        });
        others.iter().rev().take(MAX_COMPANIONS).for_each(|other| self.add_packet(other, false));
        Ok(Place { host: self.run.name(host).into(), at_ns: seen })
    }

    fn add_packet(&mut self, packet: &Journey, is_needed: bool) {
        let (source, destination) =
            (self.run.name(packet.source), self.run.name(packet.destination));
        let arrival =
            packet.down.map_or(String::new(), |down| format!(", which arrive at {}", down.end));
        let text = format!("send {} bytes to {destination}{arrival}", packet.payload_bytes);
        self.steps.push(Step { at_ns: packet.sent, host: source.into(), text, is_needed });
    }

    fn add_fault(&mut self, Begun { host, at, text }: Begun, is_needed: bool) {
        self.steps.push(Step { at_ns: at, host: self.run.name(host).into(), text, is_needed });
    }

    fn begun(&self, &Struck { host, at, strike, thread }: &Struck) -> Begun {
        Begun { host, at, text: Described { run: self.run, strike, thread }.to_string() }
    }

    fn network_faults(&self, from: Instant, until: Instant) -> impl Iterator<Item = &Begun> {
        self.of_network.iter().filter(move |fault| (from..until).contains(&fault.at))
    }

    /// Those that `hosts`, or all if there are none, sent or were sent within `from..until`.
    fn packets(&self, hosts: &[HostId], from: Instant, until: Instant) -> Result<Vec<Journey>> {
        let filter = Filter { hosts: hosts.into(), from, to: until, ..Filter::default() };
        let mut packets = Vec::new();
        self.run.journeys(&filter, |packet| {
            packets.extend((from..until).contains(&packet.sent).then_some(packet));
            Ok(())
        })?;
        Ok(packets)
    }

    /// Those within `from..until`, in order of time.
    fn strikes(&self, hosts: &[HostId], from: Instant, until: Instant) -> Result<Vec<Struck>> {
        let filter = Filter { hosts: hosts.into(), from, to: until, ..Filter::default() };
        let mut strikes = Vec::new();
        for (host, mut records) in self.run.cursors(&filter) {
            while let Some(entry) = records.read()? {
                if let Record::Event(Event::Struck { strike, thread }) = entry.record
                    && (from..until).contains(&entry.at)
                {
                    strikes.push(Struck { host, at: entry.at, strike, thread });
                }
            }
        }
        strikes.sort_by_key(|struck| struck.at);
        Ok(strikes)
    }
}
