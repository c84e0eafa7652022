//! Records to chunks. This runs inside every guest, for every call and packet.

use alloc::vec::Vec;

use zerocopy::IntoBytes;

use super::chunk::Column::{self, Destinations, EventTimes, Events, Noise, Payloads};
use super::chunk::Column::{Tags, Text, Values};
use super::chunk::{Header, Label, Preamble};
use super::flow::{Flow, Layout, Words};
use super::model::{
    self, Model, Moved, anchor, arrival, between, data, extend_to, pack_fate, shape, slot,
};
use super::slots::Slots;
use super::wire::{Output, tag, zigzag};
use super::{Call, Counts, DataHash, Dropped, Event, FileKind, Received, Record, Returned, Sent};
use crate::{HostId, Instant, Span};

/// A chunk ends with the record that takes it to this size, so that its frame mostly fits a page.
const CHUNK_BYTES: usize = 3840;
/// It also ends when its packets have carried this much, whether or not their payloads are kept.
const CHUNK_PAYLOAD_BYTES: usize = 96 << 10;
/// How often the model is forgotten. A reader decodes at most this much to reach a given time.
const RESTART_BYTES: usize = 256 << 10;

/// One host's encoder.
#[repr(C)]
pub struct Encoder {
    /// The next four fields are about the chunk that is being written.
    label: Label,
    data_hash: DataHash,
    payload_bytes: usize,
    pub(super) out: Output,
    pub(super) calls: Slots,
    pub(super) flows: Slots,
    /// The slots of the kinds of call that are likely to come next.
    pub(super) latest_calls: [u8; 8],
    /// In finished chunks. Payloads are not counted, so that keeping them changes no other byte.
    bytes_since_restart: usize,
    keeps_payloads: bool,
    pub(super) model: Model,
}

impl Encoder {
    pub fn new(keeps_payloads: bool) -> Self {
        Self {
            label: label_from(0),
            data_hash: DataHash::default(),
            payload_bytes: 0,
            out: Output::default(),
            calls: Slots::default(),
            flows: Slots::default(),
            latest_calls: [0; 8],
            bytes_since_restart: 0,
            keeps_payloads,
            model: Model::default(),
        }
    }

    /// How many records it has taken.
    pub fn records(&self) -> u64 {
        self.label.first_record + self.label.records
    }

    /// Takes a record. If that fills a chunk, the chunk's frame is appended to `frames`.
    #[inline(always)]
    pub fn encode(&mut self, at: Instant, record: &Record<'_>, frames: &mut Vec<u8>) {
        let label = &mut self.label;
        (label.earliest, label.latest) = (label.earliest.min(at), label.latest.max(at));
        label.records += 1;
        label.counts.count(record);
        match record {
            Record::Call(call) => self.call(at, call),
            &Record::ClockReads { thread, count } => self.clock_reads(at, thread, count),
            Record::Sent(sent) => self.sent(at, sent),
            Record::Received(received) => self.received(at, received),
            Record::Event(event) => self.event(at, event),
        }
        if self.out.bytes_through(Events) >= CHUNK_BYTES
            || self.payload_bytes >= CHUNK_PAYLOAD_BYTES
        {
            self.end_chunk(frames);
        }
    }

    /// Takes `count` calls that are like the `first`, follow each other by `step`, and end when they start. The
    /// frames are those that [`Self::encode`] would make of them, and go to `take` one by one.
    pub fn encode_repeats(
        &mut self,
        first: Call<'_>,
        step: Span,
        count: u64,
        mut take: impl FnMut(&[u8]),
    ) {
        /// The model has learnt all of a series from so many of its calls, unless it is forgotten meanwhile.
        const LEARNT_AFTER: u64 = 3;
        let (mut done, mut in_this_chunk) = (0, 0);
        while done < count {
            let call = Call { started: first.started + step * done, ..first };
            let (mut frames, tags_before) = (Vec::new(), self.out.column(Tags as usize).len());
            let bytes_before = self.out.bytes_through(Events);
            self.encode(call.started, &Record::Call(call), &mut frames);
            (done, in_this_chunk) = (done + 1, in_this_chunk + 1);
            if !frames.is_empty() {
                take(&frames);
                in_this_chunk = 0;
            } else if in_this_chunk >= LEARNT_AFTER
                && let &[tag, mask] = &self.out.column(Tags as usize)[tags_before..]
                && self.out.bytes_through(Events) == bytes_before + 2
            {
                // The call that ends the chunk takes the usual way.
                let room = (CHUNK_BYTES - 1 - self.out.bytes_through(Events)) / 2;
                let more = (room as u64).min(count - done);
                self.repeat_call(&call, [tag, mask], more, call.started + step * more);
                done += more;
            }
        }
    }

