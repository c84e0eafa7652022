//! What the trace and the digest notice.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use tidelock_protocol::layout::{CATALOG, CODE_CACHE, HEAP, SHIM};
use tidelock_tests::{Bench, alone, execute};

fn flipping(way: &str, place: usize) -> String {
    format!(
        "
general: {{ stop_time: 1s }}
hosts:
  source: {{ ip_addr: 10.0.0.1, processes: [{{ path: ./flipper, args: {way} {place:04} }}] }}
  target: {{ ip_addr: 10.0.0.2, processes: [] }}
"
    )
}

#[test]
fn a_flipped_bit_changes_the_digest_and_diff_names_what_moved_it() {
    let bench = Bench::with_program("flipper");
    // With no way of moving it, the bit is in no buffer or payload. So nothing else gives it away.
    for place in [0, 1] {
        bench.run(&flipping("keep", place), &format!("keep{place}"), "").expect(0);
    }
    assert_eq!(bench.digest("keep0"), bench.digest("keep1"));

    for (way, mover) in [
        ("write", "write("),
        ("read", "read("),
        ("sendfile", "sendfile("),
        ("null", "write("),
        ("pipe", "sendfile("),
    ] {
        let mut digests = BTreeSet::new();
        for place in [0, 1, 7, 8, 111, 112, 1471, 1472, 2983, 2984, 2999] {
            let run = format!("{way}{place}");
            bench.run(&flipping(way, place), &run, "").expect(0);
            assert!(digests.insert(bench.digest(&run)), "{run}");
        }
        let difference = bench.tidelock(&format!("diff {way}0 {way}1")).expect(1).stdout;
        let is_named = |line: &str| line.starts_with("+ ") && line.contains(mover);
        assert!(difference.lines().any(is_named), "{difference}");
    }
}

#[test]
fn digest_only_gives_the_same_digest_and_verdict_but_no_run() {
    const SCENARIO: &str = "
general: { stop_time: 5s }
hosts:
  host: { processes: [{ path: sh, args: [-c, 'for n in $(seq 30000); do echo line $n; done; echo kept >file'] }] }
checks:
  - { must_print: '^line 1$' }
  - { must_not_print: '^line 29999$' }
";
    let bench = Bench::default();
    bench.run(SCENARIO, "full", "").expect(1);
    bench.run(SCENARIO, "brief", "--digest-only").expect(1).says("not a finished run");
    let (full, brief) = (bench.json("full/manifest.json"), bench.json("brief/digest-only.json"));
    for field in ["digest", "hosts", "outcome", "failures"] {
        assert_eq!(brief[field], full[field]);
    }
    assert_eq!(full["failures"].as_array().unwrap().len(), 1);
    assert_eq!(bench.output("brief", "host", "stdout"), bench.output("full", "host", "stdout"));
    assert!(bench.path("brief/hosts/host/file").exists());
    assert!(
        !bench.path("brief/manifest.json").exists() && !bench.path("brief/trace/blocks").exists()
    );

    bench.tidelock("replay brief").expect(0);
    bench.tidelock("replay brief --host host").expect(0);
    bench.tidelock("replay brief --out again").expect(0);
    bench.tidelock("verify again").expect(0);
    for is_disguised in [false, true] {
        if is_disguised {
            bench.write(
                "brief/manifest.json",
                fs::read(bench.path("brief/digest-only.json")).unwrap(),
            );
        }
        for command in
            ["verify", "diff full", "trace syscalls", "report --out r.html", "bundle --out b"]
        {
            bench.tidelock(&format!("{command} brief")).expect(2).says("--digest-only");
        }
    }
}

#[test]
fn a_wild_write_into_the_records_leaves_no_run() {
    let bench = Bench::with_program("flipper");
    let scenario = alone("./flipper", &format!("scribble {}", HEAP.start));
    bench.run(&scenario, "run", "").expect(4).says("overwritten");
    assert!(!bench.path("run").exists());
}

#[test]
fn the_shims_state_is_at_no_fixed_address() {
    let bench = Bench::with_program("flipper");
    // Where the control block, the mailbox and the heap once were, and a gap in the shim's data.
    for kib in [9 << 10, 966 << 10, 968 << 10, (8 << 10) + 800] {
        let scenario = alone("./flipper", &format!("poke {}", SHIM.start + (kib << 10)));
        bench.run(&scenario, &format!("poke{kib}"), "").expect(1).says("signal 11");
    }
    let beyond_use = alone("./flipper", &format!("stray {}", HEAP.start + (64 << 20)));
    let places = ["first", "second", "third"].map(|run| {
        bench.run(&beyond_use, run, "").expect(1).says("signal 11");
        bench.output(run, "host", "stdout")
    });
    assert!(places.iter().any(|place| *place != places[0]), "{places:?}");
}

