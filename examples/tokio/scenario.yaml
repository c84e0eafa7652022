# Multi-threaded tokio: a ticket counter that many tasks share. Run ./build first.
general: { stop_time: 1 min }

host_option_defaults: { latency: 5ms..40ms, bandwidth: 50Mbit, loss: 0.5%, cpus: 4 }

hosts:
  server:
    processes:
      - path: target/bin/tickets
        args: serve
        expected_final_state: running
  client:
    count: 3
    processes:
      - path: target/bin/tickets
        args: ask server
        start_time: 3s..4s

checks:
  - { must_print: '500 tickets, no two alike', hosts: client }
