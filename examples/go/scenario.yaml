# A static Go binary: net/http, goroutines, the collector and Go's own resolver. Run ./build first.
general: { stop_time: 1 min }

host_option_defaults: { latency: 5ms..40ms, bandwidth: 50Mbit, loss: 0.5%, cpus: 4 }

hosts:
  server:
    processes:
      - path: target/sorter
        args: serve
        expected_final_state: running
  client:
    count: 3
    processes:
      - path: target/sorter
        args: ask server
        start_time: 3s..4s

checks:
  - { must_print: '40 lists came back sorted', hosts: client }
