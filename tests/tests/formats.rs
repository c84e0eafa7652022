//! What each release has stored must open, whole, in this build. A sample holds what its own
//! build printed of it, and this build must print the same.

use std::fs;

use serde_json::{Value, json};
use tidelock_inputs::Hash;
use tidelock_tests::forgery::Members;
use tidelock_tests::{Bench, alone, samples};
use tidelock_trace::Manifest;

/// What an old build got wrong: its format, the command, and the field that it should not have filled.
const MISTAKES: [(u64, &str, &str); 1] = [
    // It said that a connection which had been reset still waited for an answer.
    (3, "report runs/alone --out -", "needs"),
];

/// A command that the sample's build was given.
struct Printed {
    arguments: String,
    status: i32,
    stdout: Vec<u8>,
}

fn printed(bench: &Bench) -> Vec<Printed> {
    let commands = fs::read_to_string(bench.path("printed/commands")).unwrap();
    let command = |(number, line): (usize, &str)| {
        let (status, arguments) = line.split_once(' ').unwrap();
        let stdout = fs::read(bench.path(format!("printed/{number}"))).unwrap();
        Printed { arguments: arguments.into(), status: status.parse().unwrap(), stdout }
    };
    (1..).zip(commands.lines()).map(command).collect()
}

/// The place at which `now` lacks something that `before` says. An object may have gained fields.
fn loss(before: &Value, now: &Value, ignored: Option<&str>) -> Option<String> {
    match (before, now) {
        (Value::Object(before), Value::Object(_)) => {
            let mut fields = before.iter().filter(|(key, _)| ignored != Some(key));
            fields.find_map(|(key, old)| Some(format!(".{key}{}", loss(old, &now[key], ignored)?)))
        }
        (Value::Array(before), Value::Array(now)) if before.len() == now.len() => {
            let mut items = before.iter().zip(now).enumerate();
            items.find_map(|(place, (before, now))| {
                Some(format!("[{place}]{}", loss(before, now, ignored)?))
            })
        }
        _ => (before != now)
            .then(|| format!(" was {:.600}, and is {:.600}", before.to_string(), now.to_string())),
    }
}

