//! TCP as operators tune it: each setting changes how long a transfer takes, as it would on Linux.

use tidelock_tests::Bench;

/// After three bursts with pauses between, prints the last one's milliseconds, the congestion control, whether it is paced,
/// and how many bytes a write takes at once.
const BURSTS: &str = r#"from socket import *
import struct, sys, time
size = int(sys.argv[2]) << 20
if sys.argv[1] == "sink":
    stream = create_server(("", 9)).accept()[0]
    while len(stream.recv(size, MSG_WAITALL)) == size: stream.send(b"k")
    sys.exit()
s = create_connection(("sink", 9))
exec(sys.argv[3])
for _ in range(3):
    time.sleep(5)
    start = time.monotonic()
    s.sendall(bytes(size))
    s.recv(1)
took = round((time.monotonic() - start) * 1000)
is_paced = struct.unpack_from("q", s.getsockopt(IPPROTO_TCP, TCP_INFO, 200), 104)[0] > 0
control = s.getsockopt(IPPROTO_TCP, TCP_CONGESTION, 16).strip(b"\0").decode()
print(took, control, is_paced, s.send(bytes(size - 1), MSG_DONTWAIT))"#;

struct Bursts {
    took_ms: u64,
    words: String,
    taken_bytes: u64,
}

/// The round trip is 100 ms.
fn bursts(mebibytes: u32, sysctls: &str, code: &str) -> Bursts {
    let bench = Bench::default();
    bench.write("bursts.py", BURSTS);
    let python = "path: python3, args: [-IS, /scenario/bursts.py";
    let scenario = format!(
        "general: {{ stop_time: 10min }}
host_option_defaults: {{ latency: 25ms, bandwidth: 10Gbit, sysctls: {{ {sysctls} }} }}
hosts:
  sink: {{ processes: [{{ {python}, sink, '{mebibytes}'] }}] }}
  source: {{ processes: [{{ {python}, source, '{mebibytes}', '{code}'], start_time: 1s }}] }}"
    );
    bench.run(&scenario, "run", "").expect(0);
    bench.tidelock("replay run --strict-lockstep --workers 2").expect(0);
    bench.tidelock("verify run").expect(0);
    let output = bench.output("run", "source", "stdout");
    let words = Vec::from_iter(output.split_whitespace());
    let [took_ms, taken_bytes] = [0, 3].map(|place| words[place].parse().unwrap());
    Bursts { took_ms, words: words[1..3].join(" "), taken_bytes }
}

const NO_RESTART: &str = "net.ipv4.tcp_slow_start_after_idle: 0";

#[test]
fn a_burst_after_a_pause_is_quick_without_slow_start() {
    let (usual, tuned) = (bursts(1, "", "0"), bursts(1, NO_RESTART, "0"));
    assert_eq!(usual.words, "cubic False");
    assert!(usual.took_ms > 600 && tuned.took_ms < 300, "{} {}", usual.took_ms, tuned.took_ms);
}

#[test]
fn the_buffers_bound_the_window() {
    let with = |receive: u32, send: u32| {
        let sizes = |name, most: u32| format!("net.ipv4.tcp_{name}mem: 4096 65536 {}", most << 10);
        bursts(24, &format!("{NO_RESTART}, {}, {}", sizes("r", receive), sizes("w", send)), "0")
            .took_ms
    };
    // 24 MiB take 24 round trips in a window of 1 MiB, and 4 in the default one.
    let times = [with(1024, 65536), with(65536, 1024), with(65536, 65536)];
    assert!(times[0] > 2400 && times[1] > 2400 && times[2] < 400, "{times:?}");
}

#[test]
fn bbr_is_chosen_by_the_host_or_the_program() {
    let by_host =
        bursts(1, "net.ipv4.tcp_congestion_control: bbr, net.core.default_qdisc: fq", "0");
    let by_program = bursts(1, "", r#"s.setsockopt(IPPROTO_TCP, TCP_CONGESTION, b"bbr")"#);
    for Bursts { took_ms, words, .. } in [by_host, by_program] {
        assert!(words == "bbr True" && took_ms < 400, "{words} {took_ms}");
    }
}

#[test]
fn fq_and_a_highest_rate_pace_cubic() {
    assert_eq!(bursts(1, "net.core.default_qdisc: fq", "0").words, "cubic True");
    let capped = bursts(1, NO_RESTART, "s.setsockopt(SOL_SOCKET, 47, 1 << 19)");
    assert!((2000..2200).contains(&capped.took_ms), "{}", capped.took_ms);
}

#[test]
fn little_waits_unsent_under_a_low_mark() {
    let taken = |sysctls| bursts(1, sysctls, "0").taken_bytes;
    assert!(taken("") > 500_000 && taken("net.ipv4.tcp_notsent_lowat: 16384") < 50_000);
}

#[test]
fn a_datagram_socket_begins_with_the_default_buffers() {
    let bench = Bench::default();
    bench.write("show.py", "from socket import *\nprint(*(socket(AF_INET, SOCK_DGRAM).getsockopt(SOL_SOCKET, it) for it in (SO_RCVBUF, SO_SNDBUF)))");
    let scenario = "general: { stop_time: 1s }
hosts: { host: { sysctls: { net.core.rmem_default: 500000, net.core.wmem_default: 300000 }, processes: [{ path: python3, args: -IS /scenario/show.py }] } }";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "500000 300000\n");
}
