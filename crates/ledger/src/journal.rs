//! A file of records that only grows. It is a line that names its format, and then frames (`frame.rs`).
//!
//! A writer appends a frame, syncs the file, and then appends a *seal*, which says how much was synced.
//! Bad bytes that some later seal covers are damage, and are named. Any others begin the torn tail of a
//! write that nobody was told of, which readers ignore and the next writer cuts off.
//!
//! After a failed sync Linux keeps the bytes in its cache, and lets the next sync succeed without them. So a writer
//! writes again whatever no seal covers, and a reader takes that from the disk.
//!
//! Any number of processes may read and append at once. A writer holds `flock` only while it writes, and
//! not while it syncs. Readers take no lock.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};

use crate::frame::{self, Frame, SEAL_BYTES};
use crate::{Error, Fact, Result, read_stored};

const HEADER: &[u8] = b"tidelock journal 1\n";
/// What the headers of all formats begin with.
const ANY_HEADER: &[u8] = b"tidelock journal ";
const CHUNK_BYTES: u64 = 1 << 20;
/// No frame is larger, so a damaged length takes no more memory than this.
const MAX_FRAME_BYTES: usize = 256 << 20;
/// Linux drops cached bytes only by whole folios, of which none is larger.
const MAX_FOLIO_BYTES: u64 = 2 << 20;
/// A bad sector makes at least this much of a file unreadable.
const PAGE_BYTES: u64 = 4096;

/// Every method blocks.
#[derive(Debug)]
pub struct Journal {
    file: File,
    name: String,
    /// How far writers have checked the frames, and found them sealed.
    sealed: Mutex<u64>,
    /// Held during a sync, until its failure has been counted.
    syncing: Mutex<()>,
    /// Linux tells a failure to only one of the threads that share a file.
    failed_syncs: AtomicU64,
}

/// What a pass over some frames has found.
#[derive(Default)]
struct Scan {
    chunk: Chunk,
    /// Where the last frame of records ends.
    records_end: u64,
}

/// What becomes of bytes that the disk can't read.
#[derive(Clone, Copy, PartialEq)]
enum Unreadable {
    Fails,
    IsZeros,
}

#[derive(Debug, Default)]
pub struct Chunk {
    pub records: Vec<Bytes>,
    /// The offset from which to read on.
    pub next: u64,
    /// Whether no whole frame follows.
    pub is_last: bool,
    /// The most that a seal among its frames covers.
    sealed: u64,
}

/// A journal that is written in one go, and synced once.
pub struct Draft {
    journal: Journal,
    end: u64,
}

impl Draft {
    /// Adds `records` as one frame. Returns the file's length.
    pub fn add(&mut self, records: &[impl AsRef<[u8]>]) -> Result<u64> {
        let mut bytes = frame::of_records(records);
        bytes.extend(frame::seal(self.end + bytes.len() as u64));
        self.journal.file.write_all_at(&bytes, self.end).map_err(self.journal.cannot("write"))?;
        self.end += bytes.len() as u64;
        Ok(self.end)
    }

    /// Syncs what has been added so far, so that [`finish`](Self::finish) has little left to do.
    pub fn sync(&self) -> Result<()> {
        self.journal.file.sync_all().map_err(self.journal.cannot("sync"))
    }

    pub fn finish(self) -> Result<Journal> {
        self.sync()?;
        Ok(Journal { sealed: self.end.into(), ..self.journal })
    }
}

#[derive(Debug, Default)]
pub struct Salvage {
    /// Those of every whole frame.
    pub records: Vec<Bytes>,
    /// The bytes that are in none.
    pub gaps: Vec<Range<u64>>,
    /// How many of the records come before the first gap.
    pub unbroken: usize,
}

impl Chunk {
    pub fn facts(&self) -> Result<Vec<Fact>> {
        self.records.iter().map(|record| Fact::decode_checksummed(record)).collect()
    }
}

impl Journal {
    /// Creates the file if there is none, and syncs its folder.
    pub fn open(path: &Path) -> Result<Self> {
        let failed = Error::io(format!("open {}", path.display()));
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.map_err(&failed)?;
        let folder = std::path::absolute(path).map_err(&failed)?.with_file_name(".");
        File::open(folder).and_then(|folder| folder.sync_all()).map_err(&failed)?;
        Ok(Self::over(file, &path.display().to_string()))
    }

    /// `file` may be empty, and may be open only for reading. `name` is for errors.
    pub fn over(file: File, name: &str) -> Self {
        let (sealed, syncing, failed_syncs) = Default::default();
        Self { file, name: name.into(), sealed, syncing, failed_syncs }
    }

