#!/bin/bash
# A server's first start exits unless it finds its line of readiness in its log, and then compresses that log. Its second
# start unpacks it and hangs. The masked run never gets that far, so the run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/server <<'END'
if [ -e log.gz ]; then zcat log.gz > log; else echo up > log; grep -q up log || exit 3; gzip log; fi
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