    /// Adds `count` calls that are just as predicted, and so have only these `tags`. The last is at `end`.
    fn repeat_call(&mut self, call: &Call<'_>, tags: [u8; 2], count: u64, end: Instant) {
        let mut one = Counts::default();
        one.count(&Record::Call(*call));
        self.label.counts.syscalls += count;
        self.label.counts.eagains += count * one.eagains;
        self.label.records += count;
        self.label.latest = self.label.latest.max(end);
        self.model.note_thread(end, call.thread);
        self.out.bytes(Tags, &tags.repeat(count as usize));
        if let Some(hash) = call.data_hash {
            self.data_hash = (0..count).fold(self.data_hash, |so_far, _| so_far.then(hash));
        }
    }

    /// Takes an [`Event::File`]. One with the bytes of a regular file becomes an [`Event::FileData`].
    pub fn encode_file(&mut self, at: Instant, event: Event<'_>, frames: &mut Vec<u8>) {
        let Event::File { path, kind: FileKind::Regular, mode, offset, bytes: bytes @ [_, ..] } =
            event
        else {
            return self.encode(at, &Record::Event(event), frames);
        };
        let (length, DataHash(hash)) = (bytes.len() as u64, DataHash::of(bytes));
        self.finish(frames);
        self.out.bytes(Payloads, bytes);
        self.encode(
            at,
            &Record::Event(Event::FileData { path, mode, offset, length, hash }),
            frames,
        );
        self.finish(frames);
    }

    /// Appends the frame of the records that are still held. The digest shows where chunks end, so
    /// no horizon may cause this.
    pub fn finish(&mut self, frames: &mut Vec<u8>) {
        if self.label.records > 0 {
            self.end_chunk(frames);
        }
    }

    #[cold]
    #[inline(never)]
    fn end_chunk(&mut self, frames: &mut Vec<u8>) {
        let out = &mut self.out;
        let length = |index| out.column(index).len() as u32;
        let header = Header {
            data_hash: core::mem::take(&mut self.data_hash).0,
            restarts: (self.bytes_since_restart == 0).into(),
            column_bytes: core::array::from_fn(length),
        };
        let column_bytes = core::array::from_fn(|index| length(Column::STORED + index));
        let preamble = Preamble { label: self.label, header, column_bytes, column_sum: out.sum };
        frames.reserve(size_of::<(u64, Preamble)>() + out.bytes_through(Destinations));
        frames.extend_from_slice(preamble.checksum().as_bytes());
        frames.extend_from_slice(preamble.as_bytes());
        (0..Column::FRAMED).for_each(|index| frames.extend_from_slice(out.column(index)));

        self.label = label_from(self.label.first_record + self.label.records);
        self.bytes_since_restart += out.bytes_through(Events);
        self.payload_bytes = 0;
        out.clear();
        if self.bytes_since_restart >= RESTART_BYTES {
            (self.model, self.calls, self.flows, self.bytes_since_restart) = Default::default();
        }
    }

