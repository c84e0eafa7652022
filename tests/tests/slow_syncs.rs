//! A sync that waits for the disk makes safe what was written before it began, and need not save more.

use tidelock_tests::Bench;

/// Appends a record at each of 0, 0.3 and 0.6 s, and syncs after the first two. Each sync takes a second.
const LOG: &str = "
import os, sys, threading, time
size = int(sys.argv[1])
if time.time() % 60 > 2:
    data = open('log', 'rb').read()
    print(sum(data[n * size:][:size] == bytes([n + 1]) * size for n in range(3)))
    sys.exit()
log = os.open('log', os.O_CREAT | os.O_WRONLY | os.O_APPEND)
for n in range(3):
    os.write(log, bytes([n + 1]) * size)
    if n < 2:
        threading.Thread(target=os.fdatasync, args=[log]).start()
    time.sleep(0.3)
time.sleep(99)";

#[test]
fn what_is_written_while_a_sync_waits_may_be_lost() {
    for (size, fault) in [(100, "slow_disk, latency: 1s"), (4096, "hung_disk, for: 1s")] {
        let bench = Bench::default();
        bench.write("log.py", LOG);
        let scenario = format!(
            "general: {{ stop_time: 9s }}
hosts: {{ db: {{ processes: [{{ path: python3, args: -I /scenario/log.py {size} }}] }} }}
faults: [{{ at: 0s, do: {fault} }}, {{ do: crash, at: 2s, for: 1s }}]"
        );
        let records_left = |seed: u32| {
            bench.run(&scenario, &seed.to_string(), &format!("--seed {seed}")).expect(0);
            bench.output(&seed.to_string(), "db", "stdout").trim().parse::<u32>().unwrap()
        };
        assert_eq!((1..=12).map(records_left).min(), Some(2), "{fault}");
    }
}

/// Threads count up in slots that share pages, by calls and through a mapping, and confirm each number once it
/// is synced. After a power cut it prints what the slots have.
const COUNTERS: &str = "
import mmap, os, random, threading, time
file = os.open('slots', os.O_CREAT | os.O_RDWR)
if time.time() % 60 > 3:
    for slot in range(6):
        print('has', slot, int.from_bytes(os.pread(file, 2, slot * 1500), 'little'))
    exit()
os.ftruncate(file, 9000)
memory = mmap.mmap(file, 9000) if random.random() < 0.5 else None
def count(slot):
    for number in range(1, 999):
        if memory and slot % 2:
            memory[slot * 1500 : slot * 1500 + 2] = number.to_bytes(2, 'little')
        else:
            os.pwrite(file, number.to_bytes(2, 'little'), slot * 1500)
        random.choice([os.fsync, os.fdatasync])(file)
        os.write(1, b'confirmed %d %d\\n' % (slot, number))
        time.sleep(random.random() / 5)
for slot in range(6):
    threading.Thread(target=count, args=[slot]).start()";

#[test]
fn syncs_that_overtake_each_other_lose_nothing_that_they_confirm() {
    let bench = Bench::default();
    bench.write("counters.py", COUNTERS);
    let scenario = r#"
general: { stop_time: 9s }
hosts: { db: { processes: [{ path: python3, args: -I /scenario/counters.py }] } }
faults:
  - { do: slow_disk, at: 0s, latency: 20ms }
  - { do: slow_disk, at: 1s..2s, for: 100ms, latency: 600ms }
  - { do: hung_disk, at: 1s..2s, for: 200ms }
  - { do: crash, at: 1500ms..2900ms, for: 2s }
checks:
  - run: [sh, -c, "awk '/^conf/ { owed[$2] = $3 } /^has/ && $3 >= owed[$2] { kept++ } END { exit kept != 6 }' db/*.stdout"]"#;
    bench.write("s.yaml", scenario);
    bench.tidelock("sweep s.yaml --store store --jobs 2 --seeds 1..100").expect(0);
}

