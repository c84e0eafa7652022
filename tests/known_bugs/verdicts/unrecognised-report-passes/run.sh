#!/bin/bash
# A thread ends with a subclass of `AssertionError` that no source defines, and the run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: python3, args: -BS /scenario/app.py, expected_final_state: running }
END
cat > scenario/app.py <<'END'
import threading, time
def fail(): raise type('Broken', (AssertionError,), {})('two leaders')
threading.Thread(target=fail).start()
time.sleep(99)
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
