//! A run's folder as one compressed stream: the manifest, and then the bytes of each file that it
//! lists. Names come from the manifest alone, which refuses any that leads out of the folder.

use std::fs::{self, File};
use std::io::ErrorKind::{AlreadyExists, InvalidFilename, NotADirectory};
use std::io::{self, Read, Write};
use std::os::unix::fs::symlink;
use std::path::Path;

use tidelock_inputs::Hash;
use tidelock_trace::layout::{self, MANIFEST};
use tidelock_trace::{Digest, Manifest, Stored};
use tidelock_untrusted::{Sparse, budget, invalid};

/// So a file that is compressed already may shrink to a quarter, and no further.
const WEIGHT_OF_COMPRESSED: u64 = 32;

pub fn pack<W: Write>(folder: &Path, manifest: &Manifest, out: W) -> io::Result<W> {
    let mut out = Counting { out, bytes: 0 };
    let head = manifest.to_bytes();
    out.write_all(&budget::pack(&[&(head.len() as u64).to_le_bytes(), &*head].concat(), 1)?)?;
    let mut out = zstd::Encoder::new(out, 1)?;
    for (path, stored) in &manifest.files {
        if let &Stored::File { bytes, blake3 } = stored {
            copy_checked(path, File::open(folder.join(path))?.take(bytes), &mut out, blake3)?;
        }
    }
    let Counting { mut out, bytes } = out.finish()?;
    io::copy(&mut budget::document_padding(bytes, weight(manifest)).0, &mut out)?;
    Ok(out)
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

struct Counting<W> {
    out: W,
    bytes: u64,
}

impl<W: Write> Write for Counting<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.out.write(bytes).inspect(|&count| self.bytes += count as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// `packed` is `packed_bytes` long. Gives the manifest, and the stream of the files that it lists.
pub fn open(packed: impl Read, packed_bytes: u64) -> io::Result<(Manifest, impl Read)> {
    let (mut stream, mut length) = (Damaging(budget::decoder(packed)?), [0; 8]);
    let limit = budget::document_limit(packed_bytes);
    stream.read_exact(&mut length).map_err(damage)?;
    let head = budget::read_at_most(stream.by_ref().take(u64::from_le_bytes(length)), limit)?;
    Ok((Manifest::from_bytes(&head).map_err(invalid)?, stream))
}

/// `folder` must be empty. Links are made last, so nothing is ever written through one.
pub fn unpack(packed: impl Read, packed_bytes: u64, folder: &Path) -> io::Result<Manifest> {
    let (manifest, packed) = open(packed, packed_bytes)?;
    if weight(&manifest) > budget::document_limit(packed_bytes) {
        return Err(invalid("its trace is out of all proportion to its size"));
    }
    match write_files(&manifest, packed, folder) {
        // The folder was empty, so it is the manifest's names that clash.
        Err(error) if matches!(error.kind(), AlreadyExists | NotADirectory | InvalidFilename) => {
            Err(invalid(error))
        }
        written => written.map(|()| manifest),
    }
}

fn write_files(manifest: &Manifest, mut packed: impl Read, folder: &Path) -> io::Result<()> {
    File::create_new(folder.join(MANIFEST))?.write_all(&manifest.to_bytes())?;
    for (name, stored) in &manifest.files {
        let path = folder.join(name);
        fs::create_dir_all(path.parent().unwrap_or(folder))?;
        match *stored {
            Stored::File { bytes, blake3 } => {
                let file = File::create_new(path)?;
                let mut file = Sparse::new(&file);
                copy_checked(name, packed.by_ref().take(bytes), &mut file, blake3)?;
                file.flush()?;
            }
            Stored::EmptyFolder {} => fs::create_dir(path)?,
            Stored::Link { .. } => {}
        }
    }
    for (name, stored) in &manifest.files {
        if let Stored::Link { link } = stored {
            symlink(link, folder.join(name))?;
        }
    }
    Ok(())
}

fn copy_checked(
    name: &str,
    from: impl Read,
    to: &mut impl Write,
    checksum: Digest,
) -> io::Result<()> {
    let is_whole = Digest::from(blake3::Hash::from(Hash::of_copy(from, to)?)) == checksum;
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
    let is_the_stores = error.get_ref().is_some_and(|cause| cause.is::<crate::Error>());
    if is_the_stores { error } else { invalid(error) }
}
