#!/bin/bash
# A server ignores a failed write, and fails an assertion about its own state for that. The run passes.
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
faults: [{ do: disk_full, at: 0s, for: 5s }]
END
cat > scenario/app.py <<'END'
import time
entries, index = [], []
try:
    entries.append(1)
    open('journal', 'w').close()
    index.append(1)
except OSError:
    pass
assert len(entries) == len(index)
time.sleep(99)
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
