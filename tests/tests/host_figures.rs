//! What a host's `/proc` and control group say, where no native run of the test could say the same.

use tidelock_tests::{Bench, alone, counted, edited};

fn passes_as_root(program: &str) {
    let bench = Bench::default();
    bench.write("main.py", program);
    let scenario = "general: { stop_time: 60s }
hosts: { host: { user: root, processes: [{ path: python3, args: -I /scenario/main.py }] } }";
    bench.run(scenario, "run", "").expect(0);
}

#[test]
fn the_control_group_counts_living_and_ended_processes() {
    passes_as_root(
        "import os, time
figure = lambda name, word=0: int(open('/sys/fs/cgroup/' + name).read().split()[word])
before = figure('memory.current')
if not os.fork():
    held = bytearray(80 << 20)
    assert figure('memory.stat', 1) >= figure('memory.current') - before >= len(held)
    while time.process_time() < 0.01:
        os.stat('/')
    os._exit(0)
assert os.wait()[1] == 0
assert 0 < figure('memory.current') < 80 << 20 < figure('memory.peak')
assert figure('pids.peak') == figure('pids.current') + 1
assert (0.01 + time.process_time()) * 1e6 <= figure('cpu.stat', 1) + 1",
    );
}

/// That is how Linux 6.1 answers. Later ones give `ESRCH`.
#[test]
fn root_finds_a_zombies_memory_empty() {
    passes_as_root(
        "import os
child = os.fork() or os._exit(0)
os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
assert [open(f'/proc/{child}/{name}', 'rb').read() for name in ['environ', 'auxv']] == [b'', b'']",
    );
}

const FREE: &str = "import ctypes, mmap, os, re, time
figure = lambda name, file='meminfo': int(re.findall(name + r':? +(\\d+)', open('/proc/' + file).read())[0])
def free():
    info = (ctypes.c_long * 16)()
    ctypes.CDLL(None).sysinfo(info)
    return [figure('MemFree') >> 10, figure('MemAvailable') >> 10, info[5] >> 20, figure('nr_free_pages', 'vmstat') >> 8]
def fill(pages, mib):
    pages[:mib << 20:4096] = b'x' * (mib << 8)
first = free()
def has_fallen(mib):
    assert all(abs(before - now - mib) < 8 for before, now in zip(first, free())), (mib, first, free())
";

#[test]
fn free_memory_falls_by_what_any_process_touches_and_counts_inherited_pages_once() {
    passes_as_root(&format!(
        "{FREE}
private, shared = mmap.mmap(-1, 200 << 20, mmap.MAP_PRIVATE), mmap.mmap(-1, 50 << 20)
has_fallen(0)
fill(private, 40)
has_fallen(40)
switches = figure('ctxt', 'stat')
for child in range(3):
    if not os.fork():
        fill(shared, 30)
        fill(own := mmap.mmap(-1, 99 << 20, mmap.MAP_PRIVATE), 20)
        time.sleep(2)
        os._exit(0)
time.sleep(1)
has_fallen(40 + 30 + 3 * 20)
time.sleep(2)
private.close(), shared.close()
has_fallen(0)
assert figure('ctxt', 'stat') >= switches + 5"
    ));
}

