#!/bin/bash
# What goes wrong: under `execution: native`, a thread that yields 2,000 times between looks at a flag sees it many milliseconds late.
# The promise: a program that spins sees its event within 1 ms.
# The cause: kernel/src/schedule/pace.rs: that setting has a poll cost up to 25 us, and a look at memory ends no round that we can see.
# A fix: none is known that keeps such loops cheap. The default has no such delay.
. "$(dirname "$(realpath "$0")")/../../known_bugs/known/lib/common.sh"
gcc -x c -O2 -pthread -o loop - <<'END' || unsure "no compiler"
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static volatile long set_at, rounds;
static long now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}
static void *set(void *unused) { return usleep(20000), set_at = now_us(), unused; }
int main(void) {
    pthread_create(&(pthread_t){0}, 0, set, 0);
    for (; !set_at; rounds++)
        for (int call = 0; call < 2000; call++) sched_yield();
    printf("%ld\n", now_us() - set_at);
}
END
try() {
    simulate "$1" <<< "{ general: { stop_time: 5s }, hosts: { host: { execution: $1, processes: [{ path: ./loop }] } } }"
    [ $status = 0 ] && late=$("$tidelock" trace output "$work/$1" | grep -oP '\d+$') || unsure "$1 exited with $status"
}
try auto
[ "$late" -le 1000 ] || unsure "the control was $late us late"
try native
[ "$late" -le 1000 ] && gone "the loop was in time"
present "the loop saw its flag $late us late"
