//! Tells the [hooks](Hooks::on_text) what is written to regular files, unless they are plainly binary.

use super::dentry::Dentry;
use crate::hooks::Destination;
use crate::prelude::*;

/// A file is binary from the moment when the first so many bytes written to it have so many control
/// characters. Random bytes have 27, and a text has a stray NUL at most.
const HEAD_BYTES: u16 = 256;
const BINARY_CONTROLS: u8 = 16;

/// What the first bytes that were written to a file have shown.
#[derive(Clone, Copy, Default)]
pub struct Head {
    bytes: u16,
    controls: u8,
}

impl Head {
    pub fn is_binary(self) -> bool {
        self.controls >= BINARY_CONTROLS
    }

    /// How many of the next `bytes` of the file come before it shows itself to be binary.
    fn follow(&mut self, bytes: &[u8]) -> usize {
        if self.is_binary() {
            return 0;
        }
        for (place, byte) in bytes.iter().take((HEAD_BYTES - self.bytes).into()).enumerate() {
            self.bytes += 1;
            self.controls += u8::from(*byte < b' ' && !b"\t\n\r\x1b".contains(byte));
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
    let destination = Destination::File { number: file.number, is_log };
    if length == 0 || !kernel.on_text(destination, &bytes[..length]) {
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
    if file.regular().is_some_and(|regular| !regular.is_binary()) {
        rest.rest()
            .overhear(kernel, rest.remaining(), |kernel, bytes| on_write(kernel, file, bytes));
    }
}
