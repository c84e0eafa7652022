//! A power cut may leave whatever it may leave on ext4, and nothing else.

use std::collections::BTreeSet;

use tidelock_tests::Bench;

/// Enough that the rarest outcome below, at about 1 in 25, is all but sure to show.
const HOSTS: usize = 400;

/// Every state in which `unsynced` finds its files, leaving out those that are as they were.
fn outcomes(bench: &Bench, case: &str, settings: &str, crash_at: &str) -> BTreeSet<String> {
    let scenario = format!(
        "general: {{ stop_time: 2 min }}
hosts: {{ host: {{ count: {HOSTS}, {settings} processes: [{{ path: ./unsynced, args: {case} }}] }} }}
faults: [{{ do: crash, at: {crash_at}, for: 1s }}]"
    );
    bench.run(&scenario, "run", "--workers 2").expect(0);
    let outcome = |host| {
        let found = bench.output("run", &format!("host{host}"), "stdout");
        let is_changed = |file: &&str| !["other=other", "pages=aa", "text=old"].contains(file);
        let missing = ["other", "text"].into_iter().filter(|name| !found.contains(name));
        let changes = found.split_whitespace().filter(is_changed).map(String::from);
        changes.chain(missing.map(|name| format!("-{name}"))).collect::<Vec<_>>().join(" ")
    };
    let outcomes = (0..HOSTS).map(outcome).collect();
    std::fs::remove_dir_all(bench.path("run")).unwrap();
    outcomes
}

/// Each case of `programs/unsynced.c` must come to exactly these outcomes. `""` is no change.
#[track_caller]
fn assert_outcomes(cases: &[(&str, &[&str])]) {
    let bench = Bench::with_program("unsynced");
    for (case, expected) in cases {
        assert_eq!(outcomes(&bench, case, "", "2s"), set(expected), "{case}");
    }
}

fn set(outcomes: &[&str]) -> BTreeSet<String> {
    outcomes.iter().map(|&it| it.into()).collect()
}

#[test]
fn overwritten_pages_reach_the_disk_in_any_order_and_any_version() {
    assert_outcomes(&[
        ("overwrite", &["", "pages=ab", "pages=ba", "pages=bb"]),
        ("overwrite-twice", &["", "pages=ba", "pages=ca"]),
        ("mapped-late", &["", "pages=ba"]),
    ]);
}

#[test]
fn new_blocks_show_only_once_they_are_written() {
    assert_outcomes(&[
        ("create", &["", "new=", "new=new"]),
        ("create-commit", &["new=", "new=new"]),
        ("append-pages", &["", "pages=aab", "pages=aabc"]),
        ("append-bytes", &["text=old..", "text=older"]),
        ("extend", &["pages=aa..", "pages=aab.", "pages=aa.c", "pages=aabc"]),
    ]);
}

#[test]
fn metadata_commits_in_order() {
    assert_outcomes(&[
        ("truncate", &["", "pages=a"]),
        ("collapse", &["pages=ab", "pages=b"]),
        ("unlink-both", &["", "-text", "-other -text"]),
        ("attributes", &["", "text=old,private", "text=old,private,marked"]),
    ]);
}

#[test]
fn a_rewrite_in_place_can_lose_both_versions_and_a_replacement_cannot() {
    assert_outcomes(&[
        ("rewrite", &["", "text=", "text=...", "text=new"]),
        ("rewrite-open", &["text=", "text=new"]),
        ("replace", &["", "text=new"]),
        ("rename", &["new=", "new=new"]),
    ]);
}

#[test]
fn a_sync_covers_what_it_promises_and_what_ext4_adds() {
    assert_outcomes(&[
        ("create-fdatasync", &["new=new"]),
        ("unlink-fdatasync", &["pages=ba", "pages=ba -text"]),
        ("unlink-fsync", &["pages=ba -text"]),
        ("unlink-syncfs-elsewhere", &["", "-text"]),
        ("punch-end", &["pages=aa."]),
        ("unnamed", &["new=new"]),
    ]);
}

#[test]
fn a_sync_of_a_range_covers_only_that() {
    assert_outcomes(&[
        ("dsync", &["pages=ab", "pages=bb"]),
        ("msync", &["pages=ab", "pages=bb"]),
        ("mapped-fsync", &["pages=.a"]),
        ("range", &["pages=ba", "pages=bab"]),
    ]);
}

#[test]
fn all_is_written_back_in_time() {
    let bench = Bench::with_program("unsynced");
    let after = |case, settings, crash_at| outcomes(&bench, case, settings, crash_at);
    assert_eq!(after("create", "", "29s"), set(&["new=", "new=new"]));
    assert_eq!(after("create", "", "36s"), set(&["new=new"]));
    assert_eq!(after("mapped-late", "", "32s"), set(&["pages=ba"]));
    assert_eq!(after("create", "dirty_expire: 1s,", "3s"), set(&["new=new"]));
    assert_eq!(after("create", "dirty_expire: 1h,", "100s"), set(&["new=", "new=new"]));
}

