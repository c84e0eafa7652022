#!/bin/bash
# A worker's snapshots don't go to its --cache, but below its home, or if it has none to write in, as with the supplied systemd unit, to /tmp.
# If that is a tmpfs, saving one takes the very memory that parking has freed. Under a limit of memory Linux kills the run, and its unfinished
# snapshot stays, holding nearly all the memory. Each retry then "needs about 32 MiB, and this machine has hardly any left", and every
# seed of a forked sweep is set aside, though the cache's disk is empty. The last draft outlives the sweep, in the way of all others.
# Cause: runner/src/snapshots.rs, snapshot_cache, takes work_cache() whatever it lies on, though parked pages avoid a tmpfs (engine/src/spill.rs,
# on_disk). engine/src/snapshot/cache.rs, evict, goes only by that file system's size. A retry is cold, opens no cache, and so removes no draft.
# Fix: keep a worker's snapshots in its --cache, never on a tmpfs, and remove the drafts of a run that has died.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/small.sh"
cat > guest.c <<'C'
#include <stdint.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
/* It slowly loads 64 MiB, and then idles. */
int main(void) {
    uint64_t state;
    getrandom(&state, sizeof state, 0);
    for (int step = 0; step < 64; step++, sleep(1)) {
        volatile uint64_t *words = malloc(1 << 20);
        for (int at = 0; at < 1 << 17; at++) words[at] = state = state * 6364136223846793005 + 1442695040888963407;
        for (volatile int work = 0; work < 3000000; work++) {}
    }
    sleep(200);
}
C
cc -O1 -o guest guest.c || unsure "no compiler"
echo "{ general: { stop_time: 300s }, hosts: { a: { count: 8, processes: [{ path: ./guest }] } } }" > s.yaml
start_fleet
machine small 600
mkdir "$W/disk" "$W/memory.mount"; mount -t tmpfs -o size=8G none "$W/memory.mount" || unsure "can't mount"
# Only the worker's temporary folder differs.
sweep() {
    local home=$HOME cache=$XDG_CACHE_HOME
    unset HOME XDG_CACHE_HOME
    TMPDIR=$W/$1 ON=small worker "$1" --jobs 1 --cache "$W/w.cache"
    export HOME=$home XDG_CACHE_HOME=$cache
    t sweep s.yaml --seeds 1..2 --fork-at 150s --rerun-percent 0 --store "$1" --fleet "$PLAN"
    slay "$1"
    [ $rc = 0 ]
}
sweep disk || unsure "the control failed: $(said 3)"
sweep memory.mount && gone "the worker made its run"
grep -q 'out of memory\|SIGKILL\|lack of memory' "$W/out" || unsure "$(said 3)"
bug "$(du -sm "$W/memory.mount" | cut -f1) MiB of snapshot are left in the worker's memory of 600; $(grep -m1 'set aside: ' "$W/out" | cut -c1-160)"
