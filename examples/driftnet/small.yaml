# Driftnet in miniature, with timing that makes the stall common: about 1 seed in 50.
# Add --fix-stall to the relays' arguments to fix the bug.
general:
  stop_time: 15 s
  seed: 41

host_option_defaults:
  latency: 5ms..50ms
  bandwidth: 10Mbit..1000Mbit

hosts:
  relay:
    count: 5
    ip_addr: 10.1.0.1
    processes:
      - path: ../../target/release/driftnet-relay
        args: --credit-delay-us 10000
        expected_final_state: running

  client:
    count: 10
    processes:
      - path: ../../target/release/driftnet-client
        args: >
          --first-relay 10.1.0.1:9001 --relays 5
          --cell-gap-ms 40 --circuit-life-ms 2500 --probe-after-ms 500
        start_time: 0..500ms
        expected_final_state: running
