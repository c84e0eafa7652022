//! What the audit knows of the shelves themselves: which answer, since when, and which can take a copy.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelock_ledger::BlobCopy;
use tidelock_ledger::Id;
use tokio::time::Instant;

use super::inventory::Inventory;
use crate::Server;
use crate::disk::HUNG;
use crate::shelf::State;
use crate::shelves::{COPIES, Listed, PRECIOUS_COPIES};

/// A shelf that is silent for this long has its blobs copied elsewhere. That is done early, since a
/// copy is given up only when it has been replaced: a shelf that returns keeps the rest.
pub const DEAD_AFTER: Duration = Duration::from_secs(30);
/// A demand for all bytes begins again at most so often.
const MAX_RENEWALS: u32 = 8;

pub struct Shelf {
    /// How many were known before it.
    pub number: usize,
    pub server: Server,
    pub contact: Contact,
    pub probed_at: Option<Instant>,
    /// How it was doing when the sweeps were last told, and since when its findings counted then.
    pub heeded: (Reach, Option<Instant>),
    /// When that last changed.
    pub changed_at: Instant,
    /// Whether it has been [listed](super::confirming) since.
    pub is_confirmed: bool,
}

pub enum Contact {
    /// It has answered without a break or a restart `since` then.
    Answers {
        since: Instant,
        state: State,
    },
    Silent {
        since: Instant,
        problem: String,
    },
}

/// How a copy's shelf is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Answers { since: Instant },
    Silent,
    Dead,
}

pub struct Capacity {
    /// On how many machines a blob should be, without a failing run and with one.
    pub ordinary: usize,
    pub precious: usize,
    /// The shelves that take copies now.
    pub open: Vec<Server>,
    /// Whether those are enough to finish a run.
    pub takes_runs: bool,
}

/// All that the rules know besides a blob's own copies and how their shelves answer: what may bear on any blob, and
/// what only on one that is short of copies or has spare ones.
#[derive(Default, PartialEq)]
pub struct Outlook(pub Footing, pub Means);

#[derive(Default, PartialEq)]
pub struct Footing {
    shelves: usize,
    retired_shelves: usize,
    /// Since when a bucket's findings count.
    bucket: Option<Instant>,
    last_demand: Option<Instant>,
}

#[derive(Default, PartialEq)]
pub struct Means {
    open_shelves: Vec<bool>,
    may_delete: bool,
}

impl Inventory {
    pub fn add_shelf(&mut self, server: Server, now: Instant) {
        let contact = Contact::Silent { since: now, problem: "it hasn't been asked yet".into() };
        let (name, number) = (server.name.clone(), self.shelves.len());
        let (probed_at, heeded, changed_at, is_confirmed) =
            (None, (Reach::Silent, None), now, false);
        let shelf = Shelf { number, server, contact, probed_at, heeded, changed_at, is_confirmed };
        self.shelves.entry(name).or_insert(shelf);
    }

    /// Returns since when every byte must have been read, to meet `demand`. Copies are passed over while their shelf is away, so
    /// the demand begins again when a shelf has come back. Fails with that shelf's name if this keeps happening.
    pub fn time_of_demand(&mut self, demand: Id, now: Instant) -> Result<Instant, String> {
        let asked_at = self.demands.entry(demand).or_insert(now);
        let has_returned = |shelf: &&Shelf| matches!(shelf.contact, Contact::Answers { since, .. } if since > *asked_at);
        if let Some(shelf) = self.shelves.values().find(has_returned) {
            let renewals = self.renewals.entry(demand).or_default();
            if *renewals == MAX_RENEWALS {
                return Err(shelf.server.name.clone());
            }
            (*asked_at, *renewals) = (now, *renewals + 1);
        }
        Ok(*asked_at)
    }

    pub fn outlook(&self) -> Outlook {
        let footing = Footing {
            shelves: self.shelves.len(),
            retired_shelves: self.retired.len(),
            bucket: self.trusted_since(""),
            last_demand: self.last_demand(),
        };
        let open_shelves = self.shelves.values().map(Shelf::is_open).collect();
        Outlook(footing, Means { open_shelves, may_delete: self.has_read_all })
    }

    /// Notes each shelf that has begun or ceased to answer, has died or has been shaken. Returns whether there is one.
    pub fn note_changed_shelves(&mut self, now: Instant) -> bool {
        let is_news = |(name, shelf): (&String, &Shelf)| {
            let seen = (self.reach(name, now), self.trusted_since(name));
            (seen != shelf.heeded).then(|| (name.clone(), seen))
        };
        let changes = Vec::from_iter(self.shelves.iter().filter_map(is_news));
        for (name, seen) in &changes {
            let shelf = self.shelves.get_mut(name).expect("no shelf is ever forgotten");
            (shelf.heeded, shelf.changed_at, shelf.is_confirmed) = (*seen, now, false);
        }
        !changes.is_empty()
    }

