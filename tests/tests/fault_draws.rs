//! When a listed fault strikes, and whom it picks.

use std::collections::BTreeSet;
use std::process::Command;

use tidelock_tests::{Bench, execute, root};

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

#[test]
fn hosts_that_print_a_line_together_strike_one_pick() {
    let bench = Bench::default();
    let scenario = "general: { stop_time: 5s }
hosts:
  db: { count: 5, processes: [{ path: sh, args: [-c, 'sleep 1; echo elected; sleep 1'] }] }
faults: [{ do: clock_jump, by: 1ms, on_output: elected, on_hosts: db, pick: 1 }]";
    bench.run(scenario, "run", "").expect(0);
    let listed = bench.tidelock("trace faults run").expect(0).stdout;
    let victims = BTreeSet::from_iter(listed.lines().map(|line| line.split_whitespace().nth(1)));
    assert_eq!(victims.len(), 1, "{listed}");
}

fn assert_is_written_out(scenario: &str) {
    let bench = Bench::default();
    bench.run(scenario, "run", "").expect(0);
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    bench.run(&written, "written", "").expect(0);
    assert_eq!(bench.digest("run"), bench.digest("written"), "{scenario}\n{written}");
}

#[test]
fn a_partition_that_picks_at_a_line_is_written_out() {
    let fault = "{ do: partition, pick: 1, on_output: done, on_hosts: client, for: 1s }";
    assert_is_written_out(&format!("{HOSTS}\nfaults: [{fault}]"));
}

#[test]
fn faults_that_one_line_or_call_sets_off_are_written_in_their_order() {
    let triggers = ["on_output: leader", "before_call: sync"];
    let windowed = triggers.map(|trigger| format!("{trigger}, between: 1s..50s"));
    for trigger in triggers.map(String::from).into_iter().chain(windowed) {
        assert_is_written_out(&format!(
            "general: {{ stop_time: 60s }}
hosts: {{ h: {{ processes: [{{ path: sh, args: [-c, 'for i in 1 2; do sleep 2; echo leader; sync; done'] }}] }} }}
chaos: true
faults:
  - {{ do: clock_jump, by: 1s, {trigger} }}
  - {{ do: clock_skew, rate: 2%, {trigger}, on_hosts: h }}
  - {{ do: clock_jump, by: 2s, {trigger} }}"
        ));
    }
}

#[test]
fn a_run_of_format_7_is_written_with_the_faults_that_it_had() {
    let (bench, run) = (Bench::default(), root().join("tests/programs/drawn_in_format_7.tar.gz"));
    execute(Command::new("tar").arg("xzf").arg(run).current_dir(bench.path(""))).expect(0);
    let struck = bench.tidelock("trace faults old.run").expect(0).stdout;
    let words = Vec::from_iter(struck.split_whitespace());
    let at = words[0].replace('.', "").replace("000s", "us");
    let written = bench.tidelock("trace scenario old.run").expect(0);
    written.says(&format!("at: {at}, hosts: [{}]", words[1]));
}

#[test]
fn a_run_of_format_7_is_replayed_with_the_faults_that_it_had() {
    let (bench, run) = (Bench::default(), root().join("tests/programs/replayable_format_7.tar.gz"));
    execute(Command::new("tar").arg("xzf").arg(run).current_dir(bench.path(""))).expect(0);
    let first_fault = |run| {
        let struck = bench.tidelock(&format!("trace faults {run}")).expect(0).stdout;
        Vec::from_iter(struck.split_whitespace().take(2).map(String::from))
    };
    bench.tidelock("replay old.run --out new.run").says("digest");
    assert_eq!(first_fault("new.run"), first_fault("old.run"));
    bench.tidelock("replay new.run").expect(0);
}

#[test]
fn faults_that_one_line_sets_off_go_in_the_lists_order_whatever_follows() {
    for late in ["", ", { do: crash, hosts: b, on_hosts: b, on_output: late, between: 20s..25s }"] {
        let scenario = format!(
            "general: {{ stop_time: 30s }}
hosts: {{ a: {{ processes: [{{ path: sh, args: [-c, 'sleep 2; echo now; sleep 1'] }}] }}, b: {{}} }}
faults: [{{ do: clock_jump, by: 1s, hosts: a, on_output: now, between: 1s..5s }}, {{ do: sync, hosts: a, on_output: now }}{late}]"
        );
        let bench = Bench::default();
        bench.run(&scenario, "run", "").expect(0);
        let struck = bench.tidelock("trace faults run").expect(0).stdout;
        assert!(struck.find("clock").unwrap() < struck.find("sync").unwrap(), "{struck}");
    }
}

#[test]
fn a_line_can_split_a_large_group_in_half() {
    let scenario = "general: { stop_time: 1s }
hosts: { relay: { count: 1600 }, test: { processes: [{ path: 'true' }] } }
faults: [{ do: partition, hosts: relay, pick: 800, on_output: split, on_hosts: test, for: 1s }]";
    Bench::default().run(scenario, "run", "--workers 1").expect(0).says("never struck");
}

#[test]
fn an_entry_that_slows_links_moves_no_losses() {
    let own = "{ do: link, every: 5s, for: 1ms, hosts: db, pick: 1, loss: 30% }";
    let other = own.replace("loss: 30%", "latency: 200ms");
    let [alone, beside] = [own.into(), format!("{other}, {own}")].map(|faults| {
        let bench = Bench::default();
        bench.run(&format!("{HOSTS}\nfaults: [{faults}]"), "run", "").expect(0);
        let written = bench.tidelock("trace scenario run").expect(0).stdout;
        String::from_iter(written.lines().filter(|line| line.contains("loss:")))
    });
    assert!(!alone.is_empty() && alone == beside, "{alone}\n{beside}");
}