/// Syncs pages of a large mapping one by one. After a power cut it prints how many have their byte.
const PAGES: &str = "
import mmap, os, time
file = os.open('/var/tmp/pages', os.O_CREAT | os.O_RDWR)
if time.time() % 60 > 20:
    print(os.read(file, 64 << 20).count(2))
    exit()
os.write(file, bytes([1]) * (64 << 20))
memory = mmap.mmap(file, 0)
os.fsync(file)
for start in range(0, 5000 * 4096, 4096):
    memory[start] = 2
    memory.flush(start, 4096)
time.sleep(99)";

/// To compare the whole file for each page would take several times the budget.
#[test]
fn a_slow_msync_submits_only_its_range() {
    let bench = Bench::default();
    bench.write("pages.py", PAGES);
    let scenario = "general: { stop_time: 30s, cpu_budget: 60s }
hosts: { db: { processes: [{ path: python3, args: -I /scenario/pages.py }] } }
faults: [{ do: slow_disk, at: 0s, latency: 1ms }, { do: crash, at: 20s, for: 1s }]";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "db", "stdout").trim(), "5000");
}

/// Begins a `sync` that takes a second, and meanwhile appends to its file and to another. After a power cut
/// it prints what the two have.
const OVERTAKEN: &str = "
import ctypes, os, sys, threading, time
if time.time() % 60 > 4:
    print([open(name, 'rb').read().rstrip(bytes(1)).decode() for name in ['log', 'other']])
    sys.exit()
log, other = [os.open(name, os.O_CREAT | os.O_WRONLY | os.O_APPEND) for name in ['log', 'other']]
os.sync()
time.sleep(2)
os.write(log, b'a')
threading.Thread(target=lambda: SYNC).start()
time.sleep(0.3)
os.write(log, b'c')
os.write(other, b'd')
time.sleep(99)";

#[test]
fn no_kind_of_sync_saves_what_is_written_while_it_waits() {
    for (sync, least) in [
        ("os.sync()", "a"),
        ("ctypes.CDLL(None).syncfs(log)", "a"),
        ("os.write(os.open('log', os.O_WRONLY | os.O_APPEND | os.O_SYNC), b'b')", "ab"),
        ("os.pwritev(log, [b'b'], -1, os.RWF_DSYNC)", "ab"),
    ] {
        let bench = Bench::default();
        bench.write("log.py", OVERTAKEN.replace("SYNC", sync));
        let scenario = "general: { stop_time: 9s }
hosts: { db: { count: 120, processes: [{ path: python3, args: -IS /scenario/log.py }] } }
faults: [{ do: slow_disk, at: 1s, latency: 1s }, { do: crash, at: 4s, for: 1s }]";
        bench.run(scenario, "run", "").expect(0);
        let left = Vec::from_iter(
            (0..120).map(|host| bench.output("run", &format!("db{host}"), "stdout")),
        );
        assert!(
            left.iter().all(|files| files.starts_with(&format!("['{least}"))),
            "{sync}: {left:?}"
        );
        assert!(left.iter().any(|files| !files.contains('c')), "{sync}");
        assert!(left.iter().any(|files| !files.contains('d')), "{sync}");
    }
}

/// Copies 5 MiB in several ways, and prints how many seconds each takes. After a power cut it checks the copies.
const COPIES: &str = "
import os, time
data = bytes(range(256)) * (5 << 12)
if time.time() % 60 > 30:
    print(all(open(name, 'rb').read() == data for name in '1245'))
    exit()
open('source', 'wb').write(data)
ends = [(os.O_DIRECT, os.O_DIRECT), (os.O_DIRECT, os.O_SYNC), (0, os.O_DSYNC)]
for name, (reading, writing) in enumerate(ends * 2):
    source, sink = os.open('source', reading), os.open(str(name), os.O_CREAT | os.O_WRONLY | writing)
    began = time.time()
    done = os.copy_file_range(source, sink, 9 << 20) if name < 3 else os.sendfile(sink, source, None, 9 << 20)
    assert done == len(data) == os.lseek(sink, 0, os.SEEK_CUR)
    print(round(time.time() - began), end=' ', flush=True)
