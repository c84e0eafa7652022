# etcd is linearizable. Give register.py the argument `serializable`, and the check fails.
general: { stop_time: 40s }
hosts:
  node:
    count: 3
    latency: 1ms..5ms
    processes:
      - path: etcd
        args: >
          --name {name} --data-dir data
          --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{name}:2380
          --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://{name}:2379
          --initial-cluster node0=http://node0:2380,node1=http://node1:2380,node2=http://node2:2380
        expected_final_state: running
      - { path: python3, args: /scenario/register.py, start_time: 5s, expected_final_state: running }
faults:
  - { do: partition, at: 10s, for: 10s, pick: 1 }
checks:
  - { history: linearizable }
