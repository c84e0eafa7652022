#!/bin/bash
# A server sends the stack of its failed assertion to a collector, encrypted, and exits. It is restarted, and the run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: python3, args: -BS /scenario/app.py, restart: always, expected_final_state: running }
END
cat > scenario/app.py <<'END'
import hashlib, socket, sys, time, traceback
try:
    time.sleep(20)
    assert False
except Exception:
    report = bytes(a ^ b for a, b in zip(traceback.format_exc().encode(), hashlib.shake_128(b'key').digest(999)))
    socket.socket(type=socket.SOCK_DGRAM).sendto(report, ('127.0.0.1', 12201))
    sys.exit(1)
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
