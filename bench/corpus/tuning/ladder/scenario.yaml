general: { stop_time: 70s, stop_at_first_failure: true }
hosts:
  node:
    count: 3
    ip_addr: 10.1.0.1
    latency: 1ms..10ms
    processes: [{ path: ./ladder, args: "{index}", restart: on_failure, expected_final_state: running }]
checks:
  - { must_not_print: '^BUG', name: repairs fit }
