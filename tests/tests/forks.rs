//! `--fork-at`: seeds that share their beginning, which is run once and stored once.

use std::fs;
use std::path::PathBuf;

use tidelock_tests::Bench;
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::sweeps::by_seed;

/// The start is most of the trace. Then clients fetch random bytes over slow links, and keep some on their disks.
const SCENARIO: &str = "general: { stop_time: 12s, seed: 7 }
host_option_defaults: { latency: 1ms..20ms, bandwidth: 2Mbit..20Mbit, jitter: 0..1ms }
hosts:
  server:
    processes:
      - { path: sh, args: /scenario/server.sh, ready: { prints: ^up$ }, expected_final_state: running }
  client:
    count: 3
    processes:
      - { path: sh, args: /scenario/client.sh, start_time: 1s..5s, expected_final_state: running }
";
const SERVER: &str = "head -c 1000000 /dev/urandom | base64; head -c 200000 /dev/urandom > file
sleep 1; echo up; exec busybox httpd -f -p 80";
const CLIENT: &str = "while sleep 0.4; do
    busybox wget -qO- http://server/file | cksum; head -c9 /dev/urandom | base64 | tee kept
done";
const FAULTS: &str = "faults:
  - { do: partition, every: 1s, for: 100ms..400ms, hosts: client, pick: 1 }
  - { do: link, every: 2s, for: 1s, hosts: client, pick: 1, bandwidth: 1Mbit..3Mbit, latency: 30ms }
  - { do: crash, at: 2s..6s, for: 500ms, hosts: client, pick: 1 }
  - { do: pause, every: 1s, for: 50ms, pick: 2 }";
const CHAOS: &str = "chaos: { may_fail: [client], without: [disk_full, io_error, failed_sync] }";
const SWEEP: &str = "sweep s.yaml --store store --jobs 2 --rerun-percent 0 --fork-at 3s --seeds";

fn bench(scenario: &str) -> Bench {
    let bench = Bench::default();
    bench.write("server.sh", SERVER);
    bench.write("client.sh", CLIENT);
    bench.write("s.yaml", scenario);
    bench
}

fn scenarios() -> [String; 4] {
    let postponed = SCENARIO.replace("seed: 7", "seed: 7, faults_after: server");
    [SCENARIO.into(), SCENARIO.to_owned() + FAULTS, SCENARIO.to_owned() + CHAOS, postponed + FAULTS]
}

fn bytes(path: &PathBuf) -> u64 {
    fs::metadata(path).unwrap().len()
}

fn beginning(bench: &Bench) -> PathBuf {
    bench.files("store/blobs").into_iter().max_by_key(bytes).unwrap()
}

#[test]
fn seeds_are_alike_before_the_fork_and_differ_after_it() {
    for scenario in scenarios() {
        let bench = bench(&scenario);
        let shown =
            |what: &str, run: &str| bench.tidelock(&format!("trace {what} {run}")).expect(0).stdout;
        for seed in [1, 2] {
            bench
                .tidelock(&format!("run s.yaml --fork-at 3s --seed {seed} --out {seed}"))
                .expect(0);
            bench.tidelock(&format!("verify {seed}")).expect(0);
        }
        bench.tidelock("replay 1 --workers 1").expect(0).says("identical");
        bench.run(&shown("scenario", "2"), "written", "").expect(0);
        assert_eq!(bench.digest("written"), bench.digest("2"));

        let before = |run| shown("syscalls --to 2999ms", run);
        assert!(before("1").contains("listen(") && before("1") == before("2"), "{scenario}");
        if !scenario.contains("faults_after") {
            bench.tidelock("run s.yaml --out plain").expect(0);
            assert!(before("plain") == before("1"), "{scenario}");
        }
        let kept = |run: &str| fs::read(bench.path(run).join("hosts/client0/kept")).unwrap();
        assert_ne!(kept("1"), kept("2"));
        let faults = |run| shown("faults --from 3s", run);
        assert_eq!(faults("1") == faults("2"), scenario == SCENARIO);
    }
}

#[test]
fn links_are_drawn_anew_and_are_those_of_the_seeds_own_run() {
    let bench = bench(&SCENARIO.replace(", jitter: 0..1ms", "").replace("1s..5s", "1s"));
    let latencies = |arguments: &str, run: &str| {
        bench.tidelock(&format!("run s.yaml {arguments} --out {run}")).expect(0);
        let packets = bench.tidelock(&format!("trace packets {run} --host client0 --json")).stdout;
        let latency = |line: &str| {
            let packet: serde_json::Value = line.parse().unwrap();
            Some(packet["down_start_ns"].as_u64()? - packet["up_end_ns"].as_u64()?)
        };
        let all = Vec::from_iter(packets.lines().filter_map(latency));
        [&all[..50], &all[all.len() - 200..]].map(|part| *part.iter().min().unwrap())
    };
    let ([shared, _], [_, own]) = (latencies("", "shared"), latencies("--seed 2", "own"));
    assert_ne!(shared, own);
    assert_eq!(latencies("--seed 2 --fork-at 3s", "forked"), [shared, own]);
}

