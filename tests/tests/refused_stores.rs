//! No process is blamed for the `SIGBUS` with which `disk_full` refuses its store, and that excuses nothing else.

use std::process::Command;

use tidelock_tests::{Bench, execute};

fn scenario(process: &str) -> String {
    format!(
        "general: {{ stop_time: 30s }}
hosts: {{ db: {{ processes: [{{ {process}, expected_final_state: running }}] }} }}
faults: [{{ do: disk_full, at: 1900ms, for: 8s }}]"
    )
}

#[track_caller]
fn assert_comes_back(bench: &Bench, out: &str, process: &str) {
    bench.run(&scenario(process), out, "").expect(0).says("after an error of the disk");
    bench.tidelock(&format!("trace output {out}")).expect(0).says("stored");
}

#[test]
fn a_service_that_ends_of_the_signal_comes_back() {
    let bench = Bench::with_program("refused_store");
    for answer in ["die", "exit", "abort", "slow"] {
        assert_comes_back(&bench, answer, &format!("path: ./refused_store, args: {answer}"));
        let script = format!("path: sh, args: [-c, '/scenario/refused_store {answer}; exit $?']");
        assert_comes_back(&bench, &format!("wrapped-{answer}"), &script);
    }
    let script = "path: bash, args: [-c, '/scenario/refused_store die || exit 1']";
    assert_comes_back(&bench, "named", script);
}

#[test]
fn what_follows_the_signal_is_still_judged() {
    let bench = Bench::with_program("refused_store");
    for (answer, end) in [
        ("frail", "exited with 9"),
        ("assert", "Assertion"),
        ("overrun", "SIGBUS"),
        ("crash", "SIGSEGV"),
        ("late", "exited with 8"),
    ] {
        let process = format!("path: ./refused_store, args: {answer}");
        bench.run(&scenario(&process), answer, "").expect(1).says(end);
    }
}

#[test]
fn a_probe_may_die_of_the_signal() {
    let bench = Bench::with_program("refused_store");
    let probe = "[sh, -c, 'timeout 2.5 /scenario/refused_store die; test $? = 124']";
    let process = format!("path: sleep, args: 99, ready: {{ run: {probe}, timeout: 5s }}");
    bench.run(&scenario(&process), "run", "").expect(0);
}

#[test]
fn pythons_report_of_the_signal_is_excused() {
    let bench = Bench::default();
    bench.write(
        "main.py",
        "import mmap, os, time
file = os.open('table', os.O_CREAT | os.O_RDWR)
os.ftruncate(file, 4096)
time.sleep(2)
mmap.mmap(file, 0)[0] = 1
print('stored')
time.sleep(99)",
    );
    assert_comes_back(&bench, "run", "path: python3, args: -IBu -X faulthandler /scenario/main.py");
}

#[test]
fn gos_report_of_the_signal_is_excused() {
    let bench = Bench::default();
    bench.write(
        "store.go",
        r#"package main
import ("os"; "syscall"; "time")
func main() {
    for i := 0; i < 500; i++ { go time.Sleep(time.Hour) }
    file, _ := os.Create("table")
    file.Truncate(4096)
    page, _ := syscall.Mmap(int(file.Fd()), 0, 4096, syscall.PROT_WRITE, syscall.MAP_SHARED)
    time.Sleep(2 * time.Second)
    page[0] = 1
    println("stored")
    time.Sleep(time.Hour)
}"#,
    );
    execute(Command::new("go").args(["build", "store.go"]).current_dir(bench.path(""))).expect(0);
    assert_comes_back(&bench, "run", "path: ./store");
}
