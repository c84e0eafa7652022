general: { stop_time: 10s, stop_at_first_failure: true }
host_option_defaults: { latency: 2ms..30ms, bandwidth: 10Mbit..100Mbit, loss: 0..0.2% }
hosts:
  publisher:
    ip_addr: 10.1.0.1
    processes: [{ path: ./feed, args: publisher, expected_final_state: running }]
  subscriber:
    count: 8
    processes: [{ path: ./feed, args: subscriber, start_time: 100ms..300ms, expected_final_state: running }]
checks:
  - { must_not_print: '^BUG', name: frames arrive whole }
