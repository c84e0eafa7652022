general: { stop_time: 10s, root: ./root }
hosts:
  host: { absent: ["*", ia32], processes: [{ path: /bin/snoop }] }
