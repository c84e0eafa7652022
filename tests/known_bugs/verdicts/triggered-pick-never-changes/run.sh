#!/bin/bash
# What goes wrong: a fault with `pick: 1` and `on_output` or a call strikes the same host at every occurrence of a run.
#   Twenty kills among five servers all hit one, so no run ever loses two different servers in turn.
# The promise: scenario.md#faults; scenario.md, "`hosts`, `pick`: hosts or groups, or so many of them, chosen anew each time".
# The cause: crates/scenario/src/faults/draw.rs: `times` gives a triggered fault one occurrence, so `pick` is drawn once.
# A fix: draw the victims when the trigger fires, from the seed and the count of passes; or refuse `pick` on a
#   triggered fault that has no `nth`.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

scenario() {
    cat <<END
general: { stop_time: 60s }
hosts:
  client: { processes: [{ path: sh, args: [-c, 'for i in \$(seq 20); do echo committed; sleep 2; done'] }] }
  db: { count: 5, processes: [{ path: sleep, args: 1d, expected_final_state: running }] }
faults: [{ do: kill, $1, hosts: db, pick: 1, for: 500ms }]
END
}
scenario 'every: 3s' > control.yaml
scenario 'on_output: committed, on_hosts: client' > triggered.yaml
victims() { "$TIDELOCK" trace faults "$1.run" | grep 'kill sleep' | cut -d' ' -f2 | sort -u | wc -l; }

simulate control
[ $status = 0 ] && [ "$(victims control)" -gt 1 ] || unknown "timed kills don't move between hosts"
simulate triggered
[ $status = 2 ] && fixed "the combination is refused"
[ $status = 0 ] && [ "$(victims triggered)" -gt 0 ] || unknown "exit status $status"
[ "$(victims triggered)" = 1 ] && broken "all 20 kills struck one of the 5 hosts"
fixed "the kills struck $(victims triggered) hosts"
