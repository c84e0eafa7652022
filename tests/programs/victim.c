// Shows how a fault of its host looks to a program. The argument says what it watches.
#include "guest.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <poll.h>
#include <sys/timerfd.h>
#include <time.h>

static long seconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec;
}

// A parent and a child each print the second of the run, once a second.
static void tick(void) {
    const char *who = fork() ? "parent" : "child";
    for (;; poll(0, 0, 1000)) printf("%s %ld\n", who, seconds(CLOCK_REALTIME) % 100);
}

// Three waits of 50 s each: until a date, on a timer set to that date, and for a length of time.
static void wait_in_three_ways(void) {
    long start = seconds(CLOCK_MONOTONIC), expiries;
    struct itimerspec date = {.it_value = {seconds(CLOCK_REALTIME) + 50}};
    const char *way = fork() ? "date" : fork() ? "timer" : "length";
    if (*way == 'd') clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &date.it_value, 0);
    if (*way == 'l') clock_nanosleep(CLOCK_REALTIME, 0, &(struct timespec){50}, 0);
    if (*way == 't') {
        int timer = timerfd_create(CLOCK_REALTIME, 0);
        MUST(timerfd_settime(timer, TFD_TIMER_ABSTIME, &date, 0));
        MUST(read(timer, &expiries, sizeof expiries));
    }
    printf("%s %ld\n", way, seconds(CLOCK_MONOTONIC) - start);
}

// Reports how much of a file is there, and appends one synced and one unsynced byte.
static void keep_ledger(void) {
    int file = MUST(open("ledger", O_WRONLY | O_CREAT | O_APPEND, 0600));
    printf("found %ld\n", lseek(file, 0, SEEK_END));
    MUST(write(file, "s", 1)), MUST(fsync(file)), MUST(fsync(open(".", O_RDONLY)));
    MUST(write(file, "u", 1));
}

static void serve(void) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    MUST(setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)));
    MUST(bind(listener, (void *)&(struct sockaddr_in){AF_INET, htons(80)}, sizeof(struct sockaddr_in)));
    MUST(listen(listener, 1));
    for (;;) MUST(accept(listener, 0, 0));
}

// Listens to the server for 20 s, and then, if it has said nothing, writes to it.
static void call(void) {
    struct addrinfo *server;
    struct pollfd connection = {socket(AF_INET, SOCK_STREAM, 0), POLLIN};
    if (getaddrinfo("server", "80", &(struct addrinfo){.ai_family = AF_INET}, &server)) abort();
    MUST(connect(connection.fd, server->ai_addr, server->ai_addrlen));
    if (poll(&connection, 1, 20000) == 0) puts("silence"), MUST(write(connection.fd, "?", 1));
    report("read", read(connection.fd, &(char){0}, 1), 1);
}

int main(int count, char **arguments) {
    const char *watched = arguments[1];
    if (!strcmp(watched, "tick")) tick();
    if (!strcmp(watched, "wait")) wait_in_three_ways();
    if (!strcmp(watched, "ledger")) keep_ledger();
    if (!strcmp(watched, "serve")) serve();
    if (!strcmp(watched, "call")) call();
    for (;;) pause();
}
