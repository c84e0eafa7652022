//! Moving bytes from one open file to another, a piece at a time through a buffer of the kernel's.
//! A pipe gets the very pages of another pipe or of a file, and so fills up as on Linux. Pages that are
//! [lent](crate::lent_page) stay so in sockets too.
//!
//! No byte may be read that then can't be written. A file is read at an offset and a pipe is
//! peeked at, and only what the sink took is consumed. Any other source feeds a pipe, and is asked
//! for no more than that has room for. It is asked only once in a call, since a second read could
//! take an error that the call can't return, or join two messages.

use core::ops::Range;

use linux_raw_sys::general::{S_IFMT, S_IFREG, SEEK_CUR, SEEK_SET};
use tidelock_net::LentParts;

use super::pipe::Page;
use super::{Facility, OpenFiles, Pipe, Transfer};
use crate::prelude::*;
use crate::signal;

const PAGE_BYTES: usize = tidelock_protocol::layout::PAGE_BYTES as usize;
const PIECE_BYTES: usize = 64 << 10;
/// These calls need no memory of the caller's, so one can move gibibytes, which takes real seconds.
/// It rests after each stride, so that timers, signals and other threads go on as they do on Linux.
const STRIDE_BYTES: usize = 4 << 20;
const STRIDE_TIME: Span = Span::from_millis(1);

pub struct Side {
    pub file: FileId,
    /// Used and advanced in place of the file's position.
    pub offset: Option<u64>,
    pub is_nonblocking: bool,
    /// What a source that is read only once has to give, if that is known.
    pub ready_bytes: usize,
}

impl Side {
    pub fn pipe(&self, files: &OpenFiles) -> Option<Rc<Pipe>> {
        files[self.file].object_as()
    }

    pub fn is_seekable(&self, files: &OpenFiles) -> bool {
        files[self.file].object.is_seekable()
    }

    pub fn position(&self, kernel: &mut Kernel) -> Result<u64> {
        let object = kernel.files[self.file].object.clone();
        self.offset.map_or_else(|| object.seek(kernel, self.file, 0, SEEK_CUR), Ok)
    }

    /// As on Linux, a regular file's position is read when the call begins, and stored when it ends.
    pub fn detach_position(&mut self, kernel: &mut Kernel) -> Result<()> {
        let dentry = kernel.files[self.file].dentry.as_ref();
        if dentry.is_some_and(|dentry| dentry.kind() == S_IFREG) && self.is_seekable(&kernel.files)
        {
            self.offset = Some(self.position(kernel)?);
        }
        Ok(())
    }

    pub fn store_position(&self, kernel: &mut Kernel) -> Result<()> {
        let Some(offset) = self.offset else { return Ok(()) };
        let object = kernel.files[self.file].object.clone();
        object.seek(kernel, self.file, offset as i64, SEEK_SET).map(drop)
    }

    /// Files with an anonymous inode, such as an eventfd, have no methods for splicing.
    fn require_splicing(&self, files: &OpenFiles, facility: Facility) -> Result<(), Errno> {
        let file = &files[self.file];
        let has_type = file.dentry.is_some() || file.object.mode_and_inode().0 & S_IFMT != 0;
        if has_type && file.object.has(facility) { Ok(()) } else { Err(Errno::EINVAL) }
    }

    /// How much a sink is sure to take. A pipe must have a reader, and some room.
    fn await_room(&self, kernel: &mut Kernel) -> Result<usize> {
        let Some(pipe) = self.pipe(&kernel.files) else { return Ok(usize::MAX) };
        pipe.require_readers(kernel)?;
        match pipe.room_bytes() {
            0 => Err(self.wait(kernel, Events::OUT)),
            bytes => Ok(bytes),
        }
    }

    fn wait(&self, kernel: &mut Kernel, interest: Events) -> Error {
        let object = kernel.files[self.file].object.clone();
        if self.is_nonblocking { Errno::EAGAIN.into() } else { object.wait_for(kernel, interest) }
    }

    /// Calls the object's `read` or `write`, and waits by the object's rules.
    fn transfer(
        &self,
        kernel: &mut Kernel,
        direction: Events,
        buffer: Buffer,
        offset: Option<u64>,
    ) -> Result<(usize, Buffer)> {
        let object = kernel.files[self.file].object.clone();
        let mut transfer = Transfer { buffer, offset, is_nonblocking: true };
        let outcome = match direction {
            Events::IN => object.read(kernel, self.file, &mut transfer),
            _ => object.write(kernel, self.file, &mut transfer),
        };
        match outcome {
            Err(Error::Errno(Errno::EAGAIN)) => Err(self.wait(kernel, direction)),
            outcome => Ok((outcome? as usize, transfer.buffer)),
        }
    }

    /// The next bytes of a source. They are empty at its end.
    fn look(&self, kernel: &mut Kernel, max_bytes: usize) -> Result<(Vec<u8>, LentParts)> {
        if let Some(pipe) = self.pipe(&kernel.files) {
            let bytes = pipe.peek(max_bytes);
            pipe.report_read(kernel, bytes.len());
            return if bytes.is_empty() && pipe.has_writers() {
                Err(self.wait(kernel, Events::IN))
            } else {
                let lent = pipe.peek_lent(bytes.len());
                Ok((bytes, lent))
            };
        }
        let offset =
            if self.is_seekable(&kernel.files) { Some(self.position(kernel)?) } else { None };
        let buffer = Buffer::in_kernel(vec![0; max_bytes], LentParts::default());
        let (bytes, mut lent) = self.transfer(kernel, Events::IN, buffer, offset)?.1.into_bytes();
        let (open, offset) = (&kernel.files[self.file], offset.unwrap_or(0));
        for part in split_at_pages(offset, bytes.len()) {
            let position = part.start as u64;
            if let Some(page) = open.object.lend(open, offset + position, &bytes[part]) {
                lent.append(position, &page.as_parts(), 0..PAGE_BYTES as u64);
            }
        }
        Ok((bytes, lent))
    }

