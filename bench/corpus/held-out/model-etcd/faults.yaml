faults:
  - { do: partition, every: 8s, between: 6s..48s, for: 100ms..10s, hosts: [leader, member], pick: 1 }
  - { do: link, every: 8s, between: 6s..48s, for: 1s..10s, pick: 1, latency: 5ms..300ms, loss: 0..20% }
  - { do: pause, every: 8s, between: 6s..48s, for: 100ms..5s, pick: 1 }
  - { do: kill, every: 8s, between: 6s..48s, for: 100ms..5s, hosts: [leader, member], pick: 1 }
  - { do: crash, every: 8s, between: 6s..48s, for: 100ms..5s, hosts: [leader, member], pick: 1 }
  - { do: clock_jump, every: 8s, between: 6s..48s, hosts: [leader, member], pick: 1, by: -5s..5s }
