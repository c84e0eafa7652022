//! The checksum of a file in a run's folder. It is the file's BLAKE3 hash, except that in `hosts/` each
//! aligned MiB of zeros is counted instead. Holes cost their maker nothing, and so must cost a reader nothing.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use crate::formats::PLAIN_FORMAT;
use crate::{Stored, layout};

const PIECE_BYTES: u64 = 1 << 20;
static ZEROS: [u8; 16 << 10] = [0; _];

#[derive(Default)]
pub struct FileHasher {
    pub(crate) counts_zeros: bool,
    bytes: u64,
    /// How many of the last bytes are zeros that are not hashed yet. They begin where a piece does.
    zeros: u64,
    data: blake3::Hasher,
    /// Where whole pieces of zeros were left out of `data`, and how many bytes.
    gaps: blake3::Hasher,
}

impl FileHasher {
    /// For the file at `path` in a run of that `format`.
    pub fn new(format: u64, path: &str) -> Self {
        let counts_zeros = format != PLAIN_FORMAT && Path::new(path).starts_with(layout::HOSTS);
        Self { counts_zeros, ..Self::default() }
    }

    /// The size of the aligned pieces that may be [skipped](Self::skip), if any may.
    pub fn piece_bytes(&self) -> Option<u64> {
        self.counts_zeros.then_some(PIECE_BYTES)
    }

    /// Takes whole pieces of zeros, in no time.
    pub fn skip(&mut self, bytes: u64) {
        (self.bytes, self.zeros) = (self.bytes + bytes, self.zeros + bytes);
    }

    pub fn count(&self) -> u64 {
        self.bytes
    }

    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = (PIECE_BYTES - self.bytes % PIECE_BYTES) as usize;
            let (part, rest) = bytes.split_at(room.min(bytes.len()));
            if self.counts_zeros
                && (self.bytes - self.zeros).is_multiple_of(PIECE_BYTES)
                && part.chunks(ZEROS.len()).all(|it| *it == ZEROS[..it.len()])
            {
                self.zeros += part.len() as u64;
            } else {
                self.settle_zeros();
                self.data.update(part);
            }
            (self.bytes, bytes) = (self.bytes + part.len() as u64, rest);
        }
    }

    pub fn finish(mut self) -> Stored {
        self.settle_zeros();
        let hash = match self.gaps.count() {
            0 => self.data.finalize(),
            _ => {
                blake3::keyed_hash(self.gaps.finalize().as_bytes(), self.data.finalize().as_bytes())
            }
        };
        Stored::File { bytes: self.bytes, blake3: hash.into() }
    }

    fn settle_zeros(&mut self) {
        let gap = if self.counts_zeros { self.zeros - self.zeros % PIECE_BYTES } else { 0 };
        if gap > 0 {
            self.gaps.update(&self.data.count().to_le_bytes()).update(&gap.to_le_bytes());
        }
        self.zeros -= gap;
        while let count @ 1.. = self.zeros.min(ZEROS.len() as u64) {
            self.data.update(&ZEROS[..count as usize]);
            self.zeros -= count;
        }
    }

    /// Takes the whole pieces of a hole, if one comes next in the first `bytes` of `file`. Reading it
    /// would fill Linux's cache with zeros.
    pub fn skip_hole(&mut self, file: &File, bytes: u64) {
        let data = match seek(file, SeekFrom::Data(self.bytes)) {
            Err(Errno::NXIO) => bytes,
            data => data.unwrap_or(self.bytes).clamp(self.bytes, bytes),
        };
        self.skip(data - data % PIECE_BYTES - self.bytes);
    }

    /// Takes the first `bytes` of `file`.
    pub(crate) fn read(&mut self, file: &File, bytes: u64) -> io::Result<()> {
        let mut buffer = vec![0; bytes.min(PIECE_BYTES) as usize];
        while self.bytes < bytes {
            self.skip_hole(file, bytes);
            let piece = &mut buffer[..(bytes - self.bytes).min(PIECE_BYTES) as usize];
            file.read_exact_at(piece, self.bytes)?;
            self.update(piece);
        }
        Ok(())
    }
}

#[test]
fn a_checksum_depends_on_the_bytes_and_not_on_holes_or_cuts() {
    use crate::{Digest, FORMAT};
    const P: u64 = PIECE_BYTES;

    let mut seen = Vec::new();
    for (places, length) in [
        (&[][..], 0),
        (&[], P - 1),
        (&[], P),
        (&[], P + 1),
        (&[], 2 * P),
        (&[0], 3 * P),
        (&[P], 3 * P),
        (&[2 * P], 3 * P),
        (&[P - 1], P + 5),
        (&[3 * P], 3 * P + 1),
        (&[P - 1, P, 4 * P, 6 * P + 9000], 9 * P + 5),
        (&[P - 1, P, 3 * P, 6 * P + 9000], 9 * P + 5),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(length).unwrap();
        places.iter().for_each(|&place| file.as_file().write_all_at(b"x", place).unwrap());
        let bytes = std::fs::read(&file).unwrap();
        let has_gap = bytes.chunks_exact(P as usize).any(|piece| !piece.contains(&b'x'));
        for (format, path, is_plain) in [
            (PLAIN_FORMAT, "hosts/a", true),
            (FORMAT, "trace/a", true),
            (FORMAT, "hosts/a", !has_gap),
        ] {
            let mut hasher = FileHasher::new(format, path);
            hasher.read(file.as_file(), length).unwrap();
            let stored = hasher.finish();
            for cut in [9999, P as usize, usize::MAX] {
                let mut hasher = FileHasher::new(format, path);
                bytes.chunks(cut).for_each(|part| hasher.update(part));
                assert_eq!(hasher.finish(), stored);
            }
            let Stored::File { blake3, .. } = stored else { unreachable!() };
            assert_eq!(blake3 == Digest::of(&bytes), is_plain);
            assert!(is_plain || !seen.contains(&blake3));
            seen.push(blake3);
        }
    }
}
