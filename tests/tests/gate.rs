//! The store by itself, while its nodes fail and come back with old and empty disks. Clients keep
//! writing, reading and listing through every gateway, and none may ever deny a confirmed write.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tidelock_cluster::store::{Access, Plan, Stage};
use tidelock_cluster::{BUCKET, Cluster, Process, Server};
use tidelock_tests::{Bench, Ended, binary, eventually, execute, root};

#[test]
fn one_node_is_killed_paused_rolled_back_and_emptied() {
    let mut store = Rig::start(3);
    store.kill(2);
    store.write_more();
    store.start_node(2);
    store.check();

    store.node(0).pause().unwrap();
    store.write_more();
    store.node(0).resume().unwrap();
    store.check();

    store.back_up(1);
    store.write_more();
    store.roll_back(1);
    store.start_node(1);
    store.check();

    store.kill(0);
    fs::remove_dir_all(store.cluster.disk(Server::Store(0))).unwrap();
    store.start_node(0);
    store.check();
    store.prove_copies_on(0);
}

#[test]
fn a_lagging_node_and_a_rolled_back_one_learn_from_the_third() {
    let mut store = Rig::start(3);
    store.leave_the_only_copy_on(0, [1, 2]);
    [1, 2].into_iter().for_each(|node| store.start_node(node));
    store.check();

    // The same again, but the third is down too, and all start together.
    store.leave_the_only_copy_on(2, [0, 1]);
    store.kill(2);
    (0..3).for_each(|node| store.start_node(node));
    store.check();
}

/// The stale nodes never restart, so they pass the gate only once, and must not be let alone later.
#[test]
fn stale_nodes_and_the_only_fresh_one_are_silent_in_turn_while_they_compare_their_disks() {
    /// Long enough for a silent node to be given up, and for the others to go on if they would.
    const OUTAGE: Duration = Duration::from_secs(25);
    let mut store = Rig::start(5);
    let [lagging, fresh, forgetful] = store.holders_of_a_group();
    let (fresh, stale) = ([fresh], [lagging, forgetful]);
    store.back_up(stale[1]);
    store.kill(stale[0]);
    // Only one object in ten lies on these three nodes.
    (0..5).for_each(|_| store.write_more());
    store.roll_back(stale[1]);
    // It promises to hold the pools, but the others can't finish comparing their disks with it.
    store.signal(fresh[0], "ceph-osd", Signal::STOP);
    stale.into_iter().for_each(|node| store.start_node(node));
    eventually("both are past the gate", || {
        let statuses = store.cluster.store().statuses();
        stale.iter().all(|&node| statuses[node].is_some_and(|it| it.stage >= Stage::OsdPeering))
    });
    for silent in [&fresh[..], &stale, &fresh] {
        silent.iter().for_each(|&node| store.node(node).pause().unwrap());
        let others = (0..5).filter(|node| !silent.contains(node));
        others.for_each(|node| store.node(node).resume().unwrap());
        thread::sleep(OUTAGE);
        if silent == fresh {
            store.send_a_late_release();
        }
        // Otherwise the stale nodes had caught up before the first pause, and nothing was tested.
        for node in stale.into_iter().filter(|node| !silent.contains(node)) {
            assert_eq!(store.stage(node), Stage::OsdPeering, "node {node}");
        }
    }
    store.node(fresh[0]).resume().unwrap();
    store.check();
}

/// The others went on without it, so the returning node needs only one of them, and stalls nobody.
#[test]
fn a_rolled_back_node_returns_while_the_others_are_silent_in_turn() {
    let mut store = Rig::start(3);
    store.back_up(0);
    store.write_more();
    store.roll_back(0);
    store.write_more();
    store.start_node(0);
    eventually("it is past the first gate", || store.stage(0) >= Stage::MonitorAdmitted);
    store.write_more();
    for silent in [1, 2] {
        store.node(silent).pause().unwrap();
        store.write_more();
        store.clients.check_through(0);
        store.node(silent).resume().unwrap();
    }
    store.check();
    assert!(!store.log(0).rsplit("joining").next().unwrap().contains("comparing"));
}

/// Ceph's client never gives up on a monitor that has authenticated it and then said no more.
#[test]
fn daemons_do_not_wait_for_a_monitor_that_fell_silent_in_their_handshake() {
    let mut store = Rig::start_with_cut_handshakes();

    // It takes both of the other OSDs to report a silent one.
    store.pause_in_handshake(2, "ceph-osd");
    eventually("the paused one is given up", || !store.is_up(1, 2));
    store.write_more();
    store.node(2).resume().unwrap();
    store.check();

    // The gateway has two clients, and this catches only one. It would serve until its tickets expire.
    store.pause_in_handshake(1, "radosgw");
    store.kill(1);
    eventually("the gateway starts again", || store.log(0).contains("radosgw has lost"));
    store.write_more();
    store.clients.check_through(0);
}

/// Its monitor would keep the other nodes' clients, and its OSD would answer heartbeats.
#[test]
fn the_others_go_on_while_a_disk_hangs() {
    let mut store = Rig::new(3);
    store.bench.compile("programs/hung_disk.c", &["-shared", "-fPIC"]);
    let (library, hung) = (store.bench.path("hung_disk"), store.bench.path("hung"));
    store.start_node_in(0, "--size-gib 64", &[("LD_PRELOAD", &library), ("HUNG", &hung)]);
    [1, 2].into_iter().for_each(|node| store.start_node(node));
    store.start_clients();
    fs::write(&hung, "").unwrap();
    store.write_more();
    [1, 2].into_iter().for_each(|node| store.clients.check_through(node));
    fs::remove_file(&hung).unwrap();
    store.check();
}

