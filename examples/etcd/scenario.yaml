# Three etcd members. Each in turn loses its power while a client writes, and no write is lost.
general: { stop_time: 2 min }
host_option_defaults: { latency: 2ms..10ms, cpus: 2 }
hosts:
  member:
    count: 3
    processes:
      - path: etcd
        args: >
          --name {name} --data-dir data
          --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{name}:2380
          --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://{name}:2379
          --initial-cluster member0=http://member0:2380,member1=http://member1:2380,member2=http://member2:2380
        expected_final_state: running
  client:
    processes:
      - { path: ./client.sh, start_time: 5s }
faults:
  - { do: crash, at: 10s, for: 5s, hosts: member0 }
  - { do: crash, at: 25s, for: 5s, hosts: member1 }
  - { do: crash, at: 40s, for: 5s, hosts: member2 }
checks:
  - { must_print: '^member0 has 25 keys$', hosts: client }
  - { must_print: '^member1 has 25 keys$', hosts: client }
  - { must_print: '^member2 has 25 keys$', hosts: client }
