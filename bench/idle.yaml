# 3,900 hosts that each wake twice in a day, nearly all at different times.
general: { stop_time: 24h }
hosts:
  sleeper:
    count: 3900
    latency: 5ms..300ms
    processes: [{ path: sleep, args: "3600", start_time: 0..22h }]
