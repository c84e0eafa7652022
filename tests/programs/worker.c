// Computation of a known size, for counted execution to time. The first argument says which.
#include "task.h"

#include <sys/resource.h>

static long microseconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

// Twenty million instructions.
static void *compute(void *unused) {
    long turns = 10000000;
    __asm__ volatile("1: dec %0; jnz 1b" : "+r"(turns));
    return 0;
}

static void in_threads(int count) {
    pthread_t threads[count];
    for (int index = 0; index < count; index++) pthread_create(&threads[index], 0, compute, 0);
    for (int index = 0; index < count; index++) pthread_join(threads[index], 0);
}

// 160 MB in all, which weigh the same.
static void fill(long bytes) {
    char *buffer = malloc(bytes);
    for (long done = 0; done < 160000000; done += bytes) {
        char *to = buffer;
        long left = bytes;
        __asm__ volatile("rep stosb" : "+D"(to), "+c"(left) : "a"(0) : "memory");
    }
}

static volatile int signals;
static void on_signal(int signal, siginfo_t *info, void *context) { signals++; }

int main(int count, char **arguments) {
    const char *way = arguments[1];
    long start = microseconds(CLOCK_MONOTONIC), cpu_start = microseconds(CLOCK_PROCESS_CPUTIME_ID);
    if (!strcmp(way, "threads")) in_threads(atoi(arguments[2]));
    if (!strcmp(way, "fill")) fill(atol(arguments[2]));
    if (!strcmp(way, "child")) return system("/scenario/worker threads 1");
    if (!strcmp(way, "trap-flag")) __asm__ volatile("pushf; orl $256, (%rsp); popf; nop; nop");
    if (!strcmp(way, "far")) __asm__ volatile("push $0x33; lea 1f(%%rip), %%rax; push %%rax; lretq; 1:" ::: "rax");
    if (!strcmp(way, "profiled")) {
        handle(SIGPROF, on_signal, 0);
        setitimer(ITIMER_PROF, &(struct itimerval){{0, 10000}, {0, 10000}}, 0);
        for (volatile long turns = 0; signals < 5; turns++) {}
    }
    if (!strcmp(way, "limited")) {
        handle(SIGXCPU, on_signal, 0);
        setrlimit(RLIMIT_CPU, &(struct rlimit){1, 5});
        for (volatile long turns = 0; !signals; turns++) {}
    }
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    long cpu = microseconds(CLOCK_PROCESS_CPUTIME_ID), used = usage.ru_utime.tv_sec * 1000000 + usage.ru_utime.tv_usec;
    if (labs(used - cpu) > 1000) printf("getrusage says %ld us, ", used);
    printf("%ld ms, %ld ms of CPU\n", (microseconds(CLOCK_MONOTONIC) - start + 500) / 1000, (cpu - cpu_start + 500) / 1000);
}
