//! Writes a blob to several machines at once, and passes over a shelf that fails or lags.
//!
//! A write that lags gets a *spare* beside it. When every shelf is slow the link or the fleet is busy, and
//! spares would only make that worse. So a write is judged by its progress, and the spares are few.

use std::future::Future;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidelock_ledger::{BlobCopy, Error, Result};
use tokio::time::{Instant, timeout};

use crate::Server;
use crate::upload::Progress;

/// A write may take this much longer than twice the quickest of the same blob.
const SLACK: Duration = Duration::from_millis(500);
/// While none has ended, a write may stand still for this long, and a second for each 5 MB that is to be synced.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
/// While no write has ended, nothing shows that another shelf would be quicker, and there is only one.
const MAX_SPARES: usize = 2;
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Placed<'a> {
    /// Each is on a machine of its own.
    pub copies: Vec<(&'a Server, BlobCopy)>,
    /// Those that failed, or were overtaken.
    pub passed_over: Vec<&'a Server>,
    pub errors: Vec<Error>,
}

struct Write<'a> {
    shelf: &'a Server,
    started: Instant,
    progress: Progress,
}

impl Write<'_> {
    /// `quickest` is what another write of the same `bytes` has taken, if one has ended.
    fn lags(&self, bytes: u64, quickest: Option<Duration>) -> bool {
        let (sent_bytes, moved_at) = self.progress.get();
        let (moving, still) = (moved_at - self.started, moved_at.elapsed());
        let Some(quickest) = quickest else {
            // Sockets may still hold as much as the link has carried.
            return still >= moving.max(FIRST_PATIENCE + Duration::from_micros(bytes / 5));
        };
        let share_left = bytes.saturating_sub(sent_bytes) as f64 / sent_bytes.max(1) as f64;
        let time_left_s = moving.as_secs_f64() * share_left;
        let would_be_overtaken = time_left_s > quickest.as_secs_f64() || still >= quickest + SLACK;
        moving + still >= 2 * quickest + SLACK && would_be_overtaken
    }
}

