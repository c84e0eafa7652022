//! The audit holds in memory only the sweeps that it is working on, which are *open*. Of any other it keeps a
//! [`Summary`], and reads its facts again when it has news, when a shelf [lacks its copies](super::confirming), or when
//! its turn has come.
//!
//! In an open sweep, a blob that a change may bear on is first *screened*, with many others. Only one that still
//! needs a step after that gets a chore of its own, or if it is small and lacks a copy, a place in a *batch*.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelock_ledger::{BlobCopy, Body, Event, Fact, Hash, Holdings, Id, Standing};
use tokio::time::Instant;

use super::divergence::Divergences;
use super::inventory::{BlobKey, Depth, Finding, Inventory, Record, Verdict};
use super::report::Tally;
use super::ring::Ring;
use super::shelves::{Capacity, Contact, Reach, Shelf};
use super::steps::{Case, Step};
use super::stores::Contents;

/// A sweep stays open for so long after it had news or was asked about, and for so long while all its steps fail.
const STAY: Duration = Duration::from_secs(60);

pub struct OpenSweep {
    pub holdings: Holdings,
    pub divergences: Divergences,
    pub records: BTreeMap<Id, Record>,
    /// The blobs that are still to be screened.
    pub changed: Ring,
    /// Those for which there is a promising step, and those for which there is only another try.
    pub needy: [Ring; 2],
    /// Those whose next step is a [small copy](Step::is_small_copy). They are copied in batches.
    pub uncopied: Ring,
    /// Those for which there is a step that only the elected keeper takes.
    pub left: BTreeSet<Hash>,
    /// Those that are being screened or tended.
    pub busy: BTreeSet<Hash>,
    /// Those of them that have changed meanwhile, and are to be screened when they are released.
    pub changed_while_busy: BTreeSet<Hash>,
    /// How many it has in the ledger, which is a measure of its memory.
    pub facts: usize,
    pub contents: Contents,
    pub wanted_at: Option<Instant>,
    pub progressed_at: Instant,
}

pub struct Summary {
    pub tally: Tally,
    contents: Contents,
    pub closed_at: Instant,
    /// For how many blobs a promising step may have been left, because the sweep had to make way.
    pub unfinished_blobs: usize,
    /// Whether nothing was left to do for it, so that it holds for as long as its shelves have the same copies.
    pub is_settled: bool,
    /// The copies that are not simply present, or lost, or on a silent shelf.
    exceptions: BTreeMap<Id, Record>,
}

impl OpenSweep {
    pub fn new(now: Instant) -> Self {
        let (holdings, divergences, records, changed, needy, uncopied, left, busy) =
            Default::default();
        let (facts, wanted_at, progressed_at) = (0, None, now);
        Self {
            holdings,
            divergences,
            records,
            changed,
            needy,
            uncopied,
            left,
            busy,
            changed_while_busy: BTreeSet::new(),
            facts,
            contents: Contents::default(),
            wanted_at,
            progressed_at,
        }
    }

    /// A copy that is new is taken to be known since `known_at`.
    pub fn apply(&mut self, fact: &Fact, known_at: Instant) {
        let is_sound = |holdings: &Holdings, copy| holdings.standing(copy) == Standing::Sound;
        let judged = match &fact.body {
            Body::Attempt(attempt) => {
                if let Event::Ran(ran) | Event::Screened(ran) = &attempt.event {
                    let ended_ms = attempt.id.started_ms.saturating_add(ran.took_ms);
                    self.contents.last_result_ms = self.contents.last_result_ms.max(Some(ended_ms));
                    self.contents.results += u64::from(!ran.is_rerun);
                }
                return self.divergences.apply(attempt);
            }
            Body::Copy(copy) => {
                self.records.entry(copy.id).or_insert(Record::new(copy.blob, known_at));
                None
            }
            &Body::Lost { copy, .. } | &Body::Found { copy, .. } => {
                Some((copy, is_sound(&self.holdings, copy)))
            }
            _ => None,
        };
        if let Some(blob) = self.holdings.apply(fact)
            && self.holdings.get(blob).is_some()
        {
            self.changed.push(blob);
        }
        // Whoever changes a copy's standing has looked at it later than we have.
        if let Some((copy, was_sound)) = judged
            && was_sound != is_sound(&self.holdings, copy)
        {
            self.records.entry(copy).and_modify(|record| record.finding = None);
        }
    }

