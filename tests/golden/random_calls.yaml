general: { stop_time: 1h, root: ./root }
hosts:
  host: { user: root, absent: ["*"], may_crash: [random_calls], processes: [{ path: /bin/random_calls, args: 1 50000 }] }
