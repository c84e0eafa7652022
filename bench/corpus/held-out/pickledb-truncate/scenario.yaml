general: { stop_time: 30s, stop_at_first_failure: true, keep_times: ["/usr/lib/*.py"] }
x-python: &python { path: python3, environment: { PYTHONPATH: /scenario/vendor } }
hosts:
  box:
    processes:
      - { <<: *python, args: -uS /scenario/settings.py create, runs: once }
      - { <<: *python, args: -uS /scenario/settings.py serve, after: ./0, restart: on_failure, expected_final_state: running }
checks:
  - { must_not_print: '^BUG', name: the settings survive }
