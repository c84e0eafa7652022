faults:
  - { do: link, every: 2s, between: 1s..8s, for: 1s..2s, pick: 1, latency: 5ms..300ms, loss: 0..20% }
  - { do: pause, every: 2s, between: 1s..8s, for: 100ms..2s, pick: 1 }
