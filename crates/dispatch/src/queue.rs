//! A queue of runs, in which any number of consecutive seeds take the room of one.

use std::collections::VecDeque;

use crate::RunName;

#[derive(Default)]
pub(super) struct RunQueue {
    /// A run, and how many of the next seeds follow it.
    spans: VecDeque<(RunName, u64)>,
    len: usize,
}

impl RunQueue {
    /// The seeds of `ranges`, but for those that are `settled`, which ascend.
    pub fn of_seeds(ranges: &[(u64, u64)], settled: &[u64]) -> Self {
        let mut queue = Self::default();
        for &(first, last) in ranges {
            let gaps = &settled[settled.partition_point(|&seed| seed < first)..];
            let mut start = Some(first);
            for &gap in gaps.iter().take_while(|&&seed| seed <= last) {
                queue.push_seeds(start.zip(gap.checked_sub(1)));
                start = gap.checked_add(1);
            }
            queue.push_seeds(start.zip(Some(last)));
        }
        queue
    }

    fn push_seeds(&mut self, range: Option<(u64, u64)>) {
        if let Some((first, last)) = range.filter(|(first, last)| first <= last) {
            self.push(first.into(), last - first);
        }
    }

    fn push(&mut self, run: RunName, followers: u64) {
        self.spans.push_back((run, followers));
        self.len += 1 + followers as usize;
    }

    pub fn extend(&mut self, runs: impl IntoIterator<Item = RunName>) {
        runs.into_iter().for_each(|run| self.push(run, 0));
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn front(&self) -> Option<&RunName> {
        self.spans.front().map(|(run, _)| run)
    }

    pub fn pop_front(&mut self) {
        match self.spans.front_mut() {
            None => return,
            Some((_, 0)) => _ = self.spans.pop_front(),
            Some((run, followers)) => (run.seed, *followers) = (run.seed + 1, *followers - 1),
        }
        self.len -= 1;
    }

    /// It is quick if `run` is near the front.
    pub fn remove(&mut self, run: &RunName) {
        let has_it = |(first, followers): &(RunName, u64)| {
            first.branches == run.branches
                && (first.seed..=first.seed + followers).contains(&run.seed)
        };
        let Some(place) = self.spans.iter().position(has_it) else { return };
        let (first, followers) = self.spans.remove(place).expect("it has just been found");
        let before = run.seed - first.seed;
        if before < followers {
            self.spans.insert(place, ((run.seed + 1).into(), followers - before - 1));
        }
        if before > 0 {
            self.spans.insert(place, (first, before - 1));
        }
        self.len -= 1;
    }

    /// Returns its pieces, each as a run and how many of the next seeds follow it.
    pub fn spans(&self) -> impl Iterator<Item = (&RunName, u64)> {
        self.spans.iter().map(|(run, followers)| (run, *followers))
    }

    pub fn iter(&self) -> impl Iterator<Item = RunName> {
        self.spans.iter().flat_map(|(run, followers)| {
            (0..=*followers).map(|step| RunName { seed: run.seed + step, ..run.clone() })
        })
    }
}

/// Returns how many runs are in at least one of the [`spans`](RunQueue::spans).
pub(super) fn count_distinct(mut spans: Vec<(&RunName, u64)>) -> usize {
    spans.sort_by_key(|&(run, _)| (&run.branches, run.seed));
    let count_alike = |alike: &[(&RunName, u64)]| {
        let (mut count, mut counted_up_to) = (0, 0);
        for &(run, followers) in alike {
            let (start, end) = (u128::from(run.seed), u128::from(run.seed + followers) + 1);
            count += end.saturating_sub(start.max(counted_up_to)) as usize;
            counted_up_to = end.max(counted_up_to);
        }
        count
    };
    spans.chunk_by(|(one, _), (other, _)| one.branches == other.branches).map(count_alike).sum()
}

#[test]
fn a_queue_gives_exactly_the_seeds_that_are_not_settled() {
    use tidelock_store::Seeds;

    for case in 0..1000 {
        let mut random = fastrand::Rng::with_seed(case);
        let mut draw =
            |count| Seeds::from_iter((0..count).map(|_| random.u64(..20).wrapping_sub(5)));
        let (ordered, settled, taken) = (draw(25), draw(6), draw(4));
        let mut queue = RunQueue::of_seeds(&ordered.ranges(), &Vec::from_iter(settled.iter()));
        taken.iter().for_each(|seed| queue.remove(&seed.into()));
        let wanted =
            ordered.iter().filter(|&seed| !settled.contains(seed) && !taken.contains(seed));
        let wanted = Vec::from_iter(wanted.map(RunName::from));
        assert_eq!(Vec::from_iter(queue.iter()), wanted);
        for (taken, run) in wanted.iter().enumerate() {
            assert_eq!((queue.front(), queue.len()), (Some(run), wanted.len() - taken));
            queue.pop_front();
        }
        assert!(queue.is_empty() && queue.front().is_none());
    }
}
