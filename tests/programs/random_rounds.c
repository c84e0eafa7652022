// A loop that never ends, whose round is drawn from the seed: polls, reads of the clock, and work.
//   random_rounds SEED timer|limit   how it comes to be counted
// With no argument it is a client that wakes often for a second.
#include <linux/io_uring.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include "random.h"

static unsigned table[4096];
static struct pollfd empty_pipe, ring;
static volatile unsigned *cq_head;

static void work(long passes) {
    for (long pass = 0; pass < passes; pass++) {
        unsigned hash = 1;
        for (int index = 0; index < COUNT(table); index++) table[index] = hash = hash * 31 + index;
        __asm__ volatile("" ::: "memory");
    }
}

// Its queue has one completion, which has been read.
static void open_ring(void) {
    struct io_uring_params params = {0};
    ring = (struct pollfd){syscall(SYS_io_uring_setup, 4, &params), POLLIN};
    char *queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring.fd, IORING_OFF_SQ_RING);
    *(volatile unsigned *)(queues + params.sq_off.tail) = 1;
    if (syscall(SYS_io_uring_enter, ring.fd, 1, 1, IORING_ENTER_GETEVENTS, 0, 0) != 1) abort();
    cq_head = (void *)(queues + params.cq_off.head), *cq_head = 1;
}

static void poll_once(void) { poll(&empty_pipe, 1, 0); }
static void poll_often(void) { for (int times = 0; times < 40; times++) poll_once(); }
static void read_clock(void) { time(0); }
static void read_clock_often(void) { for (int times = 0; times < 12; times++) time(0); }
static void ask_for_id(void) { syscall(SYS_getpid); }
static void yield(void) { sched_yield(); }
static void count_round(void) { static volatile long rounds; rounds++; }

static void read_completion_again(void) {
    for (int times = 0; times < 40; times++) poll(&ring, 1, 0);
    *cq_head = 0;
    if (poll(&ring, 1, 0) != 1) abort();
    *cq_head = 1;
}

static void (*const steps[])(void) = {
    poll_once, poll_often, read_clock, read_clock_often, read_clock_often, read_clock_often, ask_for_id, yield, count_round, read_completion_again,
};

int main(int count, char **arguments) {
    for (int times = 0; count == 1; times++)
        if (usleep(197), times == 5000) return 0;
    state = atol(arguments[1]);
    int ends[2];
    if (pipe(ends)) abort();
    empty_pipe = (struct pollfd){ends[0], POLLIN};
    open_ring();
    void (*round[3])(void) = {PICK(steps), PICK(steps), PICK(steps)};
    // With long rounds, a proof that the loop only waits takes long to make again, so its loss is likely to show.
    long passes = draw(4) ? 800 + draw(400) : 20 + draw(200);
    if (strcmp(arguments[2], "timer") == 0) setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_sec = 3600}, 0);
    else passes = 1000;
    for (;;) {
        poll_once();
        for (int step = 0; step < COUNT(round); step++) round[step]();
        work(passes);
    }
}
