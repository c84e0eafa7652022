//! A run's folder as one compressed stream: the manifest, and then the bytes of each file that it
//! lists. Names come from the manifest alone, which refuses any that leads out of the folder.
//!
//! A file in `hosts/` comes in the pieces of its checksum, each after the length of the hole before it.
//! So holes take no time, and all that does take time to unpack is paid for by the archive's size.
//!
//! The run of a fork has a list of [`Gaps`] after its manifest, and zeros in them. Its beginning counts towards its size.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::ErrorKind::{AlreadyExists, InvalidFilename, NotADirectory};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;

use tidelock_trace::layout::{self, MANIFEST};
use tidelock_trace::{FileHasher, Manifest, Stored};
use tidelock_untrusted::{Sparse, budget, invalid};

use crate::Error;
use crate::beginning::Gaps;

/// So a file that is compressed already may shrink to a quarter, and no further.
const WEIGHT_OF_COMPRESSED: u64 = 32;
/// The room on the disk that any archive may take. Beyond this, each byte of it that has been read
/// pays for some more, so padding comes before what it pays for.
const ROOM_FLOOR_BYTES: u64 = 1 << 30;
const BLOCK_BYTES: u64 = 4096;
/// Zeros that are not left out take no room, but time: so many count as one byte.
const ZEROS_PER_BYTE: u64 = 8;
/// Is set in the manifest's length. Earlier versions left out no holes.
const SKIPS_HOLES: u64 = 1 << 63;
/// Is set there if a list of gaps follows the manifest.
const HAS_GAPS: u64 = 1 << 62;
const BUFFER_BYTES: u64 = 64 << 10;
/// What one frame of padding pays for.
const PADDING_STEP_BYTES: u64 = 16 << 20;

pub fn pack<W: Write>(
    folder: &Path,
    manifest: &Manifest,
    gaps: Option<&Gaps>,
    out: W,
) -> io::Result<W> {
    let (head, packed_bytes) =
        (manifest.to_bytes(), Cell::new(gaps.map_or(0, |gaps| gaps.beginning_bytes)));
    let mut out = Counting { inner: out, bytes: &packed_bytes };
    let length = head.len() as u64 | SKIPS_HOLES | gaps.map_or(0, |_| HAS_GAPS);
    let mut head = [&length.to_le_bytes(), &*head].concat();
    if let Some(list) = gaps.map(serde_json::to_vec).transpose()? {
        head.extend((list.len() as u64).to_le_bytes().into_iter().chain(list));
    }
    out.write_all(&budget::pack(&head, 1)?)?;
    let mut room = Room::for_names_in(manifest);
    pad(&mut out, ROOM_FLOOR_BYTES, room.bytes)?;
    let mut encoder = zstd::Encoder::new(out, 1)?;
    for (path, stored) in &manifest.files {
        let &Stored::File { bytes, .. } = stored else { continue };
        let mut hasher = FileHasher::new(manifest.format, path);
        if bytes == 0 {
            require_checksum(path, hasher, stored)?;
            continue;
        }
        let file = File::open(folder.join(path))?;
        let mut buffer = vec![0; hasher.piece_bytes().unwrap_or(BUFFER_BYTES).min(bytes) as usize];
        while let start = hasher.count()
            && start < bytes
        {
            if hasher.piece_bytes().is_some() {
                hasher.skip_hole(&file, bytes);
                encoder.write_all(&(hasher.count() - start).to_le_bytes())?;
            }
            let length = (bytes - hasher.count()).min(buffer.len() as u64);
            let piece = &mut buffer[..length as usize];
            file.read_exact_at(piece, hasher.count())?;
            room.add(hasher.count(), piece);
            if !room.is_paid_by(packed_bytes.get()) {
                let mut out = encoder.finish()?;
                pad(&mut out, ROOM_FLOOR_BYTES, room.due())?;
                encoder = zstd::Encoder::new(out, 1)?;
            }
            let offset = hasher.count();
            hasher.update(piece);
            if let Some(gaps) = gaps {
                gaps.fill(path, offset, piece, |gap, _| io::repeat(0).read_exact(gap))?;
            }
            encoder.write_all(piece)?;
        }
        require_checksum(path, hasher, stored)?;
    }
    let mut out = encoder.finish()?;
    pad(&mut out, budget::document_limit(0), weight(manifest))?;
    Ok(out.inner)
}

/// Makes the archive long enough for `unpacked_bytes`. Each frame says where it is, because a record
/// may not name one part twice.
fn pad(out: &mut Counting<impl Write>, floor_bytes: u64, unpacked_bytes: u64) -> io::Result<()> {
    while budget::limit(floor_bytes, out.bytes.get()) < unpacked_bytes {
        let (mut frame, place) = (budget::padding(0, 0, PADDING_STEP_BYTES), out.bytes.get());
        *frame.last_chunk_mut().expect("it is longer") = place.to_le_bytes();
        out.write_all(&frame)?;
    }
    Ok(())
}

