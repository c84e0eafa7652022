#!/bin/bash
# A ValueError ends Python's main thread. Another thread keeps the process running, and the run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/app.py <<'END'
import threading, time
threading.Thread(target=time.sleep, args=[999]).start()
raise ValueError("stale term")
END
echo '{general: {stop_time: 20s}, hosts: {host: {processes: [{path: /usr/bin/python3, args: [-u, /scenario/app.py], expected_final_state: running}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 1) exit 0 ;; 0) exit 1 ;; *) exit 2 ;; esac
