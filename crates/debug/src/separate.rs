//! The files that gdb opens by itself, such as those of split DWARF. A program names them, and they are
//! no inputs of the run. So gdb is started with the library of `preload.rs`, which has each one checked
//! as it is opened, wherever gdb has found it.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, IntoRawFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tidelock_runner::work_cache;
use tidelock_untrusted::{Escaped, private};

use crate::names;
use crate::supplement::Records;

/// The hidden command that the library starts. It calls [`clean_for_gdb`].
pub const CLEAN_COMMAND: &str = "clean-for-gdb";
/// The environment variable that names gdb's folder.
const FOLDER: &str = "TIDELOCK_FOLDER";
const CRC32_POLYNOMIAL: u32 = 0xedb8_8320;

/// Has `gdb` load the library. The files in `folder` are clean, and its path has no link in it.
pub fn preload(gdb: &mut Command, folder: &Path) -> io::Result<()> {
    gdb.env(FOLDER, folder.join(""));
    // What a wrapper of gdb starts may go on loading it, so its path must never be free for others.
    let mut library = work_cache()?.join("preload.so");
    private::write(&library, include_bytes!(concat!(env!("OUT_DIR"), "/libpreload.so")))?;
    // The loader would split or expand the path, and load whatever anybody has put there.
    if library.to_string_lossy().contains([' ', ':', '$']) {
        library = plain_path_to(&library, folder)?;
    }
    let mut preloaded = std::env::var_os("LD_PRELOAD").unwrap_or_default();
    preloaded.extend([":".as_ref(), library.as_os_str()]);
    gdb.env("LD_PRELOAD", preloaded);
    Ok(())
}

/// It leads through a descriptor of ours. A later process may have the same numbers, but can't guess the name.
fn plain_path_to(file: &Path, folder: &Path) -> io::Result<PathBuf> {
    let name = getrandom::u64().map_err(|it| io::Error::other(it.to_string()))?;
    let name = format!("{name}-preload.so");
    std::os::unix::fs::symlink(std::path::absolute(file)?, folder.join(&name))?;
    let descriptor = File::open(folder)?.into_raw_fd();
    Ok(fs::canonicalize("/proc/self")?.join(format!("fd/{descriptor}/{name}")))
}

/// Returns gdb's folder, in a process that gdb has started.
pub fn folder() -> Option<PathBuf> {
    std::env::var_os(FOLDER).map(PathBuf::from)
}

/// For a process that gdb has started.
pub fn records() -> Option<Records> {
    folder().map(|folder| Records::within(&folder))
}

/// If the file of the standard input needs cleaning, writes a clean copy to that of the standard output.
pub fn clean_for_gdb() -> io::Result<()> {
    let mut original = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut start = [0; 8];
    if original.read_exact_at(&mut start, 0).is_err() || !names::is_object(&start) {
        return Ok(());
    }
    // The offset is gdb's too.
    let (offset, mut bytes) = (original.stream_position()?, Vec::new());
    original.rewind()?;
    original.read_to_end(&mut bytes)?;
    original.seek(io::SeekFrom::Start(offset))?;

    let (checksum, path) = (crc32(&bytes), fs::read_link("/proc/self/fd/0").unwrap_or_default());
    if names::clean(&mut bytes, Escaped::field(path.display()), records().as_ref()) {
        // `.gnu_debuglink` has the checksum of the original.
        bytes.extend(ending_for(checksum, &bytes));
        let mut copy = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        copy.write_all(&bytes)?;
        copy.set_modified(original.metadata()?.modified()?)?;
    }
    Ok(())
}

fn crc32(bytes: &[u8]) -> u32 {
    let mut crc = flate2::Crc::new();
    crc.update(bytes);
    crc.sum()
}

/// What must follow `bytes` to give them this `checksum`, which is worked backwards bit by bit.
fn ending_for(checksum: u32, bytes: &[u8]) -> [u8; 4] {
    let back = |state: u32, _| match state >> 31 {
        0 => state << 1,
        _ => (state ^ CRC32_POLYNOMIAL) << 1 | 1,
    };
    ((0..32).fold(!checksum, back) ^ !crc32(bytes)).to_le_bytes()
}