#[test]
fn a_later_crash_changes_nothing_before_it() {
    let bench = Bench::default();
    let script = "for round in 1 2 3; do
        head -c 3M /dev/urandom > big; sync big; echo more >> big; cp big copy; stat -f -c '%f %d' .
        dd if=big of=copy bs=64k count=3 oflag=dsync status=none
        rm copy; : > big; stat -f -c '%f %d' .; sleep 20
    done
    python3 -c 'import mmap; kept = mmap.mmap(-1, 1); print(open(\"/proc/self/maps\").read())'
    date +%N; sleep 1000";
    bench.write("script", script);
    let printed = |out, faults| {
        let process = "path: sh, args: -e /scenario/script, expected_final_state: running";
        let scenario = format!(
            "general: {{ stop_time: 100s }}\nhosts: {{ host: {{ processes: [{{ {process} }}] }} }}\n{faults}"
        );
        bench.run(&scenario, out, "").expect(0);
        let calls = bench.tidelock(&format!("trace syscalls {out}")).expect(0).stdout;
        (bench.output(out, "host", "stdout"), calls)
    };
    let (calm, crashed) =
        (printed("calm", ""), printed("crashed", "faults: [{ do: crash, at: 99s, for: 1ms }]"));
    assert!(
        calm.0.contains("/dev/zero") && crashed.0.contains(&calm.0),
        "{}\n{}",
        calm.0,
        crashed.0
    );
    let before_the_crash = |calls: &str| -> String {
        calls.lines().take_while(|it| !it.starts_with("99.") && !it.starts_with("100.")).collect()
    };
    assert!(before_the_crash(&calm.1) == before_the_crash(&crashed.1));
}

/// What `random_writes.py` prints on two hosts that each lose power 40 times.
fn judge_random_calls(seed: u32, skipped_calls: &str) -> String {
    let bench = Bench::default();
    bench.write("random_writes.py", include_str!("../programs/random_writes.py"));
    let crash = |round| format!("{{ do: crash, at: {}s, for: 1s }}", 3 * round);
    let crashes = (1..=40).map(crash).collect::<Vec<_>>().join(", ");
    let scenario = format!(
        "general: {{ stop_time: 123s, seed: {seed}, keep_times: [/usr/lib/python3*] }}
faults: [{crashes}]
hosts:
  seed{seed}host:
    count: 2
    processes:
    - {{ path: python3, args: -S /scenario/random_writes.py {skipped_calls}, expected_final_state: running }}"
    );
    let ended = bench.run(&scenario, "run", "--workers 2");
    assert!(ended.code == Some(0) || !skipped_calls.is_empty(), "seed {seed}: {ended:?}");
    if ended.code == Some(0) {
        bench.tidelock("replay run --strict-lockstep").expect(0);
    }
    let hosts = [0, 1].map(|index| format!("seed{seed}host{index}"));
    let output =
        |host: String| ["stdout", "stderr"].map(|it| bench.output("run", &host, it)).concat();
    hosts.map(output).concat()
}

/// `SEEDS=100 cargo test -p tidelock-tests --test power_cuts random` is a longer round.
#[test]
fn random_calls_leave_only_what_ext4_could() {
    for seed in 1..=std::env::var("SEEDS").map_or(1, |it| it.parse().expect("a number")) {
        let verdicts = judge_random_calls(seed, "");
        assert_eq!(verdicts.lines().count(), 80, "seed {seed}: {verdicts}");
        assert_eq!(BTreeSet::from_iter(verdicts.lines()), ["damaged", "whole"].into());
    }
}

#[test]
fn the_judge_notices_when_syncs_are_skipped() {
    let verdicts = judge_random_calls(1, "fsync fdatasync");
    assert!(verdicts.contains("AssertionError: boot"), "{verdicts}");
}

#[test]
fn a_new_address_changes_only_the_hosts_own_line_in_etc_hosts() {
    let scenario = r#"
general: { stop_time: 10s }
hosts:
  app:
    processes:
      - { path: sh, args: [-c, 'hostname -i > old; echo 12.0.0.9 ledger >> /etc/hosts; sync'], runs: once }
      - { path: sh, args: [-ec, 'getent hosts ledger; test $(hostname -i) != $(cat old)'], start_time: 7s }
faults: [{ do: crash, at: 2s, for: 1s, new_address: true }, { do: crash, at: 4s, for: 1s }]"#;
    Bench::default().run(scenario, "run", "").expect(0);
}
