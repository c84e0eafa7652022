//! The data that one host sent to the next: each TCP stream put together again, and each datagram by itself.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use tidelock_protocol::HostId;

use super::payloads::{Payloads, Stored};
use crate::Result;
use crate::connections::Leg;
use crate::headers::{Headers, Transport};

/// A segment that is further from the end of a stream belongs to another connection.
const MAX_JUMP_BYTES: i64 = 16 << 20;

pub(super) struct Stream {
    pub leg: Leg,
    /// For TCP, the sequence number of the first byte.
    pub base: u32,
    pub bytes: Vec<u8>,
    /// Each with the bytes that it carried, in order of time.
    pub packets: Vec<(Stored, Range<usize>)>,
}

/// All those from one host to another.
pub(super) type Streams = Vec<Rc<Stream>>;

/// Some bytes on their way from one host to the next.
#[derive(Clone)]
pub(super) struct Piece {
    pub stream: Rc<Stream>,
    pub range: Range<usize>,
}

impl Piece {
    pub fn bytes(&self) -> &[u8] {
        &self.stream.bytes[self.range.clone()]
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let (own, others) = (&self.range, &other.range);
        Rc::ptr_eq(&self.stream, &other.stream) && own.start < others.end && others.start < own.end
    }

    /// The packets that carried any of it.
    pub fn packets(&self) -> impl Iterator<Item = &(Stored, Range<usize>)> {
        let packets = self.stream.packets.iter();
        packets
            .filter(|(_, carried)| carried.start < self.range.end && self.range.start < carried.end)
    }
}

/// Returns the streams from one host to another. Only the first fragment of a datagram has ports, and so is among them.
pub(super) fn read(payloads: &Payloads, pair: [HostId; 2]) -> Result<Streams> {
    let (mut streams, mut latest) = (Vec::<Stream>::new(), BTreeMap::<Leg, usize>::new());
    payloads.read(pair, |packet, headers, payload| {
        let Some(headers) = Headers::parse(headers) else { return };
        let Some(leg) = Leg::of(pair[0], pair[1], &headers) else { return };
        let base = if let Transport::Tcp(tcp) = headers.transport { tcp.sequence } else { 0 };
        let known = latest.get(&leg).and_then(|&place| {
            let Stream { base: first, bytes, .. } = &streams[place];
            let offset = i64::from(base.wrapping_sub(*first) as i32);
            ((offset - bytes.len() as i64).abs() < MAX_JUMP_BYTES).then_some((place, offset))
        });
        let (place, offset) = known.unwrap_or_else(|| {
            latest.extend(leg.is_tcp.then_some((leg, streams.len())));
            streams.push(Stream { leg, base, bytes: Vec::new(), packets: Vec::new() });
            (streams.len() - 1, 0)
        });
        // A retransmission may begin before the first byte that is known.
        let payload = payload.get((-offset).max(0) as usize..).unwrap_or_default();
        let (stream, start) = (&mut streams[place], offset.max(0) as usize);
        let range = start..start + payload.len();
        if !payload.is_empty() {
            stream.bytes.resize(stream.bytes.len().max(range.end), 0);
            stream.bytes[range.clone()].copy_from_slice(payload);
            stream.packets.push((packet, range));
        }
    })?;
    Ok(streams.into_iter().map(Rc::new).collect())
}
