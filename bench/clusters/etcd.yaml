# Three etcd members, of which one at a time may fail or meet errors of its disk, while a client writes.
general: { stop_time: 2 min, faults_after: member, stop_after: client }
host_option_defaults: { latency: 2ms..10ms, cpus: 2 }
chaos: { may_fail: [member], failures: [disks, crashes], longest_outage: 5s, between: 4s..45s }
hosts:
  member:
    count: 3
    processes:
      - path: etcd
        args: >
          --name {name} --data-dir data
          --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{name}:2380
          --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://{name}:2379
          --initial-cluster {each:member:,:{name}=http://{name}:2380}
        ready: { prints: ready to serve client requests }
        expected_final_state: running
  client:
    processes: [{ path: ../../examples/etcd/client.sh, start_time: 4s, after: member }]
