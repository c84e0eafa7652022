//! Somebody else's run, bundle, store or image is safe to open, as `docs/security.md` says.

use std::fs;
use std::process::Stdio;

use rayon::prelude::*;
use serde_json::{Value, json};
use tidelock_tests::forgery::{Members, Originals};
use tidelock_tests::{Bench, Ended, alone, binary, eventually};

/// Changes the manifest of `run`, and makes its checksum agree.
fn doctor(bench: &Bench, change: impl Fn(&mut Value)) {
    reseal(bench, change);
    bench.tidelock("verify run").expect(0);
}

fn reseal(bench: &Bench, change: impl Fn(&mut Value)) {
    let mut run = Members::of_folder(&bench.path("run"));
    run.edit("manifest.json", &mut |bytes| {
        let mut manifest = serde_json::from_slice(&bytes).unwrap();
        change(&mut manifest);
        format!("{manifest:#}").into()
    });
    run.write_folder(&bench.path("run"));
}

#[test]
fn forgeries_do_no_harm() {
    try_forgeries("1..160", Originals::attack);
}

#[test]
fn forgeries_do_no_harm_in_old_formats() {
    try_forgeries("1..60", Originals::attack_with_old_format);
}

#[test]
fn forgeries_do_no_harm_in_old_stores() {
    try_forgeries("1..40", Originals::attack_with_old_store);
}

/// `cargo xtask fuzz readers` tries far more. `FORGERIES=FIRST..LAST` chooses the seeds here.
fn try_forgeries(seeds: &str, attack: fn(&Originals, u64) -> Result<Vec<i32>, String>) {
    let seeds = std::env::var("FORGERIES").unwrap_or(seeds.into());
    let (first, last) = seeds.split_once("..").unwrap_or((&seeds, &seeds));
    let originals = Originals::new(binary("tidelock"));
    let seeds = first.parse::<u64>().unwrap()..=last.parse().unwrap();
    let cases: Vec<_> = seeds.into_par_iter().map(|seed| attack(&originals, seed)).collect();
    let problems: Vec<_> = cases.iter().filter_map(|case| case.clone().err()).collect();
    assert!(problems.is_empty(), "{}", problems.join("\n"));

    let statuses: Vec<_> = cases.into_iter().flatten().flatten().collect();
    let accepted = statuses.iter().filter(|&&status| status == 0).count();
    println!("{accepted} of {} commands accepted their forgery", statuses.len());
    assert!(first == last || accepted > statuses.len() / 4, "checksums stop the forgeries");
}

#[test]
fn a_replay_shows_its_guests_only_what_the_run_lists() {
    let bench = Bench::default();
    bench.run(&alone("/bin/cat", "/scenario/key"), "run", "").expect(1);
    bench.write("key", "CANARY");
    doctor(&bench, |it| {
        drop(it["inputs"].as_object_mut().unwrap().remove("/scenario/key").unwrap())
    });
    bench.tidelock("replay run --out again").expect(1).says("/scenario/key, which the run doesn't");
    bench.tidelock("replay run --host host --out again").expect(4).says("not among the recorded");
    assert!(!bench.path("again").exists());
}

#[test]
fn another_build_tries_a_replay_and_says_whether_the_digest_held() {
    let bench = Bench::default();
    bench.run(&alone("/usr/bin/od", "-N8 /dev/urandom"), "run", "").expect(0);
    doctor(&bench, |manifest| manifest["version"] = "0.0.1+other".into());
    bench.tidelock("bundle run").expect(0);
    for replay in ["replay run", "replay run.bundle", "replay run --host host"] {
        bench.tidelock(replay).expect(0).says("0.0.1+other made this run").says("identical");
    }
    // Its trace is in a form that this build can't read.
    let mut run = Members::of_folder(&bench.path("run"));
    run.edit("trace/world.zst", &mut |_| b"another layout".into());
    run.write_folder(&bench.path("other"));
    bench.tidelock("replay other").expect(0).says("identical");

    doctor(&bench, |manifest| manifest["seed"] = 99.into());
    bench.tidelock("replay run").expect(1).says("0.0.1+other").says("different: digest");
}

#[test]
fn what_a_strangers_run_of_another_build_does_not_list_is_missing() {
    let bench = Bench::default();
    bench.write("key", "CANARY");
    bench.write("folder/CANARY", "");
    bench
        .run(&alone("/bin/sh", "-c 'cat /scenario/key; ls /scenario/folder'"), "run", "")
        .expect(0);
    doctor(&bench, |manifest| {
        manifest["version"] = "0.0.1+other".into();
        let inputs = manifest["inputs"].as_object_mut().unwrap();
        inputs.remove("/scenario/key").unwrap();
        inputs["/scenario/folder"].as_object_mut().unwrap().remove("list").unwrap();
    });
    bench.tidelock("bundle run --allow-files").expect(0).says("0.0.1+other made this run");
    for (run, out) in [("run", "again"), ("run.bundle", "unbundled")] {
        let ended = bench.tidelock(&format!("replay {run} --out {out} --allow-files")).expect(1);
        ended.says("only this build looked at").says("/scenario/key: missing");
        assert_eq!(bench.output(out, "host", "stdout"), "");
        assert!(bench.output(out, "host", "stderr").contains("No such file"));
    }
}

