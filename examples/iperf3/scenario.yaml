# iperf3 measures a 100 Mbit/s link: TCP up, four TCP streams down, and UDP.
general: { stop_time: 1 min }
hosts:
  server:
    latency: 5ms
    processes:
      - { path: iperf3, args: --server --forceflush, expected_final_state: running }
  client:
    latency: 5ms
    bandwidth: 100Mbit
    processes:
      - { path: iperf3, args: -c server -t 5 -O 1 -T up, start_time: 1s }
      - { path: iperf3, args: -c server -t 5 -O 1 -T down --reverse --parallel 4, start_time: 15s }
      - { path: iperf3, args: -c server -t 5 -T udp --udp --bitrate 20M, start_time: 30s }
checks:
  - { must_print: '^up: .* \d{2,3}(\.\d)? Mbits/sec +receiver', hosts: client }
  - { must_print: '^down: +\[SUM\] .* \d{2,3}(\.\d)? Mbits/sec +receiver', hosts: client }
  - { must_print: '^udp: .* ([5-9]|[12]\d)\.\d+ Mbits/sec .* +receiver', hosts: client }
