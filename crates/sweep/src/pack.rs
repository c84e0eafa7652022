//! A run's folder as one compressed stream: the manifest, and then the bytes of each file that it
//! lists. Names come from the manifest alone, which refuses any that leads out of the folder.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::symlink;
use std::path::Path;

use tidelock_trace::layout::MANIFEST;
use tidelock_trace::{Digest, Manifest, Stored};

pub fn pack<W: Write>(folder: &Path, manifest: &Manifest, out: W) -> io::Result<W> {
    let mut out = zstd::Encoder::new(out, 1)?;
    let head = manifest.to_bytes();
    out.write_all(&(head.len() as u64).to_le_bytes())?;
    out.write_all(&head)?;
    for (path, stored) in &manifest.files {
        if let &Stored::File { bytes, blake3 } = stored {
            copy_checked(path, File::open(folder.join(path))?.take(bytes), &mut out, blake3)?;
        }
    }
    out.finish()
}

/// `folder` must be empty. Links are made last, so nothing is ever written through one.
pub fn unpack(packed: impl Read, folder: &Path) -> io::Result<Manifest> {
    let mut packed = zstd::Decoder::new(packed)?;
    let (mut length, mut head) = ([0; 8], Vec::new());
    packed.read_exact(&mut length)?;
    packed.by_ref().take(u64::from_le_bytes(length)).read_to_end(&mut head)?;
    let manifest = Manifest::from_bytes(&head).map_err(invalid)?;
    File::create_new(folder.join(MANIFEST))?.write_all(&head)?;
    for (name, stored) in &manifest.files {
        let path = folder.join(name);
        fs::create_dir_all(path.parent().unwrap_or(folder))?;
        match *stored {
            Stored::File { bytes, blake3 } => {
                let mut file = File::create_new(path)?;
                copy_checked(name, packed.by_ref().take(bytes), &mut file, blake3)?;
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
    Ok(manifest)
}

fn copy_checked(
    name: &str,
    mut from: impl Read,
    to: &mut impl Write,
    checksum: Digest,
) -> io::Result<()> {
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), [0; 64 << 10]);
    while let read @ 1.. = from.read(&mut buffer)? {
        hasher.update(&buffer[..read]);
        to.write_all(&buffer[..read])?;
    }
    let is_whole = Digest::from(hasher.finalize()) == checksum;
    if is_whole { Ok(()) } else { Err(invalid(format!("{name} doesn't match its checksum"))) }
}

fn invalid(problem: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, problem.to_string())
}
