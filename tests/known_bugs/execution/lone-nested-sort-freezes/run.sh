#!/bin/bash
# What goes wrong: a lone, one-threaded job sorts ten million numbers with a nested function as its comparison (GNU C; its
#   trampoline is on the stack). Linux and the released binary take seconds. Now its host is counted, and then gets through
#   about 0.2 ms of simulated time a real second: all hosts stand still for hours, and no `cpu_budget` ends that. The warning
#   advises a lower `cpu_speed`, which leaves the job's work as it is, and doesn't name `execution: native`, which helps.
# Promise: a long job takes up to three times as long; a run that hangs stops by name, or warns and exits with 4.
# Cause: lone jobs are no longer exempt from counting (kernel/src/run/meter.rs). Probably each store to the stack's page with
#   the trampoline then faults. Counted hosts have no budget of real time (shim/src/watchdog.rs, charge_counted).
# Fix: check code in pages that are often written, in place of protecting them; or end such an attempt with 4 and name `native`.
T=$(realpath "$1"); D=$(mktemp -d); trap 'rm -rf "$D"' EXIT; cd "$D" || exit 2
cat >job.c <<'C'
#include <stdlib.h>
int main(void) {
    int n = 10000000, *a = malloc(4L * n);
    long comparisons = 0;
    for (int i = 0; i < n; i++) a[i] = rand();
    int compare(const void *x, const void *y) { return comparisons++, *(int *)x - *(int *)y; }
    qsort(a, n, 4, compare);
    return !comparisons;
}
C
gcc -O2 job.c -o job 2>/dev/null || exit 2
sim() {
    echo "{ general: { stop_time: 30s, cpu_budget: 15s }, hosts: { h: { execution: $1, processes: [{ path: ./job }] } } }" >$1.yaml
    timeout 50 "$T" run $1.yaml --out $1.run >$1.log 2>&1
}
sim native || { echo "the control didn't pass"; exit 2; }
sim auto
status=$?
grep '^warn\|^seed\|^error' auto.log
case $status in 0) exit 0 ;; 4) grep -q 'execution: native' auto.log ;; 124) exit 1 ;; *) exit 2 ;; esac
