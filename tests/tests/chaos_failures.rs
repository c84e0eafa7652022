//! The failures of chaos that go beyond kills, power cuts and partitions.

use tidelock_tests::Bench;

/// Three hosts that sync a file and say so, with these settings of chaos.
fn writers(settings: &str) -> String {
    let script = "trap \"echo stops; exit\" TERM; echo started
      while sleep 0.05; do echo entry >> log; echo note >> notes; sync log && echo saved; done";
    format!(
        "general: {{ stop_time: 6s, quiet_period: 2s }}
hosts: {{ h: {{ count: 3, processes: [{{ path: sh, args: [-c, {script:?}], expected_final_state: running }}] }} }}
chaos: {{ may_fail: h, longest_delay: 10ms, longest_outage: 1s, {settings} }}"
    )
}

/// Eight seeds must draw all `kinds`, and the faults that each is written out as must give its run again.
fn assert_written_out(settings: &str, kinds: &str) {
    let (bench, mut seen) = (Bench::default(), String::new());
    for seed in 1..=8 {
        let (chaotic, listed) = (format!("chaotic{seed}"), format!("listed{seed}"));
        bench.run(&writers(settings), &chaotic, &format!("--seed {seed} --workers 2")).expect(0);
        let written = bench.tidelock(&format!("trace scenario {chaotic}")).expect(0).stdout;
        assert!(!written.contains("chaos:"), "{written}");
        bench.run(&written, &listed, "--workers 1 --disturb").expect(0);
        assert_eq!(bench.digest(&chaotic), bench.digest(&listed), "{chaotic}");
        seen += &written;
    }
    for kind in kinds.split(' ') {
        assert!(seen.contains(&format!("do: {kind},")), "{kind}");
    }
}

#[test]
fn failures_of_the_network_are_written_out() {
    assert_written_out("failures: [network], may_stay: true", "firewall link reset dns_failure");
}

#[test]
fn failures_of_disks_are_written_out() {
    let settings = "failures: [disks], without: [disk_full, io_error, failed_sync]";
    assert_written_out(settings, "slow_disk hung_disk");
}

#[test]
fn restarts_and_kills_for_memory_are_written_out() {
    assert_written_out("failures: [restarts, memory]", "restart oom_kill");
}

#[test]
fn damage_and_wipes_are_written_out() {
    assert_written_out("failures: [damage, wipes], files: log", "corrupt truncate lose_file wipe");
}

#[test]
fn damage_keeps_to_the_files_that_are_offered_and_to_one_host() {
    let (bench, mut damaged) = (Bench::default(), 0);
    for seed in 1..=6 {
        let run = format!("run{seed}");
        bench
            .run(&writers("failures: [damage], files: log"), &run, &format!("--seed {seed}"))
            .expect(0);
        let is_damaged = |host: &&str| {
            let read = |file| std::fs::read(bench.path(format!("{run}/hosts/{host}/{file}")));
            let saved = bench.output(&run, host, "stdout").matches("saved").count();
            assert!(read("notes").unwrap().starts_with("note\n".repeat(saved).as_bytes()));
            !read("log").is_ok_and(|log| log.starts_with("entry\n".repeat(saved).as_bytes()))
        };
        let hosts = ["h0", "h1", "h2"].into_iter().filter(is_damaged).count();
        assert!(hosts <= 1, "{run}");
        damaged += hosts;
    }
    assert!(damaged >= 5, "{damaged}");
}

#[test]
fn a_failure_outlasts_chaos_only_if_it_may_stay() {
    let bench = Bench::default();
    let fewest_at_work = |may_stay: bool| {
        let at_work = |seed| {
            let run = format!("{may_stay}{seed}");
            let scenario =
                writers(&format!("failures: [crashes, pauses, restarts], may_stay: {may_stay}"));
            bench.run(&scenario, &run, &format!("--seed {seed}")).expect(0);
            let late =
                bench.tidelock(&format!("trace output {run} --from 4500ms")).expect(0).stdout;
            ["h0", "h1", "h2"].iter().filter(|host| late.contains(*host)).count()
        };
        (1..=8).map(at_work).min()
    };
    assert_eq!([false, true].map(fewest_at_work), [Some(3), Some(2)]);
}

#[test]
fn settings_that_could_strike_nothing_are_refused() {
    let bench = Bench::default();
    bench.run(&writers("failures: [netwrok]"), "run", "").expect(2).says("network");
    bench.run(&writers("files: log"), "run", "").expect(2).says("also: [damage]");
    bench
        .run(&writers("failures: [disks]").replace("may_fail: h,", ""), "run", "")
        .expect(2)
        .says("may_fail");
}

#[test]
fn a_restart_that_is_written_out_changes_nothing_for_a_job_that_computes() {
    let bench = Bench::with_program("stoppable_job");
    let scenario = "general: { stop_time: 20s }
hosts: { h: { processes: [{ path: ./stoppable_job }] } }
chaos: { may_fail: h, failures: [restarts], between: 1s..3s, longest_outage: 1s }";
    bench.run(scenario, "chaotic", "").expect(0);
    let written = bench.tidelock("trace scenario chaotic").expect(0).stdout;
    assert!(written.contains("do: restart, at"), "{written}");
    bench.run(&written, "listed", "").expect(0);
    assert_eq!(bench.digest("chaotic"), bench.digest("listed"));
}
