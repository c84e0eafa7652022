//! One host's stream on its way into blocks. Only its events are decoded.

use std::path::Path;

use tidelock_protocol::HostId;
use tidelock_protocol::record::{
    Chunk, Column, Encoder, Event, FileKind, Frame, Label, Malformed, Record,
};

use super::Detail;
use super::blocks::BlockFile;
use super::host_folder::HostFolder;
use super::left_out::LeftOut;
use super::written::Written;
use crate::block::PREFIX_BYTES;
use crate::layout::{self, Block};
use crate::manifest::HostDigest;
use crate::{Error, HostHasher, HostSummary, Result};

pub(super) struct HostWriter {
    host: HostId,
    name: String,
    records: u64,
    /// The block that is being filled, and its chunks.
    block: Option<Block>,
    chunks: Vec<u8>,
    hasher: HostHasher,
    is_verdict_only: bool,
    /// For a draft that has only events, this makes the stream that is stored, of the events alone.
    events: Option<Box<Encoder>>,
    pub summary: HostSummary,
    folder: HostFolder,
}

impl HostWriter {
    pub fn new(host: HostId, name: &str, hosts_folder: &Path, detail: Detail) -> Result<Self> {
        if name.contains('/') || !layout::stays_below(name) {
            return Err(Error::damaged(
                "the world",
                format_args!("{name:?} is no name for a host"),
            ));
        }
        Ok(Self {
            host,
            name: name.into(),
            records: 0,
            block: None,
            chunks: Vec::new(),
            hasher: HostHasher::default(),
            is_verdict_only: detail == Detail::VerdictOnly,
            events: matches!(detail, Detail::DigestOnly | Detail::VerdictOnly)
                .then(|| Box::new(Encoder::new(false))),
            summary: HostSummary::default(),
            folder: HostFolder::new(hosts_folder.join(name)),
        })
    }

    pub fn append(&mut self, mut frames: &[u8], blocks: &BlockFile) -> Result<()> {
        while !frames.is_empty() {
            let mut frame = Frame::take(&mut frames).map_err(|problem| self.damaged(problem))?;
            if frame.label.first_record != self.records {
                return Err(self.damaged(Malformed));
            }
            self.records = self.records.wrapping_add(frame.label.records);
            let events = self.observe(&mut frame)?;
            if self.events.is_none() {
                self.add(&frame, blocks)?;
            } else {
                if !self.is_verdict_only {
                    self.hasher.add_chunks(&[frame.chunk]);
                }
                self.add_own(&events, blocks)?;
            }
        }
        Ok(())
    }

    pub fn settle(&mut self, blocks: &BlockFile) -> Result<()> {
        self.store_block(blocks)?;
        self.folder.complete(&self.summary)
    }

    pub fn finish(
        mut self,
        blocks: &BlockFile,
    ) -> Result<(HostDigest, HostSummary, Written, LeftOut)> {
        let mut events = Vec::new();
        self.events.iter_mut().for_each(|encoder| encoder.finish(&mut events));
        self.add_own(&events, blocks)?;
        self.store_block(blocks)?;
        let Self { name, hasher, summary, folder, is_verdict_only, .. } = self;
        let (written, left_out) =
            if is_verdict_only { Default::default() } else { folder.finish(&summary)? };
        Ok((HostDigest { name, digest: hasher.digest() }, summary, written, left_out))
    }

    /// Returns the frames that [`Self::events`] has made. The `frame` loses what the folder now has.
    fn observe(&mut self, frame: &mut Frame<'_>) -> Result<Vec<u8>> {
        let (mut frames, mut is_in_folder) = (Vec::new(), false);
        self.summary.counts += frame.label.counts;
        self.summary.destinations.extend(frame.destinations());
        for event in frame.events() {
            let (at, event) = event.map_err(|problem| self.damaged(problem))?;
            self.summary.observe_event(at, &event);
            match event {
                _ if self.is_verdict_only => {}
                Event::FileData { path, mode, offset, .. } => {
                    let bytes = frame.chunk.columns[Column::Payloads as usize];
                    let piece = Event::File { path, kind: FileKind::Regular, mode, offset, bytes };
                    self.folder.observe(&piece, &self.summary)?;
                    is_in_folder =
                        self.folder.has_file_up_to(offset.saturating_add(bytes.len() as u64));
                }
                _ => self.folder.observe(&event, &self.summary)?,
            }
            if let Some(encoder) = &mut self.events
                && !matches!(
                    event,
                    Event::File { .. }
                        | Event::FileData { .. }
                        | Event::Unread { .. }
                        | Event::Unchanged { .. }
                )
            {
                encoder.encode(at, &Record::Event(event), &mut frames);
            }
        }
        if is_in_folder {
            frame.chunk = frame.chunk.without_payloads();
        }
        Ok(frames)
    }

    fn add_own(&mut self, mut frames: &[u8], blocks: &BlockFile) -> Result<()> {
        std::iter::from_fn(|| Frame::take(&mut frames).ok())
            .try_for_each(|it| self.add(&it, blocks))
    }

    /// A chunk that restarts the decoder begins a block, so that a reader can seek to it.
    fn add(&mut self, Frame { label, chunk, .. }: &Frame<'_>, blocks: &BlockFile) -> Result<()> {
        let (room, restarts) = (blocks.block_bytes - PREFIX_BYTES, chunk.header.restarts != 0);
        let forks = label.latest >= blocks.fork_at
            && self.block.is_some_and(|block| block.latest < blocks.fork_at);
        if restarts || forks || self.chunks.len() + chunk.bytes() > room {
            self.store_block(blocks)?;
        }
        let Label { first_record, earliest, latest, .. } = *label;
        let block = self.block.get_or_insert(Block {
            host: self.host,
            restarts: restarts.into(),
            packed_bytes: 0,
            unpacked_bytes: 0,
            first_record,
            earliest,
            latest,
        });
        (block.earliest, block.latest) = (block.earliest.min(earliest), block.latest.max(latest));
        self.chunks.reserve_exact(room - self.chunks.len());
        chunk.write(&mut self.chunks);
        if self.chunks.len() > room {
            self.store_block(blocks)?;
            self.chunks = Vec::new();
        }
        Ok(())
    }

    fn store_block(&mut self, blocks: &BlockFile) -> Result<()> {
        let Some(block) = self.block.take() else { return Ok(()) };
        let mut rest = &self.chunks[..];
        let chunks: Vec<_> = std::iter::from_fn(|| Chunk::take(&mut rest).ok()).collect();
        if self.events.is_none() {
            self.hasher.add_chunks(&chunks);
        }
        blocks.add(block, &chunks)?;
        self.chunks.clear();
        self.folder.flush()
    }

    fn damaged(&self, problem: Malformed) -> Error {
        Error::damaged(format_args!("what {} recorded", self.name), problem)
    }
}