/// The OSD goes on with the file that it has open, so it meets the backup only when it starts again.
#[test]
fn an_osd_that_starts_again_does_not_take_a_backup_past_the_gate() {
    let store = Rig::start_with_cut_handshakes();
    store.back_up(0);
    store.node(1).pause().unwrap();
    store.write_more();
    store.pause_in_handshake(2, "ceph-osd");
    let disk = store.cluster.disk(Server::Store(0));
    fs::rename(disk.with_extension("old").join("osd/block"), disk.join("osd/block")).unwrap();
    store.node(1).resume().unwrap();
    eventually("it waits, or has done harm", || {
        store.stage(0) < Stage::CaughtUp || !store.clients.denials.lock().unwrap().is_empty()
    });
    store.node(2).resume().unwrap();
    store.check();
}

/// The same with a backup that is written into the open file, of which no name or time gives a sign.
#[test]
fn an_osd_that_starts_again_does_not_take_a_backup_in_its_own_file_past_the_gate() {
    restore_under_a_stranded_osd(|files| execute(Command::new("cp").args(files)).expect(0));
}

/// Nor does inotify, for as long as the file stays mapped.
#[test]
fn an_osd_that_starts_again_does_not_take_a_backup_in_a_mapping_past_the_gate() {
    restore_under_a_stranded_osd(|files| {
        let mut python = Command::new("python3");
        python.arg(root().join("tests/programs/restore_by_mapping.py")).args(files);
        let mut child = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0; 5]).unwrap();
        child
    });
}

/// `restore` gets the backup and the OSD's file. What it returns is kept until the node has decided.
fn restore_under_a_stranded_osd<T>(restore: impl FnOnce([PathBuf; 2]) -> T) {
    let store = Rig::start_with_cut_handshakes();
    store.back_up(0);
    store.node(1).pause().unwrap();
    store.write_more();
    store.pause_in_handshake(2, "ceph-osd");
    // With the other OSDs silent it soon writes nothing more, which would damage the backup.
    ["tidelock", "ceph-mon"].into_iter().for_each(|it| store.signal(1, it, Signal::CONT));
    thread::sleep(Duration::from_secs(8));
    let disk = store.cluster.disk(Server::Store(0));
    let files = [disk.with_extension("old"), disk].map(|it| it.join("osd/block"));
    store.node(0).pause().unwrap();
    let restorer = restore(files);
    store.node(0).resume().unwrap();
    eventually("it is stranded", || {
        store.stage(0) < Stage::CaughtUp || store.log(0).contains("ceph-osd has lost")
    });
    store.node(1).resume().unwrap();
    eventually("it waits, or has done harm", || {
        store.stage(0) < Stage::CaughtUp || !store.clients.denials.lock().unwrap().is_empty()
    });
    drop(restorer);
    store.node(2).resume().unwrap();
    store.check();
}

/// Its OSD would go on from memory, and vouch for copies that no disk holds.
#[test]
fn a_paused_node_whose_disk_is_restored_catches_up_before_the_status_counts_its_copies() {
    let mut store = Rig::start(3);
    store.back_up(0);
    store.write_more();
    store.stop_clients();
    store.check();
    let disk = store.cluster.disk(Server::Store(0));
    let files = [disk.with_extension("old"), disk].map(|it| it.join("osd/block"));
    store.node(0).pause().unwrap();
    execute(Command::new("cp").args(files)).expect(0);
    store.node(0).resume().unwrap();
    store.wait_until_whole();
    store.kill(0);
    for other in [1, 2] {
        store.kill(other);
        fs::remove_dir_all(store.cluster.disk(Server::Store(other))).unwrap();
    }
    (0..3).for_each(|node| store.start_node(node));
    store.check();
}

/// The backup has the records of objects without their bytes, and gets into the OSD's own file. Most
/// groups have more such objects than Ceph would mend unasked.
#[test]
fn a_torn_backup_is_mended_before_the_status_counts_its_copies() {
    let mut store = Rig::start(3);
    store.stop_clients();
    // On a busy machine it may have started again, and then have been late with its seal.
    let log = store.log(0);
    assert!(log.split("joining").take(2).all(|first_start| !first_start.contains("may be a copy")));
    let (plan, body) = (store.cluster.store(), "x".repeat(128 << 10));
    let paths = || (0..250).map(|it| format!("/torn{it}"));
    for path in paths() {
        let put = || send(&plan, Access::Write, 1, "PUT", &path, body.as_bytes());
        eventually("a write", || put().0 == 200);
    }
    store.wait_until_whole();
    store.kill(0);
    let disk = store.cluster.disk(Server::Store(0));
    let (file, backup) = (disk.join("osd/block"), disk.with_extension("torn"));
    execute(Command::new("cp").args([&file, &backup])).expect(0);
    let tear = root().join("tests/programs/tear_backup.py");
    execute(Command::new("python3").args([&tear, &backup])).expect(0);
    execute(Command::new("cp").args([&backup, &file])).expect(0);

    // Neither its own restart nor another's ends the duty.
    store.start_node(0);
    for node in [0, 1] {
        eventually("it serves", || store.stage(0) == Stage::Serving);
        store.kill(node);
        store.start_node(node);
    }
    eventually("the other serves", || store.stage(1) == Stage::Serving);
    store.wait_until_whole();
    store.prove_copies_on(0);
    let intact = format!("{body}\n200");
    for path in paths() {
        eventually("a read", || request(&plan, Access::Read, 1, "GET", &path).1 == intact);
    }
}

