//! Damage to one object of a store spoils only that object, and a repair replaces no result.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rayon::prelude::*;
use tidelock_ledger::{Body, Topic};
use tidelock_tests::sweeps::by_seed;
use tidelock_tests::{Bench, Ended, alone, binary, execute};

const SWEEP: &str = "sweep a/s.yaml --store store --jobs 1 --rerun-percent 0";

/// Its list of files and its results are too large for a journal.
const LARGE_PROGRAM: &str = r#"
    -e "/scenario/" . "x" x 200 . $_ for 1 .. 700;
    print "the beginning\n";
    sleep 2;
    open SDK, '>>', $ENV{ANTITHESIS_SDK_LOCAL_OUTPUT};
    print SDK '{"antithesis_assert":{"assert_type":"sometimes","hit":true,"must_hit":true,"condition":true,"message":"',
        "y" x 100 . $_, qq("}}\n) for 1 .. 1400;
    open RANDOM, '/dev/urandom'; sysread RANDOM, $bytes, 8; print unpack 'H*', $bytes;
"#;

#[derive(Clone, Debug)]
enum Harm {
    Flip(PathBuf, usize),
    Delete(PathBuf),
    BadSector(PathBuf),
}

impl Harm {
    /// Each kind for each file of the store, and a flip in each commit of its journal.
    fn all(bench: &Bench) -> Vec<Self> {
        let files = [
            bench.files("store/inputs"),
            bench.files("store/blobs"),
            vec![bench.store("store").journal()],
        ];
        let of_file = |file: PathBuf| {
            let name = file.strip_prefix(bench.path("")).unwrap();
            let middle = file.metadata().unwrap().len() as usize / 2;
            [
                Self::Flip(name.into(), middle),
                Self::Delete(name.into()),
                Self::BadSector(name.into()),
            ]
        };
        let commits = bench.store("store").commits().into_iter();
        let of_commits =
            commits.map(|(place, _)| Self::Flip("store/ledger.journal".into(), place.end - 1));
        files.concat().into_iter().flat_map(of_file).chain(of_commits).collect()
    }

    /// The file is replaced, since other benches have links to it.
    fn strike(&self, bench: &Bench) {
        let (Self::Flip(name, _) | Self::Delete(name) | Self::BadSector(name)) = self;
        let (file, mut bytes) = (bench.path(name), fs::read(bench.path(name)).unwrap());
        fs::remove_file(&file).unwrap();
        match self {
            Self::Delete(_) => {}
            Self::Flip(_, place) => {
                bytes[*place] ^= 1;
                fs::write(file, bytes).unwrap();
            }
            Self::BadSector(_) => {
                fs::write(&file, bytes).unwrap();
                fs::set_permissions(file, PermissionsExt::from_mode(0o646)).unwrap();
            }
        }
    }
}

fn bad_disk(bench: &Bench) -> PathBuf {
    bench.compile("programs/stores/bad_disk.c", &["-shared", "-fPIC"]);
    bench.path("bad_disk")
}

fn on_disk(disk: &Path, bench: &Bench, arguments: &str) -> Ended {
    execute(bench.command(arguments.split(' ')).env("LD_PRELOAD", disk))
}

fn large_bench() -> Bench {
    let bench = Bench::default();
    bench.write(
        "a/s.yaml",
        alone("perl", "/scenario/app.pl") + "checks: [{ assertions: antithesis }]",
    );
    bench.write("a/app.pl", LARGE_PROGRAM);
    bench
}

/// The scenario exits with the status in its `conf`.
fn configured_bench(status: u8) -> Bench {
    let bench = Bench::default();
    bench.write("a/s.yaml", alone("/bin/sh", "-c 'cd /scenario; . ./conf'"));
    bench.write("a/conf", format!("exit {status}"));
    bench
}

fn digests(bench: &Bench) -> BTreeMap<u64, String> {
    let results = bench.tidelock("results store").expect(0).stdout;
    let lines = results.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    lines.map(|words| (words[0].parse().unwrap(), words[2].into())).collect()
}

fn is_layer(body: &Body) -> bool {
    matches!(body, Body::Inputs { .. } | Body::Offered { .. })
}

/// The files of the store's large facts, of the topics that are wanted.
fn large_facts(bench: &Bench, is_wanted: fn(Topic) -> bool) -> Vec<PathBuf> {
    let files = bench.store("store").facts().into_iter().filter_map(|fact| match fact.body {
        Body::Large { input, topic } if is_wanted(topic) => {
            Some(bench.path(format!("store/inputs/{input}")))
        }
        _ => None,
    });
    let files = Vec::from_iter(files.filter(|file| file.exists()));
    assert!(!files.is_empty());
    files
}

/// `SEED` chooses the second harm of each case.
#[test]
fn after_any_harm_and_a_second_each_seed_has_its_old_digest() {
    let seed: u64 = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let (whole, sweep) = (large_bench(), format!("{SWEEP} --fork-at 1s --seeds"));
    let disk = bad_disk(&whole);
    whole.tidelock(&format!("{sweep} 1")).expect(0);
    whole.tidelock("collect store --expire-after 0s").expect(0).says("1 runs have expired");
    whole.tidelock(&format!("{sweep} 2")).expect(0);
    fs::remove_dir_all(whole.path("store/cache")).unwrap();
    assert!(large_facts(&whole, |_| true).len() >= 4);
    let before = digests(&whole);

    Harm::all(&whole).into_par_iter().enumerate().for_each(|(case, first)| {
        let bench = large_bench();
        execute(Command::new("cp").arg("-al").args([whole.path("store"), bench.path("")]))
            .expect(0);
        let mut harms = vec![first];
        for round in 0..2 {
            harms[round].strike(&bench);
            let expect = |arguments: &str, status| {
                let ended = on_disk(&disk, &bench, arguments);
                assert_eq!(
                    ended.code,
                    Some(status),
                    "{arguments} after {harms:?}: {}",
                    ended.stderr
                );
            };
            // The second harm may strike what the first has made useless.
            if round == 0 {
                let status = on_disk(&disk, &bench, "verify store").code;
                let is_deleted = matches!(harms[0], Harm::Delete(_));
                assert!(status == Some(1) || is_deleted && status == Some(4), "{harms:?}");
            }
            expect(&format!("{sweep} 1..2 --verify"), 0);
            expect("verify store", 0);
            let fetched = 2 - round as u64;
            expect(&format!("fetch store --seed {fetched} --out {fetched}"), 0);
            assert_eq!(bench.digest(&fetched.to_string()), before[&fetched], "{harms:?}");
            assert_eq!(digests(&bench), before, "{harms:?}");
            harms.extend(
                fastrand::Rng::with_seed(seed << 16 | case as u64).choice(Harm::all(&bench)),
            );
        }
    });
}

#[test]
fn a_second_repair_ties_a_run_to_its_beginning_again() {
    let (bench, sweep) = (Bench::default(), format!("{SWEEP} --fork-at 1s --seeds 1 --verify"));
    bench.write("a/s.yaml", alone("/bin/sh", "-c 'echo before; sleep 2'"));
    bench.tidelock(&sweep).expect(0);
    bench.store("store").damage(is_layer);
    bench.tidelock(&sweep).expect(0);
    assert!(bench.store("store").damage(|body| matches!(body, Body::Continues { .. })) > 0);
    bench.tidelock(&sweep).expect(0);
    bench.tidelock("verify store").expect(0).says("1 runs");
}

#[test]
fn a_damaged_large_result_is_named_and_hides_no_other() {
    let bench = large_bench();
    bench.tidelock(&format!("{SWEEP} --seeds 1..2")).expect(0);
    fs::remove_file(&large_facts(&bench, |topic| matches!(topic, Topic::Runs(_)))[0]).unwrap();
    let results = bench.tidelock("results store --json").expect(1).says("the fact in the input");
    assert!(by_seed(&results).into_keys().eq([2]));
    bench.tidelock("fetch store --seed 2 --out run").expect(0);
    bench.tidelock(&format!("{SWEEP} --seeds 2")).expect(1).says("--verify");
}

#[test]
fn a_large_layer_that_was_given_up_is_missed_when_it_is_lost_again() {
    let bench = large_bench();
    for _ in 0..2 {
        bench.tidelock(&format!("{SWEEP} --seeds 1 --keep-failing-only --verify")).expect(0);
        let layers = large_facts(&bench, |topic| matches!(topic, Topic::Inputs(_)));
        layers.into_iter().for_each(|file| fs::remove_file(file).unwrap());
        bench.tidelock("results store").expect(1).says("1 screened");
    }
}

#[test]
fn a_failure_that_is_lost_with_its_list_of_files_admits_no_others() {
    let bench = configured_bench(1);
    bench.tidelock(&format!("{SWEEP} --seeds 1..2")).expect(1);
    let before = digests(&bench);
    bench.files("store/blobs").into_iter().for_each(|blob| fs::remove_file(blob).unwrap());
    bench.store("store").damage(is_layer);
    bench.write("a/conf", "exit 0");
    bench.tidelock(&format!("{SWEEP} --seeds 1..3 --verify")).expect(2).says("sees other files");
    bench.tidelock(&format!("{SWEEP} --seeds 3")).expect(2).says("has lost the list");
    bench.tidelock("results store").expect(1).says("2 lost");
    bench.write("a/conf", "exit 1");
    bench.tidelock(&format!("{SWEEP} --seeds 1..2")).expect(1).says("2 failed");
    assert_eq!(digests(&bench), before);
}

#[test]
fn expired_runs_outlast_their_list_of_files() {
    for keeps_offer in [true, false] {
        let bench = configured_bench(0);
        bench.tidelock(&format!("{SWEEP} --seeds 1..3")).expect(0);
        bench.tidelock("collect store --expire-after 0s").expect(0);
        let before = digests(&bench);
        let is_spared = |body: &Body| keeps_offer && matches!(body, Body::Offered { .. });
        bench.store("store").damage(|body| is_layer(body) && !is_spared(body));
        bench.tidelock("sweep --store store --verify").expect(if keeps_offer { 0 } else { 4 });
        if !keeps_offer {
            bench.tidelock("fetch store --seed 3 --out run").says("the list of the files");
            bench.tidelock(&format!("{SWEEP} --seeds 1..3")).expect(0).says("2 expired");
        }
        bench.tidelock("fetch store --seed 3 --out run").expect(0);
        assert_eq!(digests(&bench), before);
    }
}

#[test]
fn expired_runs_outlast_a_list_of_files_that_a_repair_has_restored() {
    let (bench, sweep) = (configured_bench(0), format!("{SWEEP} --seeds 1..3 --verify"));
    bench.tidelock(&sweep).expect(0);
    let before = digests(&bench);
    for round in 1..=3 {
        assert!(bench.store("store").damage(is_layer) > 0);
        bench.tidelock(&sweep).expect(0);
        bench.tidelock(&format!("fetch store --seed {round} --out {round}")).expect(0);
        assert_eq!(bench.digest(&round.to_string()), before[&round]);
        bench.tidelock("collect store --expire-after 0s").expect(0);
    }
}

#[test]
fn damage_outside_the_list_of_files_costs_expired_runs_nothing_on_a_new_machine() {
    for keeps_offers in [true, false] {
        let bench = configured_bench(0);
        bench.write("a/conf", "cat f$(( $(od -An -N1 -tu1 /dev/urandom) % 3 ))");
        (0..3).for_each(|file| bench.write(&format!("a/f{file}"), "text"));
        bench.tidelock(&format!("{SWEEP} --seeds 1..9")).expect(0);
        bench.tidelock("collect store --expire-after 0s").expect(0);
        let before = digests(&bench);
        bench.store("store").damage(|body| match body {
            Body::Offered { .. } => !keeps_offers,
            body => matches!(body, Body::Order(_)),
        });
        let mut repair = bench.command(format!("{SWEEP} --seeds 10 --verify").split(' '));
        let repair = execute(repair.env("XDG_CACHE_HOME", bench.path("new")));
        if keeps_offers {
            repair.expect(0);
        } else {
            repair.expect(2).says("which you didn't ask for").says("leave out the scenario");
            bench.tidelock("sweep --store store --seeds 10 --verify").expect(0);
        }
        bench.tidelock("fetch store --seed 9 --out run").expect(0);
        assert_eq!(bench.digest("run"), before[&9]);
    }
}

#[test]
fn a_journal_and_a_definition_that_are_damaged_together_are_both_repaired() {
    let (bench, sweep) = (configured_bench(0), format!("{SWEEP} --seeds 1..3 --verify"));
    bench.tidelock(&sweep).expect(0);
    let (before, store) = (digests(&bench), bench.store("store"));
    Harm::Flip(format!("store/inputs/{}", store.sweep()).into(), 9).strike(&bench);
    assert!(store.damage(|body| matches!(body, Body::Order(_))) > 0);
    bench.tidelock(&format!("{sweep} --chaos")).expect(1).says("checksum");
    bench.tidelock(&sweep).expect(0);
    assert_eq!(digests(&bench), before);
}

#[test]
fn a_store_with_no_journal_and_no_whole_trace_is_repaired_by_its_own_scenario() {
    let (bench, sweep) = (configured_bench(0), format!("{SWEEP} --seeds 1 --verify"));
    bench.tidelock(&sweep).expect(0);
    let before = digests(&bench);
    bench.store("store").rot(1);
    fs::remove_file(bench.store("store").journal()).unwrap();
    bench.tidelock(&format!("{sweep} --chaos")).expect(2).says("another store");
    bench.tidelock(&sweep).expect(0);
    assert_eq!(digests(&bench), before);
}

#[test]
fn a_seed_of_which_only_a_rerun_is_left_gets_a_result_from_a_screening_sweep() {
    let (bench, sweep) = (configured_bench(0), "sweep a/s.yaml --store store --seeds 1");
    bench.tidelock(&format!("{sweep} --rerun-percent 100")).expect(0);
    bench.tidelock("collect store --expire-after 0s").expect(0);
    assert_eq!(bench.store("store").damage(|body| matches!(body, Body::Blob(_))), 1);
    bench.tidelock(&format!("{sweep} --screen --verify")).expect(0).says("1 passed");
}

#[test]
fn a_flipped_bit_in_the_journals_format_is_repaired_and_a_later_format_is_left_alone() {
    let (bench, sweep) = (configured_bench(0), format!("{SWEEP} --seeds 1 --verify"));
    bench.tidelock(&sweep).expect(0);
    let (before, journal) = (digests(&bench), bench.store("store").journal());
    let set_digit = |digit: u8| {
        let mut bytes = fs::read(&journal).unwrap();
        bytes["tidelock journal ".len()] = digit;
        fs::write(&journal, bytes).unwrap();
    };
    for bit in 0..8 {
        set_digit(b'1' ^ 1 << bit);
        bench.tidelock(&sweep).expect(0).says("repairing the journal");
        assert_eq!(digests(&bench), before);
    }
    set_digit(b'2');
    bench.tidelock(&sweep).says("a newer Tidelock");
    assert!(fs::read(journal).unwrap().starts_with(b"tidelock journal 2"));
}

#[test]
fn rot_that_a_fetch_meets_is_recorded() {
    let bench = configured_bench(0);
    bench.tidelock(&format!("{SWEEP} --seeds 1")).expect(0);
    bench.store("store").rot(1);
    bench.tidelock("fetch store --seed 1 --out run").expect(1);
    bench.tidelock("results store").expect(1).says("seed 1 is lost");
    bench.tidelock(&format!("{SWEEP} --seeds 1")).expect(0);
    bench.tidelock("fetch store --seed 1 --out run").expect(0);
}

#[test]
fn what_a_failed_sync_covered_is_written_again_before_it_is_sealed() {
    let bench = configured_bench(0);
    let disk = [("LD_PRELOAD", bad_disk(&bench)), ("ON_DISK", bench.path("on_disk"))];
    let sweep = |seeds| bench.command(format!("{SWEEP} --seeds {seeds}").split(' '));
    execute(sweep("1").envs(disk.clone())).expect(0);
    execute(sweep("1..2").envs(disk.clone()).env("SYNC_FAILS", "yes")).expect(4);
    execute(sweep("1..3").envs(disk)).expect(0);
    fs::rename(bench.path("on_disk"), bench.store("store").journal()).unwrap();
    bench.tidelock("results store").expect(0).says("3 passed");
}

#[test]
fn an_earlier_versions_files_hide_no_result() {
    let bench = Bench::with_sample(4);
    bench.write("a/s.yaml", alone("/bin/false", "''"));
    bench.tidelock(&format!("{SWEEP} --seeds 101..102")).expect(1);
    execute(Command::new("cp").args(["-r", "stores/sweep/.", "store"]).current_dir(bench.path("")))
        .expect(0);
    bench.tidelock("results store").says("2 failed").says("an earlier Tidelock's sweep");
    bench.tidelock("verify store").expect(1).says("an earlier Tidelock's sweep");
}

#[test]
fn with_no_variable_for_it_receipts_are_kept_in_the_accounts_home() {
    let bench = configured_bench(0);
    bench.write("passwd", format!("root:x:0:0::{}:/bin/sh\n", bench.path("home").display()));
    let homeless = |arguments: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c"]).current_dir(bench.path(""));
        command.arg(format!(r#"mount --bind passwd /etc/passwd && "$0" {arguments}"#));
        command
            .env_remove("HOME")
            .env_remove("XDG_STATE_HOME")
            .env("XDG_CACHE_HOME", bench.path("cache"));
        execute(command.arg(binary("tidelock")))
    };
    homeless(&format!("{SWEEP} --seeds 1")).expect(0);
    let earlier = fs::read(bench.store("store").journal()).unwrap();
    homeless(&format!("{SWEEP} --seeds 2")).expect(0);
    fs::write(bench.store("store").journal(), earlier).unwrap();
    homeless("verify store").expect(1).says("has gone back");
}

#[test]
fn collect_needs_room_for_only_one_run() {
    let bench = configured_bench(0);
    bench.write("a/s.yaml", alone("/bin/sh", "-c 'yes a line of a log | head -c 20000000 >data'"));
    let shell = |script: &str| {
        let mut shell = Command::new("unshare");
        shell.args(["-rm", "sh", "-ec", script]).arg(binary("tidelock"));
        execute(shell.current_dir(bench.path("")).env("XDG_STATE_HOME", bench.path("state")))
    };
    bench.tidelock(&format!("{SWEEP} --seeds 1")).expect(0);
    shell("cp -a store twin").expect(0);
    for store in ["store", "twin"] {
        bench.tidelock(&format!("sweep a/s.yaml --seeds 1..9 --store {store}")).expect(0);
    }
    shell("cp -an twin/blobs store; mkdir small").expect(0);
    let collect = "mount -t tmpfs -o size=30m none small; TMPDIR=$PWD/small $0 collect store";
    shell(collect).expect(0).says("8 objects");
}
