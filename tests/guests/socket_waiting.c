// What ends a blocked socket call: a signal, a timeout, another thread; and TCP's urgent byte.
#include "sockets.h"
#include <linux/sockios.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/time.h>

static char buffer[1 << 25];
static void ignore(int signal) {}

// Repeats, so that one comes while the call is blocked however slow the machine is.
static void interrupt_every(long micros, int flags) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore, .sa_flags = flags}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, micros}, {0, micros}}, NULL);
}

static void signals(int client, int server) {
    SECTION("signals");
    interrupt_every(5000, 0);
    SHOW(recv(server, buffer, 9, 0));
    interrupt_every(5000, SA_RESTART);
    send(client, "abc", 3, 0);
    SHOW(recv(server, buffer, 1, MSG_PEEK));
    SHOW(recv(server, buffer, 9, MSG_WAITALL));
    setsockopt(server, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){30}, sizeof(struct timeval));
    SHOW(recv(server, buffer, 9, 0));
    long sent = send(client, buffer, sizeof buffer, 0);
    SHOW(sent > 0 && sent < sizeof buffer);
    interrupt_every(0, 0);
    setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){0, 10000}, sizeof(struct timeval));
    while ((sent = send(client, buffer, sizeof buffer, 0)) > 0) {}
    SHOW(sent);
}

static void *shut_down_soon(void *fd) {
    usleep(10000), shutdown((long)fd, SHUT_RDWR);
    return NULL;
}

static int doomed(int fd) {
    pthread_create(&(pthread_t){0}, NULL, shut_down_soon, (void *)(long)fd);
    return fd;
}

static void other_threads(void) {
    SECTION("shut down by another thread");
    int client, server, listener = bound("127.0.0.1", SOCK_STREAM);
    tcp_pair(&client, &server), listen(listener, 1);
    SHOW(accept(doomed(listener), NULL, NULL));
    SHOW(recv(doomed(server), buffer, 1, 0));
    SHOW(recv(doomed(bound("127.0.0.1", SOCK_DGRAM)), buffer, 1, 0));
}

static void edges(int client, int server) {
    SECTION("each arrival is an edge");
    int epoll = epoll_create1(0);
    struct epoll_event event = {EPOLLIN | EPOLLRDHUP | EPOLLET};
    epoll_ctl(epoll, EPOLL_CTL_ADD, server, &event);
    for (int i = 0; i < 3; i++) {
        if (i < 2) send(client, "x", 1, 0);
        else shutdown(client, SHUT_WR);
        SHOW(epoll_wait(epoll, &event, 1, 10000) ? event.events : 0);
        SHOW(epoll_wait(epoll, &event, 1, 0));
    }
}

static void urgent(void) {
    SECTION("urgent data");
    int client, server;
    tcp_pair(&client, &server);
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGURG), sigprocmask(SIG_BLOCK, &signals, NULL);
    fcntl(server, F_SETOWN, getpid());
    SHOW(send(client, "ab!", 3, MSG_OOB));
    SHOW(sigtimedwait(&signals, NULL, &(struct timespec){10}));
    send(client, "cd", 2, 0), shutdown(client, SHUT_WR), await(server, POLLRDHUP), show_events(server);
    SHOW(count(server, SIOCATMARK));
    SHOW(recv(server, buffer, 9, 0));
    SHOW(count(server, SIOCATMARK));
    SHOW(recv(server, buffer, 9, MSG_OOB) == 1 ? buffer[0] : 0);
    SHOW(recv(server, buffer, 9, MSG_OOB));
    SHOW(recv(server, buffer, 9, 0));
}

static volatile int has_begun_reading;

static void *read_all_soon(void *fd) {
    usleep(10000), has_begun_reading = 1;
    while (recv((long)fd, buffer, 1 << 20, 0) > 0) {}
    return NULL;
}

static void lingering(void) {
    SECTION("a lingering close waits for the peer");
    int client, server;
    tcp_pair(&client, &server);
    setsockopt(client, SOL_SOCKET, SO_LINGER, &(struct linger){1, 3000}, sizeof(struct linger));
    while (send(client, buffer, sizeof buffer, MSG_DONTWAIT) > 0) {}
    pthread_create(&(pthread_t){0}, NULL, read_all_soon, (void *)(long)server);
    SHOW(close(client));
    SHOW(has_begun_reading);
}

int main(void) {
    int fds[2];
    tcp_pair(fds, fds + 1), signals(fds[0], fds[1]);
    socketpair(AF_UNIX, SOCK_STREAM, 0, fds), signals(fds[0], fds[1]);
    tcp_pair(fds, fds + 1), edges(fds[0], fds[1]);
    socketpair(AF_UNIX, SOCK_STREAM, 0, fds), edges(fds[0], fds[1]);
    urgent(), other_threads(), lingering();
}
