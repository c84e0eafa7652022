faults:
  - { do: kill, at: 6s, for: 5s, hosts: broker0 }
  - { do: partition, at: 13s, for: 12s, hosts: broker0, peers: broker1 }
  - { do: kill, at: 19s, for: 4s, hosts: broker0 }
