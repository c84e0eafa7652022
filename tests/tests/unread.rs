//! A file that guests write to or move, and don't read, stays on the user's machine. Whoever does read it
//! finds it whole.

use std::fs;

use tidelock_inputs::Hash;
use tidelock_tests::sweeps::{by_seed, make_executable};
use tidelock_tests::{Bench, execute};

const OLD: &str = "CANARY\nhalf";

/// A host runs `script` with a bound `/data/log` and a template that has `old/file`.
fn with_script(script: &str, settings: &str, rest: &str) -> Bench {
    let bench = Bench::default();
    bench.write("data/log", OLD);
    bench.write("template/hosts/a/old/file", format!("template's {OLD}"));
    bench.write("script", script);
    let scenario = format!(
        "general: {{ stop_time: 10s, template_directory: template }}
hosts: {{ a: {{ {settings} files: {{ /data: {{ bind: data }} }}, processes: [{{ path: sh, args: -e /scenario/script }}] }} }}
{rest}"
    );
    bench.write("s.yaml", scenario);
    bench
}

fn uploaded(bench: &Bench) -> [bool; 2] {
    ["data/log", "template/hosts/a/old/file"].map(|file| {
        let hash = Hash::of(&fs::read(bench.path(file)).unwrap());
        bench.path(format!("store/inputs/{hash}")).exists()
    })
}

/// Sweeps and runs seed 3, which is left to a worker, and replays it with nothing but the store.
fn sweep_and_replay(bench: &Bench, status: i32) -> [bool; 2] {
    bench.tidelock("sweep s.yaml --seeds 1..3 --jobs 1 --store store").expect(status);
    bench.tidelock("run s.yaml --seed 3 --out local").expect(status);
    let uploaded = uploaded(bench);
    for folder in ["data", "template", Bench::CACHE] {
        fs::remove_dir_all(bench.path(folder)).unwrap();
    }
    bench.tidelock("fetch store --seed 3 --out run").expect(0);
    assert_eq!(bench.digest("run"), bench.digest("local"));
    bench.tidelock("replay run --allow-checkers").expect(0);
    uploaded
}

#[test]
fn what_is_only_written_to_or_moved_is_not_uploaded() {
    let append = "echo more >> /data/log; echo more >> old/file";
    for (script, settings, rest) in [
        (append, "", ""),
        (append, "keep: [/data],", "faults: [{ do: crash, at: 1s, for: 1s }]"),
        ("mv old new; ln /data/log /data/link; truncate -s 9 /data/link", "keep: [/data],", ""),
        (
            "echo a >> /data/log; mv /data/log /data/a.log; echo b >> /data/a.log",
            "logs: ['*.log'],",
            "",
        ),
        (
            "echo a >> /data/log; truncate -s 4 /data/log; echo b >> /data/log",
            "logs: [/data/log],",
            "",
        ),
        (&format!("{append}; echo '  File \"/data/log\", line 1' >&2"), "", ""),
    ] {
        let bench = with_script(script, settings, rest);
        assert_eq!(sweep_and_replay(&bench, 0), [false; 2], "{script}");
        let mut search = std::process::Command::new("grep");
        execute(search.args(["-r", "CANA"]).arg(bench.path("run"))).expect(1);
    }
}

#[test]
fn a_swept_file_has_zeros_for_what_was_not_read_and_the_run_says_so() {
    let bench = with_script("echo more >> old/file", "", "");
    sweep_and_replay(&bench, 0);
    let replayed = bench.tidelock("replay run --out again --allow-files");
    replayed.expect(0).says("zeros for the old bytes of \"old/file\"");
    let stored = fs::read_to_string(bench.path("run/hosts/a/old/file")).unwrap();
    assert_eq!(stored, "\0".repeat(22) + "more\n");
}

#[test]
fn a_local_run_and_its_replays_have_whole_files() {
    let script = "echo more >> /data/log; mv old new; ln new/file link";
    let bench = with_script(script, "keep: [/data],", "");
    bench.tidelock("run s.yaml --out run").expect(0);
    bench.tidelock("run s.yaml --out packed --pack").expect(0);
    bench.tidelock("replay run --out again").expect(0);
    bench.tidelock("replay run --host a --out alone").expect(0);
    bench.tidelock("bundle run").expect(0);
    bench.write("data/log", OLD.to_lowercase());
    bench.tidelock("replay run").expect(2).says("has changed");
    bench.tidelock("replay run.bundle --out bundled").expect(0);
    for run in ["run", "packed", "again", "alone", "bundled"] {
        let read = |name| fs::read_to_string(bench.path(format!("{run}/hosts/a/{name}"))).unwrap();
        assert_eq!(read("rootfs/data/log"), format!("{OLD}more\n"));
        assert_eq!(["new/file", "link"].map(read), [(); 2].map(|()| format!("template's {OLD}")));
        assert!(bench.json(&format!("{run}/manifest.json"))["caveats"].is_null());
    }
    bench.tidelock("verify run").expect(0);
}

