//! Bytes to records: the mirror of `encode`. Any bytes at all give records or [`Malformed`].

use core::ops::Range;

use super::model::{self, Model, after, entry, shape, unpack_fate};
use super::wire::{Input, Malformed, tag, unzigzag};
use super::{Arguments, Call, Packet, Received, Record, Returned, Sent};
use crate::{HostId, Instant};

/// One host's decoder. It starts at the beginning of the stream, or at a restart.
#[derive(Default)]
pub struct Decoder {
    model: Model,
}

#[derive(Clone, Debug)]
pub struct Decoded<'a> {
    pub at: Instant,
    pub record: Record<'a>,
    /// The record's bytes that hold a payload, which the digest leaves out.
    pub payload_range: Range<usize>,
}

impl Decoder {
    /// Whether `bytes`, which begin with a record, can be read without those before them.
    pub fn can_start_at(bytes: &[u8]) -> bool {
        bytes.first() == Some(&tag::RESTART)
    }

    /// Takes one record off the front of `bytes`.
    #[inline]
    pub fn decode<'a, 'b: 'a>(
        &'a mut self,
        bytes: &mut &'b [u8],
    ) -> Result<Decoded<'a>, Malformed> {
        let mut input = Input(bytes);
        let restarted = input.skip(tag::RESTART);
        if restarted {
            self.model = Model::default();
        }
        let payload = input.skip(tag::PAYLOAD).then(|| input.bytes()).transpose()?;
        let payload_range = usize::from(restarted)..bytes.len() - input.0.len();
        let model = &mut self.model;
        let (at, record) = match (input.byte()?, payload) {
            (tag::SENT, _) => sent(model, &mut input, payload)?,
            (slot @ tag::CALL.., None) => call(model, &mut input, slot - tag::CALL)?,
            (tag::RECEIVED, None) => received(model, &mut input)?,
            (tag::CLOCK_READS, None) => clock_reads(model, &mut input)?,
            (tag::EVENT, None) => event(model, &mut input)?,
            _ => return Err(Malformed),
        };
        *bytes = input.0;
        Ok(Decoded { at, record, payload_range })
    }
}

type Timed<'a> = Result<(Instant, Record<'a>), Malformed>;

#[inline]
fn call<'a>(model: &mut Model, input: &mut Input<'a>, slot: u8) -> Timed<'a> {
    let row = entry(&mut model.calls, slot.into()).ok_or(Malformed)?;
    input.row(&model::CALL, row)?;
    let [elapsed, result, hash, a, b, c, start, d, e, f, shape, thread, process] = *row;
    model.now = after(model.now, elapsed);
    let blocked = shape & shape::BLOCKED != 0;
    let started = match blocked {
        true => after(model.last_return, unzigzag(start)),
        false => after(model.now, unzigzag(start).wrapping_neg()),
    };
    model.last_return = model.now;
    let count = (shape >> shape::COUNT_SHIFT & 7) as u8;
    let call = Call {
        process: process as u32,
        thread: thread as u32,
        number: shape as u16,
        arguments: Arguments { count, values: [a, b, c, d, e, f] },
        started,
        blocked,
        result: match shape & (shape::ERRNO | shape::NEVER) {
            0 => Returned::Value(result),
            shape::ERRNO => Returned::Errno(result as u16),
            _ => Returned::Never,
        },
        data_hash: (shape & shape::HASH != 0).then_some(hash as u32),
        text: if shape & shape::TEXT != 0 { input.bytes()? } else { &[] },
    };
    Ok((model.now, Record::Call(call)))
}

fn clock_reads(model: &mut Model, input: &mut Input<'_>) -> Timed<'static> {
    input.row(&model::CLOCK_READS, &mut model.clock_reads)?;
    let [elapsed, count, thread] = model.clock_reads;
    model.now = after(model.now, elapsed);
    Ok((model.now, Record::ClockReads { thread: thread as u32, count }))
}

fn sent<'a>(model: &'a mut Model, input: &mut Input<'_>, payload: Option<&'a [u8]>) -> Timed<'a> {
    let flow = entry(&mut model.flows, input.number()? as usize).ok_or(Malformed)?;
    let mut row = flow.expected_row();
    input.row(&model::SENT, &mut row)?;
    let [elapsed, hash, payload_bytes, wait, error, skipped, shape, destination] = row;
    let (words, payload_bytes) = (shape as usize >> 4, payload_bytes as u16);
    if words > model::HEADER_WORDS || payload.is_some_and(|it| it.len() != payload_bytes.into()) {
        return Err(Malformed);
    }
    let length = words * 4 + usize::from(payload_bytes);
    let mut headers = flow.expected_headers(length);
    input.row(&model::HEADER, &mut headers[..words])?;
    for (word, number) in flow.headers.iter_mut().zip(&headers[..words]) {
        *word = (*number as u32).to_be_bytes();
    }
    flow.header_bytes = words as u8 * 4;
    flow.payload_bytes = payload_bytes;
    flow.destination = destination as u32;

    model.now = after(model.now, elapsed);
    let sequence = model.next_sequence.wrapping_add(unzigzag(skipped));
    model.next_sequence = sequence.wrapping_add(1);
    let (crossed, dropped) = unpack_fate(shape);
    let up = crossed.then(|| model.uplink.unpack(model.now, length as u64, [wait, error]));
    let packet = Packet {
        headers: flow.headers[..words].as_flattened(),
        payload_bytes,
        payload_hash: hash as u32,
        payload: if payload_bytes == 0 { Some(&[]) } else { payload },
    };
    let destination = HostId(flow.destination);
    Ok((model.now, Record::Sent(Sent { destination, sequence, packet, up, dropped })))
}

fn received(model: &mut Model, input: &mut Input<'_>) -> Timed<'static> {
    let known = entry(&mut model.sources, input.number()? as usize).ok_or(Malformed)?;
    let mut row = known.expected_row();
    input.row(&model::RECEIVED, &mut row)?;
    let [elapsed, sequence, length, wait, error, delay, fate, source] = row;
    let (source, length) = (HostId(source as u32), length as u16);
    *known = model::Source { host: source.0, length, sequence };
    model.now = after(model.now, elapsed);
    let arrival = after(model.now, unzigzag(delay).wrapping_neg());
    let (crossed, dropped) = unpack_fate(fate);
    let down = crossed.then(|| model.downlink.unpack(arrival, length.into(), [wait, error]));
    Ok((model.now, Record::Received(Received { source, sequence, length, arrival, down, dropped })))
}

fn event<'a>(model: &mut Model, input: &mut Input<'a>) -> Timed<'a> {
    model.now = after(model.now, input.number()?);
    let (event, rest) = postcard::take_from_bytes(input.0).map_err(|_| Malformed)?;
    input.0 = rest;
    Ok((model.now, Record::Event(event)))
}
