use tidelock_ledger::{Deletion, Id};

use super::*;

fn sweeps() -> [Hash; 3] {
    [b"a", b"b", b"c"].map(|name| Hash::of(name))
}

fn entry(id: FactId, fact: &Fact) -> Entry {
    Entry::of(id, &fact.encode()).unwrap()
}

fn routine(sweep: Hash) -> Fact {
    Fact::of_sweep(sweep, Body::Continues { blob: sweep, beginning: sweep })
}

fn drawn_fact(sweep: Hash, random: &mut fastrand::Rng) -> Fact {
    match random.u8(..10) {
        0 => Fact::of_sweep(sweep, Body::Withdrawn { orders: Vec::new() }),
        1..5 => Fact::of_sweep(sweep, Body::Deleted { copy: Id([0; 16]) }),
        _ => routine(sweep),
    }
}

fn deletion(sweep: Hash) -> Fact {
    let deletion = Deletion {
        name: "name".into(),
        by: None,
        at_ms: 0,
        uses: Vec::new(),
        past: Default::default(),
    };
    Fact::of_sweep(sweep, Body::StoreDeleted(deletion))
}

fn index_of<'a>(facts: impl IntoIterator<Item = &'a (FactId, Fact)>) -> Index {
    let mut index = Index::default();
    index.extend(&Vec::from_iter(facts.into_iter().map(|(id, fact)| entry(*id, fact))), 1);
    index
}

#[test]
fn it_agrees_with_a_plain_list_of_the_facts() {
    let (mut random, sweeps) = (fastrand::Rng::with_seed(1), sweeps());
    let (mut index, mut list) = (Index::default(), Vec::<(FactId, Fact)>::new());
    for batch in 0..300 {
        let (first, sweep) = (list.len(), sweeps[random.usize(..3)]);
        for _ in 0..random.usize(..30) {
            list.push((random.u128(..), drawn_fact(sweep, &mut random)));
        }
        let entries = list[first..].iter().map(|(id, fact)| entry(*id, fact));
        index.extend(&Vec::from_iter(entries), batch);
        assert!(batch != 100 || index.complete());
    }
    assert!(list.iter().all(|&(id, _)| index.contains(id) && !index.contains(!id)));
    let topics = [Topic::Catalog, Topic::Runs(sweeps[0]), Topic::Entry(sweeps[1])];
    for part in topics.map(Part::Topic).into_iter().chain([Part::Outline]) {
        let is_in_part = |(_, fact): &&(FactId, Fact)| {
            fact.topics().any(|topic| part == Part::Topic(topic))
                || part == Part::Outline && !fact.is_routine()
        };
        let (view, mut cursor) = (index.view(part), Cursor::default());
        for ((id, _), place) in list.iter().filter(is_in_part).zip(1..) {
            cursor = Cursor { position: place as u64, check: cursor.check.wrapping_add(*id) };
            assert_eq!((view.cursor(place), view.place(cursor)), (cursor, place));
            assert_eq!(view.place(Cursor { check: 1, ..cursor }), 0);
        }
        assert!(cursor.position > 0 && view.end() == cursor);
    }
    for count in 0..=list.len() {
        let changed = Vec::from_iter(index.sweeps_changed_since(count as u64));
        for sweep in sweeps {
            let is_about_runs = |(_, fact): &(FactId, Fact)| fact.topic() == Topic::Runs(sweep);
            assert_eq!(changed.contains(&sweep), list[count..].iter().any(is_about_runs));
        }
    }
    index.extend(&[entry(list[0].0, &list[0].1)], 300);
    assert!(!index.complete());
}

#[test]
fn a_position_only_grows_and_is_the_same_without_the_facts_that_are_absorbed() {
    let (mut random, [first, second, kept]) = (fastrand::Rng::with_seed(2), sweeps());
    let mut list = Vec::<(FactId, Fact)>::new();
    // The second sweep is deleted twice, as by keepers that were apart.
    for (living, doomed) in
        [(&[first, second, kept][..], first), (&[second, kept], second), (&[kept], second)]
    {
        for _ in 0..100 {
            let sweep = living[random.usize(..living.len())];
            list.push((random.u128(..), drawn_fact(sweep, &mut random)));
        }
        list.push((random.u128(..), deletion(doomed)));
    }
    let (mut index, mut earlier) = (index_of(&list), None);
    assert!(index.complete());
    for count in 0..=list.len() {
        let position = index.position(count as u64);
        assert!(Some(position.count) > earlier.replace(position.count));
        assert_eq!(index.count_at(position), Some(count as u64));
        let counts = |(_, fact): &&(FactId, Fact)| {
            fact.mortal_sweep().is_none_or(|sweep| !index.is_deleted(sweep, count as u64))
        };
        let mut counting = Vec::from_iter(list[..count].iter().filter(counts));
        random.shuffle(&mut counting);
        let compacted = index_of(counting);
        assert_eq!(compacted.position(compacted.count()), position);
        assert_eq!(position.facts(), compacted.count());
    }

    // A reader whose position was compacted away misses no later fact.
    let is_left = |(_, fact): &&(FactId, Fact)| fact.mortal_sweep() != Some(second);
    let compacted = index_of(list.iter().filter(is_left));
    for count in 0..=list.len() {
        let resumed = compacted.count_at_most(index.position(count as u64));
        assert!(resumed <= list[..count].iter().filter(is_left).count() as u64);
    }

    list.push((1, routine(first)));
    assert!(!index_of(&list).complete());
}