/// Has `put` write a blob of `bytes` to the first of `shelves` that take it, until there are `wanted`
/// copies or no shelf is left. Once there are `needed`, it doesn't wait for one that lags.
pub(crate) async fn place<'a, Put: Future<Output = Result<BlobCopy>>>(
    shelves: &'a [Server],
    (needed, wanted): (usize, usize),
    bytes: u64,
    put: impl Fn(&'a Server, Progress) -> Put,
) -> Placed<'a> {
    let (mut placed, mut untried) = (Placed::default(), Vec::from_iter(shelves));
    let (mut puts, mut writes) = (FuturesUnordered::new(), Vec::<Write>::new());
    let mut quickest = None;
    loop {
        let laggards = writes.iter().filter(|write| write.lags(bytes, quickest));
        let laggards = Vec::from_iter(laggards.map(|write| write.shelf));
        let spares = laggards.len().min(if quickest.is_some() { MAX_SPARES } else { 1 });
        let has_all = placed.copies.len() >= wanted;
        let is_short = !has_all && placed.copies.len() + writes.len() < wanted + spares;
        let holders = placed.copies.iter().map(|(shelf, _)| *shelf);
        let taken = writes.iter().map(|write| write.shelf).chain(holders);
        let is_apart = |shelf: &&Server| taken.clone().all(|it| !it.shares_machine_with(shelf));
        if is_short && let Some(index) = untried.iter().position(is_apart) {
            let (shelf, started, progress) =
                (untried.remove(index), Instant::now(), Progress::new());
            let written = put(shelf, progress.clone());
            puts.push(async move { (shelf, written.await) });
            writes.push(Write { shelf, started, progress });
            continue;
        }
        let has_enough = placed.copies.len() >= needed && laggards.len() == writes.len();
        if has_all || has_enough || writes.is_empty() {
            placed.passed_over.extend(laggards);
            return placed;
        }
        let Ok(Some((shelf, written))) = timeout(LOOK_INTERVAL, puts.next()).await else {
            continue;
        };
        let index = writes.iter().position(|write| write.shelf == shelf).expect("it was started");
        let took = writes.remove(index).started.elapsed();
        match written {
            Ok(copy) => {
                placed.copies.push((shelf, copy));
                quickest = Some(took.min(quickest.unwrap_or(took)));
            }
            Err(error) => {
                placed.passed_over.push(shelf);
                placed.errors.push(error);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelock_ledger::Hash;

    use super::*;

    /// Each shelf is `NAME@HOST:MILLISECONDS`. It fails if its name begins with `x`, and its write makes steady
    /// progress if that is a capital. Returns the names of those with a copy, how many seconds it took, and
    /// how many writes were begun.
    async fn course(shelves: &str, counts: (usize, usize)) -> (String, u64, usize) {
        let server = |text: &str| {
            let (name, address) = text.split_once('@').unwrap();
            Server { name: name.into(), address: address.parse().unwrap() }
        };
        let (shelves, start) = (Vec::from_iter(shelves.split(' ').map(server)), Instant::now());
        let begun = std::cell::Cell::new(0);
        let put = async |shelf: &Server, progress: Progress| {
            begun.set(begun.get() + 1);
            let took = Duration::from_millis(shelf.address.port.into());
            let steps = if shelf.name.starts_with(char::is_uppercase) { 100 } else { 1 };
            for _ in 0..steps {
                tokio::time::sleep(took / steps).await;
                progress.add(1);
            }
            match shelf.name.starts_with('x') {
                true => Err(Error::Unavailable(shelf.name.clone())),
                false => Ok(BlobCopy::new(&shelf.name, Hash::of(b""), 0)),
            }
        };
        let placed = place(&shelves, counts, 100, put).await;
        let holders = placed.copies.into_iter().map(|(_, copy)| copy.shelf).collect();
        (holders, start.elapsed().as_secs(), begun.get())
    }

    async fn outcome(shelves: &str, counts: (usize, usize)) -> (String, u64) {
        let (holders, seconds, _) = course(shelves, counts).await;
        (holders, seconds)
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_write_that_moves_gets_a_spare_only_if_that_would_overtake_it() {
        let course = async |shelves| course(shelves, (2, 2)).await;
        assert_eq!(course("A@p:50000 B@q:60000 C@r:100 D@s:100").await, ("AB".into(), 60, 2));
        assert_eq!(course("A@p:10000 B@q:25000 C@r:10000").await, ("AB".into(), 25, 2));
        assert_eq!(course("A@p:10000 B@q:60000 C@r:10000").await, ("AC".into(), 30, 3));
    }

    #[tokio::test(start_paused = true)]
    async fn writes_that_stand_still_get_few_spares_and_one_that_fails_is_replaced() {
        let course = async |shelves| course(shelves, (2, 2)).await;
        let all_slow = "a@p:50000 b@q:51000 c@r:60000 d@s:60000 e@t:60000";
        assert_eq!(course(all_slow).await, ("ab".into(), 51, 3));
        let one_quick = "a@p:10 b@q:50000 c@r:60000 d@s:60000 e@t:60000";
        assert_eq!(course(one_quick).await, ("ab".into(), 50, 4));
        let stalled = "x1@p:30000 x2@q:30000 x3@r:30000 d@s:10 e@t:20";
        assert_eq!(course(stalled).await, ("de".into(), 30, 5));
    }

    #[tokio::test(start_paused = true)]
    async fn copies_are_on_different_machines() {
        assert_eq!(outcome("a@p:1 b@p:2 c@q:3 d@r:1", (2, 2)).await, ("ac".into(), 0));
        assert_eq!(outcome("x@p:1 b@p:2 c@q:9", (2, 2)).await, ("bc".into(), 0));
        assert_eq!(outcome("a@p:1 b@p:2 x@q:1", (2, 2)).await, ("a".into(), 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_shelf_that_lags_is_overtaken() {
        assert_eq!(outcome("a@p:60000 b@q:10 c@r:10", (2, 2)).await, ("bc".into(), 0));
        assert_eq!(outcome("a@p:60000 b@q:60000 c@r:1 d@s:2", (2, 2)).await, ("cd".into(), 2));
        assert_eq!(outcome("a@p:1500 b@q:1900 c@r:1", (2, 2)).await, ("ab".into(), 1));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_copy_that_is_needed_is_waited_for() {
        assert_eq!(outcome("a@p:60000 b@q:10", (2, 2)).await, ("ba".into(), 60));
        assert_eq!(outcome("a@p:60000 b@q:10 c@r:20", (2, 3)).await, ("bc".into(), 0));
        assert_eq!(outcome("a@p:300 b@q:10 c@r:20", (2, 3)).await, ("bca".into(), 0));
    }
}
