//! A store in an S3 bucket, with no fleet.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidelock_tests::bucket::Bucket;
use tidelock_tests::forgery::Members;
use tidelock_tests::sweeps::by_seed;
use tidelock_tests::{Bench, Ended, alone, execute};

const STORE: &str = "s3://bucket/store";
const SWEEP: &str = "sweep s.yaml --store s3://bucket/store --jobs 1 --rerun-percent 0 --seeds";

struct Rig {
    bench: Bench,
    bucket: Bucket,
}

impl Rig {
    /// With the scenario `s.yaml`, which reads an empty file and one that is not.
    fn new() -> Self {
        let bench = Bench::default();
        bench.write("s.yaml", alone("/bin/cat", "/scenario/conf /scenario/empty"));
        bench.write("conf", "text");
        bench.write("empty", "");
        Self { bench, bucket: Bucket::start() }
    }

    fn command(&self, arguments: &str) -> std::process::Command {
        let mut command = self.bench.command(arguments.split(' '));
        self.bucket.admit(&mut command);
        command
    }

    fn tidelock(&self, arguments: &str) -> Ended {
        execute(&mut self.command(arguments))
    }

    fn finished(&self) -> Vec<u64> {
        by_seed(&self.tidelock(&format!("results {STORE} --json")).expect(0)).into_keys().collect()
    }

    fn keys(&self, folder: &str) -> Vec<String> {
        let prefix = format!("store/{folder}/");
        self.bucket.state().objects.keys().filter(|key| key.starts_with(&prefix)).cloned().collect()
    }
}

#[test]
fn commands_that_write_at_once_lose_nothing() {
    let rig = Rig::new();
    std::thread::scope(|scope| {
        for seeds in ["1..30", "20..50", "40..60"] {
            scope.spawn(|| rig.tidelock(&[SWEEP, seeds].join(" ")).expect(0));
        }
    });
    assert!(rig.finished().into_iter().eq(1..=60));
    rig.tidelock(&format!("collect {STORE}")).expect(0);
    rig.tidelock(&format!("verify {STORE}")).expect(0);
    fs::remove_dir_all(rig.bench.path(Bench::CACHE)).unwrap();
    rig.tidelock(&format!("sweep --store {STORE} --seeds 61")).expect(0);
    rig.tidelock(&format!("fetch {STORE} --seed 25 --out run --bundle bundle")).expect(0);
    rig.tidelock("replay bundle").expect(0).says("identical");
}

#[test]
fn a_conflict_on_any_conditional_write_is_tried_again() {
    let (rig, mut is_due) = (Rig::new(), false);
    rig.bucket.state().hook = Box::new(move |request| {
        is_due ^= request.headers.contains_key("if-none-match");
        (is_due && request.headers.contains_key("if-none-match"))
            .then_some((409, "ConditionalRequestConflict"))
    });
    rig.tidelock(&format!("{SWEEP} 1..2")).expect(0);
    assert_eq!(rig.finished(), [1, 2]);
}

#[test]
fn a_listing_goes_on_from_the_page_that_failed() {
    let (rig, pages) = (Rig::new(), Arc::new(AtomicUsize::new(0)));
    (1..=8).for_each(|seed| _ = rig.tidelock(&format!("{SWEEP} {seed}")).expect(0));
    // A listing that started over would never get past the fifth page.
    let counted = pages.clone();
    rig.bucket.state().page_keys = 1;
    rig.bucket.state().hook = Box::new(move |request| {
        (request.method == "LIST" && counted.fetch_add(1, Relaxed) % 6 == 5)
            .then_some((503, "SlowDown"))
    });
    assert!(rig.finished().into_iter().eq(1..=8));
    assert!(pages.load(Relaxed) > 20);
}

#[test]
fn a_wrong_key_or_bucket_is_refused_after_one_request() {
    for (code, advice) in
        [(None, "refuses the key"), (Some((404, "NoSuchBucket")), "no such bucket")]
    {
        let (rig, requests) = (Rig::new(), Arc::new(AtomicUsize::new(0)));
        let counted = requests.clone();
        rig.bucket.state().hook = Box::new(move |_| (counted.fetch_add(1, Relaxed), code).1);
        execute(rig.command(&format!("{SWEEP} 1")).env("AWS_ACCESS_KEY_ID", "wrong"))
            .expect(2)
            .says(advice);
        assert_eq!(requests.load(Relaxed), 1);
    }
}

