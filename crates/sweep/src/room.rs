//! How many seeds a machine runs at once. What a seed needs is known only by running one, so the
//! number rests on a guess until a run has ended. It falls as runs are seen to grow, and the youngest
//! then give way.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidelock_engine::machine::{spare_memory_bytes, spare_processes};
use tokio::sync::watch;

/// A run that is over before it can be measured is taken to need this much.
const LEAST_BYTES_PER_RUN: u64 = 64 << 20;
const GUESS_BYTES_PER_HOST: u64 = 1 << 20;

pub(crate) struct Room {
    most_jobs: u64,
    memory_bytes: u64,
    occupancy: watch::Sender<Occupancy>,
}

struct Occupancy {
    /// Numbered in the order of entry.
    places: BTreeSet<u64>,
    /// The most that any run has been seen to take.
    run_bytes: u64,
    guess_bytes: u64,
}

/// Leave to run one seed.
pub struct Place {
    room: Arc<Room>,
    number: u64,
}

impl Room {
    /// A quarter of what is spare is left for runs to grow in between two looks at them.
    pub fn on_this_machine(jobs: usize, hosts: u64) -> Arc<Self> {
        // The number is the store's word.
        let hosts = hosts.min(u32::MAX.into());
        let jobs = (jobs as u64).min(spare_processes() / 4 * 3 / (hosts + 8));
        let guess_bytes = LEAST_BYTES_PER_RUN + hosts * GUESS_BYTES_PER_HOST;
        Self::new(jobs, spare_memory_bytes() / 4 * 3, guess_bytes)
    }

    fn new(most_jobs: u64, memory_bytes: u64, guess_bytes: u64) -> Arc<Self> {
        let occupancy = Occupancy { places: BTreeSet::new(), run_bytes: 0, guess_bytes };
        Arc::new(Self { most_jobs, memory_bytes, occupancy: watch::Sender::new(occupancy) })
    }

    fn capacity(&self, occupancy: &Occupancy) -> usize {
        let run_bytes = occupancy.run_bytes.max(occupancy.guess_bytes);
        (self.memory_bytes / run_bytes).min(self.most_jobs).max(1) as usize
    }

    /// Only one task may wait here.
    pub async fn enter(self: &Arc<Self>) -> Place {
        let has_room = |occupancy: &Occupancy| occupancy.places.len() < self.capacity(occupancy);
        self.occupancy.subscribe().wait_for(has_room).await.expect("the sender is here");
        let number = self.occupancy.borrow().places.last().map_or(0, |last| last + 1);
        self.occupancy.send_modify(|occupancy| _ = occupancy.places.insert(number));
        Place { room: self.clone(), number }
    }
}

impl Place {
    /// Tells how much memory the run takes now. Returns whether it may go on.
    pub fn may_use(&self, bytes: u64) -> bool {
        self.room.occupancy.send_modify(|it| it.run_bytes = it.run_bytes.max(bytes));
        let occupancy = self.room.occupancy.borrow();
        occupancy.places.range(..self.number).count() < self.room.capacity(&occupancy)
    }

    pub fn saw_a_whole_run(&self) {
        self.room
            .occupancy
            .send_modify(|it| it.guess_bytes = it.guess_bytes.min(LEAST_BYTES_PER_RUN));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.room.occupancy.send_modify(|occupancy| _ = occupancy.places.remove(&self.number));
    }
}

#[tokio::test]
async fn the_youngest_runs_give_way_and_the_oldest_never() {
    use futures_util::FutureExt;
    let room = Room::new(3, 100, 10);
    let [first, second, third] = [room.enter().await, room.enter().await, room.enter().await];
    assert!(room.enter().now_or_never().is_none());
    assert!(first.may_use(40) && second.may_use(1) && !third.may_use(1));
    drop(third);
    assert!(room.enter().now_or_never().is_none());
    assert!(first.may_use(1000) && !second.may_use(1));
}

#[tokio::test]
async fn a_guess_that_was_too_high_ends_with_the_first_whole_run() {
    let room = Room::new(8, 8 << 30, 4 << 30);
    let capacity = || room.capacity(&room.occupancy.borrow());
    let [first, second] = [room.enter().await, room.enter().await];
    assert!(first.may_use(2 << 30));
    drop(second);
    assert_eq!(capacity(), 2);
    first.saw_a_whole_run();
    assert_eq!(capacity(), 4);
}

#[test]
fn any_number_of_hosts_leaves_room_for_one_run() {
    for hosts in [1 << 62, u64::MAX - 7, u64::MAX] {
        let room = Room::on_this_machine(8, hosts);
        assert_eq!(room.capacity(&room.occupancy.borrow()), 1);
    }
}