#[test]
fn an_intact_trace_in_the_format_of_another_build_is_not_called_damaged() {
    let bench = Bench::default();
    bench.run(&alone("/bin/echo", "honest"), "run", "").expect(0);
    let garble = |name| {
        let mut run = Members::of_folder(&bench.path("run"));
        run.edit("trace/world.zst", &mut |_| b"another layout".into());
        run.write_folder(&bench.path(name));
    };
    garble("ours");
    bench.tidelock("verify ours").expect(1).says("damaged");
    doctor(&bench, |manifest| manifest["version"] = "0.0.1+other".into());
    bench.tidelock("verify run").expect(0);
    bench.copy("run", "alike");
    garble("garbled");
    bench.tidelock("verify garbled").expect(1).says("damaged");
    // Records in another layout may also decode well, as other records.
    reseal(&bench, |manifest| manifest["protocol"] = "other".into());
    garble("other");
    for run in ["run", "other"] {
        for command in ["verify", "trace syscalls", "diff alike", "report --out page", "explain"] {
            let ended = bench.tidelock(&format!("{command} {run}")).expect(2);
            ended.says("format of Tidelock 0.0.1+other");
        }
        bench.tidelock(&format!("replay {run}")).expect(0).says("identical");
        bench.tidelock(&format!("bundle {run} --allow-files")).expect(0);
    }
    bench.write("other/trace/world.zst", "rot");
    bench.tidelock("verify other").expect(1).says("trace/world.zst");
}

#[test]
fn the_kernel_never_gets_the_table_that_a_run_holds() {
    let bench = Bench::default();
    bench.run(&alone("/bin/echo", "honest"), "run", "").expect(0);
    let mut run = Members::of_folder(&bench.path("run"));
    run.edit("trace/world.zst", &mut |mut table| {
        let place = table.windows(6).position(|window| window == b"honest").unwrap();
        table[place - 1..place + 6].fill(0xff);
        table
    });
    run.write_folder(&bench.path("forged"));
    bench.tidelock("replay forged --host host").expect(0).says("identical");
}

#[test]
fn the_version_has_the_release_and_the_commit() {
    let mut git = std::process::Command::new("git");
    let head = git.args(["rev-parse", "--short=12", "HEAD"]).current_dir(tidelock_tests::root());
    let head = head.output().ok().filter(|_| tidelock_tests::root().join(".git").exists());
    let commit = head.map_or("unknown".into(), |output| Ended::from(output).stdout);
    let version = Bench::default().tidelock("--version").expect(0);
    version.says(env!("CARGO_PKG_VERSION")).says(&format!("(commit {})", commit.trim()));
}

#[test]
fn no_output_replaces_a_file() {
    let bench = Bench::default();
    bench.run(&alone("/bin/true", ""), "run", "").expect(0);
    bench.write("mine", "mine");
    std::os::unix::fs::symlink("nowhere", bench.path("link")).unwrap();
    for command in ["report run --out", "trace perfetto run --out", "trace packets run --pcap"] {
        bench.tidelock(&format!("{command} mine")).expect(2).says("never overwrites");
        bench.tidelock(&format!("{command} link")).expect(2).says("never overwrites");
        bench.tidelock(&format!("{command} /dev/null")).expect(0);
    }
    bench.write("new/tidelock.schema.json", "mine");
    bench.tidelock("init new").expect(0);
    for file in ["mine", "new/tidelock.schema.json"] {
        assert_eq!(fs::read(bench.path(file)).unwrap(), b"mine");
    }
}

#[test]
fn a_guest_can_not_command_the_terminal_or_forge_a_line() {
    let bench = Bench::default();
    let assertion = serde_json::json!({ "antithesis_assert": {
        "assert_type": "always", "hit": true, "must_hit": true, "condition": false,
        "message": "\x1b]52;c;aGk=\x07\n2 passed",
    }});
    bench.write("said", format!("{assertion}\n"));
    bench.write("app", "printf '\\033[2J\\n'; cat /scenario/said > $ANTITHESIS_SDK_LOCAL_OUTPUT");
    let checks = "checks: [{ assertions: antithesis }]";
    bench.write("s.yaml", alone("/bin/sh", "/scenario/app") + checks);
    let commands = [
        "run s.yaml --out run",
        "trace output run",
        "sweep s.yaml --seeds 1 --store st",
        "results st",
    ];
    for command in commands {
        let Ended { stdout, stderr, .. } = bench.tidelock(command).says("\\u001b");
        let said = stdout + &stderr;
        assert!(!said.contains('\x1b') && !said.contains("\n2 passed"), "{said}");
    }
}