/// Writes through the OSD's own descriptor stand in for a device's snapshot: inotify reports neither.
#[test]
fn a_disk_that_goes_back_beneath_a_stalled_node_passes_the_gate_before_its_copies_count() {
    let mut store = Rig::start(3);
    // The process that stamps the disk can't be left behind in a pause.
    store.node(0).pause().unwrap();
    for program in ["tidelock", "ceph-mon", "ceph-osd", "radosgw"] {
        store.signal(0, program, Signal::CONT);
    }
    store.write_more();

    let tries = store.log(0).matches("joining").count();
    store.node(0).pause().unwrap();
    let disk = store.cluster.disk(Server::Store(0));
    let snapshot = disk.with_extension("old");
    execute(Command::new("cp").arg(disk.join("osd/block")).arg(&snapshot)).expect(0);
    store.node(0).resume().unwrap();
    store.signal(0, "tidelock", Signal::STOP);
    eventually("its OSD goes on", || store.is_up(1, 0));
    store.write_more();
    store.stop_clients();

    store.node(0).pause().unwrap();
    let device = format!("/proc/{}/fd/0", store.process(0, "ceph-osd").as_raw_pid());
    let mut python = Command::new("python3");
    python.arg(root().join("tests/programs/restore_by_mapping.py")).arg(snapshot).arg(device);
    execute(python.stdin(Stdio::null())).expect(0);
    store.node(0).resume().unwrap();
    store.wait_until_whole();
    assert!(store.log(0).matches("joining").count() > tries);
    store.prove_copies_on(0);
}

/// Ceph's asynchronous writes end the OSD if they fail, but nobody looks at the result of its others.
#[test]
fn no_write_that_a_full_file_system_has_refused_is_confirmed() {
    let mut store = Rig::new(3);
    store.bench.compile("programs/no_space.c", &["-shared", "-fPIC"]);
    let library = store.bench.path("no_space");
    (0..3).for_each(|node| store.start_node_in(node, "--size-gib 64", &[("LD_PRELOAD", &library)]));
    store.start_clients();
    (0..3)
        .for_each(|it| fs::write(store.cluster.disk(Server::Store(it)).join("full"), "").unwrap());
    store.write_more();
    (0..3).for_each(|node| store.kill(node));
    (0..3).for_each(|node| store.start_node(node));
    store.check();
}

/// A pipe stands in for Linux's log, in which the hypervisor's notice shows.
#[test]
fn a_node_that_hears_that_its_machine_has_gone_back_passes_the_gate_again() {
    if !Path::new("/dev/kmsg").exists() {
        return eprintln!("skipped, since this container has no /dev/kmsg");
    }
    let mut store = Rig::new(3);
    let (pipe, disk) = (store.bench.path("kmsg"), store.cluster.disk(Server::Store(0)));
    execute(Command::new("mkfifo").arg(&pipe)).expect(0);
    let mut log = fs::File::options().read(true).write(true).open(&pipe).unwrap();
    let address = store.cluster.address(Server::Store(0)).ip().to_string();
    let started = Process::start("unshare", &disk.with_extension("log"), |command| {
        let script = r#"mount --bind "$0" /dev/kmsg && exec "$@""#;
        command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(&pipe);
        command.arg(binary("tidelock")).args(["store", "serve"]).arg(store.bench.path("plan.json"));
        command.arg(&disk).args(["--frugal", "--size-gib=64", "--address", &address])
    });
    store.nodes[0] = Some(started.unwrap());
    [1, 2].into_iter().for_each(|node| store.start_node(node));
    store.start_clients();

    // A node that was only paused would go on with the one that is left.
    store.node(0).pause().unwrap();
    store.write_more();
    store.node(1).pause().unwrap();
    writeln!(log, "5,1,1,-;random: crng reseeded due to virtual machine fork").unwrap();
    store.node(0).resume().unwrap();
    eventually("it has heard", || store.log(0).contains("has gone back"));
    eventually("it waits for the one that is away", || store.stage(0) < Stage::CaughtUp);
    store.node(1).resume().unwrap();
    store.check();
}

/// That the others went on without it doesn't make its store worthless: it may yet be the last one.
#[test]
fn a_monitor_that_keeps_failing_on_a_taken_port_keeps_its_store() {
    let mut store = Rig::start(3);
    store.stop_clients();
    store.check();
    let tries = |store: &Rig| store.log(0).matches("joining").count();
    let goal = tries(&store) + 4;
    store.kill(0);
    let (address, mut port) = (*store.cluster.address(Server::Store(0)).ip(), None);
    eventually("the monitor's port is taken", || {
        port = TcpListener::bind((address, 3300)).ok();
        port.is_some()
    });
    store.start_node(0);
    eventually("it has failed often", || tries(&store) >= goal);
    (0..3).for_each(|node| store.kill(node));
    drop(port);
    for other in [1, 2] {
        fs::remove_dir_all(store.cluster.disk(Server::Store(other))).unwrap();
    }
    (0..3).for_each(|node| store.start_node(node));
    store.check();
}

/// Ceph's own 60 s are an outage, if the monitor that another copies from falls silent.
#[test]
fn a_monitor_is_told_to_give_up_copying_from_a_silent_one_soon() {
    let mut store = Rig::new(3);
    store.start_node(0);
    eventually("it is at the gate", || store.stage(0) > Stage::Starting);
    let seconds = store.tool(0, "ceph-mon", "-i 0 --show-config-value mon_sync_timeout");
    assert_eq!(seconds.trim().parse(), Ok(10.0));
}

/// A write that a gateway repeats after a cut can bring back a tail that is due to be deleted.
#[test]
fn a_gateway_is_told_to_delete_no_tails_and_to_give_a_runs_parts_none() {
    let mut store = Rig::new(3);
    store.start_node(0);
    eventually("it is at the gate", || store.stage(0) > Stage::Starting);
    let option = |name| {
        store.tool(0, "ceph-conf", &format!("--name client.gateway --show-config-value {name}"))
    };
    assert_eq!(option("rgw_enable_gc_threads"), "false\n");
    assert!(option("rgw_max_chunk_size").trim().parse::<u64>().unwrap() >= 64 << 20);
}