#[test]
fn the_unused_parts_of_the_code_cache_and_the_catalog_fault() {
    let bench = Bench::with_program("flipper");
    let stores = [64, 200, 1023].map(|mib| format!("stray {}", CODE_CACHE + (mib << 20)));
    let load = format!("peek {}", CATALOG.offsets().start + (1 << 20));
    for (index, arguments) in stores.iter().chain([&load]).enumerate() {
        let scenario = alone("./flipper", arguments);
        let counted = scenario.replace("{ processes", "{ execution: counted, processes");
        bench.run(&counted, &format!("run{index}"), "").expect(1).says("signal 11");
    }
}

const DIALING: &str = "
general: { stop_time: 5s }
hosts:
  client: { ip_addr: 10.0.0.1, processes: [{ path: ./dialer }] }
  server: { ip_addr: 10.0.0.2, processes: [{ path: ./dialer, args: serve }] }
checks: [{ must_not_print: lost }]
";

#[test]
fn a_replay_shows_addresses_flags_structures_and_data() {
    let bench = Bench::with_program("dialer");
    bench.run(DIALING, "run", "").expect(1);
    let list = |options| bench.tidelock(&format!("trace syscalls run {options}")).expect(0).stdout;
    let (plain, replayed) = (list("--host client"), list("--host client --replay"));
    assert!(plain.contains("socket(AF_INET, SOCK_STREAM|SOCK_CLOEXEC, 0) = 3"), "{plain}");
    assert_eq!(plain.lines().count(), replayed.lines().count());
    for call in [
        "clock_nanosleep(CLOCK_REALTIME, 0, {tv_sec=0, tv_nsec=5000000}, ",
        "connect(3<server:7000>, {sa_family=AF_INET, sin_port=7000, sin_addr=10.0.0.2 /* server */}, 16) = 0",
        r#"writev(3<server:7000>, [{iov_base="pi", iov_len=2}, {iov_base="ng\n", iov_len=3}], 2) = 5"#,
        "poll([{fd=3, events=POLLIN, revents=POLLIN}], 1, -1) = 1",
        r#"recvfrom(3<server:7000>, "ping\n", 200, MSG_PEEK, NULL, NULL) = 5"#,
        r#"["true", "an argument"]"#,
    ] {
        assert!(replayed.contains(call), "no {call} in\n{replayed}");
    }
    let read = list("--host server --replay --call read --from 1ms --json");
    let read: serde_json::Value = serde_json::from_str(&read).unwrap();
    assert_eq!(read["pointees"], serde_json::json!([null, r#""ping\n""#, null]));
    bench.tidelock("trace syscalls run --host client,server --replay").expect(2);
}

#[test]
fn a_failure_names_the_hosts_behind_its_addresses() {
    let bench = Bench::with_program("dialer");
    bench.run(DIALING, "run", "").expect(1).says("\n  (10.0.0.2 is server)\n");
    assert!(!bench.json("run/manifest.json")["signature"].to_string().contains("server"));
}

#[test]
fn a_call_that_waits_when_its_thread_is_ended_is_in_the_trace_once() {
    let thread = "import os, threading, time\n\
                  threading.Thread(target=os.read, args=(os.pipe()[0], 777)).start(); time.sleep(1)\n";
    let ways = [
        ("os.read(os.pipe()[0], 777)", "{ do: kill, at: 3s, hosts: host }", 2),
        ("os.read(os.pipe()[0], 777)", "{ do: crash, at: 3s, hosts: host }", 2),
        ("os.read(os.pipe()[0], 777)", "", 2),
        ("os._exit(0)", "", 1),
        ("os.execv('/bin/true', ['true'])", "", 1),
    ];
    for (ending, fault, expected) in ways {
        let bench = Bench::default();
        bench.write("app.py", format!("{thread}{ending}"));
        let scenario = alone("python3", "/scenario/app.py") + &format!("faults: [{fault}]");
        bench.run(&scenario, "run", "");
        let calls = bench.tidelock("trace syscalls run").expect(0).stdout;
        assert_eq!(calls.matches(", 777) <still waiting").count(), expected, "{ending} {fault}");
        bench.tidelock("report run --out report.html").expect(0);
        let report = fs::read_to_string(bench.path("report.html")).unwrap();
        assert_eq!(report.contains("still waiting, "), fault.is_empty() && expected == 2);
    }
}

#[test]
fn an_unsupported_program_stops_the_run_also_if_the_scenario_itself_starts_it() {
    let bench = Bench::default();
    bench.write("old.s", ".globl _start; _start: mov $1, %eax; xor %ebx, %ebx; int $0x80\n");
    let mut build = Command::new("cc");
    execute(
        build.args("-m32 -nostdlib -static -o old old.s".split(' ')).current_dir(bench.path("")),
    )
    .expect(0);
    bench.run(&alone("./old", ""), "program", "").expect(3).says("execve:ia32");
    let probed = alone("sleep", "99").replace("args:", "ready: { run: ./old }, args:");
    bench.run(&probed, "probe", "").expect(3).says("execve:ia32");
    let absent = alone("./old", "").replace("{ processes", "{ absent: ['*'], processes");
    bench.run(&absent, "absent", "").expect(1).says("127");
}