/// What a run takes on the disk, where blocks of zeros are holes.
struct Room {
    bytes: u64,
    /// With the zeros that had to be unpacked.
    unpacked_bytes: u64,
    /// In the current file.
    last_counted_block: Option<u64>,
}

impl Room {
    /// A block for each file, link and folder.
    fn for_names_in(manifest: &Manifest) -> Self {
        let paths = || manifest.files.keys().map(String::as_str);
        let new_names = paths().zip([""].into_iter().chain(paths())).map(|(path, previous)| {
            let shared = path.split('/').zip(previous.split('/')).take_while(|it| it.0 == it.1);
            (path.split('/').count() - shared.count()) as u64
        });
        Self {
            bytes: new_names.sum::<u64>() * BLOCK_BYTES,
            unpacked_bytes: 0,
            last_counted_block: None,
        }
    }

    /// The result doesn't depend on how a file is cut into pieces.
    fn add(&mut self, mut offset: u64, mut piece: &[u8]) {
        self.last_counted_block.take_if(|_| offset == 0);
        self.unpacked_bytes += piece.len() as u64;
        while !piece.is_empty() {
            let length = piece.len().min((BLOCK_BYTES - offset % BLOCK_BYTES) as usize);
            let block = Some(offset / BLOCK_BYTES);
            if block != self.last_counted_block
                && piece[..length] != [0; BLOCK_BYTES as usize][..length]
            {
                (self.bytes, self.last_counted_block) = (self.bytes + BLOCK_BYTES, block);
            }
            (offset, piece) = (offset + length as u64, &piece[length..]);
        }
    }

    fn due(&self) -> u64 {
        self.bytes.max(self.unpacked_bytes / ZEROS_PER_BYTE)
    }

    fn is_paid_by(&self, packed_bytes: u64) -> bool {
        self.due() <= budget::limit(ROOM_FLOOR_BYTES, packed_bytes)
    }
}

/// What counts against the archive's budget: all that readers may take into memory. The hosts'
/// outputs are only ever streamed, and what is compressed has a budget of its own on top of this.
fn weight(manifest: &Manifest) -> u64 {
    let weights = manifest.files.iter().map(|(path, stored)| match *stored {
        Stored::File { bytes, .. } if layout::is_compressed(path) => {
            bytes.saturating_mul(WEIGHT_OF_COMPRESSED)
        }
        Stored::File { bytes, .. } if !Path::new(path).starts_with(layout::HOSTS) => bytes,
        _ => 0,
    });
    weights.fold(0, u64::saturating_add)
}

struct Counting<'a, T> {
    inner: T,
    bytes: &'a Cell<u64>,
}

impl<W: Write> Write for Counting<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.inner.write(bytes).inspect(|&count| self.bytes.update(|it| it + count as u64))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

impl<R: Read> Read for Counting<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner.read(buffer).inspect(|&count| self.bytes.update(|it| it + count as u64))
    }
}

pub struct Head {
    pub manifest: Manifest,
    skips_holes: bool,
    pub gaps: Option<Gaps>,
}

/// `packed` is known to be at least `known_bytes` long. Gives its head, and the stream of its files.
pub fn open(packed: impl Read, known_bytes: u64) -> io::Result<(Head, impl Read)> {
    let mut stream = Damaging(budget::decoder(packed)?);
    let (length, limit) = (read_number(&mut stream)?, budget::document_limit(known_bytes));
    let manifest =
        budget::read_at_most(stream.by_ref().take(length & !(SKIPS_HOLES | HAS_GAPS)), limit)?;
    let (manifest, mut gaps) = (Manifest::from_bytes(&manifest).map_err(invalid)?, None);
    if length & HAS_GAPS != 0 {
        let length = read_number(&mut stream)?;
        let list = budget::read_at_most(stream.by_ref().take(length), limit)?;
        gaps = Some(serde_json::from_slice(&list).map_err(invalid)?);
    }
    Ok((Head { manifest, skips_holes: length & SKIPS_HOLES != 0, gaps }, stream))
}

fn read_number(stream: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    stream.read_exact(&mut bytes).map_err(damage).map(|()| u64::from_le_bytes(bytes))
}

/// Which of a run's files are written out. All are checked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Files {
    All,
    /// Readers of the trace need nothing in `hosts/`, which has most of the files and often most of the bytes.
    WithoutHosts,
}