    pub fn copy(&self, id: Id) -> Option<&BlobCopy> {
        self.holdings.get(self.records.get(&id)?.blob)?.copies.iter().find(|copy| copy.id == id)
    }

    pub fn change_all(&mut self) {
        for (blob, _) in self.holdings.blobs() {
            self.changed.push(blob);
        }
    }

    /// The blobs that may need a step. Some come twice.
    pub fn unsettled(&self) -> impl Iterator<Item = Hash> {
        let queued =
            [&self.changed, &self.uncopied].into_iter().chain(&self.needy).flat_map(Ring::iter);
        queued.chain(self.busy.iter().copied())
    }

    pub fn has_work(&self) -> bool {
        self.unsettled().next().is_some()
    }

    pub fn is_wanted(&self, now: Instant) -> bool {
        self.wanted_at.is_some_and(|at| now < at + STAY)
    }

    /// Whether it had better make way for another sweep, though it may have work left.
    pub fn is_stuck(&self, now: Instant) -> bool {
        !self.is_wanted(now) && now >= self.progressed_at + STAY
    }
}

impl Inventory {
    /// Takes in a sweep whose facts have just been read. What was seen of its copies before still counts.
    pub fn open(&mut self, sweep: Hash, mut open: OpenSweep) {
        let mut summary = self.summaries.remove(&sweep);
        for copy in open.holdings.copies() {
            let was_known = self.claims.add(sweep, copy.id);
            let Some(summary) = summary.as_mut().filter(|_| was_known) else { continue };
            let record = open.records.get_mut(&copy.id).expect("each copy has one");
            // A demand for all bytes holds for the copies that were known by then, until it has been met.
            let is_finished = summary.unfinished_blobs == 0;
            let known_at = if is_finished { summary.closed_at } else { self.began };
            record.known_at = record.known_at.min(known_at);
            if let Some(exception) = summary.exceptions.remove(&copy.id) {
                *record = exception;
                record.finding = None;
            } else if !open.holdings.was_ever_doubted(copy.id) {
                record.finding = self.finding_in(summary, &copy.shelf);
            }
        }
        open.change_all();
        self.sweeps.insert(sweep, open);
    }

    /// Returns the least that is known of any of the summary's ordinary copies on `shelf`.
    fn finding_in(&self, summary: &Summary, shelf: &str) -> Option<Finding> {
        let is_confirmed = summary.is_settled
            && self.shelves.get(shelf).is_some_and(|shelf| {
                shelf.is_confirmed && shelf.heeded.1 == self.trusted_since(&shelf.server.name)
            });
        let since =
            self.trusted_since(shelf).filter(|at| *at <= summary.closed_at || is_confirmed)?;
        let Tally { oldest_look, oldest_read, has_unread_copies, .. } = summary.tally;
        let read_at = oldest_read.filter(|_| !has_unread_copies);
        Some(Finding { verdict: Verdict::Present, at: since.max(oldest_look?), read_at })
    }

