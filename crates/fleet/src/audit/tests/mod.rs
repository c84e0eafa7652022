//! The audit's rules, on shelves that are only a table.

mod rules;
mod summaries;

use std::collections::BTreeMap;
use std::time::Duration;

use tidelock_ledger::{Attempt, AttemptId, Event};
use tidelock_ledger::{Blob, BlobCopy, Body, Fact, Hash, Held, Id, Reason, Standing};
use tokio::time::Instant;

use super::inventory::{Blame, BlobKey, Depth, Inventory, Verdict};
use super::report::unvouched_blobs;
use super::rotation::Rotation;
use super::shelves::DEAD_AFTER;
use super::steps::{Case, Step};
use super::sweeps::OpenSweep;
use super::{Condition, Report};
use crate::Server;
use crate::disk::HUNG;
use crate::shelf::State;

const SHELVES: [&str; 4] = ["a", "b", "c", "d"];

/// Four shelves and one blob.
struct World {
    inventory: Inventory,
    key: BlobKey,
    now: Instant,
    /// Whether each file that exists has the right bytes.
    files: BTreeMap<Id, bool>,
    ledger: Vec<Fact>,
}

impl World {
    fn with_copies_on(shelves: &[&str], has_failed: bool) -> Self {
        let server = |name: &str| Server {
            name: name.into(),
            address: format!("{name}:1").parse().unwrap(),
        };
        let (now, hash) = (Instant::now(), Hash::of(b""));
        let mut inventory = Inventory::new(&SHELVES.map(server), false, now);
        inventory.open(hash, OpenSweep::new(now));
        (inventory.has_read_all, inventory.elected_at) = (true, Some(now));
        let key = BlobKey { sweep: hash, blob: hash };
        let mut world = Self { inventory, key, now, files: BTreeMap::new(), ledger: Vec::new() };
        let held = Held { run: 1.into(), digest: hash, has_failed, range: 0..1, hash };
        world.commit(Body::Blob(Blob { hash, bytes: 1, runs: vec![held] }));
        shelves.iter().for_each(|shelf| world.write(shelf));
        SHELVES.iter().for_each(|shelf| world.start(shelf));
        world
    }

    fn tick(&mut self) -> Instant {
        self.now += Duration::from_millis(1);
        self.now
    }

    fn commit(&mut self, body: Body) {
        let now = self.tick();
        let fact = Fact::of_sweep(self.key.sweep, body);
        self.inventory.apply(&fact, now);
        self.ledger.push(fact);
    }

    fn close(&mut self) {
        let now = self.tick();
        self.inventory.close(self.key.sweep, now);
    }

    fn reopen(&mut self) {
        let mut open = OpenSweep::new(self.tick());
        self.ledger.iter().for_each(|fact| open.apply(fact, self.now));
        self.inventory.open(self.key.sweep, open);
    }

    fn write(&mut self, shelf: &str) {
        let copy = BlobCopy::new(shelf, self.key.blob, 1);
        self.files.insert(copy.id, true);
        self.commit(Body::Copy(copy));
    }

    fn start(&mut self, shelf: &str) {
        let (start, now) = (Id::random().to_string(), self.tick());
        let state = State {
            name: shelf.into(),
            start,
            free_bytes: 1,
            has_room: true,
            disk_problem: None,
            is_unwatched: false,
            ..State::default()
        };
        self.inventory.probed(shelf, Ok(state), now, now);
    }

    fn stop(&mut self, shelf: &str) {
        let now = self.tick();
        self.inventory.probed(shelf, Err(String::new()), now, now);
    }

    fn retire(&mut self, shelf: &str) {
        let now = self.tick();
        self.inventory.apply(&Fact::of_fleet(Body::ShelfRetired { name: shelf.into() }), now);
    }

    fn copy_on(&self, shelf: &str) -> Id {
        let mut copies = self.inventory.sweeps[&self.key.sweep].holdings.copies();
        copies.find(|copy| copy.shelf == shelf).unwrap().id
    }

    fn sound(&self) -> String {
        let copies = self.inventory.sweeps[&self.key.sweep].holdings.sound_copies(self.key.blob);
        let mut shelves = Vec::from_iter(copies.map(|copy| &*copy.shelf));
        shelves.sort();
        shelves.concat()
    }

    fn report(&self) -> Report {
        Report::new(&self.inventory, self.now, self.inventory.began, self.now)
    }

    fn look(&mut self, copy: &BlobCopy, depth: Depth) -> bool {
        let verdict = match self.files.get(&copy.id) {
            None => Verdict::Absent,
            Some(false) if depth == Depth::Bytes => Verdict::Damaged,
            Some(_) => Verdict::Present,
        };
        let began = self.tick();
        if verdict == Verdict::Absent {
            self.inventory.missed(self.key.sweep, copy, began);
        }
        let news = self.inventory.news(self.key.sweep, copy, depth, verdict, "lost");
        news.into_iter().for_each(|body| self.commit(body));
        self.inventory.examined(self.key.sweep, copy, depth, verdict, began);
        verdict == Verdict::Present
    }

    /// Takes one step, if there is one.
    fn step(&mut self) -> bool {
        let capacity = self.inventory.capacity();
        let Some(step) = Case::new(&self.inventory, &capacity, self.key, self.now).next_step()
        else {
            return false;
        };
        match step {
            Step::Examine(copy, depth) => _ = self.look(&copy, depth),
            Step::Copy { source, shelves, count } if self.look(&source, Depth::Bytes) => {
                shelves.iter().take(count).for_each(|shelf| self.write(&shelf.name));
            }
            Step::Copy { .. } => {}
            Step::GiveUp(copy) => {
                self.commit(Body::Lost {
                    copy: copy.id,
                    loss: Id::random(),
                    problem: String::new(),
                });
            }
            Step::OrderDeletion(copy) => {
                self.commit(Body::Delete { copy: copy.id, reason: Reason::Spare })
            }
            Step::Delete(order) => {
                self.files.remove(&order.copy().id);
                self.commit(Body::Deleted { copy: order.copy().id });
            }
        }
        true
    }

    fn take_promising_steps(&mut self) {
        let capacity = self.inventory.capacity();
        while Case::new(&self.inventory, &capacity, self.key, self.now).promising_step().is_some() {
            self.step();
        }
    }

    fn settle(&mut self) {
        assert!((0..1000).any(|_| !self.step()), "the audit never rests");
    }
}
