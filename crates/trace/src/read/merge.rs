//! Several hosts' records as one sequence, by time and then by host. Each host's own order is kept.
//!
//! The hosts are read side by side, in rounds. Each reads ahead by its quota, and the round then
//! yields all that no unread record can come before. A host's next quota follows what it has just
//! yielded, so the hosts come to cover about the same times, however uneven they are.

use std::collections::VecDeque;

use rayon::prelude::*;
use tidelock_protocol::{HostId, Instant};

use super::{Cursor, Entry};
use crate::{Error, Result};

/// What the hosts' quotas come to together, beyond the least that each has.
const ROUND_BYTES: usize = 8 << 20;
const MIN_QUOTA_BYTES: usize = 8 << 10;

/// What is made of a record, and waits in memory for its turn.
pub(crate) trait Item: Send + Sized {
    /// Returns what it holds on the heap.
    fn heap_bytes(&self) -> usize;

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.heap_bytes()
    }
}

impl<A: Send, B: Send, Bytes: AsRef<[u8]> + Send> Item for (A, B, Bytes) {
    fn heap_bytes(&self) -> usize {
        self.2.as_ref().len()
    }
}

struct Lane<'run, T> {
    host: HostId,
    /// `None` once all is read.
    cursor: Option<Cursor<'run>>,
    /// What ended the reading. It is reported once the items before it have had their turn.
    failure: Option<Error>,
    /// Each item has the latest time so far, which keeps the host's order.
    waiting: VecDeque<(Instant, T)>,
    latest: Instant,
    waiting_bytes: usize,
    yielded_bytes: usize,
}

/// Some consecutive items of the sequence.
struct Round<T> {
    /// By lane.
    items: Vec<std::vec::IntoIter<(Instant, T)>>,
    /// The time and the lane of each item, in order.
    order: Vec<(Instant, usize)>,
}

/// Gives `take` what `pick` makes of the records, for as long as it returns `true`.
pub(super) fn merge<'run, T: Item>(
    cursors: impl Iterator<Item = (HostId, Cursor<'run>)>,
    pick: impl Fn(HostId, &Entry<'_>) -> Option<T> + Sync,
    mut take: impl FnMut(T) -> Result<bool>,
) -> Result<()> {
    let mut lanes = Vec::from_iter(cursors.map(|(host, cursor)| Lane::new(host, cursor)));
    let mut next = read_round(&mut lanes, &pick);
    while let Some(round) = std::mem::replace(&mut next, Ok(None))? {
        let goes_on = rayon::in_place_scope(|scope| {
            scope.spawn(|_| next = read_round(&mut lanes, &pick));
            round.give(&mut take)
        })?;
        if !goes_on {
            break;
        }
    }
    Ok(())
}

/// Returns `None` when nothing is left.
fn read_round<T: Item>(
    lanes: &mut Vec<Lane<'_, T>>,
    pick: &(impl Fn(HostId, &Entry<'_>) -> Option<T> + Sync),
) -> Result<Option<Round<T>>> {
    let yielded_bytes: usize = lanes.iter().map(|lane| lane.yielded_bytes).sum();
    let quota =
        |own: usize| MIN_QUOTA_BYTES + own * ROUND_BYTES / yielded_bytes.max(ROUND_BYTES / 4);
    let hungry = lanes.iter_mut().filter(|lane| lane.waiting_bytes < quota(lane.yielded_bytes));
    let hungry = Vec::from_iter(hungry).into_par_iter().with_max_len(4);
    hungry.for_each(|lane| lane.fill(quota(lane.yielded_bytes), pick));
    lanes.retain(|lane| lane.cursor.is_some() || !lane.waiting.is_empty());

    let unread = lanes.iter().enumerate().filter(|(_, lane)| lane.cursor.is_some());
    let frontier = unread.map(|(place, lane)| (lane.latest, place)).min();
    let is_due = |at, place| frontier.is_none_or(|frontier| (at, place) <= frontier);
    let each = lanes.par_iter_mut().enumerate().with_min_len(32);
    let items: Vec<_> = each.map(|(place, lane)| lane.take_while(|at| is_due(at, place))).collect();
    let mut order = Vec::new();
    for (place, items) in items.iter().enumerate() {
        order.extend(items.as_slice().iter().map(|&(at, _)| (at, place)));
    }
    if order.is_empty() {
        return frontier.and_then(|(_, place)| lanes[place].failure.take()).map_or(Ok(None), Err);
    }
    order.par_sort_by_key(|&(at, _)| at);
    Ok(Some(Round { items, order }))
}

impl<'run, T: Item> Lane<'run, T> {
    fn new(host: HostId, cursor: Cursor<'run>) -> Self {
        let (failure, waiting, latest, waiting_bytes, yielded_bytes) = Default::default();
        Self { host, cursor: Some(cursor), failure, waiting, latest, waiting_bytes, yielded_bytes }
    }

    fn fill(&mut self, quota_bytes: usize, pick: impl Fn(HostId, &Entry<'_>) -> Option<T>) {
        while self.waiting_bytes < quota_bytes
            && self.failure.is_none()
            && let Some(cursor) = &mut self.cursor
        {
            match cursor.read() {
                Ok(Some(entry)) => {
                    let Some(item) = pick(self.host, &entry) else { continue };
                    self.latest = self.latest.max(entry.at);
                    self.waiting_bytes += item.bytes();
                    self.waiting.push_back((self.latest, item));
                }
                Ok(None) => self.cursor = None,
                Err(error) => self.failure = Some(error),
            }
        }
        // A host that was busy once must not keep the room for that.
        self.waiting.shrink_to(4 * self.waiting.len());
    }

    fn take_while(&mut self, is_due: impl Fn(Instant) -> bool) -> std::vec::IntoIter<(Instant, T)> {
        let count = self.waiting.iter().take_while(|&&(at, _)| is_due(at)).count();
        let due = Vec::from_iter(self.waiting.drain(..count));
        self.yielded_bytes = due.iter().map(|(_, item)| item.bytes()).sum();
        self.waiting_bytes -= self.yielded_bytes;
        due.into_iter()
    }
}

impl<T> Round<T> {
    /// Returns whether `take` wants more.
    fn give(mut self, mut take: impl FnMut(T) -> Result<bool>) -> Result<bool> {
        for (_, place) in self.order {
            let (_, item) = self.items[place].next().expect("each item is in the order once");
            if !take(item)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
