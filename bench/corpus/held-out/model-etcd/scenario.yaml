general: { stop_time: 60s, stop_at_first_failure: true }
host_option_defaults: { latency: 200us..2ms }
hosts:
  member:
    count: 2
    ip_addr: 10.1.0.1
    processes: [{ path: ./watch, args: member, restart: on_failure, expected_final_state: running }]
  leader:
    ip_addr: 10.1.0.3
    processes: [{ path: ./watch, args: leader, restart: on_failure, expected_final_state: running }]
  client:
    processes: [{ path: ./watch, args: client, expected_final_state: running }]
checks:
  - { must_not_print: '^BUG', name: a watch is in order }
