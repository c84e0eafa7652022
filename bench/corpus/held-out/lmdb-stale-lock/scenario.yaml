general: { stop_time: 30s, stop_at_first_failure: true }
hosts:
  box:
    cpus: 2
    processes:
      - { path: ./worker, runs: once }
      - { path: ./worker, args: a, after: ./0, restart: on_failure, expected_final_state: running }
      - { path: ./worker, args: b, after: ./0, restart: on_failure, expected_final_state: running }
checks:
  - { history: linearizable, name: commits last }
