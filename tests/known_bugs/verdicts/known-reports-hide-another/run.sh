#!/bin/bash
# What goes wrong: a program makes 16 known reports and then a new one, and the sweep exits with 0.
# The cause: reports beyond `MAX_ALIKE_REPORTS` are dropped from the verdict without a word.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

echo 'for name in "$@"; do echo "AssertionError: table $name is torn"; done' > db.sh
night() {
    echo "{ general: { stop_time: 10s }, hosts: { db: { processes: [{ path: sh, args: /scenario/db.sh $2 }] } } }" > night.yaml
    timeout 100 "$TIDELOCK" sweep night.yaml --seeds 1 --store "../$1" "${@:3}" > "../$1.log" 2>&1
    status=$?
}
known=$(echo {g..v})
night first "$known"
[ $status = 1 ] || unknown "the first night has exit status $status"
night control z --known ../first
[ $status = 1 ] || unknown "the control has exit status $status"
night both "$known z" --known ../first
[ $status = 0 ] && broken "the known reports hid the new one"
[ $status = 1 ] && fixed "the night is red"
unknown "exit status $status"
