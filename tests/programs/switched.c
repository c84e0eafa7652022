// Threads that are switched out at awkward places. The argument says where.
#include "task.h"

#include <execinfo.h>
#include <sys/rseq.h>

static const char *way;
static long counter;
static volatile int is_done, frames;

// Adds to the counter in a restartable sequence, with `inside` between the load and the store.
#define ADD(amount, inside) \
    __asm__ volatile(".pushsection .data; .balign 32; 3: .long 0, 0; .quad 1f, 2f - 1f, 4f; .popsection\n" \
                     "5: lea 3b(%%rip), %%rax; mov %%rax, %0\n" \
                     "1: mov %1, %%r8; " inside "; add $" #amount ", %%r8; mov %%r8, %1\n" \
                     "2: jmp 6f; .long 0x53053053; 4: jmp 5b; 6:" \
                     : "=m"(((struct rseq *)(__builtin_thread_pointer() + __rseq_offset))->rseq_cs), "+m"(counter) \
                     :: "rax", "rcx", "rdx", "r8", "cc", "memory")

static void *add_often(void *unused) {
    for (int turn = 0; turn < 100000; turn++)
        if (way[0] == 't') ADD(1, "rdtsc");
        else ADD(1, "lock addl $0, -128(%%rsp)");
    return 0;
}

static void *add_now_and_then(void *unused) {
    for (int turn = 0; turn < 30; turn++) {
        usleep(5000);
        ADD(1, "nop");
    }
    is_done = 1;
    return 0;
}

static long lose_in_sequences(void) {
    cpu_set_t one = {0};
    pthread_t threads[3];
    CPU_SET(sched_getcpu(), &one), MUST(sched_setaffinity(0, sizeof one, &one));
    if (!strcmp(way, "parked")) {
        pthread_create(threads, 0, add_now_and_then, 0);
        while (!is_done) {
            ADD(1, "nop");
            ADD(-1, "nop");
        }
        return 30 - counter;
    }
    for (int at = 0; at < 3; at++) pthread_create(threads + at, 0, add_often, 0);
    for (int at = 0; at < 3; at++) pthread_join(threads[at], 0);
    return 300000 - counter;
}

static void *count(void *word) {
    for (;;) __asm__ volatile("incq %0" : "+m"(*(long *)word));
}

static void try_again(int signal) {}

// Overwrites a word that another thread keeps incrementing, while that thread can't be doing so.
static long lose_in_an_instruction(int by_signal) {
    int file = MUST(memfd_create("word", 0)), worker = 0, lost = 0;
    pthread_t thread;
    MUST(ftruncate(file, 4096)), signal(SIGSEGV, try_again);
    void *word = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    volatile long *alias = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (!by_signal) pthread_create(&thread, 0, count, word);
    else if (!(worker = fork())) count(word);
    for (long round = 1; round <= 100; round++) {
        usleep(50);
        by_signal ? kill(worker, SIGSTOP), waitpid(worker, 0, WUNTRACED) : mprotect(word, 4096, PROT_READ);
        *alias = round << 40;
        by_signal ? kill(worker, SIGCONT) : mprotect(word, 4096, PROT_READ | PROT_WRITE);
        usleep(500);
        lost += *alias >> 40 != round;
    }
    if (worker) kill(worker, SIGKILL);
    return lost;
}

static void unwind(int signal) {
    void *stack[32];
    frames = backtrace(stack, 32);
}

int main(int count, char **arguments) {
    way = arguments[1];
    if (!strcmp(way, "unwind")) {
        unwind(0), frames = 0, signal(SIGALRM, unwind), ualarm(1000, 0);
        while (!frames) __asm__ volatile("lock orq $0, (%%rsp)" ::: "memory", "cc");
        puts(frames > 4 ? "whole" : "cut short");
    } else if (!strcmp(way, "stop") || !strcmp(way, "protect")) {
        printf("%ld lost\n", lose_in_an_instruction(way[0] == 's'));
    } else {
        printf("%ld lost\n", lose_in_sequences());
    }
}
