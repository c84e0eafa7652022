//! Prefetches the kernel's state that a turn is likely to touch. Pointers are followed breadth
//! first, in a few rounds, so that the cache misses of each round overlap.

use core::mem::offset_of;

use smallvec::SmallVec;
use tidelock_net::SocketId;
use tidelock_protocol::mailbox::packets;
use tidelock_protocol::prefetch::{self, PrefetchBudget};

use crate::filesystem::Filesystem;
use crate::memory::AddressSpace;
use crate::prelude::*;
use crate::socket;

/// What is fetched for later packets than these would be gone again before its time.
const MAX_PACKETS: usize = 64;
const MAX_AWAITED_FILES: usize = 4;
/// A packet that is as long as an IPv4 acknowledgment is taken for one.
const BARE_ACK_BYTES: usize = 52;

impl Kernel {
    /// Fetches those of the `kernel`'s own fields that most turns use. Any address will do.
    #[inline(always)]
    pub fn prefetch_fields(kernel: *const Self) {
        prefetch::lines(kernel, offset_of!(Self, world) / prefetch::LINE_BYTES + 2);
        for offset in [
            offset_of!(Self, plan.absent) + size_of::<[usize; 2]>(),
            offset_of!(Self, plan.has_history_check),
            offset_of!(Self, filesystem) + Filesystem::DISK_OFFSET,
        ] {
            prefetch::lines(kernel.wrapping_byte_add(offset), 1);
        }
    }

    /// What the turn that begins will be like, given the packets that the host is about to get.
    #[inline]
    pub fn prefetch_budget(&self, inbox: &[u8], horizon: Instant) -> PrefetchBudget {
        let has_calls = self.timers.next().min(self.scheduler.next_turn(self.now)) < horizon
            || self.network.delivery_at() < horizon;
        let budget = PrefetchBudget { events: 1, has_calls };
        packets(inbox).take(MAX_PACKETS).fold(budget, |so_far, (_, packet)| PrefetchBudget {
            events: so_far.events + 1,
            has_calls: so_far.has_calls || !is_bare_ack(packet),
        })
    }

    /// Call it when the host wakes.
    pub fn prefetch(&self, budget: PrefetchBudget, inbox: &[u8], horizon: Instant) {
        self.recorder.prefetch(budget);
        self.network.prefetch(budget, inbox.len());
        self.sockets.prefetch(budget);
        let process = self.tasks.process(self.pid()).filter(|_| budget.has_calls);
        if let Some(process) = process {
            prefetch::value(&process.descriptors);
            self.scheduler.prefetch();
            self.spaces.prefetch(AddressSpace::prefetch);
            self.files.prefetch(budget);
        }

        let stack = &self.network.stack;
        // Each with whether data has come for it.
        let mut busy = SmallVec::<[(SocketId, bool); MAX_PACKETS]>::new();
        for (envelope, packet) in packets(inbox).take(MAX_PACKETS) {
            let entry = stack.addressee(packet).map(|id| (id, !is_bare_ack(packet)));
            busy.extend(entry.filter(|entry| busy.last() != Some(entry)));
            self.network.prefetch_path(Some(envelope.source));
            self.recorder.prefetch_for(envelope.source, packet);
        }
        busy.extend(stack.due_before(horizon).take(MAX_PACKETS - busy.len()).map(|id| (id, false)));
        // A timer or a datagram names no socket.
        if budget.has_calls && !busy.iter().any(|&(_, has_data)| has_data) {
            busy.extend(socket::last_used(self).map(|id| (id, true)));
        }
        busy.iter().for_each(|&(id, _)| stack.prefetch_socket(id));

        if let Some(process) = process {
            self.timers.prefetch(horizon);
            process.descriptors.prefetch(budget);
            self.awaited_files().for_each(|file| self.files.prefetch_object(file));
            self.scheduler.prefetch_awaited(&self.waits);
        }
        let with_data = busy.iter().filter(|(_, has_data)| *has_data);
        let written = with_data.filter_map(|&(id, _)| socket::prefetch_readers(self, id));
        let written: SmallVec<[SocketId; MAX_PACKETS]> =
            written.inspect(|&id| stack.prefetch_socket(id)).collect();
        for id in busy.iter().map(|&(id, _)| id).chain(written) {
            self.network.prefetch_way_out(id);
        }
        if budget.has_calls {
            self.awaited_files().for_each(|file| self.files[file].object.prefetch(budget));
        }
    }

    fn awaited_files(&self) -> impl Iterator<Item = FileId> {
        self.scheduler.awaited_files().take(MAX_AWAITED_FILES)
    }
}

fn is_bare_ack(packet: &[u8]) -> bool {
    packet.len() == BARE_ACK_BYTES
}
