// Threads and processes that behave in the way that the argument names.
#include "task.h"

static void *sign(void *letter) {
    for (int turn = 0; turn < 20; turn++) MUST(write(1, letter, 1));
    return 0;
}

static void interleave(void) {
    pthread_t threads[3];
    for (int i = 0; i < 3; i++) pthread_create(&threads[i], 0, sign, &"abc"[i]);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], 0);
}

__attribute__((noinline)) int guilty(volatile int *pointer) { return *pointer; }
__attribute__((noinline)) int returns_in_time(void) { return getppid() + getpid(); }

// Leaves stale return addresses in its own frame, which a backtrace must not show.
__attribute__((noinline)) int accomplice(void) {
    volatile char unused[256];
    return guilty(0) + unused[0];
}

__attribute__((noinline)) int innocent(void) { return returns_in_time() + returns_in_time(); }

static void *idle(void *unused) {
    for (;;) pause();
}

static void leak(void) {
    pthread_t thread;
    pthread_create(&thread, 0, idle, malloc(1000));
    for (int i = 0; i < 3; i++) printf("%.0s", strdup("lost"));
}

static void say_goodbye(int signal, siginfo_t *info, void *context) {
    printf("signal %d from %d at %ld\n", signal, info->si_pid, time(0) % 100);
    _exit(3);
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    if (!strcmp(way, "interleave")) interleave();
    if (!strcmp(way, "crash")) return innocent() + accomplice();
    if (!strcmp(way, "leak")) leak();
    if (!strcmp(way, "linger")) handle(SIGTERM, say_goodbye, 0), idle(0);
    if (!strcmp(way, "daemon")) MUST(daemon(1, 1)), sleep(1), printf("parent %d\n", getppid());
    if (!strcmp(way, "bomb"))
        for (;;) fork();
}
