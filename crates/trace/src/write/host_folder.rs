//! `hosts/NAME/`: the output of a host's processes, and what they left in their working directory.
//!
//! Names, links and sizes here are a guest's, so none is trusted. A path must lead downwards, and
//! so must a link's target: then no chain of them leads out. What can't be made under those rules
//! is [left out](LeftOut), and stays in the trace.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use tidelock_protocol::record::{Event, FileKind, Stream};

use super::left_out::{LeftOut, Unchanged, UnreadFile};
use super::written::Written;
use crate::error::IoContext;
use crate::layout::stays_below;
use crate::{HostSummary, Result};

/// Holes cost a guest nothing, but have to be checksummed. A file is cut short where its holes
/// would take the host's total past this.
const MAX_HOLE_BYTES: u64 = 4 << 30;
/// Half of what Linux allows. Otherwise what is exported would depend on where the run is stored,
/// and might not fit where it is fetched to.
const MAX_PATH_BYTES: usize = 2048;

pub(super) struct HostFolder {
    path: PathBuf,
    exists: bool,
    /// By file name. Gathered for a block, because no descriptor stays open.
    output: BTreeMap<String, Vec<u8>>,
    /// The file that is being exported, and its length so far.
    exporting: Option<(PathBuf, u64)>,
    /// The name in the last record of a file, if that is a regular one and could be exported.
    last_file: Option<String>,
    hole_bytes: u64,
    /// So many processes, from the first on, are known to have both their files.
    complete_processes: usize,
    written: Written,
    left_out: LeftOut,
}

impl HostFolder {
    pub fn new(path: PathBuf) -> Self {
        let (output, exporting, last_file, written, left_out) = Default::default();
        Self {
            path,
            exists: false,
            output,
            exporting,
            last_file,
            hole_bytes: 0,
            complete_processes: 0,
            written,
            left_out,
        }
    }

