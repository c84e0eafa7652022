//! A host's `sysctls`.

use tidelock_tests::Bench;

fn with_settings(settings: &str) -> String {
    format!(
        "general: {{ stop_time: 9s }}
host_option_defaults: {{ sysctls: {{ net.core.rmem_max: 4194304, net.core.somaxconn: 64 }} }}
hosts:
  host:
    sysctls: {{ {settings} }}
    processes: [{{ path: python3, args: -IS /scenario/show.py }}]
faults: [{{ do: crash, at: 2s, for: 1s }}]"
    )
}

const SHOW: &str = "from socket import *
import time
listener = socket()
listener.setsockopt(SOL_SOCKET, SO_RCVBUF, 1 << 20)
shown = [open('/proc/sys/' + path).read().strip() for path in ['net/core/somaxconn', 'vm/swappiness']]
print(listener.getsockopt(SOL_SOCKET, SO_RCVBUF), *shown, flush=True)
time.sleep(3)";

#[test]
fn each_boot_begins_with_them_and_the_hosts_own_win() {
    let bench = Bench::default();
    bench.write("show.py", SHOW);
    let own =
        "net/core/somaxconn: '5', vm.swappiness: 1, net.ipv4.ip_local_port_range: 32768 60999";
    bench.run(&with_settings(own), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "2097152 5 1\n".repeat(2));
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    bench.run(&written, "written", "").expect(0);
    assert_eq!(bench.digest("written"), bench.digest("run"));
}

#[test]
fn one_that_cannot_be_obeyed_stops_the_run_by_name() {
    let bench = Bench::default();
    bench.write("show.py", SHOW);
    for setting in [
        "net.ipv4.tcp_mtu_probing: 1",
        "net.core.rmem_mx: 1",
        "net.ipv4.tcp_sack: 0",
        "net.core.wmem_max: much",
        "net.core: 1",
    ] {
        let ended = bench.run(&with_settings(setting), &setting.replace(": ", ""), "").expect(3);
        ended.says("UnsupportedSysctl").says(&setting.replace(": ", "="));
    }
    bench.run(&with_settings("../self/comm: a"), "run", "").expect(2).says("name of a sysctl");
}

#[test]
fn the_default_buffers_are_those_of_every_socket_but_tcps() {
    let bench = Bench::default();
    bench.write(
        "show.py",
        "from socket import *
listener = socket(AF_UNIX)
listener.bind('\\0name'); listener.listen()
client = socket(AF_UNIX)
client.connect('\\0name')
pair = socketpair(type=SOCK_DGRAM)
for s in socket(type=SOCK_DGRAM), socket(AF_NETLINK, SOCK_RAW), pair[1], client, listener.accept()[0]:
    print(s.getsockopt(SOL_SOCKET, SO_SNDBUF), s.getsockopt(SOL_SOCKET, SO_RCVBUF))
print(pair[0].send(bytes(500_000)), flush=True)",
    );
    bench
        .run(
            &with_settings("net.core.wmem_default: 2000000, net.core.rmem_default: 3000000"),
            "run",
            "",
        )
        .expect(0);
    let printed = bench.output("run", "host", "stdout");
    assert!(printed.starts_with(&("2000000 3000000\n".repeat(5) + "500000\n")), "{printed}");
}
