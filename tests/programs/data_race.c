// Two threads share a variable with no call between its uses. The argument says how. The exit status
// is 1 if that has gone wrong.
#include "task.h"

#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/rseq.h>

enum { TURNS = 200 };
static long counter, tickets;
static atomic_long sold;
static pthread_barrier_t both;

static void increment(void) { __asm__ volatile("incq %0" : "+m"(counter)); }
static void increment_locked(void) { __asm__ volatile("lock incq %0" : "+m"(counter)); }

// Every access is atomic, and only the pair of them isn't.
static void check_then_act(void) {
    if (__atomic_load_n(&tickets, __ATOMIC_SEQ_CST) > 0) __atomic_fetch_sub(&tickets, 1, __ATOMIC_SEQ_CST), sold++;
}

// A restartable sequence, which is right on one processor.
static void increment_restartably(void) {
    char *area = (char *)__builtin_thread_pointer() + __rseq_offset;
    __asm__ volatile(".pushsection .data; .balign 32; 9: .quad 0, 1f, 2f - 1f, 0f; .popsection\n"
                     "jmp 0f; .long 0x53053053; 0: lea 9b(%%rip), %%rax; mov %%rax, 8(%1)\n"
                     "1: mov %0, %%rax; inc %%rax; mov %%rax, %0; 2:"
                     : "+m"(counter) : "r"(area) : "rax", "memory");
}

static void *repeat(void *action) {
    pthread_barrier_wait(&both);
    for (int turn = 0; turn < TURNS; turn++) ((void (*)(void))action)();
    return 0;
}

// Two processes update each page of a file at the same moment, and that is the first store of either.
static int race_in_clean_pages(long pages, int syncs) {
    int file = fileno(tmpfile());
    MUST(ftruncate(file, pages * 4096));
    long *map = (long *)MUST(mmap(0, pages * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    struct timespec start;
    clock_gettime(CLOCK_MONOTONIC, &start);
    int child = MUST(fork());
    for (long page = 0; page < pages; page++) {
        struct timespec due = {start.tv_sec + 1 + page / 100, page % 100 * 10000000};
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, 0);
        __asm__ volatile("incq %0" : "+m"(map[page * 512]));
        if (syncs) MUST(fsync(file));
    }
    if (!child) _exit(0);
    MUST(wait(0));
    for (long page = 0; page < pages; page++)
        if (map[page * 512] != 2) return puts("a race!"), 1;
    return 0;
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    if (!strcmp(way, "mapped")) return race_in_clean_pages(atol(arguments[2]), count > 3);
    void *action = !strcmp(way, "increment") ? increment : !strcmp(way, "locked") ? increment_locked
                 : !strcmp(way, "restartable") ? increment_restartably : check_then_act;
    // A third argument confines both threads to one processor.
    if (count > 3) sched_setaffinity(0, sizeof(long), (cpu_set_t *)&(long){2});
    pthread_barrier_init(&both, 0, 2);
    for (int round = 0; round < atoi(arguments[2]); round++) {
        pthread_t other;
        counter = sold = 0, tickets = 1;
        pthread_create(&other, 0, repeat, action);
        repeat(action);
        pthread_join(other, 0);
        if (action == check_then_act ? sold != 1 : counter != 2 * TURNS) return puts("a race!"), 1;
    }
}
