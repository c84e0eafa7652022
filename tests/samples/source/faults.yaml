general: { stop_time: 8s, root: ./root, faults_after: server, stop_after: client }
hosts:
  server:
    ip_addr: 12.0.0.9
    latency: 5ms
    bandwidth: 1Mbit
    logs: [server.log]
    processes:
      - { path: /bin/guest, args: serve, ready: { prints: listening }, restart: always, expected_final_state: running }
  client:
    count: 2
    latency: 2ms..10ms
    jitter: 1ms
    loss: 2%
    processes: [{ path: /bin/guest, args: call 12.0.0.9 12, after: server }]
faults:
  - { do: partition, at: 300ms, for: 200ms, hosts: client0 }
  - { do: link, at: 600ms, for: 200ms, hosts: server, latency: 20ms, bandwidth: 500Kbit }
  - { do: kill, at: 1s, for: 100ms, hosts: server }
  - { do: pause, at: 1.3s, for: 100ms, hosts: server }
  - { do: crash, after_call: fsync, nth: 9, for: 200ms, hosts: server }
  - { do: clock_jump, at: 1.6s, by: -30s, hosts: client1 }
  - { do: firewall, on_output: answered, nth: 4, delay: 1ms, for: 100ms, hosts: client1, direction: in }
  - { do: hold, at: 2s, for: 100ms, hosts: server, direction: in }
  - { do: failed_sync, at: 2.3s, for: 200ms, hosts: server }
  - { do: restart, at: 2.7s, hosts: server }
