general: { stop_time: 60s, stop_at_first_failure: true }
host_option_defaults: { latency: 200us..2ms }
hosts:
  broker:
    ip_addr: 10.1.0.1
    processes: [{ path: ./transactions, args: broker, restart: on_failure, expected_final_state: running }]
  producer:
    processes: [{ path: ./transactions, args: producer, expected_final_state: running }]
checks:
  - { must_not_print: '^BUG', name: transactions are atomic }
