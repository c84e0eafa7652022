//! SQLite and LMDB are known to survive kills and power cuts on Linux, so they must survive ours,
//! however the faults overlap. With their syncs turned off they must not.
//!
//! `SEEDS=200 cargo test -p tidelock-tests --test databases` is a longer round.

use std::collections::{BTreeMap, BTreeSet};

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

/// That is all that SQLite says if the disk has no room for its journal.
const CANNOT_OPEN: &str = "{ exit: 1, says: unable to open database file, after: disk_error }";

/// What the processes on each host, which share a database, went through.
#[derive(Debug, Default)]
struct Tally {
    starts: u64,
    commits: u64,
    /// Starts that didn't find a commit which had been acknowledged, and numbers that were
    /// acknowledged twice with no such start between.
    losses: u64,
    breakages: Vec<String>,
}

impl Tally {
    fn count(&mut self, output: &str) {
        let mut acknowledged = BTreeSet::new();
        for line in in_order(output) {
            let (word, rest) = line.split_once(' ').expect("two words");
            match (word, rest.parse::<u64>()) {
                ("looking", _) => {}
                ("committed", Ok(number)) => {
                    self.commits += 1;
                    self.losses += u64::from(!acknowledged.insert(number));
                }
                ("found", Ok(number)) => {
                    self.starts += 1;
                    // After a loss the count starts again. To be found is not to be acknowledged.
                    self.losses += u64::from(!acknowledged.split_off(&(number + 1)).is_empty());
                }
                _ => self.breakages.push(rest.into()),
            }
        }
    }
}

/// A host's lines, from `trace output --json`, whose order no guest's clock can upset. What a start
/// found takes the place of the line with which it began to look.
fn in_order(output: &str) -> Vec<String> {
    let (mut lines, mut looks) = (Vec::new(), BTreeMap::new());
    for line in output.lines().map(|line| line.parse::<serde_json::Value>().unwrap()) {
        let (pid, text) = (line["pid"].as_u64(), line["text"].as_str().unwrap().to_owned());
        if text.starts_with("looking") {
            looks.insert(pid, lines.len());
        }
        match text.starts_with("found") {
            true => lines[looks[&pid]] = text,
            false => lines.push(text),
        }
    }
    lines
}

fn suffer(arguments: &str) -> Tally {
    suffer_from(FAULTS, 1, 2, arguments)
}

/// `rounds` multiplies the number of seeds.
fn suffer_from(trouble: &str, rounds: u64, processes: usize, arguments: &str) -> Tally {
    let bench = Bench::default();
    bench.compile("programs/databases.c", &["-lsqlite3", "-llmdb"]);
    let process =
        format!("{{ path: ./databases, args: {arguments}, expected_final_state: running }}");
    let processes = vec![process; processes].join(", ");
    let scenario = format!(
        "general: {{ stop_time: 150ms }}
hosts: {{ db: {{ count: {HOSTS}, dirty_expire: 2ms, processes: [{processes}], allow: [{CANNOT_OPEN}] }} }}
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

/// Its own bug, which the guest otherwise avoids, needs one opener to be killed and not the other.
#[test]
fn lmdb_loses_nothing_when_its_openers_race_after_power_cuts() {
    let spares_none = |line: &&str| !line.contains("do: kill") && !line.contains("do: restart");
    let faults = Vec::from_iter(FAULTS.lines().filter(spares_none)).join("\n");
    assert_unharmed(suffer_from(&faults, 1, 2, "[lmdb, racing]"));
}

const WITH_JOURNAL: &str =
    "[sqlite, 'pragma synchronous=extra;pragma journal_mode=delete;pragma wal_autocheckpoint=30']";
const WITH_LOG: &str =
    "[sqlite, 'pragma synchronous=full;pragma journal_mode=wal;pragma wal_autocheckpoint=30']";
const LMDB: &str = "[lmdb, plain]";

fn under_chaos(without: &str, processes: usize, arguments: &str) -> Tally {
    suffer_from(&CHAOS.replace("WITHOUT", without), 3, processes, arguments)
}

#[test]
fn chaos_harms_neither() {
    for arguments in [WITH_JOURNAL, WITH_LOG, LMDB] {
        assert_unharmed(under_chaos("disk_full, io_error, failed_sync", 2, arguments));
    }
}

/// A guest may give up with what its library says of a disk error. Every run must pass, so the verdict
/// has found such an error behind each exit. No error excuses damage, a wrong row or a crash.
#[track_caller]
fn assert_only_stopped(mut tally: Tally) {
    const ERRORS: [&str; 5] = [
        "Input/output error",
        "No space left on device",
        "disk I/O error",
        "database or disk is full",
        "unable to open database file",
    ];
    assert!(!tally.breakages.is_empty(), "no disk error was met");
    tally.breakages.retain(|why| !ERRORS.contains(&why.as_str()));
    assert_unharmed(tally);
}

#[test]
fn disk_errors_stop_sqlite_with_a_journal_but_do_no_harm() {
    assert_only_stopped(under_chaos("", 2, WITH_JOURNAL));
}

#[test]
fn disk_errors_stop_lmdb_but_do_no_harm() {
    assert_only_stopped(under_chaos("", 2, LMDB));
}

/// With `MDB_WRITEMAP` a full disk is a `SIGBUS`, which the guest's handler names before it exits.
#[test]
fn a_full_disk_stops_lmdb_with_a_writable_map_but_does_no_harm() {
    let bench = Bench::default();
    bench.compile("programs/databases.c", &["-lsqlite3", "-llmdb"]);
    let scenario = "general: { stop_time: 12ms }
hosts: { db: { processes: [{ path: ./databases, args: lmdb writemap, expected_final_state: running }] } }
faults: [{ do: disk_full, on_output: '^committed 1$', for: 5ms }]";
    bench.run(scenario, "run", "").expect(0);
    let mut tally = Tally::default();
    tally.count(&bench.tidelock("trace output run --json").expect(0).stdout);
    assert!(
        tally.breakages == ["Bus error"] && tally.losses == 0 && tally.commits > 9,
        "{tally:?}"
    );
}

/// One process gives up on a failed sync, and the next recovers the log from the cache and appends to
/// it. After a reboot the log ends at the frames that the disk lacks. So it does on Linux with ext4.
#[test]
fn a_log_that_is_recovered_from_the_cache_loses_commits() {
    let faults =
        "faults: [{ do: failed_sync, at: 5ms, for: 1ms }, { do: crash, at: 9ms, for: 130ms }]";
    let losses = |more| {
        let pragmas = "pragma synchronous=full;pragma journal_mode=wal;pragma wal_autocheckpoint=0";
        suffer_from(faults, 1, 1, &format!("[sqlite, '{pragmas}', {more}]")).losses
    };
    assert!(losses("") >= HOSTS as u64);
    assert_eq!(losses("wary"), 0);
}

/// With that one way closed, no error of the disk may harm a log that two processes share.
#[test]
fn disk_errors_do_no_harm_to_a_shared_log_that_is_recovered_from_the_disk() {
    assert_only_stopped(under_chaos("", 2, &WITH_LOG.replace(']', ", wary]")));
}

/// A process that is alone starts again only after chaos has dropped the cache.
#[test]
fn disk_errors_stop_sqlite_with_a_log_but_do_no_harm() {
    assert_only_stopped(under_chaos("", 1, WITH_LOG));
}

#[test]
fn disk_errors_but_for_failed_syncs_do_no_harm_to_a_shared_log() {
    assert_only_stopped(under_chaos("failed_sync", 2, WITH_LOG));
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
