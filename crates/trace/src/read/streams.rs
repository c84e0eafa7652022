//! The hosts' streams of records, which a draft has before it has a manifest.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use tidelock_protocol::HostId;
use tidelock_untrusted::{Directory, budget, invalid};
use zerocopy::FromBytes;

use super::Cursor;
use crate::formats::OldEvents;
use crate::layout::{self, Block};
use crate::{Error, HostDigest, Result, Stored};

pub struct Streams {
    pub(super) blocks: File,
    /// Each host's blocks in order, with their places in the file.
    pub(super) index: Vec<Vec<(Block, u64)>>,
    pub(super) old_events: Option<OldEvents>,
}

impl Streams {
    pub(crate) fn open(
        folder: &Path,
        entries: &[u8],
        hosts: &[HostDigest],
        files: &BTreeMap<String, Stored>,
        old_events: Option<OldEvents>,
    ) -> Result<Self> {
        let damaged = || Error::damaged(layout::INDEX, "it doesn't describe the blocks");
        let mut index = vec![Vec::new(); hosts.len()];
        let (mut offset, floor) = (0, layout::block_bytes(hosts.len()) as u64);
        for entry in entries.chunks(size_of::<Block>()) {
            let block = Block::read_from_bytes(entry).map_err(|_| damaged())?;
            if u64::from(block.unpacked_bytes) > budget::limit(floor, block.packed_bytes.into()) {
                return Err(damaged());
            }
            index.get_mut(block.host.index()).ok_or_else(damaged)?.push((block, offset));
            offset += u64::from(block.packed_bytes);
        }
        if !matches!(files.get(layout::BLOCKS), Some(&Stored::File { bytes, .. }) if bytes == offset)
        {
            return Err(damaged());
        }
        let open = || {
            let blocks = Directory::open(folder)?.file(layout::BLOCKS)?;
            let is_whole = budget::checked_length(&blocks)? >= offset;
            if is_whole { Ok(blocks) } else { Err(invalid("it is cut short")) }
        };
        let unreadable = |error| Error::unreadable(layout::BLOCKS, layout::BLOCKS, error);
        Ok(Self { blocks: open().map_err(unreadable)?, index, old_events })
    }

    /// `name` is the host's, for errors.
    pub fn records<'a>(&'a self, host: HostId, name: &'a str) -> Cursor<'a> {
        Cursor::new(self, name, &self.index[host.index()])
    }
}