#[test]
fn what_compresses_to_nothing_is_still_read_if_tidelock_wrote_it() {
    let bench = Bench::default();
    bench.write("zeros", vec![0; 20 << 20]);
    let script = "-c 'tr \"\\0\" x < /scenario/zeros > copy'";
    bench.write("s.yaml", alone("/bin/sh", script));
    bench.tidelock("sweep s.yaml --seeds 1 --store store").expect(0);
    bench.tidelock("fetch store --seed 1 --out run --bundle bundle").expect(0);
    for command in ["verify store", "verify run", "replay bundle"] {
        bench.tidelock(command).expect(0);
    }
}

#[test]
fn a_run_from_which_anything_is_deleted_meanwhile_is_not_published() {
    let bench = Bench::default();
    // The checker holds the run, which is all written by then, until the test has been at it.
    let gate = bench.path("gate").display().to_string();
    let wait = format!("touch {gate}; while [ -e {gate} ]; do sleep 0.02; done");
    let checks = format!("checks: [{{ run: [sh, -c, '{wait}'], timeout: 10min }}]");
    bench.write("s.yaml", alone("/bin/sh", "-c 'echo said; echo kept > file'") + &checks);
    for victim in 0.. {
        let mut run = bench.command(["run", "s.yaml", "--out", "out/run"]);
        let run = run.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        eventually("the checker", || bench.path("gate").exists());
        // A walk through the checker's copies, which lie beside the draft, would have it run again.
        let folders = fs::read_dir(bench.path("out")).unwrap().map(|entry| entry.unwrap().path());
        let drafts = folders.filter(|path| path.to_string_lossy().contains(".tidelock-unfinished"));
        let files = Vec::from_iter(drafts.flat_map(|draft| bench.files(draft.to_str().unwrap())));
        let deleted = files.get(victim).map(|file| fs::remove_file(file).unwrap());
        fs::remove_file(bench.path("gate")).unwrap();
        let ended = Ended::from(run.wait_with_output().unwrap());
        if deleted.is_none() {
            ended.expect(0);
            return assert!(victim >= 8);
        }
        ended.expect(4).says("something deleted");
        assert!(!bench.path("out/run").exists());
    }
}

#[test]
fn a_replay_exposes_a_forged_verdict_or_output() {
    type Forge = fn(&mut Value);
    let forgeries: [(&str, Forge); 7] = [
        ("other hosts", |it| it["failures"][0]["host"] = json!("innocent")),
        ("other times", |it| it["failures"][0]["at_ns"] = json!(1)),
        ("first failure", |it| it["signature"] = json!("another")),
        ("it ended at", |it| it["ended_ns"] = json!(1)),
        ("exited with 3", |it| (it["outcome"], it["failures"]) = (json!("passed"), json!([]))),
        ("exited with 3", |it| (it["failures"], it["skipped"]) = (json!([]), json!(["another"]))),
        ("other assertions", |it| it["sometimes"] = json!({ "covered": true })),
    ];
    let failed_run = || {
        let bench = Bench::default();
        let scenario = alone("/bin/sh", "-c 'echo truth; exit 3'") + "checks: [{ run: 'false' }]";
        bench.run(&scenario, "run", "").expect(1);
        bench
    };
    for (phrase, forge) in forgeries {
        let bench = failed_run();
        bench.tidelock("replay run").expect(0);
        doctor(&bench, forge);
        bench.tidelock("replay run").expect(1).says("the same digest").says(phrase);
        bench.tidelock("replay run --allow-checkers").expect(1).says(phrase);
    }
    let bench = failed_run();
    let mut run = Members::of_folder(&bench.path("run"));
    run.edit("hosts/host/sh.1000.stdout", &mut |_| b"lies\n".into());
    run.write_folder(&bench.path("forged"));
    bench.tidelock("replay forged").expect(1).says("sh.1000.stdout differs");
}

