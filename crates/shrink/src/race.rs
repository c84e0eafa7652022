//! Finds the first item of a list that passes a slow test, testing several at once.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// Gives what a search in order would: the first item for which `test` finds something or fails.
/// `test` is also given a way to ask whether an earlier item has made its answer needless.
pub fn first<T: Sync, Found: Send, Error: Send>(
    items: &[T],
    jobs: usize,
    test: impl Fn(&T, &dyn Fn() -> bool) -> Result<Option<Found>, Error> + Sync,
) -> Result<Option<(usize, Found)>, Error> {
    let (next, winner) = (AtomicUsize::new(0), AtomicUsize::new(items.len()));
    let work = || {
        loop {
            let place = next.fetch_add(1, Ordering::Relaxed);
            let is_needless = || place >= winner.load(Ordering::Relaxed);
            if is_needless() {
                return None;
            }
            if let Some(answer) = test(&items[place], &is_needless).transpose() {
                winner.fetch_min(place, Ordering::Relaxed);
                return Some((place, answer));
            }
        }
    };
    let first = thread::scope(|scope| {
        // This thread is one of the jobs, so the search goes on if the machine can start no other.
        let start = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
        let threads: Vec<_> = (1..jobs.min(items.len())).map_while(start).collect();
        let own = work();
        let answers = threads.into_iter().filter_map(|it| it.join().expect("a test panicked"));
        answers.chain(own).min_by_key(|(place, _)| *place)
    });
    first.map(|(place, answer)| Ok((place, answer?))).transpose()
}

/// What `test` gives for every item, in order.
pub fn all<T: Sync, Found: Send, Error: Send>(
    items: &[T],
    jobs: usize,
    test: impl Fn(&T) -> Result<Found, Error> + Sync,
) -> Result<Vec<Found>, Error> {
    let places = Vec::from_iter(items.iter().map(|item| (item, Mutex::new(None))));
    first(&places, jobs, |(item, place), _| {
        *place.lock().expect("no holder panics") = Some(test(item)?);
        Ok(None::<()>)
    })?;
    Ok(places.into_iter().filter_map(|(_, place)| place.into_inner().ok()?).collect())
}

#[test]
fn an_earlier_item_wins_though_a_later_one_answers_first() {
    let later_answers = std::sync::Barrier::new(3);
    let found = first(&[0, 1, 2, 3], 4, |&item, is_needless| {
        if item > 0 {
            later_answers.wait();
        }
        // The last is held up until the others have made it needless.
        while item == 3 && !is_needless() {
            thread::yield_now();
        }
        [Ok(None), Ok(Some("wanted")), Err("too late to matter"), Ok(Some("later"))][item]
    });
    assert_eq!(found, Ok(Some((1, "wanted"))));
}
