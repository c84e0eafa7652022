#!/bin/bash
# A wrapper ignores a test for a feature, and passes on the status of a server that a signal has ended. The run is undecided.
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
      args: [-c, 'echo >> starts; export START=$(wc -l < starts); [ $START -gt 1 ] && exec sleep 99; exec sh /scenario/app']
      restart: always
      expected_final_state: running
END
echo 'assert False' > scenario/asserts.py
status=0
try() {
    echo "$1" > scenario/app
    rm -rf run
    "$tidelock" run scenario/it.yaml --workers 1 --out run > said 2>&1 && return
    cat said
    grep -q 'reporting a defect' said || exit 2
    status=1
}
try 'python3 -S /scenario/asserts.py; sh -c "kill \$\$"; exit'
exit $status
