//! Sweeps through real NATS servers and Ceph nodes, while things break. Faults are tied to the
//! workers' progress and never to the clock, so that a slow machine runs the same test.

mod network;
mod relay;
mod rig;
mod security;

use std::fs;

use tidelock_cluster::Server::{Queue, Store};
use tidelock_cluster::{NODES, Process};
use tidelock_tests::sweeps::{by_seed, tiny_bench, write_poison};
use tidelock_tests::{alone, binary, eventually, execute};

use crate::network::Network;
use crate::rig::{Rig, STORE, SUBMITTER, WORKERS};

#[test]
fn workers_and_the_submitter_fail() {
    let mut rig = Rig::start().with_workers();
    rig.load();
    rig.kill_client(0);
    rig.open_gates(0..WORKERS);
    rig.finish(0);
    rig.revive_workers();

    rig.round(|rig| rig.cut(|client, _| client == 0));
    rig.cut(|_, _| false);
    rig.round(|rig| rig.cut(|client, server| client == 1 && matches!(server, Store(_))));
    rig.cut(|_, _| false);
    rig.round(|rig| {
        (0..WORKERS).for_each(|worker| rig.kill_client(worker));
        rig.revive_workers();
    });

    let workers_finish_alone = |rig: &mut Rig| {
        rig.wait("every result", |rig| rig.results().len() as u64 == rig.last_seed);
    };
    rig.round(|rig| {
        rig.kill_client(SUBMITTER);
        rig.submit();
    });
    rig.round(|rig| {
        rig.client(SUBMITTER).pause().unwrap();
        workers_finish_alone(rig);
        rig.client(SUBMITTER).resume().unwrap();
    });
    rig.round(|rig| {
        rig.cut(|client, _| client == SUBMITTER);
        workers_finish_alone(rig);
        rig.cut(|_, _| false);
    });
    rig.check();
    assert!(rig.results().values().any(|result| result["confirmed"] == true));
    let verify = format!("verify {STORE} --queue {}", rig.cluster.queue());
    rig.read(&verify).expect(0).says(&format!("workers checked {} runs", rig.last_seed));
}

