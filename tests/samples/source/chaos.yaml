general: { stop_time: 3s, root: ./root }
chaos: { may_fail: [server], longest_delay: 200ms, longest_outage: 500ms }
hosts:
  server:
    ip_addr: 12.0.0.9
    processes: [{ path: /bin/guest, args: serve, ready: { port: 7000 }, expected_final_state: running }]
  client:
    processes: [{ path: /bin/guest, args: gamble 12.0.0.9, after: server, may_exit: true, expected_final_state: running }]