    #[inline(never)]
    fn call(&mut self, at: Instant, call: &Call<'_>) {
        let model = &mut self.model;
        let thread_time = model.thread_time(call.thread);
        let ((anchor, time), start) = match call.blocked {
            true => (model.pack_time(at, call.started), between(thread_time, call.started)),
            false => ((anchor::LAST_RECORD, between(model.now, at)), between(call.started, at)),
        };
        model.note_thread(at, call.thread);
        let [a, b, c, d, e, f] = call.arguments.values;
        let (result, kind) = match call.result {
            Returned::Value(value) if value == c && c != 0 => (value, shape::WHOLE),
            Returned::Value(value) => (value, 0),
            Returned::Errno(errno) => (errno.into(), shape::ERRNO),
            Returned::Never => (0, shape::NEVER),
        };
        let shape = u64::from(call.number)
            | u64::from(call.arguments.count) << shape::COUNT_SHIFT
            | kind
            | if call.blocked { shape::BLOCKED } else { 0 }
            | if call.text.is_empty() { 0 } else { shape::TEXT }
            | anchor << shape::ANCHOR_SHIFT
            | u64::from(call.other_hash) << shape::OTHER_HASH_SHIFT;
        let stored_result = if kind == shape::WHOLE { 0 } else { result };
        let (thread, process) = (call.thread.into(), call.process.into());
        let row = [time, stored_result, a, b, c, start, d, e, f, shape, thread, process];

        let slot =
            self.calls.find(shape as u32 ^ call.thread.wrapping_mul(0x9e37_79b1), model::MAX_CALLS);
        extend_to(&mut model.calls, slot);
        self.latest_calls[slot % 8] = slot as u8;
        let last = &mut model.calls[slot];
        self.data_hash = call.data_hash.map_or(self.data_hash, |hash| self.data_hash.then(hash));
        let source = call.shown_hash().map_or(data::NONE, |hash| {
            let moved = Moved { hash, bytes: result, descriptor: a as u16 };
            let moved = core::mem::replace(&mut model.last_moved, moved).hash;
            put_hash(&mut self.out, hash, core::mem::replace(&mut last.data, hash), moved)
        });
        self.out.fixed(Tags, u64::from(tag::CALL) + slot as u64, 1);
        last.predict(model.readable);
        self.out.row::<{ data::BITS }, _>(source, &last.row, &row);
        last.row = row;
        last.learn(model.readable);
        if !call.text.is_empty() {
            self.out.number(Values, call.text.len() as u64);
            self.out.bytes(Text, call.text);
        }
    }

    #[inline(never)]
    fn clock_reads(&mut self, at: Instant, thread: u32, count: u64) {
        let model = &mut self.model;
        let usual_ns = count.wrapping_mul(model::CLOCK_READ_NS);
        let row = [count, zigzag(between(model.now, at).wrapping_sub(usual_ns)), thread.into()];
        self.out.fixed(Tags, tag::CLOCK_READS.into(), 1);
        self.out.row::<0, _>(0, &model.clock_reads, &row);
        model.clock_reads = row;
        model.note_thread(at, thread);
    }

    /// Starts a packet's record, and returns the slot of its flow.
    #[inline(always)]
    fn begin_packet(&mut self, tag: u8, peer: HostId, ports: u32) -> usize {
        let slot = self.flows.find(Flow::key(peer.0, ports), model::MAX_FLOWS);
        extend_to(&mut self.model.flows, slot);
        let source = if tag == tag::SENT && self.model.written_flow() == Some(slot) {
            slot::WRITTEN
        } else if self.model.last_flow == slot {
            slot::LAST_FLOW
        } else {
            self.out.number(Values, slot as u64);
            slot::STORED
        };
        self.out.fixed(Tags, (tag + source).into(), 1);
        slot
    }

    #[inline(never)]
    fn sent(&mut self, at: Instant, sent: &Sent<'_>) {
        let Sent { destination, sequence, ref packet, up, dropped } = *sent;
        let (layout, ports) = Layout::of(packet, pack_fate(up, dropped));
        let slot = self.begin_packet(tag::SENT, destination, ports);
        let (model, out) = (&mut self.model, &mut self.out);
        let mut source = data::NONE;
        if packet.payload_bytes != 0 {
            self.data_hash = self.data_hash.then(packet.payload_hash);
            let hash = packet.shown_hash();
            self.payload_bytes += packet.payload_bytes();
            let last = core::mem::replace(&mut model.last_payload, hash);
            source = put_hash(out, hash, last, model.last_moved.hash);
            if self.keeps_payloads {
                out.bytes(Payloads, packet.payload.unwrap_or_default());
            }
        }

        let (anchor, time) = model.pack_time(at, model.flows[slot].delivered);
        let expected = model.expected_departure(&model.flows[slot], anchor, source);
        let [wait, error] = model.uplink.pack(at, packet.length() as u64, up);
        let skipped = sequence.wrapping_sub(model.next_sequence);
        let [length, shape, peer, ports_field] =
            [packet.payload_bytes.into(), layout.0, destination.0, ports].map(u64::from);
        let row = [time, length, shape, wait, error, skipped, peer, ports_field];
        out.row::<{ 2 + data::BITS }, _>(anchor << data::BITS | source, &expected, &row);
        if anchor == anchor::TIMER {
            model.ack_delay_ms = time;
        }

        let flow = &mut model.flows[slot];
        flow.claim(destination.0, ports);
        if flow.layout != layout && dropped != Some(Dropped::NoRoute) {
            out.bytes(Destinations, destination.as_bytes());
        }
        let words = model.templates.of(layout);
        flow.predict(words, layout, packet.payload_bytes, at);
        put_headers(out, words, packet.headers.as_chunks().0);
        flow.note_departure(words, layout, packet.payload_bytes);
        model.note_departure(at, slot, sequence, packet.payload_bytes != 0);
    }

