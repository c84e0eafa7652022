//! What failed address resolution tells a host: that nobody on its LAN answers for an address of its own /24.
//!
//! Only [claimed addresses](super::claims) are resolved by packets. A packet for such an address goes its way like any other, and a copy waits for as
//! long as Linux would ask. If the address is still vacant then, the host gives itself an ICMP error.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, VecDeque};
use core::net::{IpAddr, Ipv4Addr};

use tidelock_protocol::world::{ipv4_for, network};
use tidelock_protocol::{HostId, Instant, Span};

use super::Node;

/// Linux's `mcast_solicit` times its `retrans_time`.
const SOLICITING: Span = Span::from_secs(3);
/// As many short packets as Linux's `unres_qlen_bytes` holds.
pub(super) const MAX_WAITING_PACKETS: usize = 256;

#[derive(Default)]
pub(super) struct Neighbours {
    /// For the addresses of hosts that are down or have moved.
    vacant_from: BTreeMap<Ipv4Addr, Instant>,
    waiting: BTreeMap<IpAddr, VecDeque<Box<[u8]>>>,
    /// One for each of `waiting`, in order.
    deadlines: VecDeque<(Instant, IpAddr)>,
}

impl Neighbours {
    pub fn next_deadline(&self) -> Instant {
        self.deadlines.front().map_or(Instant::NEVER, |&(deadline, _)| deadline)
    }
}

impl Node<'_> {
    /// The other hosts that would ask for this one's address.
    pub fn subnet(&self) -> impl Iterator<Item = HostId> {
        let own = self.stack.addresses().0;
        let all = self.neighbours().into_iter();
        all.filter(move |&peer| network::share_subnet(own, self.address_of(peer)))
    }

    /// Nobody answers for a neighbour's `address` `from` that time on, which is never once it is back.
    pub fn follow_absence(&mut self, address: Ipv4Addr, from: Instant) {
        let vacant_from = &mut self.neighbours.get_or_insert_default().vacant_from;
        let earlier = vacant_from.remove(&address).unwrap_or(from);
        vacant_from.extend((from < Instant::NEVER).then_some((address, earlier.min(from))));
    }

    fn is_vacant(&self, now: Instant, address: IpAddr) -> bool {
        if self.is_claimed(address) || address == self.stack.routing().attachment().gateway {
            return false;
        }
        let is_on_link = |v4: &_| network::share_subnet(self.stack.addresses().0, *v4);
        let Some(v4) = ipv4_for(address).filter(is_on_link).filter(|_| self.has_lan) else {
            return false;
        };
        let from = self.neighbours.as_ref().and_then(|known| known.vacant_from.get(&v4));
        from.map_or_else(|| self.world.host_at(address).is_none(), |&from| from <= now)
    }

    /// The host is sending `packet` to `address`.
    #[inline(never)]
    pub(super) fn solicit(&mut self, now: Instant, address: IpAddr, packet: &[u8]) {
        if self.is_router || !self.is_vacant(now, address) {
            return;
        }
        let Neighbours { waiting, deadlines, .. } = &mut **self.neighbours.get_or_insert_default();
        let packets = waiting.entry(address).or_default();
        if packets.is_empty() {
            deadlines.push_back((now + SOLICITING, address));
        } else if packets.len() == MAX_WAITING_PACKETS {
            packets.pop_front();
        }
        packets.push_back(packet.into());
    }

    /// Ends the waits that are due.
    #[inline(never)]
    pub(super) fn give_up_soliciting(&mut self, now: Instant) {
        while let Some(known) = &mut self.neighbours
            && let Some((_, address)) = known.deadlines.pop_front_if(|(due, _)| *due <= now)
        {
            let packets = known.waiting.remove(&address).unwrap_or_default();
            if self.is_vacant(now, address) {
                packets.iter().for_each(|packet| self.stack.report_host_unreachable(now, packet));
            }
        }
    }

    /// The power has failed.
    pub(super) fn stop_soliciting(&mut self) {
        if let Some(known) = &mut self.neighbours {
            (known.waiting, known.deadlines) = Default::default();
        }
    }
}
