faults:
  - { do: pause, every: 8s, between: 6s..48s, for: 100ms..5s, pick: 1 }
  - { do: kill, every: 8s, between: 6s..48s, for: 100ms..5s, hosts: store, pick: 1 }
  - { do: crash, every: 8s, between: 6s..48s, for: 100ms..5s, hosts: store, pick: 1 }
  - { do: clock_jump, every: 8s, between: 6s..48s, hosts: store, pick: 1, by: -5s..5s }
