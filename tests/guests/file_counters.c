// eventfd and timerfd.
#include "guest.h"
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

static long take(int fd) {
    uint64_t value;
    return read(fd, &value, 8) == 8 ? (long)value : -1;
}

static int events(int fd) {
    struct pollfd entry = {fd, POLLIN | POLLOUT};
    MUST(poll(&entry, 1, 0));
    return entry.revents;
}

static void event_counters(void) {
    char bytes[16] = {1};
    int fd = eventfd(3, EFD_NONBLOCK), semaphore = eventfd(2, EFD_SEMAPHORE);
    SHOW(eventfd(0, 8));
    SHOW(fcntl(fd, F_GETFL));
    SHOW(lseek(fd, 5, SEEK_SET));
    SHOW(read(fd, bytes, 7));
    SHOW(write(fd, bytes, 7));
    SHOW(eventfd_write(fd, -1));
    SHOW(eventfd_write(fd, 4));
    SHOW(take(fd));
    SHOW(take(fd));
    SHOW(events(fd));
    SHOW(eventfd_write(fd, -2));
    SHOW(eventfd_write(fd, 1));
    SHOW(events(fd));
    SHOW(read(fd, bytes, 16));
    SHOW(take(semaphore) + take(semaphore));
    if (fork() == 0) usleep(2000), _exit(eventfd_write(semaphore, 5));
    SHOW(take(semaphore));
}

static void timers(void) {
    int fd = timerfd_create(CLOCK_MONOTONIC, 0), calendar = timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK);
    struct itimerspec old, hour = {{7, 0}, {3600, 0}}, off = {0};
    SHOW(timerfd_create(CLOCK_PROCESS_CPUTIME_ID, 0));
    SHOW(timerfd_create(CLOCK_MONOTONIC, 1));
    SHOW(timerfd_settime(fd, 4, &hour, NULL));
    SHOW(timerfd_settime(fd, 0, &(struct itimerspec){{0, -1}}, NULL));
    SHOW(timerfd_gettime(1, &old));
    SHOW(write(fd, &old, 8));
    SHOW(take(calendar));
    SHOW(timerfd_settime(fd, 0, &hour, NULL));
    SHOW(timerfd_settime(fd, 0, &(struct itimerspec){.it_value = {0, 1000000}}, &old));
    SHOW(old.it_interval.tv_sec * 10 + (old.it_value.tv_sec > 3000));
    SHOW(take(fd));
    SHOW(timerfd_gettime(fd, &old) ?: old.it_value.tv_nsec);

    struct itimerspec past = {{1000, 0}};
    clock_gettime(CLOCK_REALTIME, &past.it_value);
    past.it_value.tv_sec -= 4500;
    SHOW(timerfd_settime(calendar, TFD_TIMER_ABSTIME, &past, NULL));
    SHOW(poll(&(struct pollfd){calendar, POLLIN}, 1, -1));
    SHOW(take(calendar));
    SHOW(timerfd_gettime(calendar, &old) ?: (old.it_value.tv_sec + 50) / 100);

    SHOW(timerfd_settime(fd, 0, &(struct itimerspec){{0, 1000000}, {0, 1000000}}, NULL));
    usleep(5500);
    SHOW(take(fd) >= 5);
    usleep(2000);
    SHOW(timerfd_settime(fd, 0, &off, NULL));
    SHOW(events(fd));
}

int main(void) {
    event_counters();
    timers();
    return 0;
}
