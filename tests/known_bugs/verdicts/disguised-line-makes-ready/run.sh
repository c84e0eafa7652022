#!/bin/bash
# A server repeats its old line of readiness and hangs, but starts afresh if it doesn't find that line. The run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/server <<'END'
old=$(cat log)
case $old in up) echo "$old" > log ;; *) echo up > log ;; esac
sleep 99
END
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts: { db: { logs: [log], processes: [{ path: sh, args: /scenario/server,
    ready: { prints: up, recovery_time: 5s }, expected_final_state: running }] } }
faults: [{ do: restart, at: 10s }]
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
