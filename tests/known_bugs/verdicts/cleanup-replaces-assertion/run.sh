#!/bin/bash
# A server fails an assertion. Its wrapper's cleanup then raises an exception, or is slow, and the run passes.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
cleanup() {
  cat > start.sh <<END
mkdir tried || exec sleep 99
python3 -c 'assert False' 2> log
status=\$?
$2
exit \$status
END
  "$T" run s.yaml --workers 1 --out "$1"
}
cat > s.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: /bin/sh, args: /scenario/start.sh, restart: on_failure, expected_final_state: running }
END
cleanup control 'rm -f pid' 2>&1 | grep 'reporting a defect' || exit 2
cleanup raises "python3 -c 'import os; os.remove(\"pid\")'"; raises=$?
cleanup slow 'sleep 2'; slow=$?
echo "raises: $raises, slow: $slow"
case $raises$slow in 11) exit 0 ;; 00 | 01 | 10) exit 1 ;; *) exit 2 ;; esac
