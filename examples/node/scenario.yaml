# Node.js: an HTTP server that compresses on libuv's thread pool, and clients that use fetch.
general: { stop_time: 1 min }

host_option_defaults: { latency: 5ms..40ms, bandwidth: 50Mbit, loss: 0.5%, cpus: 4 }

hosts:
  server:
    processes:
      - path: /usr/bin/node
        args: /scenario/compress.js serve
        expected_final_state: running
  client:
    count: 3
    processes:
      - path: /usr/bin/node
        args: /scenario/compress.js ask server
        start_time: 3s..4s

checks:
  - { must_print: '40 bodies came back whole', hosts: client }