/// The laggard learns from an old disk, and so seems to have served last. A disk that is still being
/// filled can't refute that, and yet Ceph takes it for a witness.
#[test]
fn a_disk_that_is_being_filled_does_not_vouch_for_a_laggard_that_has_met_an_old_one() {
    let mut store = Rig::start(5);
    let [lagging, fresh, returning] = store.holders_of_a_group();
    store.keep_short_logs();
    store.node(lagging).pause().unwrap();
    eventually("it is down", || !store.is_up(fresh, lagging));
    store.write_more();
    store.copy_disk(returning);
    (0..5).for_each(|_| store.write_more());
    store.roll_back(returning);
    store.signal(fresh, "ceph-osd", Signal::STOP);
    store.node(lagging).resume().unwrap();
    store.start_node(returning);
    eventually("it is past the gate", || store.stage(returning) >= Stage::OsdPeering);
    eventually("the two meet", || {
        store.is_up(returning, returning) && !store.is_up(returning, fresh)
    });
    thread::sleep(Duration::from_secs(20));

    store.kill(returning);
    fs::remove_dir_all(store.cluster.disk(Server::Store(returning))).unwrap();
    store.node(lagging).pause().unwrap();
    store.node(fresh).resume().unwrap();
    store.ceph(fresh, "osd set nobackfill");
    store.start_node(returning);
    eventually("it is at the gate", || store.stage(returning) >= Stage::OsdAtGate);
    thread::sleep(Duration::from_secs(40));

    store.node(fresh).pause().unwrap();
    store.node(lagging).resume().unwrap();
    store.ceph(returning, "osd unset nobackfill");
    thread::sleep(Duration::from_secs(40));
    store.node(fresh).resume().unwrap();
    store.check();
}

/// Only the dead node has what was written while the third was paused.
#[test]
fn one_of_five_waits_for_a_dead_one_that_may_have_the_only_copy() {
    let mut store = Rig::start(5);
    let [dead, lagging, returning] = store.holders_of_a_group();
    store.back_up(returning);
    store.node(lagging).pause().unwrap();
    (0..5).for_each(|_| store.write_more());
    store.kill(dead);
    store.roll_back(returning);
    store.node(lagging).resume().unwrap();
    store.start_node(returning);
    eventually("it is at the gate", || store.stage(returning) >= Stage::OsdAtGate);
    thread::sleep(Duration::from_secs(20));
    assert_eq!(store.stage(returning), Stage::OsdAtGate);
    store.start_node(dead);
    store.check();
}

/// Left to itself, Ceph replaces the history of the two with that of the one, if it is longer.
#[test]
fn a_disk_from_an_earlier_store_of_the_same_plan_is_kept_out() {
    let mut store = Rig::new(3);
    (0..3).for_each(|node| store.start_node(node));
    store.wait_until_whole();
    store.back_up(0);
    for node in 0..3 {
        store.kill(node);
        fs::remove_dir_all(store.cluster.disk(Server::Store(node))).unwrap();
    }
    (0..3).for_each(|node| store.start_node(node));
    store.wait_until_whole();
    let ask = |plan, method| request(&plan, Access::Write, 1, method, "/saved").0 == 200;
    eventually("a write", || ask(store.cluster.store(), "PUT"));

    store.roll_back(0);
    store.start_node(0);
    let is_at_the_gate = || matches!(store.stage(0), Stage::MonitorAtGate(_));
    eventually("it has come to the gate", || store.stage(0) > Stage::Starting);
    eventually("the others go on", || ask(store.cluster.store(), "PUT"));
    thread::sleep(Duration::from_secs(10));
    assert!(is_at_the_gate());
    eventually("it is named", || store.status().stdout.contains("different stores"));

    // A backup may be older than the file that marks it, and be copied over a folder that has one.
    let [mark, others] =
        [0, 1].map(|it| store.cluster.disk(Server::Store(it)).join("store-created"));
    let time = |text: String| text[.."2000-01-01T00:00:00.000000".len()].to_owned();
    let created = time(fs::read_to_string(&mark).unwrap());
    for keeps_the_new_mark in [false, true] {
        store.kill(0);
        fs::remove_file(&mark).unwrap();
        if keeps_the_new_mark {
            fs::copy(&others, &mark).unwrap();
        }
        store.start_node(0);
        eventually("it has come to the gate again", || store.stage(0) > Stage::Starting);
        assert_eq!(time(fs::read_to_string(&mark).unwrap()), created);
        assert!(matches!(store.stage(0), Stage::MonitorAtGate(_)));
        eventually("it is named again", || store.status().stdout.contains("different stores"));
    }

    store.kill(0);
    fs::remove_dir_all(store.cluster.disk(Server::Store(0))).unwrap();
    store.start_node(0);
    store.wait_until_whole();
    eventually("a read", || ask(store.cluster.store(), "GET"));
}

/// Left to itself, Ceph appends the backup's log to that of the sound monitors, which then can't start.
#[test]
fn a_backup_of_a_history_that_was_given_up_is_kept_out() {
    let mut store = Rig::new(3);
    let start_all = |store: &mut Rig| (0..3).for_each(|node| store.start_node(node));
    let wait_until_all_serve = |store: &Rig| {
        eventually("all serve", || (0..3).all(|node| store.stage(node) == Stage::Serving))
    };
    start_all(&mut store);
    wait_until_all_serve(&store);
    (0..3).for_each(|node| store.copy_disk(node));
    // Node 0 must then accept the first new map, and has committed it before it accepts the second.
    store.kill(2);
    for change in ["set", "unset"] {
        store.ceph(0, &format!("osd {change} noout"));
    }
    let disk = store.cluster.disk(Server::Store(0));
    (0..3).for_each(|node| store.kill(node));
    fs::rename(&disk, disk.with_extension("later")).unwrap();
    fs::create_dir(&disk).unwrap();
    (0..3).for_each(|node| store.roll_back(node));
    start_all(&mut store);
    wait_until_all_serve(&store);
    let plan = store.cluster.store();
    let ask = |method| request(&plan, Access::Write, 1, method, "/saved").0 == 200;
    eventually("a write", || ask("PUT"));

    fs::rename(disk.with_extension("later"), disk.with_extension("old")).unwrap();
    store.roll_back(0);
    let joins =
        || fs::read_to_string(disk.with_extension("log")).unwrap().matches("joining").count();
    let before = joins();
    // The second time, only its OSD's disk can tell.
    for _ in 0..2 {
        store.start_node(0);
        eventually("it is named, or joins", || {
            joins() > before || store.status().stdout.contains("different histories")
        });
        assert_eq!(joins(), before);
        store.kill(0);
        fs::remove_dir_all(disk.join("mon")).unwrap();
    }
    eventually("a read", || ask("GET"));
}

