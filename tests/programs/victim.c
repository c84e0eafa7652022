// Shows how a fault of its host looks to a program. The argument says what it watches.
#include "guest.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/un.h>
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

// Prints the second of the run and its process id in the middle of each second in which it runs.
static void beat(void) {
    for (struct timespec now;;) {
        clock_gettime(CLOCK_REALTIME, &now);
        struct timespec next = {now.tv_sec + (now.tv_nsec >= 500000000), 500000000};
        clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &next, 0);
        if (seconds(CLOCK_REALTIME) == next.tv_sec) printf("%ld %d\n", next.tv_sec % 100, getpid());
    }
}

// Takes all that only a reboot gives back, and shows what differs from one boot to the next.
static void hoard(void) {
    int pair[2], files[3] = {MUST(open("lock", O_RDWR | O_CREAT, 0600)), socket(AF_UNIX, SOCK_STREAM, 0)};
    MUST(flock(files[0], LOCK_EX | LOCK_NB));
    MUST(bind(files[1], (void *)&(struct sockaddr_un){AF_UNIX, "\0name"}, 7));
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    files[2] = pair[1];  // In flight in its own queue, so that closing descriptors frees nothing.
    char control[CMSG_SPACE(sizeof files)], boot_id[40] = "";
    struct msghdr message = {0, 0, &(struct iovec){"x", 1}, 1, control, sizeof control};
    *CMSG_FIRSTHDR(&message) = (struct cmsghdr){CMSG_LEN(sizeof files), SOL_SOCKET, SCM_RIGHTS};
    memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), files, sizeof files);
    MUST(sendmsg(pair[0], &message, 0));

    mkfifo("fifo", 0600);
    if (open("fifo", O_WRONLY | O_NONBLOCK) >= 0) abort();
    int fifo = MUST(open("fifo", O_RDWR | O_NONBLOCK));
    if (read(fifo, boot_id, 1) >= 0) abort();
    MUST(write(fifo, "x", 1));
    MUST(mkdir("/dev/shm/taken", 0700));
    sync();

    struct timespec uptime, date;
    clock_gettime(CLOCK_MONOTONIC, &uptime), clock_gettime(CLOCK_REALTIME, &date);
    MUST(read(open("/proc/sys/kernel/random/boot_id", O_RDONLY), boot_id, 36));
    printf("%s %ld %ld %d\n", boot_id, uptime.tv_sec, date.tv_nsec, getpid());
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
    if (count > 2 && fork()) return 0;  // A further argument makes it a daemon.
    if (!strcmp(watched, "tick")) tick();
    if (!strcmp(watched, "beat")) beat();
    if (!strcmp(watched, "hoard")) hoard();
    if (!strcmp(watched, "wait")) wait_in_three_ways();
    if (!strcmp(watched, "ledger")) keep_ledger();
    if (!strcmp(watched, "serve")) serve();
    if (!strcmp(watched, "call")) call();
    for (;;) pause();
}
