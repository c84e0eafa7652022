//! What the action and its script leave for a CI to keep.

use std::fs;
use std::process::Command;

use tidelock_tests::{Bench, Ended, alone, binary, execute, root};

/// Runs the action's own step on `s.yaml`, into the folder `out`.
fn act(bench: &Bench, arguments: &str) -> Ended {
    let action = fs::read_to_string(root().join("action.yml")).unwrap();
    let step = action.split_once("run: |\n").unwrap().1.split_once("    - ").unwrap().0;
    let mut bash = Command::new("bash");
    bash.args(["-eo", "pipefail", "-c", step]).current_dir(bench.path(""));
    bash.envs([
        ("SCENARIO", "s.yaml"),
        ("OUT", "out"),
        ("CORE_TIME", "1h"),
        ("ARGUMENTS", arguments),
    ]);
    bash.env("GITHUB_ACTION_PATH", root()).env("TIDELOCK", binary("tidelock"));
    execute(bash.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)))
}

#[test]
fn the_failure_is_bundled_and_each_case_replays_without_the_store() {
    // Whichever the first seed draws, it is stopped in one of the two.
    for comparison in ["<", ">="] {
        let bench = Bench::default();
        bench.write("s.yaml", alone("perl", "/scenario/draw.pl"));
        bench.write(
            "draw.pl",
            format!("syscall(101, 0, 0, 0, 0) if rand() {comparison} 0.5; exit 1"),
        );
        act(&bench, "--runs 12 --jobs 1 --keep-going").expect(1);
        bench.tidelock("replay out/failure.bundle").expect(0).says("exited with");
        let xml = fs::read_to_string(bench.path("out/results.xml")).unwrap();
        let commands = Vec::from_iter(xml.split(">tidelock replay ").skip(1));
        assert!(commands.len() == 2 && !xml.contains("fetch"), "{xml}");
        for command in commands {
            let bundle = command.split(['\n', '<']).next().unwrap();
            bench.tidelock(&format!("replay out/{bundle}")).expect(0).says("identical");
        }
    }
}

#[test]
fn a_hunt_that_passes_leaves_no_failure() {
    let bench = Bench::default();
    let hosts = alone("sh", "/scenario/log.sh").replace("processes", "logs: [x.log], processes");
    bench.write("s.yaml", hosts + "checks: [{ must_not_print: bad }]");
    bench.write("log.sh", "[ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] || echo a > x.log");
    act(&bench, "--runs 16 --jobs 1").expect(0).says("undecided");
    assert_eq!(bench.files("out").len(), 3);
}

#[test]
fn the_actions_arguments_may_be_quoted() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("false", ""));
    act(&bench, "--runs 2 --until 'exited").expect(2).says("quote");
    act(&bench, r#"--runs '2' --jobs 1 --until "exited with 1""#).expect(1).says(" 1 found");
}

#[test]
fn the_advice_for_a_checkers_failure_shows_that_failure() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("true", "") + "checks: [{ name: sums, run: [sh, -c, 'exit 7'] }]");
    let command = "replay failure.bundle --allow-checkers";
    act(&bench, "--runs 2 --jobs 1").expect(1).says(command);
    assert!(fs::read_to_string(bench.path("out/results.xml")).unwrap().contains(command));
    bench.tidelock("replay out/failure.bundle").expect(0).says("the run failed check `sums`");
    let allowed = bench.tidelock("replay out/failure.bundle --allow-checkers").expect(0);
    assert_eq!(allowed.says("exit status: 7").stdout.lines().count(), 1);
}

#[test]
fn no_checkers_are_advised_for_another_checks_failure() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("true", "") + "checks: [{ history: linearizable }]");
    act(&bench, "--runs 2 --jobs 1").expect(1).says("replay failure.bundle\n");
}

#[test]
fn a_known_failure_fails_no_job_and_the_bundle_is_of_a_new_one() {
    let bench = Bench::default();
    let checks = "checks: [{ must_not_print: OLD, name: old }, { must_not_print: NEW, name: new }]";
    bench.write("s.yaml", alone("perl", "/scenario/draw.pl") + checks);
    bench.write("known.yaml", "- signature: check `old`");
    bench.write("draw.pl", "print qq(OLD\\n)");
    act(&bench, "--runs 2 --jobs 1 --known known.yaml").expect(0);
    assert!(
        fs::read_to_string(bench.path("out/report.html"))
            .unwrap()
            .contains(r#""standing":"ongoing""#)
    );
    fs::remove_dir_all(bench.path("out")).unwrap();
    bench.write("draw.pl", "print qq(OLD\\n); print qq(NEW\\n) if rand() < 0.2");
    act(&bench, "--runs 30 --jobs 1 --keep-going --known=known.yaml").expect(1);
    bench.tidelock("replay out/failure.bundle").expect(0).says("check `new`");
}
