#!/bin/bash
# What goes wrong: a process copies a manual that quotes a panic, and the run fails.
# The promise: a correct program passes.
# The cause: kernel/src/filesystem/texts.rs: all text that is written to a file is searched for reports.
# A fix: none is known. Neither its name nor its bytes tell such a file from a log that the scenario doesn't list.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
try() {
    printf 'It then prints:\n\n%s\n' "$2" > manual.md
    simulate "$1" <<< "{ general: { stop_time: 1s }, hosts: { host: { processes: [{ path: cp, args: /scenario/manual.md . }] } } }"
}
try control "done"
[ $status = 0 ] || unsure "the control exited with $status"
try quoting "panic: lost"
[ $status = 0 ] && gone "the copy passed"
[ $status = 1 ] && present "the copy was taken for a report"
unsure "the run exited with $status"
