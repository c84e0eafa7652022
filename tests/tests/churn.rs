//! Hosts that leave and come back, with real programs.

use serde_json::Value;
use tidelock_tests::{Bench, edited};

/// Each peer says when it starts, how often it has started with this disk, and at which address.
const SCENARIO: &str = "general: { stop_time: 100s, date: 1971-01-01 }
hosts:
  peer:
    count: 12
    processes:
      - path: sh
        args:
          - -c
          - |
            now() { echo $(( $(date +%s) - 31536000 )); }
            trap 'echo stops $(now); exit' TERM
            echo >> boots; sync
            echo starts $(now) $(wc -l < boots) {current_address}
            sleep 1000 & wait
        ready: { prints: starts }
        expected_final_state: running
faults:
  - { do: churn, hosts: peer, online: 5s..30s, offline: 2s..30s, leave: [crash, stop], new_identity: 30% }";

fn one_peer(churn: &str, faults: &str) -> String {
    let (start, _) = SCENARIO.split_once("  - { do: churn").unwrap();
    start.replace("count: 12", "count: 1") + &format!("  - {{ do: churn, {churn} }}\n{faults}")
}

#[test]
fn hosts_run_exactly_while_they_are_drawn_to_be_there() {
    let bench = Bench::default();
    bench.run(SCENARIO, "run", "--workers 1").expect(0);
    assert_eq!(bench.tidelock("trace faults run").expect(0).stdout, "");
    let mut kinds = std::collections::BTreeSet::new();
    for line in bench.tidelock("trace hosts run --json").expect(0).stdout.lines() {
        let host: Value = serde_json::from_str(line).unwrap();
        let output = bench.output("run", host["host"].as_str().unwrap(), "stdout");
        let (mut lines, mut boots) = (output.lines(), 1);
        let mut address = host["address"].as_str().unwrap();
        assert_eq!(lines.next().unwrap(), format!("starts 0 1 {address}"));
        let is_at = |line: &str, start: &str, time: &Value| {
            let printed: u64 =
                line.strip_prefix(start).unwrap().split(' ').next().unwrap().parse().unwrap();
            let ns = time.as_u64().unwrap();
            (ns / 1_000_000_000..=(ns + 50_000_000) / 1_000_000_000).contains(&printed)
        };
        for absence in host["absences"].as_array().unwrap() {
            kinds.insert((absence["leave"].to_string(), absence["new_identity"] == true));
            if absence["leave"] == "stop" {
                assert!(
                    is_at(lines.next().unwrap(), "stops ", &absence["from_ns"]),
                    "{host}\n{output}"
                );
            }
            if absence["until_ns"].as_u64().unwrap() < 100_000_000_000 {
                let (line, is_new) = (lines.next().unwrap(), absence["new_identity"] == true);
                assert!(is_at(line, "starts ", &absence["until_ns"]), "{host}\n{output}");
                boots = if is_new { 1 } else { boots + 1 };
                let words = Vec::from_iter(line.split(' '));
                assert_eq!(
                    (words[2], words[3] != address),
                    (&*boots.to_string(), is_new),
                    "{host}\n{output}"
                );
                address = words[3];
            }
        }
        assert_eq!(lines.next(), None);
    }
    assert_eq!(kinds.len(), 4);

    for (out, options) in [
        ("parallel", "--workers 4"),
        ("disturbed", "--disturb"),
        ("packed", "--pack"),
        ("saved", "--snapshot 40s"),
        ("restored", "--snapshot 40s"),
    ] {
        bench.run(SCENARIO, out, options).expect(0);
        assert_eq!(bench.digest(out), bench.digest("run"), "{options}");
    }
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    bench.run(&written, "written", "").expect(0);
    assert_eq!(bench.digest("written"), bench.digest("run"));
}

#[test]
fn seeds_that_share_a_start_have_their_own_churn_after_it() {
    let bench = Bench::default();
    bench.write("scenario.yaml", SCENARIO.replace("count: 12", "count: 3"));
    bench
        .tidelock("sweep scenario.yaml --seeds 2..4 --fork-at 30s --jobs 1 --store store")
        .expect(0);
    for seed in [3, 4] {
        bench.tidelock(&format!("fetch store --seed {seed} --out {seed}")).expect(0);
        bench.tidelock(&format!("replay {seed}")).expect(0);
    }
    assert_ne!(bench.output("3", "peer0", "stdout"), bench.output("4", "peer0", "stdout"));
}

