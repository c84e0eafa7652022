#!/bin/bash
# A Python program prints its fatal exception, and ends with an exception or a status of its own. The run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 60s }
hosts:
  db:
    processes:
    - path: sh
      args: [-c, 'echo >> starts; export START=$(wc -l < starts); [ $START -gt 1 ] && exec sleep 99; exec python3 /scenario/app']
      restart: always
      expected_final_state: running
END
status=0
try() {
    echo "$1" > scenario/app
    rm -rf run
    if "$tidelock" run scenario/it.yaml --workers 1 --out run > said 2>&1; then
        echo "passed: $1"; status=1
    else
        grep -q 'reporting a defect' said || { cat said; exit 2; }
    fi
}
try 'import sys, time, traceback
try: 1 + ""
except TypeError: traceback.print_exc(); raise RuntimeError("fatal")'
try 'import sys, time, traceback
try: 1 + ""
except TypeError: traceback.print_exc(); time.sleep(2); sys.exit(3)'
try 'import os, sys, traceback
try: 1 + ""
except TypeError:
    traceback.print_exc()
    try: os.remove("pid")
    except OSError: traceback.print_exc()
    sys.exit("fatal")'
exit $status