#[test]
fn orders_are_drawn_from_the_shared_seed_before_the_fork_and_from_the_runs_own_after_it() {
    let bench = bench(
        "general: { stop_time: 1 min, seed: 7 }
hosts:
  db: { count: 8, processes: [{ path: sleep, args: '99', expected_final_state: running }] }
  test: { processes: [{ path: sh, args: -e /scenario/test.sh, may_order: true }] }",
    );
    let picks = "echo $(for n in $(seq 9); do /dev/tidelock/order pause db pick=1 for=1ms; done)";
    bench.write("test.sh", format!("{picks}; sleep 30; {picks}"));
    let runs = [("shared", ""), ("own", "--seed 2"), ("forked", "--seed 2 --fork-at 20s")];
    let [shared, own, forked] = runs.map(|(run, arguments)| {
        bench.tidelock(&format!("run s.yaml {arguments} --out {run}")).expect(0);
        Vec::from_iter(bench.output(run, "test", "stdout").lines().map(String::from))
    });
    assert!(shared[0] != own[0] && shared[1] != own[1], "{shared:?}");
    assert_eq!(forked, [shared[0].as_str(), own[1].as_str()]);
}

#[test]
fn a_sweep_gives_the_runs_that_start_from_nothing() {
    for scenario in scenarios() {
        let bench = bench(&scenario);
        bench.tidelock(&format!("{SWEEP} 1..8")).expect(0);
        for (seed, result) in by_seed(&bench.tidelock("results store --json")) {
            bench
                .tidelock(&format!("run s.yaml --fork-at 3s --seed {seed} --out {seed}"))
                .expect(0);
            assert_eq!(result["digest"], bench.digest(&seed.to_string()), "{scenario}");
        }
        bench.tidelock("fetch store --seed 5 --out fetched --bundle bundle").expect(0);
        bench.tidelock("verify fetched").expect(0).says(&bench.digest("5"));
        bench.tidelock("replay bundle").expect(0).says("identical");
        bench.tidelock("verify store").expect(0);
    }
}

#[test]
fn the_beginning_is_stored_once_and_outlasts_resuming_collecting_and_expiry() {
    let bench = bench(SCENARIO);
    bench.tidelock(&format!("{SWEEP} 1..3")).expect(0);
    bench.tidelock("sweep --store store --seeds 1..6").expect(0).says("resuming");
    bench.tidelock("sweep s.yaml --store store --seeds 7").expect(2).says("--fork-at");
    let large = bench.files("store/blobs").iter().filter(|blob| bytes(blob) > 1_500_000).count();
    assert_eq!(large, 1);
    bench.tidelock("collect store").expect(0).says("deleted 0");
    bench.tidelock("report store --out -").expect(0);
    bench.tidelock("fetch store --seed 2 --out before").expect(0);
    bench.tidelock("collect store --expire-after 0s").expect(0).says("6 runs");
    bench.tidelock("fetch store --seed 2 --out after").expect(0);
    assert_eq!(bench.digest("before"), bench.digest("after"));
    bench.tidelock(&format!("{SWEEP} 7")).expect(0);
    bench.tidelock("fetch store --seed 7 --out later").expect(0);
    bench.tidelock("verify store").expect(0);
}

#[test]
fn no_run_is_finished_while_the_beginning_is_lost_or_rotten() {
    let bench = bench(SCENARIO);
    let finished = || by_seed(&bench.tidelock("results store --json")).len();
    bench.tidelock(&format!("{SWEEP} 1..4")).expect(0);
    fs::remove_file(beginning(&bench)).unwrap();
    assert_eq!(finished(), 0);
    assert_ne!(bench.tidelock("fetch store --seed 1 --out run").code, Some(0));
    bench.tidelock(&format!("{SWEEP} 1")).expect(0);
    assert_eq!(finished(), 4);

    let (path, mut rotten) = (beginning(&bench), fs::read(beginning(&bench)).unwrap());
    rotten[100_000] ^= 1;
    fs::remove_file(&path).and_then(|()| fs::write(&path, rotten)).unwrap();
    bench.tidelock("verify store").expect(1).says("seed 3 is lost");
    assert_eq!(finished(), 0);
    bench.tidelock(&format!("{SWEEP} 1..4")).expect(0);
    bench.tidelock("collect store").expect(0);
    assert!(!path.exists());
    bench.tidelock("verify store").expect(0);

    fs::remove_file(bench.path("store/ledger.journal")).unwrap();
    bench.tidelock("sweep --store store --seeds 1 --verify").expect(0);
    assert_eq!(finished(), 4);
    bench.tidelock("fetch store --seed 4 --out run").expect(0);
}