#[test]
fn whoever_calls_a_seed_finished_reads_its_trace_and_a_key_that_can_read_is_enough() {
    let rig = Rig::new();
    // Too large for one request.
    rig.bench.write("s.yaml", alone("/bin/dd", "if=/dev/urandom of=data bs=1M count=40"));
    rig.tidelock(&format!("{SWEEP} 1..2")).expect(0);
    let reads_traces = |arguments: &str| {
        rig.bucket.state().served.clear();
        rig.tidelock(&arguments.replace("STORE", STORE)).expect(0);
        rig.bucket
            .state()
            .served
            .iter()
            .any(|(method, key)| method == "GET" && key.contains("/blobs/"))
    };
    assert!(!reads_traces("collect STORE"));
    rig.bucket.state().hook = Box::new(|request| {
        (!["GET", "LIST"].contains(&&*request.method)).then_some((403, "AccessDenied"))
    });
    for arguments in
        ["results STORE", "report STORE --out page.html", "sweep --store STORE --rerun-percent 0"]
    {
        assert!(reads_traces(arguments), "{arguments}");
    }
    assert!(reads_traces("verify STORE") && reads_traces("fetch STORE --seed 2 --out run"));
    let blob = rig.keys("blobs").remove(0);
    rig.bucket.state().objects.get_mut(&blob).unwrap()[999] ^= 1;
    rig.tidelock(&format!("results {STORE}")).expect(1).says("is lost");
    rig.tidelock(&format!("verify {STORE}")).expect(1).says("is lost");
}

#[test]
fn of_a_large_store_each_command_reads_the_next_share() {
    let rig = Rig::new();
    // Two of these fit in a command's share.
    rig.bench.write("s.yaml", alone("/bin/dd", "if=/dev/urandom of=data bs=1M count=50"));
    rig.tidelock(&format!("{SWEEP} 1..3")).expect(0);
    let read_blobs = || {
        rig.bucket.state().served.clear();
        rig.tidelock(&format!("results {STORE}")).expect(0).says("1 of the store's 3 blobs");
        let served = rig.bucket.state().served.clone();
        let reads =
            served.into_iter().filter(|(method, key)| method == "GET" && key.contains("/blobs/"));
        std::collections::BTreeSet::from_iter(reads.map(|(_, key)| key))
    };
    let (first, second) = (read_blobs(), read_blobs());
    assert_eq!((first.len(), second.len(), first.union(&second).count()), (2, 2, 3));
}

#[test]
fn each_of_amazons_variables_names_a_plain_http_store() {
    let rig = Rig::new();
    rig.tidelock(&format!("{SWEEP} 1")).expect(0);
    for name in ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"] {
        let mut command = rig.command(&format!("results {STORE}"));
        let address = command
            .get_envs()
            .find(|(key, _)| *key == "AWS_ENDPOINT")
            .unwrap()
            .1
            .unwrap()
            .to_owned();
        execute(command.env_remove("AWS_ENDPOINT").env(name, address)).expect(0).says("1 passed");
    }
}

#[test]
fn a_bucket_that_has_lost_its_blobs_shows_their_seeds_as_lost_until_they_are_run_again() {
    let rig = Rig::new();
    rig.tidelock(&format!("{SWEEP} 1..5")).expect(0);
    // Apart from each line, its cost, which includes that of any later run.
    let results_and_costs = || -> (Vec<_>, Vec<_>) {
        let lines = rig.tidelock(&format!("results {STORE} --json")).stdout;
        let split = |line| {
            let mut result: serde_json::Value = serde_json::from_str(line).unwrap();
            let cpu_s = result["cpu_total_s"].take().as_f64().unwrap();
            (result, cpu_s)
        };
        lines.lines().map(split).unzip()
    };
    let (before, first_costs) = results_and_costs();
    rig.bucket.state().objects.retain(|key, _| !key.contains("/blobs/"));
    assert!(rig.tidelock(&format!("results {STORE} --json")).expect(1).stdout.is_empty());
    rig.tidelock(&format!("results {STORE}")).expect(1).says("5 seeds: 5 lost");
    rig.tidelock(&format!("verify {STORE}")).expect(1).says("seed 5 is lost");
    rig.tidelock(&format!("{SWEEP} 1..5")).expect(0);
    let (after, costs) = results_and_costs();
    assert_eq!(after, before);
    assert!(first_costs.iter().zip(&costs).all(|(first, both)| first < both));
    rig.tidelock(&format!("verify {STORE}")).expect(0).says("5 runs");
}

#[test]
fn a_bucket_that_has_gone_back_is_named_and_one_that_was_emptied_is_not() {
    let rig = Rig::new();
    rig.tidelock(&format!("{SWEEP} 1..5")).expect(0);
    let earlier = rig.bucket.state().objects.clone();
    rig.tidelock(&format!("{SWEEP} 1..50")).expect(0);
    rig.bucket.state().objects = earlier;
    for command in ["verify", "results"] {
        rig.tidelock(&format!("{command} {STORE}")).expect(1).says("gone back").says("6..50");
    }
    rig.bucket.state().objects.clear();
    rig.tidelock(&format!("{SWEEP} 1..5")).expect(0);
    rig.tidelock(&format!("verify {STORE}")).expect(0);
}

