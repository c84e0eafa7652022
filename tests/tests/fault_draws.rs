//! When a listed fault strikes, and whom it picks.

use std::collections::BTreeSet;

use tidelock_tests::Bench;

const HOSTS: &str = "general: { stop_time: 90s }
hosts:
  client: { processes: [{ path: sh, args: [-c, 'for i in $(seq 40); do echo done; sync; sleep 2; done'] }] }
  db: { count: 5, processes: [{ path: sleep, args: 1d, expected_final_state: running }] }
  proxy: { processes: [{ path: sleep, args: 1d, expected_final_state: running }] }";

/// The time and the host of each kill in the group `db`.
fn kills(bench: &Bench, faults: &str) -> Vec<(String, String)> {
    bench.run(&format!("{HOSTS}\nfaults: [{faults}]"), "run", "").expect(0);
    let listed = bench.tidelock("trace faults run").expect(0).stdout;
    let lines = listed.lines().filter(|line| line.contains("kill sleep") && line.contains(" db"));
    let words = lines.map(|line| Vec::from_iter(line.split_whitespace()));
    words.map(|words| (words[0].into(), words[1].into())).collect()
}

#[test]
fn an_entry_for_other_hosts_moves_no_strike() {
    let own = "{ do: kill, every: 3s, for: 1ms, hosts: db, pick: 1 }";
    let alone = kills(&Bench::default(), own);
    let beside = kills(&Bench::default(), &format!("{}, {own}", own.replace("db", "proxy")));
    assert!(!alone.is_empty() && alone == beside, "{alone:?}\n{beside:?}");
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
