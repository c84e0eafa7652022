# A private Tor network. Its authorities make their keys and vote, and clients fetch a file through it.
general: { stop_time: 4 min }
host_option_defaults: { latency: 5ms..50ms, bandwidth: 100Mbit }
hosts:
  authority:
    count: 3
    processes:
      - { path: ./node.sh, args: authority, expected_final_state: running }
  relay:
    count: 4
    processes:
      - { path: ./node.sh, args: relay, expected_final_state: running }
  exit:
    ip_addr: 11.0.1.1
    processes:
      - { path: ./node.sh, args: exit, expected_final_state: running }
  client:
    count: 2
    processes:
      - { path: ./node.sh, args: client, start_time: 90s, expected_final_state: running }
      - { path: ./fetch.sh, start_time: 2 min }
  web:
    processes:
      - path: sh
        args: [-c, seq 200000 > numbers && exec busybox httpd -f -v -p 0.0.0.0:8080]
        expected_final_state: running
checks:
  - { must_print: 'Bootstrapped 100%', hosts: client }
  - { must_print: '^the file came through intact$', hosts: client }
  - { must_print: '^11\.0\.1\.1:\d+: response:200', hosts: web, name: requests come from the exit }
