/* Preloaded, this gives a process the clocks of a machine that was frozen or restored. They
   are behind by as many milliseconds as the file LOST_TIME has bytes. */
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat before, after;
    /* A pause in the middle would make the clock run backwards. */
    do {
        if (stat(getenv("LOST_TIME"), &before) || syscall(SYS_clock_gettime, clock, time)) return -1;
        if (stat(getenv("LOST_TIME"), &after)) return -1;
    } while (before.st_size != after.st_size);
    if (clock != CLOCK_MONOTONIC && clock != CLOCK_REALTIME) return 0;
    long ns = time->tv_sec * 1000000000 + time->tv_nsec - after.st_size * 1000000;
    *time = (struct timespec){ns / 1000000000, ns % 1000000000};
    return 0;
}
