general: { stop_time: 1s, root: ./root }
hosts:
  host: { processes: [{ path: /bin/guest, args: unsupported }] }
