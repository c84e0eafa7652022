// Computation of a known size, for counted execution to time. The first argument says which.
#include "task.h"

#include <sys/resource.h>
#include <ucontext.h>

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

static void *compute_for_ever(void *unused) {
    for (volatile long turns = 0;; turns++) {}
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

// A loop that starts by overwriting the flags, in which the sign flag is always set at that point.
static void check_flags(int signal, siginfo_t *info, void *context) {
    extern char loop_start[];
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    if (registers[REG_RIP] == (greg_t)loop_start && !(registers[REG_EFL] & 0x80)) printf("no sign, ");
    signals++;
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    long start = microseconds(CLOCK_MONOTONIC), cpu_start = microseconds(CLOCK_PROCESS_CPUTIME_ID);
    // The third argument is the mask of the processors that it may use.
    if (count > 3) sched_setaffinity(0, sizeof(long), (cpu_set_t *)&(long){atol(arguments[3])});
    if (!strcmp(way, "threads")) in_threads(atoi(arguments[2]));
    if (!strcmp(way, "fill")) fill(atol(arguments[2]));
    if (!strcmp(way, "child")) return system("/scenario/worker threads 1");
    if (!strcmp(way, "trap-flag")) __asm__ volatile("pushf; orl $256, (%rsp); popf; nop; nop");
    if (!strcmp(way, "far")) __asm__ volatile("push $0x23; lea 1f(%%rip), %%rax; push %%rax; lretq; 1:" ::: "rax");
    if (!strcmp(way, "far-returns")) {
        char has_carry;
        __asm__ volatile("push $0x33; lea 1f(%%rip), %%rax; push %%rax; lretq; ud2; 1:" ::: "rax");
        __asm__ volatile("mov %%rsp, %%rax; push $0x2b; push %%rax; stc; pushfq; clc; push $0x33;"
                         "lea 1f(%%rip), %%rax; push %%rax; iretq; ud2; 1: setc %0" : "=q"(has_carry) :: "rax");
        return printf("carry %d\n", has_carry), 0;
    }
    if (!strcmp(way, "shld")) __asm__ volatile("shld $17, %%dx, %%ax" ::: "rax");
    if (!strcmp(way, "shrd")) __asm__ volatile("shrd %%cl, %%dx, %%ax" :: "c"(63) : "rax");
    if (!strcmp(way, "profiled")) {
        handle(SIGPROF, on_signal, 0);
        setitimer(ITIMER_PROF, &(struct itimerval){{0, 10000}, {0, 10000}}, 0);
        for (volatile long turns = 0; signals < 5; turns++) {}
    }
    if (!strcmp(way, "profiled-threads")) {
        pthread_t thread;
        for (int index = 0; index < 4; index++) pthread_create(&thread, 0, compute_for_ever, 0);
        clock_nanosleep(CLOCK_PROCESS_CPUTIME_ID, 0, &(struct timespec){0, 80000000}, 0);
    }
    if (!strcmp(way, "flags")) {
        handle(SIGALRM, check_flags, 0), ualarm(1000, 1000);
        __asm__ volatile("or $-1, %%rax; loop_start: add $1, %%rax; cmpl $10, %0; jb loop_start" ::"m"(signals) : "rax");
        return 0;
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
