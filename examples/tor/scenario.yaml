# A private Tor network. Its authorities make their keys and vote, and clients fetch a file through it.
parameters: { guards: 3, middles: 2, exits: 1, clients: 2, memory_budget: null }
general:
  stop_time: 4 min
  memory_budget: {memory_budget}
host_option_defaults:
  latency: 5ms..50ms
  bandwidth: 100Mbit
hosts:
  authority:
    count: 3
    bandwidth: 1Gbit
    processes:
      - { path: ./node.sh, args: authority, expected_final_state: running }
  guard:
    count: {guards}
    ip_addr: 11.1.0.1
    processes:
      - { path: ./node.sh, args: guard, start_time: 10s..15s, expected_final_state: running }
  middle:
    count: {middles}
    ip_addr: 11.2.0.1
    processes:
      - { path: ./node.sh, args: middle, start_time: 10s..15s, expected_final_state: running }
  exit:
    count: {exits}
    ip_addr: 11.3.0.1
    processes:
      - { path: ./node.sh, args: exit, start_time: 10s..15s, expected_final_state: running }
  client:
    count: {clients}
    bandwidth: 10Mbit..100Mbit
    processes:
      - { path: ./node.sh, args: client, start_time: 90s..140s, expected_final_state: running }
      - { path: ./fetch.sh, start_time: 150s..180s }
  web:
    bandwidth: 1Gbit
    processes:
      - path: sh
        args: [-c, seq 50000 > numbers && exec busybox httpd -f -v -p 0.0.0.0:8080]
        expected_final_state: running
checks:
  - { must_print: 'Bootstrapped 100%', hosts: client }
  - { must_print: '^the file came through intact$', hosts: client }
  - { must_print: '^11\.3\.[\d.]+:\d+: response:200', hosts: web, name: requests come from an exit }
