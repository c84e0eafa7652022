// Loops of polls, drawn from the seed in the argument, while timers, signals, a thread, a child and a peer make
// them find something. It prints each find with its round. With no argument it is the peer.
#include "task.h"

#include <netdb.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include "random.h"

enum { UDP, TIMER, SIGNALS, PIPE, OWN_PIPE, SOURCES };
static int sources[SOURCES], poller, listener, threads_end, own_end;
static struct pollfd watched[SOURCES];
static long global_rounds;
static volatile int handled;

static void on_signal(int signal) { handled++; }

static void *write_now_and_then(void *unused) {
    for (int times = 0;; times++) usleep(7300), times % 2 ? write(threads_end, "t", 1) : kill(getpid(), SIGUSR1);
}

// Returns whether it has found something.
static int look(int way, int source) {
    static const struct timespec at_once;
    char bytes[128];
    struct epoll_event event;
    sigset_t signals;
    fd_set set;
    switch (way) {
    case 0: return epoll_wait(poller, &event, 1, 0) > 0;
    case 1: return sigemptyset(&signals), epoll_pwait(poller, &event, 1, 0, &signals) != 0;
    case 2: return poll(watched, SOURCES, 0) > 0;
    case 3: return sigemptyset(&signals), ppoll(watched, source + 1, &at_once, &signals) != 0;
    case 4: FD_ZERO(&set); FD_SET(sources[source], &set); return select(64, &set, 0, 0, &(struct timeval){}) != 0 || FD_ISSET(sources[source], &set);
    case 5: return read(sources[source], bytes, sizeof bytes) > 0;
    case 6: return recvmsg(sources[UDP], &(struct msghdr){.msg_iov = &(struct iovec){bytes, 8}, .msg_iovlen = 1}, 0) > 0;
    case 7: return recv(sources[UDP], bytes, 1, MSG_PEEK) > 0;
    case 8: return accept(listener, 0, 0) >= 0;
    case 9: return waitpid(-1, 0, WNOHANG) > 0;
    case 10: return sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigtimedwait(&signals, 0, &at_once) > 0;
    case 11: return sched_yield();
    case 12: return getpid(), 0;
    default: return clock_gettime(CLOCK_MONOTONIC, &(struct timespec){}), 0;
    }
}

static void loop_once(void) {
    int length = draw(2) ? 1 : 2 + draw(3), ways[4], places[4], counts = draw(4), deed = draw(4), found = -1;
    for (int step = 0; step < length; step++) ways[step] = draw(14), places[step] = draw(SOURCES);
    volatile long local_rounds = 0;
    long rounds = 0, seen = handled, limit = 100 + draw(30000);
    if (draw(4) == 0 && fork() == 0) usleep(draw(3000)), _exit(0);
    // A loop that keeps no count may nap, and the handler ends it.
    if (counts == 0) ualarm(1 + draw(3000), 0);
    while (found < 0 && seen == handled) {
        for (int step = 0; step < length; step++)
            if (look(ways[step], places[step])) found = ways[step];
        if (counts == 0) continue;
        long count = counts == 1 ? ++rounds : counts == 2 ? ++local_rounds : ++global_rounds % limit;
        if (count == limit - 1) break;
        // What the polls find also changes with the thread's own calls, and with their arguments in memory.
        if (count == limit / 2 && deed == 0) write(own_end, "o", 1);
        if (count == limit / 2 && deed == 1) watched[UDP].events |= POLLOUT;
        if (count == limit / 2 && deed == 2) watched[UDP].revents = POLLIN;
    }
    printf("%d after %ld, %ld, %ld rounds, %d\n", found, rounds, local_rounds, global_rounds, watched[UDP].revents);
    watched[UDP].events = POLLIN;
    for (int source = 0; source < SOURCES; source++)
        while (look(5, source)) {}
}

int main(int count, char **arguments) {
    struct addrinfo *host;
    getaddrinfo("host", "7", &(struct addrinfo){.ai_family = AF_INET}, &host);
    sources[UDP] = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    for (int times = 0; count == 1; times++) {
        usleep(5100);
        if (times % 4) sendto(sources[UDP], "p", 1, 0, host->ai_addr, host->ai_addrlen);
        else connect(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), host->ai_addr, host->ai_addrlen);
    }
    state = atol(arguments[1]);
    listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    bind(sources[UDP], host->ai_addr, host->ai_addrlen), bind(listener, host->ai_addr, host->ai_addrlen), listen(listener, 99);
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigprocmask(SIG_BLOCK, &signals, 0);
    signal(SIGUSR1, on_signal), signal(SIGALRM, on_signal);
    sources[SIGNALS] = signalfd(-1, &signals, SFD_NONBLOCK);
    sources[TIMER] = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
    timerfd_settime(sources[TIMER], 0, &(struct itimerspec){{0, 4100000}, {0, 4100000}}, 0);
    int ends[2];
    pipe2(ends, O_NONBLOCK), sources[PIPE] = ends[0], threads_end = ends[1];
    pipe2(ends, O_NONBLOCK), sources[OWN_PIPE] = ends[0], own_end = ends[1];
    poller = epoll_create1(0);
    for (int source = 0; source < SOURCES; source++) {
        watched[source] = (struct pollfd){sources[source], POLLIN};
        epoll_ctl(poller, EPOLL_CTL_ADD, sources[source], &(struct epoll_event){EPOLLIN});
    }
    pthread_create(&(pthread_t){0}, 0, write_now_and_then, 0);
    for (int loops = 0; loops < 100; loops++) loop_once();
}
