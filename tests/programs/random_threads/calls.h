// Actions that make calls. None waits for long, and any may fail or be interrupted.
#pragma once

#include <arpa/inet.h>
#include <linux/futex.h>
#include <poll.h>
#include <sched.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <x86intrin.h>

#include "common.h"

enum { PORT = 7000 };

// The first process opens these, and the others inherit them.
static int datagrams, listener, pipe_ends[2];
static atomic_int stream = -1;

static void nap(void) { see(nanosleep((struct timespec[]){draw_span(19)}, 0)); }

static void move_epoch_on(void) {
    shared->epoch++;
    see(syscall(SYS_futex, &shared->epoch, FUTEX_WAKE, 1 + draw(2)));
}

static void wait_for_epoch(void) {
    see(syscall(SYS_futex, &shared->epoch, FUTEX_WAIT, shared->epoch, (struct timespec[]){draw_span(19)}));
}

// It makes no call but the clock's, and then changes what the spins wait for.
static void watch_the_clock(void) {
    long reads = 0, span_ns = draw(2) ? draw_ns(19) : draw(300000);
    if (draw(3)) for (long start = now_ns(); labs(now_ns() - start) < span_ns;) reads++;
    else for (uint64_t start = __rdtsc(); __rdtsc() - start < span_ns;) reads++;
    shared->epoch += draw(2);
    see(reads);
}

static void poll_with_calls(void) {
    int old = shared->epoch, yields = draw(2);
    for (long left = draw(100); left > 0 && shared->epoch == old; left--) see(yields ? sched_yield() : getppid());
}

static void set_a_timer(void) {
    static const int kinds[] = {ITIMER_REAL, ITIMER_VIRTUAL, ITIMER_PROF};
    struct itimerval setting = {{0, draw(2) * (200 + draw(800))}, {0, 1 + draw(500)}}, old;
    // The other two would have a native host counted.
    int kind = ANY(kinds);
    setitimer(getenv("STAY_NATIVE") ? ITIMER_REAL : kind, &setting, &old);
    see_bytes(&old, sizeof old);
}

static void wait_for_a_timer(void) {
    int timer = timerfd_create(draw(2) ? CLOCK_MONOTONIC : CLOCK_REALTIME, 0);
    timerfd_settime(timer, 0, &(struct itimerspec){.it_value = draw_span(18)}, 0);
    see(ppoll(&(struct pollfd){timer, POLLIN}, 1, (struct timespec[]){draw_span(18)}, 0));
    close(timer);
}

static void read_cpu_time(void) {
    struct timespec used;
    clock_gettime(draw(2) ? CLOCK_PROCESS_CPUTIME_ID : CLOCK_THREAD_CPUTIME_ID, &used);
    see(used.tv_nsec);
}

static void send_a_signal(void) {
    static const int signals[] = {SIGUSR1, SIGUSR1, SIGUSR2, SIGWINCH, SIGSTOP};
    int process = ANY(shared->processes), signal = ANY(signals);
    if (!process || (signal == SIGSTOP && process == getpid())) return;
    see(kill(process, signal));
    if (signal == SIGSTOP) nap(), kill(process, SIGCONT);
}

static void mask_a_signal(void) {
    static const int signals[] = {SIGUSR2, SIGALRM, SIGPROF, SIGWINCH};
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, ANY(signals));
    pthread_sigmask(draw(2) ? SIG_BLOCK : SIG_UNBLOCK, &set, 0);
}

static struct sockaddr_in any_peer(void) {
    return (struct sockaddr_in){AF_INET, htons(PORT), {htonl(0x0b000001 + draw(hosts))}};
}

static int bound(int kind) {
    int fd = MUST(socket(AF_INET, kind | SOCK_NONBLOCK, 0));
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    bind(fd, (void *)&(struct sockaddr_in){AF_INET, htons(PORT)}, sizeof(struct sockaddr_in));
    return fd;
}

static void open_channels(void) {
    datagrams = bound(SOCK_DGRAM), listener = bound(SOCK_STREAM);
    listen(listener, 4);
    MUST(pipe2(pipe_ends, O_NONBLOCK));
}

static void speak(void) {
    uint64_t message[500] = {history};
    struct sockaddr_in peer = any_peer();
    long bytes = 8 + draw(sizeof message - 8), way = draw(4);
    if (way == 0) see(write(pipe_ends[1], message, bytes));
    if (way == 1 && draw(3) == 0) peer.sin_addr.s_addr = htonl(INADDR_ALLHOSTS_GROUP);
    if (way == 1) see(sendto(datagrams, message, bytes, 0, (void *)&peer, sizeof peer));
    if (way == 2) see(send(stream, message, bytes, MSG_NOSIGNAL));
    if (way == 3) {
        int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
        see(connect(fd, (void *)&peer, sizeof peer));
        close(atomic_exchange(&stream, fd));
    }
}

static void hear(void) {
    struct pollfd sources[] = {{listener, POLLIN}, {datagrams, POLLIN}, {pipe_ends[0], POLLIN}, {stream, POLLIN}};
    see(ppoll(sources, COUNT(sources), (struct timespec[]){draw_span(19)}, 0));
    if (sources[0].revents) close(atomic_exchange(&stream, accept4(listener, 0, 0, SOCK_NONBLOCK)));
    for (size_t source = 1; source < COUNT(sources); source++) {
        char message[4000];
        if (sources[source].revents) see_bytes(message, read(sources[source].fd, message, sizeof message));
    }
}

static void use_a_file(void) {
    static const char *const names[] = {"first", "second", "third"};
    int file = open(ANY(names), O_RDWR | O_CREAT, 0666);
    uint64_t word = 0;
    see(pread(file, &word, sizeof word, 8 * draw(8))), see(word);
    see(pwrite(file, &history, sizeof history, 8 * draw(8)));
    if (!draw(4)) see(fsync(file));
    if (!draw(4)) see(rename(ANY(names), ANY(names)));
    uint64_t *page = draw(2) ? MAP_FAILED : mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (page != MAP_FAILED && lseek(file, 0, SEEK_END) > 0) see(page[draw(8)]++);
    if (page != MAP_FAILED) munmap(page, 4096);
    close(file);
}

// The handler for SIGSEGV lets it go on.
static void touch_a_guarded_page(void) {
    volatile char *page = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    page[draw(4096)] = 1;
    munmap((void *)page, 4096);
}
