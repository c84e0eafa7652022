//! A worker's part in carrying packets: from outboxes into its log, and into their destinations' queues.

#![allow(unsafe_code)]

use parking_lot::MutexGuard;
use tidelock_protocol::mailbox::split_packet;
use tidelock_protocol::{HostId, Instant, prefetch};

use crate::Error;
use crate::attempted::Abort;
use crate::packet_log::{LoggedPacket, PacketLog};
use crate::run_state::RunState;

/// The ends of so many queues are prefetched together.
const GROUP: usize = 64;

pub struct Router<'a> {
    state: &'a RunState<'a>,
    log: MutexGuard<'a, PacketLog>,
    /// Packets that are in the log, and not yet in their destinations' queues.
    posted: Vec<(HostId, LoggedPacket)>,
}

impl<'a> Router<'a> {
    pub fn new(state: &'a RunState<'a>, worker: usize) -> Self {
        Self { state, log: state.logs[worker].lock(), posted: Vec::new() }
    }

    /// Queues an excerpt's packets. No host has had a turn, so the scheduler need not be told of them.
    pub fn preload(state: &'a RunState<'a>) -> Result<(), Abort> {
        let Some(excerpt) = state.observers.excerpt else { return Ok(()) };
        let mut router = Self::new(state, 0);
        router
            .post(excerpt.packets)
            .ok_or(Error::Machine("an excerpt's packets are damaged".into()))?;
        router.route(&mut Vec::new())
    }

    /// Copies the packets of an outbox into the log. Returns `None` if one is damaged.
    pub fn post(&mut self, mut outbox: &[u8]) -> Option<()> {
        let (scheduler, excerpt) = (&self.state.scheduler, self.state.observers.excerpt);
        while let Some((envelope, _, rest)) = split_packet(outbox) {
            let (destination, arrival) = (envelope.destination, envelope.arrival);
            prefetch::value(&self.state.hosts.get(destination.index())?.inbound);
            let frame = outbox.split_off(..outbox.len() - rest.len())?;
            if excerpt.is_some_and(|excerpt| excerpt.cast.binary_search(&destination).is_err()) {
                continue;
            }
            let expiry = scheduler.delivered_by(destination, arrival);
            let packet = self.log.append(frame, arrival, expiry, || self.state.time())?;
            self.posted.push((destination, packet));
        }
        Some(())
    }

    /// Queues what has been posted, and adds to `news` the arrivals of which the scheduler must be told.
    pub fn route(&mut self, news: &mut Vec<(HostId, Instant)>) -> Result<(), Abort> {
        let inbound = |host: HostId| self.state.hosts[host.index()].inbound.lock();
        for group in self.posted.chunks(GROUP) {
            let trains = || group.chunk_by(|a, b| a.0 == b.0);
            trains().for_each(|train| inbound(train[0].0).prefetch_end());
            for train in trains() {
                let slot = &self.state.hosts[train[0].0.index()];
                let mut inbound = slot.inbound.lock();
                for &(destination, packet) in train {
                    if packet.arrival < self.state.early_starts.last_window_end
                        && packet.arrival < slot.start_window_end
                    {
                        self.state.early_starts.note_arrival(destination, packet.arrival)?;
                    }
                    if packet.arrival < inbound.reached {
                        return Err(self.state.bets.lose());
                    }
                    // SAFETY: the logs live as long as the queues, and the scheduler hears of the
                    // arrival before the sender is released, so `delivered_by` holds.
                    if unsafe { inbound.add(packet) } {
                        news.push((destination, packet.arrival));
                    }
                }
            }
        }
        self.posted.clear();
        Ok(())
    }
}
