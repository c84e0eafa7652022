#!/bin/bash
# `( say 'my record is lost'; grep -q mine data; exit 1 ) &` passes if `say` is the usual `echo "$*" | tee -a log`, or `cat >&2 <<END`. With a plain `echo` it fails.
# The other way round, `( echo text > file; grep -q word file ) &` prints nothing and passed in 0.11.0, and now fails.
# Cause: `has_printed` (crates/kernel/src/task/history.rs) is set only by the subshell's own writes, and `note_collected` takes nothing from a child that printed.
# crates/kernel/src/syscall/transfer.rs sets it for descriptor 1, wherever that leads.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
judge() {
    printf '%s\nexec sleep 1d\n' "$2" > $1.sh
    echo "{ general: { stop_time: 5s }, hosts: { db: { processes: [{ path: sh, args: /scenario/$1.sh, expected_final_state: running }] } } }" > $1.yaml
    t run $1.yaml --out "$W/$1.run"
}
worker='( say my record is lost; grep -q mine /dev/null; exit 1 ) &'
judge echo 'say() { echo "$*"; }; '"$worker"; [ $rc = 1 ] || unsure "with echo it gives $rc: $(said)"
judge data '( echo text > file; grep -q word file ) &'; data=$rc
judge tee 'say() { echo "$*" | tee -a log; }; '"$worker"
[ $rc = 0 ] && bug "a subshell that told of its loss through tee passes, and one that only wrote a file gives $data"
[ $rc = 1 ] || unsure "it gives $rc: $(said)"
gone "the subshell answers for its helper's words"
