//! A blob: the traces of one job's runs. It begins with their results, so that a ledger that has lost
//! those can get them back.
//!
//! ```text
//! tidelock blob 1 │ length (8) │ a frame of facts │ length (8) │ a run's archive │ length (8) │ …
//! ```
//!
//! The facts are the sweep's name, then the result of each run in turn, and then any doubts about those runs' results.
//! Lengths are little-endian.

use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use tidelock_inputs::Hash;
use tidelock_ledger::{Attempt, Blob, Body, Content, Event, Fact, Held, Outcome};
use tidelock_ledger::{BlobCopy, ByteStream, Error, Ran, RunId, Shelves, collect};
use tidelock_trace::{Manifest, Part};
use tidelock_untrusted::{budget, invalid};

use crate::archive;
use crate::beginning::{Gaps, open_part};

const HEADER: &[u8] = b"tidelock blob 1\n";

pub enum Archive {
    Packed(Vec<u8>),
    /// A run's folder, which is too large to be packed in memory.
    Folder(PathBuf, Box<Manifest>, Option<Gaps>),
    /// No archive, but the parts of a run's folder that make up a beginning (`beginning.rs`).
    Parts(PathBuf, Vec<Part>),
}

/// A blob with all that it says of itself.
pub struct Opened {
    pub content: Content,
    pub blob: Blob,
    pub head: Vec<Fact>,
}

/// Fills `file`, which is empty. `head` has a result for each of `archives`. Blocks.
pub fn write(file: File, head: &[Fact], archives: &[Archive]) -> io::Result<Opened> {
    let mut out = BufWriter::with_capacity(1 << 20, &file);
    out.write_all(HEADER)?;
    for section in [&Archive::Packed(Fact::encode_all(head))].into_iter().chain(archives) {
        match section {
            Archive::Packed(bytes) => {
                out.write_all(&(bytes.len() as u64).to_le_bytes())?;
                out.write_all(bytes)?;
            }
            Archive::Parts(folder, parts) => {
                for part in parts {
                    io::copy(&mut open_part(folder, part)?, &mut out)?;
                }
            }
            Archive::Folder(folder, manifest, gaps) => {
                out.write_all(&[0; 8])?;
                let start = out.stream_position()?;
                archive::pack(folder, manifest, gaps.as_ref(), &mut out)?;
                file.write_all_at(&(out.stream_position()? - start).to_le_bytes(), start - 8)?;
            }
        }
    }
    out.into_inner()?;
    open(file)
}

/// Reads all of `file`. Blocks.
pub fn open(file: File) -> io::Result<Opened> {
    let content = Content::of_file(file.try_clone()?)?;
    let mut file = &file;
    file.rewind()?;
    if budget::read_at_most(file.take(HEADER.len() as u64), HEADER.len() as u64)? != HEADER {
        return Err(invalid("it is no blob of format 1"));
    }
    let mut section = || {
        let mut length = [0; 8];
        file.read_exact(&mut length).map_err(invalid)?;
        let (start, length) = (file.stream_position()?, u64::from_le_bytes(length));
        let end = start.checked_add(length).filter(|&end| end <= content.bytes);
        io::Result::Ok((start..end.ok_or_else(|| invalid("it is cut short"))?, file.take(length)))
    };
    let head = budget::read_at_most(section()?.1, content.bytes)?;
    let (head, mut runs) = (Fact::decode_all(&head, "its head").map_err(invalid)?, Vec::new());
    for (run, ran) in results_in(&head) {
        let (range, bytes) = section()?;
        let has_failed = !matches!(ran.outcome, Outcome::Passed | Outcome::Undecided);
        let (run, hash) = (run.clone(), Hash::of_stream(bytes)?);
        runs.push(Held { run, digest: ran.digest, has_failed, range, hash });
    }
    Ok(Opened { blob: Blob { hash: content.hash, bytes: content.bytes, runs }, content, head })
}

/// Returns what the facts say of the blob in `file`, or if they contradict each other, what it says itself.
pub async fn settled(said: &Blob, file: &File) -> Blob {
    let is_in_order = said.runs.is_sorted_by(|one, next| one.range.end <= next.range.start);
    let Some(file) = file.try_clone().ok().filter(|_| !is_in_order) else { return said.clone() };
    crate::blocking(move || open(file)).await.map_or_else(|_| said.clone(), |opened| opened.blob)
}

pub fn results_in(head: &[Fact]) -> impl Iterator<Item = (&RunId, &Ran)> {
    head.iter().filter_map(|fact| match &fact.body {
        Body::Attempt(Attempt { run, event: Event::Ran(ran), .. }) => Some((run, ran)),
        _ => None,
    })
}

/// Reads only the facts with which `copy` begins. They have a checksum of their own.
pub(crate) async fn read_head(shelves: &dyn Shelves, copy: &BlobCopy) -> Result<Vec<Fact>, Error> {
    read_head_by(copy, |range| shelves.read(copy, Some(range))).await
}

/// The same, for a caller that can `read_range` of the copy in its own way.
pub async fn read_head_by<F: Future<Output = Result<ByteStream, Error>>>(
    copy: &BlobCopy,
    read_range: impl Fn(Range<u64>) -> F,
) -> Result<Vec<Fact>, Error> {
    let (name, read_range) = (&copy.key(), &read_range);
    let read = |start: u64, bytes: u64| async move {
        let end = start.checked_add(bytes).filter(|&end| start < end && end <= copy.bytes);
        let range = start..end.ok_or_else(|| Error::Damaged(name.clone()))?;
        collect(read_range(range).await?, bytes, name).await
    };
    let length = read(HEADER.len() as u64, 8).await?.try_into().map_or(0, u64::from_le_bytes);
    Fact::decode_all(&read(HEADER.len() as u64 + 8, length).await?, name)
}

#[test]
fn the_encoding_is_that_of_its_number() {
    let fact = Fact::of_fleet(Body::Withdrawn { orders: Vec::new() });
    let (file, head) =
        (tempfile::tempfile().unwrap(), Fact::encode_all(std::slice::from_ref(&fact)));
    let written = write(file, &[fact], &[Archive::Packed(b"run".into())]).unwrap();
    let sample =
        [&b"tidelock blob 1\n\x20\0\0\0\0\0\0\0"[..], &head, b"\x03\0\0\0\0\0\0\0run"].concat();
    assert_eq!(written.blob.hash, Hash::of(&sample));
}
