#!/bin/bash
# A client's history goes to a file, from which a slow relay prints it. A correct read is called not linearizable.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts: { client: { processes: [{ path: sh, args: /scenario/clients.sh }] } }
checks: [{ history: linearizable }]
END
cat > scenario/clients.sh <<'END'
say() { echo "history: {\"process\": $1, \"type\": \"$2\", \"f\": \"$3\", \"value\": 1}"; }
say 0 invoke write > spool
say 1 invoke read; say 1 ok read
cat spool
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
