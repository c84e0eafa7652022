general: { stop_time: 2s, root: ./root }
hosts:
  host: { execution: native, processes: [{ path: /bin/guest, args: poll, may_exit: true, expected_final_state: running }] }
