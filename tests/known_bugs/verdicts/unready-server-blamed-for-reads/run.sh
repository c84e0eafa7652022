#!/bin/bash
# What goes wrong: a server whose reads fail refuses to start, in its own words. With no `ready`, that fails the run.
# The cause: kernel/src/supervisor/ending.rs, `harmless_reason`, has only the sign to show that it has served nobody.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

echo '[ -e f ] || echo x > f; cat f && echo up && exec sleep 1d; sleep 2; echo invalid database; exit 2' > serve
scenario() {
    cat <<END
general: { stop_time: 30s }
hosts: { db: { processes: [{ path: sh, args: /scenario/serve, expected_final_state: running, $1 }] } }
faults: [{ do: io_error, at: 10s, for: 5s }, { do: restart, at: 10s }]
END
}
scenario 'ready: { prints: ^up }' > control.yaml
scenario '' > plain.yaml
simulate control
[ $status = 0 ] || unknown "the control has exit status $status"
simulate plain
[ $status = 1 ] && broken "the server is blamed"
[ $status = 0 ] && fixed "it may refuse to start"
unknown "exit status $status"
