# Java: the JDK's HTTP server on a thread pool, and its asynchronous client. Run ./build first.
# Without -Xbatch, on about half of all seeds its parallel streams spin in a way that needs a
# preemption point: see "Memory and events" in docs/limits.md.
general: { stop_time: 1 min }

host_option_defaults: { latency: 5ms..40ms, bandwidth: 50Mbit, loss: 0.5%, cpus: 4 }

hosts:
  server:
    processes:
      - path: /usr/bin/java
        args: -Xbatch -cp /scenario/target Factorials serve
        expected_final_state: running
  client:
    count: 3
    processes:
      - path: /usr/bin/java
        args: -Xbatch -cp /scenario/target Factorials ask server
        start_time: 3s..4s

checks:
  - { must_print: '40 factorials are right', hosts: client }
