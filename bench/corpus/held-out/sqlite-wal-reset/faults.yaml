faults:
  - { do: pause, every: 4s, between: 3s..24s, for: 100ms..5s, pick: 1, process: 1 }
  - { do: pause, every: 4s, between: 3s..24s, for: 100ms..5s, pick: 1, process: 2 }
  - { do: kill, every: 4s, between: 3s..24s, for: 100ms..5s, hosts: bank, pick: 1, process: 1 }
  - { do: kill, every: 4s, between: 3s..24s, for: 100ms..5s, hosts: bank, pick: 1, process: 2 }
  - { do: crash, every: 4s, between: 3s..24s, for: 100ms..5s, hosts: bank, pick: 1 }
  - { do: clock_jump, every: 4s, between: 3s..24s, hosts: bank, pick: 1, by: -5s..5s }
