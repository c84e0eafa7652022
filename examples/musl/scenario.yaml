# C with musl: a static server with a thread for each connection, and dynamic clients. Run ./build first.
general: { stop_time: 1 min }

host_option_defaults: { latency: 5ms..40ms, bandwidth: 50Mbit, loss: 0.5%, cpus: 4 }

hosts:
  server:
    processes:
      - path: target/shout-static
        args: serve
        expected_final_state: running
  client:
    count: 3
    processes:
      - path: target/shout
        args: ask server
        start_time: 3s..4s

checks:
  - { must_print: '20 lines came back in capitals', hosts: client }