/// Left to itself, Ceph forms a quorum of the two, and breaks.
#[test]
fn two_stale_nodes_wait_for_the_third() {
    let mut store = Rig::start(3);
    store.leave_the_only_copy_on(0, [1, 2]);
    store.kill(0);
    [1, 2].into_iter().for_each(|node| store.start_node(node));
    let are_at_the_gate = |plan: Plan| {
        let is_there = |stage| matches!(stage, Some(Stage::MonitorAtGate(_)));
        plan.statuses()[1..].iter().all(|status| is_there(status.map(|it| it.stage)))
    };
    eventually("both are at the gate", || are_at_the_gate(store.cluster.store()));
    thread::sleep(Duration::from_secs(10));
    eventually("both are still there", || are_at_the_gate(store.cluster.store()));
    store.status().expect(1).says("waiting for a quorum");
    store.start_node(0);
    store.check();

    // With a node gone for good, only the operator can vouch for one that restarts.
    [0, 1].into_iter().for_each(|node| store.kill(node));
    store.start_node_with(1, "--size-gib 1 --trust-disk");
    store.write_more();
    store.clients.check_through(1);
}

#[test]
fn one_of_three_does_not_vote_with_an_old_disk_on_claims_of_quorums_that_are_gone() {
    return_among_nodes_that_wake(3);
}

#[test]
fn one_of_five_does_not_vote_with_an_old_disk_on_claims_of_quorums_that_are_gone() {
    return_among_nodes_that_wake(5);
}

/// All the other nodes last knew themselves in a quorum. But the only monitors that run have missed
/// what the returning node has forgotten, and with it they would be a majority.
fn return_among_nodes_that_wake(count: usize) {
    let (mut store, returning) = (Rig::start(count), count / 2);
    let (fresh, lagging) = (0..returning, returning + 1..count);
    store.back_up(returning);
    lagging.clone().for_each(|node| store.node(node).pause().unwrap());
    eventually("the others go on", || {
        store.ceph(0, "osd dump").matches(" down ").count() >= returning
    });
    fresh.clone().for_each(|node| store.node(node).pause().unwrap());
    store.roll_back(returning);
    fs::remove_file(store.cluster.disk(Server::Store(returning)).with_extension("log")).unwrap();
    store.start_node(returning);
    eventually("it is at the gate", || store.log(returning).contains("waiting for a quorum"));
    fresh.clone().for_each(|node| store.signal(node, "tidelock", Signal::CONT));
    lagging.for_each(|node| store.node(node).resume().unwrap());
    thread::sleep(Duration::from_secs(12));
    assert!(!store.log(returning).contains("joining"));
    fresh.for_each(|node| store.node(node).resume().unwrap());
    store.check();
}

#[test]
fn disks_can_be_replaced_as_soon_as_the_status_says_that_all_copies_are_there() {
    let mut store = Rig::start(3);
    store.node(2).pause().unwrap();
    (0..2).for_each(|_| store.write_more());
    store.signal(2, "tidelock", Signal::CONT);
    store.status().expect(1);
    store.node(2).resume().unwrap();
    store.wait_until_whole();
    store.prove_copies_on(2);
}

#[test]
fn the_key_that_reads_can_do_nothing_else_even_on_a_store_that_was_set_up_with_a_subuser() {
    let mut store = Rig::start(3);
    let plan = store.cluster.store();
    let only_reads = || {
        let ask = |method, path| request(&plan, Access::Read, 0, method, path);
        assert_eq!([ask("GET", "?list-type=2").0, ask("GET", "/absent").0], [200, 404]);
        let settings = ["?versioning=", "?acl=", "?policy=", "?lifecycle=", "?cors=", "?tagging="];
        let changes = ["/key", "-other", "/0?acl="].into_iter().chain(settings);
        let others =
            [("DELETE", "/0"), ("DELETE", ""), ("DELETE", "?policy="), ("POST", "/key?uploads=")];
        for (method, path) in changes.map(|path| ("PUT", path)).chain(others) {
            let (_, said) = ask(method, path);
            assert!(said.contains("AccessDenied"), "{method} {path}: {said}");
        }
    };
    only_reads();

    store.stop_clients();
    let [_, _, (_, id), (_, secret)] = plan.variables(Access::Read, "http");
    let subuser = "subuser create --uid tidelock --subuser reader --access read --key-type s3";
    store.tool(0, "radosgw-admin", "user rm --uid reader");
    store.tool(0, "radosgw-admin", &format!("{subuser} --access-key {id} --secret {secret}"));
    store.ceph(0, "config-key rm tidelock/is-set-up/2");
    store.kill(0);
    store.start_node(0);
    store.check();
    only_reads();
}

/// To see a write go unlisted takes a stall of over two minutes, so this reads the time that is allowed.
#[test]
fn no_index_gives_up_on_a_stalled_write_even_if_it_is_made_after_the_store_was_set_up() {
    const CENTURY_S: u64 = 100 * 365 * 24 * 3600;
    let mut store = Rig::new(3);
    (0..3).for_each(|node| store.start_node(node));
    store.wait_until_whole();
    let rados =
        |words: &str| store.tool(0, "rados", &format!("-p default.rgw.buckets.index {words}"));
    let shards = || -> Vec<String> {
        rados("ls").lines().filter(|it| it.starts_with(".dir.")).map(Into::into).collect()
    };
    let waits_for_a_century = |shard: &String| {
        let file = store.bench.path("header");
        rados(&format!("getomapheader {shard} {}", file.display()));
        fs::read(file).unwrap().windows(8).any(|it| it == CENTURY_S.to_le_bytes())
    };
    let first = shards();
    assert!(!first.is_empty() && first.iter().all(waits_for_a_century));

    // These shards are like those of a store that an older version has set up.
    store.tool(0, "radosgw-admin", &format!("bucket reshard --bucket {BUCKET} --num-shards 13"));
    let plan = store.cluster.store();
    eventually("a second bucket", || send(&plan, Access::Write, 1, "PUT", "-other", b"").0 == 200);
    let later: Vec<_> = shards().into_iter().filter(|it| !first.contains(it)).collect();
    assert!(later.len() > 13);
    for shard in later {
        eventually("a new shard has the timeout", || {
            thread::sleep(Duration::from_millis(500));
            waits_for_a_century(&shard)
        });
    }
}