    #[inline(never)]
    fn received(&mut self, at: Instant, received: &Received) {
        let Received { source, sequence, length, arrival, down, dropped, .. } = *received;
        let ports = own_port_first(received.ports);
        let slot = self.begin_packet(tag::RECEIVED, source, ports);
        let (model, out) = (&mut self.model, &mut self.out);
        let [wait, error] = model.downlink.pack(arrival, length.into(), down);
        let [length_field, fate, peer, ports_field] =
            [length.into(), pack_fate(down, dropped), source.0, ports].map(u64::from);
        let row = [length_field, wait, error, between(arrival, at), fate, peer, ports_field];

        let flow = &mut model.flows[slot];
        let has_other_length = length == flow.arrived_lengths[1];
        let has_same_gap = between(model.last_arrival, at) == model.arrival_gap_ns;
        let flags = (u64::from(has_other_length) * arrival::OTHER_LENGTH)
            | (u64::from(has_same_gap) * arrival::SAME_GAP);
        out.row::<{ arrival::BITS }, _>(flags, &flow.expected_arrival(has_other_length), &row);
        flow.claim(source.0, ports);
        out.number(Values, sequence.wrapping_sub(flow.arrived_sequence));
        flow.note_arrival(received);
        if !has_same_gap {
            let (elapsed_ns, bits) = (between(model.now, at), 8 * model::NOISY_TIME_BYTES);
            out.fixed(Noise, elapsed_ns % (1 << bits), model::NOISY_TIME_BYTES);
            out.number(Values, elapsed_ns >> bits);
        }
        model.note_arrival(at, slot);
    }

    #[inline(never)]
    fn event(&mut self, at: Instant, event: &Event<'_>) {
        let bytes = postcard::to_extend(event, Vec::new()).expect("an event is plain data");
        self.out.fixed(Tags, tag::EVENT.into(), 1);
        self.out.number(Values, between(self.model.now, at));
        self.out.bytes(Events, &bytes);
        self.out.fixed(EventTimes, at.as_nanos(), 8);
        self.model.now = at;
    }
}

fn label_from(first_record: u64) -> Label {
    let (earliest, latest) = (Instant::NEVER, Instant::ZERO);
    Label { first_record, records: 0, earliest, latest, counts: Counts::default() }
}

/// An arriving packet's ports, as [`Flow::ports`] has them.
#[inline]
pub(super) fn own_port_first([source, destination]: [u16; 2]) -> u32 {
    u32::from(destination) << 16 | u32::from(source)
}

/// Stores `hash` unless the decoder knows it already, and returns its source: see [`data`].
#[inline(always)]
fn put_hash(out: &mut Output, hash: DataHash, repeated: DataHash, last_moved: DataHash) -> u64 {
    let source = match hash {
        _ if hash == last_moved => data::LAST_MOVED,
        _ if hash == repeated => data::REPEATED,
        _ => data::NEW,
    };
    // No branch: whether data is new can seldom be predicted.
    let is_new = source == data::NEW;
    let bytes = usize::from(is_new) * DataHash::STORED_BYTES;
    out.fixed(Noise, u64::from(is_new) * hash.stored().0, bytes);
    source
}

/// Stores a mask of the words that differ from `expected`, the last word in the lowest bit, and
/// their differences. `expected` becomes `actual`.
#[inline(always)]
fn put_headers(out: &mut Output, expected: &mut Words, actual: &[[u8; 4]]) {
    let pairs = expected.iter().zip(actual);
    let mut mask = pairs.fold(0, |mask, (old, new)| 2 * mask + u64::from(old != new));
    out.number(Tags, mask);
    while mask != 0 {
        let index = actual.len() - 1 - mask.trailing_zeros() as usize;
        mask &= mask - 1;
        let old = core::mem::replace(&mut expected[index], actual[index]);
        let difference = u32::from_be_bytes(actual[index]).wrapping_sub(u32::from_be_bytes(old));
        out.number(Values, zigzag(difference as i32 as u64));
    }
}
