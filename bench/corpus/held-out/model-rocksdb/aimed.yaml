faults:
  - { do: slow_disk, at: 1s, hosts: store, latency: 20ms }
  - { do: crash, every: 2s, for: 100ms, hosts: store }
  - { do: crash, on_output: '^flushed in recovery', for: 100ms, hosts: store }
