//! The packets with data that hosts sent in a stretch of time. They wait in a file, since they may be gigabytes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use rayon::prelude::*;
use tidelock_protocol::record::{Decoded, Decoder, Dropped, Frame, Record};
use tidelock_protocol::{HostId, Instant};
use tidelock_untrusted::drafts::nameless_file_in;

use crate::error::IoContext;
use crate::{Error, Result, Run};

/// Gathers them from a replay that keeps payloads, or from a run that has.
pub struct PayloadWriter {
    times: RangeInclusive<Instant>,
    decoders: Vec<Mutex<Option<Box<Decoder>>>>,
    /// With the length of its file.
    kept: Mutex<(Payloads, u64)>,
}

pub struct Payloads {
    pub(super) times: RangeInclusive<Instant>,
    folder: PathBuf,
    file: File,
    /// By sender and receiver, in order of time.
    packets: BTreeMap<[HostId; 2], Vec<Stored>>,
    /// The same pairs, with the receiver first.
    reversed: BTreeSet<[HostId; 2]>,
}

#[derive(Clone, Copy)]
pub(super) struct Stored {
    pub at: Instant,
    pub sequence: u64,
    pub dropped: Option<Dropped>,
    offset: u64,
    header_bytes: u16,
    payload_bytes: u16,
}

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    packets: Vec<(HostId, Stored)>,
}

impl Batch {
    fn add(&mut self, at: Instant, record: &Record<'_>) {
        if let Record::Sent(sent) = record
            && let Some(payload @ [_, ..]) = sent.packet.payload()
        {
            let (headers, offset) = (sent.packet.headers(), self.bytes.len() as u64);
            let [header_bytes, payload_bytes] = [headers, payload].map(|part| part.len() as u16);
            let (sequence, dropped) = (sent.sequence, sent.dropped);
            self.packets.push((
                sent.destination,
                Stored { at, sequence, dropped, offset, header_bytes, payload_bytes },
            ));
            self.bytes.extend_from_slice(headers);
            self.bytes.extend_from_slice(payload);
        }
    }
}

impl PayloadWriter {
    /// The file in `folder` has no name.
    pub fn new(run: &Run, times: RangeInclusive<Instant>, folder: &Path) -> Result<Self> {
        let file = nameless_file_in(folder).trying_to("write in", folder)?;
        let (packets, reversed) = Default::default();
        let kept = Mutex::new((
            Payloads { times: times.clone(), folder: folder.into(), file, packets, reversed },
            0,
        ));
        let decoders = run.hosts().iter().map(|_| Mutex::default()).collect();
        Ok(Self { times, decoders, kept })
    }

    /// Takes the next frames of a host in a replay.
    pub fn add_frames(&self, host: HostId, mut frames: &[u8]) -> Result<()> {
        let damaged = |problem| Error::damaged("the replay", problem);
        let Some(decoder) = self.decoders.get(host.index()) else { return Ok(()) };
        let mut decoder = decoder.lock().unwrap_or_else(PoisonError::into_inner);
        let (decoder, mut batch) = (decoder.get_or_insert_default(), Batch::default());
        while !frames.is_empty() {
            decoder.load(&Frame::take(&mut frames).map_err(damaged)?.chunk);
            while decoder.has_more() {
                let Decoded { at, record, .. } = decoder.decode().map_err(damaged)?;
                if self.times.contains(&at) {
                    batch.add(at, &record);
                }
            }
        }
        self.keep(host, batch)
    }

    /// Takes all that a run with payloads has.
    pub fn add_stored(&self, run: &Run) -> Result<()> {
        run.hosts().into_par_iter().try_for_each(|host| {
            let mut records = run.records_between(host, *self.times.start(), *self.times.end());
            let mut batch = Batch::default();
            while let Some(entry) = records.read()? {
                if self.times.contains(&entry.at) {
                    batch.add(entry.at, &entry.record);
                }
                if batch.bytes.len() > 1 << 20 {
                    self.keep(host, std::mem::take(&mut batch))?;
                }
            }
            self.keep(host, batch)
        })
    }

    fn keep(&self, sender: HostId, batch: Batch) -> Result<()> {
        let (payloads, length) = &mut *self.kept.lock().unwrap_or_else(PoisonError::into_inner);
        payloads.file.write_all(&batch.bytes).trying_to("write in", &payloads.folder)?;
        for (receiver, packet) in batch.packets {
            let own = payloads.packets.entry([sender, receiver]).or_default();
            own.push(Stored { offset: packet.offset + *length, ..packet });
        }
        *length += batch.bytes.len() as u64;
        Ok(())
    }

    pub fn finish(self) -> Payloads {
        let (mut payloads, _) = self.kept.into_inner().unwrap_or_else(PoisonError::into_inner);
        payloads.reversed =
            payloads.packets.keys().map(|&[sender, receiver]| [receiver, sender]).collect();
        payloads
    }
}

impl Payloads {
    /// Returns each sender and receiver of which `host` is one.
    pub(super) fn pairs_of(&self, host: HostId) -> BTreeSet<[HostId; 2]> {
        let own = [host, HostId(0)]..=[host, HostId(u32::MAX)];
        let inbound =
            self.reversed.range(own.clone()).map(|&[receiver, sender]| [sender, receiver]);
        inbound.chain(self.packets.range(own).map(|(&pair, _)| pair)).collect()
    }

    /// Shows `take` each packet of a pair, with its headers and its payload.
    pub(super) fn read(
        &self,
        pair: [HostId; 2],
        mut take: impl FnMut(Stored, &[u8], &[u8]),
    ) -> Result<()> {
        let mut bytes = Vec::new();
        for &packet in self.packets.get(&pair).into_iter().flatten() {
            bytes.resize(usize::from(packet.header_bytes) + usize::from(packet.payload_bytes), 0);
            self.file
                .read_exact_at(&mut bytes, packet.offset)
                .trying_to("read from", &self.folder)?;
            let (headers, payload) = bytes.split_at(packet.header_bytes.into());
            take(packet, headers, payload);
        }
        Ok(())
    }
}
