//! What encoder and decoder both remember, so that a record need only say how it differs from
//! what was to be expected. A wrong guess costs bytes, never information.
//!
//! In each row the fields that change most come first, where the mask takes one byte.

use alloc::boxed::Box;
use alloc::vec::Vec;

use super::flow::{Flow, Templates};
use super::wire::{unzigzag, zigzag};
use super::{Crossing, DataHash, Dropped};
use crate::Instant;

pub(super) const MAX_CALLS: usize = 248;
pub(super) const MAX_FLOWS: usize = 4096;
/// The size of the table of threads. Threads whose ids collide share an entry.
pub(super) const THREADS: usize = 32;
pub(super) const MILLISECOND_NS: u64 = 1_000_000;
/// What a read of the clock usually takes.
pub(super) const CLOCK_READ_NS: u64 = 50;
/// For an arrival, this many low bytes of the time since the last record are treated as
/// incompressible.
pub(super) const NOISY_TIME_BYTES: usize = 2;

/// What most records touch comes first, so that it shares few cache lines.
#[derive(Default)]
#[repr(C)]
pub(super) struct Model {
    /// The time of the last record.
    pub now: Instant,
    pub next_sequence: u64,
    pub uplink: Link,
    pub downlink: Link,
    pub last_arrival: Instant,
    /// Between the last two arrivals.
    pub arrival_gap_ns: u64,
    pub last_moved: Moved,
    /// The slot of the last packet's flow.
    pub last_flow: usize,
    /// The descriptor of the flow on which a packet last arrived.
    pub readable: u64,
    pub last_payload: DataHash,
    /// How long after an arrival the last packet that a timer sent was sent.
    pub ack_delay_ms: u64,
    /// The row: count, time since the last record less what so many reads usually take, thread.
    /// The thread is expected to be that of the last call.
    pub clock_reads: [u64; 3],
    pub calls: Vec<LastCall>,
    pub flows: Vec<Flow>,
    /// The time of each thread's last record. A call that blocks began soon after that.
    pub threads: Box<[Instant; THREADS]>,
    pub templates: Box<Templates>,
    /// By descriptor, the slot of the flow on which writing to it last sent a packet.
    pub written_flows: Vec<u16>,
}

/// The last call that moved data.
#[derive(Clone, Copy, Default)]
pub(super) struct Moved {
    pub hash: DataHash,
    pub bytes: u64,
    pub descriptor: u16,
}

/// The last call of one kind.
#[derive(Default)]
#[repr(C, align(64))]
pub(super) struct LastCall {
    /// Time, result, three arguments; start, three more arguments, shape, thread, process.
    pub row: [u64; 12],
    pub data: DataHash,
    /// Whether its first argument was [`Model::readable`], as it is when a server reads a request.
    was_on_readable: bool,
}

impl LastCall {
    const FIRST_ARGUMENT: usize = 2;

    /// Turns the row into the one that is expected next.
    #[inline]
    pub fn predict(&mut self, readable: u64) {
        let argument = &mut self.row[Self::FIRST_ARGUMENT];
        *argument = if self.was_on_readable { readable } else { *argument };
    }

    /// The row holds the new call.
    #[inline]
    pub fn learn(&mut self, readable: u64) {
        self.was_on_readable = readable != 0 && self.row[Self::FIRST_ARGUMENT] == readable;
    }
}

/// The bits of a call's shape, above its number.
pub(super) mod shape {
    pub const COUNT_SHIFT: u32 = 16;
    pub const BLOCKED: u64 = 1 << 19;
    pub const ERRNO: u64 = 1 << 20;
    pub const NEVER: u64 = 1 << 21;
    pub const TEXT: u64 = 1 << 22;
    /// The result is the third argument, as when all of a buffer is written. The row has 0 for it.
    pub const WHOLE: u64 = 1 << 23;
    pub const ANCHOR_SHIFT: u32 = 24;
    /// Beyond the bits that tell the kinds of call apart.
    pub const OTHER_HASH_SHIFT: u32 = 32;
}

