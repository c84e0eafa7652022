use std::collections::BTreeSet;

use tempfile::{NamedTempFile, TempDir};
use tidelock_ledger::{Attempt, AttemptId, Blob, BlobCopy, Event, Held, Subject};
use tidelock_ledger::{Body, Deletion, Fact, Id};

use super::*;

struct Keeper {
    folder: TempDir,
    facts: Arc<Facts>,
}

fn sweep(number: u8) -> Hash {
    Hash::of(&[number])
}

fn fact(of: u8, number: u32) -> Fact {
    let (copy, loss) = (Id([0; 16]), Id([0; 16]));
    Fact::of_sweep(sweep(of), Body::Lost { copy, loss, problem: format!("{number:100}") })
}

fn order(of: u8) -> Fact {
    Fact::of_sweep(sweep(of), Body::Withdrawn { orders: vec![Id::random()] })
}

fn deletion(of: u8) -> Fact {
    let deletion = Deletion {
        name: of.to_string(),
        by: None,
        at_ms: 0,
        uses: Vec::new(),
        past: Default::default(),
    };
    Fact::of_sweep(sweep(of), Body::StoreDeleted(deletion))
}

fn cleared(of: u8) -> Fact {
    Fact::of_sweep(sweep(of), Body::StoreCleared { inputs: Vec::new() })
}

impl Keeper {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { facts: Facts::open(&folder.path().join("journal"), [0; 32]).unwrap().0, folder }
    }

    fn restart(&mut self) {
        let (before, is_whole) = (self.facts.position(), true);
        let opened = Facts::open(&self.folder.path().join("journal"), [0; 32]).unwrap();
        assert_eq!((opened.0.position(), opened.1), (before, is_whole));
        self.facts = opened.0;
    }

    async fn add(&self, facts: impl IntoIterator<Item = Fact>) {
        let facts = facts.into_iter().map(|fact| fact.encode().into()).collect();
        self.facts.append(vec![facts]).await.unwrap();
    }

    async fn compact(&self) -> bool {
        let Some(plan) = self.facts.plan_compaction(self.facts.position()) else { return false };
        let file = NamedTempFile::new_in(&self.folder).unwrap();
        self.facts.compact(plan, file).await.map(|()| true).unwrap()
    }

    async fn take_all_of(&self, other: &Self) {
        let (mut from, to) = (Position::default(), other.facts.position());
        while from != to {
            let page;
            (page, from) = other.facts.read((from, to), None).await.unwrap();
            self.facts.append(vec![page]).await.unwrap();
        }
    }

    async fn read(&self, part: Part, from: &mut Cursor, reader: Reader) -> Result<Vec<Fact>> {
        let mut facts = Vec::new();
        loop {
            let page = self.facts.read_part(part, *from, reader, self.facts.position()).await?;
            facts.extend(page.facts.iter().map(|fact| Fact::decode(fact).unwrap()));
            *from = page.next;
            if page.is_last {
                return Ok(facts);
            }
        }
    }

    async fn runs_of(&self, of: u8) -> Result<BTreeSet<Hash>> {
        let (part, reader) = (Topic::Runs(sweep(of)), Reader::Client { kept: Cursor::default() });
        let facts = self.read(Part::Topic(part), &mut Cursor::default(), reader).await?;
        Ok(facts.iter().map(Fact::id).collect())
    }
}

