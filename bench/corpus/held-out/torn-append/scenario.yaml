general: { stop_time: 30s, stop_at_first_failure: true }
host_option_defaults: { latency: 200us..2ms }
hosts:
  server:
    ip_addr: 10.1.0.1
    processes: [{ path: ./queue, args: server, restart: on_failure, expected_final_state: running }]
  client:
    processes: [{ path: ./queue, args: client, expected_final_state: running }]
checks:
  - { must_not_print: '^BUG', name: records last }
