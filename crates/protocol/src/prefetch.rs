//! Software prefetching. None of it can change a result, so a reader may skip every function that
//! has `prefetch` in its name.
//!
//! Between two turns of one host, thousands of others have had theirs, so everything that it
//! touches comes from main memory. Followed pointer by pointer, those cache misses are most of the
//! cost of a run. Requested together, the same lines arrive about ten times as fast. So each turn
//! begins by prefetching what it is likely to need, in this order:
//!
//! | who | what | where |
//! |---|---|---|
//! | the worker | the mailboxes, and the packets that are due | `engine/src/worker.rs` |
//! | the shim, on waking | its own state, and the guest's stack | `shim/src/prefetch/` |
//! | the kernel | the sockets that the packets are for, and the threads that wait on them | the kernel's `prefetch.rs`, which calls `net/src/stack/prefetch.rs` and `record/prefetch.rs` |
//! | the shim, before a guest runs | the pages that the guest has used lately | `shim/src/prefetch/footprint.rs` |
//!
//! Those files decide what is fetched, and when. Elsewhere, a type with private fields only has a
//! short `prefetch` method that names the memory behind it.

use alloc::collections::{BTreeMap, VecDeque};

pub const LINE_BYTES: usize = 64;

/// Any address will do.
#[inline(always)]
pub fn bytes<T>(start: *const T, count: usize) {
    if count > 0 {
        lines(start, (start as usize % LINE_BYTES + count).div_ceil(LINE_BYTES));
    }
}

/// So many cache lines, from the one that holds `start`.
#[inline(always)]
pub fn lines<T>(start: *const T, count: usize) {
    let fetch = |line: usize| {
        branches::prefetch_read_data::<u8, 0>(start.cast::<u8>().wrapping_add(line * LINE_BYTES));
    };
    (0..count / 4).for_each(|group| (0..4).for_each(|line| fetch(4 * group + line)));
    (count / 4 * 4..count).for_each(fetch);
}

#[inline(always)]
pub fn value<T>(value: &T) {
    lines(value, size_of::<T>().div_ceil(LINE_BYTES));
    if align_of::<T>() < LINE_BYTES && size_of::<T>() > align_of::<T>() {
        lines(core::ptr::from_ref(value).wrapping_add(1).wrapping_byte_sub(1), 1);
    }
}

#[inline(always)]
pub fn slice<T>(items: &[T]) {
    bytes(items.as_ptr(), size_of_val(items));
}

/// The first item of a queue, and where its last ends.
#[inline(always)]
pub fn ends<T>(queue: &VecDeque<T>) {
    if queue.capacity() > 0 {
        let first = queue.as_slices().0.as_ptr();
        lines(first, 1);
        queue.back().inspect(|&last| bytes(last, size_of::<T>() + 1));
    }
}

/// Enough of a map for its first look-up, if it is small.
#[inline(always)]
pub fn root<K: Ord, V>(map: &BTreeMap<K, V>) {
    if let Some((key, first)) = map.first_key_value() {
        bytes(key, 2 * size_of::<K>());
        bytes(first, 2 * size_of::<V>());
    }
}

/// How much is about to happen, which decides whether a table is worth fetching whole.
#[derive(Clone, Copy)]
pub struct PrefetchBudget {
    pub events: usize,
    /// Whether a guest is likely to run. Many turns only take an acknowledgment, or send one.
    pub has_calls: bool,
}

impl PrefetchBudget {
    /// What can be fetched in the time of one miss.
    const BYTES_A_MISS: usize = 6 * LINE_BYTES;

    /// For a table in which each event looks something up.
    #[inline(always)]
    pub fn table<T>(self, table: &[T]) {
        if self.has_room_for(size_of_val(table)) {
            slice(table);
        }
    }

    #[inline(always)]
    pub fn has_room_for(self, bytes: usize) -> bool {
        bytes <= self.events * Self::BYTES_A_MISS
    }
}
