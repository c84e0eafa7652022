//! Containers that take memory as they fill, and give it back when they empty.

mod buffer;
mod lent;
mod queue;
mod ranges;

use alloc::collections::VecDeque;

pub use self::buffer::{Buffer, Pool, SpareChunks};
pub use self::lent::{LentBytes, LentPart, LentParts};
pub use self::queue::PacketQueue;
pub use self::ranges::Ranges;

/// Frees an empty queue that a burst has left with room for more than `kept` items.
pub fn release_if_empty<T>(queue: &mut VecDeque<T>, kept: usize) {
    if queue.is_empty() && queue.capacity() > kept {
        *queue = VecDeque::new();
    }
}
