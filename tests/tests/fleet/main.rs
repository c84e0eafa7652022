//! Sweeps through real keepers and shelves, while things break. Faults are tied to the
//! workers' progress and never to the clock, so that a slow machine runs the same test.

mod cluster;
mod installing;
mod network;
mod rig;
mod security;

use std::fs;

use tidelock_tests::fleet::Node::{Keeper, Shelf, Worker};
use tidelock_tests::fleet::Process;
use tidelock_tests::sweeps::{by_seed, tiny_bench, write_poison};
use tidelock_tests::{alone, binary, eventually, execute};

use crate::rig::{Rig, SERVERS, STORE, SUBMITTER, WORKERS, machine_of};

#[test]
fn workers_and_the_submitter_fail() {
    let Some(mut rig) = Rig::start_on_machines().map(Rig::with_workers) else { return };
    rig.load();
    rig.kill_client(0);
    rig.open_gates(0..WORKERS);
    rig.finish(0);
    rig.revive_workers();

    rig.round(|rig| rig.cut(|client, _| client == 0));
    rig.cut(|_, _| false);
    rig.round(|rig| rig.cut(|client, server| client == 1 && matches!(server, Shelf(_))));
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
}

#[test]
fn a_hunt_branches_on_workers_and_outlives_one_of_them_and_its_submitter() {
    let mut rig = Rig::start().with_workers();
    rig.fleet.bench.compile("programs/lock_picking.c", &[]);
    let process = "{ path: ./lock_picking, expected_final_state: running }";
    let scenario =
        format!("general: {{ stop_time: 10s }}\nhosts: {{ h: {{ processes: [{process}] }} }}");
    rig.fleet.bench.write("lock.yaml", scenario);
    let results = |rig: &Rig| rig.fleet.as_reader(&format!("results {STORE} --json")).stdout;
    rig.start_submitter("hunt lock.yaml --branches --jobs 4 --until never");
    rig.wait("some results", |rig| results(rig).lines().count() > 20);
    rig.kill_client(0);
    rig.kill_client(SUBMITTER);
    rig.start_submitter("hunt lock.yaml --branches --jobs 4 --runs 5000");
    rig.finish(1);
    let results = results(&rig);
    let failure = results.lines().find(|line| line.contains(r#""outcome":"failed""#));
    assert!(!failure.unwrap().contains(r#""branches":[]"#));
    rig.fleet.as_reader(&format!("verify {STORE}")).expect(0);
}

#[test]
fn a_stalled_or_slow_worker_is_overtaken_and_its_late_answer_changes_nothing() {
    let Some(mut rig) = Rig::start_on_machines().map(Rig::with_workers) else { return };
    rig.load();
    rig.client(0).pause().unwrap();
    rig.open_gates(0..WORKERS);
    rig.finish(0);
    // A late answer that is committed does add to what its seed has cost.
    let results = |rig: &Rig| {
        let mut results = rig.results();
        for line in results.values_mut() {
            line["cpu_total_s"].take();
        }
        results
    };
    let (before, log_bytes) = (results(&rig), rig.log(0).len());
    rig.client(0).resume().unwrap();
    rig.wait("the late worker is done", |rig| rig.log(0)[log_bytes..].contains("finished"));
    assert_eq!(results(&rig), before);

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
    rig.cut(|client, server| client != SUBMITTER && matches!(server, Shelf(_)));
    rig.open_gates(0..WORKERS);
    names(&mut rig, "store");
    rig.cut(|_, _| false);
    rig.finish(0);
    rig.check();
}

#[test]
fn keepers_fail() {
    let Some(mut rig) = Rig::start_on_machines().map(Rig::with_workers) else { return };
    rig.round(|rig| rig.fleet.kill(Keeper(0)));
    rig.restart(Keeper(0));
    rig.fleet.wait_until_whole();
    rig.round(|rig| rig.fleet.pause(Keeper(1)));
    rig.fleet.resume(Keeper(1));
    // One of them is the elected one, and stays so.
    for keeper in 0..SERVERS {
        rig.round(|rig| rig.cut(|_, server| server == Keeper(keeper)));
        rig.cut(|_, _| false);
    }
    rig.check();
}

#[test]
fn keepers_come_back_with_old_and_empty_disks() {
    let mut rig = Rig::start().with_workers();
    rig.fleet.back_up(Keeper(1), "old");
    rig.round(|_| {});
    rig.round(|rig| {
        rig.fleet.restore(Keeper(1), "old");
        rig.restart(Keeper(1));
    });
    rig.fleet.wait_until_whole();
    rig.round(|rig| {
        rig.fleet.wipe(Keeper(2));
        rig.restart(Keeper(2));
    });
    rig.fleet.wait_until_whole();
    rig.round(|rig| rig.restart_all(Keeper));
    rig.check();
}

#[test]
fn shelves_fail() {
    let Some(mut rig) = Rig::start_on_machines().map(Rig::with_workers) else { return };
    rig.round(|rig| rig.fleet.kill(Shelf(0)));
    rig.restart(Shelf(0));
    rig.round(|rig| rig.fleet.pause(Shelf(1)));
    rig.fleet.resume(Shelf(1));
    rig.round(|rig| rig.cut(|_, server| server == Shelf(2)));
    rig.cut(|_, _| false);
    rig.round(|rig| rig.restart_all(Shelf));
    rig.fleet.wait_until_whole();
    rig.check();
}

/// One of the machines has the elected keeper.
#[test]
fn each_machine_in_turn_is_cut_off_with_a_worker() {
    let Some(mut rig) = Rig::start_on_machines().map(Rig::with_workers) else { return };
    for machine in 0..SERVERS {
        rig.round(|rig| {
            rig.network().cut_from_peers(machine);
            rig.cut(|client, server| (client == 0) != (machine_of(server) == machine));
        });
        rig.network().mend();
        rig.fleet.wait_until_whole();
    }
    rig.check();
}

/// Clients still reach it, and get no answer that is of use.
#[test]
fn a_machine_is_cut_off_from_its_peers_alone() {
    let Some(mut rig) = Rig::start_on_machines().map(Rig::with_workers) else { return };
    rig.load();
    rig.network().cut_from_peers(0);
    rig.open_gates(0..WORKERS);
    rig.finish(0);
    // Every worker must find its way to the other two.
    rig.round(|_| {});
    rig.check();
}

/// Both its ends reach the third machine, and clients reach all.
#[test]
fn one_link_between_two_machines_breaks_or_loses_only_large_packets() {
    let Some(mut rig) = Rig::start_on_machines().map(Rig::with_workers) else { return };
    rig.round(|rig| rig.network().cut_link(1, 2));
    // The link's other end must then serve, though it may have stood aside.
    rig.round(|rig| [Keeper(1), Shelf(1)].into_iter().for_each(|node| rig.fleet.kill(node)));
    rig.network().mend();
    [Keeper(1), Shelf(1)].into_iter().for_each(|node| rig.restart(node));
    rig.fleet.wait_until_whole();
    rig.round(|rig| rig.network().filter_link(0, 1, "-m length --length 1400:65535"));
    rig.network().mend();
    rig.fleet.wait_until_whole();
    rig.check();
}

#[test]
fn seeds_whose_copies_are_all_lost_are_run_again_with_no_submitter() {
    let mut rig = Rig::start().with_workers();
    rig.round(|_| {});
    let before = rig.results();
    (0..WORKERS).for_each(|worker| rig.kill_client(worker));
    (0..SERVERS).for_each(|shelf| rig.fleet.wipe(Shelf(shelf)));
    rig.restart_all(Shelf);
    rig.wait("the loss is seen", |rig| rig.results().is_empty());
    rig.fleet.as_reader(&format!("results {STORE} --all")).says("lost");
    // Nor does the dispatcher that saw the loss have to be the one that mends it.
    rig.restart_all(Keeper);
    rig.revive_workers();
    rig.wait("every result", |rig| rig.results().len() == before.len());
    rig.check();
}

#[test]
fn a_new_keeper_leaves_workers_the_jobs_that_they_have() {
    let mut rig = Rig::start().with_workers();
    for worker in 0..WORKERS {
        rig.fleet.bench.write(&format!("gate{worker}"), "");
    }
    rig.last_seed = 20;
    rig.start_submitter("sweep tiny/scenario.yaml --seeds 1..20 --rerun-percent 0 --lease 1h");
    let started = |rig: &Rig| -> usize {
        (0..WORKERS).map(|worker| rig.log(worker).matches(r#""started""#).count()).sum()
    };
    rig.wait("every worker is full", |rig| started(rig) == 2 * WORKERS);
    rig.restart_all(Keeper);
    rig.fleet.wait_until_whole();
    // This one gets all that the others don't have.
    rig.fleet.start_with(Worker(WORKERS), |command| command.arg("--allow-checkers"));
    rig.wait("the other seeds", |rig| rig.results().len() == 20 - 2 * WORKERS);
    rig.open_gates(0..WORKERS);
    rig.finish(0);
    let newcomer = rig.fleet.log(Worker(WORKERS)).matches(r#""started""#).count();
    assert_eq!((started(&rig), newcomer), (2 * WORKERS, 19 - 2 * WORKERS));
    rig.check();
}

#[test]
fn a_seed_that_kills_workers_is_set_aside() {
    let mut rig = Rig::start();
    write_poison(&rig.fleet.bench, 5);
    rig.variables =
        vec![("POISON", rig.fleet.bench.path("poison")), ("KILLS_WORKER", "yes".into())];
    rig.last_seed = 12;
    rig.submit();
    rig.wait("the sweep ends", |rig| {
        rig.revive_workers();
        rig.client(SUBMITTER).check().is_err()
    });
    rig.finish(4);
    assert!(rig.results().into_keys().eq((1..=12).filter(|&seed| seed != 5)));
    rig.fleet.as_reader(&format!("results {STORE}")).says("workers died or stalled");
}

#[test]
fn a_seed_that_looks_outside_the_bundle_waits_for_the_submitter() {
    let mut rig = Rig::start().with_workers();
    let script = "-c 'cat ../../../data/$(($(od -An -N1 -tu1 /dev/urandom) % 3))'";
    rig.fleet.bench.write("tiny/scenario.yaml", alone("/bin/sh", script));
    (0..3).for_each(|name| {
        rig.fleet.bench.write(&format!("tiny/data/{name}"), format!("file {name}"))
    });
    rig.last_seed = 20;
    rig.start_submitter("sweep tiny/scenario.yaml --seeds 1..20 --detach --lease 2s");
    rig.finish(0);

    // The workers could read those files, being on this machine, but must not.
    let all = |rig: &mut Rig| rig.fleet.as_reader(&format!("results {STORE} --all")).stdout;
    rig.wait("every seed is tried", |rig| !all(rig).contains("pending"));
    assert!(all(&mut rig).lines().any(|line| line.contains("waiting") && line.contains("/data/")));
    rig.submit();
    rig.finish(0);
    rig.check();

    fs::rename(rig.fleet.bench.path("tiny"), rig.fleet.bench.path("moved")).unwrap();
    rig.start_submitter("sweep --seeds 21..40 --lease 2s");
    rig.finish(0);
    fs::rename(rig.fleet.bench.path("moved"), rig.fleet.bench.path("tiny")).unwrap();
    rig.last_seed = 40;
    rig.check();
}

#[test]
fn one_command_starts_a_cluster_and_prints_how_to_use_it() {
    let bench = tiny_bench();
    let cluster = Process::start_group(binary("tidelock"), &bench.path("log"), |command| {
        command.args(["cluster", "--allow-checkers", "--workers", "2"]).arg(bench.path("cluster"))
    });
    let (mut cluster, log) = (cluster.unwrap(), || fs::read_to_string(bench.path("log")).unwrap());
    eventually("it is ready", || cluster.check().map(|()| log().contains("ready")).unwrap());
    let script = log().lines().find(|line| line.starts_with("tidelock sweep")).unwrap().to_owned();
    let script = script.replace("1..1000", "1..10").replace("SCENARIO", "tiny/scenario.yaml");
    let name = script.split(' ').skip_while(|word| *word != "--store").nth(1).unwrap();
    let script =
        format!("{script} >&2 && tidelock results {name} --fleet cluster/fleet.json --json");
    let path = format!("{}:/usr/bin", binary("").display());
    let mut shell = std::process::Command::new("/bin/sh");
    shell.args(["-c", &script]).env("PATH", path).env("XDG_CACHE_HOME", bench.path("cache"));
    assert_eq!(by_seed(&execute(shell.current_dir(bench.path(""))).expect(0)).len(), 10);
}
