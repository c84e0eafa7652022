// Fills so many MiB, and then polls with a timer of so many microseconds, or forks so many workers that sleep.
#include "task.h"

#include <sys/timerfd.h>
#include <sys/wait.h>

static void poll_for_ever(long period_us) {
    int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
    struct timespec period = {period_us / 1000000, period_us % 1000000 * 1000};
    timerfd_settime(timer, 0, &(struct itimerspec){period, period}, 0);
    for (long expiries;;) read(timer, &expiries, 8);
}

int main(int count, char **arguments) {
    long words = (atol(arguments[1]) << 20) / 8, number = atol(arguments[3]);
    volatile long *table = malloc(words * 8);
    for (long word = 0; word < words; word += 512) table[word] = word + 1;
    if (!strcmp(arguments[2], "poll")) poll_for_ever(number);
    while (number-- && fork()) {}
    sleep(5);
    for (long word = 0; word < words; word += 512 * 64)
        if (table[word] != word + 1) abort();
    while (wait(0) > 0) {}
}
