//! SQLite and LMDB are known to survive kills and power cuts on Linux, so they must survive ours,
//! however the faults overlap. With their syncs turned off they must not.
//!
//! `SEEDS=200 cargo test -p tidelock-tests --test databases` is a longer round.

use std::collections::BTreeMap;

use tidelock_tests::Bench;

const HOSTS: usize = 4;
const FAULTS: &str = "faults:
- { do: crash, every: 5ms, between: 5ms..140ms, for: 10us..1ms }
- { do: kill, process: 0, every: 7ms, between: 5ms..140ms, for: 10us..2ms }
- { do: restart, process: 1, every: 9ms, between: 5ms..140ms }
- { do: pause, process: 1, every: 5ms, between: 0ms..140ms, for: 10us..3ms }";
/// Each branch draws all of the chaos anew, so that one short run meets many mixtures.
const CHAOS: &str = "chaos:
  { longest_delay: 1ms, may_fail: db, at_most: 4, longest_outage: 1ms, between: 5ms..140ms,
    without: [WITHOUT], branches: ['30ms:SEED', '55ms:SEED', '80ms:SEED', '105ms:SEED'] }";

const LONGEST_OUTAGE_NS: u64 = 1_000_000;

/// What two processes on each host, which share a database, went through.
#[derive(Debug, Default)]
struct Tally {
    starts: u64,
    commits: u64,
    /// Starts that didn't find a commit which had been acknowledged, and numbers that were
    /// acknowledged twice with no such start between.
    losses: u64,
    /// Those of the losses in which every commit was made just after a process had given up on an
    /// I/O error, when the cache may have shown pages that the disk lacked.
    losses_to_the_cache: u64,
    breakages: Vec<String>,
}

impl Tally {
    fn count(&mut self, output: &str) {
        // Each number, and whether its commit may rest on such pages.
        let (mut acknowledged, mut cache_is_true_from) = (BTreeMap::new(), 0);
        for (time_ns, line) in in_order(output) {
            let (word, rest) = line.split_once(' ').expect("two words");
            match (word, rest.parse::<u64>()) {
                ("looking", _) => {}
                ("committed", Ok(number)) => {
                    self.commits += 1;
                    let earlier = acknowledged.insert(number, time_ns < cache_is_true_from);
                    self.losses += u64::from(earlier.is_some());
                }
                ("found", Ok(number)) => {
                    self.starts += 1;
                    // After a loss the count starts again. To be found is not to be acknowledged.
                    let lost = acknowledged.split_off(&(number + 1));
                    self.losses += u64::from(!lost.is_empty());
                    self.losses_to_the_cache += u64::from(lost.values().min() == Some(&true));
                }
                _ => {
                    if rest == "disk I/O error" {
                        cache_is_true_from = time_ns + LONGEST_OUTAGE_NS;
                    }
                    self.breakages.push(rest.into());
                }
            }
        }
    }
}

/// A host's lines, from `trace output --json`, whose order no guest's clock can upset. What a start
/// found takes the place of the line with which it began to look.
fn in_order(output: &str) -> Vec<(u64, String)> {
    let (mut lines, mut looks) = (Vec::new(), BTreeMap::new());
    for line in output.lines().map(|line| line.parse::<serde_json::Value>().unwrap()) {
        let (pid, text) = (line["pid"].as_u64(), line["text"].as_str().unwrap().to_owned());
        if text.starts_with("looking") {
            looks.insert(pid, lines.len());
        }
        let time_ns = line["time_ns"].as_u64().unwrap();
        match text.starts_with("found") {
            true => lines[looks[&pid]] = (time_ns, text),
            false => lines.push((time_ns, text)),
        }
    }
    lines
}

fn suffer(arguments: &str) -> Tally {
    suffer_from(FAULTS, 1, arguments)
}