#[test]
fn a_store_that_a_burst_has_filled_refuses_writes_and_is_read_also_after_a_restart() {
    let mut store = Rig::start_with(3, Some("--size-gib 1"));
    let fill = |store: &Rig| {
        let (plan, body) = (&store.clients.plan, vec![1; 4 << 20]);
        let put = |node| {
            let path = format!("/filler{}", store.clients.next.fetch_add(1, Relaxed));
            send(plan, Access::Write, node, "PUT", &path, &body).1
        };
        eventually("it says that it is full", || {
            thread::scope(|scope| {
                for node in (0..3).cycle().take(30) {
                    scope.spawn(move || {
                        eventually("a refusal", || put(node).contains("EntityTooLarge"))
                    });
                }
            });
            store.status().stdout.contains("is full")
        });
    };
    for _ in 0..2 {
        fill(&store);
        (0..3).for_each(|node| store.clients.check_through(node));
        (0..3).for_each(|node| assert!(!store.log(node).contains("a process ended")));
        (0..3).for_each(|node| store.kill(node));
        (0..3).for_each(|node| store.start_node_with(node, "--size-gib 1"));
    }
    (0..3).for_each(|node| store.kill(node));
    (0..3).for_each(|node| store.start_node_with(node, "--size-gib 8"));
    store.write_more();
    store.check();
}

#[test]
fn nodes_of_very_different_sizes_have_all_copies() {
    let mut store = Rig::new(3);
    store.start_node_with(0, "--size-gib 1");
    [1, 2].into_iter().for_each(|node| store.start_node_with(node, "--size-gib 1000"));
    store.wait_until_whole();
}

