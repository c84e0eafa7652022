//! Chunks to records: the mirror of `encode`. Any bytes at all give records or [`Malformed`].

use alloc::vec::Vec;

use super::chunk::Column::{self, Events, Noise, Payloads, Tags, Text, Values};
use super::flow::{Layout, Words};
use super::model::{
    self, Model, Moved, after, anchor, arrival, data, extend_to, shape, slot, unpack_fate,
};
use super::wire::{Input, Malformed, tag, unzigzag};
use super::{Arguments, Call, Chunk, DataHash, Packet, Received, Record, Returned, Sent};
use crate::{HostId, Instant};

/// One host's decoder. It starts at the first chunk of the stream, or at one that restarts.
#[derive(Default)]
pub struct Decoder {
    model: Model,
    columns: [Vec<u8>; Column::STORED],
    read: [usize; Column::STORED],
}

#[derive(Clone, Debug)]
pub struct Decoded<'a> {
    pub at: Instant,
    pub record: Record<'a>,
    pub ends_chunk: bool,
}

impl Decoder {
    /// Goes on to the next chunk.
    pub fn load(&mut self, chunk: &Chunk<'_>) {
        if chunk.header.restarts != 0 {
            self.model = Model::default();
        }
        (self.columns, self.read) = (chunk.columns.map(Vec::from), Default::default());
    }

    /// Whether the chunk has any more records.
    #[inline]
    pub fn has_more(&self) -> bool {
        self.read[Tags as usize] < self.columns[Tags as usize].len()
    }

    /// The chunk's next record.
    #[inline]
    pub fn decode(&mut self) -> Result<Decoded<'_>, Malformed> {
        let (model, input) =
            (&mut self.model, &mut Input { columns: &self.columns, read: &mut self.read });
        let (at, record) = match input.fixed(Tags, 1)? as u8 {
            tag::EVENT => event(model, input)?,
            tag::CLOCK_READS => clock_reads(model, input)?,
            tag @ tag::SENT..tag::RECEIVED => sent(model, input, tag - tag::SENT)?,
            tag @ tag::RECEIVED..tag::CALL => received(model, input, tag - tag::RECEIVED)?,
            tag @ tag::CALL.. => call(model, input, (tag - tag::CALL).into())?,
        };
        Ok(Decoded { at, record, ends_chunk: input.rest(Tags).is_empty() })
    }
}

type Timed<'a> = Result<(Instant, Record<'a>), Malformed>;

#[inline]
fn call<'a>(model: &mut Model, input: &mut Input<'a>, slot: usize) -> Timed<'a> {
    extend_to(&mut model.calls, slot);
    let last = model.calls.get_mut(slot).ok_or(Malformed)?;
    let (mask, source) = input.mask(data::BITS)?;
    last.predict(model.readable);
    input.row(mask, &mut last.row)?;
    last.learn(model.readable);
    let [time, result, a, b, c, start, d, e, f, shape, thread, process] = last.row;
    let result = if shape & shape::WHOLE != 0 { c } else { result };
    let data_hash = hash(input, source, last.data, model.last_moved.hash)?;
    if let Some(hash) = data_hash {
        (last.data, model.last_moved) = (hash, Moved { hash, bytes: result, descriptor: a as u16 });
    }

    let blocked = shape & shape::BLOCKED != 0;
    let blocked_since = after(model.thread_time(thread as u32), start);
    let at = model.unpack_time(shape >> shape::ANCHOR_SHIFT & 3, time, blocked_since);
    model.note_thread(at, thread as u32);
    let count = (shape >> shape::COUNT_SHIFT & 7) as u8;
    let text_bytes = if shape & shape::TEXT != 0 { input.number(Values)? } else { 0 };
    let call = Call {
        process: process as u32,
        thread: thread as u32,
        number: shape as u16,
        arguments: Arguments { count, values: [a, b, c, d, e, f] },
        started: if blocked { blocked_since } else { after(at, start.wrapping_neg()) },
        blocked,
        result: match shape & (shape::ERRNO | shape::NEVER) {
            0 => Returned::Value(result),
            shape::ERRNO => Returned::Errno(result as u16),
            _ => Returned::Never,
        },
        data_hash,
        other_hash: (shape >> shape::OTHER_HASH_SHIFT) as u16,
        text: input.bytes(Text, text_bytes as usize)?,
    };
    Ok((at, Record::Call(call)))
}