#[test]
fn a_host_has_power_only_while_neither_churn_nor_a_crash_holds_it_down() {
    let bench = Bench::default();
    let faults = "  - { do: crash, at: 15s, for: 10s }
  - { do: heal, at: 27s }
  - { do: crash, at: 55s, for: 10s }";
    bench
        .run(
            &one_peer("online: 20s, offline: 10s, leave: stop, between: 0..70s", faults),
            "run",
            "",
        )
        .expect(0);
    let starts = "starts 0 1 12.0.0.1\nstarts 30 2 12.0.0.1\nstops 50\nstarts 65 3 12.0.0.1\n";
    assert_eq!(bench.output("run", "peer0", "stdout"), starts);
}

#[test]
fn a_stop_syncs_the_disk_and_waits_no_longer_than_its_grace() {
    let bench = Bench::default();
    let scenario = one_peer("online: 1s, offline: 10s, leave: stop, grace: 2s", "");
    let deaf = edited(
        &scenario,
        &[("trap 'echo stops $(now); exit' TERM", "trap '' TERM"), ("; sync", "")],
    );
    bench.run(&deaf, "run", "").expect(0);
    assert!(bench.output("run", "peer0", "stdout").ends_with("starts 99 10 12.0.0.1\n"));
    assert_eq!(bench.tidelock("trace faults run").expect(0).stdout, "");
    bench
        .tidelock("trace syscalls run --from 3s --to 3.1s")
        .expect(0)
        .says("is away with its host");
}

#[test]
fn churn_excuses_only_what_it_has_left_no_time_for() {
    let bench = Bench::default();
    let never_ready = |churn| one_peer(churn, "").replace("prints: starts", "prints: never");
    for (out, churn) in [("present", "online: 9s, offline: 4s"), ("gone", "online: 9s")] {
        bench.run(&never_ready(churn), out, "").expect(1).says("the run shows nothing of it");
        let one_gets_ready = edited(
            &one_peer(churn, ""),
            &[("count: 1", "count: 2"), ("echo starts", "[ {index} = 1 ] || echo starts")],
        );
        bench.run(&one_gets_ready, &format!("{out}-with-another"), "").expect(0);
    }
    bench.run(&never_ready("online: 70s"), "slow", "").expect(1).says("was never ready");
    let rude = one_peer("online: 9s, offline: 4s, leave: stop", "").replace("; exit'", "; exit 7'");
    bench.run(&rude, "rude", "").expect(1).says("exited with 7");
}

#[test]
fn a_new_identity_behind_its_own_router_has_a_new_public_address() {
    let bench = Bench::default();
    let scenario = "general: { stop_time: 29s }
hosts:
  peer:
    own_nat: symmetric
    processes: [{ path: busybox, args: 'wget -qO /dev/null web:8080/scenario.yaml', start_time: 1s }]
  web: { processes: [{ path: busybox, args: 'httpd -f -v -p 0.0.0.0:8080 -h /scenario', expected_final_state: running }] }
faults: [{ do: churn, hosts: peer, online: 5s, offline: 5s, leave: stop, new_identity: 100% }]";
    bench.run(scenario, "run", "").expect(0);
    let requests = bench.output("run", "web", "stderr");
    let clients = requests.lines().filter_map(|line| line.split(':').next());
    assert_eq!(Vec::from_iter(clients), ["12.0.0.1", "12.0.0.41", "12.0.0.81"]);
}

#[test]
fn a_host_with_thousands_of_absences_is_listed() {
    let bench = Bench::default();
    let scenario = "general: { stop_time: 30 d }
hosts: { peer: { processes: [{ path: sleep, args: infinity, expected_final_state: running }] } }
faults: [{ do: churn, hosts: peer, online: 1min..9min, offline: 1min..9min }]";
    bench.run(scenario, "run", "").expect(0);
    assert!(
        bench.tidelock("trace hosts run").expect(0).stdout.lines().nth(1).unwrap().len() > 1 << 16
    );
}

#[test]
fn a_stop_gets_all_of_its_grace_however_short_the_absence_is() {
    let bench = Bench::default();
    let slow = |offline: &str, end: &str| {
        let churn = format!("online: 3s, offline: {offline}, leave: stop, between: 0s..20s");
        let trap = format!("trap 'sleep 8; echo stops $(now); {end}'");
        edited(&one_peer(&churn, ""), &[("trap 'echo stops $(now); exit'", &trap)])
    };
    for (offline, times) in [("10s", [11, 13, 24, 26]), ("2s", [11, 12, 21, 22])] {
        bench.run(&slow(offline, "exit"), offline, "").expect(0);
        let output = bench.output(offline, "peer0", "stdout");
        let printed = output.lines().map(|line| line.split(' ').nth(1).unwrap().parse().unwrap());
        assert_eq!(Vec::<u32>::from_iter(printed.skip(1)), times, "{output}");
        bench
            .run(&slow(offline, "exit 7"), &format!("{offline}-rude"), "")
            .expect(1)
            .says("with 7");
    }
}
