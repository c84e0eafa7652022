// Steers the clock in each way, and prints after how many true milliseconds a sleep of 100 s ends.
// The time stamp counter is the truth: nothing steers it.
#include "guest.h"

#include <math.h>
#include <poll.h>
#include <sys/time.h>
#include <sys/timex.h>
#include <time.h>
#include <x86intrin.h>

static double ticks_in_sleep(void) {
    unsigned long start = __rdtsc();
    sleep(50), poll(NULL, 0, 50000);
    return __rdtsc() - start;
}

static double raw_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC_RAW, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void steer(struct timex how) { MUST(adjtimex(&how)); }

int main(void) {
    double ticks_per_ms = ticks_in_sleep() / 100000;
    struct timex ways[] = {
        {.modes = ADJ_FREQUENCY, .freq = 200 << 16},
        {.modes = ADJ_FREQUENCY | ADJ_TICK, .tick = 9990},
        {.modes = ADJ_TICK, .tick = 10000},
        {.modes = ADJ_OFFSET_SINGLESHOT, .offset = 30000},
        {.modes = ADJ_OFFSET_SINGLESHOT, .offset = -70000},
        {0},
        {0},
    };
    for (int i = 0; i < 7; i++) {
        double raw = raw_ms(), slept = (steer(ways[i]), ticks_in_sleep() / ticks_per_ms);
        printf("%.0f %s", slept, fabs(raw_ms() - raw - slept) < 1 ? "" : "(the raw clock was steered) ");
    }

    time_t before = time(NULL);
    struct timex step = {.modes = ADJ_SETOFFSET, .time = {-60, 0}}, bad = {.modes = ADJ_TICK};
    int state = adjtimex(&step);
    printf("\nstepped %ld, state %d, error %ld\n", time(NULL) - before, state, step.maxerror);
    SHOW(adjtimex(&bad));

    struct timex leaps = {.modes = ADJ_TAI, .constant = 37};
    struct timespec atomic;
    MUST(adjtimex(&leaps)), MUST(clock_gettime(CLOCK_TAI, &atomic));
    before = time(NULL), atomic.tv_sec += 5;
    clock_nanosleep(CLOCK_TAI, TIMER_ABSTIME, &atomic, NULL);
    printf("told %d, ahead by %ld, slept %ld\n", leaps.tai, atomic.tv_sec - 5 - before, time(NULL) - before);
    MUST(setuid(1));
    SHOW(adjtimex(&step));
}
