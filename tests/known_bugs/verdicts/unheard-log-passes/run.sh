#!/bin/bash
# A server stores the stack of its failed assertion only in a mapped log, and exits. It is restarted, and the run passes.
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
import mmap, os, sys, time, traceback
file = os.open('log', os.O_CREAT | os.O_RDWR)
os.ftruncate(file, 4096)
try:
    time.sleep(20)
    assert False
except Exception:
    mmap.mmap(file, 4096).write(traceback.format_exc().encode())
    sys.exit(1)
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
