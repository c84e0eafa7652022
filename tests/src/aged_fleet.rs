//! Ages a fleet: writes into its stopped keepers' journals the facts of many finished stores, all shaped like one
//! that is real. Each trace is a blob of a few bytes on two shelves, so the audit finds the fleet whole.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::thread;

use tidelock_ledger::{Attempt, Blob, BlobCopy, Body, Event, Fact, Hash, Held, Id, Journal};
use tidelock_ledger::{Naming, Order, Ran, Runs};

use crate::fleet::{LocalFleet, Node};

const FACTS_PER_FRAME: usize = 100;
/// Copies are hard links, and ext4 gives a file at most 65,000 names.
const LINKS_PER_FILE: usize = 30_000;

/// The facts and the definition of a real store.
struct Pattern {
    name: String,
    definition: String,
    /// All but those that runs have left.
    outline: Vec<Body>,
    attempt: Attempt,
    ran: Ran,
}

/// Adds a store `old-N` like the store called `pattern` for each of `sizes`, with so many traces.
pub fn add_stores(fleet: &LocalFleet, pattern: &str, sizes: &[u64]) {
    let keepers = Vec::from_iter((0..fleet.keepers.len()).map(|it| fleet.disk(Node::Keeper(it))));
    let journal = Journal::open(&keepers[0].join("journal")).unwrap().salvage().unwrap().records;
    let pattern =
        Pattern::find(pattern, journal.iter().map(|it| Fact::decode(it).unwrap()), &keepers[0]);
    let path = keepers[0].join("aged");
    let mut draft = Journal::draft(File::create(&path).unwrap(), "a journal").unwrap();
    draft.add(&journal).unwrap();
    let (mut frame, mut copies) = (Vec::new(), vec![Vec::new(); 256]);
    for (number, &traces) in sizes.iter().enumerate() {
        let (name, old) = (format!("old-{number}"), &pattern.name);
        let definition = pattern
            .definition
            .replace(&format!(r#""name":"{old}""#), &format!(r#""name":"{name}""#));
        let sweep = Hash::of(definition.as_bytes());
        for keeper in &keepers {
            fs::write(keeper.join("inputs").join(sweep.to_string()), &definition).unwrap();
        }
        let runs = (1..=traces).flat_map(|seed| pattern.run(seed, number, fleet));
        for body in pattern.outline(&name, traces).into_iter().chain(runs) {
            if let Body::Copy(copy) = &body {
                let shelf =
                    fleet.shelves.iter().position(|shelf| shelf.name == copy.shelf).unwrap();
                copies[first_byte(copy.blob)].push((copy.blob, copy.id, shelf as u8));
            }
            frame.push(Fact::of_sweep(sweep, body).encode());
            if frame.len() == FACTS_PER_FRAME {
                draft.add(&std::mem::take(&mut frame)).unwrap();
            }
        }
    }
    draft.add(&frame).unwrap();
    draft.finish().unwrap();
    for keeper in &keepers[1..] {
        fs::copy(&path, keeper.join("journal")).unwrap();
    }
    fs::rename(path, keepers[0].join("journal")).unwrap();
    let seeds = BTreeMap::from_iter(
        (1..=sizes.iter().copied().max().unwrap_or(0)).map(|seed| (blob_of(seed), seed)),
    );
    thread::scope(|scope| {
        for share in copies.chunks(32) {
            scope.spawn(|| share.iter().for_each(|copies| write_copies(fleet, copies, &seeds)));
        }
    });
}

fn first_byte(hash: Hash) -> usize {
    blake3::Hash::from(hash).as_bytes()[0].into()
}

fn blob_of(seed: u64) -> Hash {
    Hash::of(&seed.to_le_bytes())
}

/// Each of `copies` is a blob, an id and the number of a shelf. They are all in one subfolder.
fn write_copies(fleet: &LocalFleet, copies: &[(Hash, Id, u8)], seeds: &BTreeMap<Hash, u64>) {
    let mut files = BTreeMap::<Hash, (std::path::PathBuf, usize)>::new();
    for &(blob, id, shelf) in copies {
        let key = BlobCopy { id, shelf: String::new(), blob, bytes: 8 }.key();
        let path = fleet.disk(Node::Shelf(shelf.into())).join("blobs").join(key);
        match files.get_mut(&blob).filter(|(_, links)| *links < LINKS_PER_FILE) {
            Some((first, links)) if fs::hard_link(&first, &path).is_ok() => *links += 1,
            _ => {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(&path, seeds[&blob].to_le_bytes()).unwrap();
                files.insert(blob, (path, 1));
            }
        }
    }
}

impl Pattern {
    fn find(name: &str, facts: impl Iterator<Item = Fact>, keeper: &Path) -> Self {
        let facts = Vec::from_iter(facts);
        let is_its_name = |fact: &&Fact| matches!(&fact.body, Body::Named(it) if it.name == name);
        let sweep = facts.iter().find(is_its_name).expect("the fleet has that store").sweep;
        let own = facts.into_iter().filter(|fact| fact.sweep == sweep);
        let (routine, outline): (Vec<_>, Vec<_>) = own.partition(Fact::is_routine);
        let result = routine.into_iter().find_map(|fact| match fact.body {
            Body::Attempt(ref attempt @ Attempt { event: Event::Ran(ref ran), .. })
                if !ran.is_rerun =>
            {
                Some((attempt.clone(), Ran { wants_rerun: false, ..ran.clone() }))
            }
            _ => None,
        });
        let (attempt, ran) = result.expect("the store has a result");
        let definition = keeper.join("inputs").join(sweep.unwrap().to_string());
        Self {
            name: name.into(),
            definition: fs::read_to_string(definition).unwrap(),
            outline: outline.into_iter().map(|fact| fact.body).collect(),
            attempt,
            ran,
        }
    }

    fn outline(&self, name: &str, traces: u64) -> Vec<Body> {
        let mut ids = BTreeMap::new();
        let mut new_id =
            |old: &Id| *ids.entry(*old).or_insert_with(|| Id(fastrand::u128(..).to_le_bytes()));
        let like = |body: &Body| match body.clone() {
            Body::Named(naming) => Body::Named(Naming { name: name.into(), ..naming }),
            Body::Order(order) => Body::Order(Order {
                id: new_id(&order.id),
                runs: Runs::Seeds(vec![(1, traces)]),
                ..order
            }),
            Body::Withdrawn { orders } => {
                Body::Withdrawn { orders: orders.iter().map(&mut new_id).collect() }
            }
            other => other,
        };
        self.outline.iter().map(like).collect()
    }

    fn run(&self, seed: u64, store: usize, fleet: &LocalFleet) -> [Body; 4] {
        let (hash, shelves) = (blob_of(seed), &fleet.shelves);
        let copy = |place: usize| {
            let shelf = shelves[(store + seed as usize + place) % shelves.len()].name.clone();
            Body::Copy(BlobCopy {
                id: Id(fastrand::u128(..).to_le_bytes()),
                shelf,
                blob: hash,
                bytes: 8,
            })
        };
        let held = Held { run: seed.into(), digest: hash, has_failed: false, range: 0..8, hash };
        let event = Event::Ran(Ran { digest: hash, ..self.ran.clone() });
        let result = Attempt { run: seed.into(), id: self.attempt.id, event };
        [
            Body::Blob(Blob { hash, bytes: 8, runs: vec![held] }),
            copy(0),
            copy(1),
            Body::Attempt(result),
        ]
    }
}
