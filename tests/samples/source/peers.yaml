parameters: { clients: 3 }
general: { stop_time: 3s, root: ./root }
network:
  graph:
    type: gml
    inline: |
      graph [
        node [ id 0 host_bandwidth_up "100 Mbit" host_bandwidth_down "100 Mbit" ]
        node [ id 1 host_bandwidth_up "100 Mbit" host_bandwidth_down "100 Mbit" ]
        edge [ source 0 target 0 latency "1 ms" ]
        edge [ source 1 target 1 latency "1 ms" ]
        edge [ source 0 target 1 latency "20 ms" bandwidth "1 Mbit" ]
      ]
hosts:
  server:
    network_node_id: 0
    ip_addr: 12.0.0.9
    processes: [{ path: /bin/guest, args: serve, ready: { port: 7000 }, expected_final_state: running }]
  client:
    count: {clients}
    network_node_id: 1
    processes: [{ path: /bin/guest, args: gamble 12.0.0.9, after: server, may_exit: true, expected_final_state: running }]
faults:
  - { do: churn, hosts: client, pick: 2, online: 500ms..1s, offline: 200ms..400ms }
  - { do: new_address, hosts: client0, at: 2s }
measures:
  upload: { link: up, hosts: client }
