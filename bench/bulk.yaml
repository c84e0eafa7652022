# One TCP stream of 2 GB.
general: { stop_time: 10 min }
host_option_defaults: { latency: 5ms, bandwidth: 1Gbit }
hosts:
  receiver:
    ip_addr: 11.0.0.1
    processes: [{ path: ./bulk, args: receive 2000000000 }]
  sender:
    processes: [{ path: ./bulk, args: send 2000000000 11.0.0.1 }]
