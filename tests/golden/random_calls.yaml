general: { stop_time: 1h, root: ./root }
hosts:
  host:
    user: root
    # Otherwise the first CPU timer that it draws would have it counted.
    execution: native
    absent: ["*"]
    # Its children end with the statuses and the signal that they have drawn.
    allow: [{ exit: 1 }, { exit: 2 }, { exit: 3 }, { exit: 4 }, { exit: 8 }, { exit: 22 }, { exit: 29 }, { exit: 31 }, { exit: 43 }, { exit: 88 }, { exit: 112 }, { exit: 128 }, { exit: 193 }, { exit: 255 }, { signal: SIGKILL }, { program: random_calls, crash: true }]
    processes: [{ path: /bin/random_calls, args: 1 50000 }]
