//! A store with three addresses, of which some are slow or silent, and stores that are unfit. Time is
//! virtual.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use tidelock_ledger::{Body, Content, Cursor, Error, Fact, Id, Result};
use tokio::time::{Instant, sleep};

use super::flawed::Flawed;
use super::{Bucket, ObjectJournal, StoreEndpoint};
use crate::store::embedded::Log;
use crate::store::objects::{Objects, WHOLE};

const FOR_EVER: Duration = Duration::from_secs(1 << 20);

fn bucket_over<const COUNT: usize>(nodes: [Arc<dyn ObjectStore>; COUNT]) -> Bucket {
    Bucket::over("memory", nodes.map(|node| StoreEndpoint::below(node, "".into())).into())
}

fn store_over<const COUNT: usize>(nodes: [Arc<dyn ObjectStore>; COUNT]) -> Arc<dyn Objects> {
    Arc::new(bucket_over(nodes))
}

fn delayed<T: ObjectStore>(objects: &Arc<T>, delay: Duration) -> Arc<ThrottledStore<Arc<T>>> {
    let delays =
        ThrottleConfig { wait_get_per_call: delay, wait_put_per_call: delay, ..Default::default() };
    Arc::new(ThrottledStore::new(objects.clone(), delays))
}

#[tokio::test(start_paused = true)]
async fn a_silent_address_holds_a_client_up_once() {
    let objects = Arc::new(InMemory::new());
    // Each store starts at an address of its own choice.
    for _ in 0..50 {
        let silent = delayed(&objects, FOR_EVER);
        let (store, mut waited) = (store_over([objects.clone(), silent.clone(), silent]), 0.0);
        for _ in 0..10 {
            let started = Instant::now();
            store.put("key", Content::of_bytes("bytes")).await.unwrap();
            store.read("absent", WHOLE).await.unwrap_err();
            waited += started.elapsed().as_secs_f64();
            sleep(Duration::from_secs(30)).await;
        }
        assert!(waited < 5.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_returns_to_an_address_that_has_been_away() {
    let nodes = [(); 2].map(|()| Arc::new(Flawed::default()));
    let ways = nodes.each_ref().map(|node| delayed(node, Duration::ZERO));
    let store = store_over([ways[0].clone(), ways[1].clone()]);
    store.put("key", Content::of_bytes("bytes")).await.unwrap();
    let home = nodes.iter().position(|node| node.writes() == 1).unwrap();
    for (delay, writes_at_home) in [(FOR_EVER, 1), (Duration::ZERO, 2)] {
        ways[home].config_mut(|it| (it.wait_get_per_call, it.wait_put_per_call) = (delay, delay));
        sleep(Duration::from_secs(100)).await;
        store.put("key", Content::of_bytes("bytes")).await.unwrap();
        assert_eq!(nodes[home].writes(), writes_at_home);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_at_every_address_is_never_asked_twice() {
    let objects = Arc::new(Flawed::default());
    let node = delayed(&objects, Duration::ZERO);
    let store = store_over([node.clone(), node.clone(), node.clone()]);
    for (write_s, read_s, mib) in [(2, 0, 0), (50, 0, 0), (12, 12, 0), (40, 20, 0), (400, 3, 8)] {
        let (write, read) = (Duration::from_secs(write_s), Duration::from_secs(read_s));
        node.config_mut(|it| (it.wait_put_per_call, it.wait_get_per_call) = (write, read));
        let (started, writes) = (Instant::now(), objects.writes());
        store.put("key", Content::of_bytes(vec![0; mib << 20])).await.unwrap();
        assert!(started.elapsed() <= write && objects.writes() == writes + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_silent_at_every_address_gives_an_error_and_not_an_absence() {
    let silent = delayed(&Arc::new(InMemory::new()), FOR_EVER);
    let result = store_over([silent.clone(), silent]).find("key").await;
    assert!(matches!(result, Err(Error::Unavailable(_))));
}

fn fact(number: u8) -> Fact {
    Fact::of_fleet(Body::Deleted { copy: Id([number; 16]) })
}

fn journal_over(objects: &Arc<InMemory>) -> ObjectJournal {
    ObjectJournal::new(bucket_over([objects.clone()]))
}

async fn facts_in(objects: &Arc<InMemory>) -> Result<Vec<Fact>> {
    let (journal, mut facts, mut cursor) = (journal_over(objects), Vec::new(), Cursor::default());
    loop {
        let page = journal.read(cursor).await?;
        facts.extend(page.facts);
        cursor = page.next;
        if page.is_last {
            return Ok(facts);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_ignores_conditions_is_refused() {
    let objects = Arc::new(Flawed { ignores_conditions: true, ..Flawed::default() });
    let refusal = ObjectJournal::new(bucket_over([objects])).append(&[fact(1)]).await;
    assert!(matches!(refusal, Err(Error::Refused(problem)) if problem.contains("If-None-Match")));
}

#[tokio::test(start_paused = true)]
async fn a_server_that_lets_a_slow_writer_replace_confirmed_facts_is_refused() {
    let (objects, key) = (Arc::new(InMemory::new()), "journal/000000000001".into());
    let journal = journal_over(&objects);
    journal.append(&[fact(0)]).await.unwrap();
    let rivals = Arc::new(objects.fork());
    journal_over(&rivals).append(&[fact(9)]).await.unwrap();
    for number in 1..3 {
        journal.append(&[fact(number)]).await.unwrap();
    }
    journal.require_current().await.unwrap();
    let late = rivals.get(&key).await.unwrap().bytes().await.unwrap();
    objects.put(&key, late.into()).await.unwrap();
    let refusal = journal.require_current().await;
    assert!(matches!(refusal, Err(Error::Refused(problem)) if problem.contains("had confirmed")));
}

#[tokio::test(start_paused = true)]
async fn writers_that_race_for_the_journal_lose_nothing() {
    let objects = Arc::new(InMemory::new());
    let write = async |writer: u8| {
        let delay = Duration::from_millis(7 + u64::from(writer));
        let journal = ObjectJournal::new(bucket_over([delayed(&objects, delay)]));
        for number in (0..50).step_by(2).map(|number| 50 * writer + number) {
            let (one, other) = ([fact(number)], [fact(number + 1)]);
            tokio::try_join!(journal.append(&one), journal.append(&other)).unwrap();
        }
    };
    futures_util::future::join_all((0..4).map(write)).await;
    let facts = facts_in(&objects).await.unwrap();
    assert!(facts.len() == 200 && (0..200).all(|number| facts.contains(&fact(number))));
}

#[tokio::test(start_paused = true)]
async fn an_object_of_the_journal_that_is_lost_rotten_or_anothers_is_named_and_mended() {
    for case in 0..3 {
        let [objects, others] = [(); 2].map(|()| Arc::new(InMemory::new()));
        for (journal, number) in (0..3).flat_map(|number| [(&objects, number), (&others, number)]) {
            journal_over(journal).append(&[fact(number)]).await.unwrap();
        }
        let key = "journal/000000000001".into();
        let anothers = others.get(&key).await.unwrap().bytes().await.unwrap();
        match case {
            0 => objects.delete(&key).await.unwrap(),
            1 => _ = objects.put(&key, "rotten".into()).await.unwrap(),
            _ => _ = objects.put(&key, anothers.into()).await.unwrap(),
        }
        let problem = facts_in(&objects).await.unwrap_err();
        assert!(problem.is_damage() && problem.to_string().contains(key.as_ref()));
        assert!(journal_over(&objects).append(&[fact(7)]).await.is_err());
        assert_eq!(journal_over(&objects).salvage().await.unwrap().unbroken, 1);
        journal_over(&objects).mend(vec![fact(9)]).await.unwrap();
        assert_eq!(facts_in(&objects).await.unwrap(), [0, 9, 2].map(fact));
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_adds_nothing_to_a_bucket_that_was_emptied_and_used_again() {
    let objects = Arc::new(InMemory::new());
    let late = journal_over(&objects);
    late.append(&[fact(1)]).await.unwrap();
    objects.delete(&"journal/000000000000".into()).await.unwrap();
    journal_over(&objects).append(&[fact(2)]).await.unwrap();
    assert!(matches!(late.append(&[fact(3)]).await, Err(Error::Replaced(_))));
    assert_eq!(facts_in(&objects).await.unwrap(), [fact(2)]);
}

#[tokio::test]
async fn an_object_of_many_parts_comes_back_whole_and_by_ranges() {
    let store = store_over([Arc::new(InMemory::new())]);
    let bytes = Vec::from_iter((0..70u32 << 20).map(|place| (place % 251) as u8));
    store.put("key", Content::of_bytes(bytes.clone())).await.unwrap();
    assert!(store.read("key", WHOLE).await.unwrap() == bytes);
    assert!(store.read("key", 5..40 << 20).await.unwrap() == bytes[5..40 << 20]);
}

/// Gives one answer to each request, in turn.
fn bucket_that_answers(answers: &'static [(u16, &'static str)]) -> Arc<dyn Objects> {
    use std::io::{BufRead, BufReader, Write};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for ((status, body), stream) in answers.iter().zip(listener.incoming().flatten()) {
            BufReader::new(&stream).lines().map_while(std::io::Result::ok).find(String::is_empty);
            let length = body.len();
            let head = format!(
                "HTTP/1.1 {status} -\r\nConnection: close\r\nContent-Length: {length}\r\n\
                 Content-Range: bytes 0-0/1\r\nETag: x\r\nLast-Modified: Tue, 05 Jan 2027 00:00:00 GMT"
            );
            write!(&stream, "{head}\r\n\r\n{body}").ok();
        }
    });
    #[expect(deprecated, reason = "the store uses it")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let bucket = object_store::aws::AmazonS3Builder::new()
        .with_endpoint(address)
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_skip_signature(true);
    store_over([Arc::new(bucket.build().unwrap())])
}

#[tokio::test]
async fn only_the_buckets_own_404_says_that_an_object_is_absent() {
    const STRAY: (u16, &str) = (404, "404 page not found");
    const ABSENT: (u16, &str) = (404, "<Error><Code>NoSuchKey</Code></Error>");
    const BARE: (u16, &str) = (404, "");
    let find = async |answers| bucket_that_answers(answers).find("key").await.unwrap();
    assert_eq!(find(&[STRAY, (206, "x")]).await, Some(b"x".into()));
    assert_eq!(find(&[ABSENT]).await, None);
    assert_eq!(find(&[BARE, STRAY, ABSENT]).await, None);
}

#[tokio::test]
async fn a_listing_that_ends_early_loses_neither_facts_nor_copies() {
    let bucket = bucket_over([Arc::new(Flawed { lists_nothing: true, ..Flawed::default() })]);
    let open = || {
        crate::Store::over(
            "memory",
            Arc::new(bucket.clone()),
            Arc::new(ObjectJournal::new(bucket.clone())),
        )
    };
    let (store, blob) = (open().await.unwrap(), Content::of_bytes("blob"));
    let sweep = crate::Sweep { store, id: blob.hash, start: 1, definition: Arc::default() };
    let copy = sweep.store.shelves.store(blob, false).await.unwrap().remove(0);
    sweep.commit(vec![Body::Copy(copy.clone())]).await.unwrap();
    let watch = crate::Sweep { store: open().await.unwrap(), ..sweep }.watch().await.unwrap();
    assert!(watch.holdings().sound_copies(copy.blob).eq([&copy]));
}
