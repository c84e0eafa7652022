#!/bin/bash
# What goes wrong: the first program to print the sign of `ready` is judged as the server, though it only asks another.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

scenario() {
    cat <<END
general: { stop_time: 5s }
hosts: { db: { processes: [{ path: sh, args: [-c, 'python3 -m http.server 7000 & sleep 1; sh -c "echo up; exit $1"; wait'], ready: { prints: up }, expected_final_state: running }] } }
END
}
scenario 0 > control.yaml
scenario 1 > plain.yaml
simulate control
[ $status = 0 ] || unknown "the control has exit status $status"
simulate plain
[ $status = 1 ] && broken "the correct program is blamed"
[ $status = 0 ] && fixed "it passes"
unknown "exit status $status"
