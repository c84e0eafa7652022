#!/bin/bash
# What goes wrong: runs in separate network namespaces, as in any two containers or pods on one machine, all pin themselves to
#   the lowest processors. Four with one worker each share one processor and take four times as long while the others are
#   idle, and nothing says so. No result changes.
# Promise: installation.md#in-a-container (it works in a container) and performance.md; engine/src/cores.rs, "Runs that share a machine stay out of each other's way".
#   The manual never says that Tidelock pins.
# Cause: engine/src/cores.rs, `Cores::claim`: a claim is an abstract socket, whose name belongs to the network namespace, and the
#   search begins at the first allowed processor. The pin is kept, however crowded that one is.
# Fix: watch each worker's wait for its processor (/proc/thread-self/schedstat), and move it and its guests to an idle one.
#   At the least, begin the search where the scheduler has put the process.
. "$(dirname "$0")/../lib/common.sh"
[ "$(nproc)" -ge 4 ] || unknown "it needs four processors"
apart=(unshare -n)
"${apart[@]}" true 2>/dev/null || apart=(unshare -rn)
"${apart[@]}" true || unknown "no network namespaces"
cat >job.yaml <<'END'
general: { stop_time: 60s }
hosts: { a: { execution: native, processes: [{ path: /usr/bin/python3, args: [-c, 'sum(range(200000000))'] }] } }
END
cat >four.sh <<'END'
tidelock=$1 name=$2
shift 2
for i in 1 2 3 4; do "$@" "$tidelock" run job.yaml --out "../$name$i.run" --workers 1 >/dev/null 2>&1 & done
wait
END
# The share of its real time for which the luckiest of the four runs had a processor, in percent.
share() {
    /usr/bin/python3 -c 'import json, sys
runs = [json.load(open(f"../{sys.argv[1]}{i}.run/stats.json")) for i in (1, 2, 3, 4)]
print(round(100 * max(run["cpu_s"] / run["wall_s"] for run in runs)))' "$1"
}
sim job 60 || unknown "the job didn't pass"
"${apart[@]}" bash four.sh "$TIDELOCK" together env
together=$(share together) || unknown "a run of the control has no result"
[ "$together" -ge 60 ] || unknown "the machine is too busy: the control had $together% of a processor"
bash four.sh "$TIDELOCK" apart "${apart[@]}"
alone=$(share apart) || unknown "a run has no result"
seen="the luckiest of four runs had $together% of a processor in one namespace, and $alone% in four"
[ "$alone" -le 35 ] && present "$seen"
gone "$seen"
