gravity: 2
kind: false failure
summary: "A server that reads a failing command's output and never waits for it, as with Python's os.popen or Bash's <(ls missing), fails the run as if it had lost a daemon."