#[test]
fn a_node_makes_its_folder_private_and_answers_however_many_strangers_connect() {
    let mut store = Rig::new(3);
    let disk = store.cluster.disk(Server::Store(0));
    fs::create_dir(&disk).unwrap();
    fs::set_permissions(&disk, PermissionsExt::from_mode(0o755)).unwrap();
    store.start_node(0);
    let answers = || store.status().stdout.contains("waiting for a quorum");
    eventually("it answers", answers);

    let port = (*store.cluster.address(Server::Store(0)).ip(), 7481);
    let answers_among_strangers = |_| {
        let _strangers: Vec<_> = (0..140).map(|_| TcpStream::connect(port).unwrap()).collect();
        answers()
    };
    assert!((0..10).any(answers_among_strangers));
    assert_eq!(disk.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn a_cluster_refuses_a_folder_that_holds_something_else() {
    let bench = Bench::default();
    let names = ["project/queue0/main.c", "project/environment", "project/cluster.json"];
    for name in names {
        bench.write(name, "mine");
        let mut cluster = Command::new("timeout");
        cluster.arg("60").arg(binary("tidelock")).args(["cluster", "project", "--workers=0"]);
        execute(cluster.current_dir(bench.path(""))).expect(2).says("project is not empty");
    }
    assert_eq!(bench.files("project").len(), names.len());
    assert!(names.iter().all(|name| fs::read(bench.path(name)).unwrap() == b"mine"));
}

#[test]
fn five_nodes_outlast_two_stale_ones_and_a_key_that_reads_cannot_write() {
    let mut store = Rig::start(5);
    store.back_up(4);
    store.kill(3);
    store.write_more();
    store.roll_back(4);
    [3, 4].into_iter().for_each(|node| store.start_node(node));
    store.check();
    let ask = |method, path| request(&store.cluster.store(), Access::Read, 0, method, path).0;
    assert_eq!(
        [ask("GET", "?list-type=2"), ask("PUT", "/key"), ask("DELETE", "/0")],
        [200, 403, 403]
    );
}

#[test]
fn a_full_store_is_still_read_and_goes_on_with_larger_disks() {
    let mut store = Rig::start(3);
    // Of 64 GiB, that is less than an empty OSD uses.
    for limit in ["nearfull", "backfillfull", "full"] {
        store.ceph(0, &format!("osd set-{limit}-ratio 0.001"));
    }
    eventually("all are full", || store.ceph(0, "osd dump").matches("exists,full").count() == 3);
    store.clients.check_through(0);
    (0..3).for_each(|node| store.kill(node));
    (0..3).for_each(|node| store.start_node_with(node, "--size-gib 1000"));
    store.write_more();
    store.check();
}

struct Rig {
    clients: Arc<Clients>,
    threads: Vec<JoinHandle<()>>,
    nodes: Vec<Option<Process>>,
    cluster: Cluster,
    bench: Bench,
}

impl Rig {
    /// Starts no node.
    fn new(count: usize) -> Self {
        let bench = Bench::default();
        let cluster = Cluster::open(&bench.path("cluster")).unwrap().with_store_nodes(count);
        let (plan, (next, confirmed, denials, is_over)) = (cluster.store(), Default::default());
        let clients = Arc::new(Clients { plan, next, confirmed, denials, is_over });
        let nodes = (0..count).map(|_| None).collect();
        cluster.store().write(&bench.path("plan.json")).unwrap();
        Self { clients, threads: Vec::new(), nodes, cluster, bench }
    }

    fn start(count: usize) -> Self {
        Self::start_with(count, None)
    }

    fn start_with(count: usize, options: Option<&str>) -> Self {
        let mut rig = Self::new(count);
        for node in 0..count {
            match options {
                Some(options) => rig.start_node_with(node, options),
                None => rig.start_node(node),
            }
        }
        rig.start_clients();
        rig
    }

    /// Three nodes, for [`Self::pause_in_handshake`].
    fn start_with_cut_handshakes() -> Self {
        let mut rig = Self::new(3);
        rig.bench.compile("programs/cut_handshake.c", &["-shared", "-fPIC"]);
        let library = rig.bench.path("cut_handshake");
        rig.start_node_in(0, "--size-gib 64", &[("LD_PRELOAD", &library)]);
        [1, 2].into_iter().for_each(|node| rig.start_node(node));
        rig.start_clients();
        rig
    }

    fn start_clients(&mut self) {
        self.check();
        let work = |(node, clients): (_, Arc<Clients>)| thread::spawn(move || clients.work(node));
        let nodes = 0..self.nodes.len();
        self.threads = nodes.map(|node| (node, self.clients.clone())).map(work).collect();
        self.write_more();
    }

    fn start_node(&mut self, node: usize) {
        self.nodes[node] =
            Some(self.cluster.start(Server::Store(node), &binary("tidelock")).unwrap());
    }

    fn start_node_with(&mut self, node: usize, options: &str) {
        self.start_node_in(node, options, &[]);
    }

    fn start_node_in(&mut self, node: usize, options: &str, environment: &[(&str, &Path)]) {
        let address = self.cluster.address(Server::Store(node)).ip().to_string();
        let disk = self.cluster.disk(Server::Store(node));
        let started = Process::start(binary("tidelock"), &disk.with_extension("log"), |command| {
            command.args(["store", "serve"]).arg(self.bench.path("plan.json")).arg(&disk);
            command.envs(environment.iter().copied());
            command.args(["--frugal", "--address", &address]).args(options.split(' '))
        });
        self.nodes[node] = Some(started.unwrap());
    }

    fn node(&self, node: usize) -> &Process {
        self.nodes[node].as_ref().unwrap()
    }

    fn signal(&self, node: usize, program: &str, signal: Signal) {
        kill_process(self.process(node, program), signal).unwrap();
    }

    /// One of the node's processes: `tidelock` itself, or a daemon.
    fn process(&self, node: usize, program: &str) -> Pid {
        let leader = self.node(node).child.id();
        let daemon = |process: fs::DirEntry| {
            let stat = fs::read_to_string(process.path().join("stat")).ok()?;
            let (id, rest) = stat.split_once(&format!(" ({program}) "))?;
            id.parse().ok().filter(|_| rest.split(' ').nth(1) == Some(&leader.to_string()))
        };
        let id = match program {
            "tidelock" => Some(leader as i32),
            _ => fs::read_dir("/proc").unwrap().flatten().find_map(daemon),
        };
        id.and_then(Pid::from_raw).unwrap()
    }

    /// Has a daemon of node 0, which runs with `cut_handshake.c`, meet the monitor of `node`.
    fn pause_in_handshake(&self, node: usize, daemon: &str) {
        let order = self.cluster.disk(Server::Store(0)).join(daemon).with_extension("cut");
        let address = self.cluster.address(Server::Store(node));
        fs::write(&order, format!("{} {}\n", address.ip(), self.node(node).child.id())).unwrap();
        eventually("the handshake is cut", || !order.exists());
    }

    fn log(&self, node: usize) -> String {
        fs::read_to_string(&self.node(node).log).unwrap()
    }

    fn status(&self) -> Ended {
        self.bench.tidelock("store status plan.json")
    }

    fn stage(&self, node: usize) -> Stage {
        let mut status = None;
        eventually("it answers", || {
            status = self.cluster.store().statuses()[node];
            status.is_some()
        });
        status.unwrap().stage
    }

    /// Gives a command to the monitors, from a node's folder.
    fn ceph(&self, node: usize, words: &str) -> String {
        self.tool(node, "ceph", words)
    }

    fn tool(&self, node: usize, program: &str, words: &str) -> String {
        let mut command = Command::new(program);
        command.args(["-c", "ceph.conf"]).args(words.split(' '));
        execute(command.current_dir(self.cluster.disk(Server::Store(node)))).expect(0).stdout
    }

    fn is_up(&self, asked: usize, osd: usize) -> bool {
        self.ceph(asked, "osd dump").contains(&format!("osd.{osd} up "))
    }

    /// Of five nodes, there are three that share no placement group, and which they are is chance.
    fn holders_of_a_group(&self) -> [usize; 3] {
        let mut holders = None;
        // On a busy machine, one of them may have been marked down for a moment.
        eventually("all three are up", || {
            let said = self.ceph(0, "osd map default.rgw.buckets.data any --format json");
            let said: serde_json::Value = serde_json::from_str(&said).unwrap();
            holders = serde_json::from_value(said["up"].clone()).ok();
            holders.is_some()
        });
        holders.unwrap()
    }

    /// An OSD that has missed more than the logs hold is filled from scratch.
    fn keep_short_logs(&self) {
        for option in ["osd_min_pg_log_entries", "osd_max_pg_log_entries", "osd_pg_log_trim_min"] {
            self.ceph(0, &format!("config set osd {option} 1"));
        }
    }

    /// As a node would that decided to release the pools long ago, and then stalled.
    fn send_a_late_release(&self) {
        let pool = "default.rgw.buckets.data";
        self.ceph(0, &format!("osd pool set {pool} size 3"));
        assert_eq!(self.ceph(0, &format!("osd pool get {pool} min_size")), "min_size: 3\n");
    }

    fn kill(&mut self, node: usize) {
        self.nodes[node] = None;
    }

    /// A snapshot of the running node, so that its maps give no sign of being old.
    fn back_up(&self, node: usize) {
        self.copy_disk(node);
        self.check();
    }

    fn copy_disk(&self, node: usize) {
        let disk = self.cluster.disk(Server::Store(node));
        self.node(node).pause().unwrap();
        execute(Command::new("cp").arg("-a").arg(&disk).arg(disk.with_extension("old"))).expect(0);
        self.node(node).resume().unwrap();
    }

    fn roll_back(&mut self, node: usize) {
        self.kill(node);
        let disk = self.cluster.disk(Server::Store(node));
        fs::remove_dir_all(&disk)
            .and_then(|()| fs::rename(disk.with_extension("old"), disk))
            .unwrap();
    }

    /// Ends with only `holder` running. One node has missed writes, and the other has forgotten them.
    fn leave_the_only_copy_on(&mut self, holder: usize, [lagging, forgetful]: [usize; 2]) {
        self.back_up(forgetful);
        self.kill(lagging);
        self.write_more();
        self.roll_back(forgetful);
        assert!(self.nodes[holder].is_some());
    }

    /// Empties the other two in turn, which loses nothing only if copies are restored each time.
    fn prove_copies_on(&mut self, node: usize) {
        let others = [(node + 1) % 3, (node + 2) % 3];
        for other in others {
            self.kill(other);
            fs::remove_dir_all(self.cluster.disk(Server::Store(other))).unwrap();
        }
        others.into_iter().for_each(|other| self.start_node(other));
        self.check();
    }

    fn write_more(&self) {
        let confirmed = || self.clients.confirmed.lock().unwrap().len();
        let goal = confirmed() + 30;
        eventually("more writes are confirmed", || confirmed() >= goal);
    }

    fn stop_clients(&mut self) {
        self.clients.is_over.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }

    fn wait_until_whole(&self) {
        eventually("the store is whole", || self.status().code == Some(0));
    }

    fn check(&self) {
        self.wait_until_whole();
        (0..self.nodes.len()).for_each(|node| self.clients.check_through(node));
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.stop_clients();
        if thread::panicking() {
            eprintln!("{}", self.status().stdout);
            for process in self.nodes.iter().flatten() {
                eprintln!("{}", fs::read_to_string(&process.log).unwrap_or_default());
            }
        }
    }
}

struct Clients {
    plan: Plan,
    next: AtomicUsize,
    /// Each object holds its own path.
    confirmed: Mutex<Vec<usize>>,
    denials: Mutex<Vec<String>>,
    is_over: AtomicBool,
}

impl Clients {
    fn work(&self, node: usize) {
        while !self.is_over.load(Relaxed) {
            let key = self.next.fetch_add(1, Relaxed);
            if request(&self.plan, Access::Write, node, "PUT", &format!("/{key}")).0 == 200 {
                self.confirmed.lock().unwrap().push(key);
            }
            let keys = self.confirmed.lock().unwrap().clone();
            self.read(node, &keys[keys.len().saturating_sub(1 + key % 30)..][..keys.len().min(1)]);
            self.list(node, &keys);
            thread::sleep(Duration::from_millis(300));
        }
    }

    fn check_through(&self, node: usize) {
        let keys = self.confirmed.lock().unwrap().clone();
        eventually("a listing", || self.list(node, &keys));
        keys.chunks(100).for_each(|some| eventually("the objects", || self.read(node, some)));
        assert_eq!(*self.denials.lock().unwrap(), Vec::<String>::new());
    }

    /// Returns whether every one got an answer, as does `list`.
    fn read(&self, node: usize, keys: &[usize]) -> bool {
        let names: Vec<_> = keys.iter().map(usize::to_string).collect();
        let path = format!("/{{{}}}", names.join(","));
        let (_, said) = request(&self.plan, Access::Read, node, "GET", &path);
        if !keys.is_empty() && said.contains("NoSuch") {
            self.denials.lock().unwrap().push(format!("node {node} said {said}"));
            return true;
        }
        keys.iter().all(|key| said.contains(&format!("/{key}\n200")))
    }

    fn list(&self, node: usize, keys: &[usize]) -> bool {
        let (status, said) = request(&self.plan, Access::Read, node, "GET", "?list-type=2");
        // A page ends after a thousand keys.
        let last = said.rsplit_once("<Key>").and_then(|(_, rest)| rest.split('<').next());
        let end = last.filter(|_| said.contains("<IsTruncated>true"));
        let is_unlisted = |key: &&usize| {
            !said.contains(&format!("<Key>{key}<")) && end.is_none_or(|end| *key.to_string() < *end)
        };
        let is_answer = status == 404 || status == 200 && said.contains("</ListBucketResult>");
        if let Some(key) = keys.iter().find(is_unlisted).filter(|_| is_answer) {
            self.denials.lock().unwrap().push(format!("node {node} doesn't list {key}"));
        }
        is_answer
    }
}

/// The last status, or 0, and each body with its status on a line after it.
fn request(plan: &Plan, access: Access, node: usize, method: &str, path: &str) -> (u16, String) {
    send(plan, access, node, method, path, path.as_bytes())
}

fn send(
    plan: &Plan,
    access: Access,
    node: usize,
    method: &str,
    path: &str,
    body: &[u8],
) -> (u16, String) {
    let [urls, region, id, secret] = plan.variables(access, "http").map(|(_, value)| value);
    let url = format!("{}/{BUCKET}{path}", urls.split(',').nth(node).unwrap());
    let mut curl = Command::new("curl");
    curl.args(["-s", "--noproxy", "*", "--max-time", "10", "-w", "\n%{http_code}", "-X", method]);
    curl.args([
        "--aws-sigv4",
        &format!("aws:amz:{region}:s3"),
        "--user",
        &format!("{id}:{secret}"),
    ]);
    curl.args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", &url]);
    curl.args((method == "PUT").then_some(["--data-binary", "@-"]).into_iter().flatten());
    let mut child = curl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(body).ok();
    let said = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    (said.lines().last().and_then(|status| status.parse().ok()).unwrap_or(0), said)
}