#[test]
fn any_object_of_the_journal_that_is_damaged_or_lost_costs_no_run() {
    let rig = Rig::new();
    rig.tidelock(&format!("{SWEEP} 1..2")).expect(0);
    let keys = rig.keys("journal");
    let whole = rig.bucket.state().objects.clone();
    let results = || rig.tidelock(&format!("results {STORE} --json"));
    let before = results().stdout;
    let singles = keys.iter().flat_map(|key| [(vec![key], true), (vec![key], false)]);
    for (struck, is_lost) in singles.chain([(keys.iter().collect(), true)]) {
        rig.bucket.state().objects = whole.clone();
        for &key in &struck {
            let objects = &mut rig.bucket.state().objects;
            if is_lost {
                _ = objects.remove(key)
            } else {
                *objects.get_mut(key).unwrap().last_mut().unwrap() ^= 1
            }
        }
        // Without its last object a journal is whole, as if the command had been killed before that.
        if !is_lost || struck[0] != keys.last().unwrap() {
            assert_ne!(results().says("journal").code, Some(0), "{struck:?}");
        }
        rig.tidelock(&format!("{SWEEP} 1..2 --verify")).expect(0);
        assert_eq!(results().stdout, before, "{struck:?}");
        rig.tidelock(&format!("verify {STORE}")).expect(0).says("2 runs");
    }
}

#[test]
fn a_store_of_an_earlier_version_reads_the_same_in_a_bucket_and_is_never_written() {
    for (format, name) in
        [3, 4].into_iter().flat_map(|format| [(format, "sweep"), (format, "hunt")])
    {
        let (rig, folder) =
            (Rig { bench: Bench::with_sample(format), ..Rig::new() }, format!("stores/{name}"));
        let members = Members::of_folder(&rig.bench.path(&folder)).0;
        let objects = BTreeMap::from_iter(
            members.iter().map(|(key, bytes)| (format!("store/{key}"), bytes.clone())),
        );
        rig.bucket.state().objects = objects.clone();
        rig.bench.write("s.yaml", alone("/bin/true", ""));
        let [in_folder, in_bucket] = [&folder, STORE].map(|store| {
            rig.tidelock(&format!("collect {store}"));
            for command in ["sweep --seeds 99", "sweep s.yaml --seeds 1 --verify"] {
                rig.tidelock(&format!("{command} --store {store}")).expect(2).says("version");
            }
            let out = format!("{}.run", store.len());
            [
                "results STORE --json --all",
                "verify STORE",
                &format!("fetch STORE --seed 1 --out {out}"),
            ]
            .map(|command| rig.tidelock(&command.replace("STORE", store)).expect(0).stdout)
            .map(|said| said.replace(&format!("tidelock fetch {store} "), "tidelock fetch STORE "))
        });
        assert_eq!(in_folder, in_bucket);
        assert!(rig.bucket.state().objects == objects);
        assert!(Members::of_folder(&rig.bench.path(&folder)).0 == members);
    }
}

#[test]
fn a_store_that_has_recorded_its_prefix_opens_where_it_is_copied() {
    let rig = Rig::new();
    execute(&mut rig.command("sweep s.yaml --seeds 1 --store s3://bucket/nightly/13:30")).expect(0);
    let objects = std::mem::take(&mut rig.bucket.state().objects).into_iter();
    let moved = objects.map(|(key, bytes)| (key.replace("nightly", "archive"), bytes));
    rig.bucket.state().objects.extend(moved);
    execute(&mut rig.command("results s3://bucket/archive/13:30")).expect(0).says("1 passed");
}

#[test]
fn two_spellings_of_a_prefix_are_not_one_store() {
    let rig = Rig::new();
    let with = |arguments: &str, store| execute(rig.command(arguments).arg(store));
    let sweep = "sweep s.yaml --seeds 1 --store";
    with(sweep, "s3://bucket/a b").expect(0);
    for arguments in ["results", sweep] {
        with(arguments, "s3://bucket/a%20b").expect(2).says("\"a b\"");
        with(arguments, "s3://bucket/a b/").expect(0).says("1 passed");
    }
    // The first release recorded no spelling.
    rig.bucket.state().objects.retain(|key, _| !key.ends_with("/prefix"));
    with("results", "s3://bucket/a%20b").expect(0).says("1 passed");
}
