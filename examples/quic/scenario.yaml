# QUIC with quinn, which uses UDP segmentation, ECN and packet info. Run ./build first.
general: { stop_time: 1 min }

host_option_defaults: { latency: 5ms..40ms, bandwidth: 50Mbit, loss: 0.5%, cpus: 4 }

hosts:
  server:
    processes:
      - path: target/bin/echo
        args: serve /scenario/target
        expected_final_state: running
  client:
    count: 3
    processes:
      - path: target/bin/echo
        args: ask /scenario/target server
        start_time: 3s..4s

checks:
  - { must_print: '16 streams came back whole', hosts: client }
