#!/bin/bash
# An exception that was handled and printed is taken for the reason of a later, deliberate exit.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
cat > app.py <<'END'
import os, sys, time, traceback
try: 1 + ""
except TypeError: traceback.print_exc()
time.sleep(3)
if not os.path.exists("tried"):
    open("tried", "w")
    sys.exit("the peer is away")
time.sleep(99)
END
cat > s.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: python3, args: /scenario/app.py, restart: always, expected_final_state: running }
END
status=0
try() {
    "$T" run s.yaml --workers 1 --out "$1" > said 2>&1 && return
    cat said
    grep -q 'reporting a defect' said || exit 2
    status=1
}
try plain
# The same with a buffered stderr, as up to Python 3.8.
sed -i '1a sys.stderr = open(2, "w", 8192, closefd=False)' app.py
try buffered
# A worker sends the stack of a job to its master, which then tells it to leave.
cat > app.py <<'END'
import os, socket, sys, time, traceback
if os.path.exists("tried"): time.sleep(99)
open("tried", "w")
server = socket.create_server(("", 5000))
if os.fork():
    master = socket.create_connection(("127.0.0.1", 5000))
    try: 1 + ""
    except TypeError: master.send(traceback.format_exc().encode())
    if master.recv(9) == b"leave": sys.exit(1)
else:
    worker = server.accept()[0]
    worker.recv(999)
    time.sleep(3)
    worker.send(b"leave")
END
try told
exit $status
