general: { stop_time: 10s, root: ./root }
chaos: { longest_delay: 200ms, between: 1s..1.5s }
hosts:
  host: { processes: [{ path: /bin/guest, args: job, may_exit: true, expected_final_state: running }] }
