#!/bin/bash
# A sweep measures a run's memory by a sample of 32 processes, and keeps the highest figure. If one large process among many small ones is
# in the sample, it counts 8 times at 250 processes, and 128 times at 3,900. A fleet's workers then refuse a sweep that its submitter has
# just made in the same memory. It exits with 4, and the same command does so again. For one large server that is a matter of its process id,
# one sweep in 8 here; for a large job that starts again and again, as below, it is every sweep.
# Cause: engine/src/census.rs, Census::total_bytes, scales the sample by the number of guests; sweep/src/admission/mod.rs, JobSlot::may_use, keeps
# the peak; and dispatch/src/agenda.rs, place, takes the first order's figure for good. The same peak lowers how many runs a machine makes at once.
# Fix: measure all guests before a figure that is far above the last one is believed, or bound it by what the machine has lost.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/small.sh"
cat > job.c <<'C'
#include <stdlib.h>
#include <unistd.h>
int main(void) {
    volatile char *table = malloc(400 << 20);
    for (long at = 0; at < 400 << 20; at += 4096) table[at] = 1;
    for (int step = 0; step < 10; step++, usleep(1000))
        for (volatile int work = 0; work < 15000000; work++) {}
}
C
cc -O1 -o job job.c || unsure "no compiler"
start_fleet
machine desk 800; machine small 800
ON=small worker w --jobs 1 --cache "$W/w.cache"
# sweep STORE CLIENTS JOBS
sweep() {
    cat > "$1.yaml" <<Y
general: { stop_time: 100s }
hosts:
  server: { processes: [{ path: sh, args: [-c, 'for it in \$(seq $3); do /scenario/job; done'] }] }
  client: { count: $2, processes: [{ path: sleep, args: '90' }] }
Y
    (enter desk; LIMIT=100 t sweep "$1.yaml" --seeds 1..2 --no-pack --rerun-percent 0 --store "$1" --fleet "$PLAN" --detach &&
        LIMIT=100 t sweep "$1.yaml" --seeds 1..2 --no-pack --rerun-percent 0 --store "$1" --fleet "$PLAN"); rc=$?
}
sweep control 20 8
[ $rc = 0 ] || unsure "the control, with 20 clients, failed: $(said 2)"
sweep story 250 40
[ $rc = 0 ] && gone "the worker made the run"
grep -q 'MiB of memory to spare' "$W/out" || unsure "$(said 2)"
[ "$(finished story)" = 1 ] || unsure "the submitter has made no run"
bug "the submitter made the first run in 800 MiB, and a worker of 800 MiB is refused the second (status $rc): $(said 1)"
