//! The faults that act on a host's packets inside the host, and the packets that they keep for a while.
//! Those packets are lost with the host's power. The faults are not.

mod backlog;
mod flow;
mod held;

use alloc::vec::Vec;
use core::net::SocketAddr;

use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Peers, Ports};
use tidelock_protocol::{HostId, Instant};

pub use self::backlog::Backlog;
pub use self::flow::{Flow, FlowReader};
pub use self::held::{Held, HeldPackets};
use crate::Outside;

#[derive(Default)]
pub struct Filter {
    /// Those in force, and some that have ended. A hold stays while its packets wait for the uplink.
    pub rules: Vec<Rule>,
    pub flows: FlowReader,
    /// Packets that have yet to reach the uplink.
    pub outgoing: Backlog,
    /// Packets that have crossed the downlink, each with the number that its source gave it. A copy has none.
    pub incoming: HeldPackets<Option<u64>>,
    /// Oldest first: the peers of each survey that is under way, and how many packets have gone to them.
    pub surveys: Vec<(Peers, u32)>,
}

/// A firewall, a hold, an impairment or a failure of DNS.
pub struct Rule {
    pub fault: HostFault,
    /// The local port and the remote end, if the fault is aimed at one TCP connection.
    pub connection: Option<(u16, SocketAddr)>,
    pub until: Instant,
    /// The trace is to be told when a packet first meets it.
    pub awaits_target: bool,
}

impl Rule {
    /// Whether it takes packets aside. [`HostFault::HoldIn`] leaves them behind the downlink instead.
    pub fn holds(&self) -> bool {
        matches!(self.fault, HostFault::Clog { .. } | HostFault::HoldOut { .. })
    }

    pub fn meet(&mut self, outside: &mut impl Outside) {
        if core::mem::take(&mut self.awaits_target) {
            outside.record(&Record::Event(Event::TargetFound { fault: self.fault }));
        }
    }
}

impl Filter {
    pub fn add_rule(&mut self, now: Instant, rule: Rule) {
        self.release_outgoing(now);
        let is_draining = self.outgoing.is_draining();
        self.rules.retain(|rule| rule.until > now || is_draining && rule.holds());
        self.flows.copies_early_fragments |=
            matches!(rule.fault, HostFault::Clog { flows, .. } if flows.ports != Ports::ALL);
        self.rules.push(rule);
    }

    pub fn in_force(&mut self, now: Instant, fault: HostFault) -> impl Iterator<Item = &mut Rule> {
        self.rules.iter_mut().filter(move |rule| rule.fault == fault && now < rule.until)
    }

    /// A packet has passed the filter on its way to `peer`.
    pub fn count_packet_to(&mut self, peer: HostId) {
        for (peers, packets) in &mut self.surveys {
            *packets = packets.saturating_add(peers.contains(peer).into());
        }
    }

    /// Has the outgoing packets whose holds have ended wait for the uplink.
    pub fn release_outgoing(&mut self, now: Instant) {
        let due = self.outgoing.next_release();
        if due <= now && !self.outgoing.is_draining() {
            self.rules.retain(|rule| rule.until >= due);
        }
        self.outgoing.release(now);
    }

    /// Ends every fault, and frees the packets that are held.
    pub fn heal(&mut self, now: Instant) {
        self.rules.iter_mut().for_each(|rule| rule.until = rule.until.min(now));
        self.outgoing.hasten(now);
        self.incoming.hasten(now);
    }

    /// The power has failed, which ends all connections. Returns how many packets were held.
    pub fn lose_held(&mut self) -> usize {
        self.rules.retain(|rule| rule.connection.is_none());
        core::mem::take(&mut self.outgoing).count() + core::mem::take(&mut self.incoming).count()
    }
}
