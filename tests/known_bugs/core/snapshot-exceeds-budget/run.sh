#!/bin/bash
# What goes wrong: a server that loads 28 MiB and forks 40 workers takes about 50 MiB. Saving a snapshot of it,
#   and restoring one, each take over 1,100 MiB, though `memory_budget` is 250 MiB (80 workers: 2,300 MiB). The
#   excess has no bound: it is the shared memory times the number of processes. Sweeps with `--fork-at`, branches,
#   `shrink` and `explain` take snapshots by themselves.
# Promise: scenario#general (`memory_budget`: "how much real memory the whole run may take"); memory.md#when-memory-is-short;
#   snapshots#only-a-cache ("If saving or restoring ... takes too much memory, the run does without").
# Cause: `Process::read` in engine/src/snapshot/process.rs uses `process_vm_readv`, which pins the pages, and so makes
#   Linux give each process its own copy of all that it has shared since a fork. `Group::restore` writes a copy for
#   each too. Meanwhile the `Errand` holds `parking_turn` for the whole host (restoring lets go only within a process
#   of 32 MiB or more), so `Guard::make_room` in engine/src/memory.rs waits, and can enforce neither the budget nor
#   the machine's limit. `is_lenient` then excuses the excess.
# Fix: read through /proc/PID/mem, which doesn't pin; restore shared pages before the forks, or pass over a snapshot
#   whose pages exceed the limit; and let the guard in after each process, with leave to abandon the copying.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../lib/common.sh"
cat > prefork.c <<'C'
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
    long words = (28 << 20) / 8;
    volatile long *table = malloc(words * 8);
    for (long i = 0; i < words; i += 512) table[i] = i + 1;
    for (int worker = 0; worker < 40; worker++)
        if (!fork()) { sleep(5); _exit(table[512] != 513); }
    while (wait(0) > 0) {}
}
C
cc -O1 -o prefork prefork.c || unsure "no C compiler"
printf '%s\n' 'general: { stop_time: 10s, memory_budget: 250 MiB }' \
    'hosts: { h: { processes: [ { path: ./prefork } ] } }' > prefork.yaml
peak() { python3 "$HERE/peak.py" "$TIDELOCK" run prefork.yaml --workers 1 --out "$@"; }
plain=$(peak ../plain) && [ "$plain" -le 250 ] || unsure "the control, with no snapshot, failed or took $plain MiB"
saving=$(peak ../saving --snapshot 2s) || unsure "the run that saves has no result"
restoring=$(peak ../restoring --snapshot 2s) || unsure "the run that restores has no result"
seen="with a budget of 250 MiB: $plain MiB with no snapshot, $saving saving one, $restoring restoring it"
[ "$saving" -gt 500 ] || [ "$restoring" -gt 500 ] && present "$seen"
gone "$seen"