#[test]
fn a_fleet_forks_and_brings_back_a_beginning_that_all_shelves_have_lost() {
    let mut fleet = Fleet::plan(bench(&(SCENARIO.to_owned() + CHAOS)), 1, 2).started();
    (0..2).for_each(|worker| fleet.start(Node::Worker(worker)));
    fleet.as_owner(&format!("{SWEEP} 1..8")).expect(0);
    fleet.as_owner("collect store").expect(0);
    fleet.as_reader("verify store").expect(0);
    let before = by_seed(&fleet.as_reader("results store --json").expect(0));
    let copies = [fleet.copies(0), fleet.copies(1)].concat();
    let large =
        copies.iter().filter(|copy| fs::metadata(copy).is_ok_and(|file| file.len() > 1_500_000));
    assert!(large.map(fs::remove_file).filter(Result::is_ok).count() >= 2);
    fleet.as_owner(&format!("{SWEEP} 1..9")).expect(0);
    fleet.as_reader("fetch store --seed 4 --out run").expect(0);
    assert_eq!(before[&4]["digest"], fleet.bench.digest("run"));
    fleet.bench.tidelock("replay run").expect(0).says("identical");
}

#[test]
fn ready_is_when_the_last_process_shows_its_sign_and_a_useless_fork_is_refused() {
    let bench = bench(SCENARIO);
    bench
        .tidelock("hunt s.yaml --store store --fork-at ready --runs 4")
        .expect(0)
        .says("ready at ");
    bench.tidelock("fetch store --seed 3 --out run").expect(0);
    bench.tidelock("replay run").expect(0).says("identical");
    bench.tidelock("run s.yaml --fork-at ready --out calm").expect(0).says("ready at 1.");
    bench.tidelock("run s.yaml --fork-at 12s").expect(2).says("fork before the stop time");
    bench.tidelock("run s.yaml --fork-at soon").expect(2).says("or `ready`");
    let never = SCENARIO.replace("^up$", "^no such line");
    bench.run(&never, "out", "--fork-at ready").expect(2).says("server is never ready");
    let unsaid = SCENARIO.replace("ready: { prints: ^up$ }, ", "");
    bench.run(&unsaid, "out", "--fork-at ready").expect(2).says("nothing in the scenario says");
}

/// Its start takes long enough for a snapshot to win on any machine.
fn slow_bench(scenario: &str) -> Bench {
    let bench = bench(&tidelock_tests::native(scenario));
    bench.write("server.sh", format!("head -c 500M /dev/zero | md5sum\n{SERVER}"));
    bench
}

#[test]
fn one_snapshot_serves_all_seeds_and_gives_the_digests_of_reruns() {
    for scenario in scenarios() {
        let bench = slow_bench(&scenario);
        let sweep =
            "sweep s.yaml --store store --jobs 2 --fork-at 3s --seeds 1..6 --rerun-percent 100";
        bench.tidelock(sweep).expect(0).says("6 run twice");
        let mut saved = bench.files(&format!("{}/tidelock/snapshots", Bench::CACHE));
        saved.retain(|file| bytes(file) > 0);
        assert_eq!(saved.len(), 1, "{scenario}");
    }
}

/// Returns the word for `--fork-at` that a hunt advises, where the server's start is nearly all of a run's cost.
fn advice(scenario: &str) -> Option<String> {
    let bench = slow_bench(&scenario.replace("12s", "6s"));
    bench.write("server.sh", format!("head -c 3G /dev/zero | md5sum\n{SERVER}"));
    let said = bench.tidelock("hunt s.yaml --store store --runs 1").expect(0).stderr;
    Some(said.split_once("`--fork-at ")?.1.split_once('`')?.0.into())
}

#[test]
fn a_hunt_says_when_a_fork_would_pay() {
    assert_eq!(advice(&SCENARIO.replace("start_time: 1s..5s", "after: server")).unwrap(), "ready");
}

#[test]
fn no_fork_is_advised_that_would_share_a_workload() {
    let early_workload = "start_time: 0, ready: { prints: '^[0-9]+ [0-9]+$' }";
    assert_eq!(advice(&SCENARIO.replace("start_time: 1s..5s", early_workload)), None);
}

