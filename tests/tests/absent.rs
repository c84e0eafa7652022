//! The `absent` line that a stop advises takes a feature away as a whole, so that a program's probe finds none of it.

use tidelock_tests::{Bench, alone};

/// Each asks for a feature in the usual way, and relies on it if the answer is yes.
const PROBERS: [&str; 3] = [
    "import ctypes, os, time
libc, byte = ctypes.CDLL(None), ctypes.c_char()
place, one, zero = (ctypes.c_long * 2)(ctypes.addressof(byte), 1), ctypes.c_long(1), ctypes.c_long(0)
child = os.fork()
if not child:
    time.sleep(1)
    os._exit(0)
for copy in [libc.process_vm_readv, libc.process_vm_writev]:
    assert copy(os.getpid(), place, one, place, one, zero) == copy(child, place, one, place, one, zero)
os.wait()",
    "from socket import *
try:
    client = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP)
except OSError:
    exit()
client.connect(('127.0.0.1', 7))",
    "from socket import *
SO_ZEROCOPY, MSG_ZEROCOPY, sender = 60, 1 << 26, socket(AF_INET, SOCK_DGRAM)
try:
    sender.setsockopt(SOL_SOCKET, SO_ZEROCOPY, 1)
except OSError:
    exit()
sender.sendto(b'x', MSG_ZEROCOPY, ('127.0.0.1', 7))",
];

#[test]
fn a_program_with_a_fallback_passes_with_the_advised_line() {
    for program in PROBERS {
        let (bench, scenario) = (Bench::default(), alone("python3", "/scenario/probe.py"));
        bench.write("probe.py", program);
        let stopped = bench.run(&scenario, "stopped", "").expect(3);
        let said = stopped.stdout + &stopped.stderr;
        let advice = said.lines().find(|line| line.contains("absent: [")).unwrap();
        bench
            .run(&format!("{scenario}host_option_defaults: {{ {advice} }}"), "advised", "")
            .expect(0);
    }
}
