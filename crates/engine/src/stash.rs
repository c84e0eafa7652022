//! Where the packets of packed hosts wait for their [confirmation](crate::confirmation): in memory while the machine
//! has plenty, and otherwise in a nameless file. Linux would write that to the disk within half a minute, although
//! it is read only once.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, Cursor, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use tidelock_untrusted::drafts::nameless_file_in;

use crate::machine::{free_bytes, memory_bytes, spare_memory_bytes};
use crate::{Error, Options, cannot};

/// Linux writes whole, aligned pages more cheaply.
pub const PIECE_BYTES: usize = 16 << 10;
/// Beyond this, hosts are better off unpacked than filling the disk.
const MAX_FILE_BYTES: u64 = 16 << 30;
/// The memory or the disk is looked at each time that so much more has gone there.
const LOOK_BYTES: u64 = 16 << 20;

pub struct Stash {
    /// Whether the next piece is to stay in memory.
    holds: AtomicBool,
    held_bytes: AtomicU64,
    /// Half of what the run's workers are due of the machine's memory.
    max_held_bytes: u64,
    file: Arc<File>,
    file_bytes: AtomicU64,
    /// Half of what the disk had free at the start. The files of all runs together leave that for traces.
    reserve_bytes: u64,
}

pub enum Piece {
    Held(Vec<u8>),
    Written(Range<u64>),
}

impl Piece {
    /// Drops up to so many `bytes` from its end, and returns how many it has dropped.
    pub fn shorten(&mut self, bytes: usize) -> usize {
        match self {
            Self::Held(held) => held.drain(held.len().saturating_sub(bytes)..).len(),
            Self::Written(range) => {
                let dropped = (range.end - range.start).min(bytes as u64);
                range.end -= dropped;
                dropped as usize
            }
        }
    }
}

/// Whether over half of the machine's memory is spare.
fn is_memory_plentiful() -> bool {
    memory_bytes().is_some_and(|all| spare_memory_bytes() > all / 2)
}

impl Stash {
    pub fn new(folder: &Path, options: Options) -> Result<Self, Error> {
        let file = nameless_file_in(folder).map_err(cannot("make a file for packets"))?;
        let processors = std::thread::available_parallelism().map_or(1, usize::from);
        let share = memory_bytes().unwrap_or(0) / processors as u64 * options.workers as u64;
        // A disturbed run is a test, of both places.
        let max_held_bytes = if options.is_disturbed { 4 * PIECE_BYTES as u64 } else { share / 2 };
        Ok(Self {
            holds: (options.memory_budget_bytes.is_none() && is_memory_plentiful()).into(),
            held_bytes: 0.into(),
            max_held_bytes,
            reserve_bytes: free_bytes(&file) / 2,
            file: file.into(),
            file_bytes: 0.into(),
        })
    }

    /// Takes the `bytes` of a whole piece, and leaves room for the next. Returns `None` if the disk is too full.
    pub fn keep(&self, bytes: &mut Vec<u8>) -> Option<Piece> {
        let size = bytes.len() as u64;
        if self.holds.load(Relaxed) {
            let held_bytes = self.held_bytes.fetch_add(size, Relaxed) + size;
            if held_bytes >= self.max_held_bytes
                || held_bytes % LOOK_BYTES < size && !is_memory_plentiful()
            {
                self.holds.store(false, Relaxed);
            }
            bytes.shrink_to_fit();
            return Some(Piece::Held(std::mem::replace(bytes, Vec::with_capacity(PIECE_BYTES))));
        }
        let start = self.file_bytes.fetch_add(size, Relaxed);
        let is_kept = start + size <= MAX_FILE_BYTES
            && ((start + size) % LOOK_BYTES >= size
                || free_bytes(&self.file) >= self.reserve_bytes)
            && self.file.write_all_at(bytes, start).is_ok();
        bytes.clear();
        is_kept.then_some(Piece::Written(start..start + size))
    }

    pub fn read<'a>(&self, piece: &'a Piece) -> io::Result<Cow<'a, [u8]>> {
        match piece {
            Piece::Held(bytes) => Ok(bytes.into()),
            Piece::Written(range) => read_range(&self.file, range).map(Cow::from),
        }
    }

    /// Returns the bytes of all the `pieces`. Each one's memory is freed when it has been read.
    pub fn reader(&self, pieces: Vec<Piece>) -> impl Read + use<> {
        Reader { file: self.file.clone(), pieces: pieces.into_iter(), current: Cursor::default() }
    }
}

fn read_range(file: &File, range: &Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
}

struct Reader {
    file: Arc<File>,
    pieces: std::vec::IntoIter<Piece>,
    current: Cursor<Vec<u8>>,
}

impl Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.current.position() == self.current.get_ref().len() as u64 {
            self.current = Cursor::new(match self.pieces.next() {
                Some(Piece::Held(bytes)) => bytes,
                Some(Piece::Written(range)) => read_range(&self.file, &range)?,
                None => return Ok(0),
            });
        }
        self.current.read(into)
    }
}
