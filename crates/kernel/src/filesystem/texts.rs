//! Tells the [hooks](Hooks::on_text) what is written to regular files.

use super::dentry::Dentry;
use crate::hooks::Destination;
use crate::prelude::*;

/// A file is binary from the moment when the first so many bytes written to it have so many control
/// characters. Random bytes have 27, and a text in UTF-8 has a stray NUL at most.
const HEAD_BYTES: u16 = 256;
const BINARY_CONTROLS: u16 = 16;

/// What the first bytes that were written to a file have shown.
#[derive(Clone, Copy, Default)]
pub struct Head {
    bytes: u16,
    controls: u16,
}

impl Head {
    pub fn is_binary(self) -> bool {
        self.controls >= BINARY_CONTROLS
    }

    /// Returns whether the file is binary, with its next `bytes`.
    fn follow(&mut self, bytes: &[u8]) -> bool {
        for byte in bytes.iter().take((HEAD_BYTES - self.bytes).into()) {
            self.bytes += 1;
            self.controls += u16::from(*byte < b' ' && !b"\t\n\r\x1b".contains(byte));
        }
        self.is_binary()
    }
}

/// The caller is about to put `bytes` in `file`, or has tried to.
pub fn on_write(kernel: &mut Kernel, file: &Dentry, bytes: &[u8]) {
    let Some(regular) = file.regular() else { return };
    let is_log = kernel.filesystem.logs.has(file);
    let destination = Destination::File { number: file.number, is_log };
    if !is_log && regular.content.borrow_mut().head.follow(bytes) {
        return kernel.on_binary(kernel.pid(), destination, bytes);
    }
    if bytes.is_empty() || !kernel.on_text(destination, bytes) {
        return;
    }
    // A mapping, or a page that a pipe has borrowed, shows that sign of readiness with no further call.
    let image = &mut regular.content.borrow_mut().image;
    if image.mapped_extent().is_some() || image.with_loans(|loans| loans.iter().next().is_some()) {
        kernel.on_file_read(file.number);
    }
}

/// A write has failed, and left this much. A log on a full disk is where a server says why it gives up.
#[cold]
pub fn on_failed_write(kernel: &mut Kernel, file: &Dentry, rest: &Buffer) {
    rest.rest().overhear(kernel, rest.remaining(), |kernel, bytes| on_write(kernel, file, bytes));
}