    /// Leaves only the summary of a sweep that has no busy blob. Returns the rest, which takes a while to drop.
    pub fn close(&mut self, sweep: Hash, now: Instant) -> OpenSweep {
        self.heed_shelves(now);
        let open = &self.sweeps[&sweep];
        let is_exception = |copy: &&BlobCopy| {
            let record = &open.records[&copy.id];
            let is_unseen = open.holdings.standing(copy.id) == Standing::Sound
                && matches!(self.reach(&copy.shelf, now), Reach::Answers { .. })
                && self.finding(sweep, copy).is_none_or(|it| it.verdict != Verdict::Present);
            is_unseen || record.has_trouble()
        };
        let exceptions = open.holdings.copies().filter(is_exception);
        let exceptions =
            BTreeMap::from_iter(exceptions.map(|copy| (copy.id, open.records[&copy.id].clone())));
        let tally = Tally::of(self, sweep, now, now);
        let summary = Summary {
            is_settled: tally.is_settled()
                && exceptions.is_empty()
                && !open.has_work()
                && open.left.is_empty(),
            exceptions,
            tally,
            contents: open.contents,
            closed_at: now,
            unfinished_blobs: [&open.changed, &open.needy[0], &open.uncopied]
                .into_iter()
                .flat_map(Ring::iter)
                .count(),
        };
        if open.has_work() {
            self.overdue.push(sweep);
        }
        self.summaries.insert(sweep, summary);
        self.sweeps.remove(&sweep).expect("it is open")
    }

    /// Drops all that it knows of a deleted sweep that has no busy blob, but for its claims.
    pub fn forget(&mut self, sweep: Hash) -> Option<OpenSweep> {
        self.departing.remove(&sweep);
        self.summaries.remove(&sweep);
        self.behind.remove(&sweep);
        self.overdue.remove(sweep);
        self.sweeps.remove(&sweep)
    }

    pub fn has_forgotten(&self, sweep: Hash) -> bool {
        self.deleted.contains(&sweep) && !self.departing.contains(&sweep)
    }

    /// Returns `None` if the sweep has not been read yet.
    pub fn contents_of(&self, sweep: Hash, now: Instant) -> Option<Contents> {
        let with = |tally: &Tally, contents| Contents {
            bytes: tally.bytes,
            lost_runs: tally.lost_runs + tally.irreplaceable_runs,
            ..contents
        };
        match self.sweeps.get(&sweep) {
            Some(open) => Some(with(&Tally::of(self, sweep, now, now), open.contents)),
            None => {
                self.summaries.get(&sweep).map(|summary| with(&summary.tally, summary.contents))
            }
        }
    }

    /// The same, without the sizes and losses, which take a walk through all its blobs.
    pub fn results_of(&self, sweep: Hash) -> Option<Contents> {
        let open = self.sweeps.get(&sweep).map(|open| open.contents);
        open.or_else(|| self.summaries.get(&sweep).map(|summary| summary.contents))
    }

    /// Whether the summary may be wrong by now, because a shelf has changed or a reading has been demanded.
    pub fn doubts(&self, summary: &Summary) -> bool {
        if summary.closed_at >= self.any_change_at {
            return false;
        }
        let has_changed =
            |shelf: &Shelf| summary.closed_at < shelf.changed_at && !shelf.is_confirmed;
        summary.closed_at < self.changed_at
            || !summary.is_settled
            || summary.tally.holders(self).any(has_changed)
    }

    /// From now on the audit also mends. A shelf gets its full time to answer, as from any new keeper.
    pub fn take_office(&mut self, now: Instant) {
        (self.elected_at, self.repaired) = (Some(now), (0, 0));
        for (name, shelf) in &mut self.shelves {
            if let Contact::Silent { since, .. } = &mut shelf.contact
                && !self.retired.contains_key(name)
            {
                *since = now;
            }
        }
        self.release_deleted();
        // No summary is believed that may have left a step to the elected keeper.
        self.any_change_at = now;
        self.review(now, |_, summary| !summary.is_settled);
    }

    pub fn release_deleted(&mut self) {
        self.claims
            .release_all_of(self.deleted.iter().copied().filter(|it| !self.departing.contains(it)));
    }

