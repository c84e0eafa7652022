#!/bin/bash
# A program is changed after its chaotic run was written out. The chaos, which the scenario no longer has, drives it past its budget.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
echo pass > scenario/app.py
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s, cpu_budget: 10 s }
hosts:
  full: { processes: [{ path: sh, args: [-c, 'echo x > f'] }] }
  host: { processes: [{ path: python3, args: /scenario/app.py }] }
faults: [{ do: disk_full, at: 0s, hosts: full }]
chaos: { may_fail: [], without: [pause] }
END
"$tidelock" run scenario/it.yaml --seed 2 --workers 1 --out first || exit 2
"$tidelock" trace scenario first > scenario/written.yaml || exit 2
cat > scenario/app.py <<'END'
import time
for _ in range(9999):
    began = time.monotonic()
    time.sleep(0.001)
    if time.monotonic() - began > 0.01:
        while True: began += 1
END
"$tidelock" run scenario/written.yaml --workers 1 --out second
case $? in 0) exit 0 ;; 4) exit 1 ;; *) exit 2 ;; esac
