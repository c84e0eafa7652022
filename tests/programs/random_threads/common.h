// What all of random_threads' actions share: random numbers, the host's shared memory, and a history
// into which each thread folds all that it sees.
#pragma once

#include <pthread.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <time.h>

#include "guest.h"

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define ANY(array) (array)[draw(COUNT(array))]

// In all of a host's processes.
static struct Shared {
    // Every spin waits for this to change. Threads and signal handlers move it on.
    atomic_int epoch;
    atomic_int lock, spins_left, children_left;
    atomic_int processes[4];
} *shared;

static int hosts, has_avx512, is_counted;
static __thread uint64_t state, history;

static uint64_t mix(uint64_t value) {
    value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
    return value ^ value >> 29;
}

static uint64_t draw(uint64_t bound) { return mix(mix(++state)) % bound; }

// Short spans are as likely as long ones.
static long draw_ns(int max_bits) { return 1 + draw(1L << draw(max_bits + 1)); }

static struct timespec draw_span(int max_bits) { return (struct timespec){0, draw_ns(max_bits)}; }

static void see(uint64_t value) { history = mix(history + value + 1); }

static void see_bytes(const void *bytes, long count) {
    for (long at = 0; at < count; at++) history = history * 31 + ((const uint8_t *)bytes)[at];
}

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

// For what would be wrong even if every run agreed on it.
static void require(int is_right, const char *what) {
    if (!is_right) dprintf(2, "WRONG: %s\n", what);
}
