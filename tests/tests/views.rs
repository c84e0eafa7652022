//! What `trace` and `report` show of a run is what happened in it.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use serde_json::Value;
use tidelock_tests::{Bench, alone, binary, execute};

/// Runs a scenario whose hosts may run `/scenario/app.py`, into the folder `run`.
fn run(program: &str, scenario: &str) -> Bench {
    let bench = Bench::default();
    bench.write("app.py", program);
    bench.run(scenario, "run", "").expect(0);
    bench
}

fn lines(bench: &Bench, command: &str) -> Vec<Value> {
    let text = bench.tidelock(&format!("trace {command} --json")).expect(0).stdout;
    text.lines().map(|line| line.parse().unwrap()).collect()
}

/// The data in the report's page.
fn report(bench: &Bench) -> Value {
    let page = bench.tidelock("report run --out -").expect(0).stdout;
    let data = &page[page.find(r#"{"folder""#).unwrap()..];
    serde_json::Deserializer::from_str(data).into_iter().next().unwrap().unwrap()
}

const SENDER: &str =
    "a: { bandwidth: 1Mbit, processes: [{ path: python3, args: /scenario/app.py }] }";

#[test]
fn a_packet_that_a_power_cut_or_the_end_overtook_never_arrived() {
    let program = "import socket; socket.socket(2, 2).sendto(bytes(60000), ('12.0.0.9', 9))";
    let crash = "faults: [{ do: crash, at: 1s, hosts: b }]";
    for (stop_s, nat, faults) in [(9, "", crash), (9, "nat: full_cone", crash), (1, "", "")] {
        let bench = run(
            program,
            &format!(
                "general: {{ stop_time: {stop_s}s }}
hosts:
  {SENDER}
  b: {{ ip_addr: 12.0.0.9, bandwidth: 100Kbit, queue: fifo, {nat} }}
{faults}"
            ),
        );
        let packets = lines(&bench, "packets run --host b");
        let (crossed, lost): (Vec<_>, Vec<_>) =
            packets.iter().partition(|it| it["down_end_ns"].is_u64());
        assert!(crossed.iter().all(|it| it["down_end_ns"].as_u64() <= Some(1_000_000_000)));
        assert!(!crossed.is_empty() && lost.len() > 20);
        assert!(lost.iter().all(|it| it["dropped"].is_null() == faults.is_empty()), "{lost:?}");

        bench.tidelock("trace packets run --host b --pcap b.pcap").expect(0);
        let captured = execute(Command::new("tshark").arg("-r").arg(bench.path("b.pcap")));
        assert_eq!(captured.expect(0).stdout.lines().count(), crossed.len());
        let bytes: u64 = crossed.iter().map(|it| it["bytes"].as_u64().unwrap()).sum();
        assert_eq!(report(&bench)["hosts"][1]["down"]["bytes"], bytes);
        let tracks = bench.tidelock("trace perfetto run").expect(0).stdout;
        assert_eq!(tracks.matches("flow_in").count(), crossed.len());
    }
}

#[test]
fn a_report_counts_a_broadcast_once_and_every_connection() {
    let program = "import sys, time
from socket import *
listener = create_server(('', 80))
while sys.argv[1:]: peer = listener.accept()[0]; peer.recv(1000, MSG_WAITALL); peer.close()
udp = socket(type=SOCK_DGRAM); udp.setsockopt(SOL_SOCKET, SO_BROADCAST, 1)
time.sleep(1); udp.sendto(bytes(50000), ('255.255.255.255', 9)); time.sleep(1)
for port in 81, 81, 80, 80, 80:
    with socket() as client:
        client.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1); client.bind(('', 5555))
        if client.connect_ex(('server', port)) == 0: client.sendall(bytes(1000)); client.recv(1)
    time.sleep(0.5)";
    let scenario = format!(
        "general: {{ stop_time: 9s }}
hosts:
  {SENDER}
  listener: {{ count: 9 }}
  server: {{ processes: [{{ path: python3, args: /scenario/app.py serve, expected_final_state: running }}] }}"
    );
    let data = report(&run(program, &scenario));
    assert!((53_000..60_000).contains(&data["hosts"][0]["up"]["bytes"].as_u64().unwrap()));
    let connections = data["connections"]["busiest"].as_array().unwrap();
    let bytes = Vec::from_iter(connections.iter().map(|it| &it["ends"][0]["bytes"]));
    assert_eq!(bytes, [1000, 1000, 1000, 0, 0]);
    for connection in connections {
        assert!(connection["ends"].as_array().unwrap().iter().all(|end| end["needs"].is_null()));
        let packets = connection["packets"].as_array().unwrap();
        assert_eq!(packets.iter().filter(|it| it["label"] == "SYN").count(), 1, "{connection}");
    }
}

#[test]
fn lines_stay_whole_arguments_keep_their_signs_and_no_partition_is_hidden() {
    let program = "import os, time
os.write(1, b'not '); time.sleep(2); os.write(1, b'committed\\n')
os.lseek(os.open('f', os.O_CREAT), 0xfffff000, 0)
try: os.kill(-70000, 0)
except OSError: pass";
    let scenario = format!(
        "general: {{ stop_time: 5s }}
hosts: {{ {SENDER}, x: {{}}, y: {{}} }}
faults:
  - {{ do: partition, at: 1s, for: 1s, hosts: a, peers: x }}
  - {{ do: partition, at: 2s, for: 1s, hosts: a, peers: y }}"
    );
    let bench = run(program, &scenario);
    assert_eq!(lines(&bench, "output run --from 1s")[0]["text"], "not committed");
    assert!(lines(&bench, "output run --to 1s").is_empty());
    let calls = bench.tidelock("trace syscalls run --from 1s --call lseek,kill").expect(0);
    calls.says(", 4294963200, ").says("kill(-70000, ");
    bench.tidelock("trace faults run --host a").expect(0).says("begins (other side: y)");
}

#[test]
fn a_datagram_has_one_hash_however_it_is_moved_and_diff_still_sees_its_address() {
    let program = "import sys, time
from socket import *
udp = socket(type=SOCK_DGRAM); udp.bind(('', 9))
if sys.argv[1:]: udp.recvfrom(99), udp.recvmsg(99), sys.exit()
time.sleep(1); udp.sendto(b'the same datagram', ('12.0.0.9', 9)); udp.sendmsg([b'the same datagram'], [], 0, ('12.0.0.9', 9))";
    let scenario = format!(
        "general: {{ stop_time: 5s }}
hosts:
  {SENDER}
  b: {{ ip_addr: 12.0.0.9, processes: [{{ path: python3, args: /scenario/app.py receive }}] }}"
    );
    let bench = run(program, &scenario);
    let calls = lines(&bench, "syscalls run --call sendto,sendmsg,recvfrom,recvmsg");
    let hash = &lines(&bench, "packets run")[0]["payload_hash"];
    assert_eq!(Vec::from_iter(calls.iter().map(|call| &call["data_hash"])), [hash; 4]);

    let bench = Bench::with_program("flipper");
    for place in [0, 1] {
        bench
            .run(&alone("./flipper", &format!("address {place}")), &format!("{place}"), "")
            .expect(0);
    }
    let difference = bench.tidelock("diff 0 1").expect(1).stdout;
    assert!(
        difference.lines().any(|it| it.starts_with("+ ") && it.contains("sendto(")),
        "{difference}"
    );
}

#[test]
fn doctor_names_a_limit_on_the_size_of_files() {
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"ulimit -f 1000; exec "$0" doctor"#]).arg(binary("tidelock"));
    execute(&mut shell).expect(4).says("ulimit -f");
}

#[test]
fn so_does_a_run_whose_guests_meet_that_limit() {
    let mut limited = Command::new("prlimit");
    limited.arg(format!("--fsize={}", 16u64 << 30)).arg(binary("tidelock")).arg("doctor");
    execute(&mut limited).expect(4).says("ulimit -f");
}

#[test]
fn a_run_starts_where_memory_files_are_not_executable_by_default() {
    // The setting belongs to a namespace of process ids. It needs root, and Linux 6.3.
    let script = r#"echo 1 > /proc/sys/vm/memfd_noexec; exec "$0" doctor"#;
    let mut unshare = Command::new("unshare");
    unshare.args(["--map-root-user", "--pid", "--fork", "--mount-proc", "sh", "-c", script]);
    execute(unshare.arg(binary("tidelock"))).expect(0);
}

#[test]
fn a_folder_that_a_run_could_not_name_is_refused() {
    let bench = Bench::default();
    let scenario = bench.path(OsStr::from_bytes(b"jos\xe9/s.yaml"));
    std::fs::create_dir(scenario.parent().unwrap()).unwrap();
    std::fs::write(&scenario, alone("true", "")).unwrap();
    execute(bench.command(["run", "--out", "run"]).arg(scenario)).expect(2).says("not UTF-8");
}

#[test]
fn a_connection_that_is_abandoned_while_it_opens_is_closed_and_not_stuck() {
    for (timeout_s, stalled) in [(0.5, 0), (5.0, 0), (40.0, 0), (200.0, 1)] {
        let program = format!(
            "import socket, time\npeer = socket.socket(); peer.settimeout({timeout_s})\npeer.connect_ex(('b', 80)); peer.close(); time.sleep(999)"
        );
        let scenario = "general: { stop_time: 100s }
host_option_defaults: { lan: none }
hosts:
  a: { processes: [{ path: python3, args: /scenario/app.py, start_time: 2s, expected_final_state: running }] }
  b: { processes: [{ path: sleep, args: 1d, expected_final_state: running }] }
faults: [{ do: crash, at: 1s, hosts: b }]";
        let connections = &report(&run(&program, scenario))["connections"];
        assert_eq!(connections["total_stalled"], stalled, "{timeout_s}");
        let only = &connections["busiest"][0];
        assert_eq!(only["closed_ns"].is_null(), stalled == 1, "{timeout_s}");
        assert_eq!(only["ends"][0]["needs"].is_string(), stalled == 1, "{timeout_s}");
    }
}
