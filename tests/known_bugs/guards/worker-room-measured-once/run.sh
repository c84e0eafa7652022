#!/bin/bash
# A worker measures its machine's spare memory once, when it starts. If another program had the memory just then (a build,
# the last Slurm job, the worker that it replaces), it refuses for the rest of its life every sweep that the idle machine
# could run, and the submitter exits with 4.
# Cause: sweep/src/admission/room.rs, Room::on_this_machine, fixes `budget`, and serve in fleet/src/jobs/worker.rs puts it in
# the profile once. Its process ids, by contrast, are looked up anew.
# Fix: measure again whenever the room is empty, and send the new figure with the next request for work.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/small.sh"
cat > hog.c <<'C'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    long size = atol(words[1]) << 17;
    volatile long *memory = malloc(size * sizeof(long));
    for (long place = 0; place < size; place += 512) memory[place] = place + 1;
    puts("held"), fflush(stdout);
    for (int step = atoi(words[2]); step; step--) {
        for (long place = 0; place < size; place += 512) memory[place]++;
        sleep(1);
    }
}
C
cc -O1 -o hog hog.c || unsure "no compiler"
echo '{ general: { stop_time: 600s }, hosts: { db: { processes: [{ path: ./hog, args: 900 100 }] } } }' > s.yaml
start_fleet
machine small 2048
sweep() { LIMIT=70 t sweep s.yaml --seeds 1..3 --jobs 1 --rerun-percent 0 --store "$1" --fleet "$PLAN"; }
ON=small worker idle --jobs 1 --cache "$W/w.cache"
sweep control || unsure "the control, with a worker that began on the idle machine, failed: $(said 2)"
kill -TERM "${PID[idle]}"; wait "${PID[idle]}"; unset 'PID[idle]'

(enter small; exec setsid ./hog 1850 1000 >"$W/hog.log") & PID[hog]=$!
within 60 grep -qs held "$W/hog.log" || unsure "the other program didn't start"
ON=small worker late --jobs 1 --cache "$W/w.cache"
slay hog
sleep 30
sweep story && gone "the worker made the runs"
grep -q 'memory to spare' "$W/out" || unsure "exit $rc: $(said 2)"
bug "its machine of 2,048 MiB has been idle for 30 s, and the sweep exits with $rc: $(said 1)"