#[test]
fn a_guest_that_reads_later_finds_the_file_whole() {
    let map = "import mmap, os; os.write(1, mmap.mmap(0, 0, prot=mmap.PROT_READ))";
    for read in [
        "cat /data/link",
        "cp /data/link copy; cat copy",
        &format!("python3 -Sc '{map}' < /data/link"),
    ] {
        let bench =
            with_script(&format!("echo way >> /data/log; ln /data/log /data/link; {read}"), "", "");
        assert_eq!(sweep_and_replay(&bench, 0), [true, false]);
        assert_eq!(bench.output("run", "a", "stdout"), format!("{OLD}way\n"));
    }
}

/// Until a worker has come to seed 3, no checker has needed the file, and the store lacks it.
#[test]
fn a_checker_finds_whole_the_files_that_it_opens_and_only_those_are_uploaded() {
    for (expected, status) in [("CANARY", 0), ("OTHER", 1)] {
        let script = "echo more >> /data/log; mv old new";
        let bench = with_script(script, "keep: [/data],", "checks: [{ run: ./check }]");
        let check = format!("#!/bin/sh\n[ $TIDELOCK_SEED != 3 ] || grep -q {expected} a/new/file");
        bench.write("check", check);
        make_executable(&bench.path("check"));
        assert_eq!(sweep_and_replay(&bench, status), [false, true]);
        assert_eq!(by_seed(&bench.tidelock("results store --json")).len(), 3);
    }
}

#[test]
fn a_file_that_only_a_checker_reads_is_an_input_like_any_other() {
    let bench = with_script("mv old new", "", "checks: [{ run: grep -q CANARY a/new/file }]");
    let sweep = "sweep s.yaml --seeds 1..2 --jobs 1 --store store";
    bench.tidelock(sweep).expect(0);
    let hash = Hash::of(&fs::read(bench.path("template/hosts/a/old/file")).unwrap());
    for folder in [Bench::CACHE, "store/cache"] {
        fs::remove_dir_all(bench.path(folder)).unwrap();
    }
    fs::remove_file(bench.path(format!("store/inputs/{hash}"))).unwrap();
    bench.tidelock(&format!("{sweep} --verify")).expect(0);
    assert_eq!(uploaded(&bench), [false, true]);

    bench.tidelock("fetch store --seed 2 --out run").expect(0);
    bench.tidelock("bundle run").expect(0);
    bench.write("template/hosts/a/old/file", format!("template's {}", OLD.to_lowercase()));
    bench.tidelock(sweep).expect(2).says("other files");
    bench.tidelock("replay run.bundle --allow-checkers").expect(0);
    bench.tidelock("replay run.bundle --out unchecked").expect(0);
    bench.tidelock("replay unchecked --allow-checkers").expect(2).says("without its checkers");
}

#[test]
fn unread_bytes_fare_as_others_do_on_a_sound_disk() {
    assert_same_whenever_read("");
}

#[test]
fn unread_bytes_fare_as_others_do_on_a_failing_disk() {
    let crash = |at| format!("{{ do: crash, at: {at}ms, for: 100ms }}");
    let crashes = [950, 1500, 3500].map(crash).join(", ");
    let errors = "{ do: torn_writes, at: 0s }, { do: failed_sync, at: 2s, for: 1s }";
    assert_same_whenever_read(&format!("{errors}, {crashes}"));
}

/// Each host takes the same course whether or not it has read its file first, so it must end with the same one.
fn assert_same_whenever_read(faults: &str) {
    const HOSTS: usize = 500;
    let bench = Bench::with_program("write_only");
    let numbers: String = (0..20_000).map(|number| format!("{number} ")).collect();
    bench.write("data/file", &numbers);
    bench.write("data/else", "");
    let run = |out: &str, first: &str, last: &str, checks: &str| {
        let scenario = format!(
            "general: {{ stop_time: 9s, seed: 1 }}
hosts: {{ host: {{ count: {HOSTS}, keep: [/data], files: {{ /data: {{ bind: data }} }},
                  processes: [{{ path: ./write_only, args: /data/{first} /data/{last} }}] }} }}
faults: [{faults}]
checks: [{checks}]"
        );
        bench.run(&scenario, out, "--workers 2").expect(0);
        let inputs = &bench.json(&format!("{out}/manifest.json"))["inputs"];
        let is_read = !inputs["/scenario/data/file"]["content"].is_null();
        let output = |host| bench.output(out, &format!("host{host}"), "stdout");
        (is_read, Vec::from_iter((0..HOSTS).map(output)))
    };
    let read_first = run("first", "file", "file", "");
    assert!(read_first.0);
    assert_eq!(run("last", "else", "file", ""), read_first);
    let expected = bench.path("first/hosts");
    let checks = format!("{{ run: [diff, -rq, -x, '*.std*', -x, else, ., {expected:?}] }}");
    run("checked", "else", "else", &checks);
    let scenario = bench.path("checked/trace/attachments/scenario.yaml");
    let scenario = fs::read_to_string(scenario).unwrap();
    let is_uploaded = |store: &str, scenario: &str| {
        bench.write("s.yaml", scenario);
        bench.tidelock(&format!("sweep s.yaml --seeds 1..1 --jobs 1 --store {store}")).expect(0);
        bench.path(format!("{store}/inputs/{}", Hash::of(numbers.as_bytes()))).exists()
    };
    assert!(!is_uploaded("unchecked.store", &scenario.replace(&checks, "")));
    assert!(is_uploaded("checked.store", &scenario));
}
