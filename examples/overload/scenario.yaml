# A server whose computation takes virtual time. Its queue grows when the load passes what its
# processor can do, and again when a fault slows the processor under a load that it had carried.
general:
  stop_time: 20s

hosts:
  server:
    execution: counted
    cpu_speed: 100 MHz
    processes:
      - { path: /usr/bin/python3, args: /scenario/load.py serve, expected_final_state: running }
  client:
    processes:
      # For one second each, this many requests a second.
      - { path: /usr/bin/python3, args: /scenario/load.py ask 50 100 400 100 100 100, start_time: 2s }

faults:
  - { do: throttle, hosts: server, at: 12s, for: 1s, cpu_speed: 20 MHz }

checks:
  - { hosts: client, must_print: '^step 3: 400 requests a second, at most \d{2,} waiting' }
  - { hosts: client, must_print: '^step 6: 100 requests a second' }
