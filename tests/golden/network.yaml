general: { stop_time: 3s, root: ./root }
hosts:
  peer:
    count: 12
    latency: 1ms..80ms
    bandwidth: 1Mbit..100Mbit
    jitter: 2ms
    loss: 1%
    processes: [{ path: /bin/chatter, args: "{index} 12", expected_final_state: running }]
faults:
  - { do: partition, at: 1s, for: 500ms, pick: 3 }
  - { do: link, every: 1s, for: 300ms, pick: 2, loss: 1%..20% }
