# nginx with four workers and TLS, reloaded under load, against three hosts that run curl.
# Under some seeds the reload ends a fresh HTTP/2 connection before its request, so curl may try twice.
general: { stop_time: 10 min }
host_option_defaults: { latency: 5ms..40ms, bandwidth: 100Mbit }
hosts:
  web:
    processes:
      - { path: ./serve.sh, shutdown_time: 9 min, shutdown_signal: SIGQUIT }
      - { path: nginx, args: -p . -c nginx.conf -s reload, start_time: 6s }
  client:
    count: 3
    loss: 0.5%
    processes:
      - { path: ./fetch.sh, start_time: 5s }
checks:
  - { deadline: 2 min, hosts: client }
  - { must_print: '^15 downloads were intact$', hosts: client }
