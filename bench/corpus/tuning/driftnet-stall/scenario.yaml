general: { stop_time: 15s, stop_at_first_failure: true }
host_option_defaults: { latency: 5ms..50ms, bandwidth: 10Mbit..1000Mbit }
hosts:
  relay:
    count: 5
    ip_addr: 10.1.0.1
    processes:
      - { path: ./driftnet-relay, args: --credit-delay-us 500, expected_final_state: running }
  client:
    count: 10
    processes:
      - path: ./driftnet-client
        args: --first-relay 10.1.0.1:9001 --relays 5 --cell-gap-ms 40 --circuit-life-ms 2500 --probe-after-ms 500
        start_time: 0..500ms
        restart: on_failure
        expected_final_state: running
checks:
  - { must_not_print: 'stalled:', name: no circuit stalls }
