//! What the census keeps of one sweep.

use std::collections::HashMap;

use tidelock_inputs::{Hash, Listing};
use tidelock_ledger::Note;
use tidelock_ledger::{Body, Fact, Id, Ledger, Order, Reading, Reason, Result, Runs, Topic};

use super::Usage;
use crate::Definition;

/// Stands for an input. Many sweeps name the same, so each holds 4 bytes for it and not 32.
pub type Number = u32;

#[derive(Default)]
pub struct Numbers {
    pub hashes: Vec<Hash>,
    by_hash: HashMap<Hash, Number>,
}

/// A fact that comes twice changes nothing.
#[derive(Default)]
pub struct Account {
    pub name: Option<Box<str>>,
    pub scenario: Box<str>,
    /// That of the latest order.
    pub user: Box<str>,
    pub is_ordered: bool,
    pub first_order_ms: Option<u64>,
    pub last_order_ms: Option<u64>,
    /// Each with its build.
    pub standing: Vec<(Id, Option<Number>)>,
    withdrawn: Vec<Id>,
    pub usage: Usage,
    /// Its definition, its files and its large facts.
    required: Vec<Number>,
    /// The files of layers that were offered, and perhaps never added. A repair may want them.
    offered: Vec<Number>,
    pub builds: Vec<Number>,
    /// The inputs that name others, and are still to be read.
    pub unread: Vec<Hash>,
    given_up: Vec<Number>,
    /// Whether it has a document that this version can't parse. The sweep's own commands report that.
    is_opaque: bool,
    pub has_expired_runs: bool,
}

impl Numbers {
    fn of(&mut self, hash: Hash) -> Number {
        *self.by_hash.entry(hash).or_insert_with(|| {
            self.hashes.push(hash);
            self.hashes.len() as Number - 1
        })
    }

    pub fn find(&self, hash: Hash) -> Option<Number> {
        self.by_hash.get(&hash).copied()
    }

    /// Adds `hashes` to `set`, which is in order.
    fn add(&mut self, set: &mut Vec<Number>, hashes: impl IntoIterator<Item = Hash>) {
        set.extend(hashes.into_iter().map(|hash| self.of(hash)));
        set.sort();
        set.dedup();
        set.shrink_to_fit();
    }
}

/// Returns `None` if the input is missing or damaged.
pub async fn read_document(
    ledger: &(dyn Ledger + 'static),
    input: Hash,
) -> Result<Option<Vec<u8>>> {
    match ledger.document(input).await.into() {
        Reading::Sound(document) => Ok(Some(document)),
        Reading::Damaged(_) => Ok(None),
        Reading::Unknown(error) => Err(error),
    }
}

impl Account {
    /// The inputs without which it is incomplete, apart from builds.
    pub fn required(&self) -> impl Iterator<Item = Number> {
        self.required.iter().copied().filter(|input| !self.given_up.contains(input))
    }

    /// Every input that it is known to name.
    pub fn named(&self) -> impl Iterator<Item = Number> {
        self.required.iter().chain(&self.offered).chain(&self.builds).copied()
    }

    /// Whether it may need inputs beyond those.
    pub fn has_unknown_needs(&self) -> bool {
        self.is_opaque || !self.unread.is_empty()
    }

    pub fn note(&mut self, sweep: Hash, body: Body, numbers: &mut Numbers) {
        match body {
            Body::Named(naming) if self.name.is_none() => {
                (self.name, self.scenario) = (Some(naming.name.into()), naming.scenario.into());
                self.require_document(sweep, numbers);
            }
            Body::Order(order @ Order { runs: Runs::Seeds(_), .. }) => self.place(order, numbers),
            Body::Withdrawn { orders } => {
                self.standing.retain(|(order, _)| !orders.contains(order));
                self.standing.shrink_to_fit();
                self.withdrawn.extend(orders);
                self.withdrawn.sort();
                self.withdrawn.dedup();
                let numbers = self.withdrawn.iter().map(|id| u128::from_le_bytes(id.0) as u64);
                self.usage.orders = numbers.fold(0, u64::wrapping_add);
            }
            Body::Note(Note::Used { .. }) => self.usage.is_noted = true,
            Body::Note(Note::Idle { activity, since_ms }) => {
                self.usage.idle = Some((activity, since_ms));
            }
            Body::Inputs { listing, .. } => {
                let files = self.files_of(&listing);
                numbers.add(&mut self.required, files);
                let required = &self.required;
                self.offered.retain(|input| required.binary_search(input).is_err());
                self.offered.shrink_to_fit();
            }
            Body::Offered { listing } => {
                let files = self.files_of(&listing);
                numbers.add(&mut self.offered, files);
            }
            Body::Large { input, topic: Topic::Runs(_) } => {
                numbers.add(&mut self.required, [input])
            }
            Body::Large { input, .. } => self.require_document(input, numbers),
            Body::LargeGivenUp { input, .. } => {
                numbers.add(&mut self.given_up, [input]);
                self.unread.retain(|unread| *unread != input);
            }
            Body::Delete { reason: Reason::Expired, .. } => self.has_expired_runs = true,
            _ => {}
        }
    }

    fn place(&mut self, order: Order, numbers: &mut Numbers) {
        self.is_ordered = true;
        numbers.add(&mut self.builds, order.build);
        if self.withdrawn.binary_search(&order.id).is_err()
            && self.standing.iter().all(|(other, _)| *other != order.id)
        {
            self.standing.push((order.id, order.build.map(|build| numbers.of(build))));
        }
        // An order that only records a request has no time.
        let placed_ms = Some(order.placed_ms).filter(|&placed_ms| placed_ms > 0);
        self.first_order_ms = self.first_order_ms.into_iter().chain(placed_ms).min();
        if placed_ms > self.last_order_ms {
            (self.last_order_ms, self.user) = (placed_ms, order.user.into());
        }
    }

    fn require_document(&mut self, input: Hash, numbers: &mut Numbers) {
        let number = numbers.of(input);
        if self.required.binary_search(&number).is_err() && !self.given_up.contains(&number) {
            self.unread.push(input);
        }
        numbers.add(&mut self.required, [input]);
    }

    fn files_of(&mut self, listing: &str) -> Vec<Hash> {
        let listing = serde_json::from_str::<Listing>(listing);
        self.is_opaque |= listing.is_err();
        listing.unwrap_or_default().contents().into_keys().collect()
    }

    pub fn note_document(
        &mut self,
        sweep: Hash,
        input: Hash,
        document: &[u8],
        numbers: &mut Numbers,
    ) {
        self.unread.retain(|unread| *unread != input);
        self.unread.shrink_to_fit();
        if input != sweep {
            match Fact::decode(document) {
                Ok(fact) => self.note(sweep, fact.body, numbers),
                Err(_) => self.is_opaque = true,
            }
        } else if let Ok(definition) = serde_json::from_slice::<Definition>(document) {
            let files = definition.inputs.contents().into_keys().chain(definition.files());
            numbers.add(&mut self.required, files);
        } else {
            self.is_opaque = true;
        }
    }
}
