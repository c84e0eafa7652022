// A correct little daemon for chaos to strike. Two threads each replace a file of their own every 10 ms, durably.
// It prints a common kind of line and a rare one, and the time of each call that took longer than 5 ms too long.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static long now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return (time.tv_sec - 1798761600) * 1000000 + time.tv_nsec / 1000;
}

#define TIMED(expected_us, call) ({ \
    long before = now_us(), result = call, late = now_us() - before - expected_us; \
    if (late > 5000) dprintf(1, "late %ld\n", late); \
    result; })

static void *keep(void *name) {
    char draft[16];
    snprintf(draft, sizeof draft, "%s.new", (char *)name);
    for (int round = 1;; round++) {
        TIMED(10000, usleep(10000));
        int file = TIMED(0, open(draft, O_WRONLY | O_CREAT | O_TRUNC, 0600));
        TIMED(0, write(file, &round, sizeof round));
        TIMED(0, fsync(file));
        TIMED(0, close(file));
        TIMED(0, rename(draft, name));
        dprintf(1, "saved %s %d at %ld\n", (char *)name, round, now_us());
        if (round % 40 == 0 && *(char *)name == 'a') dprintf(1, "became leader at %ld\n", now_us());
    }
}

int main(void) {
    pthread_t thread;
    dprintf(1, "started at %ld\n", now_us());
    pthread_create(&thread, NULL, keep, "b");
    keep("a");
}
