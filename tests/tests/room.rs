//! One account of a disk's room serves writes, mappings, installed files, names and wipes.

use std::fs;
use std::process::Command;

use tidelock_tests::loop_disk::LoopDisk;
use tidelock_tests::{Bench, execute};

/// Linux 6.1 has no large folios. Later ones lack them with one of these features.
const PLAIN_EXT4: [&str; 2] = ["-b4096", "-Overity,encrypt"];

/// A host whose `/data` starts as the folder `seed`, and that runs `process`.
fn scenario(disk_size: &str, process: &str, faults: &str) -> String {
    format!(
        "general: {{ stop_time: 20s }}
hosts: {{ db: {{ disk_size: {disk_size}, files: {{ /data: {{ bind: seed }} }}, processes: [{{ {process} }}] }} }}
faults: [{faults}]\n"
    )
}

#[test]
fn random_calls_on_a_small_disk_end_as_on_ext4() {
    let bench = Bench::with_program("room");
    // In memory, its thousands of syncs are quick.
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let _disk = LoopDisk::with_options(&memory.path().join("ext4"), "8M", &PLAIN_EXT4);
    let (data, old) = (memory.path().join("ext4/data"), [7; 3 * 4096]);
    bench.write("seed/old", old);
    let mut all = String::new();
    for seed in (1..=12).map(|seed| seed.to_string()) {
        fs::create_dir(&data).unwrap();
        fs::write(data.join("old"), old).unwrap();
        let native =
            execute(Command::new(bench.path("room")).arg(&data).arg(&seed)).expect(0).stdout;
        fs::remove_dir_all(&data).unwrap();
        // A host that may crash keeps copies, which must take no room.
        for (name, faults) in [("calm", ""), ("frail", "{ do: crash, at: 19s }")] {
            let (process, out) =
                (format!("path: ./room, args: /data {seed}"), format!("{name}{seed}"));
            bench.run(&scenario("1 MiB", &process, faults), &out, "").expect(0);
            let simulated = bench.output(&out, "db", "stdout");
            let difference =
                simulated.lines().zip(native.lines()).find(|(ours, real)| ours != real);
            assert_eq!((difference, simulated.len()), (None, native.len()), "{out}");
        }
        all += &native;
    }
    assert!(["SIGBUS", "No space", "Bad address"].iter().all(|end| all.contains(end)));
}

const PYTHON: &str = "path: python3, args: -IBu /scenario/main.py";

fn with_python(program: &str) -> Bench {
    let bench = Bench::default();
    bench.write("main.py", format!("import mmap, os, time\n{program}"));
    bench.write("seed/old", vec![7; 2 << 20]);
    bench
}

#[test]
fn a_direct_write_is_not_cut_short() {
    let bench = with_python(
        "os.write(os.open('x', os.O_CREAT | os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, 2 << 20))",
    );
    bench.run(&scenario("1 MiB", PYTHON, ""), "run", "").expect(1).says("No space left");
}

#[test]
fn a_store_into_a_hole_of_a_full_disk_is_a_bus_error_that_says_why() {
    let bench = with_python(
        "file = os.open('/data/table', os.O_CREAT | os.O_RDWR)
os.ftruncate(file, 2 << 20)
time.sleep(2)
pages = mmap.mmap(file, 0)
print(pages.write(bytes(2 << 20)))",
    );
    let filled = bench.run(&scenario("1 MiB", PYTHON, ""), "small", "");
    filled.expect(1).says("SIGBUS").says("had filled its `disk_size`");
    let struck = |files| {
        scenario("9 MiB", PYTHON, &format!("{{ do: disk_full, at: 1s, for: 5s, files: {files} }}"))
    };
    bench.run(&struck("/data/old"), "spared", "").expect(0);
    bench.run(&struck("/data"), "struck", "").expect(0).says("killed by signal 7");
    assert_eq!(bench.output("struck", "db", "stdout"), "2097152\n", "it has to recover");
    let still_full = struck("/data").replace("9 MiB", "1 MiB");
    bench.run(&still_full, "both", "").expect(1).says("SIGBUS").says("ends alike without that");

    let program = fs::read_to_string(bench.path("main.py")).unwrap();
    bench.write("main.py", program.replace("os.O_CREAT", "os.O_CREAT | os.O_EXCL"));
    bench.run(&struck("/data"), "frail", "").expect(1).says("FileExistsError");
    bench.write("main.py", program.replace("print(", "os.ftruncate(file, 0); print("));
    bench.run(&struck("/data"), "overrun", "").expect(1).says("SIGBUS");
}

