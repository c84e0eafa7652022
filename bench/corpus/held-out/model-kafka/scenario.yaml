general: { stop_time: 60s, stop_at_first_failure: true }
host_option_defaults: { latency: 200us..2ms }
hosts:
  broker:
    count: 2
    ip_addr: 10.1.0.1
    processes: [{ path: ./broker, args: "{index}", restart: on_failure, expected_final_state: running }]
  controller:
    ip_addr: 10.1.0.3
    processes: [{ path: ./broker, args: controller, expected_final_state: running }]
checks:
  - { must_not_print: '^BUG', name: the replicas agree }