time.sleep(99)";

#[test]
fn a_copy_waits_once_for_its_direct_ends_and_once_for_its_sync() {
    let bench = Bench::default();
    bench.write("copies.py", COPIES);
    let scenario = "general: { stop_time: 40s }
hosts: { db: { processes: [{ path: python3, args: -I /scenario/copies.py }] } }
faults: [{ do: slow_disk, at: 0s, latency: 1s }, { do: crash, at: 9s, for: 25s }]";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "db", "stdout"), "1 2 1 1 2 1 True\n");
}

/// To compare the whole file at each sync would end the attempt with no result.
#[test]
fn a_sync_of_a_whole_mapping_compares_only_what_was_stored_into() {
    let bench = Bench::default();
    let syncs = [("memory.flush(start, 4096)", "memory.flush()"), ("5000", "16000")];
    bench.write("pages.py", tidelock_tests::edited(PAGES, &syncs));
    let scenario = "general: { stop_time: 30s, cpu_budget: 30s }
hosts: { db: { processes: [{ path: python3, args: -I /scenario/pages.py }] } }
faults: [{ do: crash, at: 20s, for: 1s }]";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "db", "stdout").trim(), "16000");
}

#[test]
fn a_name_that_is_made_while_its_directorys_sync_waits_may_be_lost() {
    let bench = Bench::default();
    let script = "test -e early && exec ls; touch early; sync . & sleep 0.3; touch late; sleep 99";
    let scenario = format!(
        "general: {{ stop_time: 9s }}
hosts: {{ db: {{ count: 60, processes: [{{ path: sh, args: [-c, '{script}'] }}] }} }}
faults: [{{ do: slow_disk, at: 0s, latency: 1s }}, {{ do: crash, at: 2s, for: 1s }}]"
    );
    bench.run(&scenario, "run", "").expect(0);
    assert!((0..60).any(|host| bench.output("run", &format!("db{host}"), "stdout") == "early\n"));
}

#[test]
fn a_sync_that_fails_loses_nothing_that_was_written_while_it_waited() {
    let bench = Bench::default();
    let program = "import os, threading, time
file = os.open('log', os.O_CREAT | os.O_RDWR)
if time.time() % 60 > 4:
    print([os.pread(file, 1, page << 12)[0] for page in range(3)])
    exit()
os.pwrite(file, bytes([1]) * 8192, 0)
threading.Timer(0.3, os.pwrite, [file, bytes([2]) * 8192, 4096]).start()
try:
    os.fsync(file)
except OSError:
    os.fsync(file)
time.sleep(99)";
    bench.write("log.py", program);
    let scenario = "general: { stop_time: 9s }
hosts: { db: { processes: [{ path: python3, args: -IB /scenario/log.py }] } }
faults:
  - { do: slow_disk, at: 0s, latency: 1s }
  - { do: failed_sync, at: 0s, for: 1500ms }
  - { do: crash, at: 4s, for: 1s }";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "db", "stdout"), "[0, 2, 2]\n");
}

#[test]
fn a_write_that_waits_for_the_disk_cannot_be_cancelled() {
    let bench = Bench::with_program("ring_canceller");
    let scenario = "general: { stop_time: 9s }
hosts: { db: { processes: [{ path: ./ring_canceller }] } }
faults: [{ do: slow_disk, at: 0s, latency: 1s }]";
    bench.run(scenario, "run", "").expect(0);
    let expected = "request: 1=4 2=EALREADY\ntimeout: 1=4 2=EALREADY\ncall: 1=4\n";
    assert_eq!(bench.output("run", "db", "stdout"), expected.repeat(2));
}
