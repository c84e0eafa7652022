#!/bin/bash
# What goes wrong: each name that a guest creates or looks for in an installed folder (a bind, a template) is an input, and costs
#   Tidelock about 1.2 KB while the run lasts, 2.4 KB while it is stored, and 5 KB in a replay. So a run that uses 150,000
#   temporary names there, one at a time, passes within its `memory_budget` of 300 MiB, and can never be replayed: exit 4 on any machine,
#   and `replay` has no option to allow it more.
# Promise: README.md and promises.md. scenario.md, `memory_budget`: "how much real memory the whole run may take; a replay gets an eighth and 64 MiB more".
# Cause: a replay holds the parsed manifest, with its list of missing paths, before the run begins, and engine/src/memory.rs
#   counts that against the budget of runner/src/options.rs (REPLAY_BYTES).
#   The original builds its manifest after the guard has stopped. (By measurement.)
# Fix: measure a replay from after its inputs are loaded, and record a folder's listing once instead of each missing name.
. "$(dirname "$0")/../lib/common.sh"

mkdir spool
cat > jobs.py <<'G'
import os, sys
for job in range(150_000):
    name = f'{sys.argv[1]}/job{job}'
    os.close(os.open(name, os.O_CREAT | os.O_WRONLY))
    os.unlink(name)
G
run_and_replay() {
    simulate "$1" <<G
general: { stop_time: 100s, memory_budget: 300 MiB }
hosts:
  queue:
    files: { /spool: { bind: spool } }
    processes: [{ path: python3, args: -B /scenario/jobs.py $2 }]
G
    [ $status = 0 ] || unsure "the run in $2 gave $status"
    said=$(timeout -k 5 60 "$tidelock" replay "$work/runs/$1" --workers 1 2>&1)
    status=$?
}
run_and_replay control /tmp
[ $status = 0 ] || unsure "the control, whose names are in /tmp, didn't replay"
run_and_replay bound /spool
[ $status = 0 ] && gone "the run replays"
grep -q 'out of memory' <<< "$said" && bug "the run passed, but its replay exits with $status: $(grep -o 'the run needs about [0-9]* MiB' <<< "$said")"
unsure "the replay gave $status"
