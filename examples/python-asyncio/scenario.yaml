# Python's asyncio: a server that hashes on a thread pool, and clients with many connections.
general:
  stop_time: 1 min

host_option_defaults: { latency: 5ms..40ms, bandwidth: 50Mbit, loss: 0.5%, cpus: 4 }

hosts:
  server:
    processes:
      - path: /usr/bin/python3
        args: /scenario/digests.py serve
        expected_final_state: running
  client:
    count: 3
    processes:
      - path: /usr/bin/python3
        args: /scenario/digests.py ask server
        start_time: 3s..4s

checks:
  - { must_print: '200 digests are right', hosts: client }
