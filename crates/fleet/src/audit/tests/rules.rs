//! Each rule by itself, and all together under random faults.

use super::*;

#[test]
fn a_copy_counts_only_once_it_has_been_looked_at_since_its_shelf_started() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    assert!(!world.report().is_whole());
    world.settle();
    assert!(world.report().is_whole());
    world.start("a");
    assert_eq!((world.report().copies, world.report().short_blobs), (1, 1));
}

#[test]
fn a_failing_run_gets_a_third_copy() {
    let mut world = World::with_copies_on(&["a", "d"], true);
    world.settle();
    assert_eq!(world.sound(), "abd");
}

#[test]
fn a_run_is_lost_without_its_beginning_which_gets_three_copies() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    world.settle();
    let beginning = Hash::of(b"beginning");
    world.commit(Body::Continues { blob: world.key.blob, beginning });
    assert_eq!(world.report().lost_runs, 1);

    world.key.blob = beginning;
    world.commit(Body::Blob(Blob { hash: beginning, bytes: 1, runs: Vec::new() }));
    world.write("c");
    world.files.remove(&world.copy_on("c"));
    world.settle();
    assert_eq!((world.report().lost_runs, world.report().is_whole()), (1, false));

    world.write("d");
    world.settle();
    assert_eq!((world.sound(), world.report().is_whole()), ("abd".into(), true));
}

#[test]
fn a_lost_run_that_strays_when_it_is_made_again_is_not_waited_for() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    world.files.clear();
    world.settle();
    let mut report_after = |seed: u64, event| {
        let id = AttemptId { started_ms: 0, nonce: 0 };
        world.commit(Body::Attempt(Attempt { run: seed.into(), id, event }));
        let report = world.report();
        (report.lost_runs, report.irreplaceable_runs, report.is_whole())
    };
    let strayed = Event::Strayed { question: 0, path: Vec::new() };
    assert_eq!(report_after(1, Event::Inherited), (1, 0, false));
    assert_eq!(report_after(2, strayed.clone()), (1, 0, false));
    assert_eq!(report_after(1, strayed.clone()), (0, 1, true));
    let pardon = |nonce| Event::Forgiven(vec![AttemptId { started_ms: 0, nonce }]);
    assert_eq!(report_after(1, pardon(1)), (0, 1, true));
    assert_eq!(report_after(2, pardon(0)), (0, 1, true));
    assert_eq!(report_after(1, pardon(0)), (1, 0, false));
    assert_eq!(report_after(1, strayed), (1, 0, false));
}

#[test]
fn a_dead_shelf_loses_only_the_copies_that_have_been_replaced() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    ["b", "c", "d"].into_iter().for_each(|shelf| world.stop(shelf));
    world.now += DEAD_AFTER;
    world.settle();
    assert_eq!(world.sound(), "ab");
    world.start("c");
    world.settle();
    assert_eq!((world.sound(), world.files.len()), ("ac".into(), 3));
    world.start("b");
    world.settle();
    assert_eq!((world.sound(), world.files.len()), ("ac".into(), 2));
}

#[test]
fn a_keeper_that_reaches_no_shelf_gives_up_nothing() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    SHELVES.into_iter().for_each(|shelf| world.stop(shelf));
    world.now += DEAD_AFTER;
    world.settle();
    assert_eq!(world.sound(), "ab");
    ["c", "d"].into_iter().for_each(|shelf| world.start(shelf));
    world.settle();
    assert_eq!((world.sound(), world.report().lost_runs), (String::new(), 1));
    world.start("b");
    world.settle();
    assert_eq!((world.sound(), world.report().lost_runs), ("bc".into(), 0));
}

