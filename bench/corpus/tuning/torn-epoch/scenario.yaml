general: { stop_time: 10s, stop_at_first_failure: true }
host_option_defaults: { latency: 200us..2ms }
hosts:
  primary:
    processes: [{ path: ./replica, args: primary 5, start_time: 100ms, expected_final_state: running }]
  replica:
    count: 5
    ip_addr: 10.1.0.1
    processes: [{ path: ./replica, args: replica, restart: on_failure, expected_final_state: running }]
checks:
  - { must_not_print: '^BUG', name: a replica can start }
