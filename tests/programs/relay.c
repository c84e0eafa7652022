// An event loop that never sleeps. It prints how late it saw each of two events, in microseconds.
// The argument says whether its rounds change memory. A second one gives the microseconds between the events.
#include "task.h"

#include <netinet/in.h>
#include <sys/timerfd.h>

static volatile int flag;
static long rounds, gap_us = 20000000;

static long microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void *raise_flag(void *unused) { return usleep(2 * gap_us), flag = 1, unused; }

// Each loop keeps its progress out of its registers, as an interpreter does.
static inline __attribute__((always_inline)) char has_counted_to(long end) {
    char is_there;
    __asm__ volatile("incq %0; cmpq %2, %0; sete %1" : "+m"(rounds), "=q"(is_there) : "r"(end));
    return is_there;
}

// Looks for 50,000 files, and prints how long that took.
static void search(void) {
    static char path[] = "/absent/AAAA";
    long start = microseconds();
    do {
        __asm__ volatile("addl $2, %0; orl $0x41414141, %0" : "+m"(*(int *)(path + 8)));
        access(path, F_OK);
    } while (!has_counted_to(50000));
    printf("%ld\n", microseconds() - start), fflush(stdout), pause();
}

// Does two jobs of 20,000 parts, and prints how long each took.
static void jobs(void) {
    for (int job = 1; job <= 2; job++) {
        long start = microseconds();
        do sched_yield();
        while (!has_counted_to(job * 20000));
        printf("%ld\n", microseconds() - start), fflush(stdout);
    }
    pause();
}

// Does one job, whose parts each compute for so many turns, and goes on as `then` says.
static void job(long parts, long turns, const char *then) {
    do {
        for (volatile long turn = 0; turn < turns; turn++) {}
        sched_yield();
    } while (!has_counted_to(parts));
    printf("done at %ld\n", microseconds()), fflush(stdout);
    if (!strcmp(then, "abort")) abort();
    if (!strcmp(then, "exit")) exit(0);
    if (!strcmp(then, "sleep")) sleep(1), abort();
    if (!strcmp(then, "stop")) syscall(SYS_kexec_load, 0, 0, 0, 0);
    for (long last = microseconds(); !strcmp(then, "fret"); last = microseconds())
        if (usleep(1000), microseconds() - last > 20000) exit(1);
    if (!strcmp(then, "poll"))
        while (access("/stop", F_OK)) has_counted_to(0);
    pause();
}

// Never stops polling, and prints a line every so many rounds.
static void beat(long period) {
    for (;; rounds = 0) {
        do sched_yield();
        while (!has_counted_to(period));
        puts("alive"), fflush(stdout);
    }
}

// One process polls and counts, and raises a flag without leaving its loop. Another prints how many
// rounds late it saw that.
static void pair(void) {
    volatile long *shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    int counter = fork();
    if (counter == 0)
        for (;;) sched_yield(), ({ __asm__ volatile("incq %0; cmpq $20000, %0; jl 1f; incq %1; 1:" : "+m"(rounds), "+m"(*shared)); });
    while (!*shared) sched_yield();
    printf("%ld\n", *shared), kill(counter, SIGKILL);
}

static void await_datagram(void) {
    int udp = socket(AF_INET, SOCK_DGRAM, 0);
    bind(udp, (void *)&(struct sockaddr_in){AF_INET, htons(7)}, sizeof(struct sockaddr_in));
    recv(udp, &(char){0}, 1, 0);
}

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "search")) search();
    if (!strcmp(arguments[1], "jobs")) jobs();
    if (!strcmp(arguments[1], "parts")) job(atol(arguments[2]), atol(arguments[3]), arguments[4]);
    if (!strcmp(arguments[1], "beat")) beat(atol(arguments[2]));
    if (!strcmp(arguments[1], "step")) __asm__ volatile("pushf; orl $256, (%rsp); popf; nop; nop");
    if (!strcmp(arguments[1], "await")) return await_datagram(), 0;
    if (!strcmp(arguments[1], "pair")) return pair(), 0;
    int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK), step = strcmp(arguments[1], "still") != 0;
    if (count > 2) gap_us = atol(arguments[2]);
    long start = microseconds(), expiries;
    pthread_t thread;
    pthread_create(&thread, 0, raise_flag, 0);
    timerfd_settime(timer, 0, &(struct itimerspec){.it_value = {gap_us / 1000000, gap_us % 1000000 * 1000}}, 0);
    // A job that looks for an order to stop between the parts of its work.
    if (!strcmp(arguments[1], "job")) {
        char is_done = 0;
        while (!is_done && read(timer, &expiries, 8) < 0) is_done = has_counted_to(100000);
        return !is_done;
    }
    while (read(timer, &expiries, 8) < 0) __asm__ volatile("add %1, %0" : "+m"(rounds) : "r"((long)step));
    printf("%ld\n", microseconds() - start - gap_us);
    while (!flag) sched_yield(), ({ __asm__ volatile("add %1, %0" : "+m"(rounds) : "r"((long)step)); });
    printf("%ld\n", microseconds() - start - 2 * gap_us);
    if (step) pause();
}
