// Does one step for each of its arguments, which is a letter and a count.
#include "task.h"

#include <netdb.h>
#include <poll.h>
#include <sys/mman.h>

static volatile long rounds, turn, is_signalled, *tally = &rounds;

static void note_signal(int signal) { is_signalled = 1; }

static long nanoseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

// Each turn is 128 units of work.
static void compute(long turns) {
    __asm__ volatile("1: .rept 126; nop; .endr; dec %0; jnz 1b" : "+r"(turns));
}

// Each turn is 128 units too, and takes about as long as if it missed the cache a few times.
static void compute_slowly(long turns) {
    double value = 3;
    __asm__ volatile("1: .rept 126; divsd %2, %1; .endr; dec %0; jnz 1b" : "+r"(turns), "+x"(value) : "x"(1.0000000000001));
}

static void *yield_for_ever(void *step) {
    for (;; sched_yield()) rounds += (long)step;
}

static void *return_turns(void *unused) {
    for (;; turn = 0)
        while (!turn) {}
}

static volatile int boxes[4096], is_locked;

static void *scan_boxes(void *count) {
    for (;;)
        for (long box = 0; box < (long)count; box++) boxes[box] = 0;
}

static void *back_off(void *delay) {
    while (!turn)
        for (volatile long left = (long)delay; left--;) {}
    abort();
}

static void *hold_lock_mostly(void *delay) {
    for (;; is_locked = 0) {
        is_locked = 1;
        for (volatile long left = (long)delay; left--;) {}
    }
}

// Looks for a job under a spinlock.
static void *contend(void *unused) {
    for (;; __sync_lock_release(&is_locked)) {
        while (__sync_lock_test_and_set(&is_locked, 1)) {}
        if (turn) abort();
    }
}

// The count never shows in a register.
static void hand_over_unseen(long count) {
    *tally = count;
    __asm__ volatile("1: movq $1, %0; 2: cmpq $0, %0; jne 2b; decq %1; jnz 1b" : "+m"(turn), "+m"(*tally));
}

// The count shows only in a vector register.
static void hand_over_in_vectors(double count) {
    __asm__ volatile("1: movq $1, %0; 2: cmpq $0, %0; jne 2b; subsd %2, %1; comisd %2, %1; jae 1b" : "+m"(turn), "+x"(count) : "x"(1.0));
}

// The tally moves to the middle of the mapping.
static void reserve(long mebibytes, int sharing) {
    tally = mmap(0, mebibytes << 20, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) + (mebibytes << 19);
    *tally = 1;
}

static void *make_jobs(void *period_us) {
    for (;; rounds++) usleep((long)period_us + rand() % 100);
}

static void start(void *(*body)(void *), long argument) {
    pthread_create(&(pthread_t){0}, 0, body, (void *)argument);
}

static int bound_socket(void) {
    int udp = socket(AF_INET, SOCK_DGRAM, 0);
    bind(udp, (void *)&(struct sockaddr_in){AF_INET, htons(7)}, sizeof(struct sockaddr_in));
    return udp;
}

static void tell_peer(void) {
    struct addrinfo *peer;
    getaddrinfo("peer", "7", &(struct addrinfo){.ai_family = AF_INET}, &peer);
    sendto(socket(AF_INET, SOCK_DGRAM, 0), "", 1, 0, peer->ai_addr, peer->ai_addrlen);
}

static void count_until_signal(void) {
    int udp = bound_socket();
    signal(SIGIO, note_signal), signal(SIGUSR1, note_signal);
    fcntl(udp, F_SETOWN, getpid()), fcntl(udp, F_SETFL, O_ASYNC);
    dprintf(1, "waiting\n");
    while (!is_signalled) compute(1000);
}

// Waits for each job with a delay loop, and soon afterwards enters the kernel, in one of several ways.
static void *serve_jobs(void *delay) {
    for (long done = 0;; done++) {
        while (rounds == done)
            for (volatile long left = (long)delay; left--;) {}
        if (done % 3 == 0) compute(1);
        if (done % 4 == 0) write(1, ".", 1);
        if (done % 4 == 1) nanoseconds();
        if (done % 4 == 2) __builtin_ia32_rdtsc();
    }
}

// Looks for a signal, or else for input, between its parts.
static void work_in_parts(long count, int looks_for_signals) {
    static const struct timespec at_once;
    static sigset_t signals;
    sigaddset(&signals, SIGUSR1);
    struct pollfd input = {bound_socket(), POLLIN};
    for (*tally = count; *tally; --*tally) {
        compute(200000);
        looks_for_signals ? sigtimedwait(&signals, 0, &at_once) : poll(&input, 1, 0);
    }
}

static void take_step(char letter, long count) {
    switch (letter) {
    case 'G': work_in_parts(count, 1); break;
    case 'L': start(contend, 0); break;
    case 'M': reserve(count, MAP_PRIVATE); break;
    case 'N': hand_over_unseen(count); break;
    case 'K': compute_slowly(count); break;
    case 'P': work_in_parts(count, 0); break;
    case 'S': reserve(count, MAP_SHARED); break;
    case 'V': hand_over_in_vectors(count); break;
    case 'a': abort();
    case 'b': start(back_off, count); break;
    case 'c': while (count--) nanoseconds(); break;
    case 'd': for (long end = nanoseconds() + count * 1000; nanoseconds() < end; compute(100000)) dprintf(1, "%ld\n", rounds++); break;
    case 'e': for (int udp = bound_socket(); recv(udp, &(char){0}, 1, MSG_DONTWAIT) < 0;) compute(count); break;
    case 'f': for (volatile long left = count; left--;) access("/stop", F_OK); break;
    case 'g': count_until_signal(); break;
    case 'h': start(return_turns, 0), take_step('u', count); break;
    case 'i': start(scan_boxes, count); break;
    case 'j': while (is_locked) {} break;
    case 'k': compute(count); break;
    case 'l': start(hold_lock_mostly, count); break;
    case 'm': tell_peer(); break;
    case 'n': for (; count; count--) for (turn = count; turn;) {} break;
    case 'o': dprintf(1, "at %ld\n", nanoseconds()); break;
    case 'p': for (volatile long left = count; left--;) poll(0, 0, 0); break;
    case 'q': start(make_jobs, count); break;
    case 'r': recv(bound_socket(), &(char){0}, 1, 0); break;
    case 's': usleep(count); break;
    case 't': start(yield_for_ever, count); break;
    case 'u': while (count--) for (turn = 1; turn;) {} break;
    case 'v': is_locked = 1; break;
    case 'w': pause(); break;
    case 'x': start(serve_jobs, count); break;
    case 'y': for (volatile long left = count; left--;) sched_yield(); break;
    case 'z': {
        static char zeros[1 << 20];
        int file = open("/dev/zero", O_RDONLY);
        while (count--) read(file, zeros, sizeof zeros);
        close(file);
    }
    }
}

int main(int count, char **arguments) {
    while (*++arguments) take_step(**arguments, atol(*arguments + 1));
}
