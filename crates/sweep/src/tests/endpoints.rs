//! A store with three addresses, of which some are slow or silent, and stores that are unfit. Time is
//! virtual.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::time::{Instant, sleep};

use super::flawed::{Flaw, Flawed};
use crate::store::StoreEndpoint;
use crate::{Error, Store};

const FOR_EVER: Duration = Duration::from_secs(1 << 20);

fn store_over<const COUNT: usize>(nodes: [Arc<dyn ObjectStore>; COUNT]) -> Store {
    Store::over("memory", nodes.map(StoreEndpoint::plain).into(), Duration::from_secs(20))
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
            store.put("key", "bytes".into()).await.unwrap();
            store.get("absent").await.unwrap_err();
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
    store.put("key", "bytes".into()).await.unwrap();
    let home = nodes.iter().position(|node| node.writes() == 1).unwrap();
    for (delay, writes_at_home) in [(FOR_EVER, 1), (Duration::ZERO, 2)] {
        ways[home].config_mut(|it| (it.wait_get_per_call, it.wait_put_per_call) = (delay, delay));
        sleep(Duration::from_secs(100)).await;
        store.put("key", "bytes".into()).await.unwrap();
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
        store.put("key", vec![0; mib << 20].into()).await.unwrap();
        assert!(started.elapsed() <= write + read && objects.writes() == writes + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_silent_at_every_address_gives_an_error_and_not_an_absence() {
    let silent = delayed(&Arc::new(InMemory::new()), FOR_EVER);
    let result = store_over([silent.clone(), silent]).get("key").await;
    assert!(matches!(result, Err(Error::Store { .. })));
}

#[tokio::test(start_paused = true)]
async fn an_unfit_store_is_refused_by_the_name_of_its_flaw() {
    let refusal = async |store: Store| match store.probe().await {
        Err(Error::Refused { problem, .. }) => problem,
        other => panic!("{other:?}"),
    };
    let flaws = [
        (Flaw::LosesWrites, "read-after-write"),
        (Flaw::ChangesBytes, "integrity"),
        (Flaw::ListsNothing, "list-after-write"),
        (Flaw::IgnoresConditions, "If-None-Match"),
        (Flaw::IgnoresRanges, "Range"),
    ];
    for (flaw, name) in flaws {
        assert!(refusal(store_over([Arc::new(Flawed::with(flaw))])).await.contains(name), "{name}");
    }
    let two = store_over([Arc::new(InMemory::new()), Arc::new(InMemory::new())]);
    assert!(refusal(two).await.contains("one store"));

    let objects = Arc::new(InMemory::new());
    let store = store_over([objects.clone(), delayed(&objects, FOR_EVER)]);
    store.probe().await.unwrap();
    assert!(store.list("").await.unwrap().is_empty());
}

/// Gives one answer to each request, in turn.
#[cfg(feature = "fleet")]
fn bucket_that_answers(answers: &'static [(u16, &'static str)]) -> Store {
    use std::io::{BufRead, BufReader, Write};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for ((status, body), stream) in answers.iter().zip(listener.incoming().flatten()) {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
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
    let endpoint = StoreEndpoint::plain(Arc::new(bucket.build().unwrap()));
    Store::over("bucket", vec![endpoint], Duration::from_mins(5))
}

#[cfg(feature = "fleet")]
#[tokio::test]
async fn only_the_buckets_own_404_says_that_an_object_is_absent() {
    const STRAY: (u16, &str) = (404, "404 page not found");
    const ABSENT: (u16, &str) = (404, "<Error><Code>NoSuchKey</Code></Error>");
    const BARE: (u16, &str) = (404, "");
    let find = async |answers| bucket_that_answers(answers).find("key", None).await.unwrap();
    assert_eq!(find(&[STRAY, (200, "x")]).await, Some(b"x".into()));
    assert_eq!(find(&[ABSENT]).await, None);
    let head = async |answers| bucket_that_answers(answers).head("key").await.unwrap();
    assert_eq!(head(&[BARE, (206, "x")]).await.unwrap().bytes, 1);
    assert!(head(&[BARE, STRAY, BARE, ABSENT]).await.is_none());
}
