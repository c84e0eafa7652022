general: { stop_time: 70s, stop_at_first_failure: true, keep_times: ["/usr/lib/*.py"] }
hosts:
  node:
    count: 3
    latency: 1ms..10ms
    processes:
      - path: python3
        args: -uS /scenario/node.py 3
        environment: { PYTHONPATH: /scenario/vendor }
        restart: on_failure
        expected_final_state: running
checks:
  - { must_not_print: '^BUG', name: the match index never falls }
