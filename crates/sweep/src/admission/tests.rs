use futures_util::FutureExt;

use super::*;

fn guessing(room: &Arc<Room>, guess: Usage) -> Admission {
    let unpacked = Appetite::new(guess.processes as usize, guess).into();
    Admission { unpacked, ..Admission::new(room, guess.processes, false) }
}

fn admission(jobs: usize, memory_bytes: u64, spare: fn() -> u64, guess: Usage) -> Admission {
    guessing(&Room::new(jobs.into(), memory_bytes, spare), guess)
}

fn capacity(admission: &Admission) -> usize {
    admission.room.capacity(admission.unpacked.per_run())
}

fn full_driftnet(parallelism: impl Into<Parallelism>) -> Admission {
    Admission::new(&Room::new(parallelism.into(), 96 << 30, || 32_000), 3900, false)
}

/// Starts runs until the room is full or the `seeds` have run out. Returns their slots and their workers.
fn start(admission: &Admission, seeds: usize, mode: PackMode) -> (Vec<JobSlot>, Vec<usize>) {
    let start_one = |jobs_to_come| {
        admission.expect_jobs(Some(jobs_to_come));
        let slot = admission.room.reserve().now_or_never()?;
        let workers = admission.allot(&slot, mode).now_or_never()?.workers;
        Some((slot, workers))
    };
    (0..seeds).rev().map_while(start_one).unzip()
}

#[tokio::test]
async fn the_runs_of_two_sweeps_share_the_room() {
    let large = admission(8, 100, || 1000, bytes(60));
    let small = guessing(&large.room, bytes(30));
    let first = large.enter().await;
    assert!(large.enter().now_or_never().is_none());
    let _second = small.enter().await;
    assert!(small.enter().now_or_never().is_none() && large.room.free_bytes() == 10);
    drop(first);
    let _third = large.enter().await;
}

fn bytes(memory_bytes: u64) -> Usage {
    Usage { memory_bytes, processes: 1 }
}

fn processes(processes: u64) -> Usage {
    Usage { memory_bytes: 1, processes }
}

#[tokio::test]
async fn the_youngest_runs_give_way_and_the_oldest_never() {
    let admission = admission(3, 100, || 1000, bytes(10));
    let [first, second, third] =
        [admission.enter().await, admission.enter().await, admission.enter().await];
    assert!(admission.enter().now_or_never().is_none());
    assert!(first.may_use(bytes(40)) && second.may_use(bytes(1)) && !third.may_use(bytes(1)));
    drop(third);
    assert!(admission.enter().now_or_never().is_none());
    assert!(first.may_use(bytes(1000)) && !second.may_use(bytes(1)));
}

#[tokio::test]
async fn a_guess_that_was_too_high_ends_with_the_first_whole_run() {
    let admission = admission(8, 8 << 30, || 1000, bytes(4 << 30));
    let capacity = || capacity(&admission);
    let [first, second] = [admission.enter().await, admission.enter().await];
    assert!(first.may_use(bytes(2 << 30)));
    drop(second);
    assert_eq!(capacity(), 2);
    first.saw_a_whole_run();
    assert_eq!(capacity(), 4);
}

#[tokio::test]
async fn runs_that_fork_leave_room_for_fewer() {
    let admission = admission(32, 100, || 32_000, processes(3900));
    assert_eq!(capacity(&admission), 7);
    let [first, second] = [admission.enter().await, admission.enter().await];
    first.saw_a_whole_run();
    assert!(first.may_use(processes(15_000)) && !second.may_use(processes(1)));
}

#[tokio::test]
async fn no_run_starts_while_other_programs_hold_the_ids_that_it_needs() {
    static SPARE: AtomicU64 = AtomicU64::new(32_000);
    let admission = admission(32, 100, || SPARE.load(Relaxed), processes(3900));
    let first = admission.enter().await;
    SPARE.store(6000, Relaxed);
    assert!(admission.enter().now_or_never().is_none(), "the first run has yet to take its own");
    assert!(first.may_use(processes(3900)));
    let _second = admission.enter().await;
    assert!(admission.enter().now_or_never().is_none());
}

#[test]
fn a_run_that_never_had_room_is_not_crowded_out() {
    static SPARE: AtomicU64 = AtomicU64::new(32_000);
    let [small, huge] =
        [3900, 40_000].map(|count| admission(1, 100, || SPARE.load(Relaxed), processes(count)));
    assert!(!small.is_crowded_out(2, PackMode::Never));
    SPARE.store(700, Relaxed);
    assert!(small.is_crowded_out(1, PackMode::Never) && !huge.is_crowded_out(1, PackMode::Never));
}

