#!/bin/bash
# A client logs its own ConnectionError, which quotes another script's traceback, and exits. The run could not be decided.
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
import sys, time, traceback
other = 'Traceback (most recent call last):\n  File "/srv/other.py", line 3, in <module>\nAssertionError\n'
time.sleep(20)
try: raise ConnectionError('the peer said:\n' + other)
except ConnectionError: open('log', 'wb', 0).write(traceback.format_exc().encode())
sys.exit(1)
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
