#!/bin/bash
# What goes wrong: a child that has failed, and whose output was all that its parent wanted, counts as a lost daemon.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

scenario() {
    cat <<END
general: { stop_time: 5s }
hosts: { db: { processes: [{ path: python3, args: [-c, 'import os, time; it = os.popen("exit 128"); it.read(); $1 time.sleep(99)'], expected_final_state: running }] } }
END
}
scenario 'it.close();' > control.yaml
scenario '' > plain.yaml
simulate control
[ $status = 0 ] || unknown "the control has exit status $status"
simulate plain
[ $status = 1 ] && broken "the correct program is blamed"
[ $status = 0 ] && fixed "it passes"
unknown "exit status $status"