#[test]
fn a_demand_for_all_bytes_reaches_a_shelf_that_was_away_when_its_sweep_was_closed() {
    let (mut world, demand) = (World::with_copies_on(&["a", "b"], false), Id::random());
    let ask = |world: &mut World| {
        let now = world.tick();
        world.inventory.time_of_demand(demand, now)
    };
    world.settle();
    world.files.insert(world.copy_on("b"), false);
    world.stop("b");
    ask(&mut world).unwrap();
    world.take_promising_steps();
    world.close();
    world.start("b");
    ask(&mut world).unwrap();
    world.reopen();
    world.settle();
    assert_eq!(Vec::from_iter(world.files.values()), [&true, &true]);

    let mut answers = (0..20).map(|_| {
        world.stop("b");
        world.start("b");
        ask(&mut world)
    });
    assert_eq!(answers.find_map(Result::err).as_deref(), Some("b"));
}

#[test]
fn a_retired_shelf_keeps_its_copy_until_the_others_have_been_read_again() {
    let mut world = World::with_copies_on(&["a", "b", "c"], false);
    world.inventory.demands.insert(Id::random(), world.now);
    world.settle();
    ["b", "c"].into_iter().for_each(|shelf| _ = world.files.insert(world.copy_on(shelf), false));
    world.retire("a");
    world.settle();
    assert_eq!(Vec::from_iter(world.files.values()), [&true, &true]);
    assert!(world.report().is_whole() && !world.sound().contains('a'));
}

#[test]
fn a_retired_shelf_that_is_silent_is_not_empty_until_it_answers_or_is_dead() {
    for (returns, is_lost) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut world = World::with_copies_on(&["a", "b", "c"], false);
        let copy = world.copy_on("a");
        world.retire("a");
        world.commit(match is_lost {
            true => Body::Lost { copy, loss: Id::random(), problem: String::new() },
            false => Body::Delete { copy, reason: Reason::Spare },
        });
        world.stop("a");
        world.settle();
        assert_eq!(world.report().shelves[0].condition, Condition::Emptying);
        if returns {
            world.start("a")
        } else {
            world.now += DEAD_AFTER
        }
        world.settle();
        assert_eq!(world.report().shelves[0].condition, Condition::Retired);
        assert_eq!(world.files.contains_key(&copy), !returns);
    }
}

#[test]
fn a_dead_shelf_is_retired_without_waiting_for_another_dead_one() {
    for (dead, holders, condition) in
        [("ad", "bc", Condition::Retired), ("acd", "abc", Condition::Emptying)]
    {
        let mut world = World::with_copies_on(&["a", "b", "c"], true);
        SHELVES
            .into_iter()
            .filter(|shelf| dead.contains(shelf))
            .for_each(|shelf| world.stop(shelf));
        world.retire("a");
        world.now += DEAD_AFTER;
        world.settle();
        assert_eq!((&*world.sound(), world.report().shelves[0].condition), (holders, condition));
        assert_eq!(world.files.len(), 3);
    }
}

#[test]
fn the_audit_vouches_only_for_what_it_has_seen_on_a_shelf_that_still_answers() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    let began = world.inventory.began;
    let vouches = |world: &World, asked_at| {
        unvouched_blobs(&world.inventory, world.key.sweep, asked_at).unwrap().is_empty()
    };
    assert!(!vouches(&world, began));
    world.settle();
    assert!(vouches(&world, began) && !vouches(&world, world.now));
    world.stop("a");
    assert!(vouches(&world, began));
    world.start("b");
    assert!(!vouches(&world, began));
}

/// A worker may commit copies and losses, and must not get a deletion by them.
#[test]
fn a_copy_that_another_sweep_names_too_is_never_deleted() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    let theirs = BlobCopy::new("c", world.key.blob, 1);
    world.files.insert(theirs.id, true);
    let other = Hash::of(b"other");
    world.inventory.open(other, OpenSweep::new(world.now));
    world.inventory.apply(&Fact::of_sweep(other, Body::Copy(theirs.clone())), world.now);
    world.inventory.close(other, world.now);
    world.commit(Body::Copy(theirs.clone()));
    world.commit(Body::Lost { copy: theirs.id, loss: Id::random(), problem: String::new() });
    world.settle();
    assert!(world.files.contains_key(&theirs.id));
}

