general: { stop_time: 30s, stop_at_first_failure: true, keep_times: ["/usr/lib/*.py"] }
host_option_defaults: { latency: 200us..2ms }
hosts:
  cache:
    processes:
      - path: vendor/usr/bin/redis-server
        args: --protected-mode no --save ""
        environment: { LD_LIBRARY_PATH: /scenario/vendor/usr/lib/x86_64-linux-gnu }
        restart: on_failure
        expected_final_state: running
  client:
    processes:
      - path: python3
        args: -uS /scenario/client.py
        environment: { PYTHONPATH: /scenario/vendor }
        restart: on_failure
        expected_final_state: running
checks:
  - { must_not_print: '^BUG', name: users get their own pages }
