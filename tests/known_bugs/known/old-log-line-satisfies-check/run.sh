#!/bin/bash
# What goes wrong: a server never leads again after its restart. Its start script shows the end of the old log, by tail,
#   and that satisfies a `must_print` from after the restart.
# The cause: in kernel/src/filesystem/log_copies.rs, a log's old lines are known for a copy only when they go to another log, and not on stdout.
# A fix: as `ready` does, leave the check undecided if its only matching lines were read back from a file first.
. "$(dirname "$0")/../../lib/common.sh"
try() {
    cat > db.sh <<END
if [ -e db.log ]; then $1; else printf 'starting\nbecame leader\nserving\n' > db.log; fi
exec sleep 999
END
    cat > s.yaml <<'END'
general: { stop_time: 60s }
hosts: { db: { logs: [db.log], processes: [{ path: sh, args: /scenario/db.sh, expected_final_state: running }] } }
faults: [{ do: restart, at: 10s }]
checks: [{ must_print: became leader, from: 10s }]
END
    rm -rf "$W/run"; t run s.yaml --out "$W/run"
}
try 'echo restarted'; [ $rc = 1 ] || unsure "the control exited with $rc: $(said)"
try 'tail db.log'
[ $rc = 0 ] && bug "a line from before the restart satisfied the check"
[ $rc = 1 ] && gone "it doesn't pass"
unsure "exit status $rc: $(said)"
