#!/bin/bash
# What goes wrong: two idle threads look for a job under a ticket lock, and a simulated hour takes real hours.
# The promise: time.md: a program that spins doesn't stop the clock.
# The cause: the tickets keep rising, so no state comes back, and nothing proves that the threads are idle.
# A fix: none is known. Such threads do what a job does that counts its rounds.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
cat > pool.c <<'END'
#include <pthread.h>
static _Atomic unsigned next, serving;
static void *look_for_job(void *unused) {
    for (;; serving++)
        for (unsigned ticket = next++; serving != ticket;) {}
}
int main(void) {
    pthread_create(&(pthread_t){0}, 0, look_for_job, 0);
    look_for_job(0);
}
END
gcc -O2 -pthread -o pool pool.c || unsure "no compiler"
echo '{ general: { stop_time: 1h }, hosts: { host: { processes: [{ path: ./pool, expected_final_state: running }] } } }' > pool.yaml
timeout 30 "$tidelock" run pool.yaml --out "$work/run"
case $? in
    0) gone "the threads came to rest" ;;
    3 | 4 | 124) present "the run had no result after 30 s" ;;
    *) unsure "the run failed" ;;
esac
