#!/bin/bash
# What goes wrong: under `slow_disk`, the end of each wait wakes every thread that waits for the disk. So real time grows as the
#   square of the syncs in flight: 4,000 threads that sync five times take about a second with no fault, and over 25 s with it.
# Promise: performance.md and scenario.md#faults.
# Cause: kernel/src/filesystem/disk/delays.rs, wait_for_faults, arms a timer that calls wake_waiters, on the one channel of the device.
# Fix: let a slow call use kernel.wake_at, and keep the channel for the end of a hung disk.
. "$(dirname "$0")/../lib/common.sh"

cat > syncs.c <<'G'
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
enum { THREADS = 4000 };
static int file;
static void *commit(void *unused) {
    for (int round = 0; round < 5; round++) fsync(file);
    return unused;
}
int main(void) {
    static pthread_t threads[THREADS];
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 65536);
    file = open("log", O_CREAT | O_WRONLY, 0644);
    for (int i = 0; i < THREADS; i++)
        if (pthread_create(&threads[i], &small, commit, 0)) return 1;
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
}
G
cc -O1 -pthread -o syncs syncs.c || unsure "no C compiler"
scenario() {
    cat <<G
general: { stop_time: 100s }
hosts: { db: { processes: [{ path: ./syncs }] } }
faults: [$1]
G
}
patience=30 SECONDS=0
simulate control < <(scenario '{ do: hung_disk, at: 0s, for: 1s }')
calm=$SECONDS SECONDS=0
[ $status = 0 ] && [ $calm -le 4 ] || unsure "the control, with a hung disk, gave $status after $calm s"
simulate slow < <(scenario '{ do: slow_disk, at: 0s, latency: 100ms }')
[ $SECONDS -gt 12 ] && bug "20,000 syncs take $calm s of real time with a hung disk, and at least $SECONDS s with a slow one"
[ $status = 0 ] && gone "$SECONDS s with a slow disk, and $calm s with a hung one"
unsure "exit $status"
