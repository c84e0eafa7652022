//! What a host's own faults do to the packets that it receives. Such a packet has its time of arrival already,
//! so it is delayed, held and duplicated after the downlink. None ever comes sooner than its links allow.

use alloc::vec::Vec;

use tidelock_protocol::record::{Dropped, Event, Record};
use tidelock_protocol::world::strike::Direction;
use tidelock_protocol::world::{Chance, Path};
use tidelock_protocol::{HostId, Instant, Span};

use super::faults::Action;
use super::{Inbound, Node, Outside, hand_up};
use crate::filter::{Filter, Flow, Held};

impl Node<'_> {
    /// Fails if a fault drops a packet that has reached the downlink's queue.
    #[inline]
    pub(super) fn admit(
        &mut self,
        now: Instant,
        peer: HostId,
        packet: &[u8],
        outside: &mut impl Outside,
    ) -> Result<(), Dropped> {
        match self.flow_of(Direction::In, peer, packet) {
            None => Ok(()),
            Some(_) if self.is_misaddressed(packet) => Err(Dropped::HostDown),
            Some(flow) => self.screen(now, &flow, outside),
        }
    }

    #[inline(never)]
    fn screen(
        &mut self,
        now: Instant,
        flow: &Flow,
        outside: &mut impl Outside,
    ) -> Result<(), Dropped> {
        match self.meet(now, flow, outside) {
            Action::Drop => Err(Dropped::Partition),
            Action::HoldUntil(_) if self.filter().incoming.is_full() => Err(Dropped::QueueFull),
            Action::HoldUntil(_) | Action::Pass => {
                let Path { loss, .. } = self.impaired(Path::default(), now, flow);
                self.draw_delay(&Path { loss, ..Path::default() }).map(drop)
            }
        }
    }

    /// Whether a fault keeps the first packet on the downlink, which has crossed it, from the stack for now.
    #[inline(never)]
    pub(super) fn intercepts(
        &mut self,
        now: Instant,
        Inbound { source, sequence, origin, .. }: Inbound,
        outside: &mut impl Outside,
    ) -> bool {
        let packet = self.inbound.front(&mut self.packet);
        let flow = self.filter.get_or_insert_default().flows.read(Direction::In, source, packet);
        let Some(flow) = flow.map(|flow| Flow { neighbour: origin, ..flow }) else { return false };
        let unheld = match self.meet(now, &flow, outside) {
            Action::Pass => now,
            Action::HoldUntil(end) => end,
            Action::Drop => {
                outside.record(&Record::Event(Event::Firewalled { source, sequence }));
                return true;
            }
        };
        let (delay, is_duplicated) = self.draw_impairment(now, &flow);
        let release = unheld + delay;
        // A packet that is due now goes on by itself, and only its duplicate is held.
        let is_kept = release > now;
        if is_kept {
            outside.record(&Record::Event(Event::PacketKept { source, sequence }));
        }
        let labels =
            is_kept.then_some(Some(sequence)).into_iter().chain(is_duplicated.then_some(None));
        for label in labels {
            let packet = self.inbound.front(&mut Vec::new()).into();
            self.keep(release, Held { flow, packet, takes_room: unheld > now, label });
        }
        is_kept
    }

    fn keep(&mut self, release: Instant, held: Held<Option<u64>>) {
        let Filter { flows, incoming, .. } = self.filter();
        for packet in flows.take_early_fragments(&held.packet) {
            incoming.hold(release, Held { packet, label: None, ..held });
        }
        incoming.hold(release, held);
    }

    /// Returns how much longer a packet takes, and whether it is duplicated.
    fn draw_impairment(&mut self, now: Instant, flow: &Flow) -> (Span, bool) {
        let added = Path { loss: Chance::NEVER, ..self.impaired(Path::default(), now, flow) };
        if added == Path::default() {
            return (Span::ZERO, false);
        }
        // How far a packet is held back for others to pass depends on the whole latency.
        let served = self.world.path(flow.peer, self.host, now).latency;
        let whole = self.draw_delay(&Path { latency: served + added.latency, ..added });
        (whole.expect("the path loses nothing") - served, added.duplication.happens(&mut self.fate))
    }

    /// Lets the incoming packets go on that faults have kept until now.
    #[inline(never)]
    pub(super) fn deliver_released(&mut self, now: Instant, outside: &mut impl Outside) {
        while let Some((ticket, held)) = self.filter().incoming.take_released(now) {
            let is_dropped = match self.meet(now, &held.flow, outside) {
                Action::HoldUntil(end) => {
                    self.filter().incoming.hold_again(end, ticket, held);
                    continue;
                }
                action => action == Action::Drop || !self.stack.routing().has_link(),
            };
            if let (source, Some(sequence)) = (held.flow.peer, held.label) {
                outside.record(&Record::Event(match is_dropped {
                    true => Event::Firewalled { source, sequence },
                    false => Event::PacketReleased { source, sequence },
                }));
            }
            if !is_dropped
                && let Some(message) = hand_up(now, &held.packet, &mut self.nat, &mut self.stack)
            {
                self.hear(now, message);
            }
        }
    }
}
