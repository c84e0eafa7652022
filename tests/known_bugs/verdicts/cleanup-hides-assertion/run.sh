#!/bin/bash
# A server's assertion goes to a file. Its wrapper's cleanup fails too, and a restart policy excuses both.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
with_cleanup() {
  cat > start.sh <<END
mkdir tried || exec sleep 99
python3 -c 'assert False' 2> log
status=\$?
$2 2> /dev/null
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
with_cleanup control 'rm -f pid' 2>&1 | grep 'reporting a defect' || exit 2
with_cleanup run 'rm pid'
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
