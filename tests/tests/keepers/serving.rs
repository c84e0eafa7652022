//! What keepers do when nothing is wrong.

use std::time::Duration;

use tidelock_ledger::{Content, Cursor, Error, Event, Hash, Ledger, Topic};
use tidelock_tests::fleet::Role;

use crate::rig::*;

#[test]
fn one_three_or_five_keepers_tell_all_what_one_has_confirmed() {
    for keepers in [&[A][..], &[A, B, C], &[A, B, C, D, E]] {
        let fleet = started(keepers.len());
        for (turn, &keeper) in (0..).zip(keepers) {
            commit(&fleet.client_of(keeper), turn * 10..turn * 10 + 10).unwrap();
            fleet.expect(keepers, 0..turn * 10 + 10);
        }
    }
}

#[test]
fn a_reader_gets_pages_of_its_topic_and_goes_on_at_any_keeper() {
    let fleet = started(3);
    fleet.commit(0..50_000);
    fleet.commit(0..50_000);
    let (mut cursor, mut seeds, mut pages) = (Cursor::default(), Vec::new(), 0);
    for keeper in [A, B, C].into_iter().cycle() {
        let page =
            block_on(fleet.client_of(keeper).read(Topic::Runs(sweep()), cursor, Duration::ZERO))
                .unwrap();
        seeds.extend(page.facts.iter().map(seed_of));
        (cursor, pages) = (page.next, pages + 1);
        if page.is_last {
            break;
        }
    }
    assert!(pages >= 3 && seeds.into_iter().eq(0..50_000));

    let client = fleet.client(Role::Reader);
    let other = block_on(client.read(Topic::Inputs(sweep()), cursor, Duration::ZERO)).unwrap();
    assert!(other.facts.is_empty() && other.is_last);
    let news = block_on(async {
        let writer = ledger(&fleet.client_of(C));
        let waiting = client.read(Topic::Runs(sweep()), cursor, Duration::from_secs(60));
        tokio::join!(waiting, writer.commit(vec![fact(50_000)])).0
    });
    assert_eq!(news.unwrap().facts, [fact(50_000)]);
}

#[test]
fn inputs_and_large_facts_are_kept_by_hash() {
    let fleet = started(3);
    let bytes: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..)).take(20 << 20).collect();
    let (content, large) =
        (Content::of_bytes(bytes.clone()), fact_with(7, Event::SetAside("x".repeat(3 << 20))));
    block_on(async {
        let writer = ledger(&fleet.client(Role::Worker));
        for _ in 0..2 {
            writer.put_input(content.clone()).await.unwrap();
        }
        writer.commit(vec![large.clone()]).await.unwrap();
        for keeper in [A, B, C] {
            let reader = ledger(&fleet.client_of(keeper));
            assert!(reader.document(content.hash).await.unwrap() == bytes);
            assert!(reader.follow(Topic::Runs(sweep())).more().await.unwrap() == [large.clone()]);
            assert!(matches!(reader.document(Hash::of(b"none")).await, Err(Error::Missing(_))));
        }
        let mut mislabelled = Content::of_bytes("one thing");
        mislabelled.hash = Hash::of(b"another");
        assert!(matches!(writer.put_input(mislabelled).await, Err(Error::Refused(_))));
    });
}
