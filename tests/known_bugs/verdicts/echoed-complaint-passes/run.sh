#!/bin/bash
# What goes wrong: a shell carries out `echo >&2` by a write to descriptor 1, so its exit with 1 is taken for a silent answer.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

scenario() {
    cat <<END
general: { stop_time: 9s }
hosts: { db: { processes: [{ path: bash, args: [-c, '(sleep 2; $1; exit 1) & exec sleep 99'], expected_final_state: running }] } }
END
}
scenario 'cd missing' > control.yaml
scenario 'echo no seed >&2' > plain.yaml
simulate control
[ $status = 1 ] || unknown "the control has exit status $status"
simulate plain
[ $status = 0 ] && broken "the helper's failure passed"
[ $status = 1 ] && fixed "it fails the run"
unknown "exit status $status"
