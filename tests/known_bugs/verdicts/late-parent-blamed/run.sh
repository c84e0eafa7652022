#!/bin/bash
# What goes wrong: only the last second of a server that gives up is searched for the error, though its child has named that before.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

scenario() {
    cat <<END
general: { stop_time: 20s }
hosts: { db: { processes: [{ path: sh, args: [-c, 'touch f 2> /dev/null && exec sleep 99; sh -c "echo PANIC: ENOSPC; exit 1"; sleep $1; echo shutting down; exit 1'], expected_final_state: running }] } }
faults: [{ do: disk_full, at: 0s, for: 3s }]
END
}
scenario 0 > control.yaml
scenario 5 > plain.yaml
simulate control
[ $status = 0 ] || unknown "the control has exit status $status"
simulate plain
[ $status = 1 ] && broken "the correct program is blamed"
[ $status = 0 ] && fixed "it passes"
unknown "exit status $status"
