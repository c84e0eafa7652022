#!/bin/bash
# What goes wrong: a Python (or C) server prints a forbidden line with a plain `print`, and is still running at the end.
#   Since stdout looks like a pipe, the line stays in its buffer, and `must_not_print` passes with no note.
# Promise: checks.md, checks.md#patterns in spirit: the line was never written. No page warns of it for patterns.
# Cause: the run's end drops running processes with their buffers; crates/runner/src/checks/patterns.rs, first_offence
#   passes even for a host that has written nothing at all.
# Fix: leave `must_not_print` undecided for a running process that has asked what its stdout is and never written
#   to it, or offer a terminal as stdout; and say so in checks.md.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

printf '%s\n' 'import time' 'print("started")' 'print("the index is corrupt")' 'time.sleep(1000)' >p/server.py
try() {
    printf '%s\n' 'general: { stop_time: 60s }' 'checks: [{ must_not_print: corrupt }]' \
        "hosts: { db: { processes: [{ path: python3, args: $2 /scenario/server.py, expected_final_state: running }] } }" >p/$1.yaml
    simulate $1
}
try flushed -u; [ $rc = 1 ] || unsure "the control: $(said 3)"
try plain && bug "the server printed the forbidden line, and the run passed"
[ $rc = 1 ] && gone "the run doesn't pass"
unsure "$(said 3)"
