//! `--json` on the commands that run or verify.

use std::fs;

use serde_json::{Value, json};
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::sweeps::{by_seed, hooked_bench};
use tidelock_tests::{Bench, Ended, alone, execute};

use crate::{COIN, bench_with};

/// All of stdout must be one object, which has the exit status too.
#[track_caller]
fn object(ended: Ended, exit: i32) -> Value {
    let text = ended.expect(exit).stdout;
    assert_eq!(text.lines().count(), 1, "{text}");
    let answer: Value = serde_json::from_str(&text).unwrap();
    assert_eq!(answer["exit_status"], exit, "{text}");
    answer
}

#[track_caller]
fn answer(bench: &Bench, command: &str, exit: i32) -> Value {
    object(bench.tidelock(&format!("{command} --json")), exit)
}

fn lines(ended: Ended) -> Value {
    ended.stdout.lines().map(|line| line.parse::<Value>().unwrap()).collect()
}

#[test]
fn a_run_and_its_replay_say_what_results_says_of_that_seed() {
    let undecidable = "checks: [{ must_not_print: bad }]\nhost_option_defaults: { logs: [x.log] }";
    for (script, more, exit, outcome) in [
        ("echo hello", "", 0, "passed"),
        (r#"printf 'panic: \033[2J \342\200\256 \377 "\n' >&2; exit 2"#, "", 1, "failed"),
        ("true", undecidable, 1, "failed"),
        ("perl -e 'syscall(323, 0)'", "", 3, "stopped"),
    ] {
        let (bench, is_undecided) = (bench_with(script), more == undecidable);
        bench.write("s.yaml", alone("/bin/sh", "/scenario/script") + more);
        let seed = u64::MAX - 1;
        let run = answer(&bench, &format!("run s.yaml --seed {seed} -o run"), exit);
        assert_eq!(
            [&run["outcome"], &run["undecided"], &run["out"]],
            [&json!(outcome), &json!(is_undecided), &json!("run")]
        );
        assert_eq!(run["digest"], bench.digest("run"));
        assert_eq!(run["details"], bench.json("run/manifest.json")["failures"]);
        let replay = answer(&bench, "replay run", 0);
        assert_eq!(
            [&replay["identical"], &replay["original_digest"]],
            [&json!(true), &run["digest"]]
        );

        let sweep = answer(&bench, &format!("sweep s.yaml --seeds {seed}"), exit);
        assert_eq!(
            (&sweep["outcome"], &sweep["totals"]),
            (&json!(outcome), &json!({ outcome: 1 }))
        );
        assert_eq!(sweep["failures"], run["failures"]);
        let line = &by_seed(&bench.tidelock("results s-sweep.store --json"))[&seed];
        for key in
            ["seed", "seed_text", "branches", "digest", "outcome", "undecided", "cause", "failures"]
        {
            assert_eq!([run.get(key), replay.get(key)], [Some(&line[key]); 2], "{key} of {script}");
        }
    }
}

#[test]
fn a_sweep_and_a_hunt_hold_the_lines_of_results() {
    let bench = bench_with(COIN);
    for (command, store) in [
        ("sweep s.yaml --seeds 1..12", "s-sweep.store"),
        ("hunt s.yaml --runs 12 --keep-going", "s-hunt.store"),
    ] {
        let whole = answer(&bench, command, 1);
        assert_eq!(
            [&whole["store"], &whole["state"], &whole["outcome"]],
            [store, "finished", "failed"]
        );
        assert_eq!(
            whole["results"],
            lines(bench.tidelock(&format!("results {store} --all --json")))
        );
        assert_eq!(
            whole["findings"],
            lines(bench.tidelock(&format!("results {store} --failures --json")))
        );
        let failed = whole["findings"][0]["runs"].as_u64().unwrap();
        assert_eq!(whole["totals"], json!({ "failed": failed, "passed": 12 - failed }));
        assert_eq!(whole["failures"], json!([whole["findings"][0]["signature"]]));
        assert_eq!(whole["found"].as_u64(), command.starts_with("hunt").then_some(failed));
    }
    let known = answer(&bench, "sweep s.yaml --seeds 1..12 --store next --known s-sweep.store", 0);
    assert_eq!([&known["outcome"], &known["findings"][0]["standing"]], ["passed", "ongoing"]);
}

#[test]
fn a_hunt_says_whether_a_fix_is_shown() {
    let bench = bench_with("exit 1");
    let digest = &answer(&bench, "hunt s.yaml -j 1", 1)["findings"][0]["smallest"];
    let fetch = format!("fetch s-hunt.store --seed {} -o bug", digest["seed"]);
    bench.tidelock(&fetch).expect(0);
    let unfixed = answer(&bench, "hunt s.yaml --like bug --runs 8 --store unfixed", 1);
    assert_eq!(unfixed["fix"]["fixed"], false);
    bench.write("script", "exit 0");
    let fix = &answer(&bench, "hunt s.yaml --like bug --runs 40", 0)["fix"];
    assert_eq!(fix["now"], json!({ "failures": 0, "runs": 40 }));
    assert_eq!(
        [fix["fixed"] == true, fix["text"].as_str().unwrap().contains("\nfixed")],
        [true; 2],
        "{fix}"
    );
}

#[test]
fn a_replay_says_how_it_differs() {
    let bench = hooked_bench("/bin/echo", "hello");
    let run = answer(&bench, "run s.yaml -o run", 0);
    let host = answer(&bench, "replay run --host host -o alone", 0);
    assert_eq!([&host["host"], &host["out"]], ["host", "alone"]);
    assert_eq!(host["digest"], host["original_digest"]);
    let mut replay = bench.command(["replay", "run", "--allow-checkers", "--json"]);
    let other = object(execute(replay.env("HOOK", "false")), 1);
    assert_eq!([&other["identical"], &other["digest"]], [&json!(false), &run["digest"]]);
    assert!(other["difference"].as_str().unwrap().contains("check `hook`"), "{other}");
}

#[test]
fn verify_lists_what_it_has_checked_and_every_problem() {
    let bench = bench_with("for name in $(seq 30); do echo $name > $name; done");
    bench.tidelock("run s.yaml -o run").expect(0);
    bench.tidelock("sweep s.yaml --seeds 1..2 --store store").expect(0);
    let (run, store) = (answer(&bench, "verify run", 0), answer(&bench, "verify store", 0));
    assert_eq!([&run["verified"], &store["verified"]], [true; 2]);
    assert_eq!([&run["digest"], &store["runs"]], [&json!(bench.digest("run")), &json!(2)]);
    (1..=30)
        .for_each(|name| fs::remove_file(bench.path(format!("run/hosts/host/{name}"))).unwrap());
    bench.files("store/blobs").iter().for_each(|blob| fs::write(blob, "rot").unwrap());
    let (run, store) = (answer(&bench, "verify run", 1), answer(&bench, "verify store", 1));
    assert_eq!([&run["verified"], &store["verified"]], [false; 2]);
    assert_eq!(run["problems"].as_array().unwrap().len(), 30);
    assert_ne!(store["problems"], json!([]));
}

#[test]
fn an_error_is_an_object_too() {
    let bench = Bench::default();
    for command in [
        "run no",
        "sweep no --seeds 1",
        "hunt no",
        "replay no",
        "verify no",
        "-q run s.yaml --seed x",
        "hunt s.yaml --chaos",
    ] {
        let ended = bench.tidelock(&format!("{command} --json"));
        let said = ended.stderr.clone();
        assert!(said.contains(object(ended, 2)["error"].as_str().unwrap()), "{said}");
    }
}

#[test]
fn a_password_is_in_no_answer() {
    let refusal = answer(&Bench::default(), "verify run s3://ann:sesame@bucket", 2);
    assert_eq!(refusal["error"], "unexpected argument '…@bucket' found");
}

#[test]
fn an_interruption_is_an_error() {
    let bench = hooked_bench("/bin/echo", "hello");
    for command in ["run s.yaml", "sweep s.yaml --seeds 1", "hunt s.yaml -j 1"] {
        let gate = bench.path(".tidelock-gate");
        let hook = format!("touch {0}; while [ -e {0} ]; do sleep 0.05; done", gate.display());
        let mut command = bench.command(command.split(' ').chain(["--json"]));
        let child = command.env("HOOK", hook).stdout(std::process::Stdio::piped()).spawn().unwrap();
        tidelock_tests::eventually("the checker runs", || gate.exists());
        let pid = rustix::process::Pid::from_child(&child);
        rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
        let ended = child.wait_with_output().unwrap();
        fs::remove_file(gate).unwrap();
        assert!(object(ended.into(), 4)["error"].as_str().unwrap().contains("interrupted"));
    }
}

#[test]
fn a_fleet_answers_in_the_same_shapes_and_has_a_default_store_for_each_user() {
    let mut fleet = Fleet::plan(bench_with(COIN), 1, 2).started();
    let ask = |fleet: &Fleet, command: &str, exit| {
        object(fleet.as_owner(&format!("{command} --json")), exit)
    };
    let queued = ask(&fleet, "sweep s.yaml --seeds 1..12 --user ann --detach", 0);
    assert_eq!([&queued["state"], &queued["store"]], ["queued", "ann/s-sweep"]);
    assert!(
        queued.get("outcome").is_none() && queued["totals"]["pending"].as_u64() > Some(0),
        "{queued}"
    );
    let cancelled = ask(&fleet, "sweep --store ann/s-sweep --cancel", 0);
    assert_eq!(
        (&cancelled["state"], &cancelled["withdrawn_orders"]),
        (&json!("cancelled"), &json!(1))
    );

    fleet.start(Node::Worker(0));
    let whole = ask(&fleet, "sweep s.yaml --seeds 1..12 --user ann", 1);
    let digests = |lines: &Value| {
        Vec::from_iter(lines.as_array().unwrap().iter().map(|line| line["digest"].clone()))
    };
    assert_eq!(
        digests(&whole["results"]),
        digests(&lines(fleet.as_reader("results ann/s-sweep --json")))
    );
    assert_eq!(ask(&fleet, "verify ann/s-sweep", 0)["runs"], 12);
    assert_eq!(ask(&fleet, "hunt s.yaml --user bob", 1)["store"], "bob/s-hunt");
    fleet.as_reader("report ann/s-sweep").expect(0).says("wrote s-sweep.html");
}

#[test]
fn junit_may_not_share_stdout_with_the_object() {
    let bench = bench_with("true");
    for command in ["sweep s.yaml --seeds 1", "hunt s.yaml --runs 1"] {
        assert_eq!(
            answer(&bench, &format!("{command} --junit -"), 2)["help"],
            "give --junit a file"
        );
    }
}
