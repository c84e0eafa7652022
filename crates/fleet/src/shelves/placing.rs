//! Writes a blob to several machines at once, and passes over a shelf that fails or lags.

use std::future::Future;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidelock_ledger::{BlobCopy, Error, Result};
use tokio::time::{Instant, timeout_at};

use crate::Server;

/// A write lags if it takes this much longer than twice the quickest of the same blob.
const SLACK: Duration = Duration::from_millis(500);
/// While none has ended, all lag after this, and a second for each 5 MB. When every shelf is slow the
/// fleet is busy, and more writes would only make that worse.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Placed<'a> {
    /// Each is on a machine of its own.
    pub copies: Vec<(&'a Server, BlobCopy)>,
    /// Those that failed, or were overtaken.
    pub passed_over: Vec<&'a Server>,
    pub errors: Vec<Error>,
}

/// Has `put` write a blob of `bytes` to the first of `shelves` that take it, until there are `wanted`
/// copies or no shelf is left. Once there are `needed`, it doesn't wait for one that lags.
pub(crate) async fn place<'a, Write: Future<Output = Result<BlobCopy>>>(
    shelves: &'a [Server],
    (needed, wanted): (usize, usize),
    bytes: u64,
    put: impl Fn(&'a Server) -> Write,
) -> Placed<'a> {
    let (mut placed, mut untried) = (Placed::default(), Vec::from_iter(shelves));
    let (mut writes, mut busy) = (FuturesUnordered::new(), Vec::<&Server>::new());
    let mut patience = FIRST_PATIENCE + Duration::from_micros(bytes / 5);
    let (mut last_start, mut laggards) = (Instant::now(), 0);
    while placed.copies.len() < wanted {
        let is_short = placed.copies.len() + busy.len() < wanted + laggards;
        let taken = || busy.iter().chain(placed.copies.iter().map(|(shelf, _)| shelf));
        let is_apart = |shelf: &&Server| taken().all(|other| !other.shares_machine_with(shelf));
        if let Some(index) = untried.iter().position(is_apart).filter(|_| is_short) {
            let (shelf, started) = (untried.remove(index), Instant::now());
            let write = put(shelf);
            writes.push(async move { (shelf, write.await, started.elapsed()) });
            busy.push(shelf);
            last_start = started;
            continue;
        }
        if placed.copies.len() >= needed && laggards >= busy.len() {
            break;
        }
        let ended = match laggards < busy.len() {
            true => timeout_at(last_start + patience, writes.next()).await,
            false => Ok(writes.next().await),
        };
        match ended {
            Err(_) => laggards = busy.len(),
            Ok(None) => break,
            Ok(Some((shelf, written, took))) => {
                // Writes are in the order of their starts, so those that lag come first.
                let index = busy.iter().position(|other| *other == shelf).expect("it was started");
                busy.remove(index);
                laggards -= usize::from(index < laggards);
                match written {
                    Ok(copy) => {
                        placed.copies.push((shelf, copy));
                        patience = patience.min(2 * took + SLACK);
                    }
                    Err(error) => {
                        placed.passed_over.push(shelf);
                        placed.errors.push(error);
                    }
                }
            }
        }
    }
    placed.passed_over.extend(&busy[..laggards]);
    placed
}

#[cfg(test)]
mod tests {
    use tidelock_ledger::Hash;

    use super::*;

    /// Each shelf is `NAME@HOST:MILLISECONDS`, and fails if its name begins with `x`. Returns the names
    /// of those with a copy, and how many seconds it took.
    async fn outcome(shelves: &str, counts: (usize, usize)) -> (String, u64) {
        let server = |text: &str| {
            let (name, address) = text.split_once('@').unwrap();
            Server { name: name.into(), address: address.parse().unwrap() }
        };
        let (shelves, start) = (Vec::from_iter(shelves.split(' ').map(server)), Instant::now());
        let put = async |shelf: &Server| {
            tokio::time::sleep(Duration::from_millis(shelf.address.port.into())).await;
            match shelf.name.starts_with('x') {
                true => Err(Error::Unavailable(shelf.name.clone())),
                false => Ok(BlobCopy::new(&shelf.name, Hash::of(b""), 0)),
            }
        };
        let placed = place(&shelves, counts, 0, put).await;
        (placed.copies.into_iter().map(|(_, copy)| copy.shelf).collect(), start.elapsed().as_secs())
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
