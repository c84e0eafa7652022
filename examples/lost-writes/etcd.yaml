# The hosts, faults and checks of redis.yaml, with etcd as the store. No seed should fail.
general: { stop_time: 2 min, quiet_period: 30s }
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
      - { path: python3, args: /scenario/writer.py etcd, start_time: 5s, expected_final_state: running }
faults:
  - { do: partition, every: 20s, between: 10s..90s, for: 1s..20s, pick: 1 }
  - { do: link, every: 10s, between: 10s..90s, for: 1s..10s, pick: 1, latency: 5ms..80ms, loss: 0..5% }
  - { do: clock_skew, every: 20s, between: 10s..90s, for: 10s..30s, pick: 1, rate: -500ppm..500ppm }
checks:
  - { must_not_print: '^lost \d+ acknowledged', name: no write is lost }
  - { must_print: '^the store has \d{2,} of mine', name: writes go through }
