# Three etcd members under chaos, and clients that count on a member never to lag by three seconds.
general: { stop_time: 60s, keep_times: ["/usr/lib/*.py"] }
chaos: { may_fail: [member] }
host_option_defaults: { latency: 1ms..5ms }
hosts:
  member:
    count: 3
    allow: [{ report: open database, after: disk_error }, { exit: 2, says: open database, after: disk_error }]
    processes:
      - path: etcd
        args: >
          --name {name} --data-dir data
          --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{name}:2380
          --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://{name}:2379
          --initial-cluster {each:member:,:{name}=http://{name}:2380}
        restart: on_failure
        ready: { prints: ready to serve client requests }
        expected_final_state: running
  client:
    count: 3
    processes:
      - { path: python3, args: "-uS /scenario/stale_reads.py {index}", after: member, expected_final_state: running }
checks:
  - { must_not_print: '^BUG', name: reads are fresh }
