//! Moving bytes from one open file to another, a piece at a time through a buffer of the kernel's.
//!
//! No byte may be read that then can't be written. A file is read at an offset and a pipe is
//! peeked at, and only what the sink took is consumed. Any other source feeds a pipe, and is asked
//! for no more than that has room for. It is asked only once in a call, since a second read could
//! take an error that the call can't return, or join two messages.

use linux_raw_sys::general::{S_IFMT, S_IFREG, SEEK_CUR, SEEK_SET};

use super::{Facility, OpenFiles, Pipe, Transfer};
use crate::prelude::*;
use crate::signal;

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
    fn look(&self, kernel: &mut Kernel, max_bytes: usize) -> Result<Vec<u8>> {
        if let Some(pipe) = self.pipe(&kernel.files) {
            let bytes = pipe.peek(max_bytes);
            pipe.report_read(kernel, bytes.len());
            return if bytes.is_empty() && pipe.has_writers() {
                Err(self.wait(kernel, Events::IN))
            } else {
                Ok(bytes)
            };
        }
        let offset =
            if self.is_seekable(&kernel.files) { Some(self.position(kernel)?) } else { None };
        let (_, buffer) =
            self.transfer(kernel, Events::IN, Buffer::in_kernel(vec![0; max_bytes]), offset)?;
        Ok(buffer.into_bytes())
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

/// Copies one piece, and leaves it in the source too.
pub fn duplicate(
    kernel: &mut Kernel,
    source: &Side,
    sink: &mut Side,
    max_bytes: usize,
) -> Result<usize> {
    if source.pipe(&kernel.files).is_some() {
        sink.require_splicing(&kernel.files, Facility::SpliceTo)?;
        // Between pipes, Linux waits for something to move before it asks who would read it.
        if sink.pipe(&kernel.files).is_some() {
            source.look(kernel, 1)?;
        }
    }
    let max_bytes = max_bytes.min(sink.await_room(kernel)?);
    source.require_splicing(&kernel.files, Facility::SpliceFrom)?;
    let bytes = source.look(kernel, max_bytes.min(PIECE_BYTES.max(source.ready_bytes)))?;
    if bytes.is_empty() {
        return Ok(0);
    }
    sink.require_splicing(&kernel.files, Facility::SpliceTo)?;
    let (written, moved) =
        sink.transfer(kernel, Events::OUT, Buffer::in_kernel(bytes), sink.offset)?;
    // No other record may ever show these bytes.
    kernel.user.absorb_data(&moved.into_bytes());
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
            duplicate(kernel, source, sink, bytes - *done)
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
