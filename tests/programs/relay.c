// An event loop that never sleeps. It prints how late it saw each of two events, in microseconds.
// The argument says whether its rounds change memory.
#include "task.h"

#include <sys/timerfd.h>

static volatile int flag;
static long rounds;

static long microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void *raise_flag(void *unused) { return sleep(40), flag = 1, unused; }

int main(int count, char **arguments) {
    int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK), step = strcmp(arguments[1], "still") != 0;
    long start = microseconds(), expiries;
    pthread_t thread;
    pthread_create(&thread, 0, raise_flag, 0);
    timerfd_settime(timer, 0, &(struct itimerspec){.it_value = {20}}, 0);
    // A job that looks for an order to stop between the parts of its work.
    if (!strcmp(arguments[1], "job")) {
        char is_done = 0;
        while (!is_done && read(timer, &expiries, 8) < 0)
            __asm__ volatile("incq %0; cmpq $100000, %0; sete %1" : "+m"(rounds), "=q"(is_done));
        return !is_done;
    }
    while (read(timer, &expiries, 8) < 0) __asm__ volatile("add %1, %0" : "+m"(rounds) : "r"((long)step));
    printf("%ld\n", microseconds() - start - 20000000);
    while (!flag) sched_yield(), ({ __asm__ volatile("add %1, %0" : "+m"(rounds) : "r"((long)step)); });
    printf("%ld\n", microseconds() - start - 40000000);
    if (step) pause();
}
