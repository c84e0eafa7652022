//! The everyday tools with which people look at a host, and at a run.

use std::process::Command;

use tidelock_tests::{Bench, Ended, execute};

/// Runs a shell script as root. Returns its output too.
fn administer(script: &str) -> (Ended, String) {
    let bench = Bench::default();
    bench.write("script", script);
    let scenario = "general: { stop_time: 1 min }
hosts:
  host:
    user: root
    processes: [{ path: sh, args: -e ../../../script, environment: { PATH: /usr/sbin:/usr/bin } }]
";
    (bench.run(scenario, "run", ""), bench.output("run", "host", "stdout"))
}

#[test]
fn ss_lists_and_filters_sockets() {
    let (ended, output) = administer(
        r#"python3 -c '
import socket, subprocess
listeners = [socket.create_server(("", port), backlog=7) for port in range(1000, 1900)]
client = socket.create_connection(("127.0.0.1", 1000), source_address=("", 99))
local = socket.create_server("/run/s", family=socket.AF_UNIX, backlog=3)
subprocess.run("""ss -Hltn | wc -l; ss -Hltn sport = :1000; ss -Htn dst 127.0.0.0/8:1000
    ss -Htn dst 12.0.0.0/8; ss -Hlx | cut -d/ -f1,2; ss -H | wc -l""", shell=True)'"#,
    );
    ended.expect(0);
    assert_eq!(
        Vec::from_iter(output.split_whitespace()).join(" "),
        "900 LISTEN 1 7 0.0.0.0:1000 0.0.0.0:* ESTAB 0 0 127.0.0.1:99 127.0.0.1:1000 \
         u_str LISTEN 0 3 /run 2"
    );
}

#[test]
fn root_can_become_another_user_and_sees_process_1() {
    let (ended, output) = administer("su nobody -s /bin/sh -c 'id -un'; ps -o comm= 1");
    ended.expect(0);
    assert_eq!(output, "nobody\ninit\n");
}

#[test]
fn only_root_looks_inside_process_1() {
    let look = "cd /proc/1; cat comm; for name in environ io mountstats ns/pid root/etc/passwd; \
                do head -c0 $name 2> /dev/null && echo $name; done; true";
    let (ended, output) = administer(&format!("sh -c '{look}'; su nobody -s /bin/sh -c '{look}'"));
    ended.expect(0);
    assert_eq!(output, "init\nenviron\nio\nmountstats\nns/pid\nroot/etc/passwd\ninit\n");
}

#[test]
fn another_users_process_has_linuxs_modes() {
    let look = "cd /proc/1; for name in fd fdinfo maps ns; do stat -c%a $name; \
                test -r $name && echo readable; (true < $name) 2> /dev/null && echo opened; done; true";
    let (ended, output) = administer(&format!("su nobody -s /bin/sh -c '{look}'"));
    ended.expect(0);
    assert_eq!(output, "500\n555\n444\nreadable\n511\n");
}

#[test]
fn what_monitors_read_without_checking_is_there() {
    let (ended, output) = administer(
        "cd /proc/sys/net/ipv4 && cat tcp_adv_win_scale conf/eth0/forwarding /sys/class/net/lo/statistics/rx_bytes \
         && head -1 /sys/devices/system/node/node0/meminfo && grep -c ^Max /proc/1/limits",
    );
    ended.expect(0);
    assert_eq!(output, "1\n0\n0\nNode 0 MemTotal:       16777216 kB\n16\n");
}

#[test]
fn limits_that_root_changes_are_obeyed() {
    let bench = Bench::with_program("limits");
    let scenario = "general: { stop_time: 1 min }
hosts: { host: { user: root, hostname: simulated, processes: [{ path: ./limits }] } }";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(
        bench.output("run", "host", "stdout"),
        "aio: ok\naio: EAGAIN\nwatches: ENOSPC\ninstances: EMFILE\nepoll: ok\nepoll: ENOSPC\n\
         shm: EINVAL\nshm: ok\nshm: ENOSPC\nkeepalive 60 7\nmappings: ENOMEM\n"
    );
}

