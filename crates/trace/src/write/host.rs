//! One host's stream on its way into blocks.

use std::path::Path;

use tidelock_protocol::record::{Decoder, Record};
use tidelock_protocol::{HostId, Instant};

use super::blocks::BlockFile;
use super::host_folder::HostFolder;
use super::written::Written;
use crate::digest::StreamHasher;
use crate::layout::{self, Block};
use crate::manifest::HostDigest;
use crate::{Error, HostSummary, Result};

pub(super) struct HostWriter {
    pending: Vec<u8>,
    /// Boxed, so that what most appends touch is dense.
    stream: Box<Stream>,
}

struct Stream {
    host: HostId,
    name: String,
    records: u64,
    decoder: Decoder,
    hasher: StreamHasher,
    summary: HostSummary,
    folder: HostFolder,
}

impl HostWriter {
    pub fn new(host: HostId, name: &str, hosts_folder: &Path) -> Result<Self> {
        if name.contains('/') || !layout::stays_below(name) {
            return Err(Error::damaged(
                "the world",
                format_args!("{name:?} is no name for a host"),
            ));
        }
        let stream = Stream {
            host,
            name: name.into(),
            records: 0,
            decoder: Decoder::default(),
            hasher: StreamHasher::default(),
            summary: HostSummary::default(),
            folder: HostFolder::new(hosts_folder.join(name)),
        };
        Ok(Self { pending: Vec::new(), stream: Box::new(stream) })
    }

    pub fn append(&mut self, records: &[u8], block_bytes: usize, blocks: &BlockFile) -> Result<()> {
        if self.pending.len() + records.len() > block_bytes {
            self.stream.store(&self.pending, blocks)?;
            self.pending.clear();
        }
        if records.len() > block_bytes {
            return self.stream.store(records, blocks);
        }
        self.pending.reserve_exact(block_bytes - self.pending.len());
        self.pending.extend_from_slice(records);
        Ok(())
    }

    pub fn finish(mut self, blocks: &BlockFile) -> Result<(HostDigest, (HostSummary, Written))> {
        self.stream.store(&self.pending, blocks)?;
        let Stream { name, hasher, summary, folder, .. } = *self.stream;
        let written = folder.finish(&summary)?;
        Ok((HostDigest { name, digest: hasher.digest() }, (summary, written)))
    }
}

impl Stream {
    /// Stores `records` as one block, and as one more wherever the encoder restarted.
    fn store(&mut self, mut records: &[u8], blocks: &BlockFile) -> Result<()> {
        while !records.is_empty() {
            let (block, length) = self.read_block(records)?;
            let (these, rest) = records.split_at(length);
            self.hasher.end_block(these);
            blocks.add(block, these)?;
            records = rest;
        }
        self.folder.flush()
    }

    fn read_block(&mut self, records: &[u8]) -> Result<(Block, usize)> {
        let mut block = Block {
            host: self.host,
            restarts: u32::from(self.records == 0 || Decoder::can_start_at(records)),
            packed_bytes: 0,
            unpacked_bytes: 0,
            first_record: self.records,
            earliest: Instant::NEVER,
            latest: Instant::ZERO,
        };
        let mut rest = records;
        loop {
            let start = records.len() - rest.len();
            if rest.is_empty() || (start > 0 && Decoder::can_start_at(rest)) {
                return Ok((block, start));
            }
            let decoded = self.decoder.decode(&mut rest).map_err(|problem| {
                Error::damaged(format_args!("what {} recorded", self.name), problem)
            })?;
            self.records += 1;
            self.hasher.leave_out(records, start, &decoded.payload_range);
            block.earliest = block.earliest.min(decoded.at);
            block.latest = block.latest.max(decoded.at);
            self.summary.observe(decoded.at, &decoded.record);
            if let Record::Event(event) = &decoded.record {
                self.folder.observe(event, &self.summary)?;
            }
        }
    }
}
