# Peers that fetch blocks from each other over HTTP, and check each. The load is uneven: the first peer serves a quarter
# of all requests, and the first twenty serve half. The bench also runs `peer.js` and `peer.go` in this file.
general:
  stop_time: 90s
hosts:
  peer:
    count: 300
    latency: 5ms..50ms
    bandwidth: 100Mbit
    processes:
      - { path: /usr/bin/python3, args: /scenario/peer.py 300 100, start_time: 0s..5s, expected_final_state: running }
checks:
  - { must_print: '^all blocks were right$', hosts: peer }