/// `folder` must be empty. Links are made last, so nothing is ever written through one.
pub fn unpack(
    packed: impl Read,
    known_bytes: u64,
    beginning: Option<&File>,
    (folder, files): (&Path, Files),
) -> io::Result<Manifest> {
    let packed_bytes =
        Cell::new(beginning.map(File::metadata).transpose()?.map_or(0, |file| file.len()));
    let (head, stream) = open(Counting { inner: packed, bytes: &packed_bytes }, known_bytes)?;
    let mut stream = BufReader::with_capacity(BUFFER_BYTES as usize, stream);
    match write_files(&head, beginning, &mut stream, &packed_bytes, folder, files) {
        // The folder was empty, so it is the manifest's names that clash.
        Err(error) if matches!(error.kind(), AlreadyExists | NotADirectory | InvalidFilename) => {
            return Err(invalid(error));
        }
        written => written?,
    }
    // This reads any padding that follows.
    stream.fill_buf()?;
    if weight(&head.manifest) > budget::document_limit(packed_bytes.get()) {
        return Err(invalid("its trace is out of all proportion to its size"));
    }
    Ok(head.manifest)
}

/// `packed_bytes` says how much of the archive has been read for `stream`.
fn write_files(
    &Head { ref manifest, skips_holes, ref gaps }: &Head,
    beginning: Option<&File>,
    mut stream: impl BufRead,
    packed_bytes: &Cell<u64>,
    folder: &Path,
    files: Files,
) -> io::Result<()> {
    let is_wanted = |name: &str| files == Files::All || !Path::new(name).starts_with(layout::HOSTS);
    let require_paid = |room: &Room| match room.is_paid_by(packed_bytes.get()) {
        true => Ok(()),
        false if !skips_holes && room.due() > room.bytes => Err(io::Error::other(Error::refused(
            "a run in an earlier format has too many zeros to unpack",
            "fetch it with the version of Tidelock that made it",
        ))),
        false => Err(invalid("its files are out of all proportion to its size")),
    };
    let from_beginning = |gap: &mut [u8], offset: u64| match beginning {
        Some(file) if offset.saturating_add(gap.len() as u64) <= file.metadata()?.len() => {
            file.read_exact_at(gap, offset)
        }
        _ => Err(invalid("a part of its beginning is missing")),
    };
    let (mut room, mut filled) = (Room::for_names_in(manifest), Vec::new());
    stream.fill_buf()?;
    require_paid(&room)?;
    File::create_new(folder.join(MANIFEST))?.write_all(&manifest.to_bytes())?;
    for (name, stored) in &manifest.files {
        let path = folder.join(name);
        if is_wanted(name) {
            fs::create_dir_all(path.parent().unwrap_or(folder))?;
        }
        match *stored {
            Stored::File { bytes, .. } => {
                let (file, mut hasher) = (
                    is_wanted(name).then(|| File::create_new(path)).transpose()?,
                    FileHasher::new(manifest.format, name),
                );
                let (mut to, piece_bytes) =
                    (file.as_ref().map(Sparse::new), hasher.piece_bytes().filter(|_| skips_holes));
                while hasher.count() < bytes {
                    if let Some(piece_bytes) = piece_bytes {
                        let hole = read_number(&mut stream)?;
                        if hole > bytes - hasher.count() || !hole.is_multiple_of(piece_bytes) {
                            return Err(invalid(format!("{name} has no such hole")));
                        }
                        hasher.skip(hole);
                        if let Some(to) = &mut to {
                            to.skip(hole);
                        }
                    }
                    let length = (bytes - hasher.count()).min(piece_bytes.unwrap_or(bytes));
                    let mut from = stream.by_ref().take(length);
                    while let mut piece @ &[_, ..] = from.fill_buf()? {
                        if let Some(gaps) = gaps {
                            piece.clone_into(&mut filled);
                            gaps.fill(name, hasher.count(), &mut filled, from_beginning)?;
                            piece = &filled;
                        }
                        room.add(hasher.count(), piece);
                        require_paid(&room)?;
                        hasher.update(piece);
                        to.as_mut().map(|to| to.write_all(piece)).transpose()?;
                        let length = piece.len();
                        from.consume(length);
                    }
                    if from.limit() > 0 {
                        break;
                    }
                }
                require_checksum(name, hasher, stored)?;
                to.as_mut().map(Write::flush).transpose()?;
            }
            Stored::EmptyFolder {} if is_wanted(name) => fs::create_dir(path)?,
            Stored::EmptyFolder {} | Stored::Link { .. } => {}
        }
    }
    for (name, stored) in &manifest.files {
        if let Stored::Link { link } = stored
            && is_wanted(name)
        {
            symlink(link, folder.join(name))?;
        }
    }
    Ok(())
}

fn require_checksum(name: &str, hasher: FileHasher, stored: &Stored) -> io::Result<()> {
    let is_whole = hasher.finish() == *stored;
    if is_whole { Ok(()) } else { Err(invalid(format!("{name} doesn't match its checksum"))) }
}

/// Wraps a decompressor, and reports its own errors as damage. Errors from the store that feeds it
/// pass through unchanged.
struct Damaging<R>(R);

impl<R: Read> Read for Damaging<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(damage)
    }
}

fn damage(error: io::Error) -> io::Error {
    let is_the_stores = error.get_ref().is_some_and(|cause| cause.is::<Error>());
    if is_the_stores { error } else { invalid(error) }
}
