// What the guests for threads, processes, signals and time have in common.
#pragma once
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

// Prints an expression with its value, or with its errno if the value is -1.
#define SEE(expression) see(#expression, (long)(expression))

static inline long see(const char *text, long value) {
    if (value == -1)
        dprintf(1, "%s: %s\n", text, strerrorname_np(errno));
    else
        dprintf(1, "%s: %ld\n", text, value);
    return value;
}

// Runs the statements in a child, and prints how it ended. Whether a core was dumped varies.
#define IN_CHILD(name, ...)                                                                        \
    do {                                                                                           \
        int ended;                                                                                 \
        pid_t forked = fork();                                                                     \
        if (forked == 0) {                                                                         \
            setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});                                        \
            __VA_ARGS__;                                                                           \
            _exit(0);                                                                              \
        }                                                                                          \
        while (waitpid(forked, &ended, 0) < 0 && errno == EINTR) {}                                \
        dprintf(1, "%s: status %#x\n", name, ended & ~0x80);                                       \
    } while (0)

static inline void handle(int signal, void (*handler)(int, siginfo_t *, void *), int flags) {
    sigaction(signal, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO | flags}, 0);
}

static inline sigset_t only(int signal) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, signal);
    return set;
}

static inline void mask(int how, int signal) {
    sigset_t set = only(signal);
    pthread_sigmask(how, &set, 0);
}