    /// Returns the next step for a blob, unless this keeper may not take that.
    pub fn step_for(&self, case: &Case) -> Option<Step> {
        // Such a look has no verdict that is news to the ledger.
        let is_harmless = |step: &Step| {
            let Step::Examine(copy, Depth::Size) = step else { return false };
            case.copies
                .iter()
                .any(|seen| seen.copy == copy && seen.is_lost() && seen.stuck_for.is_none())
        };
        case.next_step().filter(|step| self.elected_at.is_some() || is_harmless(step))
    }

    /// Has all that is known compared with the rules again, if anything has changed that holds for all blobs.
    pub fn heed_shelves(&mut self, now: Instant) {
        let (outlook, has_shelf_changed) = (self.outlook(), self.note_changed_shelves(now));
        if outlook == self.last_outlook && !has_shelf_changed {
            return;
        }
        // No summary says which lost copies a retired shelf may bring back.
        let is_back = |(name, shelf): (&String, &Shelf)| {
            self.retired.contains_key(name)
                && shelf.changed_at == now
                && shelf.heeded.0 != Reach::Dead
        };
        let shakes_all = outlook.0 != self.last_outlook.0 || self.shelves.iter().any(is_back);
        self.last_outlook = outlook;
        if shakes_all {
            self.changed_at = now;
        }
        if shakes_all || has_shelf_changed {
            self.any_change_at = now;
        }
        // Nothing can be done about a shelf that is silent, and one that answers again is listed.
        let has_died = |shelf: &Shelf| shelf.heeded.0 == Reach::Dead && shelf.changed_at == now;
        self.review(now, |this, Summary { tally, is_settled, .. }| {
            shakes_all
                || has_shelf_changed && (!is_settled || tally.holders(this).any(has_died))
                || tally.short_blobs > 0
                || tally.has_spare_copies
        });
    }

    /// Has each size checked again that nothing watches, unless it has been `since` then.
    pub fn want_sizes(&mut self, since: Instant) {
        let has_unwatched =
            self.is_bucket || self.shelves.keys().any(|name| self.is_unwatched(name));
        if has_unwatched && since > self.sizes_wanted_at {
            self.sizes_wanted_at = since;
            self.review(since, |_, summary| summary.tally.oldest_unwatched_look.is_some());
        }
    }

    /// Has each open sweep screened again, and those others opened whose summaries are `chosen`.
    fn review(&mut self, now: Instant, is_chosen: impl Fn(&Self, &Summary) -> bool) {
        for open in self.sweeps.values_mut() {
            if !open.has_work() {
                open.progressed_at = now;
            }
            open.change_all();
        }
        let chosen = self.summaries.iter().filter(|(_, summary)| is_chosen(self, summary));
        for sweep in Vec::from_iter(chosen.map(|(&sweep, _)| sweep)) {
            self.overdue.push(sweep);
        }
    }

    /// Ends the screening or the chore of a blob, and queues it if it needs a step.
    pub fn release(&mut self, key: BlobKey, capacity: &Capacity, now: Instant) {
        let case = Case::new(self, capacity, key, now);
        let step = self.step_for(&case);
        let queue = step.as_ref().map(|_| usize::from(case.promising_step().is_none()));
        let is_left = queue.is_none() && self.elected_at.is_none() && case.next_step().is_some();
        let open = self.open_sweep(key.sweep);
        open.busy.remove(&key.blob);
        if open.changed_while_busy.remove(&key.blob) {
            open.changed.push(key.blob);
        }
        if is_left {
            open.left.insert(key.blob);
        } else {
            open.left.remove(&key.blob);
        }
        if step.is_some_and(|step| step.is_small_copy()) {
            open.uncopied.push(key.blob);
        } else if let Some(queue) = queue {
            open.needy[queue].push(key.blob);
        }
    }

    pub fn open_sweep(&mut self, sweep: Hash) -> &mut OpenSweep {
        self.sweeps.get_mut(&sweep).expect("a sweep stays open while any of its blobs is busy")
    }
}