/// What a command says, without what a later build is free to change, such as a page's style.
fn content(arguments: &str, stdout: &[u8]) -> Value {
    let text = String::from_utf8_lossy(stdout);
    let json = |text: &str| serde_json::from_str::<Value>(text).unwrap();
    if arguments.starts_with("report") {
        let (_, data) = text.split_once(r#"type="application/json">"#).unwrap();
        json(data.split_once("</script>").unwrap().0)
    } else if arguments.contains("--pcap") {
        stdout.into()
    } else if arguments.contains("perfetto") {
        json(&text)
    } else if arguments.contains("--json") {
        // The builds of formats 3 and 4 left such calls out.
        text.lines().map(json).filter(|row| row["still_waiting"] != true).collect()
    } else if arguments.starts_with("trace scenario") {
        text.lines().filter(|line| line.contains("{ do: ")).collect()
    } else {
        text.lines().collect()
    }
}

fn compare(format: u64, is_wanted: fn(&str) -> bool) {
    let (bench, mut problems) = (Bench::with_sample(format), Vec::new());
    fs::create_dir(bench.path("fetched")).unwrap();
    let mut commands = printed(&bench);
    commands.retain(|command| is_wanted(&command.arguments));
    assert!(commands.len() > 50);
    for Printed { arguments, status, stdout } in commands {
        let ended = bench.command(arguments.split(' ')).output().unwrap();
        let mistake = MISTAKES.iter().find(|known| (known.0, known.1) == (format, &arguments));
        let (before, now) = (content(&arguments, &stdout), || content(&arguments, &ended.stdout));
        let problem = match ended.status.code() == Some(status) {
            true => loss(&before, &now(), mistake.map(|known| known.2)),
            false => Some(format!(" {}: {}", ended.status, ended.stderr.escape_ascii())),
        };
        problems.extend(problem.map(|problem| format!("`{arguments}`:{problem}")));
    }
    assert!(problems.is_empty(), "in format {format}:\n{}", problems.join("\n"));
}

#[test]
fn the_runs_of_each_format_read_as_their_own_build_read_them() {
    samples::formats().for_each(|format| compare(format, |command| command.contains("runs/")));
}

#[test]
fn the_stores_of_each_format_read_as_their_own_build_read_them() {
    samples::formats().for_each(|format| compare(format, |command| !command.contains("runs/")));
}

/// Each old format, with how a note names the build that made its sample.
const RELEASES: [(u64, &str); 6] = [
    (3, "0.1.0+7f01fb6bf3b8 (commit b49ecbf)"),
    (4, "0.1.0+9dcff261981d (commit 77cac5d)"),
    (5, "0.1.0+5c45aabb21ee"),
    (6, "0.1.0+d6502edbdc2c"),
    (7, "0.1.0+6bcc33d19dd2"),
    (8, "0.1.0+1de8322d19b4"),
];

/// Replays to the end. Whether the digest holds depends on what has changed since.
fn replay(bench: &Bench, arguments: &str, build: &str) {
    let ended = bench.tidelock(&format!("replay {arguments}")).says(build).says(" simulated in ");
    let expected = if ended.stdout.starts_with("identical: digest") { 0 } else { 1 };
    ended.expect(expected).says("digest");
}

#[test]
fn an_old_bundle_is_replayed_into_a_run_of_this_format() {
    for (format, build) in RELEASES {
        let bench = Bench::with_sample(format);
        for name in ["chaos", "ends", "written"] {
            replay(&bench, &format!("bundles/{name} --out {name}"), build);
            bench.tidelock(&format!("verify {name}")).expect(0);
            assert!(bench.json(&format!("{name}/manifest.json"))["format"].as_u64() > Some(format));
        }
        let ended = bench.tidelock("diff runs/chaos chaos");
        assert!(matches!(ended.code, Some(0 | 1)) && ended.stderr.is_empty(), "{ended:?}");
    }
}

#[test]
fn a_run_from_an_old_store_is_replayed_and_bundled_with_its_own_manifest() {
    for (format, build) in RELEASES {
        let bench = Bench::with_sample(format);
        bench.tidelock("fetch stores/sweep --seed 1 --out run --bundle bundle").expect(0);
        replay(&bench, "run", build);
        replay(&bench, "bundle", build);
        // A bundle names each member by its hash, so the old build finds the bytes that it wrote.
        let hash = Hash::of(&fs::read(bench.path("run/manifest.json")).unwrap());
        let bundle = fs::read(bench.path("bundle")).unwrap().escape_ascii().to_string();
        assert!(bundle.contains(&format!("contents/{hash}.zst")));
    }
}

#[test]
fn an_old_failure_is_judged_again_before_it_is_studied() {
    let bench = Bench::with_sample(4);
    bench.tidelock("fetch stores/sweep --seed 1 --out old").expect(0);
    for command in ["shrink old --out small", "explain old"] {
        bench.tidelock(command).expect(2).says("tidelock replay RUN --out RUN2");
    }
    replay(&bench, "old --out new", RELEASES[1].1);
    bench.tidelock("shrink new --out small --jobs 2").expect(0);
}

#[test]
fn the_linkers_cache_in_format_3_is_no_changed_input() {
    const CACHE: &str = "/.tidelock-linker/cache";
    let mut old_cache = b"glibc-ld.so.cache1.1\0\0\0\0\x01".to_vec();
    old_cache.resize(49, 0);
    let bench = Bench::default();
    bench.run(&alone("/bin/echo", "hi"), "run", "").expect(0);
    for (name, cache) in [("old", &old_cache[..]), ("changed", b"another cache")] {
        let mut run = Members::of_folder(&bench.path("run"));
        run.edit("manifest.json", &mut |bytes| {
            let mut manifest: Value = serde_json::from_slice(&bytes).unwrap();
            manifest["inputs"][CACHE]["content"]["blake3"] = json!(Hash::of(cache));
            manifest["version"] = "0.0.1+other".into();
            format!("{manifest:#}").into()
        });
        run.write_folder(&bench.path(name));
    }
    bench.tidelock("bundle old").expect(0);
    replay(&bench, "old", "0.0.1+other");
    replay(&bench, "old.bundle", "0.0.1+other");
    bench.tidelock("bundle changed").expect(2).says("an input has changed");
}

#[test]
fn a_later_format_is_refused_by_its_number() {
    let bench = Bench::with_sample(4);
    let mut run = Members::of_folder(&bench.path("runs/stop"));
    run.edit("manifest.json", &mut |_| format!("{:#}", json!({"format": 999})).into());
    run.write_folder(&bench.path("later"));
    for command in ["verify", "trace output", "replay", "bundle"] {
        bench.tidelock(&format!("{command} later")).expect(2).says("format 999");
    }
}

#[test]
fn the_list_of_calls_in_json_has_those_that_never_returned() {
    let bench = Bench::with_sample(4);
    let list =
        |options| bench.tidelock(&format!("trace syscalls runs/chaos --call poll {options}"));
    let (text, rows) = (list("").expect(0).stdout, list("--json").expect(0).stdout);
    assert_eq!(text.lines().count(), rows.lines().count());
    let last: Value = serde_json::from_str(rows.lines().last().unwrap()).unwrap();
    let expected = json!({"name": "poll", "result": null, "blocked": true, "still_waiting": true});
    assert_eq!(loss(&expected, &last, None), None);
    assert!(last["started_ns"].as_u64() < last["time_ns"].as_u64());
}

/// Stores, bundles and the user's cache know a run by the hash of those bytes.
#[test]
fn an_old_manifest_gives_its_own_bytes_again() {
    for format in samples::formats() {
        let bench = Bench::with_sample(format);
        let mut manifests = bench.files("runs");
        manifests.retain(|path| path.ends_with("manifest.json"));
        assert!(manifests.len() > 8);
        for bytes in manifests.iter().map(|path| fs::read_to_string(path).unwrap()) {
            let again = Manifest::from_bytes(bytes.as_bytes()).unwrap().to_bytes();
            assert_eq!(String::from_utf8(again).unwrap(), bytes);
        }
    }
}
