//! Where packets lie while they are in flight. Each worker appends those that its hosts send to a log
//! of its own, so a packet costs no allocation, and its bytes are written in order.
//!
//! Nobody counts the packets that are left in a segment of the log. The scheduler knows an LBTS by
//! which a packet must have been delivered, and a segment is used again once the LBTS has passed that
//! time for all of its packets. See journal/packet-log.md.

#![allow(unsafe_code)]

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use tidelock_protocol::{Instant, prefetch};

/// One slow packet keeps a whole segment, so a segment is small.
const SEGMENT_BYTES: usize = 32 << 10;
/// A store that misses the cache holds up all later ones, so the log is fetched this far ahead.
const AHEAD_BYTES: usize = 2048;
/// The processor finds the rest of a longer packet by itself.
const HEAD_BYTES: usize = 768;
const ADDRESS_BITS: u32 = 48;

#[derive(Default)]
#[repr(align(128))]
pub struct PacketLog {
    /// Only their capacity is used, through raw pointers, since other workers read them meanwhile.
    segments: Vec<Vec<u8>>,
    open: Option<OpenSegment>,
    /// The indices of the other segments, by their expiry.
    full: BinaryHeap<Reverse<(Instant, usize)>>,
    /// The indices of those that have expired. The last is the likeliest to be in a cache.
    free: Vec<usize>,
}

struct OpenSegment {
    index: usize,
    used_bytes: usize,
    expiry: Instant,
}

/// A packet in a log, framed as in a mailbox.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoggedPacket {
    pub arrival: Instant,
    /// The frame's address, and above that its length.
    extent: usize,
}

impl PacketLog {
    /// Copies a packet's `frame`, which is kept until `lbts` returns a time after `expiry`. Returns
    /// `None` if it is longer than any packet can be.
    #[inline]
    pub fn append(
        &mut self,
        frame: &[u8],
        arrival: Instant,
        expiry: Instant,
        lbts: impl FnOnce() -> Instant,
    ) -> Option<LoggedPacket> {
        let has_room = |open: &OpenSegment| open.used_bytes + frame.len() <= SEGMENT_BYTES;
        if !self.open.as_ref().is_some_and(has_room) {
            self.open_segment(lbts());
        }
        let open = self.open.as_mut().filter(|open| has_room(open))?;
        let start = self.segments[open.index].as_mut_ptr().wrapping_add(open.used_bytes);
        prefetch::bytes(start.wrapping_add(AHEAD_BYTES), frame.len().min(HEAD_BYTES));
        // SAFETY: the segment has room, and no packet that is still to be read lies in this part.
        unsafe { start.copy_from_nonoverlapping(frame.as_ptr(), frame.len()) };
        open.used_bytes += frame.len();
        open.expiry = open.expiry.max(expiry);
        let extent = start.expose_provenance() | frame.len() << ADDRESS_BITS;
        Some(LoggedPacket { arrival, extent })
    }

    #[cold]
    fn open_segment(&mut self, lbts: Instant) {
        self.full.extend(self.open.take().map(|open| Reverse((open.expiry, open.index))));
        while let Some(first) = self.full.peek_mut()
            && let Reverse((expiry, index)) = *first
            && expiry < lbts
        {
            PeekMut::pop(first);
            self.free.push(index);
        }
        let index = self.free.pop().unwrap_or_else(|| {
            self.segments.push(Vec::with_capacity(SEGMENT_BYTES));
            self.segments.len() - 1
        });
        prefetch::bytes(self.segments[index].as_ptr(), AHEAD_BYTES);
        self.open = Some(OpenSegment { index, used_bytes: 0, expiry: Instant::ZERO });
    }
}

impl LoggedPacket {
    fn start(self) -> *const u8 {
        std::ptr::with_exposed_provenance(self.extent & ((1 << ADDRESS_BITS) - 1))
    }

    pub fn bytes(self) -> usize {
        self.extent >> ADDRESS_BITS
    }

    pub fn prefetch(self) {
        prefetch::bytes(self.start(), self.bytes().min(HEAD_BYTES));
    }

    /// # Safety
    /// The log must live, and the LBTS must not pass the packet's expiry, while the frame is in use.
    pub unsafe fn frame(&self) -> &[u8] {
        // SAFETY: `append` has written these bytes, and by the above they are still there.
        unsafe { std::slice::from_raw_parts(self.start(), self.bytes()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_packet_keeps_its_own_segment_and_no_other() {
        let (mut log, at) = (PacketLog::default(), Instant::from_nanos);
        let slow = log.append(b"slow", at(5000), at(5000), || at(0)).unwrap();
        for now in (0..=5000).map(at) {
            log.append(&[0; 1500], now, now, || now).unwrap();
        }
        // SAFETY: the LBTS has only reached its expiry.
        assert_eq!(unsafe { slow.frame() }, b"slow");
        assert_eq!(log.segments.len(), 2);
        assert!(log.append(&[0; SEGMENT_BYTES + 1], at(5000), at(5000), || at(5000)).is_none());
    }
}
