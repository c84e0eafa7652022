faults:
  - { do: partition, at: 3s, for: 20s, hosts: member0, peers: leader }
  - { do: kill, at: 22800ms, for: 5s, hosts: member1 }
