//! Reads one part of the ledger, a page at a time.

use std::sync::Arc;

use bytes::Bytes;
use tidelock_ledger::{Cursor, Error, Result, Topic};

use super::{Facts, MAX_PAGE_FACTS, count_at};
use crate::keeper::index::{Entry, Index, Part};
use crate::wire::Position;

#[derive(Clone, Copy)]
pub enum Reader {
    /// It has receipts up to the cursor `kept`, and is shown nothing of a deleted store.
    Client { kept: Cursor },
    /// It may still read a deleted store's own topics, in order to clear it away.
    Duty,
}

pub struct TopicPage {
    pub facts: Vec<Bytes>,
    pub start: Cursor,
    pub next: Cursor,
    pub is_last: bool,
    /// Whether the page lies before the cursor `kept`.
    pub is_kept: bool,
}

impl Reader {
    /// A compaction moves the cursors of the parts that all sweeps share. A duty must not read those again for that, so
    /// its cursors there are positions of the whole journal.
    fn goes_by_position(self, part: Part) -> bool {
        matches!((self, part), (Self::Duty, Part::Outline | Part::Topic(Topic::Catalog)))
    }

    /// How many facts of `part` precede `cursor`.
    fn place(self, index: &Index, part: Part, cursor: Cursor) -> usize {
        if !self.goes_by_position(part) {
            return index.view(part).place(cursor);
        }
        let position = Position { count: cursor.position, digest: cursor.check };
        index.view(part).count_within(index.count_at_most(position))
    }
}

impl Facts {
    /// Whether the journal has a fact of `part` after `from`, or has the deletion that ends a client's wait for one.
    pub fn has_more(&self, part: Part, from: Cursor, reader: Reader) -> bool {
        self.ask(|index| {
            reader.place(index, part, from) < index.view(part).ordinals.len()
                || is_refused(index, part, reader, u64::MAX)
        })
    }

    /// Returns facts of `part` that follow `from` and lie within the confirmed position `limit`. No page spans a
    /// client's cursor `kept`.
    pub async fn read_part(
        self: &Arc<Self>,
        part: Part,
        from: Cursor,
        reader: Reader,
        limit: Position,
    ) -> Result<TopicPage> {
        let (_turn, volume) = (self.readers.acquire().await, self.volume());
        let (count, start, kept, end, wanted) = {
            let index = volume.index();
            let (view, count) = (index.view(part), count_at(&index, limit)?);
            if is_refused(&index, part, reader, count) {
                return Err(Error::deleted());
            }
            let start = reader.place(&index, part, from);
            let kept = if let Reader::Client { kept } = reader { view.place(kept) } else { 0 };
            let end = view.count_within(count).max(start);
            let page_end =
                end.min(start + MAX_PAGE_FACTS).min(if start < kept { kept } else { end });
            (count, start, kept, end, view.ordinals[start..page_end].to_vec())
        };
        let mut facts = self.fetch(&volume, wanted).await?;
        let (after, index) = (start + facts.len(), volume.index());
        let (view, is_last, is_kept) = (index.view(part), after == end, start < kept);
        let shows_absorbed = match part {
            Part::Topic(Topic::Runs(_) | Topic::Inputs(_)) => true,
            Part::Topic(Topic::Entry(_)) => matches!(reader, Reader::Duty),
            _ => false,
        };
        if !shows_absorbed && limit.deletions() > 0 {
            let sweep_of = |fact: &Bytes| Entry::of(0, fact).ok()?.mortal_sweep();
            facts.retain(|fact| sweep_of(fact).is_none_or(|sweep| !index.is_deleted(sweep, count)));
        }
        let mut next = view.cursor(after);
        if reader.goes_by_position(part) {
            let position =
                index.position(view.ordinals.get(after).map_or(count, |&next| next.into()));
            next = Cursor { position: position.count, check: position.digest };
        }
        Ok(TopicPage { facts, start: view.cursor(start), next, is_last, is_kept })
    }
}

/// Whether a client asks for a sweep that one of the first `count` facts deletes.
fn is_refused(index: &Index, part: Part, reader: Reader, count: u64) -> bool {
    let Part::Topic(Topic::Runs(sweep) | Topic::Inputs(sweep)) = part else { return false };
    matches!(reader, Reader::Client { .. }) && index.is_deleted(sweep, count)
}
