//! Finds the first item of a list that passes a slow test, testing several at once.
//!
//! All that runs beside the winner is wasted, and the winner often comes first. So a race starts narrow, and takes one
//! more job for each item that has failed. The waste is then at most about the useful work.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Condvar, Mutex};
use std::thread;

/// How many items are tested at once.
#[derive(Clone, Copy)]
pub struct Width {
    pub at_first: usize,
    pub at_most: usize,
}

impl Width {
    /// For a list whose first item may well win.
    pub fn growing(at_most: usize) -> Self {
        Self { at_first: 1, at_most }
    }

    pub fn full(jobs: usize) -> Self {
        Self { at_first: jobs, at_most: jobs }
    }
}

/// Gives what a search in order would: the first item for which `test` finds something or fails.
/// `test` is also given a way to ask whether an earlier item has made its answer needless.
pub fn first<T: Sync, Found: Send, Error: Send>(
    items: &[T],
    Width { at_first, at_most: jobs }: Width,
    test: impl Fn(&T, &dyn Fn() -> bool) -> Result<Option<Found>, Error> + Sync,
) -> Result<Option<(usize, Found)>, Error> {
    let (next, winner) = (AtomicUsize::new(0), AtomicUsize::new(items.len()));
    let (ended, has_ended) = (Mutex::new(0_usize), Condvar::new());
    let work = || {
        loop {
            let place = next.fetch_add(1, Ordering::Relaxed);
            let is_needless = || place >= winner.load(Ordering::Relaxed);
            let is_early = |ended: &mut usize| place >= at_first + 2 * *ended && !is_needless();
            drop(has_ended.wait_while(ended.lock().expect("no holder panics"), is_early));
            if is_needless() {
                return None;
            }
            let answer = test(&items[place], &is_needless).transpose();
            winner.fetch_min(if answer.is_some() { place } else { usize::MAX }, Ordering::Relaxed);
            *ended.lock().expect("no holder panics") += 1;
            has_ended.notify_all();
            if let Some(answer) = answer {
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
    first(&places, Width::full(jobs), |(item, place), _| {
        *place.lock().expect("no holder panics") = Some(test(item)?);
        Ok(None::<()>)
    })?;
    Ok(places.into_iter().filter_map(|(_, place)| place.into_inner().ok()?).collect())
}

#[test]
fn an_earlier_item_wins_though_a_later_one_answers_first() {
    let later_answers = std::sync::Barrier::new(3);
    let found = first(&[0, 1, 2, 3], Width::full(4), |&item, is_needless| {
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

#[test]
fn nothing_runs_beside_a_first_item_that_wins() {
    let tested = AtomicUsize::new(0);
    let found = first(&[0; 9], Width::growing(8), |_, _| {
        Ok::<_, ()>(Some(tested.fetch_add(1, Ordering::Relaxed)))
    });
    assert_eq!((found, tested.into_inner()), (Ok(Some((0, 0))), 1));
}
