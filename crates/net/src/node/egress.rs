//! What a host's own faults do to the packets that it sends. Firewalls and holds act before the uplink, and
//! impairments on the path.

use tidelock_protocol::Instant;
use tidelock_protocol::record::Dropped;

use super::faults::Action;
use super::{Node, Outside};
use crate::filter::Flow;

impl Node<'_> {
    /// Whether a fault drops or keeps the packet that the stack has just sent.
    #[inline(never)]
    pub(super) fn stops(
        &mut self,
        now: Instant,
        flow: Flow,
        packet: &[u8],
        outside: &mut impl Outside,
    ) -> bool {
        let is_behind = self.filter().outgoing.goes_before(&flow) && self.was_held(&flow);
        match self.meet(now, &flow, outside) {
            Action::Drop => self.discard(flow.peer, packet, Dropped::Partition, outside),
            Action::HoldUntil(release) => self.hold_back(now, release, flow, packet, outside),
            Action::Pass if is_behind => self.hold_back(now, now, flow, packet, outside),
            Action::Pass => {
                self.filter().count_packet_to(flow.peer);
                return false;
            }
        }
        true
    }

    fn hold_back(
        &mut self,
        now: Instant,
        release: Instant,
        flow: Flow,
        packet: &[u8],
        outside: &mut impl Outside,
    ) {
        let rate = self.world.link(self.host, now).up_bits_per_second;
        let has_room = self.filter().outgoing.has_room(now, rate);
        let mut sender = if flow.is_tcp && has_room { None } else { self.stack.detain_sender() };
        if !flow.is_tcp {
            self.filter().outgoing.pace(now, sender.take(), packet.len(), release <= now, rate);
        }
        if sender.is_none() && self.filter().outgoing.is_full() {
            return self.discard(flow.peer, packet, Dropped::QueueFull, outside);
        }
        self.filter().outgoing.hold(now, release, flow, packet, sender, has_room);
    }

    /// Lets one packet go on whose hold has ended. Returns false if there is none, or no room on the uplink.
    #[inline(never)]
    pub(super) fn send_released(&mut self, now: Instant, outside: &mut impl Outside) -> bool {
        let next = self.uplink.has_room(now).then(|| self.filter().outgoing.take_released());
        let Some((ticket, held)) = next.flatten() else { return false };
        let (flow, packet) = (held.flow, &held.packet);
        match self.meet(now, &flow, outside) {
            Action::Drop => self.discard(flow.peer, packet, Dropped::Partition, outside),
            Action::Pass => self.send(now, (flow.peer, Some(&flow)), packet, outside),
            Action::HoldUntil(release) => {
                self.filter().outgoing.hold_again(release, ticket, held);
                return true;
            }
        }
        held.label.sender.into_iter().for_each(|sender| self.stack.let_go(sender));
        true
    }
}
