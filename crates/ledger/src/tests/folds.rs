//! Folds give one answer for any order of facts, and a large fact comes back whole.

use std::sync::Arc;

use crate::*;

fn permutations(facts: &[Fact]) -> Vec<Vec<Fact>> {
    let Some((first, rest)) = facts.split_first() else { return vec![Vec::new()] };
    let everywhere = |others: Vec<Fact>| {
        (0..=others.len()).map(move |place| {
            [&others[..place], std::slice::from_ref(first), &others[place..]].concat()
        })
    };
    permutations(rest).into_iter().flat_map(everywhere).collect()
}

#[test]
fn a_copys_standing_depends_on_no_order() {
    let (hash, loss) = (Hash::of(b"blob"), Id::random());
    let [found, doomed] = ["a", "b"].map(|shelf| BlobCopy::new(shelf, hash, 4));
    let bodies = [
        Body::Copy(found.clone()),
        Body::Copy(doomed.clone()),
        Body::Lost { copy: found.id, loss, problem: "missing".into() },
        Body::Found { copy: found.id, loss },
        Body::Delete { copy: doomed.id, reason: Reason::Spare },
    ];
    for facts in permutations(&bodies.map(|body| Fact::of_sweep(hash, body))) {
        let mut holdings = Holdings::default();
        facts.iter().chain(&facts).for_each(|fact| _ = holdings.apply(fact));
        assert!(holdings.sound_copies(hash).eq([&found]));
        assert!(holdings.deletion_orders().map(|order| order.copy().id).eq([doomed.id]));
        let again = Body::Lost { copy: found.id, loss: Id::random(), problem: "rotten".into() };
        assert_eq!(holdings.apply(&Fact::of_sweep(hash, again)), Some(hash));
        assert_eq!(holdings.standing(found.id), Standing::Lost("rotten"));
    }
}

#[test]
fn a_name_stays_with_the_sweep_that_used_it() {
    let [winner, loser] = [b"a", b"b"].map(|text| Hash::of(text));
    let named =
        Body::Named(Naming { name: "nightly".into(), scenario: "/a.yaml".into(), start: 1 });
    let (id, runs) = (Id::random(), Runs::Seeds(vec![(1, 9)]));
    let order =
        Order { id, user: "ann".into(), runs, policy: "{}".into(), build: None, placed_ms: 1 };
    let facts = [
        Fact::of_sweep(winner, named.clone()),
        Fact::of_sweep(loser, named),
        Fact::of_sweep(winner, Body::Order(order)),
        Fact::of_sweep(winner, Body::Withdrawn { orders: vec![id] }),
    ];
    for facts in permutations(&facts) {
        let mut catalog = Catalog::default();
        facts.iter().for_each(|fact| catalog.apply(fact));
        assert!(catalog.named("nightly").iter().map(|named| named.0).eq([winner]));
        assert_eq!((catalog.orders_of(winner).count(), catalog.standing().count()), (1, 0));
    }
}

#[tokio::test]
async fn a_large_fact_comes_back_whole() {
    let (ledger, sweep): (Arc<dyn Ledger>, _) = (Arc::new(MemoryLedger::default()), Hash::of(b""));
    let listing = "x".repeat(2 * MAX_FACT_BYTES);
    let fact = Fact::of_sweep(sweep, Body::Inputs { runs: Vec::new(), listing });
    let mut follower = ledger.follow(Topic::Inputs(sweep));
    let (read, committed) = tokio::join!(follower.more(), ledger.commit(vec![fact.clone()]));
    committed.unwrap();
    assert_eq!(read.unwrap(), [fact]);
}