#[test]
fn zeros_that_were_stored_and_synced_keep_their_blocks() {
    for sync in ["pages.flush()", "os.fsync(file)", "os.sync()"] {
        let bench = with_python(&format!(
            "file = os.open('/data/old', os.O_RDWR)
print(os.fstat(file).st_blocks // 8)
os.ftruncate(file, 3 << 20)
pages = mmap.mmap(file, 0)
for page in [600, 602, 700]:
    pages[page << 12] = 0
    {sync}
time.sleep(99)"
        ));
        let process = format!("{PYTHON}, expected_final_state: running");
        bench
            .run(&scenario("9 MiB", &process, "{ do: crash, at: 1s, for: 1s }"), "run", "")
            .expect(0);
        assert_eq!(bench.output("run", "db", "stdout"), "512\n515\n", "{sync}");
    }
}

#[test]
fn installed_blocks_take_no_room_whatever_a_power_cut_undoes() {
    let bench = with_python(
        "print(os.statvfs('/').f_bavail)
if os.path.exists('/data/old'):
    file = os.open('/data/old', os.O_RDWR)
    os.pwrite(file, os.pread(file, 1, 9999), 0)
    os.fsync(file)
    os.ftruncate(file, 1 << 20)
    os.unlink('/data/old')
time.sleep(99)",
    );
    let process = format!("{PYTHON}, expected_final_state: running");
    let scenario = scenario("1 MiB, count: 30", &process, "{ do: crash, at: 1s, for: 1s }");
    bench.run(&scenario, "run", "").expect(0);
    for host in 0..30 {
        assert_eq!(bench.output("run", &format!("db{host}"), "stdout"), "256\n256\n");
    }
}

#[test]
fn a_wipe_gives_all_room_back() {
    let bench = with_python(
        "print(os.statvfs('/').f_bavail)
files = [os.open(name, os.O_CREAT | os.O_RDWR) for name in ['x', '/data/y', '/tmp/z']]
os.unlink('/tmp/z')
for file in files:
    os.write(file, bytes(300_000))
os.sync()
time.sleep(99)",
    );
    let process = format!("{PYTHON}, expected_final_state: running");
    let wipes = "{ do: wipe, at: 2s, for: 1s }, { do: wipe, at: 5s, for: 1s }";
    bench.run(&scenario("1 MiB", &process, wipes), "run", "").expect(0);
    assert_eq!(bench.output("run", "db", "stdout"), "256\n256\n256\n");
}

#[test]
fn scattered_stores_that_outgrow_the_disk_get_a_bus_error() {
    for (disk_size, then, faults, code) in [
        ("160 MiB", "time.sleep(99)", "{ do: crash, at: 9s, for: 1s }", 0),
        ("150 MiB", "", "", 1),
        ("150 MiB", "os.unlink('table')", "", 1),
    ] {
        let bench = with_python(&format!(
            "file = os.open('table', os.O_CREAT | os.O_RDWR)
if time.time() % 60 > 9:
    exit()
os.ftruncate(file, 160 << 20)
pages = mmap.mmap(file, 0)
for step in [8192] * 20 + [4096]:
    for offset in range(0, len(pages), step):
        pages[offset] = 1
{then}"
        ));
        let ended = bench.run(&scenario(disk_size, PYTHON, faults), "run", "").expect(code);
        ended.says(if code == 0 { "passed" } else { "SIGBUS" });
    }
}

#[test]
fn an_excess_of_scattered_stores_is_hidden_neither_by_freed_room_nor_by_a_pause() {
    for (disk_size, between, then, code) in [
        ("180 MiB", "", "os.unlink('other')", 0),
        ("170 MiB", "os.unlink('other')", "", 0),
        ("170 MiB", "", "os.unlink('other')", 1),
        ("170 MiB", "", "time.sleep(1); os.truncate('other', 0)", 1),
        ("170 MiB", "time.sleep(1); os.pwrite(file, bytes(160 << 20), 0)", "", 1),
    ] {
        let bench = with_python(&format!(
            "open('other', 'wb').write(bytes(20 << 20))
file = os.open('table', os.O_CREAT | os.O_RDWR)
os.ftruncate(file, 160 << 20)
pages = mmap.mmap(file, 0)
for _ in range(20):
    pages[::8192] = b'x' * 20480
{between}
pages[::4096] = b'x' * 40960
{then}"
        ));
        let ended = bench.run(&scenario(disk_size, PYTHON, ""), "run", "").expect(code);
        ended.says(if code == 0 { "passed" } else { "SIGBUS" });
    }
}

/// The larger loop has more runs of pages than a process has real mappings for.
#[test]
fn zeros_between_the_pages_of_a_scattered_loop_take_room() {
    for (mebibytes, disk_size, code) in [(160, 120, 1), (160, 160, 0), (280, 279, 1), (280, 280, 0)]
    {
        let bench = with_python(&format!(
            "file = os.open('/tmp/table', os.O_CREAT | os.O_RDWR)
os.ftruncate(file, {mebibytes} << 20)
pages, count = mmap.mmap(file, 0), {mebibytes} << 7
for _ in range(20):
    pages[::8192] = b'x' * count
assert os.fstat(file).st_blocks < count * 8 + 1
pages[4096::8192] = bytes(count)"
        ));
        let ended = bench.run(&scenario(&format!("{disk_size} MiB"), PYTHON, ""), "run", "");
        ended.expect(code).says(if code == 0 { "passed" } else { "SIGBUS" });
    }
}

#[test]
fn unwritten_blocks_are_holes_as_on_ext4_and_tmpfs() {
    let bench = Bench::with_program("unwritten");
    bench.write("seed/old", "");
    let on_linux = |folder: &std::path::Path, kind| {
        execute(Command::new(bench.path("unwritten")).arg(folder).arg(kind)).expect(0).stdout
    };
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    bench
        .run(&scenario("1 MiB", "path: ./unwritten, args: /dev/shm tmpfs", ""), "tmpfs", "")
        .expect(0);
    assert_eq!(bench.output("tmpfs", "db", "stdout"), on_linux(memory.path(), "tmpfs"));

    let folder = memory.path().join("ext4");
    let disk = LoopDisk::with_options(&folder, "8M", &PLAIN_EXT4);
    let before = on_linux(&folder, "ext4");
    disk.cut_power();
    disk.restore_power();
    let after = on_linux(&folder, "ext4");
    bench.run(&scenario("1 MiB", "path: ./unwritten, args: /data ext4", ""), "calm", "").expect(0);
    assert_eq!(bench.output("calm", "db", "stdout"), before);
    let crash = "{ do: crash, at: 5s, for: 1s }";
    bench
        .run(&scenario("1 MiB", "path: ./unwritten, args: /data ext4 wait", crash), "cut", "")
        .expect(0);
    assert_eq!(bench.output("cut", "db", "stdout"), before + &after);
}

#[test]
fn installed_blocks_that_are_zeroed_take_no_room() {
    let bench = with_python(
        "import ctypes
file, size = os.open('/data/old', os.O_RDWR), ctypes.c_long(2 << 20)
assert ctypes.CDLL(None).fallocate(file, 16, ctypes.c_long(4096), ctypes.c_long(size.value - 4096)) == 0
assert os.lseek(file, 0, os.SEEK_HOLE) == 4096
assert os.pwrite(file, b'x' * size.value, 0) == size.value
assert os.write(os.open('new', os.O_CREAT | os.O_WRONLY), bytes(1 << 20)) == 1 << 20",
    );
    bench.run(&scenario("1 MiB", PYTHON, ""), "run", "").expect(0);
}

/// A copy that skips holes would lose a store that was taken for one.
#[test]
fn no_store_of_a_scattered_loop_into_unwritten_blocks_is_a_hole() {
    let bench = with_python(
        "for folder in ['/tmp', '/dev/shm']:
    file = os.open(folder + '/table', os.O_CREAT | os.O_RDWR)
    os.posix_fallocate(file, 0, 80 << 20)
    pages = mmap.mmap(file, 0)
    pages[::8192] = b'x' * 10240
    assert all(os.lseek(file, at, os.SEEK_DATA) == at for at in range(0, 80 << 20, 8192))",
    );
    bench.run(&scenario("80 MiB", PYTHON, ""), "run", "").expect(0);
}