#[test]
fn no_fork_is_advised_that_would_share_a_drawn_fault() {
    let waiting = SCENARIO.replace("start_time: 1s..5s", "after: server");
    let fault = "faults: [{ do: pause, hosts: client, on_output: ., for: 1ms..9ms }]";
    assert_eq!(advice(&(waiting + fault)), None);
}

#[test]
fn the_advised_fork_comes_before_chaos_and_not_when_a_late_probe_starts() {
    let scenario = SCENARIO.replace("ready: { prints: ^up$ }, ", "").replace("1s..5s", "5s");
    let advised = advice(&(scenario + "chaos: { between: 2s..4s }"));
    assert_eq!(advised.unwrap(), "2.000000000s");
}

#[test]
fn a_fork_after_all_chaos_is_refused() {
    let scenario = SCENARIO.to_owned() + "chaos: { between: 1s..4s }";
    let bench = bench(&scenario);
    bench.write("own.yaml", scenario.replace("seed: 7", "fork: { at: 5s, seed: 7 }"));
    bench.write("calm.yaml", SCENARIO);
    for command in [
        "hunt s.yaml --fork-at 4s",
        "sweep s.yaml --seeds 1..2 --fork-at 5s",
        "sweep own.yaml --seeds 1..2",
        "hunt calm.yaml --fork-at 11s",
    ] {
        bench.tidelock(&format!("{command} --store store")).expect(2).says("chaos is over at");
        assert!(!bench.path("store").exists());
    }
}

#[test]
fn what_comes_before_a_chosen_fork_is_named() {
    let said = |scenario: &str, command: &str| {
        bench(scenario).tidelock(&format!("{command} s.yaml --store store")).expect(0).stderr
    };
    let timed =
        said(&(SCENARIO.to_owned() + FAULTS), "sweep --seeds 1..3 --chaos --fork-at 1500ms");
    for part in [
        "the same chaos until the fork",
        "for fault 1 (`do: partition`), fault 2 (`do: link`), fault 4 (`do: pause`)\n",
        "generator that they seed by then is the same in all seeds: client/sh, server/sh.",
    ] {
        assert!(timed.contains(part), "{timed}");
    }
    let waiting = SCENARIO.replace("start_time: 1s..5s", "after: server");
    let ready = said(&waiting, "hunt --runs 1 --fork-at ready");
    assert!(ready.contains("in all seeds: server/sh.") && !ready.contains("same chaos"), "{ready}");
}

#[test]
fn a_workload_that_waits_for_the_fork_has_each_seeds_own_seed_and_all_share_one_snapshot() {
    let scenario = SCENARIO
        .replace("start_time: 1s..5s", "after: server")
        .replace("/scenario/client.sh", "'/scenario/client.sh {seed} /tmp/log-{seed}'");
    let bench = slow_bench(&scenario);
    bench.write("client.sh", "echo seed $1; exec sleep 99");
    let sweep =
        "sweep s.yaml --store store --jobs 2 --fork-at ready --seeds 1..4 --rerun-percent 100";
    let said = bench.tidelock(sweep).expect(0).says("4 run twice").stderr;
    assert!(!said.contains("{seed}"), "{said}");
    let saved = bench.files(&format!("{}/tidelock/snapshots", Bench::CACHE));
    assert_eq!(saved.iter().filter(|file| bytes(file) > 0).count(), 1);
    bench.tidelock("fetch store --seed 3 --out fetched").expect(0);
    assert_eq!(bench.output("fetched", "client1", "stdout"), "seed 3\n");
    bench.tidelock("replay fetched").expect(0);

    let ready = said.split_once("`--fork-at ").unwrap().1.split_once('`').unwrap().0;
    bench.tidelock(&format!("run s.yaml --seed 3 --fork-at {ready} --out timed")).expect(0);
    assert_eq!(bench.digest("timed"), bench.digest("fetched"));
    let written = bench.tidelock("trace scenario fetched").expect(0).stdout;
    bench.run(&written, "written", "").expect(0);
    assert_eq!(bench.output("written", "client1", "stdout"), "seed 3\n");
    bench
        .tidelock("sweep s.yaml --store late --fork-at 5s --seeds 1")
        .expect(0)
        .says("all seeds: `{seed}`");
}

#[test]
fn no_fork_is_advised_that_would_freeze_the_seed() {
    let waiting = SCENARIO.replace("start_time: 1s..5s", "after: server");
    assert_eq!(
        advice(&waiting.replace("/scenario/server.sh", "'/scenario/server.sh {seed}'")),
        None
    );
}
