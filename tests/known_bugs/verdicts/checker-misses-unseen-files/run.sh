#!/bin/bash
# What goes wrong: a checker searches a bind of the project, and misses a file that no guest has looked up.
# The cause: kernel/src/filesystem/unchanged.rs never lists such a bind, which would make an input of the whole project.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

mkdir data && echo corrupt > data/ledger
scenario() {
    cat <<END
general: { stop_time: 1s }
hosts: { db: { files: { app: { bind: . } }, processes: [{ path: 'true' }] } }
checks: [{ run: [sh, -c, '! grep -rx corrupt $1'] }]
END
}
scenario db/app/data > control.yaml
scenario db > plain.yaml
simulate control
[ $status = 1 ] || unknown "the control has exit status $status"
simulate plain
[ $status = 0 ] && broken "the checker has missed the ledger"
[ $status = 1 ] && fixed "it doesn't pass"
unknown "exit status $status"
