//! When a piece was written, sent, delivered and read, by the stored trace.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use serde::Serialize;
use syscalls::Sysno;
use tidelock_protocol::record::{DataHash, Dropped, Event, Received, Record, Returned};
use tidelock_protocol::{HostId, Instant};

use super::streams::{Piece, Stream};
use crate::connections::{Descriptors, Socket, Transfer};
use crate::{Downlink, Result, Run};

#[derive(Clone, Copy, Serialize)]
pub struct Passage {
    /// When the call that wrote it began, if that is known.
    pub written_ns: Option<Instant>,
    pub sent_ns: Instant,
    pub delivered_ns: Option<Instant>,
    pub read_ns: Option<Instant>,
    /// Why the last packet that carried it was lost, if it never arrived.
    pub dropped: Option<&'static str>,
    /// How many of the packets that carried it were lost.
    pub lost_packets: usize,
    /// It lay in a socket whose reads are all known, and none of those took it.
    #[serde(skip)]
    pub is_unread: bool,
}

impl Passage {
    pub(super) fn left(&self) -> Instant {
        self.written_ns.unwrap_or(self.sent_ns)
    }

    /// When the program had it.
    pub(super) fn came(&self) -> Option<Instant> {
        self.read_ns.or(self.delivered_ns).filter(|_| !self.is_unread)
    }
}

/// What a host's records say of the data that it sent and got.
pub(super) struct Witness {
    descriptors: Descriptors,
    /// By each packet's source and number: when it reached the stack, or why it didn't.
    fates: BTreeMap<(HostId, u64), std::result::Result<Instant, Option<Dropped>>>,
    /// The times of the calls that read so many bytes with that hash.
    reads: BTreeMap<(u64, u64), Vec<Instant>>,
}

impl Witness {
    pub fn read(run: &Run, host: HostId, times: &RangeInclusive<Instant>) -> Result<Self> {
        let descriptors = Descriptors::read(run, host, Instant::NEVER, true)?;
        let (mut fates, mut reads, mut released) =
            (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let mut note = |packet: Received| {
            let fate = packet.down.filter(|_| packet.dropped.is_none()).map(|down| down.end);
            fates.insert((packet.source, packet.sequence), fate.ok_or(packet.dropped));
        };
        let (mut records, mut downlink) =
            (run.records_between(host, *times.start(), Instant::NEVER), Downlink::default());
        while let Some(entry) = records.read()? {
            downlink.observe(entry.at, &entry.record).for_each(&mut note);
            match entry.record {
                Record::Event(Event::PacketKept { source, sequence }) => {
                    released.push(((source, sequence), Err(None)))
                }
                Record::Event(Event::PacketReleased { source, sequence }) => {
                    released.push(((source, sequence), Ok(entry.at)))
                }
                Record::Event(Event::Firewalled { source, sequence }) => {
                    released.push(((source, sequence), Err(Some(Dropped::Partition))))
                }
                Record::Call(call) => {
                    if let (
                        Some(Sysno::read | Sysno::recvfrom | Sysno::recvmsg),
                        Returned::Value(bytes),
                        Some(hash),
                    ) = (Sysno::new(call.number.into()), call.result, call.data_hash)
                    {
                        reads.entry((bytes, hash.0)).or_default().push(entry.at);
                    }
                }
                _ => {}
            }
        }
        downlink.finish(run.manifest().ended_ns).for_each(note);
        fates.extend(released);
        Ok(Self { descriptors, fates, reads })
    }

    /// Returns the calls by which this host wrote `stream`, or else read it, each with the bytes that it moved. `at` is any
    /// time at which the connection was open.
    pub fn transfers(
        &self,
        stream: &Stream,
        is_written: bool,
        at: Instant,
    ) -> Option<impl Iterator<Item = (Instant, Range<i64>)>> {
        let leg = Some(stream.leg).filter(|leg| leg.is_tcp)?;
        let (own, other) =
            if is_written { (leg.source, leg.destination) } else { (leg.destination, leg.source) };
        let (Socket { reads, writes, .. }, flow) = self.descriptors.socket(own, other, at)?;
        let (first, transfers) =
            if is_written { (flow.first_byte(), writes) } else { (flow.first_byte_back()?, reads) };
        // Sequence numbers wrap, so the stream is placed near the call that was made about then.
        let near = transfers
            .iter()
            .rfind(|transfer| transfer.at <= at)
            .map_or(0, |transfer| transfer.start);
        let origin = near as i64
            + i64::from(stream.base.wrapping_sub(first).wrapping_sub(near as u32) as i32);
        Some(transfers.iter().map(move |&Transfer { at, start, end }| {
            (at, start as i64 - origin..end as i64 - origin)
        }))
    }

    /// Returns when all of `piece` had reached this host.
    pub fn delivery(&self, piece: &Piece) -> Option<Instant> {
        let sender = piece.stream.leg.sender;
        let arrived = piece.packets().filter_map(|(packet, carried)| {
            Some((self.fates.get(&(sender, packet.sequence))?.ok()?, carried))
        });
        let arrived = Vec::from_iter(arrived);
        let edges = arrived.iter().map(|(_, carried)| carried.end).chain([piece.range.start]);
        let earliest = |byte| {
            arrived.iter().filter(|(_, carried)| carried.contains(&byte)).map(|&(at, _)| at).min()
        };
        let mut firsts = edges.filter(|byte| piece.range.contains(byte)).map(earliest);
        firsts.try_fold(Instant::ZERO, |latest, first| Some(latest.max(first?)))
    }
}

pub(super) fn of(piece: &Piece, sender: &Witness, receiver: &Witness) -> Passage {
    let piece @ Piece { stream, range } = &piece.as_delivered();
    let sent_ns = piece.packets().next().map_or(Instant::ZERO, |(packet, _)| packet.at);
    let moving =
        |byte: usize| move |(_, moved): &(Instant, Range<i64>)| moved.contains(&(byte as i64));
    let write =
        sender.transfers(stream, true, sent_ns).and_then(|mut all| all.find(moving(range.start)));
    let loss = |(packet, _): &(super::payloads::Stored, _)| {
        packet
            .dropped
            .or_else(|| receiver.fates.get(&(stream.leg.sender, packet.sequence))?.err()?)
    };
    let (losses, delivered_ns) =
        (Vec::from_iter(piece.packets().filter_map(loss)), receiver.delivery(piece));
    let reads = delivered_ns.and_then(|at| receiver.transfers(stream, false, at));
    let is_known = reads.is_some() && !receiver.descriptors.uses_io_uring;
    let read_ns = match delivered_ns {
        Some(delivered) if !stream.leg.is_tcp => {
            let equal = receiver
                .reads
                .get(&(stream.bytes.len() as u64, DataHash::of(&stream.bytes).stored().0));
            equal.and_then(|times| times.iter().copied().find(|&at| at >= delivered))
        }
        _ => reads.and_then(|mut all| all.find(moving(range.end - 1))).map(|(at, _)| at),
    };
    Passage {
        written_ns: write.map(|(at, _)| at).filter(|&at| at <= sent_ns),
        sent_ns,
        delivered_ns,
        read_ns,
        dropped: losses.last().filter(|_| delivered_ns.is_none()).map(|loss| loss.name()),
        lost_packets: losses.len(),
        is_unread: is_known && read_ns.is_none(),
    }
}
