//! Writing a file with holes for its zeros. Databases make files that are gigabytes of holes, which
//! cost a guest and a store nothing, and must cost nothing wherever they are copied to.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

const BLOCK_BYTES: u64 = 4096;

/// Writes to a file that is empty at first. Only `flush` gives it the zeros at its end.
pub struct Sparse<'a> {
    file: &'a File,
    length: u64,
}

impl<'a> Sparse<'a> {
    pub fn new(file: &'a File) -> Self {
        Self { file, length: 0 }
    }

    /// As if so many zeros were written.
    pub fn skip(&mut self, bytes: u64) {
        self.length += bytes;
    }
}

impl Write for Sparse<'_> {
    /// Takes as many blocks as are all zeros, or as many as are not.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let is_zero = |block: &[u8]| *block == [0; BLOCK_BYTES as usize][..block.len()];
        let to_boundary = (BLOCK_BYTES - self.length % BLOCK_BYTES) as usize;
        let (first, rest) = bytes.split_at(to_boundary.min(bytes.len()));
        let is_hole = is_zero(first);
        let alike = rest.chunks(BLOCK_BYTES as usize).take_while(|it| is_zero(it) == is_hole);
        let count = first.len() + alike.map(<[u8]>::len).sum::<usize>();
        if !is_hole {
            self.file.write_all_at(&bytes[..count], self.length)?;
        }
        self.length += count as u64;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.set_len(self.length)
    }
}

/// As [`std::fs::copy`] to a new file, but holes are neither read nor written.
pub fn copy_sparse(from: &Path, to: &Path) -> io::Result<()> {
    copy_sparse_file(&File::open(from)?, &File::create_new(to)?)
}

/// The same between open files, of which `to` is empty.
fn copy_sparse_file(mut from: &File, mut to: &File) -> io::Result<()> {
    let metadata = from.metadata()?;
    let mut end = 0;
    while end < metadata.len() {
        let start = match seek(from, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => break,
            start => start?,
        };
        end = seek(from, SeekFrom::Hole(start))?;
        from.seek(io::SeekFrom::Start(start))?;
        to.seek(io::SeekFrom::Start(start))?;
        io::copy(&mut from.take(end - start), &mut to)?;
    }
    to.set_len(metadata.len())?;
    to.set_permissions(metadata.permissions())
}

#[test]
fn zeros_take_no_room_and_read_back() {
    use std::os::unix::fs::MetadataExt;
    let mut bytes = vec![0; 8 << 20];
    for place in [0, 4095, 4096, 70_000, 5 << 20] {
        bytes[place] = 1;
    }
    let folder = tempfile::tempdir().unwrap();
    let [written, copied] = ["written", "copied"].map(|name| folder.path().join(name));
    let file = File::create_new(&written).unwrap();
    let mut sparse = Sparse::new(&file);
    bytes.chunks(9999).try_for_each(|chunk| sparse.write_all(chunk)).unwrap();
    sparse.flush().unwrap();
    copy_sparse(&written, &copied).unwrap();
    for path in [written, copied] {
        assert!(std::fs::read(&path).unwrap() == bytes);
        assert!(path.metadata().unwrap().blocks() < 2048);
    }
}
