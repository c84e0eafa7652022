//! All that one attempt at a call has read from its caller's memory and written there, so that it can be repeated.

use super::{UserMemory, check};
use crate::prelude::*;

/// An attempt that touches more isn't worth repeating.
const MAX_BYTES: usize = 16 << 10;
/// Memory is compared in pieces of this size.
const PIECE_BYTES: usize = 64;

#[derive(Default)]
pub struct Touches {
    reads: Vec<(u64, Vec<u8>)>,
    writes: Vec<(u64, Vec<u8>)>,
    bytes: usize,
}

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Read,
    Write,
}

impl Touches {
    #[cold]
    pub(super) fn add(&mut self, direction: Direction, address: u64, bytes: &[u8]) {
        self.bytes += bytes.len();
        let list = match direction {
            Direction::Read => &mut self.reads,
            Direction::Write => &mut self.writes,
        };
        if self.bytes <= MAX_BYTES {
            list.push((address, bytes.into()));
        }
    }
}

impl UserMemory {
    pub fn begin_noting_touches(&mut self) {
        self.touches = Some(Box::default());
    }

    /// Returns the touches since [`Self::begin_noting_touches`], unless they are too many.
    pub fn take_touches(&mut self) -> Option<Touches> {
        Some(self.touches.take()?.into_inner()).filter(|touches| touches.bytes <= MAX_BYTES)
    }

    /// The present attempt depends on guests' memory that it has not read through here.
    pub fn forbid_repeating(&mut self) {
        self.touches = None;
    }

    /// Whether nobody wants to see accesses, and none needs more than a copy.
    #[inline]
    pub fn may_repeat_touches(&self) -> bool {
        self.accesses.is_none() && self.admitter.is_none()
    }

    /// Makes the writes of `touches` again, if memory still holds what was read. Returns whether it has.
    #[inline]
    pub fn repeat(&self, touches: &Touches) -> bool {
        touches.reads.iter().all(|(address, bytes)| self.holds(*address, bytes))
            && touches
                .writes
                .iter()
                .all(|(address, bytes)| self.platform.write(*address, bytes).is_ok())
    }

    /// Whether `bytes` can be read at `address`.
    pub fn holds(&self, address: u64, bytes: &[u8]) -> bool {
        let mut buffer = [0; PIECE_BYTES];
        check(address, bytes.len()).is_ok()
            && (address..).step_by(PIECE_BYTES).zip(bytes.chunks(PIECE_BYTES)).all(|(at, piece)| {
                let found = &mut buffer[..piece.len()];
                self.platform.read(at, found).is_ok() && found == piece
            })
    }
}
