faults:
  - { do: link, every: 2s, between: 1s..12s, for: 1s..3s, pick: 1, latency: 5ms..300ms, loss: 0..20% }
  - { do: pause, every: 2s, between: 1s..12s, for: 100ms..3s, pick: 1 }