/// Keepers that are apart take facts and deletions, compact, restart, and merge in drawn orders.
#[tokio::test]
async fn journals_merge_to_the_same_whatever_each_has_dropped() {
    let mut compactions = 0;
    for seed in 0..12 {
        let (mut random, mut keepers) =
            (fastrand::Rng::with_seed(seed), [(); 3].map(|()| Keeper::new()));
        let (mut model, mut deleted) = (vec![BTreeSet::new(); 5], BTreeSet::new());
        for _ in 0..50 {
            let (keeper, of) = (random.usize(..3), random.u8(..5));
            match random.u8(..10) {
                0 if of > 1 => {
                    keepers[keeper].add([deletion(of), cleared(of)]).await;
                    deleted.insert(of);
                }
                0..3 => compactions += usize::from(keepers[keeper].compact().await),
                3 => keepers[keeper].restart(),
                4 | 5 => keepers[keeper].take_all_of(&keepers[(keeper + 1) % 3]).await,
                _ => {
                    let facts =
                        Vec::from_iter((0..random.u32(..200)).map(|_| fact(of, random.u32(..999))));
                    model[usize::from(of)].extend(facts.iter().map(Fact::id));
                    keepers[keeper].add(facts).await;
                }
            }
        }
        for (to, from) in [(0, 1), (0, 2), (1, 0), (2, 0)] {
            keepers[to].take_all_of(&keepers[from]).await;
        }
        for keeper in &keepers {
            assert_eq!(keeper.facts.position(), keepers[0].facts.position());
            for (of, facts) in (0..).zip(&model) {
                let expected = (!deleted.contains(&of)).then_some(facts);
                assert_eq!(keeper.runs_of(of).await.ok().as_ref(), expected);
            }
        }
    }
    assert!(compactions > 3, "{compactions}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compaction_loses_no_fact_that_comes_meanwhile_and_makes_no_duty_read_again() {
    let (mut keeper, mut outline) = (Keeper::new(), Cursor::default());
    keeper.add((0..30_000).map(|number| fact((number % 2) as u8, number))).await;
    let (told, forgotten) = (keeper.facts.position(), keeper.facts.past_positions()[1]);
    assert!(keeper.facts.knows(told));
    keeper.add([deletion(1)]).await;
    assert!(!keeper.compact().await, "its copies are still to be deleted");
    keeper.add([cleared(1)]).await;
    assert_eq!(keeper.read(Part::Outline, &mut outline, Reader::Duty).await.unwrap().len(), 15_002);

    let (before, late) = (keeper.facts.journal_bytes(), (0..50).map(|number| fact(2, number)));
    let add_late = async {
        for fact in late.clone() {
            keeper.add([fact]).await;
        }
    };
    assert!(tokio::join!(keeper.compact(), add_late).0);
    assert!(keeper.facts.journal_bytes() < before * 6 / 10);
    let news = keeper.read(Part::Outline, &mut outline, Reader::Duty).await.unwrap();
    assert_eq!(news, Vec::from_iter(late));
    assert!(keeper.facts.knows(told) && !keeper.facts.knows(forgotten));
    keeper.restart();
    assert_eq!(keeper.runs_of(0).await.unwrap().len(), 15_000);
    assert_eq!(std::fs::read_dir(&keeper.folder).unwrap().count(), 1);
}

#[tokio::test]
async fn a_conditional_fact_is_added_only_if_nothing_has_changed_even_in_its_own_block() {
    let keeper = Keeper::new();
    keeper.add([order(0), order(1)]).await;
    let conditional = |of| {
        let topic = Topic::Entry(sweep(of));
        let end = keeper.facts.end_of(topic, keeper.facts.position()).unwrap().unwrap();
        Conditional::new(&deletion(of), vec![(topic, end)])
    };
    let block = vec![order(0).encode().into(), Conditional::encode_all(&[0, 1].map(conditional))];
    keeper.facts.append(vec![block]).await.unwrap();
    assert!(keeper.runs_of(0).await.is_ok() && keeper.runs_of(1).await.is_err());
}

/// A job's facts, in any order, and something that befalls its copy.
fn job(of: u8, random: &mut fastrand::Rng) -> Vec<Fact> {
    let (hash, beginning) = (Hash::of(&random.u64(..).to_le_bytes()), sweep(random.u8(..2)));
    let held =
        |seed: u64| Held { run: seed.into(), digest: hash, has_failed: false, range: 0..1, hash };
    let runs = Vec::from_iter((0..random.usize(..4)).map(|_| held(random.u64(..3000))));
    let copy = BlobCopy::new("s1", if runs.is_empty() { beginning } else { hash }, 1);
    let id = AttemptId { started_ms: 0, nonce: random.u32(..) };
    let attempt =
        |held: &Held| Body::Attempt(Attempt { run: held.run.clone(), id, event: Event::Inherited });
    let mut bodies = Vec::from_iter(runs.iter().map(attempt));
    bodies.extend((random.u8(..10) == 0).then_some(Body::Continues { blob: hash, beginning }));
    bodies.extend(random.bool().then_some(Body::Deleted { copy: copy.id }));
    bodies.extend([Body::Blob(Blob { hash, bytes: 1, runs }), Body::Copy(copy)]);
    random.shuffle(&mut bodies);
    bodies.into_iter().map(|body| Fact::of_sweep(sweep(of), body)).collect()
}

#[tokio::test]
async fn a_look_up_finds_exactly_the_facts_that_a_seed_leads_to() {
    let (mut keeper, random) = (Keeper::new(), &mut fastrand::Rng::with_seed(1));
    let facts = Vec::from_iter((0..2000).flat_map(|_| job(random.u8(..2), random)));
    keeper.add(facts.clone()).await;
    let limit = keeper.facts.position();
    keeper.add((0..200).flat_map(|_| job(0, random))).await;
    keeper.restart();
    for seed in (0..3000).step_by(37) {
        let (mut subjects, mut expected) = (BTreeSet::from([Subject::Seed(seed)]), Vec::new());
        // A seed, its blobs, their copies and beginnings, and the beginnings' copies.
        for _ in 0..4 {
            let bears = |fact: &&Fact| {
                fact.sweep == Some(sweep(0)) && fact.subjects().any(|its| subjects.contains(&its))
            };
            expected = Vec::from_iter(facts.iter().filter(bears).cloned());
            subjects.extend(expected.iter().filter_map(Fact::lead));
        }
        let found = keeper.facts.look_up((sweep(0), Subject::Seed(seed)), Cursor::default(), limit);
        let found = found.await.unwrap().unwrap().facts;
        assert!(found.iter().map(|fact| Fact::decode(fact).unwrap()).eq(expected), "seed {seed}");
    }

    let large = Body::Large { input: sweep(9), topic: Topic::Runs(sweep(0)) };
    keeper.add([Fact::of_sweep(sweep(0), large)]).await;
    let limit = keeper.facts.position();
    let found = keeper.facts.look_up((sweep(0), Subject::Seed(1)), Cursor::default(), limit);
    assert!(found.await.unwrap().is_none());
}