    /// Whether a copy can vanish from `shelf` with no sign of that in the shelf's state.
    pub fn is_unwatched(&self, shelf: &str) -> bool {
        match self.shelves.get(shelf).map(|shelf| &shelf.contact) {
            Some(Contact::Answers { state, .. }) => state.is_unwatched,
            _ => self.is_bucket,
        }
    }

    /// Takes the answer to a probe that began `at` that time.
    pub fn probed(&mut self, name: &str, answer: Result<State, String>, at: Instant, now: Instant) {
        let shelf = self.shelves.get_mut(name).expect("no shelf is ever forgotten");
        shelf.probed_at = Some(at);
        shelf.contact = match (answer.and_then(unless_hung), &shelf.contact) {
            (Ok(state), Contact::Answers { since, state: last }) if last.start == state.start => {
                Contact::Answers { since: *since, state }
            }
            (Ok(state), _) => Contact::Answers { since: now, state },
            (Err(problem), &Contact::Silent { since, .. }) => Contact::Silent { since, problem },
            (Err(problem), Contact::Answers { .. }) => Contact::Silent { since: now, problem },
        };
    }

    pub fn reach(&self, shelf: &str, now: Instant) -> Reach {
        let silent_since = match self.shelves.get(shelf).map(|shelf| &shelf.contact) {
            None if self.is_bucket && shelf.is_empty() => {
                return Reach::Answers { since: self.began };
            }
            Some(&Contact::Answers { since, .. }) => return Reach::Answers { since },
            Some(&Contact::Silent { since, .. }) => since,
            None => self.began,
        };
        if now >= silent_since + DEAD_AFTER { Reach::Dead } else { Reach::Silent }
    }

    /// Since when `shelf` has answered without being shaken, if it answers.
    pub fn trusted_since(&self, shelf: &str) -> Option<Instant> {
        let Reach::Answers { since } = self.reach(shelf, self.began) else { return None };
        Some(self.shaken.get(shelf).map_or(since, |&shaken| since.max(shaken)))
    }

    /// How many machines have one of `copies`.
    pub fn machines<'a>(&self, copies: impl Iterator<Item = &'a BlobCopy>) -> usize {
        let mut seen = Vec::<Option<&Server>>::new();
        for copy in copies {
            let server = self.shelves.get(&copy.shelf).map(|shelf| &shelf.server);
            let is_same = |other: &Option<&Server>| match (server, other) {
                (Some(server), Some(other)) => server.shares_machine_with(other),
                (server, other) => server == *other,
            };
            if !seen.iter().any(is_same) {
                seen.push(server);
            }
        }
        seen.len()
    }

    pub fn list(&self) -> Vec<Listed> {
        let listed = |(name, shelf): (&String, &Shelf)| Listed {
            server: shelf.server.clone(),
            is_retired: self.retired.contains_key(name),
            is_open: shelf.is_open(),
        };
        self.shelves.iter().map(listed).collect()
    }

    /// The few things about all shelves that a decision on one blob needs.
    pub fn capacity(&self) -> Capacity {
        let mut serving = self.list();
        serving.retain(|shelf| !shelf.is_retired);
        let count = |list: &[Listed]| {
            BTreeSet::from_iter(list.iter().map(|shelf| shelf.server.address.host())).len()
        };
        let (ordinary, precious) = match self.is_bucket {
            true => (1, 1),
            false => (COPIES, count(&serving).clamp(COPIES, PRECIOUS_COPIES)),
        };
        serving.retain(|shelf| shelf.is_open);
        let takes_runs = count(&serving) >= COPIES;
        let open = serving.into_iter().map(|shelf| shelf.server).collect();
        Capacity { ordinary, precious, open, takes_runs }
    }
}

impl Shelf {
    fn is_open(&self) -> bool {
        matches!(&self.contact, Contact::Answers { state, .. } if state.has_room)
    }
}

/// A shelf whose disk hangs counts as silent. Otherwise each of its copies would have to time out by itself.
fn unless_hung(state: State) -> Result<State, String> {
    match state.disk_problem.as_deref() {
        Some(HUNG) => Err("its disk hangs".into()),
        _ => Ok(state),
    }
}
