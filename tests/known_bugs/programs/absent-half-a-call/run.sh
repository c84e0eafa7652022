#!/bin/bash
# What goes wrong: a program that reads another's memory stops the run, with the advice to add
#   `absent: ["process_vm_readv:other_process"]`. With that line the call still works on the caller itself, so a program that
#   tries it that way, and has a fallback, takes it for present, gets EPERM later and is blamed. Debian's MPICH 4.0.2 with
#   three ranks on a host dies of SIGABRT like that. It passes with the whole call absent, which nothing suggests.
# Promise: scenario.md#hosts, a listed feature fails as on a Linux without it; the stop's own words, "as by an older Linux".
# Cause: kernel/src/syscall/memory.rs, `copy_within`, names only half of the feature.
# Fix: have the stop name both whole calls, or copy between a host's processes. Check for each `CALL:PART` that the usual
#   way to ask for that part says no as well.
. "$(dirname "$0")/../lib/common.sh"
gcc -O2 "$HERE/copy.c" -o copy || unknown "no compiler"
./copy || unknown "it fails on Linux"
scenario() { echo "{ general: { stop_time: 10s }, hosts: { a: { $2, processes: [{ path: ./copy }] } } }" >"$1.yaml"; }
scenario control 'absent: [process_vm_readv]'
sim control 30 || unknown "the control, with the whole call absent, didn't pass"
scenario plain 'cpus: 1'
sim plain 30 && gone "it passes with no setting"
advice=$(grep -o -m 1 'absent: \[.*\]' ../plain.log) || unknown "no advice: $(tail -n 1 ../plain.log)"
scenario advised "$advice"
sim advised 30 && gone "it passes with the advised $advice"
grep -q 'the copy failed' ../advised.log || unknown "$(tail -n 1 ../advised.log)"
present "with the advised $advice a program that has a fallback fails: $(grep -o -m 1 'the copy failed.*' ../advised.log)"