    pub fn observe(&mut self, event: &Event<'_>, summary: &HostSummary) -> Result<()> {
        match *event {
            Event::Output { process, stream, bytes, .. } => {
                self.output_of(&summary.label(process), stream).extend_from_slice(bytes);
            }
            Event::File { path, kind, mode, offset, bytes } => {
                // Output has the first claim on a name.
                self.flush()?;
                let name = as_text(path);
                let path = self.create()?.join(&*name);
                let is_usable = is_usable(&name, summary);
                self.last_file = None;
                match is_usable.then(|| self.export(&name, kind, mode, offset, bytes)) {
                    Some(Ok(())) => self.last_file = (kind == FileKind::Regular).then_some(name),
                    Some(Err(error)) if !is_bad_name(&error) => {
                        return Err(error).trying_to("write", &path);
                    }
                    _ => _ = self.left_out.lost.get_or_insert(name),
                }
            }
            Event::Unchanged { path, kind, mode, offset, bytes, input } => {
                let (path, bytes, input) = (as_text(path), bytes.into(), input.into());
                if is_usable(&path, summary) {
                    self.left_out.unchanged.push(Unchanged {
                        path,
                        kind,
                        mode,
                        offset,
                        bytes,
                        input,
                    });
                } else if !is_output(&path, summary) {
                    self.left_out.lost.get_or_insert(path);
                }
            }
            Event::Unread { offset, length, input, input_offset } => {
                if let Some(name) = &self.last_file {
                    let file = self.left_out.unread.entry(name.clone()).or_default();
                    file.input = input.into();
                    file.parts.push((offset..offset.saturating_add(length), input_offset));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Adds `unchanged` files to a `copy` of a host's folder. Returns what is still to be done for them.
    pub fn add_to_copy(copy: &Path, unchanged: &[Unchanged]) -> io::Result<LeftOut> {
        let mut folder = Self::new(copy.into());
        for Unchanged { path, kind, mode, offset, bytes, input } in unchanged {
            match folder.export(path, *kind, *mode, *offset, bytes) {
                Err(error) if !is_bad_name(&error) => return Err(error),
                Err(_) => _ = folder.left_out.lost.get_or_insert(path.clone()),
                Ok(()) if input.is_empty() || *offset == 0 => {}
                Ok(()) => {
                    let file = UnreadFile { input: input.clone(), parts: vec![(0..*offset, 0)] };
                    folder.left_out.unread.insert(path.clone(), file);
                }
            }
        }
        Ok(folder.left_out)
    }

    /// Whether the piece of a file that was just observed, and that has this `end`, was exported.
    pub fn has_file_up_to(&self, end: u64) -> bool {
        self.last_file.is_some()
            && self.exporting.as_ref().is_some_and(|&(_, length)| length >= end)
    }

    pub fn flush(&mut self) -> Result<()> {
        for (name, bytes) in std::mem::take(&mut self.output) {
            let path = self.create()?.join(name);
            let file = File::options().create(true).append(true).open(&path);
            file.and_then(|mut file| file.write_all(&bytes)).trying_to("write", &path)?;
            self.written.expect_more(path, bytes.len() as u64);
        }
        Ok(())
    }

    /// Writes the last output, and gives silent processes their files too.
    pub fn complete(&mut self, summary: &HostSummary) -> Result<()> {
        self.create()?;
        for process in &summary.processes[self.complete_processes..] {
            self.output_of(&process.label(), Stream::Stdout);
            self.output_of(&process.label(), Stream::Stderr);
        }
        self.complete_processes = summary.processes.len();
        self.flush()
    }

    pub fn finish(mut self, summary: &HostSummary) -> Result<(Written, LeftOut)> {
        self.complete(summary).map(|()| (self.written, self.left_out))
    }

    fn output_of(&mut self, label: &str, stream: Stream) -> &mut Vec<u8> {
        self.output.entry(format!("{label}.{}", stream.name())).or_default()
    }

    fn create(&mut self) -> Result<&Path> {
        if !std::mem::replace(&mut self.exists, true) {
            fs::create_dir(&self.path).trying_to("create", &self.path)?;
            self.written.expect(self.path.clone(), 0);
        }
        Ok(&self.path)
    }

    fn export(
        &mut self,
        name: &str,
        kind: FileKind,
        mode: u16,
        offset: u64,
        bytes: &[u8],
    ) -> io::Result<()> {
        let path = &self.path.join(name);
        if let Some(parent) = path.parent() {
            create_folders(parent)?;
        }
        match kind {
            FileKind::Directory => create_folders(path)?,
            FileKind::Link => {
                let target = as_text(bytes);
                let downwards = target.trim_start_matches("./");
                if !stays_below(downwards) {
                    self.left_out.links.push((name.into(), target));
                    return Ok(());
                }
                symlink(downwards, path)?;
            }
            FileKind::Regular => return self.export_piece(name, mode, offset, bytes),
        }
        self.written.expect(path.into(), 0);
        Ok(())
    }

    fn export_piece(&mut self, name: &str, mode: u16, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let path = &self.path.join(name);
        let length = self.exporting.take().filter(|(known, _)| known == path).map(|known| known.1);
        let mode = u32::from(mode) & 0o755 | 0o600;
        let file =
            File::options().write(true).create_new(length.is_none()).mode(mode).open(path)?;
        let length = length.unwrap_or(0);
        let hole_bytes = self.hole_bytes.saturating_add(offset.saturating_sub(length));
        if hole_bytes > MAX_HOLE_BYTES {
            self.exporting = Some((path.into(), length));
            return self.left_out.add_piece(&self.path, name, offset, bytes);
        }
        self.hole_bytes = hole_bytes;
        if offset > length {
            file.set_len(offset)?;
        }
        let length = length.max(offset + bytes.len() as u64);
        self.exporting = Some((path.into(), length));
        self.written.expect(path.into(), length);
        file.write_all_at(bytes, offset)
    }
}

/// `create_dir_all` takes a folder whose `stat` fails for a file in the way, which a guest could have caused.
fn create_folders(path: &Path) -> io::Result<()> {
    match fs::create_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.metadata()?.is_dir() => {
            Ok(())
        }
        other => other,
    }
}

/// A manifest's paths are UTF-8, and two names must not become one. So a byte that is not UTF-8 is
/// written as U+FFFD and two hexadecimal digits, as are the bytes of U+FFFD itself.
fn as_text(name: &[u8]) -> String {
    const ESCAPE: &str = "\u{fffd}";
    let escaped =
        |bytes: &[u8]| bytes.iter().map(|byte| format!("{ESCAPE}{byte:02x}")).collect::<String>();
    let chunks = name.utf8_chunks().map(|chunk| {
        chunk.valid().replace(ESCAPE, &escaped(ESCAPE.as_bytes())) + &escaped(chunk.invalid())
    });
    chunks.collect()
}

fn is_usable(path: &str, summary: &HostSummary) -> bool {
    path.len() <= MAX_PATH_BYTES && stays_below(path) && !is_output(path, summary)
}

fn is_output(path: &str, summary: &HostSummary) -> bool {
    let first = path.split('/').next().unwrap_or(path);
    let label = first.strip_suffix(".stdout").or_else(|| first.strip_suffix(".stderr"));
    label.is_some_and(|label| summary.processes.iter().any(|process| process.label() == label))
}

/// Whether a guest's choice of names can cause the error, and not only the disk.
fn is_bad_name(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, InvalidFilename, NotADirectory, NotFound};
    let is_name =
        matches!(error.kind(), AlreadyExists | InvalidFilename | NotADirectory | NotFound);
    is_name || Errno::from_io_error(error) == Some(Errno::LOOP)
}
