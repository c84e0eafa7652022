//! Ring partitions, reads that wait for the disk, a read-only disk, and errors for a share of the calls.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_tests::Bench;
use tidelock_tests::services::Script;

/// Prints how many whole seconds its command took.
const TIMED: &str =
    "took() { local began=$SECONDS; \"$@\" > /dev/null; echo $((SECONDS - began)); }";

/// `script` runs at 6 s, on a host that has written and synced `table` and `index`, and is then struck by `faults`.
fn reads(script: &str, faults: &str) -> String {
    let text = format!(
        "{TIMED}; [ -e table ] || {{ head -c 1M /dev/zero > table; echo x > index; sync; }}
        sleep $((6 - $(date +%-S))); {script}"
    );
    Script { rest: &format!("faults: [{faults}]"), ..Script::of(&text) }.prints(0)
}

#[test]
fn a_hung_disk_holds_up_the_reads_that_miss_the_page_cache() {
    let (reboot, evict) = ("{ do: crash, at: 2s, for: 1s }", "{ do: evict, at: 2s }");
    let hang = "{ do: hung_disk, at: 5s, for: 21s, must_strike: false }";
    let both = |first: &str| format!("{first}, {hang}");
    let sendfile = "took python3 -ISc 'import os; os.sendfile(1, os.open(\"table\", 0), 0, 9)'";
    for (script, faults, seconds) in [
        ("took cat table", both(reboot), "20"),
        ("took cat table", both(evict), "20"),
        (sendfile, both(evict), "20"),
        ("took cat table", hang.into(), "0"),
        ("dd if=table iflag=nocache count=0 2> /dev/null; took cat table", hang.into(), "20"),
        // Installed files, what has been written since, and what lies beyond the end need no disk.
        ("took cat /etc/passwd; echo y > index; took cat index", both(reboot), "0 0"),
        ("took tail -c +2M table", both(reboot), "0"),
        (
            "took cat index; took cat table",
            both(evict).replace("for: 21s", "for: 21s, files: table"),
            "0 20",
        ),
    ] {
        assert_eq!(reads(script, &faults), seconds, "{script} after {faults}");
    }
}

#[test]
fn a_slow_disk_costs_a_read_its_latency_once_for_each_readahead() {
    let faults = "{ do: evict, at: 2s }, { do: slow_disk, at: 5s, latency: 1s }";
    assert_eq!(reads("took dd if=table bs=4k status=none; took cat table", faults), "8 0");
}

#[test]
fn a_read_that_must_not_wait_for_a_hung_disk_gets_eagain() {
    let read = "import os\ntry: os.preadv(os.open(\"table\", 0), [bytearray(9)], 0, os.RWF_NOWAIT)\nexcept OSError as error: print(error.errno)";
    let faults = "{ do: evict, at: 2s }, { do: hung_disk, at: 5s, must_strike: false }";
    assert_eq!(reads(&format!("python3 -ISc '{read}'"), faults), "11");
}

#[test]
fn a_read_only_disk_refuses_every_change_and_loses_nothing() {
    let program = "import os, time
fd = os.open('old', os.O_RDWR | os.O_CREAT); os.write(fd, b'kept'); os.mkdir('dir'); time.sleep(2)
for call in ['write(fd, b\"x\")', 'ftruncate(fd, 0)', 'posix_fallocate(fd, 0, 9999)', 'fsync(fd)', 'open(\"old\", 1)',
        'open(\"new\", 64)', 'mkdir(\"new\")', 'rmdir(\"dir\")', 'unlink(\"old\")', 'rename(\"old\", \"new\")', 'chmod(\"old\", 0)',
        'symlink(\"old\", \"new\")', 'open(\"old\", 0)', 'open(\"/dev/null\", 1)', 'open(\"/dev/shm/new\", 65)']:
    try: eval('os.' + call); print('ok')
    except OSError as error: print(error.errno)
print(os.statvfs('.').f_flag & os.ST_RDONLY); time.sleep(2)
os.write(fd, b'!'); print(os.pread(fd, 9, 0).decode(), os.statvfs('.').f_flag & os.ST_RDONLY)";
    let bench = Bench::default();
    bench.write("app.py", program);
    let scenario = tidelock_tests::alone("python3", "/scenario/app.py");
    bench
        .run(&(scenario + "faults: [{ do: read_only_disk, at: 1s, for: 2s }]"), "run", "")
        .expect(0);
    let printed = bench.output("run", "host", "stdout").replace('\n', " ");
    assert_eq!(printed, "30 ".repeat(12) + "ok ok ok 1 kept! 0 ");
}

