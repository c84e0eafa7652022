// Things to look at with a debugger. The argument says which.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int ticks;
long total;
pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

void tick(int step, double share) {
    ticks += step;
    printf("tick %d %.2f\n", ticks, share);
    fflush(stdout);
}

void count(void) {
    for (int second = 0; second < 10; second++) {
        sleep(1);
        tick(1, second / 4.0);
    }
}

void add(long amount) {
    pthread_mutex_lock(&lock);
    total += amount;
    usleep(1000);
    pthread_mutex_unlock(&lock);
}

void *work(void *amount) {
    pthread_setname_np(pthread_self(), "worker");
    sleep(2);
    for (int round = 0; round < 20; round++) add((long)amount);
    return NULL;
}

void threads(void) {
    pthread_t workers[3];
    for (long index = 0; index < 3; index++) pthread_create(&workers[index], NULL, work, (void *)(index + 1));
    for (int index = 0; index < 3; index++) pthread_join(workers[index], NULL);
    printf("total %ld\n", total);
}

// All that a single step could show to a program, or get lost in.
void awkward(void) {
    unsigned long seen[5], number = SYS_getpid;
    struct timespec now;
    asm volatile("pushf; pop %0" : "=r"(seen[0]));
    asm volatile("before_call: mov $39, %%eax; syscall; mov %%r11, %1" : "+a"(number), "=r"(seen[1]) : : "rcx", "r11");
    asm volatile("rdtsc" : "=a"(seen[2]) : : "rdx");
    asm volatile("push %0; popf" : : "r"(seen[0]) : "cc");
    clock_gettime(CLOCK_MONOTONIC, &now);
    seen[3] = now.tv_nsec;
    seen[4] = getppid();
    write(1, seen, sizeof seen);
}

void watch_clock(void) {
    struct timespec start, now;
    clock_gettime(CLOCK_MONOTONIC, &start);
    do clock_gettime(CLOCK_MONOTONIC, &now);
    while (now.tv_sec < start.tv_sec + 2);
}

void family(void) {
    if (fork() == 0) {
        sleep(1);
        tick(100, 0);
        exit(0);
    }
    wait(NULL);
    if (vfork() == 0) {
        tick(10, 0);
        _exit(0);
    }
    tick(1, 0);
    execl("/proc/self/exe", "suspect", "count", NULL);
}

void on_signal(int number) { ticks = number; }

void crash(int *nowhere) {
    signal(SIGUSR1, on_signal);
    raise(SIGUSR1);
    *nowhere = ticks;
}

volatile int is_ready;

void *spin(void *unused) {
    while (!is_ready) {}
    tick(1, 0);
    return unused;
}

void spinner(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, spin, NULL);
    sleep(2);
    is_ready = 1;
    pthread_join(thread, NULL);
}

int main(int, char **arguments) {
    if (!strcmp(arguments[1], "count")) count();
    if (!strcmp(arguments[1], "threads")) threads();
    if (!strcmp(arguments[1], "awkward")) awkward();
    if (!strcmp(arguments[1], "clock")) watch_clock();
    if (!strcmp(arguments[1], "family")) family();
    if (!strcmp(arguments[1], "crash")) crash(NULL);
    if (!strcmp(arguments[1], "spinner")) spinner();
    return 0;
}
