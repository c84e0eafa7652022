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
"$T" run s.yaml --workers 1 --out run > said 2>&1 && exit 0
cat said
grep -q 'reporting a defect' said && exit 1
exit 2
