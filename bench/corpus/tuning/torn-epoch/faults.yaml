faults:
  - { do: partition, every: 2s, between: 1s..8s, for: 100ms..2s, hosts: replica, pick: 1 }
  - { do: link, every: 2s, between: 1s..8s, for: 1s..2s, pick: 1, latency: 5ms..300ms, loss: 0..20% }
  - { do: pause, every: 2s, between: 1s..8s, for: 100ms..2s, pick: 1 }
  - { do: kill, every: 2s, between: 1s..8s, for: 100ms..2s, hosts: replica, pick: 1 }
  - { do: crash, every: 2s, between: 1s..8s, for: 100ms..2s, hosts: replica, pick: 1 }
  - { do: clock_jump, every: 2s, between: 1s..8s, hosts: replica, pick: 1, by: -5s..5s }
