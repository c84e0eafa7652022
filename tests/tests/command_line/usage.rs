//! The help, mistyped words, short options and `--quiet`.

use tidelock_tests::Bench;

use crate::bench_with;

const HIDDEN_OPTIONS: [&str; 3] = ["--disturb", "--no-fast-path", "--no-cpuid-faulting"];

#[test]
fn the_help_has_its_commands_in_groups_and_fits_its_width() {
    let bench = Bench::default();
    for asked in ["--help", "-h", "help"] {
        let help = bench.tidelock(asked).expect(0).says("Run and search:\n  run  ").says("--quiet");
        assert!(help.stdout.lines().all(|line| line.chars().count() <= 100), "{}", help.stdout);
    }
    bench.tidelock("").expect(2).says("Start:\n  init  ");
}

#[test]
fn options_that_test_tidelock_itself_are_in_no_help_and_work() {
    let bench = bench_with("echo hello");
    for command in ["run", "replay", "debug", "shell"] {
        let help = bench.tidelock(&format!("{command} --help")).expect(0).stdout;
        assert!(!HIDDEN_OPTIONS.iter().any(|option| help.contains(option)), "{help}");
    }
    bench.tidelock("run s.yaml -o run").expect(0);
    for option in HIDDEN_OPTIONS {
        bench.tidelock(&format!("replay run {option}")).expect(0);
    }
}

#[test]
fn nothing_hidden_is_suggested() {
    let bench = Bench::default();
    bench.tidelock("ru").expect(2).says("'run'");
    bench.tidelock("run s.yaml --sed 1").expect(2).says("'--seed'");
    for (typed, hidden) in [
        ("ru", "run-for"),
        ("help ru", "run-for"),
        ("run-fr", "run-for"),
        ("with-drivr", "with-driver"),
        ("run s.yaml --distrub", "--disturb"),
    ] {
        let said = bench.tidelock(typed).expect(2).stderr;
        assert!(!said.contains(hidden), "{said}");
    }
    let completions = bench.tidelock("completions bash").expect(0).says("shrink").stdout;
    assert!(!completions.contains("with-driver"));
}

#[test]
fn short_options_mean_the_long_ones() {
    let bench = bench_with("exit 1");
    bench.tidelock("run s.yaml -j 1 -o run --profile").expect(1).says("on 1 worker");
    bench.tidelock("replay run -j 2 -o again").expect(0);
    bench.tidelock("sweep s.yaml --seeds 1 -j 1 --store store").expect(1);
    bench.tidelock("fetch store --seed 1 -o fetched").expect(0);
    assert_eq!(
        [bench.digest("again"), bench.digest("fetched")],
        [bench.digest("run"), bench.digest("run")]
    );
    bench.tidelock("run s.yaml -j 0").expect(2).says("--workers");
    bench.tidelock("hunt s.yaml -j 0").expect(2).says("--jobs");
}

#[test]
fn a_quiet_command_that_succeeds_prints_only_its_data() {
    let bench = bench_with("echo hello");
    for (command, data) in [
        ("-q run s.yaml", "digest "),
        ("replay s-1.run --quiet", "identical"),
        ("bundle s-1.run -q", "s-1.run.bundle"),
        ("report s-1.run -q", ""),
        ("sweep s.yaml --seeds 1..2 -q", "2 passed"),
        ("sweep s.yaml --seeds 1..3 -q", "3 passed"),
        ("hunt s.yaml --runs 2 -q", "2 runs"),
        ("results s-sweep.store -q", "passed"),
        ("trace output s-1.run -q", "hello"),
        ("init first -q", ""),
    ] {
        // `Ended` would leave out lines of progress.
        let output = bench.command(command.split(' ')).output().unwrap();
        assert_eq!(
            (output.status.code(), &*String::from_utf8_lossy(&output.stderr)),
            (Some(0), ""),
            "{command}"
        );
        assert!(String::from_utf8_lossy(&output.stdout).contains(data), "{command}");
    }
}

#[test]
fn a_quiet_command_keeps_failures_errors_and_what_was_asked_for() {
    let bench = bench_with("echo hello; exit 3");
    bench.tidelock("run s.yaml -o loud").expect(1).says("note: ");
    let quiet = bench.tidelock("run s.yaml -q --follow").expect(1);
    assert!(!quiet.says("exited with 3").says("host: hello").stderr.contains("note: "));
    bench.tidelock("run s.yaml -q").expect(2).says("error: ").says("choose another --out");
}
