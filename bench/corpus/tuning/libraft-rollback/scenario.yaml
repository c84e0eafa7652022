general: { stop_time: 70s, stop_at_first_failure: true }
hosts:
  node:
    count: 5
    ip_addr: 11.0.0.1
    latency: 1ms..10ms
    # What it says of an error of the disk at its start is often an older warning.
    allow: [{ exit: 2, says: "can't start", after: disk_error }]
    processes:
      - { path: ./node, args: "{index} 5", restart: on_failure, expected_final_state: running }
checks:
  - { must_not_print: '^BUG', name: a rollback works }
