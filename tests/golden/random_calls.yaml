general: { stop_time: 1h, root: ./root }
hosts:
  host:
    user: root
    # It is native until the first CPU timer that it draws, and counted from there.
    execution: native
    absent: ["*"]
    # Its children end with the statuses and the signal that they have drawn.
    allow: [{ exit: 1 }, { exit: 2 }, { exit: 11 }, { exit: 20 }, { exit: 41 }, { exit: 63 }, { exit: 69 }, { exit: 93 }, { exit: 156 }, { exit: 205 }, { exit: 242 }, { exit: 252 }, { exit: 255 }, { signal: SIGKILL }, { program: random_calls, crash: true }]
    processes: [{ path: /bin/random_calls, args: 1 50000 }]
