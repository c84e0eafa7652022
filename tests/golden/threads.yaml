general: { stop_time: 5s, root: ./root }
hosts:
  threads: { processes: [{ path: /bin/family, args: interleave }] }
  daemon: { processes: [{ path: /bin/family, args: daemon }] }
  crash: { processes: [{ path: /bin/family, args: crash, expected_final_state: { signaled: SIGSEGV } }] }
