#!/bin/bash
# What goes wrong: removing one entry of `faults` moves every strike of a later entry that has the same `do` and `every`,
#   though it is for other hosts. Somebody who drops an unrelated fault from a failing seed loses the failure.
# The promise: scenario.md#values; scenario.md, "The draws depend neither on `stop_time` nor on the other entries".
# The cause: crates/scenario/src/faults/draw.rs: `identity` has only the kind and the times, and `draw` tells such
#   entries apart by their order in the list.
# A fix: put the target and the trigger in the identity, so that the order matters only for true duplicates.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

scenario() {
    cat <<END
general: { stop_time: 60s }
hosts:
  db: { processes: [{ path: sleep, args: 1d, expected_final_state: running }] }
  proxy: { processes: [{ path: sleep, args: 1d, expected_final_state: running }] }
faults: [$1 { do: kill, every: 10s, for: 1s, hosts: db }]
END
}
scenario '' > alone.yaml
scenario '{ do: kill, every: 11s, for: 1s, hosts: proxy },' > control.yaml
scenario '{ do: kill, every: 10s, for: 1s, hosts: proxy },' > beside.yaml
for name in alone control beside; do
    simulate $name
    [ $status = 0 ] || unknown "$name has exit status $status"
done
kills() { "$TIDELOCK" trace faults "$1.run" --host db | grep 'kill sleep' | cut -d. -f1 | xargs; }

[ -n "$(kills alone)" ] && [ "$(kills alone)" = "$(kills control)" ] || unknown "an entry with another gap moves the kills too"
[ "$(kills alone)" = "$(kills beside)" ] && fixed "db is killed at the same times with and without the proxy's entry"
broken "db is killed in seconds $(kills alone) alone, and in $(kills beside) beside the proxy's entry"
