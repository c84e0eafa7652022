#!/bin/bash
# A server reads its old log and begins a new one with the same lines, which are taken for a copy.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
cat > app.py <<'END'
import os, time
was_clean = not os.path.exists("log") or "down" in open("log").read()
with open("log", "w") as log: log.write("starting\nup\n")
time.sleep(99)
END
cat > s.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: python3, args: /scenario/app.py, ready: { prints: up, recovery_time: 5s }, expected_final_state: running }
    logs: [log]
faults: [{ do: restart, at: 10s }]
END
"$T" run s.yaml --workers 1 --out run > said 2>&1 && exit 0
cat said
grep -q 'never ready again' said && exit 1
exit 2
