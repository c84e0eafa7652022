# A large cluster in one data centre. Unlike Driftnet it uses UDP, its latencies are under a
# millisecond, and a host makes about three calls each time that it wakes.
general:
  stop_time: 3 s

hosts:
  member:
    count: 2500
    ip_addr: 10.1.0.1
    latency: 100us..250us
    processes: [{ path: ./gossip, args: 10.1.0.1 2500, start_time: 0..100ms, expected_final_state: running }]