fn clock_reads(model: &mut Model, input: &mut Input<'_>) -> Timed<'static> {
    let (mask, _) = input.mask(0)?;
    input.row(mask, &mut model.clock_reads)?;
    let [count, extra_ns, thread] = model.clock_reads;
    let at = after(after(model.now, count.wrapping_mul(model::CLOCK_READ_NS)), unzigzag(extra_ns));
    model.note_thread(at, thread as u32);
    Ok((at, Record::ClockReads { thread: thread as u32, count }))
}

fn flow_slot(model: &mut Model, input: &mut Input<'_>, source: u8) -> Result<usize, Malformed> {
    let slot = match source {
        slot::WRITTEN => model.written_flow().ok_or(Malformed)?,
        slot::LAST_FLOW => model.last_flow,
        _ => input.number(Values)? as usize,
    };
    extend_to(&mut model.flows, slot).then_some(slot).ok_or(Malformed)
}

fn sent<'a>(model: &'a mut Model, input: &mut Input<'a>, slot_source: u8) -> Timed<'a> {
    let slot = flow_slot(model, input, slot_source)?;
    let (mask, flags) = input.mask(2 + data::BITS)?;
    let (anchor, source) = (flags >> data::BITS, flags % (1 << data::BITS));
    let payload_hash = hash(input, source, model.last_payload, model.last_moved.hash)?;
    model.last_payload = payload_hash.unwrap_or(model.last_payload);
    let mut row = model.expected_departure(&model.flows[slot], anchor, source);
    input.row(mask, &mut row)?;
    let [time, payload_bytes, layout, wait, error, skipped, destination, ports] = row;
    let (layout, payload_bytes) = (Layout(layout as u32), payload_bytes as u16);
    if !layout.is_possible() {
        return Err(Malformed);
    }
    let at = model.unpack_time(anchor, time, model.flows[slot].delivered);
    let sequence = model.next_sequence.wrapping_add(skipped);
    if anchor == anchor::TIMER {
        model.ack_delay_ms = time;
    }

    let (flow, words) = (&mut model.flows[slot], model.templates.of(layout));
    flow.claim(destination as u32, ports as u32);
    flow.predict(words, layout, payload_bytes, at);
    headers(input, words, layout.words())?;
    flow.note_departure(words, layout, payload_bytes);
    model.note_departure(at, slot, sequence, payload_bytes != 0);
    let has_payload = payload_bytes == 0 || !input.columns[Payloads as usize].is_empty();
    let packet = Packet {
        headers: model.templates.of(layout)[..layout.words()].as_flattened(),
        payload_bytes,
        payload_hash: payload_hash.unwrap_or_default(),
        payload: has_payload.then(|| input.bytes(Payloads, payload_bytes.into())).transpose()?,
    };
    let (crossed, dropped) = unpack_fate(layout.fate());
    let up = crossed.then(|| model.uplink.unpack(at, packet.length() as u64, [wait, error]));
    let destination = HostId(destination as u32);
    Ok((at, Record::Sent(Sent { destination, sequence, packet, up, dropped })))
}

fn received(model: &mut Model, input: &mut Input<'_>, slot_source: u8) -> Timed<'static> {
    let slot = flow_slot(model, input, slot_source)?;
    let (mask, flags) = input.mask(arrival::BITS)?;
    let flow = &mut model.flows[slot];
    let mut row = flow.expected_arrival(flags & arrival::OTHER_LENGTH != 0);
    input.row(mask, &mut row)?;
    let [length, wait, error, delay_ns, fate, source, ports] = row;
    flow.claim(source as u32, ports as u32);
    let sequence = flow.arrived_sequence.wrapping_add(input.number(Values)?);
    let at = if flags & arrival::SAME_GAP != 0 {
        after(model.last_arrival, model.arrival_gap_ns)
    } else {
        let low = input.fixed(Noise, model::NOISY_TIME_BYTES)?;
        after(model.now, input.number(Values)? << (8 * model::NOISY_TIME_BYTES) | low)
    };

    let (arrival, length) = (after(at, delay_ns.wrapping_neg()), length as u16);
    let (crossed, dropped) = unpack_fate(fate as u32);
    let down = crossed.then(|| model.downlink.unpack(arrival, length.into(), [wait, error]));
    let (source, ports) = (HostId(flow.peer), [ports as u16, (ports >> 16) as u16]);
    let received = Received { source, ports, sequence, length, arrival, down, dropped };
    flow.note_arrival(&received);
    model.note_arrival(at, slot);
    Ok((at, Record::Received(received)))
}

fn event<'a>(model: &mut Model, input: &mut Input<'a>) -> Timed<'a> {
    model.now = after(model.now, input.number(Values)?);
    let bytes = input.rest(Events);
    let (event, rest) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
    input.bytes(Events, bytes.len() - rest.len())?;
    Ok((model.now, Record::Event(event)))
}

#[inline]
fn hash(
    input: &mut Input<'_>,
    source: u64,
    repeated: DataHash,
    last_moved: DataHash,
) -> Result<Option<DataHash>, Malformed> {
    Ok(match source {
        data::NEW => Some(DataHash(input.fixed(Noise, DataHash::STORED_BYTES)?)),
        data::REPEATED => Some(repeated),
        data::LAST_MOVED => Some(last_moved),
        _ => None,
    })
}

/// Turns the first `count` of the expected `words` into the stored ones.
fn headers(input: &mut Input<'_>, words: &mut Words, count: usize) -> Result<(), Malformed> {
    let mut mask = input.number(Tags)?;
    while mask != 0 {
        let index = count.checked_sub(1 + mask.trailing_zeros() as usize).ok_or(Malformed)?;
        mask &= mask - 1;
        let difference = unzigzag(input.number(Values)?) as u32;
        words[index] = u32::from_be_bytes(words[index]).wrapping_add(difference).to_be_bytes();
    }
    Ok(())
}
