//! A sweep that is closed and opened again, against what its files really are.

use super::*;
use crate::audit::confirming::Sums;
use crate::audit::shelves::Reach;

/// As the audit's main loop does it: a blob gets a step only through the queues.
fn work(world: &mut World) {
    let (key, now) = (world.key, world.tick());
    world.inventory.heed_shelves(now);
    SHELVES.into_iter().for_each(|shelf| list(world, shelf));
    if world.inventory.overdue.pop().is_some() && world.inventory.summaries.contains_key(&key.sweep)
    {
        world.reopen();
    }
    if world.inventory.sweeps.get(&key.sweep).is_some_and(OpenSweep::has_work) {
        world.settle();
        let open = world.inventory.open_sweep(key.sweep);
        while open.changed.pop().is_some() {}
    }
}

fn list(world: &mut World, shelf: &str) {
    let Some(changed_at) = world.inventory.unconfirmed_since(shelf) else { return };
    let copies = world.ledger.iter().filter_map(|fact| match &fact.body {
        Body::Copy(copy) if copy.shelf == shelf && world.files.contains_key(&copy.id) => Some(copy),
        _ => None,
    });
    let mut sums = Sums::default();
    world.inventory.add_up(&Vec::from_iter(copies.cloned()), &mut sums);
    world.inventory.confirm(shelf, changed_at, Some(sums));
}

fn figures(report: &Report) -> String {
    let Report { shelves, blobs, short_blobs, lost_runs, copies, .. } = report;
    format!("{shelves:?} {blobs} {short_blobs} {lost_runs} {copies}")
}

#[test]
fn a_summary_says_what_the_open_sweep_would_or_is_in_doubt() {
    for seed in 0..3000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut world = World::with_copies_on(&["a", "b"], random.bool());
        for _ in 0..random.usize(1..15) {
            let shelf = SHELVES[random.usize(..4)];
            match random.u8(..5) {
                0 => world.stop(shelf),
                1 => world.now += DEAD_AFTER,
                2 if shelf < "c" => world.retire(shelf),
                3 => {
                    let there = world.ledger.iter().filter_map(|fact| match &fact.body {
                        Body::Copy(copy) if copy.shelf == shelf => Some(copy.id),
                        _ => None,
                    });
                    there.for_each(|copy| _ = world.files.remove(&copy));
                    world.start(shelf);
                }
                _ => world.start(shelf),
            }
            world.inventory.heed_shelves(world.now);
            let before_work = world.report();
            if before_work.is_whole() {
                assert!(world.files.len() >= 2, "seed {seed}");
            }
            work(&mut world);
            let is_open = world.inventory.sweeps.contains_key(&world.key.sweep);
            let (told, facts) = (world.report(), world.ledger.len());
            if !is_open {
                world.reopen();
                world.settle();
            }
            assert!(!world.step(), "seed {seed}");
            let worked = figures(&world.report());
            if told.unaudited_sweeps == 0 {
                assert_eq!(figures(&told), worked, "seed {seed}");
            } else {
                // It waits for a silent shelf, about which nothing can be done yet.
                let is_silent = |shelf| world.inventory.reach(shelf, world.now) == Reach::Silent;
                assert!(
                    world.sound().split("").any(|it| SHELVES.contains(&it) && is_silent(it)),
                    "seed {seed}"
                );
                assert!(!told.is_whole() && world.ledger.len() == facts, "seed {seed}");
            }
            work(&mut world);
            if random.bool() {
                world.close();
                assert_eq!(figures(&world.report()), worked, "seed {seed}");
            }
        }
    }
}

#[test]
fn only_a_copy_that_was_seen_counts_when_its_sweep_is_opened_again() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    work(&mut world);
    world.close();
    let vouches =
        |world: &World| unvouched_blobs(&world.inventory, world.key.sweep, world.inventory.began);
    assert_eq!((world.report().is_whole(), vouches(&world)), (true, Some(Vec::new())));
    world.write("c");
    world.reopen();
    assert_eq!(world.report().copies, 2);

    work(&mut world);
    world.close();
    world.start("a");
    world.inventory.heed_shelves(world.now);
    assert_eq!((world.report().is_whole(), vouches(&world)), (false, None));
    world.reopen();
    assert_eq!(world.report().copies, 2);
}

#[test]
fn a_restart_of_a_shelf_opens_a_sweep_only_if_its_copy_is_gone() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    let (copy, sweep) = (world.copy_on("a"), world.key.sweep);
    work(&mut world);
    world.close();
    for is_gone in [false, true] {
        world.stop("a");
        work(&mut world);
        world.files.retain(|&other, _| !is_gone || other != copy);
        world.start("a");
        world.inventory.heed_shelves(world.now);
        assert!(!world.report().is_whole() && world.inventory.summaries.contains_key(&sweep));
        work(&mut world);
        assert!(world.report().is_whole() && world.files.len() == 2);
        assert_eq!(world.inventory.sweeps.contains_key(&sweep), is_gone);
    }
}

#[test]
fn a_keeper_that_stands_by_takes_no_step_and_leaves_none_out_once_it_is_elected() {
    let mut world = World::with_copies_on(&["a", "b"], true);
    world.inventory.elected_at = None;
    let (key, capacity) = (world.key, world.inventory.capacity());
    for copy in Vec::from_iter(world.inventory.sweeps[&key.sweep].holdings.copies().cloned()) {
        world.look(&copy, Depth::Size);
    }
    world.inventory.heed_shelves(world.now);
    world.inventory.open_sweep(key.sweep).changed.pop();
    world.inventory.release(key, &capacity, world.now);
    assert!(!world.inventory.sweeps[&key.sweep].has_work());
    world.close();
    work(&mut world);
    assert_eq!(world.files.len(), 2);
    let now = world.tick();
    world.inventory.take_office(now);
    work(&mut world);
    assert_eq!(world.files.len(), 3);
}

#[test]
fn the_rotation_and_a_demand_reach_a_closed_sweep() {
    for is_demanded in [false, true] {
        let mut world = World::with_copies_on(&["a", "b"], false);
        let mut rotation = Rotation::of_bytes(world.now);
        work(&mut world);
        world.files.insert(world.copy_on("a"), false);
        world.close();
        for _ in 0..3 {
            world.now += Duration::from_secs(1);
            if is_demanded {
                world.inventory.demands.insert(Id::random(), world.now);
            } else {
                rotation.turn(&mut world.inventory, world.now);
            }
            work(&mut world);
        }
        assert_eq!(Vec::from_iter(world.files.values()), [&true, &true]);
    }
}

#[test]
fn a_demand_outlasts_a_sweep_that_has_to_make_way() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    work(&mut world);
    world.files.insert(world.copy_on("a"), false);
    world.inventory.demands.insert(Id::random(), world.now);
    world.close();
    assert_eq!(world.inventory.summaries[&world.key.sweep].unfinished_blobs, 1);
    work(&mut world);
    assert_eq!(Vec::from_iter(world.files.values()), [&true, &true]);
}