/// `rounds` multiplies the number of seeds.
fn suffer_from(trouble: &str, rounds: u64, arguments: &str) -> Tally {
    let bench = Bench::default();
    bench.compile("programs/databases.c", &["-lsqlite3", "-llmdb"]);
    let process =
        format!("{{ path: ./databases, args: {arguments}, expected_final_state: running }}");
    let scenario = format!(
        "general: {{ stop_time: 150ms }}
hosts: {{ db: {{ count: {HOSTS}, dirty_expire: 2ms, processes: [{process}, {process}] }} }}
{trouble}"
    );
    let mut tally = Tally::default();
    for seed in 1..=rounds * std::env::var("SEEDS").map_or(2, |it| it.parse().expect("a number")) {
        let scenario = scenario.replace("SEED", &seed.to_string());
        let ended = bench.run(&scenario, "run", &format!("--seed {seed} --workers 2"));
        for host in 0..HOSTS {
            let output = bench.tidelock(&format!("trace output run --host db{host} --json"));
            tally.count(&output.expect(0).stdout);
        }
        let may_fail = trouble == FAULTS && !tally.breakages.is_empty();
        assert!(ended.code == Some(0) || may_fail, "seed {seed}: {ended:?}");
        std::fs::remove_dir_all(bench.path("run")).unwrap();
    }
    println!(
        "{arguments}: {} starts, {} commits, {} losses, {} broken",
        tally.starts,
        tally.commits,
        tally.losses,
        tally.breakages.len()
    );
    tally
}

fn sqlite(journal_mode: &str, synchronous: &str) -> Tally {
    suffer(&format!(
        "[sqlite, 'pragma synchronous={synchronous};pragma journal_mode={journal_mode};pragma wal_autocheckpoint=30']"
    ))
}

#[track_caller]
fn assert_unharmed(tally: Tally) {
    assert!(tally.losses == 0 && tally.breakages.is_empty(), "{tally:?}");
    assert!(tally.starts > 100 && tally.commits > 1000, "{tally:?}");
}

#[test]
fn sqlite_with_a_rollback_journal_loses_nothing() {
    assert_unharmed(sqlite("delete", "extra"));
    assert_unharmed(sqlite("truncate", "full"));
}

#[test]
fn sqlite_with_a_write_ahead_log_loses_nothing() {
    assert_unharmed(sqlite("wal", "full"));
}

#[test]
fn lmdb_loses_nothing() {
    assert_unharmed(suffer("[lmdb, plain]"));
    assert_unharmed(suffer("[lmdb, writemap]"));
}

fn under_chaos(without: &str) -> [Tally; 3] {
    let sqlite = |pragmas| format!("[sqlite, '{pragmas};pragma wal_autocheckpoint=30']");
    [
        &sqlite("pragma synchronous=extra;pragma journal_mode=delete"),
        &sqlite("pragma synchronous=full;pragma journal_mode=wal"),
        "[lmdb, plain]",
    ]
    .map(|arguments| suffer_from(&CHAOS.replace("WITHOUT", without), 3, arguments))
}

#[test]
fn chaos_harms_neither() {
    under_chaos("disk_full, io_error, failed_sync").into_iter().for_each(assert_unharmed);
}

/// A guest may give up with what its library says of a disk error, which SQLite can take for
/// corruption. Every run must pass, so the verdict has found such an error behind each exit. No
/// error excuses a wrong row or a crash.
///
/// SQLite's write-ahead log has one real way to lose commits: a process gives up on a failed sync,
/// and another recovers the log from the cache and appends to it. No other loss is allowed.
#[test]
fn disk_errors_stop_both_but_harm_neither() {
    const ERRORS: [&str; 7] = [
        "Input/output error",
        "No space left on device",
        "disk I/O error",
        "database or disk is full",
        "unable to open database file",
        "database disk image is malformed",
        "its integrity check fails",
    ];
    let mut tallies = under_chaos("");
    let [_, with_log, _] = &mut tallies;
    with_log.losses -= with_log.losses_to_the_cache;
    for mut tally in tallies {
        assert!(!tally.breakages.is_empty(), "no disk error was met");
        tally.breakages.retain(|why| !ERRORS.contains(&why.as_str()));
        assert_unharmed(tally);
    }
}

/// SQLite's manual says so of both. In the first, the removal of the journal is never synced.
#[test]
fn sqlite_with_fewer_syncs_loses_commits_but_stays_whole() {
    for tally in [sqlite("delete", "full"), sqlite("wal", "normal")] {
        assert!(tally.losses > 0 && tally.breakages.is_empty(), "{tally:?}");
    }
}

#[test]
fn without_syncs_both_break() {
    for tally in [sqlite("delete", "off"), suffer("[lmdb, nosync-writemap]")] {
        assert!(!tally.breakages.is_empty(), "{tally:?}");
    }
}