#[test]
fn to_give_up_on_a_read_only_disk_passes_only_if_the_error_is_named() {
    let rest = "faults: [{ do: read_only_disk, at: 1s, for: 2s }]";
    let of = |text| Script { rest, ..Script::of(text) }.run();
    of("sleep 2; echo x > file || exit 1").expect(0);
    of("sleep 2; touch db 2> /dev/null || { echo attempt to write a readonly database; exit 1; }")
        .expect(0);
    of("echo attempt to write a readonly database; exit 1").expect(1);
    of("sleep 2; { echo x > file; } 2> /dev/null || { sleep 0.1; echo a record is missing; exit 1; }")
        .expect(1);
}

#[test]
fn a_share_of_the_calls_fails_and_seeds_differ_in_which() {
    let program = "import os, time
fd = os.open('log', os.O_RDWR | os.O_CREAT); time.sleep(2)
for _ in range(1000):
    try: os.write(fd, b'x'); os.fsync(fd); print(end='.')
    except OSError as error: print(end=str(error.errno))";
    for kind in ["io_error", "failed_sync"] {
        let bench = Bench::default();
        bench.write("app.py", program);
        let fault = format!("faults: [{{ do: {kind}, at: 1s, share: 10% }}]");
        let scenario = tidelock_tests::alone("python3", "/scenario/app.py") + &fault;
        let outputs = ["1", "2"].map(|seed| {
            bench.run(&scenario, seed, &format!("--seed {seed}")).expect(0);
            bench.output(seed, "host", "stdout")
        });
        assert_ne!(outputs[0], outputs[1]);
        assert!(
            outputs.iter().all(|text| (60..140).contains(&text.matches('5').count())),
            "{outputs:?}"
        );
        bench.run(&bench.tidelock("trace scenario 2").expect(0).stdout, "listed", "").expect(0);
        assert_eq!(bench.digest("2"), bench.digest("listed"));
    }
}

fn ring(count: usize, rest: &str) -> String {
    let script = format!(
        "sleep 2; for to in $(seq {count}); do echo > /dev/udp/11.0.0.$to/9; done; sleep 1"
    );
    format!(
        "general: {{ stop_time: 5s }}
hosts: {{ h: {{ count: {count}, ip_addr: 11.0.0.1, processes: [{{ path: bash, args: [-c, '{script}'] }}] }} }}
{rest}"
    )
}

#[test]
fn in_a_ring_each_host_reaches_a_majority_of_its_own() {
    for (count, neighbours) in [(4, 2), (5, 2), (6, 4), (7, 4), (9, 4)] {
        let bench = Bench::default();
        bench.run(&ring(count, "faults: [{ do: ring, at: 1s, for: 3s }]"), "run", "").expect(0);
        let mut reached = BTreeMap::<String, BTreeSet<String>>::new();
        for line in bench.tidelock("trace packets run --json").expect(0).stdout.lines() {
            let packet: serde_json::Value = line.parse().unwrap();
            if packet["dropped"].is_null() {
                let [from, to] = ["src", "dst"].map(|key| packet[key].to_string());
                reached.entry(from.clone()).or_default().extend([from, to]);
            }
        }
        assert!(reached.values().all(|hosts| hosts.len() == neighbours + 1), "{reached:?}");
        assert_eq!(BTreeSet::from_iter(reached.values()).len(), count, "{reached:?}");
        assert_eq!(
            bench.json("run/manifest.json")["tested"]["faults"],
            serde_json::json!(["ring"])
        );
        bench.run(&bench.tidelock("trace scenario run").expect(0).stdout, "listed", "").expect(0);
        assert_eq!(bench.digest("run"), bench.digest("listed"));
    }
}

#[test]
fn mistakes_are_refused_with_advice() {
    for (count, fault, advice) in [
        (3, "do: ring, at: 1s", "at least 4 hosts"),
        (5, "do: ring, at: 1s, pick: 3..5", "at least 4 hosts"),
        (5, "do: ring, on_output: leader", "on_hosts"),
        (5, "do: disk_full, at: 1s, share: 5%", "`share` doesn't go"),
    ] {
        Bench::default()
            .run(&ring(count, &format!("faults: [{{ {fault} }}]")), "run", "")
            .expect(2)
            .says(advice);
    }
}