#[test]
fn a_limit_that_nothing_enforces_can_be_set_only_out_of_reach() {
    let (ended, output) = administer("sysctl -w fs.file-max=500000; sysctl -w fs.file-max=50");
    ended.expect(3).says("write:/proc/sys/fs/file-max");
    assert_eq!(output, "fs.file-max = 500000\n");
}

#[test]
fn a_setting_that_would_not_be_obeyed_stops_the_run_and_names_the_program() {
    administer("sysctl -w net.ipv4.tcp_sack=1").0.expect(0);
    let (ended, _) = administer("sysctl -w net.ipv4.tcp_sack=0; true");
    ended.expect(3).says("write:/proc/sys/net/ipv4/tcp_sack").says("sysctl.1001");
}

#[test]
fn the_usual_tuning_of_a_server_is_obeyed() {
    let (ended, output) = administer(
        r#"sysctl -qw net.core.somaxconn=5000 net.core.rmem_max=26214400 net.ipv4.tcp_keepalive_time=60
sysctl -qw net.ipv4.tcp_syn_retries=1 && sysctl -n net.core.wmem_max net.ipv4.tcp_keepalive_time
python3 -c '
import os, time
from socket import *
listener = create_server(("", 80), backlog=9000)
print(os.popen("ss -Hltn").read().split()[2])
for name in SO_RCVBUF, SO_SNDBUF:
    listener.setsockopt(SOL_SOCKET, name, 1 << 30)
    print(listener.getsockopt(SOL_SOCKET, name))
print(listener.getsockopt(SOL_TCP, TCP_KEEPIDLE))
start = time.time()
print(os.strerror(socket().connect_ex(("11.9.9.9", 80))), round(time.time() - start))'"#,
    );
    ended.expect(0);
    assert_eq!(output, "212992\n60\n5000\n52428800\n425984\n60\nConnection timed out 3\n");
}

#[test]
fn in_a_capture_of_either_host_an_answer_follows_its_cause() {
    let bench = Bench::with_program("stream");
    let scenario = "general: { stop_time: 1 min }
hosts:
  client: { processes: [{ path: ./stream, args: send 11.1.1.1 30000, start_time: 1s }] }
  server: { ip_addr: 11.1.1.1, processes: [{ path: ./stream, args: receive 1 }] }
";
    bench.run(scenario, "run", "--payloads").expect(0);
    for host in ["client", "server"] {
        bench.tidelock(&format!("trace packets run --host {host} --pcap {host}.pcap")).expect(0);
        let mut tshark = Command::new("tshark");
        tshark.args(["-Y", "tcp.analysis.flags && !tcp.analysis.window_update", "-r"]);
        assert_eq!(execute(tshark.arg(bench.path(format!("{host}.pcap")))).expect(0).stdout, "");
    }
}

#[test]
fn an_entry_of_proc_that_we_lack_is_named_and_is_not_listed() {
    let (ended, output) =
        administer("ls /proc/self | grep -c clear_refs || cat /proc/self/clear_refs");
    ended.expect(3).says("open:/proc/N/clear_refs");
    assert_eq!(output, "0\n");
}

#[test]
fn all_that_proc_and_sys_list_can_be_read() {
    let (ended, output) = administer(
        "find /proc/$$/ /proc/1 /proc/[a-z]* /sys -type f ! -name pagemap | xargs cat >/dev/null
        head -c 8 /proc/$$/pagemap >/dev/null
        lscpu -C=NAME,ONE-SIZE | tail -1; lsblk -rno NAME,MOUNTPOINT; ipcmk -M 5000 >/dev/null; ipcs -m | grep -c 5000
        vmstat -d | grep -c ^sda; lsns -no TYPE | wc -l",
    );
    ended.expect(0);
    assert_eq!(Vec::from_iter(output.split_whitespace()).join(" "), "L3 8M sda sda1 / 1 1 8");
}
