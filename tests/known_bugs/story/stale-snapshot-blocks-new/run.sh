#!/bin/bash
# A large snapshot that no run will use again keeps the next one out of the cache for good, though that would fit in its place. So the
# first forked sweep on a machine shares its start, and after any edit of the scenario, a new build or a reboot, every seed of every
# later one begins at time zero, until somebody empties the cache. The sweep doesn't say so; only each run's stats.json does.
# For examples/tor at its full size (9.7 GiB of snapshot, 8.5 of parked pages) that is a disk with about 25 to 35 GiB free, by arithmetic.
# Cause: engine/src/snapshot/cache.rs, evict, always keeps the latest large file, and drops it only after a newer one has been published. But
# pages.rs, room_bytes, lets the new one have only the disk's free room, less a quarter of the whole.
# Fix: when a draft runs out of room, remove the files that it doesn't need, oldest first.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
cat > guest.c <<'C'
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>
/* It slowly loads 80 MiB, and then idles. */
int main(int count, char **words) {
    uint64_t state = atoi(words[1]);
    for (int step = 0; step < 80; step++, sleep(1)) {
        volatile uint64_t *table = malloc(1 << 20);
        for (int at = 0; at < 1 << 17; at++) table[at] = state = state * 6364136223846793005 + 1442695040888963407;
        for (volatile int work = 0; work < 5000000; work++) {}
    }
    sleep(200);
}
C
cc -O1 -o guest guest.c || unsure "no compiler"
mkdir -p "$XDG_CACHE_HOME"; mount -t tmpfs -o size=200m none "$XDG_CACHE_HOME" || unsure "can't mount"
trap 'umount -l "$XDG_CACHE_HOME"; cleanup' EXIT
# Leaves in $restored how many of the later seeds have begun at the snapshot.
sweep() {
    echo "{ general: { stop_time: 300s }, hosts: { a: { processes: [{ path: ./guest, args: '$2' }] } } }" > s.yaml
    t sweep s.yaml --seeds 1..4 --jobs 1 --fork-at 150s --rerun-percent 0 --store "$W/$1.store" || unsure "$(said 2)"
    restored=0
    for seed in 2 3 4; do
        t fetch "$W/$1.store" --seed $seed --out "$W/$1-$seed" || unsure "$(said 2)"
        [ "$(jq '.restored_s == 150' "$W/$1-$seed/stats.json")" = false ] || restored=$((restored + 1))
    done
}
sweep control 2
[ $restored = 3 ] || unsure "with an empty cache, only $restored seeds began at the snapshot"
rm -r "$XDG_CACHE_HOME/tidelock"
sweep old 1
sweep new 2
[ $restored -ge 2 ] && gone "the old snapshot made way"
bug "after another scenario's sweep, $restored of 3 seeds began at a snapshot: $(jq -r .snapshot_failure "$W/new-4/stats.json")"
