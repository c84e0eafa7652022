general: { stop_time: 60s, stop_at_first_failure: true }
hosts:
  store:
    processes: [{ path: ./store, restart: on_failure, expected_final_state: running }]
checks:
  - { must_not_print: '^BUG', name: the store opens }
