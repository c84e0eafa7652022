#!/bin/bash
# A program logs a ValueError that it has handled at its top level, and then only waits for a thread. That looks like
# the end of its main thread, and the run fails.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/app.py <<'END'
import threading, time, traceback
threading.Thread(target=time.sleep, args=[999]).start()
try:
    raise ValueError("stale term")
except ValueError:
    traceback.print_exc()
END
echo '{general: {stop_time: 20s}, hosts: {host: {processes: [{path: /usr/bin/python3, args: [-u, /scenario/app.py], expected_final_state: running}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
