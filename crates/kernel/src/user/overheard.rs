//! Reading what a call writes, for the kernel's own ends. That leaves no trace, and grows no stack.

use smallvec::SmallVec;

use super::IoVec;
use crate::hooks::Destination;
use crate::prelude::*;

const PIECE_BYTES: u64 = 16 << 10;

/// The ranges of the caller's memory that a [`Buffer`] had left at some moment.
pub struct Rest(SmallVec<[IoVec; 2]>);

impl Buffer {
    pub fn rest(&self) -> Rest {
        Rest(self.ranges().copied().collect())
    }
}

impl Rest {
    /// Gives `visit` the first `bytes` a piece at a time, as far as they can be read.
    pub fn overhear(
        &self,
        kernel: &mut Kernel,
        bytes: usize,
        mut visit: impl FnMut(&mut Kernel, &[u8]),
    ) {
        let mut left = bytes as u64;
        let mut buffer = vec![0; left.min(PIECE_BYTES) as usize];
        for range in &self.0 {
            let length = range.length.min(left);
            for done in (0..length).step_by(PIECE_BYTES as usize) {
                let piece = &mut buffer[..(length - done).min(PIECE_BYTES) as usize];
                if kernel.user.overhear(range.base.wrapping_add(done), piece).is_err() {
                    return;
                }
                visit(kernel, piece);
            }
            left -= length;
        }
    }

    pub fn overhear_as(&self, kernel: &mut Kernel, bytes: usize, destination: Destination) {
        self.overhear(kernel, bytes, |kernel, piece| kernel.on_text(destination, piece));
    }
}