#[test]
fn a_hunt_branches_on_workers_and_outlives_one_of_them_and_its_submitter() {
    let mut rig = Rig::start().with_workers();
    rig.bench.compile("programs/lock_picking.c", &[]);
    let process = "{ path: ./lock_picking, expected_final_state: running }";
    let scenario =
        format!("general: {{ stop_time: 10s }}\nhosts: {{ h: {{ processes: [{process}] }} }}");
    rig.bench.write("lock.yaml", scenario);
    let results = |rig: &Rig| rig.read(&format!("results {STORE} --json")).stdout;
    rig.start_client(SUBMITTER, "hunt lock.yaml --branches --jobs 4 --until never");
    rig.wait("some results", |rig| results(rig).lines().count() > 20);
    rig.kill_client(0);
    rig.kill_client(SUBMITTER);
    rig.start_client(SUBMITTER, "hunt lock.yaml --branches --jobs 4 --runs 5000");
    rig.finish(1);
    let results = results(&rig);
    let failure = results.lines().find(|line| line.contains(r#""outcome":"failed""#));
    assert!(!failure.unwrap().contains(r#""branches":[]"#));
    rig.read(&format!("verify {STORE}")).expect(0);
}

#[test]
fn a_stalled_or_slow_worker_is_overtaken_and_its_late_answer_changes_nothing() {
    let mut rig = Rig::start().with_workers();
    rig.load();
    rig.client(0).pause().unwrap();
    rig.open_gates(0..WORKERS);
    rig.finish(0);
    let (before, log_bytes) = (rig.results(), rig.log(0).len());
    rig.client(0).resume().unwrap();
    rig.wait("the late worker is done", |rig| rig.log(0)[log_bytes..].contains("finished"));
    assert_eq!(rig.results(), before);

    // This one renews its leases, and never ends a seed.
    rig.load();
    rig.open_gates(1..WORKERS);
    rig.finish(0);
    assert!((1..WORKERS).any(|worker| rig.log(worker).contains("Backup")));
    rig.open_gates([0]);

    rig.load();
    let names = |rig: &mut Rig, what: &str| {
        let (log_bytes, line) = (rig.log(SUBMITTER).len(), format!("bottleneck: {what}"));
        rig.wait(&line, |rig| rig.log(SUBMITTER)[log_bytes..].contains(&line));
    };
    names(&mut rig, "simulation");
    rig.cut(|client, server| client != SUBMITTER && matches!(server, Store(_)));
    rig.open_gates(0..WORKERS);
    names(&mut rig, "store");
    rig.cut(|_, _| false);
    rig.finish(0);
    rig.check();
}

#[test]
fn queue_nodes_fail() {
    let mut rig = Rig::start().with_workers();
    rig.back_up_disk(Queue(1));
    rig.round(|rig| rig.kill(Queue(0)));
    rig.restart(Queue(0));
    rig.round(|rig| rig.server(Queue(1)).pause().unwrap());
    rig.server(Queue(1)).resume().unwrap();
    rig.round(|rig| rig.cut(|_, server| server == Queue(2)));
    rig.cut(|_, _| false);
    rig.round(|rig| rig.replace_disk(Queue(1)));
    rig.round(|rig| rig.replace_disk(Queue(2)));
    rig.round(|rig| rig.restart_all(Queue, |_| {}));
    rig.round(|rig| {
        let wipe = |rig: &Rig, node| fs::remove_dir_all(rig.cluster.disk(Queue(node))).unwrap();
        rig.restart_all(Queue, |rig| (0..NODES).for_each(|node| wipe(rig, node)));
    });
    rig.check();
}

#[test]
fn store_nodes_fail() {
    let mut rig = Rig::start().with_workers();
    rig.round(|rig| rig.kill(Store(0)));
    rig.restart(Store(0));
    rig.round(|rig| rig.server(Store(1)).pause().unwrap());
    rig.server(Store(1)).resume().unwrap();
    rig.round(|rig| rig.cut(|_, server| server == Store(2)));
    rig.cut(|_, _| false);
    rig.round(|rig| rig.restart_all(Store, |_| {}));
    rig.check();
}

/// The queue's leaders are on one of the machines, and so is the leader of the store's monitors.
#[test]
fn each_machine_in_turn_is_cut_off_with_a_worker() {
    let Some(network) = Network::around_this_test() else { return };
    let mut rig = Rig::start_with(|cluster| cluster.on(network.machines())).with_workers();
    for node in 0..NODES {
        rig.round(|rig| {
            network.cut_from_peers(node);
            rig.cut(|client, server| (client == 0) != [Queue(node), Store(node)].contains(&server));
        });
        network.mend();
        rig.cut(|_, _| false);
    }
    rig.check();
}

/// Clients still reach it, and get answers that are out of date, or none that are of use.
#[test]
fn a_machine_is_cut_off_from_its_peers_alone() {
    let Some(network) = Network::around_this_test() else { return };
    let mut rig = Rig::start_with(|cluster| cluster.on(network.machines())).with_workers();
    rig.load();
    network.cut_from_peers(0);
    rig.open_gates(0..WORKERS);
    rig.finish(0);
    // Every worker must find its way to the other two.
    rig.round(|_| {});
    rig.check();
}

/// Both its ends reach the third machine, and clients reach all.
#[test]
fn one_link_between_two_machines_breaks() {
    let Some(network) = Network::around_this_test() else { return };
    let mut rig = Rig::start_with(|cluster| cluster.on(network.machines())).with_workers();
    // This is about the store, so the queue does without one end of the link.
    rig.kill(Queue(2));
    rig.load();
    network.cut_link(1, 2);
    rig.wait("the link is named", |rig| {
        let status = rig.tidelock("store status cluster/store0.json");
        status.stdout.lines().nth(2).is_some_and(|it| it.contains("link to 10.0.1.2 is broken"))
    });
    rig.open_gates(0..WORKERS);
    rig.finish(0);

    // The node that stood aside need not pass the gate, which would wait for the dead one.
    rig.round(|rig| rig.kill(Store(1)));
    network.mend();
    rig.restart(Store(1));
    rig.wait_for_store();
    rig.check();
}

#[test]
fn a_link_between_two_machines_loses_only_cephs_packets_or_only_large_ones() {
    let Some(network) = Network::around_this_test() else { return };
    let mut rig = Rig::start_with(|cluster| cluster.on(network.machines())).with_workers();
    rig.kill(Queue(2));
    for selector in [
        "-p tcp -m multiport --ports 6800:7300",
        "-p tcp --dport 6801:7300",
        "-p tcp -m multiport --ports 3300",
        "-m length --length 1400:65535",
    ] {
        rig.load();
        network.filter_link(1, 2, selector);
        rig.wait("the link is named", |rig| {
            let status = rig.tidelock("store status cluster/store0.json");
            status.stdout.contains("link to 10.0.1.2 is broken")
        });
        rig.open_gates(0..WORKERS);
        rig.finish(0);
        network.mend();
        rig.wait_for_store();
    }
    rig.check();
}

#[test]
fn store_nodes_come_back_with_old_and_empty_disks() {
    let mut rig = Rig::start().with_workers();
    let is_whole = |rig: &mut Rig| {
        rig.wait_for_store();
        assert_eq!(rig.results().len() as u64, rig.last_seed);
        rig.read(&format!("verify {STORE}")).expect(0);
    };
    rig.round(|_| {});
    rig.back_up_disk(Store(0));
    rig.round(|rig| rig.kill(Store(1)));

    // The only two nodes that are up both lack the last round.
    (0..WORKERS).for_each(|worker| rig.kill_client(worker));
    rig.kill(Store(2));
    rig.replace_disk(Store(0));
    rig.restart(Store(1));
    assert_eq!(rig.read(&format!("results {STORE}")).expect(4).stdout, "");
    rig.restart(Store(2));
    // Every result is back, with no worker to make it again and no operator.
    is_whole(&mut rig);

    rig.revive_workers();
    rig.round(|rig| rig.replace_disk(Store(2)));
    is_whole(&mut rig);
    rig.check();
}

#[test]
fn a_seed_that_kills_workers_is_set_aside() {
    let mut rig = Rig::start();
    write_poison(&rig.bench, 5);
    rig.variables = vec![("POISON", rig.bench.path("poison")), ("KILLS_WORKER", "yes".into())];
    rig.last_seed = 12;
    rig.submit();
    rig.wait("the sweep ends", |rig| {
        rig.revive_workers();
        rig.client(SUBMITTER).check().is_err()
    });
    rig.finish(4);
    assert!(rig.results().into_keys().eq((1..=12).filter(|&seed| seed != 5)));
    rig.tidelock(&format!("results {STORE}")).says("workers died or stalled");
}

#[test]
fn a_seed_that_looks_outside_the_bundle_waits_for_the_submitter() {
    let mut rig = Rig::start().with_workers();
    let script = "-c 'cat ../../../data/$(($(od -An -N1 -tu1 /dev/urandom) % 3))'";
    rig.bench.write("tiny/scenario.yaml", alone("/bin/sh", script));
    (0..3).for_each(|name| rig.bench.write(&format!("tiny/data/{name}"), format!("file {name}")));
    rig.last_seed = 20;
    rig.start_client(SUBMITTER, "sweep tiny/scenario.yaml --seeds 1..20 --detach --lease 2s");
    rig.finish(0);

    // The workers could read those files, being on this machine, but must not.
    let all = |rig: &mut Rig| rig.tidelock(&format!("results {STORE} --all")).stdout;
    rig.wait("every seed is tried", |rig| !all(rig).contains("pending"));
    assert!(all(&mut rig).lines().any(|line| line.contains("waiting") && line.contains("/data/")));
    rig.submit();
    rig.finish(0);
    rig.check();

    fs::rename(rig.bench.path("tiny"), rig.bench.path("moved")).unwrap();
    rig.start_client(SUBMITTER, "sweep --seeds 21..40 --lease 2s");
    rig.finish(0);
    fs::rename(rig.bench.path("moved"), rig.bench.path("tiny")).unwrap();
    rig.last_seed = 40;
    rig.check();
}

#[test]
fn one_command_starts_a_cluster_and_prints_how_to_use_it() {
    let bench = tiny_bench();
    let cluster = Process::start(binary("tidelock"), &bench.path("log"), |command| {
        command.args(["cluster", "--allow-checkers", "--workers", "2"]).arg(bench.path("cluster"))
    });
    let (mut cluster, log) = (cluster.unwrap(), || fs::read_to_string(bench.path("log")).unwrap());
    eventually("it is ready", || cluster.check().map(|()| log().contains("ready")).unwrap());
    let script = log().lines().take(2).collect::<Vec<_>>().join("\n").replace("1..1000", "1..10");
    let script = script.replace("SCENARIO", "tiny/scenario.yaml") + " >&2";
    let script = format!("{script} && tidelock results s3://tidelock/sweep --json");
    let path = format!("{}:/usr/bin", binary("").display());
    let mut shell = std::process::Command::new("/bin/sh");
    shell.args(["-c", &script]).env("PATH", path).env("XDG_CACHE_HOME", bench.path("cache"));
    assert_eq!(by_seed(&execute(shell.current_dir(bench.path(""))).expect(0)).len(), 10);
}
