//! What all workers can see of each other's desks, without a lock.
//!
//! The front is the least of the desks' fronts, which are read one after another. A packet or a
//! host may move meanwhile from a desk that hasn't been read to one that has, and be missed. So
//! whoever lowers a desk's front counts that before letting its own rise, and a reader that sees
//! the count change starts again.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use tidelock_protocol::Instant;

use super::desk::Summary;

pub struct Board {
    /// By desk. The first of them are also by worker.
    signs: Vec<Sign>,
    workers: usize,
    lowerings: AtomicU64,
}

/// A desk's [`Summary`]. Only the holder of the desk writes it.
#[repr(align(32))]
struct Sign {
    front: AtomicInstant,
    waiting: AtomicInstant,
    ripens_at: AtomicInstant,
    is_idle: AtomicBool,
}

impl Board {
    /// There are as many `desks` as workers, or twice as many.
    pub fn new(workers: usize, desks: usize) -> Self {
        let never = || AtomicInstant::new(Instant::NEVER);
        let sign = |_| Sign {
            front: never(),
            waiting: never(),
            ripens_at: never(),
            is_idle: false.into(),
        };
        Self { signs: (0..desks).map(sign).collect(), workers, lowerings: AtomicU64::new(0) }
    }

    pub fn front(&self) -> Instant {
        self.front_without(usize::MAX)
    }

    pub fn front_without(&self, desk: usize) -> Instant {
        loop {
            let before = self.lowerings.load(SeqCst);
            let others = self.signs.iter().enumerate().filter(|&(other, _)| other != desk);
            let front = others.fold(Instant::NEVER, |front, (_, sign)| front.min(sign.front.get()));
            if self.lowerings.load(SeqCst) == before {
                return front;
            }
        }
    }

    pub fn post(&self, desk: usize, summary: Summary) {
        let sign = &self.signs[desk];
        let is_lower = summary.front < sign.front.get();
        sign.front.set(summary.front);
        sign.waiting.set(summary.waiting);
        sign.ripens_at.set(summary.ripens_at);
        if is_lower {
            self.lowerings.fetch_add(1, SeqCst);
        }
    }

    /// For a desk that has gained a waiting host, which `more` sums up.
    pub fn add(&self, desk: usize, more: Summary) {
        self.post(desk, self.read(desk).and(more));
    }

    /// Its parts may be of different moments, unless the caller holds the desk.
    pub fn read(&self, desk: usize) -> Summary {
        let Sign { front, waiting, ripens_at, .. } = &self.signs[desk];
        Summary { front: front.get(), waiting: waiting.get(), ripens_at: ripens_at.get() }
    }

    pub fn workers(&self) -> std::ops::Range<usize> {
        0..self.workers
    }

    /// The desk with the hosts that only `worker` can run, if any worker has such.
    pub fn pinned_desk(&self, worker: usize) -> Option<usize> {
        Some(self.workers + worker).filter(|&desk| desk < self.signs.len())
    }

    /// Of both of a worker's desks together.
    pub fn read_all(&self, worker: usize) -> Summary {
        let pinned = self.pinned_desk(worker).map(|desk| self.read(desk));
        pinned.into_iter().fold(self.read(worker), Summary::and)
    }

    pub fn is_idle(&self, worker: usize) -> bool {
        self.signs[worker].is_idle.load(SeqCst)
    }

    /// Returns whether that is a change.
    pub fn set_idle(&self, worker: usize, is_idle: bool) -> bool {
        self.is_idle(worker) != is_idle
            && self.signs[worker].is_idle.swap(is_idle, SeqCst) != is_idle
    }
}

pub struct AtomicInstant(AtomicU64);

impl AtomicInstant {
    pub fn new(time: Instant) -> Self {
        Self(AtomicU64::new(time.as_nanos()))
    }

    pub fn get(&self) -> Instant {
        Instant::from_nanos(self.0.load(SeqCst))
    }

    /// Leaves the line in its readers' caches if nothing changes.
    fn set(&self, time: Instant) {
        if self.get() != time {
            self.0.store(time.as_nanos(), SeqCst);
        }
    }

    /// Returns the new value, as does [`Self::raise`].
    pub fn lower(&self, time: Instant) -> Instant {
        time.min(Instant::from_nanos(self.0.fetch_min(time.as_nanos(), SeqCst)))
    }

    pub fn raise(&self, time: Instant) -> Instant {
        time.max(Instant::from_nanos(self.0.fetch_max(time.as_nanos(), SeqCst)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_front_that_moves_between_desks_is_never_missed() {
        const DESKS: usize = 64;
        let at = |front| Summary { front, waiting: front, ripens_at: front };
        let (board, is_over) = (Board::new(DESKS, DESKS), AtomicBool::new(false));
        board.post(0, at(Instant::ZERO));
        let latest = std::thread::scope(|scope| {
            scope.spawn(|| {
                let moves = [(0, DESKS - 1), (DESKS - 1, 0)].into_iter().cycle();
                for (from, to) in moves.take(2_000_000) {
                    board.post(to, at(Instant::ZERO));
                    board.post(from, at(Instant::NEVER));
                }
                is_over.store(true, SeqCst);
            });
            std::iter::from_fn(|| (!is_over.load(SeqCst)).then(|| board.front())).max()
        });
        assert_eq!(latest.unwrap_or(Instant::ZERO), Instant::ZERO);
    }
}
