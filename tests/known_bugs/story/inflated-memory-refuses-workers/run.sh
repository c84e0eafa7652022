#!/bin/bash
# A submitter with much memory for each job overstates a run's memory by 12.5 MiB a process, and the fleet believes it. Workers
# on which the run fits several times over then refuse the sweep, which exits with 4.
# With default options, a submitter with 4 processors and 100 GiB said that a tenth of examples/tor, which takes 2.3 GiB, takes
# 8.1 GiB. Here 1,000 small processes that take under 0.5 GiB are refused by a worker of 2 GiB, with a submitter of 24 GiB and --jobs 1.
# Cause: engine/src/census.rs, Census::measure, counts the shim's code, which all guests share, once for each guest, as long as the sum is
# below `harmless_bytes`. That is this machine's room for one job (sweep/src/admission/mod.rs, harmless_bytes), but JobSlot::may_use
# keeps the figure in peak_bytes, and it becomes the whole fleet's (submitter/review.rs, run_here; worker.rs, execute). A large worker's
# reports are as wrong. Agenda::place never lets a later order correct the first one's.
# Fix: always subtract what all guests share, which takes one look at one guest.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/small.sh"
[ "$(awk '/^MemAvailable/ { print int($2 / 2^20) }' /proc/meminfo)" -ge 14 ] || unsure "needs 14 GiB to spare, which it doesn't use"
cat > guest.c <<'C'
#include <unistd.h>
int main(void) {
    for (int step = 0; step < 100; step++) {
        for (volatile int work = 0; work < 10000; work++) {}
        sleep(1);
    }
}
C
cc -O1 -o guest guest.c || unsure "no compiler"
echo '{ general: { stop_time: 200s }, hosts: { peer: { count: 1000, processes: [{ path: ./guest }] } } }' > s.yaml
start_fleet
machine small 2048; machine large 24576
ON=small worker w --jobs 1 --cache "$W/w.cache"
# Only the submitter's machine differs.
sweep() { (enter "$2"; LIMIT=70 t sweep s.yaml --seeds 1..3 --jobs 1 --no-pack --rerun-percent 0 --store "$1" --fleet "$PLAN"); rc=$?; }
sweep control small
[ $rc = 0 ] || unsure "the control, with a small submitter, failed: $(said 2)"
sweep story large
[ $rc = 0 ] && gone "the small worker made the runs"
grep -q 'MiB of memory to spare' "$W/out" || unsure "$(said 2)"
bug "the worker of 2,048 MiB has made these runs for a small submitter, and is refused them for a large one (status $rc): $(said 1)"