/// What a record's time is counted from, in two bits.
pub(super) mod anchor {
    /// Nanoseconds after the last record.
    pub const LAST_RECORD: u64 = 0;
    /// The very moment at which the last packet to arrive has crossed the downlink.
    pub const DELIVERY: u64 = 1;
    /// Whole milliseconds after the start of a wait, as when a timeout ends it.
    pub const TIMER: u64 = 2;
}

/// Where a record's [`DataHash`] comes from, in two bits. Data that is written, sent, and passed on
/// unchanged thus has its hash stored once on each host.
pub(super) mod data {
    pub const NONE: u64 = 0;
    /// It is in the column of noise.
    pub const NEW: u64 = 1;
    /// It is that of the last call of the same kind, or of the last payload.
    pub const REPEATED: u64 = 2;
    /// It is that of the last call that moved data.
    pub const LAST_MOVED: u64 = 3;
    pub const BITS: u32 = 2;
}

/// Where the slot of a packet's flow comes from.
pub(super) mod slot {
    /// It is in the column of values.
    pub const STORED: u8 = 0;
    pub const LAST_FLOW: u8 = 1;
    /// See [`super::Model::written_flow`].
    pub const WRITTEN: u8 = 2;
}

/// The flags of an arrival.
pub(super) mod arrival {
    /// Its length is the flow's last but one.
    pub const OTHER_LENGTH: u64 = 1;
    /// It follows the last arrival as closely as that followed the one before.
    pub const SAME_GAP: u64 = 2;
    pub const BITS: u32 = 2;
}

impl Model {
    /// The [`anchor`] of `at` and the offset from it, for a wait that began at `since`.
    #[inline]
    pub fn pack_time(&self, at: Instant, since: Instant) -> (u64, u64) {
        let waited_ns = between(since, at);
        match between(self.now, at) {
            0 => (anchor::LAST_RECORD, 0),
            _ if at == self.downlink.free => (anchor::DELIVERY, 0),
            _ if waited_ns.is_multiple_of(MILLISECOND_NS) => {
                (anchor::TIMER, waited_ns / MILLISECOND_NS)
            }
            elapsed_ns => (anchor::LAST_RECORD, elapsed_ns),
        }
    }

    #[inline]
    pub fn unpack_time(&self, anchor: u64, offset: u64, since: Instant) -> Instant {
        match anchor {
            anchor::DELIVERY => self.downlink.free,
            anchor::TIMER => after(since, offset.wrapping_mul(MILLISECOND_NS)),
            _ => after(self.now, offset),
        }
    }

    #[inline]
    pub fn thread_time(&self, thread: u32) -> Instant {
        self.threads[thread as usize % THREADS]
    }

    /// A call has returned, or a series of clock reads has ended.
    #[inline]
    pub fn note_thread(&mut self, at: Instant, thread: u32) {
        (self.now, self.clock_reads[2]) = (at, thread.into());
        self.threads[thread as usize % THREADS] = at;
    }

    /// The row: time, payload length, layout; wait, error of the duration, skipped numbers,
    /// destination, ports.
    #[inline]
    pub fn expected_departure(&self, flow: &Flow, anchor: u64, source: u64) -> [u64; 8] {
        let time = if anchor == anchor::TIMER { self.ack_delay_ms } else { 0 };
        let payload_bytes = match source {
            data::NONE => 0,
            data::LAST_MOVED => self.last_moved.bytes,
            _ => flow.payload_bytes.into(),
        };
        [time, payload_bytes, flow.layout.0.into(), 0, 0, 0, flow.peer.into(), flow.ports.into()]
    }

    /// The slot of the flow behind the descriptor of the last call that moved data, if it is known.
    #[inline]
    pub fn written_flow(&self) -> Option<usize> {
        self.written_flows.get(usize::from(self.last_moved.descriptor)).map(|&slot| slot.into())
    }

    /// Data that leaves at the moment of the last record is taken to be what the last call wrote.
    #[inline]
    pub fn note_departure(&mut self, at: Instant, slot: usize, sequence: u64, has_payload: bool) {
        let descriptor = self.last_moved.descriptor;
        if has_payload && at == self.now && usize::from(descriptor) < MAX_FLOWS {
            if self.written_flows.len() <= descriptor.into() {
                self.written_flows.resize(usize::from(descriptor) + 1, 0);
            }
            self.written_flows[usize::from(descriptor)] = slot as u16;
            self.flows[slot].descriptor = descriptor;
        }
        (self.now, self.last_flow, self.next_sequence) = (at, slot, sequence.wrapping_add(1));
    }

