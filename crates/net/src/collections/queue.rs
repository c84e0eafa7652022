//! A queue of packets, each with a label, that share one ring of bytes.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use tidelock_protocol::packet::MTU;
use tidelock_protocol::prefetch;

use super::release_if_empty;

pub struct PacketQueue<Label> {
    /// Each with its packet's length.
    labels: VecDeque<(Label, usize)>,
    bytes: VecDeque<u8>,
}

impl<Label> Default for PacketQueue<Label> {
    fn default() -> Self {
        Self { labels: VecDeque::new(), bytes: VecDeque::new() }
    }
}

impl<Label> PacketQueue<Label> {
    pub fn is_empty(&self) -> bool {
        self.labels.is_empty()
    }

    pub fn len(&self) -> usize {
        self.labels.len()
    }

    /// For so many bytes to pass through.
    pub fn prefetch(&self, bytes: usize) {
        prefetch::ends(&self.labels);
        prefetch::bytes(
            self.bytes.as_slices().0.as_ptr(),
            (self.bytes.len().min(MTU) + bytes).min(self.bytes.capacity()),
        );
    }

    /// The packet is `parts`, joined.
    pub fn push(&mut self, label: Label, parts: &[&[u8]]) {
        let before = self.bytes.len();
        parts.iter().for_each(|&part| self.bytes.extend(part));
        self.labels.push_back((label, self.bytes.len() - before));
    }

    pub fn label(&self) -> Option<&Label> {
        self.labels.front().map(|(label, _)| label)
    }

    /// The first packet. It is copied to `scratch` only if it wraps around the ring.
    pub fn front<'a>(&'a self, scratch: &'a mut Vec<u8>) -> &'a [u8] {
        match self.front_parts() {
            (whole, []) => whole,
            (first, second) => join(scratch, first, second),
        }
    }

    pub fn pop(&mut self) -> Option<Label> {
        let (label, length) = self.labels.pop_front()?;
        self.bytes.drain(..length);
        if self.labels.is_empty() {
            // Back to the start of the ring, which is the part that is in the cache.
            self.bytes.clear();
            release_if_empty(&mut self.bytes, 128 << 10);
            release_if_empty(&mut self.labels, 128);
        }
        Some(label)
    }

    pub fn pop_into(&mut self, packet: &mut Vec<u8>) -> Option<Label> {
        self.label()?;
        let (first, second) = self.front_parts();
        join(packet, first, second);
        self.pop()
    }

    fn front_parts(&self) -> (&[u8], &[u8]) {
        let length = self.labels.front().map_or(0, |(_, length)| *length);
        let (first, second) = self.bytes.as_slices();
        (&first[..length.min(first.len())], &second[..length.saturating_sub(first.len())])
    }
}

fn join<'a>(joined: &'a mut Vec<u8>, first: &[u8], second: &[u8]) -> &'a [u8] {
    joined.clear();
    joined.extend_from_slice(first);
    joined.extend_from_slice(second);
    joined
}
