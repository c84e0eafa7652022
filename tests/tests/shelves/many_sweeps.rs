//! A fleet with far more sweeps than its audit holds in memory.

use std::fs;

use tidelock_ledger::{Blob, BlobCopy, Body, Fact, Hash, Held, Naming};
use tidelock_tests::fleet::{Fleet, Node, OWNER};
use tidelock_tests::{Bench, eventually};

use crate::{Rig, audit, clients, report, retire, rot};

const BLOBS_PER_SWEEP: u64 = 3;

/// Returns the facts of a tiny blob with the run of `seed`, and has `write` store its copy on each of `shelves`.
pub fn forged_blob(
    seed: u64,
    shelves: &[&str],
    mut write: impl FnMut(&BlobCopy, &[u8]),
) -> Vec<Body> {
    let hash = Hash::of(&seed.to_le_bytes());
    let held = Held { run: seed.into(), digest: hash, has_failed: false, range: 0..8, hash };
    let mut bodies = vec![Body::Blob(Blob { hash, bytes: 8, runs: vec![held] })];
    for shelf in shelves {
        let copy = BlobCopy::new(shelf, hash, 8);
        write(&copy, &seed.to_le_bytes());
        bodies.push(Body::Copy(copy));
    }
    bodies
}

pub fn write_copy(rig: &Rig, copy: &BlobCopy, bytes: &[u8]) {
    fs::create_dir_all(rig.file(copy).parent().unwrap()).unwrap();
    fs::write(rig.file(copy), bytes).unwrap();
}

/// Each blob is on the first two of three shelves. The keeper has just been elected, and the fleet is whole.
fn with_sweeps(count: u64) -> Rig {
    add_sweeps(Rig::with_shelves(3), count)
}

fn add_sweeps(mut rig: Rig, count: u64) -> Rig {
    let mut facts = Vec::new();
    for number in 0..count {
        let (name, seeds) = (format!("old-{number}"), number * BLOBS_PER_SWEEP..);
        let sweep = Hash::of(name.as_bytes());
        let named = Body::Named(Naming { name, scenario: String::new(), start: 1 });
        let blobs = seeds.take(BLOBS_PER_SWEEP as usize).flat_map(|seed| {
            forged_blob(seed, &["s1", "s2"], |copy, bytes| write_copy(&rig, copy, bytes))
        });
        facts.extend([named].into_iter().chain(blobs).map(|body| Fact::of_sweep(sweep, body)));
    }
    rig.runtime.block_on(clients(&rig, OWNER).0.commit(facts)).unwrap();
    rig.start(Node::Keeper(0));
    rig.wait_until_whole();
    assert_eq!(report(&rig)["copies"], 2 * BLOBS_PER_SWEEP * count);
    rig
}

fn intact_copies(rig: &Rig, shelf: usize) -> usize {
    let is_intact = |file: &std::path::PathBuf| {
        let hash = Hash::of(&fs::read(file).unwrap()).to_string();
        file.file_name().unwrap().to_string_lossy().starts_with(&hash)
    };
    rig.copies(shelf).into_iter().filter(is_intact).count()
}

#[test]
fn the_elected_keeper_needs_little_memory_for_each_sweep() {
    let mut rig = with_sweeps(1500);
    let keeper = rig.process(Node::Keeper(0)).child.id();
    let status = fs::read_to_string(format!("/proc/{keeper}/status")).unwrap();
    let most = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let most_kib: u64 = most.trim_end_matches("kB").trim().parse().unwrap();
    assert!(most_kib < 400 << 10, "{most_kib} KiB");
}

#[test]
fn a_shelf_that_restarts_has_only_those_sweeps_read_again_that_it_lacks_copies_of() {
    let mut rig = with_sweeps(300);
    let mut differing_after_restart = |lost: usize| {
        rig.kill(Node::Shelf(0));
        rig.copies(0).iter().take(lost).for_each(|file| fs::remove_file(file).unwrap());
        let earlier_bytes = rig.log(Node::Keeper(0)).len();
        rig.start(Node::Shelf(0));
        rig.wait_until_whole();
        assert!(intact_copies(&rig, 0) + intact_copies(&rig, 2) >= 900);
        let log = rig.log(Node::Keeper(0)).split_off(earlier_bytes);
        let lines = log.lines().filter_map(|line| serde_json::from_str(line).ok());
        let counts = lines.filter_map(|line: serde_json::Value| line["differing_stores"].as_u64());
        counts.reduce(|sum, count| sum + count)
    };
    assert_eq!(differing_after_restart(0), Some(0));
    assert!(matches!(differing_after_restart(20), Some(1..=20)));
}

#[test]
fn a_keeper_that_has_stood_by_mends_what_is_lost_as_it_is_elected() {
    let mut rig = add_sweeps(Rig::around(Fleet::plan(Bench::default(), 3, 3).started()), 150);
    for shelf in [0, 1] {
        let is_elected = |keeper: &Node| {
            rig.status().stdout.lines().any(|line| {
                let Node::Keeper(index) = *keeper else { return false };
                line.contains(&rig.local.keepers[index].address.to_string())
                    && line.contains("elected")
            })
        };
        let elected = (0..3).map(Node::Keeper).find(is_elected).unwrap();
        rig.kill(elected);
        rig.wipe(Node::Shelf(shelf));
        rig.start(Node::Shelf(shelf));
        eventually("another is elected", || report(&rig).is_object());
        rig.start(elected);
        rig.wait_until_whole();
        assert!((0..3).map(|shelf| intact_copies(&rig, shelf)).sum::<usize>() >= 900);
    }
}

#[test]
fn every_sweep_is_mended_when_a_shelf_is_emptied_or_retired_or_a_copy_rots() {
    let (mut rig, blobs) = (with_sweeps(150), 150 * BLOBS_PER_SWEEP as usize);
    let all_intact = |rig: &Rig| (0..3).map(|shelf| intact_copies(rig, shelf)).sum::<usize>();
    rig.wipe(Node::Shelf(0));
    rig.status().expect(1);
    rig.start(Node::Shelf(0));
    rig.wait_until_whole();
    assert!(intact_copies(&rig, 0) + intact_copies(&rig, 2) >= blobs);

    rig.copies(1).iter().step_by(20).for_each(|file| rot(file));
    audit(&rig).expect(0);
    assert!(all_intact(&rig) >= 2 * blobs);

    rig.start(Node::Keeper(0));
    eventually("a keeper is elected", || report(&rig).is_object());
    retire(&rig, "s2").expect(0);
    assert!(intact_copies(&rig, 0) >= blobs && intact_copies(&rig, 2) >= blobs);
    rig.wait_until_whole();

    [0, 2].into_iter().for_each(|shelf| rig.wipe(Node::Shelf(shelf)));
    [0, 2].into_iter().for_each(|shelf| rig.start(Node::Shelf(shelf)));
    rig.status().expect(1);
    eventually("all runs are known to be lost", || report(&rig)["lost_runs"] == blobs);
}
