faults:
  - { do: partition, every: 4s, between: 3s..24s, for: 100ms..6s, hosts: cache, pick: 1 }
  - { do: link, every: 4s, between: 3s..24s, for: 1s..6s, pick: 1, latency: 5ms..300ms, loss: 0..20% }
  - { do: pause, every: 4s, between: 3s..24s, for: 100ms..5s, pick: 1 }
  - { do: kill, every: 4s, between: 3s..24s, for: 100ms..5s, hosts: cache, pick: 1 }
  - { do: crash, every: 4s, between: 3s..24s, for: 100ms..5s, hosts: cache, pick: 1 }
  - { do: clock_jump, every: 4s, between: 3s..24s, hosts: cache, pick: 1, by: -5s..5s }
