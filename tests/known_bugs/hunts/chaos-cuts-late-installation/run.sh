#!/bin/bash
# A host joins at 20 s of 60, as the manual shows it: a step such as initdb with `runs: once`, and then a server with a `ready`. Chaos
# kills that step or cuts its power in over half of the seeds, its second try finds half a data directory, and the correct host is blamed.
# The same host is spared if it starts at 0, and so is a late one whose one process both installs and serves.
# Cause: kernel/src/supervisor/readiness.rs `awaits_first_sign` spares a host only while a process with a `ready` has started. During
#   the step that it comes after, it has not.
# Fix: also spare the host while a step is under way that such a process waits for.
. "$(dirname "$0")/../../lib/common.sh"
cat >install.sh <<'S'
[ -e data/done ] && exit 0
mkdir data || { echo "error: the directory exists, and is not empty" >&2; exit 1; }
sleep 2; echo 1 >data/done
S
server='ready: { prints: up }, expected_final_state: running'
hunt() {
    echo "{ general: { stop_time: 60s }, hosts: { db: { processes: [$2] } }, chaos: { may_fail: [db], failures: [crashes] } }" >db.yaml
    t hunt db.yaml --runs 60 --keep-going --store $W/$1
}
steps() { echo "{ path: sh, args: /scenario/install.sh, runs: once, start_time: $1 }, { path: dash, args: [-c, 'echo up; exec sleep 99'], after: ./sh, $server }"; }
hunt early "$(steps 0)" || unsure "control, with a start at 0: $(said 3)"
hunt whole "{ path: sh, args: [-ec, 'sh /scenario/install.sh; echo up; exec sleep 99'], start_time: 20s, $server }" || unsure "control, in one process: $(said 3)"
hunt late "$(steps 20s)" && gone "the late host is spared until it is first ready"
grep -q 'not empty' $W/out || unsure "$(said 3)"
bug "chaos struck before the late host was ever ready: $(grep -A1 '^failed.*not empty' $W/out | tr '\n' ' ')"
