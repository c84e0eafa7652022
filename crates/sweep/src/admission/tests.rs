use futures_util::FutureExt;

use super::*;

fn admission(jobs: usize, memory_bytes: u64, spare: fn() -> u64, guess: Usage) -> Admission {
    Admission::guessing(&Room::new(jobs, memory_bytes, spare), guess)
}

/// How many of its runs the room holds.
fn capacity(admission: &Admission) -> usize {
    let runs = |count| std::iter::repeat_n(admission.appetite.per_run(), count);
    (1..=admission.room.max_jobs).take_while(|&count| admission.room.holds(runs(count))).count()
}

#[tokio::test]
async fn the_runs_of_two_sweeps_share_the_room() {
    let large = admission(8, 100, || 1000, bytes(60));
    let small = Admission::guessing(&large.room, bytes(30));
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
    assert_eq!(capacity(&admission), 6);
    let [first, second] = [admission.enter().await, admission.enter().await];
    assert!(first.may_use(processes(13_000)) && !second.may_use(processes(1)));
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
    assert!(!small.is_crowded_out(2));
    SPARE.store(700, Relaxed);
    assert!(small.is_crowded_out(1) && !huge.is_crowded_out(1));
}

#[tokio::test]
async fn packed_runs_fill_the_machine_and_its_unpacked_reruns_take_turns() {
    let admission = admission(32, 100, || 32_000, processes(3900));
    let capacity = || capacity(&admission);
    let [first, second, third] =
        [admission.enter().await, admission.enter().await, admission.enter().await];
    assert!(first.may_use(processes(3)) && capacity() == 6);
    first.saw_a_packed_run();
    let reruns =
        [admission.for_unpacked_run(&first).await, admission.for_unpacked_run(&second).await];
    assert!(admission.for_unpacked_run(&third).now_or_never().is_none());
    assert!(first.may_use(processes(3900)) && capacity() == 32);
    drop(reruns);
    assert!(first.may_use(processes(3900)) && capacity() == 6);
}
