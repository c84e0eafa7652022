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
  # Few of these draw such a timer, so between them they make as many calls natively.
  short:
    count: 72
    user: root
    execution: native
    absent: ["*"]
    allow: [{ exit: 1 }, { exit: 2 }, { exit: 3 }, { exit: 4 }, { exit: 8 }, { exit: 10 }, { exit: 12 }, { exit: 18 }, { exit: 21 }, { exit: 22 }, { exit: 27 }, { exit: 48 }, { exit: 56 }, { exit: 58 }, { exit: 88 }, { exit: 132 }, { exit: 156 }, { exit: 237 }, { exit: 239 }, { exit: 240 }, { exit: 251 }, { signal: SIGKILL }, { signal: SIGSEGV }, { program: random_calls, crash: true }]
    processes: [{ path: /bin/random_calls, args: "{index} 1" }]
