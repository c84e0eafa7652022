//! What a shelf does to make a write last, and what it says when its disk takes none.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::Command;

use tidelock_tests::fleet::{Fleet, Node, WORKER};
use tidelock_tests::loop_disk::LoopDisk;
use tidelock_tests::{Bench, eventually, execute};

use crate::access::{ask, lone_keeper, lone_shelf, new_name, wait_for_shelf};
use crate::{Rig, audit, report, retire};

const SHELF: Node = Node::Shelf(0);

/// A lone shelf below `strace`, which gets `options`, and logs to `calls`.
fn traced_shelf(options: &str) -> Fleet {
    let mut fleet = lone_keeper();
    let strace = format!("strace -f -y -qq -e signal=none -o calls {options}");
    fleet.start_below(&Vec::from_iter(strace.split(' ')), SHELF, |command| command);
    fleet.bench.write("blob", "some bytes");
    wait_for_shelf(&fleet);
    fleet
}

/// That is all that Btrfs, or an ext4 with no journal, needs to keep a file.
#[test]
fn a_write_is_confirmed_only_after_the_file_and_its_folders_are_synced() {
    let (fleet, name) = (traced_shelf("-z -e fsync,renameat2"), new_name());
    assert_eq!(ask(&fleet, WORKER, &name, "-T blob"), "201");
    let calls = fs::read_to_string(fleet.bench.path("calls")).unwrap();
    let (mut later, subfolder) = (calls.lines(), format!("{}>", &name[..9]));
    let steps =
        [("fsync", "/uploads/"), ("rename", &name), ("fsync", &subfolder), ("fsync", "/blobs>")];
    for (call, file) in steps {
        assert!(later.any(|line| line.contains(call) && line.contains(file)), "{file}: {calls}");
    }
}

#[test]
fn a_write_whose_sync_fails_is_not_confirmed() {
    let (mut fleet, name) = (traced_shelf("-e none"), new_name());
    for folder in ["blobs", &name[1..9]] {
        let folder = fleet.local.disk(SHELF).join(folder).display().to_string();
        let strace =
            ["strace", "-fqq", "-ocalls", "-efsync", "--inject=fsync:error=EIO", "-P", &folder];
        fleet.start_below(&strace, SHELF, |command| command);
        wait_for_shelf(&fleet);
        assert_eq!(ask(&fleet, WORKER, &new_name(), "-T blob"), "500", "{folder}");
    }
}

#[test]
fn a_fleet_is_not_whole_while_a_shelf_has_no_inodes_or_its_disk_is_dead() {
    let fleet = Fleet::plan(Bench::default(), 1, 2);
    let (folder, filler) = (fleet.local.disk(SHELF), fleet.local.disk(SHELF).join("filler"));
    let (disk, mut fleet) = (LoopDisk::new(&folder, "32M"), fleet);
    fleet.start_with(SHELF, |command| command.arg("--keep-free-mib=1"));
    [Node::Keeper(0), Node::Shelf(1)].into_iter().for_each(|server| fleet.start(server));
    fleet.wait_until_whole();

    fs::create_dir(&filler).unwrap();
    assert!((0..100_000).any(|number| File::create(filler.join(number.to_string())).is_err()));
    eventually("it is called full", || fleet.status().expect(1).stdout.contains("full"));
    execute(Command::new("rm").arg("-r").arg(filler)).expect(0);
    fleet.wait_until_whole();

    // Linux goes on showing such a file system as writable.
    disk.cut_power();
    eventually("the status names the error", || fleet.status().stdout.contains("Input/output"));
    fleet.status().expect(1);
    fleet.kill(SHELF);
    drop(disk);
}

#[test]
fn a_shelf_that_serves_no_bytes_loses_no_copy_but_a_bad_sector_does() {
    let mut rig = Rig::with_shelves(2);
    let copies = rig.store(1, 100_000, false);
    let fail_reads = |rig: &mut Rig, copy, errno| {
        let (shelf, file) = (rig.node(copy), rig.file(copy).display().to_string());
        let fault = format!("--inject=pread64:error={errno}");
        rig.start_below(
            &["strace", "-fqq", "-o/dev/null", &fault, "-P", &file],
            shelf,
            |command| command,
        );
    };
    copies.iter().for_each(|copy| fail_reads(&mut rig, copy, "ETIMEDOUT"));
    let both_serve =
        |rig: &Rig| (0..2).all(|shelf| report(rig)["shelves"][shelf]["condition"] == "serving");
    eventually("both answer probes", || both_serve(&rig));
    audit(&rig).expect(1);
    assert_eq!(rig.sound_copies()[0].len(), 2);

    fail_reads(&mut rig, &copies[0], "EIO");
    eventually("that copy is lost", || rig.sound_copies()[0] == copies[1..]);
    let other = rig.node(&copies[1]);
    rig.start(other);
    rig.wait_until_whole();
    rig.assert_all_are_there(1);
}

