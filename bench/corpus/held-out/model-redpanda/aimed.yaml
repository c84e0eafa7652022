faults:
  - { do: partition, every: 300ms, for: 1ms..100ms, hosts: producer, one_way: true }
  - { do: link, at: 1s, hosts: producer, peers: broker, direction: out, loss: 40% }