    fn consume(&mut self, kernel: &mut Kernel, bytes: usize) -> Result<()> {
        if let Some(pipe) = self.pipe(&kernel.files) {
            pipe.consume(kernel, bytes);
        } else if let Some(offset) = &mut self.offset {
            *offset += bytes as u64;
        } else if self.is_seekable(&kernel.files) {
            let position = self.position(kernel)? + bytes as u64;
            kernel.files[self.file].object.clone().seek(
                kernel,
                self.file,
                position as i64,
                SEEK_SET,
            )?;
        }
        Ok(())
    }
}

/// Cuts `length` bytes that lie at `offset` in a file where its pages end.
fn split_at_pages(offset: u64, length: usize) -> impl Iterator<Item = Range<usize>> {
    let skipped = offset as usize % PAGE_BYTES;
    let starts = (0..skipped + length).step_by(PAGE_BYTES).filter(move |_| length > 0);
    starts.map(move |at| at.saturating_sub(skipped)..length.min(at + PAGE_BYTES - skipped))
}

/// Copies one piece, and leaves it in the source too. The caller takes it out of there if it `is_moved`.
pub fn duplicate(
    kernel: &mut Kernel,
    source: &Side,
    sink: &mut Side,
    max_bytes: usize,
    is_moved: bool,
) -> Result<usize> {
    if source.pipe(&kernel.files).is_some() {
        sink.require_splicing(&kernel.files, Facility::SpliceTo)?;
        // Between pipes, Linux waits for something to move before it asks who would read it.
        if sink.pipe(&kernel.files).is_some() {
            source.look(kernel, 1)?;
        }
    }
    let room_bytes = sink.await_room(kernel)?;
    source.require_splicing(&kernel.files, Facility::SpliceFrom)?;
    let (from, to) = (source.pipe(&kernel.files), sink.pipe(&kernel.files));
    // A piece for a pipe must not end within a page, which would then take two of its places.
    let piece_bytes = match (&from, source.offset, &to) {
        (Some(_), _, Some(_)) => usize::MAX,
        (None, Some(offset), Some(_)) => PIECE_BYTES - offset as usize % PAGE_BYTES,
        _ => PIECE_BYTES.max(source.ready_bytes),
    };
    let (bytes, lent) = source.look(kernel, max_bytes.min(room_bytes).min(piece_bytes))?;
    if bytes.is_empty() {
        return Ok(0);
    }
    sink.require_splicing(&kernel.files, Facility::SpliceTo)?;
    let (open, max_pages) = (&kernel.files[source.file], room_bytes / PAGE_BYTES);
    let is_file = open.dentry.as_ref().is_some_and(|it| it.regular().is_some());
    if let Some(to) = to.filter(|_| from.is_some() || is_file) {
        let pages = match from {
            Some(from) => from.peek_pages(bytes.len(), max_pages, is_moved),
            None => {
                let parts = split_at_pages(source.offset.unwrap_or(open.position), bytes.len());
                let page = |part: Range<usize>| {
                    let lent = lent.slice(part.start as u64..part.end as u64);
                    Page::spliced(bytes[part].to_vec(), lent)
                };
                parts.take(max_pages).map(page).collect()
            }
        };
        let added = to.add_pages(kernel, pages);
        kernel.user.absorb_data(&bytes[..added]);
        return Ok(added);
    }
    let (written, moved) =
        sink.transfer(kernel, Events::OUT, Buffer::in_kernel(bytes, lent), sink.offset)?;
    // No other record may ever show these bytes.
    kernel.user.absorb_data(&moved.into_bytes().0);
    sink.offset = sink.offset.map(|offset| offset + written as u64);
    Ok(written)
}

/// Moves up to `bytes`. With a pipe on either side it waits only until it can move something;
/// otherwise it waits for the sink to take all, and `done` counts what all attempts have moved.
pub fn pump(
    kernel: &mut Kernel,
    source: &mut Side,
    sink: &mut Side,
    bytes: usize,
    done: &mut usize,
) -> SyscallResult {
    if bytes == 0 {
        return sink.await_room(kernel).and(Ok(0));
    }
    let is_patient = source.pipe(&kernel.files).is_none() && sink.pipe(&kernel.files).is_none();
    let is_read_once = source.pipe(&kernel.files).is_none() && !source.is_seekable(&kernel.files);
    let rest_from = *done + STRIDE_BYTES;
    while *done < bytes {
        let step = if *done < rest_from {
            duplicate(kernel, source, sink, bytes - *done, true)
        } else {
            kernel.wake_at(kernel.now + STRIDE_TIME);
            Err(Error::Block(Interruption::Restartable))
        };
        match step {
            Ok(0) => break,
            Ok(moved) => {
                source.consume(kernel, moved)?;
                *done += moved;
                if is_read_once {
                    break;
                }
                // Each piece is a transfer of its own, with the flag and timeout that hold by then.
                kernel.forget_inner_states();
                sink.is_nonblocking |= kernel.files[sink.file].is_nonblocking();
            }
            Err(error @ Error::Block(_)) if is_patient && !signal::is_interrupted(kernel) => {
                return Err(error);
            }
            Err(error) if *done == 0 => return Err(error),
            Err(_) => break,
        }
    }
    Ok(*done as u64)
}
