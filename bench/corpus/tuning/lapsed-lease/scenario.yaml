general: { stop_time: 15s, stop_at_first_failure: true, keep_times: ["/usr/lib/*.py"] }
host_option_defaults: { latency: 200us..2ms }
hosts:
  locks:
    ip_addr: 10.1.0.1
    processes: [{ path: ./ledger.py, args: locks, expected_final_state: running }]
  store:
    ip_addr: 10.1.0.2
    processes: [{ path: ./ledger.py, args: store, expected_final_state: running }]
  worker:
    count: 3
    processes: [{ path: ./ledger.py, args: worker, start_time: 100ms..300ms, expected_final_state: running }]
checks:
  - { must_not_print: '^BUG', name: no update is lost }
