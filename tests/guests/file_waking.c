// Whom an event wakes, which files epoll takes, and the corners of sockets' timeouts.
#include "sockets.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

static struct sleeper {
    pthread_t thread;
    int epoll, stat;
    _Atomic int has_begun, has_returned;
} sleepers[3];

static void *sleep_in_epoll(void *argument) {
    struct sleeper *own = argument;
    own->stat = open("/proc/thread-self/stat", O_RDONLY), own->has_begun = 1;
    epoll_wait(own->epoll, &(struct epoll_event){0}, 1, -1);
    own->has_returned = 1;
    return NULL;
}

// Whether it has returned, once it either has or is asleep.
static int has_returned(struct sleeper *sleeper) {
    for (char text[512] = ""; !sleeper->has_returned; usleep(100))
        if (sleeper->has_begun && pread(sleeper->stat, text, sizeof text - 1, 0) > 0 && strstr(text, ") S ")) break;
    return sleeper->has_returned;
}

static int watching(int fd, unsigned events) {
    int epoll = MUST(epoll_create1(0));
    MUST(epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &(struct epoll_event){events}));
    return epoll;
}

static void start_sleepers(int fd) {
    for (int i = 0; i < 3; i++) {
        sleepers[i] = (struct sleeper){.epoll = watching(fd, EPOLLIN | EPOLLEXCLUSIVE)};
        pthread_create(&sleepers[i].thread, NULL, sleep_in_epoll, &sleepers[i]);
        has_returned(&sleepers[i]);
    }
}

static void show_sleepers(void) {
    for (int i = 0; i < 3; i++) printf(has_returned(&sleepers[i]) ? "woken " : "asleep ");
    puts("");
}

static void exclusive(void) {
    SECTION("EPOLLEXCLUSIVE wakes the first instance that has a sleeper");
    int counter = eventfd(0, 0), idle = watching(counter, EPOLLIN | EPOLLEXCLUSIVE);
    start_sleepers(counter);
    int behind = watching(counter, EPOLLIN | EPOLLEXCLUSIVE), plain = watching(counter, EPOLLIN);
    for (int i = 0; i < 4; i++) {
        eventfd_write(counter, 1), show_sleepers();
        struct epoll_event event;
        printf("%d %d %d\n", epoll_wait(idle, &event, 1, 0), epoll_wait(behind, &event, 1, 0), epoll_wait(plain, &event, 1, 0));
    }
    for (int i = 0; i < 3; i++) pthread_join(sleepers[i].thread, NULL);

    SECTION("but a hang-up wakes all");
    int ends[2];
    MUST(pipe(ends));
    start_sleepers(ends[0]), close(ends[1]), show_sleepers();
}

static void pollable(void) {
    SECTION("files of the kernel's");
    const char *paths[] = {"/proc/self/mountinfo", "/proc/self/mounts", "/proc/mounts", "/proc/self/status", "/proc/meminfo",
                           "/proc/net/tcp", "/proc/sys/kernel/hostname", "/dev/random", "/dev/urandom", "/dev/null"};
    for (size_t i = 0; i < sizeof paths / sizeof *paths; i++) {
        int fd = MUST(open(paths[i], O_RDONLY)), epoll = epoll_create1(0);
        struct epoll_event event = {EPOLLIN | EPOLLOUT | EPOLLPRI};
        if (report(paths[i], epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &event), 0) == 0)
            printf("%d ready\n", epoll_wait(epoll, &event, 1, 0)), printf("events %#x\n", event.events);
        close(fd), SHOW(epoll_wait(epoll, &event, 1, 0));
    }
}

static void timeouts(void) {
    SECTION("a timeout of recvmmsg that is over by the first message");
    int ends[2];
    MUST(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends)), MUST(write(ends[1], "", 0));
    struct timespec left = {0, 1};
    SHOW(recvmmsg(ends[0], (struct mmsghdr[2]){0}, 2, 0, &left));
    SHOW(left.tv_nsec);

    SECTION("only TCP inherits a listener's timeouts");
    struct address local = {{AF_UNIX}, 2}, addresses[] = {local, ip("127.0.0.1", 0)};
    for (int i = 0; i < 2; i++) {
        int family = addresses[i].storage.ss_family, listener = socket(family, SOCK_STREAM, 0);
        struct timeval timeout = {100};
        MUST(bind(listener, ADDRESS(addresses[i]))), MUST(listen(listener, 1));
        MUST(setsockopt(listener, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout));
        struct address name = name_of(listener);
        MUST(connect(socket(family, SOCK_STREAM, 0), ADDRESS(name)));
        MUST(getsockopt(accept(listener, NULL, NULL), SOL_SOCKET, SO_RCVTIMEO, &timeout, &(socklen_t){sizeof timeout}));
        SHOW(timeout.tv_sec);
    }
}

int main(void) { exclusive(), pollable(), timeouts(); }