#[test]
fn a_reader_takes_little_memory_whatever_the_run_names() {
    let bench = Bench::default();
    bench.run(&alone("/bin/true", ""), "run", "").expect(0);
    let limited = |gigabytes: u32, arguments: &str| {
        let limited = format!("ulimit -d {gigabytes}000000; exec \"$0\" {arguments}");
        let mut command = std::process::Command::new("sh");
        command.args(["-c", &limited]).arg(binary("tidelock")).current_dir(bench.path(""));
        tidelock_tests::execute(command.env("RAYON_NUM_THREADS", "2"))
    };
    let mut run = Members::of_folder(&bench.path("run"));
    let costly = json!({
        "general": { "stop_time": 1 },
        "hosts": { "host": { "count": 129_000, "processes": [] } },
        "checks": vec![json!({ "must_print": r"\w{150}" }); 21_000],
    });
    run.edit("trace/attachments/scenario.yaml", &mut |_| costly.to_string().into());
    run.write_folder(&bench.path("costly"));
    limited(2, "bundle costly").expect(0);
    limited(3, "trace scenario costly").expect(2).says("out of all proportion");
    let crowded = costly.to_string().replace("129000", "900000");
    run.edit("trace/attachments/scenario.yaml", &mut |_| crowded.clone().into());
    run.write_folder(&bench.path("crowded"));
    limited(2, "bundle crowded").expect(0);
    limited(3, "trace scenario crowded").expect(2).says("more than 129000 hosts");

    bench.tidelock("sweep scenario.yaml --seeds 1 --store store").expect(0);
    bench.store("store").forge_request(1, 10_000_000);
    limited(1, "results store").expect(0).says("9999999 pending");
    limited(1, "verify store").expect(0);

    let endless = json!({ "content": { "blake3": "0".repeat(64) } });
    doctor(&bench, |it| it["inputs"]["/proc/self/pagemap"] = endless.clone());
    limited(2, "bundle run").expect(2).says("an input has changed");
}

#[test]
fn a_run_with_the_trace_of_another_is_identical_to_nothing() {
    let (bench, scenario) = (Bench::default(), alone("/usr/bin/od", "-N8 /dev/urandom"));
    bench.run(&scenario, "run", "--seed 1 --payloads").expect(0);
    bench.run(&scenario, "other", "--seed 2 --payloads").expect(0);
    let [honest, mut forged] =
        ["run", "other"].map(|it| bench.json(&format!("{it}/manifest.json")));
    for key in ["digest", "seed", "hosts"] {
        forged[key] = honest[key].clone();
    }
    let mut members = Members::of_folder(&bench.path("other"));
    members.edit("manifest.json", &mut |_| format!("{forged:#}").into());
    let stdout = "hosts/host/od.1000.stdout";
    members.edit(stdout, &mut |_| fs::read(bench.path("run").join(stdout)).unwrap());
    members.write_folder(&bench.path("forged"));
    for command in [
        "diff run forged",
        "replay forged",
        "replay forged --host host",
        "trace syscalls forged --host host --replay",
    ] {
        let ended = bench.tidelock(command).says("the trace of host doesn't match its digest");
        assert_ne!(ended.code, Some(0));
    }
}

#[test]
fn captures_are_not_kept_behind_a_link_that_anybody_could_have_made() {
    let bench = Bench::default();
    bench.run(&alone("/bin/true", ""), "run", "").expect(0);
    bench.write("victim/file", "");
    bench.write("tmp/file", "");
    let user = std::os::unix::fs::MetadataExt::uid(&bench.path("tmp").metadata().unwrap());
    let fallback = bench.path(format!("tmp/.tidelock-arrivals-{user}"));
    std::os::unix::fs::symlink(bench.path("victim"), &fallback).unwrap();
    let replay = || {
        let mut command = bench.command(["replay", "run", "--host", "host"]);
        command.env_remove("XDG_CACHE_HOME").env_remove("HOME").env("TMPDIR", bench.path("tmp"));
        tidelock_tests::execute(&mut command)
    };
    replay().says("is not your folder");
    assert_eq!(bench.files("victim").len(), 1);
    fs::remove_file(fallback).unwrap();
    replay().expect(0);
}

#[test]
fn an_explanation_does_not_depend_on_a_file_that_the_run_never_read() {
    let explain = |secret: &str, options: &str| {
        let bench = Bench::default();
        // Only a future without the fault reads the file.
        bench.write(
            "app",
            "sleep 2; echo > f || kill -9 $$; read bit < /scenario/key; $bit || kill -9 $$",
        );
        bench.write("key", secret);
        let faults = "faults: [{ do: disk_full, at: 1s, for: 5s }]";
        bench.run(&(alone("/bin/sh", "/scenario/app") + faults), "run", "").expect(1);
        let ended = bench.tidelock(&format!("explain run --json --jobs 2 {options}")).expect(0);
        serde_json::from_str::<Value>(&ended.stdout).unwrap()["turning_point"].clone()
    };
    assert_eq!(explain("true\n", ""), explain("false\n", ""));
    assert_ne!(explain("true\n", "--allow-checkers"), explain("false\n", "--allow-checkers"));
}
