//! Hard links among the files that a host starts with are one file, and only a run that changes it depends on that.

use std::fs;
use std::process::Command;

use tidelock_tests::{Bench, alone, binary, execute};

/// Makes `folder` what `programs/hard_links.c` expects.
fn install(bench: &Bench, folder: &str) {
    let path = |name| bench.path(format!("{folder}/{name}"));
    bench.write(&format!("{folder}/deep/three"), "old");
    bench.write(&format!("{folder}/twin"), "old");
    for name in ["one", "two"] {
        fs::hard_link(path("deep/three"), path(name)).unwrap();
    }
}

/// A host that runs `script` in `/data`, which is a bind of `data`, as `/again` is.
fn scenario(script: &str) -> String {
    format!(
        "general: {{ stop_time: 20s }}
hosts:
  host:
    files: {{ /data: {{ bind: data }}, /again: {{ bind: data }} }}
    processes: [{{ path: sh, args: [-c, 'cd /data; {script}'] }}]\n"
    )
}

#[test]
fn whatever_first_changes_a_linked_file_does_as_on_linux() {
    let bench = Bench::with_program("hard_links");
    install(&bench, "data");
    let cases = "write truncate readers compare reread watch chmod unlink replace rename move move_own lock";
    for case in cases.split(' ') {
        let real = Bench::default();
        install(&real, "data");
        let mut on_linux = Command::new(bench.path("hard_links"));
        let expected = execute(on_linux.arg(case).current_dir(real.path("data"))).expect(0).stdout;
        bench.run(&scenario(&format!("/scenario/hard_links {case}")), case, "").expect(0);
        assert_eq!(bench.output(case, "host", "stdout"), expected, "{case}");
    }
}

#[test]
fn a_change_to_links_that_were_shown_as_different_files_stops_the_run() {
    let bench = Bench::default();
    install(&bench, "data");
    let scripts = [
        "cp one two",
        "cp deep/three one",
        "mv one two",
        "test one -ef two || cat one >two",
        "test $(stat -c %i one) = $(stat -c %i two) || cat one >two",
        "stat one two; chmod 600 one; cp one two",
    ];
    for (index, script) in scripts.into_iter().enumerate() {
        bench.run(&scenario(script), &format!("run{index}"), "").expect(3).says("SplitHardLink");
    }
}

#[test]
fn links_keep_the_numbers_that_were_shown_and_ordinary_work_goes_on() {
    let bench = Bench::default();
    install(&bench, "data");
    let scripts = [
        "cat one two; echo new >one; grep new two && ! cp one two && grep new one",
        "old=$(stat -c %i two); echo new >one; test $old = $(stat -c %i one)",
        "old=$(stat -c %i one two); chmod 600 one; test \"$old\" = \"$(stat -c %i one two)\"",
        "ls -lR; cp one twin && cp two new && rm -r one deep && echo new >two",
    ];
    for (index, script) in scripts.into_iter().enumerate() {
        bench.run(&scenario(script), &format!("run{index}"), "").expect(0);
    }
}

#[test]
fn links_stay_within_their_mount_and_outlast_a_power_cut() {
    let bench = Bench::default();
    install(&bench, "data");
    fs::hard_link(bench.path("data/one"), bench.path("outside")).unwrap();
    let script = "test -e mark && exec cat deep/three /again/two /scenario/outside
        echo new >one; stat -c %h one; rm one; touch mark; sync; sleep 99";
    let faults = "faults: [{ do: crash, at: 5s, for: 1s }]";
    bench.run(&(scenario(&script.replace('\n', ";")) + faults), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "3\nnew\noldold");
}

#[test]
fn only_a_run_that_changes_a_file_depends_on_its_links() {
    let bench = Bench::default();
    install(&bench, "data");
    bench.run(&scenario("cat one two; stat -c %h.%i one two"), "reader", "").expect(0);
    bench.run(&scenario("echo new >one; cat two"), "writer", "").expect(0);
    bench.tidelock("bundle writer --out writer.bundle").expect(0);
    bench.tidelock("sweep scenario.yaml --seeds 1..2 --store store").expect(0);
    bench.tidelock("fetch store --seed 2 --out swept").expect(0);
    assert_eq!(bench.output("swept", "host", "stdout"), "new\n");

    fs::remove_file(bench.path("data/two")).unwrap();
    bench.write("data/two", "old");
    bench.tidelock("replay reader").expect(0);
    bench.tidelock("replay writer").expect(2).says("/scenario/data/one was a hard link to");
    bench.tidelock("replay writer.bundle").expect(0);
}

#[test]
fn another_name_hides_no_change_to_a_shared_volume() {
    let bench = Bench::default();
    install(&bench, "data");
    let cases = [
        ("echo new >one", "cat two", 3),
        ("echo new >>one", "cat deep/three", 3),
        ("chmod 600 one", "stat two", 3),
        ("flock one sleep 5", "flock -n two true", 3),
        ("echo new >one", "cat twin; ls", 0),
        ("cat one", "cat two", 0),
    ];
    for (index, (first, second, status)) in cases.into_iter().enumerate() {
        let scenario = format!(
            "general: {{ stop_time: 20s }}
x-files: &files {{ /data: {{ bind: data, shared: volume }} }}
hosts:
  a: {{ files: *files, processes: [{{ path: sh, args: [-c, 'cd /data; {first}'] }}] }}
  b: {{ files: *files, processes: [{{ path: sh, args: [-c, 'cd /data; sleep 2; {second}'] }}] }}"
        );
        let ended = bench.run(&scenario, &format!("run{index}"), "").expect(status);
        ended.says(if status == 0 { "passed" } else { "SharedVolume" });
    }
}

#[test]
fn a_backups_link_to_one_of_the_machines_files_is_no_input() {
    let bench = Bench::default();
    let script = "echo new >/opt/app/etc/one; grep new /opt/app/two";
    bench.write(
        "s.yaml",
        alone("sh", &format!("-c '{script}'")).replace("host: {", "host: { user: root,"),
    );
    let script = r#"mount -t tmpfs none /opt && mkdir -p /opt/app/etc /opt/backup || exit
        echo old > /opt/app/etc/one && ln /opt/app/etc/one /opt/app/two
        "$0" run s.yaml --out run && ln /opt/app/two /opt/backup/three && "$0" replay run"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(binary("tidelock"));
    command.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)).current_dir(bench.path(""));
    execute(&mut command).expect(0).says("identical");
}