#[tokio::test]
async fn the_runs_that_fit_share_all_the_cores() {
    assert_eq!(start(&full_driftnet(32), 100, PackMode::Auto).1, [5, 5, 5, 5, 4, 4, 4]);
    assert_eq!(start(&full_driftnet(32), 100, PackMode::Unconfirmed).1, [1; 32]);
    assert_eq!(start(&full_driftnet(32), 2, PackMode::Auto).1, [16, 16]);
    assert_eq!(
        start(&admission(32, 96 << 30, || 32_000, processes(5)), 2, PackMode::Auto).1,
        [1, 1]
    );
}

#[tokio::test]
async fn explicit_jobs_and_workers_are_obeyed() {
    assert_eq!(start(&full_driftnet(3), 100, PackMode::Auto).1, [1, 1, 1]);
    assert_eq!(start(&full_driftnet(3), 1, PackMode::Auto).1, [3]);
    let two_by_three = || full_driftnet(Parallelism { jobs: 2, workers: Some(3) });
    assert_eq!(start(&two_by_three(), 100, PackMode::Auto).1, [3, 3]);
    assert_eq!(start(&two_by_three(), 1, PackMode::Auto).1, [3]);
}

#[tokio::test(start_paused = true)]
async fn the_last_run_waits_a_while_for_the_cores_of_those_that_are_ending() {
    for (endings, workers) in [(7, 32), (1, 5)] {
        let admission = full_driftnet(32);
        let (slots, _) = start(&admission, 7, PackMode::Auto);
        tokio::time::sleep(Duration::from_secs(8)).await;
        slots[0].make_way(0);
        let last = admission.room.reserve().await;
        assert!(admission.allot(&last, PackMode::Auto).now_or_never().is_none());
        slots[..endings].iter().for_each(|slot| slot.make_way(0));
        assert_eq!(admission.allot(&last, PackMode::Auto).await.workers, workers);
    }
}

#[tokio::test]
async fn a_first_run_that_has_crowded_out_the_others_begins_again_on_their_cores() {
    let (admission, grown) = (full_driftnet(32), bytes(40 << 30));
    assert!(!start(&admission, 100, PackMode::Confirmed).0[0].may_use(grown));
    let (slots, workers) = start(&admission, 100, PackMode::Confirmed);
    assert!(workers == [16, 16] && slots.iter().all(|slot| slot.may_use(grown)));
}

/// The run takes more than the machine has, and parks pages.
#[tokio::test]
async fn a_small_machine_makes_the_start_of_a_large_fork_once_and_on_all_its_cores() {
    let admission = Admission::new(&Room::new(4.into(), 12 << 30, || 32_000), 3900, true);
    let (mut slots, workers) = start(&admission, 8, PackMode::Never);
    assert_eq!(workers, [4]);
    assert!((1..=15).all(|gib| slots[0].may_use(bytes(gib << 30))));
    slots.pop().unwrap().saw_a_whole_run();
    assert_eq!(start(&admission, 7, PackMode::Never).1, [4]);
}

#[tokio::test]
async fn only_the_first_run_of_a_fork_gets_more_workers_and_only_if_it_can_use_them() {
    let forked =
        |processes| Admission::new(&Room::new(4.into(), 1 << 40, || 32_000), processes, true);
    assert_eq!(start(&forked(5), 100, PackMode::Never).1, [1; 4]);
    let admission = forked(100);
    start(&admission, 100, PackMode::Never).0[0].saw_a_whole_run();
    assert_eq!(start(&admission, 100, PackMode::Never).1, [1; 4]);
}

#[test]
fn runs_are_packed_if_unpacked_ones_would_need_too_many_workers() {
    assert!(!full_driftnet(32).is_short_of_ids());
    let admission = full_driftnet(128);
    assert!(admission.is_short_of_ids());
    admission.expect_jobs(Some(3));
    assert!(!admission.is_short_of_ids());
}

#[tokio::test]
async fn packed_runs_that_turn_out_to_need_ids_take_turns() {
    let admission = full_driftnet(32);
    let seated = |slots: &[JobSlot], mode| {
        slots.iter().filter_map(|slot| admission.allot(slot, mode).now_or_never()).count()
    };
    assert_eq!(seated(&start(&admission, 100, PackMode::Confirmed).0, PackMode::Never), 7);
    let (slots, _) = start(&admission, 100, PackMode::Confirmed);
    slots.iter().for_each(|slot| slot.needs_processes(3000));
    assert_eq!(seated(&slots, PackMode::Confirmed), 9);
}