#[test]
fn errors_count_against_a_copy_only_while_its_shelf_answers() {
    let mut world = World::with_copies_on(&["a"], false);
    let copy = world.inventory.sweeps[&world.key.sweep].holdings.copies().next().unwrap().clone();
    let fails_again = |world: &mut World| {
        world.now += Duration::from_secs(6);
        world.inventory.failed(world.key.sweep, &copy, world.now, world.now)
    };
    assert_eq!([(); 3].map(|()| fails_again(&mut world)), [false, false, true]);
    world.stop("a");
    assert!(!fails_again(&mut world));
    world.start("a");
    assert_eq!([(); 3].map(|()| fails_again(&mut world)), [false, false, true]);
}

#[test]
fn copies_that_cannot_be_looked_at_neither_count_nor_are_lost() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    world.settle();
    let (sweep, now) = (world.key.sweep, world.tick());
    let copies = Vec::from_iter(world.inventory.sweeps[&sweep].holdings.copies().cloned());
    for copy in &copies {
        world.inventory.revoke(sweep, copy, Depth::Bytes);
        world.inventory.failed(sweep, copy, now, now);
        world.inventory.blame(sweep, copy, Blame::Unknown);
    }
    world.now += DEAD_AFTER;
    let promising_step = |world: &World| {
        Case::new(&world.inventory, &world.inventory.capacity(), world.key, world.now)
            .promising_step()
    };
    let report = world.report();
    assert_eq!((report.is_whole(), report.copies, report.lost_runs), (false, 0, 0));
    assert!(promising_step(&world).is_none());

    world.look(&copies[0], Depth::Bytes);
    while promising_step(&world).is_some() {
        world.step();
    }
    assert_eq!((world.sound(), world.report().copies), ("abc".into(), 2));
    world.settle();
    assert!(world.report().is_whole());
}

#[test]
fn a_shelf_whose_disk_hangs_is_replaced_but_one_that_only_refuses_writes_is_not() {
    for (problem, holders) in [(HUNG, "bc"), ("Read-only file system", "ab")] {
        let mut world = World::with_copies_on(&["a", "b"], false);
        world.settle();
        let (name, start, disk_problem) = ("a".into(), String::new(), Some(problem.into()));
        let state = State {
            name,
            start,
            free_bytes: 1,
            has_room: false,
            disk_problem,
            is_unwatched: false,
            ..State::default()
        };
        world.inventory.probed("a", Ok(state), world.now, world.now);
        world.settle();
        assert_eq!(world.sound(), "ab");
        world.now += DEAD_AFTER;
        world.settle();
        assert_eq!(world.sound(), holders);
    }
}

#[test]
fn a_retired_shelf_that_can_read_nothing_is_done_with_once_its_copies_are_replaced() {
    let cases = [(&["a", "b"][..], "bc", Condition::Retired), (&["a"], "a", Condition::Emptying)];
    for (shelves, holders, condition) in cases {
        let mut world = World::with_copies_on(shelves, false);
        let (sweep, now) = (world.key.sweep, world.tick());
        let copy = world.inventory.sweeps[&sweep]
            .holdings
            .copies()
            .find(|copy| copy.shelf == "a")
            .unwrap()
            .clone();
        world.inventory.failed(sweep, &copy, now, now);
        world.inventory.blame(sweep, &copy, Blame::Unknown);
        world.retire("a");
        world.now += DEAD_AFTER;
        world.take_promising_steps();
        assert_eq!((&*world.sound(), world.report().shelves[0].condition), (holders, condition));
        assert!(world.files.contains_key(&copy.id));
    }
}

