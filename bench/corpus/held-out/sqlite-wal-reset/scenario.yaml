general: { stop_time: 30s, stop_at_first_failure: true }
hosts:
  bank:
    cpus: 2
    # SQLite says that of a read that fails, too.
    allow: [{ exit: 2, says: database disk image is malformed, after: disk_error }]
    processes:
      - { path: ./bank, args: create, runs: once }
      - { path: ./bank, args: teller, after: ./0, restart: on_failure, expected_final_state: running }
      - { path: ./bank, args: auditor, after: ./0, restart: on_failure, expected_final_state: running }
checks:
  - { must_not_print: '^BUG', name: money is conserved }