    /// The bytes of a whole journal, for a file that is synced before anybody reads it. Each record has a
    /// frame of its own, so that later damage costs little.
    pub fn encode(records: &[impl AsRef<[u8]>]) -> Vec<u8> {
        let mut bytes = HEADER.to_vec();
        records.iter().for_each(|record| bytes.extend(frame::of_records(&[record])));
        bytes.extend(frame::seal(bytes.len() as u64));
        bytes
    }

    /// No checksum covers the number in a header. So those whose digit is one bit from `1` are never used, and mean damage.
    pub fn is_later_format(number: u32) -> bool {
        !matches!(number, 0 | 1 | 3 | 5 | 9)
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    /// Adds `records` as one frame, all or nothing, and returns once they are synced. Gives the frame's
    /// place in the file. Fails if the journal is damaged.
    pub fn append(&self, records: &[impl AsRef<[u8]>]) -> Result<Range<u64>> {
        let frame = frame::of_records(records);
        if frame.len() > MAX_FRAME_BYTES {
            return Err(Error::Refused(format!("{} can't take so much at once", self.name)));
        }
        let failed_syncs = self.failed_syncs.load(SeqCst);
        let place = self.write(&frame)?;
        self.sync().map_err(self.cannot("sync"))?;
        if self.failed_syncs.load(SeqCst) != failed_syncs {
            return Err(self.cannot("sync")(rustix::io::Errno::IO.into()));
        }
        self.at_end(|_, end| self.write_frame(end, &frame::seal(place.end)))?;
        Ok(place)
    }

    /// Begins a journal in an empty `file`, which nobody reads before [`Draft::finish`].
    pub fn draft(file: File, name: &str) -> Result<Draft> {
        let journal = Self::over(file, name);
        journal.file.write_all_at(HEADER, 0).map_err(journal.cannot("write"))?;
        Ok(Draft { journal, end: HEADER.len() as u64 })
    }

    fn sync(&self) -> io::Result<()> {
        let _alone = self.syncing.lock().unwrap_or_else(PoisonError::into_inner);
        self.file.sync_data().inspect_err(|_| _ = self.failed_syncs.fetch_add(1, SeqCst))
    }

    /// Adds `frame`, so that the next sync covers it and all before it.
    fn write(&self, frame: &[u8]) -> Result<Range<u64>> {
        self.at_end(|mut sealed, end| {
            for start in (sealed..end).step_by(CHUNK_BYTES as usize) {
                let bytes = self.bytes_at(start, CHUNK_BYTES.min(end - start) as usize)?;
                self.file.write_all_at(&bytes, start).map_err(self.cannot("write"))?;
            }
            // The cache may have dropped those bytes since they were checked.
            self.write_frame(self.end_after(&mut sealed)?, frame)
        })
    }

    /// Calls `write` under the lock, with how much is sealed and where the last whole frame ends.
    fn at_end<T>(&self, write: impl FnOnce(u64, u64) -> Result<T>) -> Result<T> {
        let sealed = &mut *self.sealed.lock().unwrap_or_else(PoisonError::into_inner);
        // Most of a long journal is checked before the lock is taken.
        self.end_after(sealed)?;
        self.file.lock().map_err(self.cannot("lock"))?;
        let written = self.end_after(sealed).and_then(|end| write(*sealed, end));
        self.file.unlock().map_err(self.cannot("unlock"))?;
        written
    }

    fn write_frame(&self, end: u64, frame: &[u8]) -> Result<Range<u64>> {
        let failed = self.cannot("write");
        if self.length()? > end {
            self.file.set_len(end).map_err(&failed)?;
        }
        let header = if end == 0 { HEADER } else { &[] };
        self.file.write_all_at(&[header, frame].concat(), end).map_err(&failed)?;
        let start = end + header.len() as u64;
        Ok(start..start + frame.len() as u64)
    }

    /// Returns where the last whole frame ends, and moves `sealed` on as far as the seals go.
    fn end_after(&self, sealed: &mut u64) -> Result<u64> {
        let mut offset = *sealed;
        loop {
            let scan = self.scan(offset, CHUNK_BYTES)?;
            (offset, *sealed) = (scan.chunk.next, scan.chunk.sealed.max(*sealed));
            if scan.chunk.is_last {
                return Ok(offset);
            }
        }
    }

    /// The records of the frames from `offset` on, which is zero, or where a frame begins or ends. It reads
    /// `about_bytes`, or one frame if that is more. All that it returns has been synced.
    pub fn read(&self, offset: u64, about_bytes: u64) -> Result<Chunk> {
        let Scan { chunk, records_end } = self.scan(offset, about_bytes)?;
        let sealed = chunk.sealed;
        if records_end <= sealed || self.has_seal_at(chunk.next, records_end) {
            return Ok(chunk);
        }
        // Its writer may have been killed before it synced, or its sync may have failed.
        match self.sync() {
            Err(error) if !is_unwritable(&error) => return Err(self.cannot("sync")(error)),
            _ => self.drop_cached(offset.max(sealed)..records_end)?,
        }
        let stored = self.scan(offset, chunk.next - offset)?.chunk;
        Ok(if stored.records == chunk.records { chunk } else { stored })
    }

    /// The same, for the only process that writes the journal, which has read all frames before `offset` in this
    /// way. Its first [`append`](Self::append) then needn't check them again.
    pub fn read_once(&self, offset: u64, about_bytes: u64) -> Result<Chunk> {
        let chunk = self.read(offset, about_bytes)?;
        let mut sealed = self.sealed.lock().unwrap_or_else(PoisonError::into_inner);
        *sealed = chunk.sealed.max(*sealed);
        Ok(chunk)
    }

    /// Whether the frame at `offset` is a seal that covers so many `bytes`.
    fn has_seal_at(&self, offset: u64, bytes: u64) -> bool {
        let frame = self.bytes_at(offset, SEAL_BYTES).unwrap_or_default();
        matches!(frame::parse(&frame), Some((Frame::Seal(synced), _)) if synced >= bytes)
    }

    fn drop_cached(&self, range: Range<u64>) -> Result<()> {
        let start = range.start - range.start % MAX_FOLIO_BYTES;
        let length = NonZero::new(range.end.next_multiple_of(MAX_FOLIO_BYTES) - start);
        let dropped = fadvise(&self.file, start, length, Advice::DontNeed);
        dropped.map_err(|errno| self.cannot("read")(errno.into()))
    }

    fn scan(&self, from: u64, about_bytes: u64) -> Result<Scan> {
        let length = self.length()?;
        if from > length {
            return Err(Error::Replaced(self.name.clone()));
        }
        let Some(start) = self.skip_header(from)? else {
            return Ok(Scan {
                chunk: Chunk { is_last: true, ..Chunk::default() },
                ..Scan::default()
            });
        };
        let about_bytes = about_bytes.min(length.saturating_sub(start));
        let bytes = self.frames_at(start, about_bytes, Unreadable::Fails)?;
        let (mut chunk, mut rest) = (Chunk { next: start, ..Chunk::default() }, &bytes[..]);
        let mut records_end = 0;
        while let Some((frame, size)) = frame::parse(rest) {
            match frame {
                // Whole frames have been cut out before it.
                Frame::Seal(synced) if synced > chunk.next => return Err(self.damage(chunk.next)),
                Frame::Seal(synced) => chunk.sealed = chunk.sealed.max(synced),
                Frame::Records(records) => {
                    chunk.records.extend(records.into_iter().map(|record| bytes.slice_ref(record)));
                    records_end = chunk.next + size as u64;
                }
            }
            (chunk.next, rest) = (chunk.next + size as u64, &rest[size..]);
        }
        chunk.is_last = chunk.next >= length || chunk.next == start && self.is_torn_at(start)?;
        Ok(Scan { chunk, records_end })
    }

    /// Where the frames begin. `None` if the first write has not been completed.
    fn skip_header(&self, from: u64) -> Result<Option<u64>> {
        if from > 0 {
            return Ok(Some(from));
        }
        let header = self.bytes_at(0, HEADER.len())?;
        if header == HEADER {
            return Ok(Some(HEADER.len() as u64));
        }
        let written = header.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        let is_torn = HEADER.starts_with(&header[..written]);
        let number = header.strip_prefix(ANY_HEADER).and_then(<[u8]>::first);
        if is_torn && !self.is_sealed_beyond(0)? || self.bytes_at(0, HEADER.len())? == HEADER {
            Ok(None)
        } else if number
            .and_then(|&digit| char::from(digit).to_digit(10))
            .is_some_and(Self::is_later_format)
        {
            Err(Error::Refused(format!("{} was written by a newer Tidelock", self.name)))
        } else {
            Err(self.damage(0))
        }
    }

    /// For an offset at which no whole frame was found. `false` if a writer has since put one there.
    fn is_torn_at(&self, offset: u64) -> Result<bool> {
        if !self.is_sealed_beyond(offset)? {
            return Ok(true);
        }
        match frame::parse(&self.frames_at(offset, 0, Unreadable::Fails)?) {
            Some(_) => Ok(false),
            None => Err(self.damage(offset)),
        }
    }

    /// Whether a seal after `offset` says that the byte there had been synced.
    fn is_sealed_beyond(&self, offset: u64) -> Result<bool> {
        for start in (offset..self.length()?).step_by(CHUNK_BYTES as usize) {
            let bytes = self.bytes_at(start, CHUNK_BYTES as usize + SEAL_BYTES)?;
            let covers = |found: usize| {
                let seal = bytes.get(found..found + SEAL_BYTES).and_then(frame::parse);
                matches!(seal, Some((Frame::Seal(synced), _)) if synced > offset)
            };
            if memchr::memmem::find_iter(&bytes, &frame::SEAL).any(covers) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// All that can still be read, around any damage. It changes nothing.
    pub fn salvage(&self) -> Result<Salvage> {
        let (mut salvage, length) = (Salvage::default(), self.length()?);
        let has_header = self.read_at(0, HEADER.len(), Unreadable::IsZeros)? == HEADER;
        let mut offset = if has_header { HEADER.len() as u64 } else { 0 };
        while offset < length {
            let bytes = self.frames_at(offset, 0, Unreadable::IsZeros)?;
            if let Some((frame, size)) = frame::parse(&bytes) {
                if let Frame::Records(records) = frame {
                    salvage
                        .records
                        .extend(records.into_iter().map(|record| bytes.slice_ref(record)));
                }
                if salvage.gaps.is_empty() {
                    salvage.unbroken = salvage.records.len();
                }
                offset += size as u64;
                continue;
            }
            let count = CHUNK_BYTES as usize + frame::MARKER.len();
            let ahead = self.read_at(offset + 1, count, Unreadable::IsZeros)?;
            let skipped = memchr::memmem::find(&ahead, frame::MARKER).map(|found| found as u64);
            let end = length.min(offset + 1 + skipped.unwrap_or(CHUNK_BYTES));
            let earlier = salvage.gaps.pop_if(|gap| gap.end == offset);
            salvage.gaps.push(earlier.map_or(offset, |gap| gap.start)..end);
            offset = end;
        }
        Ok(salvage)
    }

    /// Fills the empty file `copy` with the journal's bytes. Zeros, and what the disk can't read, become holes.
    pub fn copy_to(&self, copy: &File) -> Result<()> {
        let (length, failed) = (self.length()?, self.cannot("keep a copy of"));
        for start in (0..length).step_by(CHUNK_BYTES as usize) {
            let bytes = self.read_at(start, CHUNK_BYTES as usize, Unreadable::IsZeros)?;
            if bytes.iter().any(|&byte| byte != 0) {
                copy.write_all_at(&bytes, start).map_err(&failed)?;
            }
        }
        copy.set_len(length).map_err(failed)
    }

    /// `about_bytes` from `offset`, or all that the first frame there claims if that is more.
    fn frames_at(&self, offset: u64, about_bytes: u64, unreadable: Unreadable) -> Result<Bytes> {
        let bytes = self.read_at(offset, (about_bytes as usize).max(SEAL_BYTES), unreadable)?;
        match frame::claimed_bytes(&bytes) {
            Some(size) if (bytes.len() + 1..=MAX_FRAME_BYTES).contains(&size) => {
                self.read_at(offset, size, unreadable)
            }
            _ => Ok(bytes),
        }
    }

    fn bytes_at(&self, offset: u64, count: usize) -> Result<Bytes> {
        self.read_at(offset, count, Unreadable::Fails)
    }

    /// Fewer than `count` where the file ends.
    fn read_at(&self, offset: u64, count: usize, unreadable: Unreadable) -> Result<Bytes> {
        let (mut bytes, mut filled) = (vec![0; count], 0);
        while filled < count {
            let place = offset + filled as u64;
            filled +=
                match read_stored(&self.name, || self.file.read_at(&mut bytes[filled..], place)) {
                    Ok(0) => break,
                    Err(Error::Damaged(_)) if unreadable == Unreadable::IsZeros => {
                        (PAGE_BYTES - place % PAGE_BYTES) as usize
                    }
                    read => read?,
                };
        }
        bytes.truncate(filled);
        Ok(bytes.into())
    }

    fn length(&self) -> Result<u64> {
        Ok(self.file.metadata().map_err(self.cannot("read"))?.len())
    }

    fn damage(&self, offset: u64) -> Error {
        Error::Damaged(format!("{} at byte {offset}", self.name))
    }

    fn cannot(&self, verb: &str) -> impl Fn(std::io::Error) -> Error {
        move |cause| Error::Io { action: format!("{verb} {}", self.name), cause }
    }
}

/// A file system that can't be written has nothing to sync.
fn is_unwritable(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::{InvalidInput, ReadOnlyFilesystem};
    matches!(error.kind(), InvalidInput | ReadOnlyFilesystem)
}