#[test]
fn a_shelf_that_can_read_nothing_is_replaced_by_another_of_its_machine() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    world.inventory.shelves.get_mut("c").unwrap().server.address = "a:2".parse().unwrap();
    world.stop("d");
    let (sweep, now) = (world.key.sweep, world.tick());
    let copy = world.inventory.sweeps[&sweep]
        .holdings
        .copies()
        .find(|copy| copy.shelf == "a")
        .unwrap()
        .clone();
    world.inventory.failed(sweep, &copy, now, now);
    world.inventory.blame(sweep, &copy, Blame::Unknown);
    world.retire("a");
    world.now += DEAD_AFTER;
    world.take_promising_steps();
    assert_eq!((&*world.sound(), world.report().shelves[0].condition), ("bc", Condition::Retired));
}

#[test]
fn a_copy_that_vanishes_puts_all_on_its_shelf_in_doubt() {
    let mut world = World::with_copies_on(&["a", "a", "b"], false);
    world.settle();
    let mut copies = world.inventory.sweeps[&world.key.sweep].holdings.copies();
    let gone = copies.find(|copy| copy.shelf == "a").unwrap().clone();
    drop(copies);
    world.files.remove(&gone.id);
    world.look(&gone, Depth::Size);
    assert_eq!(world.report().copies, 1);
    world.settle();
    assert_eq!(world.report().copies, 2);
}

#[test]
fn the_rotation_comes_to_every_copy_again() {
    let mut world = World::with_copies_on(&["a", "b"], false);
    let mut rotation = Rotation::of_bytes(world.now);
    let mut turn = |world: &mut World, after| {
        world.now += after;
        rotation.turn(&mut world.inventory, world.now);
        world.settle();
    };
    (0..2).for_each(|_| turn(&mut world, Duration::from_secs(1)));
    assert_eq!(world.report().unread_copies, 0);
    world.files.insert(world.copy_on("a"), false);
    turn(&mut world, Duration::from_hours(25));
    assert_eq!(Vec::from_iter(world.files.values()), [&true, &true]);
}

/// Copies rot, vanish and return. Shelves stop, start and retire, and the keeper forgets what it saw.
#[test]
fn the_audit_never_deletes_the_last_good_copy_and_mends_all_that_can_be() {
    for seed in 0..5000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut world = World::with_copies_on(&["a", "b"], random.bool());
        let mut hidden = Vec::new();
        for _ in 0..random.usize(1..12) {
            let shelf = SHELVES[random.usize(..4)];
            let file = world.files.keys().copied().nth(random.usize(..4));
            match (random.u8(..8), file) {
                (0, Some(file)) => _ = world.files.insert(file, false),
                (1, Some(file)) => hidden.extend(world.files.remove_entry(&file)),
                (2, _) => world.files.extend(hidden.pop()),
                (3, _) => world.stop(shelf),
                (4, _) => world.now += DEAD_AFTER,
                (5, _) if shelf < "c" => world.retire(shelf),
                (6, _) => world
                    .inventory
                    .open_sweep(world.key.sweep)
                    .records
                    .values_mut()
                    .for_each(|record| record.finding = None),
                _ => world.start(shelf),
            }
            let had_good_copy = world.files.values().any(|is_good| *is_good);
            world.settle();
            assert_eq!(world.files.values().any(|is_good| *is_good), had_good_copy, "seed {seed}");
        }
        world.files.extend(hidden);
        let holdings = &world.inventory.sweeps[&world.key.sweep].holdings;
        world.files.retain(|id, _| !matches!(holdings.standing(*id), Standing::Deleted(_)));
        let has_good_copy = world.files.values().any(|is_good| *is_good);
        SHELVES.into_iter().for_each(|shelf| world.start(shelf));
        world.inventory.demands.insert(Id::random(), world.now);
        world.settle();
        assert_eq!(world.report().is_whole(), has_good_copy, "seed {seed}");
        assert_eq!(world.report().lost_runs, u64::from(!has_good_copy), "seed {seed}");
        assert!(!has_good_copy || world.files.values().all(|is_good| *is_good), "seed {seed}");
    }
}
