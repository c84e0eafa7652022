# PostgreSQL under pgbench. Afterwards its host loses power, and every commit is still there.
general: { stop_time: 2 min }
host_option_defaults: { latency: 1ms }
hosts:
  database:
    processes:
      - { path: ./serve.sh, expected_final_state: running }
  client:
    processes:
      - { path: ./client.sh, environment: { PGHOST: database, PGDATABASE: postgres } }
faults:
  - { do: crash, at: 60s, for: 5s, hosts: database }
checks:
  - { must_print: 'actually processed: 800/800', hosts: client, by: 60s }
  - { must_print: 'automatic recovery in progress', hosts: database }
  - { must_print: '^800 transactions, and the books balance: t$', hosts: client }
