//! SQLite and LMDB are known to survive kills and power cuts on Linux, so they must survive ours,
//! however the faults overlap. With their syncs turned off they must not.
//!
//! `SEEDS=200 cargo test -p tidelock-tests --test databases` is a longer round.

use std::collections::BTreeSet;

use tidelock_tests::Bench;

const HOSTS: usize = 4;
const FAULTS: &str = "faults:
- { do: crash, every: 5ms, between: 5ms..140ms, for: 10us..1ms }
- { do: kill, process: 0, every: 7ms, between: 5ms..140ms, for: 10us..2ms }
- { do: restart, process: 1, every: 9ms, between: 5ms..140ms }
- { do: pause, process: 1, every: 5ms, between: 0ms..140ms, for: 10us..3ms }";
/// Each branch draws all of the chaos anew, so that one short run meets many mixtures. The tally
/// orders lines by the calendar clock, so that must not jump.
const CHAOS: &str = "chaos:
  { longest_delay: 1ms, may_fail: db, at_most: 4, longest_outage: 1ms, between: 5ms..140ms,
    without: [clock_jump], branches: ['30ms:SEED', '55ms:SEED', '80ms:SEED', '105ms:SEED'] }";

/// What two processes on each host, which share a database, went through.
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
        let mut lines: Vec<Vec<&str>> =
            output.lines().map(|it| it.splitn(3, ' ').collect()).collect();
        lines.sort();
        let mut acknowledged = BTreeSet::new();
        for line in lines {
            match (line[1], line[2].parse::<u64>()) {
                ("committed", Ok(number)) => {
                    self.commits += 1;
                    self.losses += u64::from(!acknowledged.insert(number));
                }
                ("found", Ok(number)) => {
                    self.starts += 1;
                    // After a loss the count starts again. To be found is not to be acknowledged.
                    self.losses += u64::from(!acknowledged.split_off(&(number + 1)).is_empty());
                }
                _ => self.breakages.push(line.join(" ")),
            }
        }
    }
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
            tally.count(&bench.output("run", &format!("db{host}"), "stdout"));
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

#[test]
fn chaos_harms_neither() {
    let sqlite = |pragmas| format!("[sqlite, '{pragmas};pragma wal_autocheckpoint=30']");
    for arguments in [
        &sqlite("pragma synchronous=extra;pragma journal_mode=delete"),
        &sqlite("pragma synchronous=full;pragma journal_mode=wal"),
        "[lmdb, plain]",
    ] {
        // A guest also says `broken` when the disk gives it an error, which SQLite may take for
        // corruption. It then exits, and every run must pass, so the verdict has found such an error
        // behind each exit. Real damage would fail the run at the next start that meets none.
        assert_unharmed(Tally { breakages: Vec::new(), ..suffer_from(CHAOS, 3, arguments) });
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
