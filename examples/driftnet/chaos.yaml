# Driftnet at full size, with chaos, which makes the stall common.
# Add --fix-stall to the relays' arguments to fix the bug.
general:
  stop_time: 30 s
  stop_at_first_failure: true

chaos: true

host_option_defaults:
  latency: 5ms..300ms
  bandwidth: 1Mbit..1000Mbit

hosts:
  relay:
    count: 900
    ip_addr: 10.1.0.1
    processes:
      - path: ../../target/release/driftnet-relay
        args: --credit-delay-us 80
        expected_final_state: running

  client:
    count: 3000
    processes:
      - path: ../../target/release/driftnet-client
        args: --first-relay 10.1.0.1:9001 --relays 900 --cell-gap-ms 125 --circuit-life-ms 10000
        start_time: 0..500ms
        expected_final_state: running
