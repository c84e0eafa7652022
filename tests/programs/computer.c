// Programs that compute for long. The argument says how, and each prints when it was done.
#include "task.h"

#include <sys/wait.h>

static volatile int flag;
static _Atomic long coarse_ms;

static long nanoseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void *raise_flag(void *unused) { return usleep(50000), flag = 1, unused; }
static void on_signal(int signal) { flag = 1; }

static void *keep_clock(void *unused) {
    for (;; coarse_ms += 10) usleep(10000);
}

static inline __attribute__((always_inline)) void compute(long turns) {
    __asm__ volatile(".p2align 4; 1: dec %0; jnz 1b" : "+r"(turns));
}

// A loop that has these comes to the limit some ten times sooner in real time.
#define WIDENING ".rept 126; nop; .endr;"

// Each turn is 128 units of the limit.
static inline __attribute__((always_inline)) void compute_widely(long turns) {
    __asm__ volatile("1:" WIDENING "dec %0; jnz 1b" : "+r"(turns));
}

__attribute__((noinline)) static long count_until_flag(void) {
    long turns = 0;
    for (; !flag; turns++) __asm__ volatile(WIDENING);
    return turns;
}

// Each turn branches past a call, and so runs through that call's trampoline.
static long count_past_a_call(void) {
    long turns = 0;
    __asm__ volatile("1:" WIDENING "inc %0; mov $39, %%eax; cmpl $0, (%1); je 2f; syscall; jmp 3f; 2: jmp 1b; 3:"
                     : "+r"(turns) : "r"(&flag) : "rax", "rcx", "r11");
    return turns;
}

// Guesses from each try how many more `pause`s will fill 10 µs.
static void extrapolate(void) {
    unsigned long spun = 0, more = 256;
    for (long start = nanoseconds(), spent = 0; spent < 10000;) {
        for (unsigned long turn = 0; turn < more; turn++) __builtin_ia32_pause();
        spun += more, spent = nanoseconds() - start;
        more = spun * (10000 - spent) / (spent + 1) + 4;
    }
}

// Returns how many turns take a millisecond.
static long double_up(void) {
    for (long turns = 16;; turns *= 2) {
        long start = nanoseconds();
        compute(turns);
        if (nanoseconds() - start >= 1000000) return turns;
    }
}

__attribute__((noinline)) static void conclude(long start, long turns) {
    printf("done at %ld ms\n", (nanoseconds() - start) / 1000000);
    fprintf(stderr, "%ld turns\n", turns);
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    long start = nanoseconds(), turns = count > 2 ? atol(arguments[2]) : 0;
    pthread_t thread;
    if (!strcmp(way, "alone")) compute(turns);
    if (!strcmp(way, "wide")) compute_widely(turns);
    // Then it waits in a cycle, which the watchdog catches sooner or later.
    if (!strcmp(way, "in-company")) {
        pthread_create(&thread, 0, raise_flag, 0);
        compute_widely(turns);
        while (!flag) {}
    }
    if (!strcmp(way, "counting")) pthread_create(&thread, 0, raise_flag, 0), turns = count_until_flag();
    if (!strcmp(way, "tightly")) {
        pthread_create(&thread, 0, raise_flag, 0);
        while (!flag) turns++;
    }
    if (!strcmp(way, "past-a-call")) pthread_create(&thread, 0, raise_flag, 0), turns = count_past_a_call();
    if (!strcmp(way, "alarm")) signal(SIGALRM, on_signal), ualarm(50000, 0), turns = count_until_flag();
    if (!strcmp(way, "signalled")) signal(SIGUSR1, on_signal), turns = count_until_flag();
    if (!strcmp(way, "child")) {
        signal(SIGUSR1, on_signal);
        int child = fork();
        if (child == 0) return count_until_flag(), 0;
        usleep(50000), kill(child, SIGUSR1), wait(0);
    }
    if (!strcmp(way, "coarse-clock")) {
        static _Atomic long tries;
        pthread_create(&thread, 0, keep_clock, 0);
        for (; coarse_ms < 50; tries++) __asm__ volatile(WIDENING);
        turns = tries;
    }
    if (!strcmp(way, "printing")) {
        pthread_create(&thread, 0, raise_flag, 0);
        while (!flag) compute_widely(50000), fprintf(stderr, "still waiting, round %ld\n", ++turns);
    }
    // Its rounds are far longer than the reads of the clock between them.
    if (!strcmp(way, "benchmark"))
        for (; nanoseconds() - start < 50000000; turns++) compute_widely(50000);
    if (!strcmp(way, "extrapolating")) extrapolate();
    if (!strcmp(way, "doubling")) printf("%ld turns, ", double_up());
    conclude(start, turns);
}
