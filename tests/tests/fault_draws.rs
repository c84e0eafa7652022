//! When a listed fault strikes, and whom it picks.

use std::collections::BTreeSet;
use std::process::Command;

use tidelock_tests::{Bench, execute};

const HOSTS: &str = "general: { stop_time: 90s }
hosts:
  client: { processes: [{ path: sh, args: [-c, 'for i in $(seq 40); do echo done; sync; sleep 2; done'] }] }
  db: { count: 5, processes: [{ path: sleep, args: 1d, expected_final_state: running }] }
  proxy: { processes: [{ path: sleep, args: 1d, expected_final_state: running }] }";

/// The time and the host of each kill in the group `db`.
fn kills(bench: &Bench, faults: &str) -> Vec<(String, String)> {
    bench.run(&format!("{HOSTS}\nfaults: [{faults}]"), "run", "").expect(0);
    let listed = bench.tidelock("trace faults run").expect(0).stdout;
    let lines = listed
        .lines()
        .filter(|line| line.contains("kill sleep with signal 9") && line.contains(" db"));
    let words = lines.map(|line| Vec::from_iter(line.split_whitespace()));
    words.map(|words| (words[0].into(), words[1].into())).collect()
}

#[test]
fn an_entry_for_other_hosts_or_another_signal_moves_no_strike() {
    let own = "{ do: kill, every: 3s, for: 1ms, hosts: db, pick: 1 }";
    let alone = kills(&Bench::default(), own);
    for other in [own.replace("db", "proxy"), own.replace("for: 1ms", "signal: SIGWINCH")] {
        let beside = kills(&Bench::default(), &format!("{other}, {own}"));
        assert!(!alone.is_empty() && alone == beside, "{alone:?}\n{beside:?}");
    }
}

#[test]
fn each_line_or_call_picks_anew_and_so_does_the_written_scenario() {
    for (trigger, count) in [("on_output: done", 1), ("before_call: sync", 2)] {
        let bench = Bench::default();
        let keys = format!("{trigger}, on_hosts: client, hosts: db, pick: {count}");
        let kills = kills(&bench, &format!("{{ do: kill, for: 500ms, {keys} }}"));
        let victims = BTreeSet::from_iter(kills.iter().map(|(_, host)| host));
        assert!(kills.len() == 40 * count && victims.len() > count, "{kills:?}");
        let written = bench.tidelock("trace scenario run").expect(0).stdout;
        bench.run(&written, "written", "").expect(0);
        assert_eq!(bench.digest("run"), bench.digest("written"));
    }
}

#[test]
fn a_large_partition_that_picks_anew_has_a_plan_of_the_usual_size() {
    let [once, anew] = ["nth: 1", ""].map(|keys| {
        let bench = Bench::default();
        let scenario = format!(
            "general: {{ stop_time: 1s }}
hosts: {{ db: {{ count: 30, processes: [{{ path: 'true' }}] }} }}
faults: [{{ do: partition, for: 1ms, on_output: elected, on_hosts: db, hosts: db, pick: 15, {keys} }}]"
        );
        bench.run(&scenario, "run", "").expect(0);
        let listed = execute(Command::new("du").arg("-sb").arg(bench.path("run/trace"))).stdout;
        listed.split_whitespace().next().unwrap().parse::<u64>().unwrap()
    });
    assert!(anew < 5 * once, "{anew} bytes for {once}");
}