    #[inline]
    pub fn note_arrival(&mut self, at: Instant, slot: usize) {
        let flow = &self.flows[slot];
        if flow.owes_acknowledgment {
            self.readable = flow.descriptor.into();
        }
        self.last_flow = slot;
        (self.now, self.arrival_gap_ns) = (at, between(self.last_arrival, at));
        self.last_arrival = at;
    }
}

/// Makes sure that `table` has `slot`, which may be one past its end: a table grows as it is used.
#[inline]
pub(super) fn extend_to<T: Default>(table: &mut Vec<T>, slot: usize) -> bool {
    #[cold]
    #[inline(never)]
    fn extend<T: Default>(table: &mut Vec<T>) {
        if table.len() == table.capacity() {
            table.reserve_exact(1 + table.len() / 2);
        }
        table.push(T::default());
    }
    if slot == table.len() && slot < MAX_FLOWS {
        extend(table);
    }
    slot < table.len()
}

#[inline]
pub(super) fn between(earlier: Instant, later: Instant) -> u64 {
    later.as_nanos().wrapping_sub(earlier.as_nanos())
}

#[inline]
pub(super) fn after(earlier: Instant, nanos: u64) -> Instant {
    Instant::from_nanos(earlier.as_nanos().wrapping_add(nanos))
}

/// Whether a packet crossed its link, and why it was dropped, in four bits.
#[inline]
pub(super) fn pack_fate(crossing: Option<Crossing>, dropped: Option<Dropped>) -> u32 {
    u32::from(crossing.is_none()) | dropped.map_or(0, |reason| reason as u32 + 1) << 1
}

pub(super) fn unpack_fate(bits: u32) -> (bool, Option<Dropped>) {
    let reason = (bits as usize >> 1 & 7).checked_sub(1);
    (bits & 1 == 0, reason.and_then(|index| Dropped::ALL.get(index).copied()))
}

/// Expects a packet to start as soon as it can, and to go as fast as the ones before it. The rate
/// is learned from the recorded crossings and not from the scenario, so they remain evidence.
#[derive(Default)]
pub(super) struct Link {
    pub free: Instant,
    /// A byte's time, in fixed point. Durations are rounded up, so each wrong guess brings it nearer.
    byte_time: u64,
}

impl Link {
    const FRACTION_BITS: u32 = 20;

    #[inline]
    fn expected_ns(&self, bytes: u64) -> u64 {
        bytes.wrapping_mul(self.byte_time).div_ceil(1 << Self::FRACTION_BITS)
    }

    #[inline]
    fn learn(&mut self, bytes: u64, crossing: Crossing, error: u64) {
        self.free = crossing.end;
        if error != 0 {
            let duration_ns = between(crossing.start, crossing.end);
            self.byte_time = (duration_ns << Self::FRACTION_BITS) / bytes.max(1);
        }
    }

    /// How far the start and the duration are from what was expected.
    #[inline]
    pub fn pack(&mut self, ready: Instant, bytes: u64, crossing: Option<Crossing>) -> [u64; 2] {
        let Some(crossing) = crossing else { return [0; 2] };
        let wait = zigzag(between(ready.max(self.free), crossing.start));
        let duration_ns = between(crossing.start, crossing.end);
        let error = zigzag(duration_ns.wrapping_sub(self.expected_ns(bytes)));
        self.learn(bytes, crossing, error);
        [wait, error]
    }

    pub fn unpack(&mut self, ready: Instant, bytes: u64, [wait, error]: [u64; 2]) -> Crossing {
        let start = after(ready.max(self.free), unzigzag(wait));
        let end = after(start, self.expected_ns(bytes).wrapping_add(unzigzag(error)));
        self.learn(bytes, Crossing { start, end }, error);
        Crossing { start, end }
    }
}