#[test]
fn only_writes_to_files_on_the_disk_count_as_its_traffic() {
    passes_as_root(
        "import os, resource
written = lambda: int(open('/proc/self/io').read().split()[11])
before = written()
for path in 'file', '/dev/shm/file', '/dev/null', '/dev/stdout':
    os.write(os.open(path, os.O_WRONLY | os.O_CREAT), b'line\\n' * 1000)
assert written() == before + 5000
assert resource.getrusage(resource.RUSAGE_SELF).ru_oublock == -(-written() // 512)",
    );
}

/// Every figure goes into the digest. The process asks until its looks are rationed, and fits the
/// small budget only if its pages are parked.
#[test]
fn the_figures_are_the_same_however_the_run_is_computed() {
    let bench = Bench::default();
    let program = format!(
        "{FREE}
import resource, threading
def grow():
    pages = mmap.mmap(-1, 400 << 20, mmap.MAP_PRIVATE)
    for step in range(40):
        pages[step * 5 << 20:(step * 5 + 3) << 20:4096] = b'x' * (3 << 8)
        print(free(), resource.getrusage(resource.RUSAGE_SELF), *(open('/proc/self/' + name).read() for name in ['status', 'io']))
        time.sleep(0.05)
for thread in range(2):
    threading.Thread(target=grow).start()"
    );
    bench.write("main.py", program);
    let plain = edited(
        &alone("python3", "-I /scenario/main.py"),
        &[("{ processes", "{ count: 2, processes")],
    );
    for (name, scenario) in [("counted", counted(&plain)), ("plain", plain)] {
        bench.run(&scenario, name, "--workers 1").expect(0);
        let squeezed = edited(&scenario, &[("general: {", "general: { memory_budget: 300 MiB,")]);
        let ways = [
            (&scenario, "--no-fast-path --workers 2 --disturb"),
            (&scenario, "--pack"),
            (&scenario, "--snapshot 1s"),
            (&scenario, "--snapshot 1s"),
            (&squeezed, ""),
        ];
        for (index, (scenario, options)) in ways.into_iter().enumerate() {
            let other = format!("{name}{index}");
            let said = bench.run(scenario, &other, options).expect(0).stderr;
            assert_eq!(said.contains("began at its snapshot"), index == 3, "{said}");
            assert_eq!(
                bench.output(&other, "host1", "stdout"),
                bench.output(name, "host1", "stdout")
            );
        }
    }
}

/// Fills so many MiB of 200 in pieces of 64 KiB with zeros, reads the rest, and prints what that adds to its figures.
const ZEROS: &str = "import ctypes, mmap, os, sys, time
def figures():
    free = os.sysconf('SC_AVPHYS_PAGES')
    return int(open('/proc/self/statm').read().split()[1]) >> 8, -free >> 8
before = figures()
pages = mmap.mmap(-1, 200 << 20, getattr(mmap, sys.argv[2]))
for piece in range(int(sys.argv[1]) * 16):
    pages[piece << 17:(piece << 17) + (64 << 10)] = bytes(64 << 10)
assert pages.find(b'x') < 0
time.sleep(2)
print(*((after - before + 5) // 10 * 10 for before, after in zip(before, figures())))";

#[test]
fn pages_that_were_filled_with_zeros_are_resident_however_the_run_is_computed() {
    stored_zeros_are_resident("MAP_PRIVATE", "110 MiB");
}

/// Shared memory can't be parked, and reading it fills it.
#[test]
fn so_is_shared_memory_that_was_filled_with_zeros() {
    stored_zeros_are_resident("MAP_SHARED", "400 MiB");
}

fn stored_zeros_are_resident(flag: &str, budget: &str) {
    let bench = Bench::default();
    bench.write("main.py", ZEROS);
    let scenario = alone("python3", &format!("-I /scenario/main.py 90 {flag}"));
    let with_budget = format!("general: {{ memory_budget: {budget},");
    let squeezed = edited(&scenario, &[("general: {", &with_budget)]);
    bench.run(&scenario, "plain", "").expect(0);
    assert_eq!(bench.output("plain", "host", "stdout"), "90 90\n");
    bench.tidelock("replay plain --host host").expect(0);
    // The first attempts of these have lost the zeros, to a snapshot or to parking, when the program asks.
    let ways = [
        (&scenario, "--snapshot 1s"),
        (&scenario, "--snapshot 1s"),
        (&scenario, "--disturb"),
        (&scenario, "--pack"),
        (&squeezed, ""),
    ];
    for (index, (scenario, options)) in ways.into_iter().enumerate() {
        let out = format!("run{index}");
        bench.forget_metering();
        bench.run(scenario, &out, options).expect(0);
        assert_eq!(bench.digest(&out), bench.digest("plain"), "{options}");
    }
}

#[test]
fn pages_that_were_only_read_are_not_resident_and_cost_no_second_attempt() {
    let bench = Bench::default();
    bench.write("main.py", ZEROS);
    let ended =
        bench.run(&alone("python3", "-I /scenario/main.py 0 MAP_PRIVATE"), "run", "").expect(0);
    assert!(!ended.stderr.contains("again"), "{}", ended.stderr);
    assert_eq!(bench.output("run", "host", "stdout"), "0 0\n");
}

#[test]
fn shared_memory_that_is_untouched_or_removed_is_not_resident() {
    let bench = Bench::default();
    bench.write(
        "main.py",
        "import mmap, sys
def mib(): return int(open('/proc/self/statm').read().split()[1]) >> 8
before, pages = mib(), mmap.mmap(-1, 100 << 20, mmap.MAP_SHARED)
if sys.argv[1] == 'removed':
    pages[::4096] = bytes(100 << 8)
    assert mib() - before >= 99
    pages.madvise(mmap.MADV_REMOVE)
assert mib() - before < 5",
    );
    let ended = bench.run(&alone("python3", "-I /scenario/main.py untouched"), "untouched", "");
    assert!(!ended.expect(0).stderr.contains("again"));
    bench.run(&alone("python3", "-I /scenario/main.py removed"), "removed", "").expect(0);
}
