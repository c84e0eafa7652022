general: { stop_time: 30s, stop_at_first_failure: true, keep_times: ["/usr/lib/*.py"] }
x-worker: &worker
  path: python3
  args: -uS /scenario/worker.py
  environment: { PYTHONPATH: /scenario/vendor }
  restart: on_failure
  expected_final_state: running
hosts:
  box:
    cpus: 2
    processes: [*worker, *worker, *worker]
checks:
  - { must_not_print: '^BUG', name: the lock excludes }
