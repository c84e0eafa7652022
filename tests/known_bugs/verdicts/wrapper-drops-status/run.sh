#!/bin/bash
# What goes wrong: a script goes on after its server has exited with 3 without a word, and the run passes.
# The cause: it neither listens nor prints, so nothing tells it from a command that may fail, as in `test-for-feature; server`.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

scenario() {
    cat <<END
general: { stop_time: 10s }
hosts: { db: { processes: [{ path: sh, args: [-c, 'sh -c "$2 exit 3"; echo cleaned'], $1 }] } }
END
}
scenario '' 'echo up;' > control.yaml
scenario '' > plain.yaml
simulate control
[ $status = 1 ] || unknown "the control has exit status $status"
simulate plain
[ $status = 0 ] && broken "the server's failure passed"
[ $status = 1 ] && fixed "it fails the run"
unknown "exit status $status"
