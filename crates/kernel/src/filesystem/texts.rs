//! Tells the [hooks](Hooks::on_file_text) what is written to regular files, unless they are plainly binary, or source code.

use core::ops::Range;

use tidelock_protocol::text::{BYTE_ORDER_MARK, Wide, is_control, is_text};

use super::dentry::Dentry;
use crate::hooks::Destination;
use crate::prelude::*;
use crate::task::InputRead;

/// A file is binary from the moment when the first so many bytes written to it have so many control
/// characters, unless they are UTF-16 or UTF-32. Random bytes have 27, and a text has a stray NUL at most.
const HEAD_BYTES: u16 = 256;
const BINARY_CONTROLS: u16 = 16;
/// With no byte order mark, those bytes are wide text only if they have so many ASCII characters.
const WIDE_ASCII_UNITS: u8 = 8;
/// A copy is known for one if its line is among so many bytes of its writer's latest read of an input.
const MAX_QUOTABLE_BYTES: u64 = 16 << 20;
/// So many bytes before that read count too, since they may have waited in a buffer.
const BUFFERED_BYTES: u64 = 64 << 10;

/// What the first bytes that were written to a file have shown.
#[derive(Clone, Copy, Default)]
pub struct Head {
    bytes: u16,
    controls: u16,
    wide: WideHead,
    /// How much has been written, as far as that fits.
    written_bytes: u16,
    /// It is binary, and not only in a header.
    has_binary_body: bool,
}

/// The same bytes as read in each of [`Wide::ALL`].
#[derive(Clone, Copy, Default)]
struct WideHead {
    latest: [u8; 4],
    bytes: u16,
    is_ruled_out: [bool; 4],
    ascii_units: [u8; 4],
}

impl WideHead {
    fn follow(&mut self, byte: u8, is_last: bool) {
        let [_, second, third, fourth] = self.latest;
        (self.latest, self.bytes) = ([second, third, fourth, byte], self.bytes + 1);
        for (place, wide) in Wide::ALL.into_iter().enumerate() {
            let (is_ruled_out, count) =
                (&mut self.is_ruled_out[place], &mut self.ascii_units[place]);
            if !*is_ruled_out
                && usize::from(self.bytes).is_multiple_of(wide.unit_bytes())
                && let Some(unit) = wide.units(&self.latest).last()
            {
                *is_ruled_out = !is_text(unit);
                let is_mark =
                    unit == BYTE_ORDER_MARK && usize::from(self.bytes) == wide.unit_bytes();
                *count += if is_mark { WIDE_ASCII_UNITS } else { (unit < 0x7f).into() };
            }
            *is_ruled_out |= is_last && *count < WIDE_ASCII_UNITS;
        }
    }
}

impl Head {
    pub fn is_binary(self) -> bool {
        self.controls >= BINARY_CONTROLS && self.wide.is_ruled_out == [true; 4]
    }

    /// How many of the next `bytes` of the file are text. Behind a binary header, that is all of each write
    /// with no control character, until any other comes. A database's pages and records all have those.
    fn follow(&mut self, bytes: &[u8]) -> usize {
        if self.has_binary_body {
            return 0;
        }
        self.written_bytes =
            self.written_bytes.saturating_add(bytes.len().try_into().unwrap_or(u16::MAX));
        if self.is_binary() && !bytes.iter().copied().any(is_control) {
            return bytes.len();
        }
        let text_bytes = self.follow_head(bytes);
        self.has_binary_body = self.is_binary() && self.written_bytes > HEAD_BYTES;
        text_bytes
    }

    /// How many of the next `bytes` of the file come before it shows itself to be binary.
    fn follow_head(&mut self, bytes: &[u8]) -> usize {
        if self.is_binary() {
            return 0;
        }
        for (place, byte) in bytes.iter().take((HEAD_BYTES - self.bytes).into()).enumerate() {
            self.bytes += 1;
            self.controls += u16::from(*byte < b' ' && !b"\t\n\r\x1b".contains(byte));
            self.wide.follow(*byte, self.bytes == HEAD_BYTES);
            // Wide text may begin after any line of ASCII.
            if self.controls == 0 && *byte == b'\n' && self.wide.latest.is_ascii() {
                self.wide = WideHead::default();
            }
            if self.is_binary() {
                return place;
            }
        }
        bytes.len()
    }
}

/// The caller is about to put `bytes` in `file`, or has tried to.
pub fn on_write(kernel: &mut Kernel, file: &Dentry, bytes: &[u8]) {
    let Some(regular) = file.regular() else { return };
    let is_log = kernel.filesystem.logs.has(file);
    let length = if is_log { bytes.len() } else { regular.content.borrow_mut().head.follow(bytes) };
    if length == 0 || !is_log && is_installed_module(file) {
        return;
    }
    let destination =
        Destination::File { number: file.number, is_log, is_stderr: is_stderr(kernel, file) };
    if !kernel.on_file_text(destination, &|| file.path(), &bytes[..length]) {
        return;
    }
    // A mapping, or a page that a pipe has borrowed, shows that sign of readiness with no further call.
    let image = &mut regular.content.borrow_mut().image;
    if image.mapped_extent().is_some() || image.with_loans(|loans| loans.iter().next().is_some()) {
        kernel.on_file_read(file.number);
    }
}

fn is_stderr(kernel: &Kernel, file: &Dentry) -> bool {
    let process = kernel.tasks.process(kernel.pid());
    let stderr = process.and_then(|process| process.descriptors.get(Fd(2)).ok());
    let target = stderr.and_then(|stderr| kernel.files[stderr.file].dentry.as_ref());
    target.is_some_and(|target| target.is_same_file(file))
}

/// The caller has read these `bytes` of the open `file`. If that is an input, the caller may be about to copy them.
pub fn on_read(kernel: &mut Kernel, file: FileId, dentry: &Dentry, bytes: Range<u64>) {
    let Some(base) = dentry.regular().and_then(|it| it.content.borrow().image.offset_in_inputs())
    else {
        return;
    };
    let (start, end) = (base + bytes.start, base + bytes.end.min(bytes.start + MAX_QUOTABLE_BYTES));
    let (latest, number) = (&mut kernel.process().latest_input, dentry.number);
    let before = latest.take().filter(|read| (read.number, read.bytes.end) == (number, start));
    let start =
        before.map_or(start, |read| read.bytes.start.max(start.saturating_sub(BUFFERED_BYTES)));
    *latest = Some(InputRead { file, number, bytes: start..end });
}

/// Python's modules quote tracebacks. A name alone says too little, since a log may be called `out.py`.
fn is_installed_module(file: &Dentry) -> bool {
    let holds_packages = |it: Dentry| matches!(&*it.name(), b"site-packages" | b"dist-packages");
    file.name().ends_with(b".py") && file.ancestry().any(holds_packages)
}

/// A write has failed, and left this much. A log on a full disk is where a server says why it gives up.
#[cold]
pub fn on_failed_write(kernel: &mut Kernel, file: &Dentry, rest: &Buffer) {
    if file.regular().is_some_and(|regular| !regular.is_binary()) {
        rest.rest()
            .overhear(kernel, rest.remaining(), |kernel, bytes| on_write(kernel, file, bytes));
    }
}
