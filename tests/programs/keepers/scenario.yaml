# Tidelock's own keepers, each with its etcd, under Tidelock's chaos. Any of them may fail, all at once too.
general: { stop_time: 90s }
host_option_defaults: { latency: 1ms..5ms, cpus: 2 }
hosts:
  keeper:
    count: 3
    processes:
      # A guest sees each file of the scenario as readable by all, which a keeper refuses of its plan.
      - path: sh
        args: -c 'install -m 600 /scenario/plans/keeper-{name}.json plan.json && exec /scenario/tidelock fleet keeper plan.json disk'
        expected_final_state: running
  client:
    processes:
      - { path: ./client.sh }
chaos: { may_fail: [keeper], at_most: 3, longest_outage: 4s, longest_delay: 300ms, between: 3s..50s }
checks:
  - { must_print: '^all 25 facts are there$', hosts: client }
