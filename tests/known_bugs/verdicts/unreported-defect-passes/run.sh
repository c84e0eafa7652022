#!/bin/bash
# A server catches its own failed assertion, exits without a word of it, and is restarted. The run passes.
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
import sys, time
try:
    time.sleep(20)
    assert False
except Exception:
    sys.exit('fatal error')
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
