//! A checker sees the files that its hosts have left as they were.

use tidelock_tests::{Bench, Ended};

/// Two replicas have `keys`, and only the first applies an update. The checker compares their `ledger`.
fn replicas(keys: &str, ledger: &str, second_does: &str) -> String {
    let copy = ledger.strip_prefix('/').map_or(ledger.into(), |path| format!("rootfs/{path}"));
    format!(
        "general: {{ stop_time: 1s, template_directory: template }}
hosts:
  db:
    count: 2
    {keys}
    processes:
      - {{ path: sh, args: [-c, 'f={ledger}; if [ {{index}} = 0 ]; then echo paid >> $f; else {second_does}; fi'] }}
checks: [{{ run: [sh, -ec, 'for f in db*/{copy}; do diff db0/{copy} $f; done'] }}]"
    )
}

fn with_ledgers() -> Bench {
    let bench = Bench::default();
    for folder in ["template/hosts/db0/deep", "template/hosts/db1/deep", "data"] {
        bench.write(&format!("{folder}/ledger"), "opened\n");
    }
    bench
}

#[test]
fn a_replica_that_has_applied_nothing_disagrees() {
    for (keys, ledger) in [
        ("", "deep/ledger"),
        (r#"files: { ledger: { text: "opened\n" } }"#, "ledger"),
        ("files: { bound: { bind: data } }", "bound/ledger"),
        ("files: { /data: { bind: data } }\n    keep: [/data]", "/data/ledger"),
    ] {
        let bench = with_ledgers();
        bench.run(&replicas(keys, ledger, "echo paid >> $f"), "sound", "").expect(0);
        for (run, command) in [("untouched", "true"), ("read", "cat $f")] {
            bench.run(&replicas(keys, ledger, command), run, "").expect(1).says("2d1");
            bench.tidelock(&format!("replay {run} --allow-checkers")).expect(0);
        }
    }
}

#[test]
fn a_sweep_shows_unchanged_files_and_stores_none() {
    let bench = with_ledgers();
    bench.write("s.yaml", replicas("", "deep/ledger", "true"));
    bench.tidelock("sweep s.yaml --store store --jobs 1 --seeds 1..2").expect(1).says("2 failed");
    bench.tidelock("fetch store --seed 2 --out run").expect(0);
    assert!(!bench.path("run/hosts/db1/deep").exists());
    std::fs::remove_dir_all(bench.path("template")).unwrap();
    bench.tidelock("replay run --allow-checkers").expect(0).says("2d1");
}

#[test]
fn a_file_that_was_removed_stays_away() {
    let scenario = replicas("", "deep/ledger", "rm $f")
        .replace("for f in", "test ! -e db1/deep/ledger; for f in");
    with_ledgers().run(&scenario, "run", "").expect(0);
}

#[test]
fn a_bind_of_the_project_makes_no_input_of_what_nobody_looks_up() {
    let scenario = "general: { stop_time: 1s }
hosts: { db: { files: { app: { bind: . } }, processes: [{ path: cat, args: app/data/ledger }] } }
checks: [{ run: grep -q opened db/app/data/ledger }]";
    let bench = with_ledgers();
    bench.write("data/notes", "one");
    bench.run(scenario, "run", "").expect(0);
    bench.write("data/notes", "one, two");
    bench.tidelock("replay run --allow-checkers").expect(0);
}

#[test]
fn a_checker_sees_what_it_names_in_a_bind_of_the_project() {
    for path in ["db*/app/data/ledger", "db/app/data/*", "db/app/data"] {
        let scenario = format!(
            "general: {{ stop_time: 1s }}
hosts: {{ db: {{ files: {{ app: {{ bind: . }} }}, processes: [{{ path: 'true' }}] }} }}
checks: [{{ run: [sh, -c, '! grep -r opened {path}'] }}]"
        );
        with_ledgers().run(&scenario, "run", "").expect(1);
    }
}

#[test]
fn a_checker_that_lists_a_folder_by_a_computed_name_does_not_pass_without_it() {
    let judged = |keys: &str| {
        let scenario = format!(
            "general: {{ stop_time: 1s }}
hosts: {{ db: {{ processes: [{{ path: 'true' }}] }} }}
checks: [{{ run: [sh, -c, '! grep -h opened $TIDELOCK_SCENARIO_FOLDER/$(echo atad | rev)/*'], {keys} }}]"
        );
        with_ledgers().run(&scenario, "run", "")
    };
    judged("").expect(1).says("is not pinned");
    judged("files: [data]").expect(1).says("exit status: 1");
}

#[test]
fn another_programs_walk_through_the_copies_is_not_taken_for_the_checkers() {
    let judged = |walks: u32, work: &str| {
        let bench = with_ledgers();
        // The walk is the checker's own child, so that it surely comes while the checker runs.
        let (log, top) = (bench.path(".walks"), bench.path(""));
        let walk = format!("echo >> {log:?}; [ $(wc -l < {log:?}) -gt {walks} ] || du -s {top:?}");
        let scenario = format!(
            "general: {{ stop_time: 1s }}
hosts: {{ db: {{ processes: [{{ path: 'true' }}] }} }}
checks: [{{ run: [sh, -c, '{walk}; {work}'] }}]"
        );
        bench.run(&scenario, "run", "")
    };
    let search = "! grep -h opened $TIDELOCK_SCENARIO_FOLDER/$(echo atad | rev)/*";
    judged(2, search).expect(1).says("is not pinned");
    judged(2, "true").expect(0);
    judged(99, "true").expect(0);
    judged(99, search).expect(4).says("keeps walking");
}

#[test]
fn a_checker_gets_out_of_the_way_of_a_program_that_keeps_walking_beside_the_run() {
    let bench = with_ledgers();
    let walk = format!("du -s {}", bench.path("runs").display());
    bench.write("runs/.keep", "");
    let script = format!("{walk}; grep -q opened db/app/data/ledger");
    bench.run(&beside_project("true", &script), "runs/run", "").expect(0);
}

/// A host prints `wrong`, and the shell's `script` judges that. Nothing spells the name `answer.1`.
fn beside_answers(bench: &Bench, script: &str, keys: &str) -> Ended {
    std::fs::remove_dir_all(bench.path("run")).ok();
    let script =
        format!("cp db/*.stdout out; out=$PWD/out; cd $TIDELOCK_SCENARIO_FOLDER; {script}");
    let scenario = format!(
        "general: {{ stop_time: 1s }}
hosts: {{ db: {{ processes: [{{ path: echo, args: wrong }}] }} }}
checks: [{{ run: [sh, -c, '{script}'], {keys} }}]"
    );
    bench.run(&scenario, "run", "--seed 1")
}

#[test]
fn a_checker_does_not_pass_for_want_of_a_file_beside_the_scenario() {
    let bench = Bench::default();
    for name in ["answer.1", "deep/down/answer.1", "other"] {
        bench.write(name, "right\n");
    }
    let by_seed = "f=$(printf answer.%d $TIDELOCK_SEED)";
    for script in [
        format!("{by_seed}; [ ! -s $f ] || cmp $f $out"),
        format!(
            "{by_seed}; for d in deep down; do cd $d || exit 0; done; [ ! -f $f ] || cmp $f $out"
        ),
        "for f in $(ls | grep answer); do cmp $f $out || exit; done".into(),
    ] {
        beside_answers(&bench, &script, "").expect(1).says("is not pinned");
        beside_answers(&bench, &script, "files: [other]").expect(1).says("is not pinned");
        beside_answers(&bench, &script, "files: [answer.1, deep]").expect(1).says("differ");
    }
    beside_answers(&bench, "ls -lR", "").expect(0);
}

#[test]
fn a_checker_that_lists_a_folder_with_too_many_files_for_stand_ins_is_undecided() {
    let bench = Bench::default();
    (0..1000).for_each(|number| bench.write(&format!("crowd/{number}"), ""));
    let count = "[ $(ls $(echo dworc | rev) | wc -l) = 1000 ]";
    beside_answers(&bench, count, "").expect(0);
    bench.write("crowd/last", "");
    beside_answers(&bench, count, "").expect(1).says("is not pinned");
    beside_answers(&bench, "ls", "").expect(0);
}

#[test]
fn replicas_that_agree_differ_only_by_the_ids_that_they_were_given() {
    let scenario = |options: &str| {
        format!(
            "general: {{ stop_time: 1s }}
hosts:
  db:
    count: 2
    files: {{ data/myid: {{ text: '{{index}}' }} }}
    processes: [{{ path: sh, args: [-c, 'echo paid > data/ledger'] }}]
checks: [{{ run: diff -r {options} db0/data db1/data }}]"
        )
    };
    Bench::default().run(&scenario(""), "run", "").expect(1).says("myid");
    Bench::default().run(&scenario("-x myid"), "run", "").expect(0);
}

/// A host runs `guest` beside its bind of the project, `app`, and then `script` judges it.
fn beside_project(guest: &str, script: &str) -> String {
    format!(
        "general: {{ stop_time: 1s }}
hosts: {{ db: {{ files: {{ app: {{ bind: . }} }}, processes: [{{ path: sh, args: [-c, '{guest}'] }}] }} }}
checks: [{{ run: [sh, -c, '{script}'] }}]"
    )
}

#[test]
fn a_checker_sees_what_it_does_not_name_in_a_bind_of_the_project() {
    for script in [
        "! grep -rx corrupt db",
        "cd db/app && ! grep -rx corrupt data",
        "! grep -x corrupt db/*/*/$(echo regdel | rev)",
        "! grep -x corrupt db/$(echo knil/ppa | rev)",
    ] {
        for (ledger, guest, status) in [
            ("corrupt", "true", 1),
            ("corrupt", "ls app app/data > app/data/new", 1),
            ("corrupt", "rm app/data/ledger", 0),
            ("sound", "true", 0),
        ] {
            let bench = Bench::default();
            bench.write("data/ledger", ledger);
            std::os::unix::fs::symlink("data/ledger", bench.path("link")).unwrap();
            bench.run(&beside_project(guest, script), "run", "").expect(status);
            bench.tidelock("replay run --allow-checkers").expect(0);
        }
    }
}

#[test]
fn what_a_checker_has_found_in_the_project_travels_with_a_sweep() {
    let bench = Bench::default();
    bench.write("project/s.yaml", beside_project("true", "cd db/app && ! grep -rx corrupt data"));
    bench.write("project/data/deep/ledger", "corrupt");
    bench.write("project/secret", "no checker opens this");
    bench.tidelock("sweep project/s.yaml --store store --seeds 1").expect(1).says("1 failed");
    assert!(!bench.store("store").input("no checker opens this").exists());
    assert!(bench.store("store").input("corrupt").exists());
    std::fs::remove_dir_all(bench.path("project")).unwrap();
    bench.tidelock("sweep --store store --seeds 1..3 --allow-checkers").expect(1).says("3 failed");
}

#[test]
fn a_checker_that_wants_more_of_the_project_gets_it_or_is_undecided() {
    let bench = Bench::default();
    (0..1100).for_each(|number| bench.write(&format!("crowd/{number}"), ""));
    bench.write("data/deep/ledger", "corrupt");
    let scenario = beside_project("true", "! grep -rx corrupt db");
    bench.run(&scenario, "many", "").expect(1).says("deep/ledger:corrupt");
    bench.write("data/deep/ledger", "sound");
    bench.run(&scenario, "sound", "").expect(0);
    std::fs::File::create(bench.path("huge")).unwrap().set_len(65 << 20).unwrap();
    bench.run(&scenario, "undecided", "").expect(1).says("could not be shown all of");
    bench.run(&beside_project("true", "test -d db/app"), "modest", "").expect(0);
}

#[test]
fn a_checker_in_node_may_have_a_package_beside_it() {
    let bench = Bench::default();
    bench.write("package.json", "{}");
    bench.write("checks/check.js", "process.exit(0)");
    let scenario = tidelock_tests::alone("true", "")
        + "checks: [{ run: [sh, -c, 'node $TIDELOCK_SCENARIO_FOLDER/checks/check.js'] }]";
    bench.run(&scenario, "run", "").expect(0);
}
