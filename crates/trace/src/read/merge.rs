//! Several hosts' records as one sequence, by time and then by host. Each host's own order is kept.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidelock_protocol::{HostId, Instant};

use super::{Cursor, Entry};
use crate::Result;

/// Yields what `pick` makes of the records. Those that it passes over cost no sorting.
pub(super) struct Merged<'run, T, F> {
    hosts: Vec<(HostId, Cursor<'run>, Option<T>)>,
    /// The time and place of each host that has an item waiting.
    order: BinaryHeap<Reverse<(Instant, usize)>>,
    pick: F,
}

impl<'run, T, F: FnMut(HostId, &Entry<'_>) -> Option<T>> Merged<'run, T, F> {
    pub fn new(cursors: impl Iterator<Item = (HostId, Cursor<'run>)>, pick: F) -> Result<Self> {
        let hosts = cursors.map(|(host, cursor)| (host, cursor, None)).collect();
        let mut merged = Self { hosts, order: BinaryHeap::new(), pick };
        (0..merged.hosts.len()).try_for_each(|place| merged.refill(place))?;
        Ok(merged)
    }

    fn refill(&mut self, place: usize) -> Result<()> {
        let (host, cursor, waiting) = &mut self.hosts[place];
        while let Some(entry) = cursor.read()? {
            *waiting = (self.pick)(*host, &entry);
            if waiting.is_some() {
                self.order.push(Reverse((entry.at, place)));
                break;
            }
        }
        Ok(())
    }
}

impl<T, F: FnMut(HostId, &Entry<'_>) -> Option<T>> Iterator for Merged<'_, T, F> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Result<T>> {
        let Reverse((_, place)) = self.order.pop()?;
        let item = self.hosts[place].2.take()?;
        Some(self.refill(place).map(|()| item))
    }
}
