#!/bin/bash
# A filter picks one line out of the old log and puts it in the new one, which makes a hung server ready.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
cat > s.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    logs: [log]
    processes:
    - path: sh
      args: [-c, 'if [ -e log ]; then mv log old; tail -n 1 old > log; else echo starting > log; echo up >> log; fi; sleep 99']
      ready: { prints: up, recovery_time: 5s }
      expected_final_state: running
faults: [{ do: restart, at: 10s }]
END
"$T" run s.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
