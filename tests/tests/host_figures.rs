//! What a host's `/proc` and control group say, where no native run of the test could say the same.

use tidelock_tests::Bench;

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
