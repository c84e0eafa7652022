#!/bin/bash
# A handled exception is blamed for a later exit if stderr is buffered, as it is up to Python 3.8. This buffers it in any version.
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
    "$tidelock" run scenario/it.yaml --workers 1 --out run > said 2>&1 && return
    cat said
    grep -q 'reporting a defect' said || exit 2
    status=1
}
try 'import sys, time, traceback
sys.stderr = open(2, "w", 8192, closefd=False)
try: 1 + ""
except TypeError: traceback.print_exc()
time.sleep(3); sys.exit("the peer is away")'
exit $status
