#!/bin/bash
# What goes wrong: a server prints a forbidden line to its log and runs on. The line stays in that file's buffer, and `must_not_print` passes.
# The cause: kernel/src/memory/stdout.rs knows only the stdout buffers of glibc and CPython, and the control with a terminal flushes only stdout.
# A way round: have the program flush its lines.
. "$(dirname "$(realpath "$0")")/../../known_bugs/known/lib/common.sh"
try() {
    echo 'open LOG, ">log"; select LOG;' "$2" 'print "corrupt\n"; sleep 99' > server.pl
    simulate "$1" <<< "{ general: { stop_time: 5s }, checks: [{ must_not_print: corrupt }],
        hosts: { db: { logs: [log], processes: [{ path: perl, args: /scenario/server.pl, expected_final_state: running }] } } }"
}
try control '$| = 1;'
[ $status = 1 ] || unsure "the control exited with $status"
try buffered ''
[ $status = 0 ] && present "the buffered line passed"
[ $status = 1 ] && gone "the buffered line doesn't pass"
unsure "the run exited with $status"
