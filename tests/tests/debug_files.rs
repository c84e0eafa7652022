//! gdb reads the files that the process has mapped, whatever else has had their paths.

use std::process::Command;

use tidelock_tests::{Bench, execute};

/// Each version has its `balance` at another address.
const SOURCE: &str = "#include <unistd.h>
int before[VERSION * 99] = {1}, balance = VERSION * 100;
int main(void) { for (;;) pause(); }";

/// Builds `app1` and `app2`.
fn with_versions(flags: &str) -> Bench {
    let bench = Bench::default();
    bench.write("app.c", SOURCE);
    shell(&bench, &format!("for v in 1 2; do cc -g {flags} -DVERSION=$v -o app$v app.c; done"));
    bench
}

fn shell(bench: &Bench, script: &str) {
    execute(Command::new("sh").args(["-ec", script]).current_dir(bench.path(""))).expect(0);
}

/// What gdb shows of `program` at 5 s, of the first process before that, and of `program` again.
fn balances(bench: &Bench, program: &str, host: &str, faults: &str) -> Vec<String> {
    let scenario = format!(
        "{{ general: {{ stop_time: 9s }}, hosts: {{ db: {{ {host} }} }}, faults: [{faults}] }}"
    );
    bench.run(&scenario, "run", "").expect(0);
    let mut gdb = bench.command("debug run --host db --at 5s -- -nx -batch".split(' '));
    let forward = format!("goto 5s {program}");
    for command in ["print balance", "goto 500ms 1000", "print balance", &forward, "print balance"]
    {
        gdb.args(["-ex", command]);
    }
    let shown = execute(&mut gdb).expect(0).stdout;
    shown
        .lines()
        .filter_map(|line| Some(line.strip_prefix('$')?.split_once(" = ")?.1.into()))
        .collect()
}

fn script(text: &str) -> String {
    format!("processes: [{{ path: sh, args: [-c, '{text}'], expected_final_state: running }}]")
}

const RESTART: &str = "{ do: restart, at: 2s }";

#[test]
fn a_program_that_was_replaced_has_its_own_symbols() {
    for replace in ["mv", "cp"] {
        let host = script(&format!(
            "cd /scenario; test -e seen && {replace} app2 app1; : > seen; exec ./app1"
        ));
        assert_eq!(balances(&with_versions(""), "app1", &host, RESTART), ["200", "100", "200"]);
    }
}

#[test]
fn a_library_that_was_replaced_has_its_own_symbols() {
    for folder in ["/scenario", "."] {
        let bench = with_versions("-shared -fPIC");
        let host = script(&format!(
            "cd /scenario; test -e seen && mv app2 app1; : > seen; LD_PRELOAD={folder}/app1 exec sleep 99"
        ));
        assert_eq!(balances(&bench, "sleep", &host, RESTART), ["200", "100", "200"]);
    }
}

#[test]
fn each_image_of_an_upgraded_host_has_its_own_symbols() {
    let bench = with_versions("-static");
    shell(&bench, "for v in 1 2; do mkdir v$v; mv app$v v$v/app; done");
    let host = "image: v1, versions: { two: { image: v2 } },
                processes: [{ path: /app, expected_final_state: running }]";
    assert_eq!(
        balances(&bench, "app", host, "{ do: upgrade, at: 2s, to: two }"),
        ["200", "100", "200"]
    );
}

#[test]
fn a_debug_file_that_the_guest_has_read_gives_the_symbols() {
    let bench = with_versions("");
    shell(
        &bench,
        "objcopy --only-keep-debug app1 split; objcopy -S --add-gnu-debuglink=split app1",
    );
    let host = script("cd /scenario; read line < split; exec ./app1");
    assert_eq!(balances(&bench, "app1", &host, RESTART), ["100"; 3]);
}

#[test]
fn a_gdb_that_reads_no_xml_gets_the_registers() {
    let bench = with_versions("-static");
    let scenario = format!(
        "{{ general: {{ stop_time: 9s }}, hosts: {{ db: {{ {} }} }} }}",
        script("exec /scenario/app1")
    );
    bench.run(&scenario, "run", "").expect(0);
    let mut gdb =
        bench.command("debug run --host db --at 5s -- -nx -batch -ex backtrace".split(' '));
    execute(gdb.args(["-iex", "set remote target-features-packet off"]))
        .expect(0)
        .says("in main ()");
}
