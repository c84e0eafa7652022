#!/bin/bash
# Each of 300 hosts has a daemon that polls. Packed, they fit the budget. The control of their naps can't pack them.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" || exit 2
gcc -O2 -D_GNU_SOURCE -I tests/guests -o "$work/scenario/relay" tests/programs/relay.c -lpthread || exit 2
cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 300ms, memory_budget: 220 MiB }
hosts: { poller: { count: 300, processes: [{ path: ./relay, args: counting, expected_final_state: running }] } }
END
said=$("$tidelock" run scenario/it.yaml --pack --workers 1 --out run 2>&1) && exit 0
echo "$said"
[[ $said = *"out of memory"*"That was in a control"* ]] && exit 1
exit 2
