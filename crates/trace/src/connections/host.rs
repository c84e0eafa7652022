//! What one host's records say of its traffic.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use tidelock_protocol::record::{Dropped, Event, Record, Sent};
use tidelock_protocol::{HostId, Instant};

use super::forwarding::Forwarding;
use super::{Flow, Leg};
use crate::headers::{Headers, Transport};
use crate::{Result, Run};

pub struct HostFlows {
    pub(super) host: HostId,
    /// By source and destination, the connections that have used those, in order.
    pub(super) tcp: BTreeMap<(SocketAddr, SocketAddr), Vec<Flow>>,
    pub(super) udp: BTreeMap<Leg, Datagrams>,
    /// When a packet from each host last crossed its downlink.
    pub(super) heard: BTreeMap<HostId, Instant>,
    pub(super) forwarding: Forwarding,
    pub(super) has_processes: bool,
    pub(super) power_cuts: Vec<Instant>,
}

#[derive(Clone, Copy)]
pub(super) struct Datagrams {
    pub first: Instant,
    pub last: Instant,
    pub bytes: u64,
}

impl HostFlows {
    pub fn new(host: HostId) -> Self {
        let (tcp, udp, heard, forwarding, power_cuts) = Default::default();
        Self { host, tcp, udp, heard, forwarding, has_processes: false, power_cuts }
    }

    /// Reads the host's records up to and at that time.
    pub fn until(run: &Run, host: HostId, until: Instant) -> Result<Self> {
        let (mut flows, mut records) =
            (Self::new(host), run.records_between(host, Instant::ZERO, until));
        while let Some(entry) = records.read()? {
            if entry.at <= until {
                flows.observe(entry.at, &entry.record);
            }
        }
        Ok(flows)
    }

    #[inline]
    pub fn observe(&mut self, at: Instant, record: &Record<'_>) {
        match record {
            Record::Call(_) | Record::ClockReads { .. } => return,
            Record::Sent(sent) => _ = self.observe_sent(at, sent),
            Record::Received(packet) if packet.dropped.is_none() => {
                self.heard.insert(packet.source, at);
            }
            Record::Event(Event::ProcessStarted { .. }) => self.has_processes = true,
            Record::Event(Event::PowerCut { .. }) => self.power_cuts.push(at),
            _ => {}
        }
        if !self.has_processes {
            self.forwarding.observe(self.host, at, record);
        }
    }

    /// Returns the leg of a packet that begins a flow of TCP.
    pub(super) fn observe_sent(&mut self, at: Instant, sent: &Sent<'_>) -> Option<Leg> {
        // One for an address that no host has is recorded as if it were for its own source.
        let headers = Headers::parse(sent.packet.headers())
            .filter(|_| sent.dropped != Some(Dropped::NoRoute))?;
        let (leg, bytes) =
            (Leg::of(self.host, sent.destination, &headers)?, sent.packet.payload_bytes());
        let Transport::Tcp(tcp) = headers.transport else {
            let datagrams =
                self.udp.entry(leg).or_insert(Datagrams { first: at, last: at, bytes: 0 });
            (datagrams.last, datagrams.bytes) = (at, datagrams.bytes + bytes as u64);
            return None;
        };
        let flows = self.tcp.entry((leg.source, leg.destination)).or_default();
        let is_new = flows.last().is_none_or(|flow| flow.is_replaced_by(&tcp));
        if is_new {
            flows.push(Flow::new(sent.destination, at, &tcp));
        }
        flows.last_mut()?.observe(at, &tcp, bytes as u32);
        is_new.then_some(leg)
    }

    /// Returns when the host first lost its power `since` then.
    pub(super) fn power_cut_since(&self, since: Instant) -> Option<Instant> {
        self.power_cuts.get(self.power_cuts.partition_point(|&cut| cut < since)).copied()
    }
}
