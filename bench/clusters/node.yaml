# Thirty Node.js hosts spread counters by gossip over HTTP, while some of them fail.
general: { stop_time: 40s, faults_after: peer }
host_option_defaults: { latency: 5ms..40ms }
chaos: { may_fail: [peer], failures: [network, crashes, restarts, pauses], at_most: 2, longest_outage: 5s, between: 2s..25s }
hosts:
  peer:
    count: 30
    processes:
      - { path: node, args: '/scenario/gossip.js {name} {count}', ready: { port: 8080 }, expected_final_state: running }
checks:
  - { must_print: '^knows all$', hosts: peer }
