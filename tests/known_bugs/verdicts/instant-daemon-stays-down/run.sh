#!/bin/bash
# A background job that gives up while bash runs only builtins is taken for part of a step, and is never started again.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
cat > s.yaml <<'END'
general: { stop_time: 20s }
hosts: { db: { processes: [{ path: bash, args: [-c, 'mkfifo /run/p; (echo x > f && echo serving && sleep 99) & read -t 1 <> /run/p; true'] }] } }
faults: [{ do: disk_full, at: 0s, for: 5s }]
END
"$T" run s.yaml --workers 1 --out run || exit 2
"$T" trace output run | grep -q 'stdout: serving'
