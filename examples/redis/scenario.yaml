# Redis with a replica and three Sentinels. The primary is killed, and the replica takes over.
general: { stop_time: 2 min, stop_after: client }
host_option_defaults: { latency: 1ms..10ms }
hosts:
  primary:
    processes:
      - path: redis-server
        args: --protected-mode no --appendonly yes
        shutdown_time: 20s
        shutdown_signal: SIGKILL
        expected_final_state: { signaled: SIGKILL }
  replica:
    processes:
      - path: redis-server
        args: --protected-mode no --replicaof primary 6379
        expected_final_state: running
  sentinel:
    count: 3
    processes:
      - { path: ./sentinel.sh, start_time: 8s..9s, expected_final_state: running }
  client:
    processes:
      - { path: ./client.sh, start_time: 15s }
checks:
  - { must_print: '\+switch-master store', hosts: sentinel }
  - { must_print: '^wrote to primary: counter is 1000$', hosts: client }
  - { must_print: '^wrote to replica: counter is 2000$', hosts: client }
