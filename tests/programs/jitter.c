// Measures the clock as an entropy source that feeds on CPU jitter does, with the repetition count
// and adaptive proportion tests of NIST SP 800-90B. AWS-LC, and so rustls, aborts if those fail.
#include <time.h>
#include <x86intrin.h>

#include "guest.h"

// AWS-LC takes about as many before it gives its first byte.
enum { SAMPLES = 70000, WINDOW = 512, MAX_STUCK_IN_A_ROW = 30, MAX_EQUAL_IN_A_WINDOW = 325 };

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static long ticks(void) { return __rdtsc(); }

int main(int count, char **arguments) {
    long (*read_clock)(void) = strcmp(arguments[1], "rdtsc") ? now_ns : ticks;
    long started = now_ns(), last = read_clock(), last_delta = 0, last_change = 0, base = 0;
    unsigned long stuck = 0, equal = 0, pool = 0;
    for (int sample = 0; sample < SAMPLES; sample++) {
        long now = read_clock(), delta = now - last, change = delta - last_delta;
        stuck = delta && change && change != last_change ? 0 : stuck + 1;
        if (sample % WINDOW == 0) base = delta, equal = 0;
        equal += delta == base;
        if (stuck >= MAX_STUCK_IN_A_ROW || equal >= MAX_EQUAL_IN_A_WINDOW) return 1;
        last = now, last_delta = delta, last_change = change, pool = pool * 31 + delta;
    }
    printf("%lx\n", pool);
    // A real processor needs some 50 ms.
    return now_ns() - started > 50000000 ? 2 : 0;
}
