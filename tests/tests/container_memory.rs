//! A container's limit on memory shows in its control group, and counts what its processes have written.

use serde_json::json;
use tidelock_tests::{Bench, Ended};

fn run(bench: &Bench, limit: &str, words: &[&str]) -> Ended {
    let process =
        json!({ "path": words[0], "args": words[1..], "container": { "memory_limit": limit } });
    let hosts = json!({ "a": { "processes": [process] } });
    bench.run(
        &json!({ "general": { "stop_time": "5 min" }, "hosts": hosts }).to_string(),
        "run",
        "",
    )
}

/// `fill` writes zeros to so many MiB, and `together` calls a function in four children.
const HEAD: &str = "
import mmap, os, time
def new(size, flags=mmap.MAP_PRIVATE): return mmap.mmap(-1, size << 20, flags)
def fill(memory, size): memory[:size << 20:4096] = bytes(size << 8); return memory
def together(work):
    for _ in range(4):
        if os.fork() == 0: kept = work(); time.sleep(1); os._exit(0)
    assert all(os.wait()[1] == 0 for _ in range(4))
";

/// The limit is 64 MiB.
fn python(script: &str) -> Ended {
    run(&Bench::default(), "64 MiB", &["/usr/bin/python3", "-ISc", &format!("{HEAD}{script}")])
}

#[test]
fn a_jvm_sizes_itself_by_the_limit() {
    let bench = Bench::default();
    let words = ["/usr/bin/java", "-XshowSettings:system", "-version"];
    run(&bench, "128 MiB", &words).expect(0);
    bench.tidelock("trace output run").says("Memory Limit: 128.00M");
}

#[test]
fn the_control_group_shows_the_limit_and_what_is_written() {
    let script = "
read = lambda name: int(open('/sys/fs/cgroup/memory.' + name).read()) >> 20
memory = fill(new(500), 30)
resident = int(open('/proc/self/statm').read().split()[1]) >> 8
assert read('max') == 64 and 30 <= read('current') < 40 and 30 <= resident < 40";
    python(script).expect(0);
}

#[test]
fn memory_that_is_shared_or_given_back_counts_once() {
    for script in [
        "NORESERVE = 0x4000; a = fill(new(9000, mmap.MAP_PRIVATE | NORESERVE), 40); together(int)",
        "a = fill(new(40), 40); together(lambda: a[::4096])",
        "POPULATE_READ = 22; new(200).madvise(POPULATE_READ)",
        "import ctypes; FUTURE_ON_FAULT = 6; assert ctypes.CDLL(None).mlockall(FUTURE_ON_FAULT) == 0; fill(new(200), 40)",
        "a = new(500, mmap.MAP_SHARED); together(lambda: fill(a, 40))",
        "a = fill(new(40), 40); a.madvise(mmap.MADV_DONTNEED); fill(new(40), 40); fill(a, 40)",
        "a = fill(new(30), 20); b = new(1); a[0] = 7; a.resize(900 << 20); assert a[0] == 7; fill(a, 40)",
    ] {
        python(script).expect(0);
    }
}

#[test]
fn every_way_to_fill_memory_counts() {
    for script in [
        "fill(new(70), 70)",
        "NORESERVE = 0x4000; fill(new(9000, mmap.MAP_PRIVATE | NORESERVE), 70)",
        "together(lambda: fill(new(20), 20))",
        "a = fill(new(15), 15); together(lambda: fill(a, 15))",
        "a = fill(new(40), 40); os.fork() or time.sleep(9); fill(a, 40)",
        "a = new(40, mmap.MAP_SHARED); together(lambda: fill(a, 40)); fill(new(40), 40)",
        "a = fill(new(40), 40); b = new(1); a.resize(900 << 20); fill(new(40), 40)",
    ] {
        python(script).expect(3).says("MemoryLimit");
    }
}

#[test]
fn a_process_that_is_killed_stores_no_more() {
    let script = "
mark = new(1, mmap.MAP_SHARED); mark[0] = 1
if os.fork() == 0: memory = new(70); memory[::4096] = b'x' * (70 << 8); mark[0] = 2; os._exit(0)
os.wait(); print('mark', mark[0])";
    let bench = Bench::default();
    run(&bench, "64 MiB", &["/usr/bin/python3", "-ISc", &format!("{HEAD}{script}")]).expect(1);
    bench.tidelock("trace output run").says("mark 1");
}

#[test]
fn a_process_that_surely_fills_the_limit_is_killed() {
    for script in [
        "leak = []\nwhile True: leak.append(b'x' * 100_000); time.sleep(0.01)",
        "open('/dev/zero', 'rb', 0).readinto(new(70))",
        "new(70, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)",
    ] {
        let ended = python(script).expect(1);
        assert!(!ended.stderr.contains("could not be decided"), "{ended:?}");
        ended.says("killed by signal 9").says("it has broken its `memory_limit`");
    }
    let bench = Bench::default();
    let script = "dd if=/dev/zero of=/dev/null bs=200M count=1; echo status $?";
    run(&bench, "64 MiB", &["/bin/sh", "-c", script]).expect(1).says("has broken its");
    bench.tidelock("trace output run").says("status 137");
    bench.tidelock("replay run --no-fast-path").expect(0).says("identical");
}

#[test]
fn many_holes_exhaust_no_real_mappings() {
    let script = "
import mmap
memory = mmap.mmap(-1, 320 << 20, mmap.MAP_PRIVATE)
memory[::1 << 18] = bytes(1280)
for at in range(0, len(memory), 8192): memory.madvise(mmap.MADV_DONTNEED, at, 4096)
memory.madvise(mmap.MADV_DONTNEED)
assert int(open('/sys/fs/cgroup/memory.current').read()) < 20 << 20";
    run(&Bench::default(), "1 GiB", &["/usr/bin/python3", "-ISc", script]).expect(0);
}

#[test]
fn any_number_of_holes_give_memory_back_until_they_are_filled() {
    const HEAD: &str = "
import mmap, os
def filled(size): memory = mmap.mmap(-1, size << 20, mmap.MAP_PRIVATE); memory[::4096] = b'x' * (size << 8); return memory
first = filled(200)
for at in range(0, len(first), 8192): first.madvise(mmap.MADV_DONTNEED, at, 4096)
assert first[::4096] == b'\\0x' * 25600
second = filled(120)
";
    for (status, rest) in [
        (0, "os.fork() and os.wait()"),
        (
            0,
            "second.close(); first[4096::8192] = b'y' * 25600; assert first[-8192::4096] == b'\\0y'",
        ),
        (3, "first[100 << 20::8192] = bytes(12800)"),
        (1, "open('/dev/zero', 'rb', 0).readinto(memoryview(first)[100 << 20:])"),
        (3, "first.resize(400 << 20); first[100 << 20:200 << 20:8192] = bytes(12800)"),
        (
            3,
            "import ctypes as c; at = c.addressof(c.c_char.from_buffer(first)); c.CDLL(None).mprotect(c.c_void_p(at), len(first), 7); first[100 << 20::8192] = bytes(12800)",
        ),
    ] {
        let script = format!("{HEAD}print('room', flush=True); {rest}");
        let bench = Bench::default();
        run(&bench, "256 MiB", &["/usr/bin/python3", "-ISc", &script]).expect(status);
        bench.tidelock("trace output run").says("room");
    }
}