#[test]
fn an_audit_reads_the_disk_and_not_its_cache() {
    let fleet = Fleet::plan(Bench::default(), 1, 2);
    let (disk, mut fleet) = (LoopDisk::new(&fleet.local.disk(SHELF), "8M"), fleet);
    [Node::Keeper(0), Node::Shelf(1)].into_iter().for_each(|server| fleet.start(server));
    fleet.start_with(SHELF, |command| command.arg("--keep-free-mib=1"));
    let rig = Rig::around(fleet);
    rig.store_seeds(0..1);
    eventually("an audit passes", || audit(&rig).code == Some(0));
    let copy = rig.sound_copies().concat().into_iter().find(|copy| copy.shelf == "s1").unwrap();
    let (bytes, image) =
        (fs::read(rig.file(&copy)).unwrap(), rig.local.disk(SHELF).with_extension("image"));
    let sector = fs::read(&image).unwrap().chunks(512).position(|sector| *sector == bytes[..512]);
    let image = File::options().write(true).open(image).unwrap();
    image.write_all_at(b"rot", 512 * sector.unwrap() as u64).unwrap();
    eventually("another passes", || audit(&rig).code == Some(0));
    assert!(!rig.sound_copies()[0].contains(&copy));
    drop((rig, disk));
}

#[test]
fn a_keeper_needs_no_room_to_move_copies_and_none_waits_for_a_deletion_that_fails() {
    let mut rig = Rig::with_shelves(3);
    rig.kill(Node::Shelf(2));
    rig.store_seeds(0..5);
    rig.start(Node::Shelf(2));
    rig.start_with(Node::Keeper(0), |command| command.env("TMPDIR", "/nonexistent"));
    let mut strace = Vec::from(
        ["strace", "-fqq", "-o/dev/null", "--inject=unlinkat:error=EROFS"].map(String::from),
    );
    strace
        .extend(rig.copies(0).iter().map(|file| format!("-P{}", file.parent().unwrap().display())));
    rig.start_below(&Vec::from_iter(strace.iter().map(String::as_str)), SHELF, |command| command);
    rig.wait_until_whole();
    // A shelf that is slow under strace may count as silent for a while, and `retire` then says only that.
    let mut answers = (0..5).map(|_| retire(&rig, "s1").expect(0));
    let retired = answers.find(|answer| !answer.stdout.contains("is silent")).unwrap();
    retired.says("can't delete");
    rig.wipe(Node::Shelf(1));
    rig.start(Node::Shelf(1));
    rig.wait_until_whole();
    rig.assert_all_are_there(5);
}

#[test]
fn a_shelf_starts_on_a_disk_that_takes_no_write_and_gives_its_copies() {
    let (mut fleet, name) = (lone_shelf(), new_name());
    assert_eq!(ask(&fleet, WORKER, &name, "-T first"), "201");
    let folder = fleet.local.disk(SHELF).display().to_string();
    let read_only =
        ["unshare", "--mount", "sh", "-ec", r#"mount -o bind,ro "$0" "$0"; exec "$@""#, &folder];
    fleet.start_below(&read_only, SHELF, |command| command);
    eventually("it gives the copy", || {
        fleet.process(SHELF).check().unwrap();
        ask(&fleet, WORKER, &name, "") == "200"
    });
}

#[test]
fn a_fleet_is_not_whole_while_a_server_may_not_write_in_one_of_its_folders() {
    let mut fleet = Fleet::plan(Bench::default(), 1, 2);
    for server in [Node::Keeper(0), SHELF, Node::Shelf(1)] {
        fleet.start_below(&["setpriv", "--bounding-set=-dac_override"], server, |command| command);
    }
    fleet.wait_until_whole();
    for (server, part) in [(SHELF, "blobs"), (SHELF, "blobs/e7"), (Node::Keeper(0), "inputs")] {
        let folder = fleet.local.disk(server).join(part);
        fs::create_dir_all(&folder).unwrap();
        fs::set_permissions(&folder, PermissionsExt::from_mode(0o555)).unwrap();
        let problem = format!("{part}: Permission denied");
        eventually(&problem, || fleet.status().stdout.contains(&problem));
        fleet.status().expect(1);
        fs::set_permissions(&folder, PermissionsExt::from_mode(0o755)).unwrap();
    }
    fleet.wait_until_whole();
}
