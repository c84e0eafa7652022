general: { stop_time: 60s, stop_at_first_failure: true }
host_option_defaults: { latency: 200us..2ms }
hosts:
  acceptor:
    count: 3
    ip_addr: 10.1.0.1
    processes: [{ path: ./paxos, args: acceptor, restart: on_failure, expected_final_state: running }]
  proposer:
    count: 2
    ip_addr: 10.1.0.4
    processes: [{ path: ./paxos, args: "proposer {index}", restart: on_failure, expected_final_state: running }]
checks:
  - { history: linearizable, hosts: proposer, name: the register is linearizable }
