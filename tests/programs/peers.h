// What the guests of the network's fuzzers share. Host N has the address 11.0.0.N+1.
#pragma once

#include "sockets.h"
#include <sys/random.h>
#include <time.h>

enum { PORT = 7000 };
static const long SECOND = 1000000000;

// Nanoseconds since the run began, by the clock that all hosts have in common.
static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return (time.tv_sec - 1798761600) * SECOND + time.tv_nsec;
}

static void wait_for(struct pollfd *fds, int count, long deadline) {
    long left = deadline - now();
    left = left > 0 ? left : 0;
    ppoll(fds, count, &(struct timespec){left / SECOND, left % SECOND}, NULL);
}

// Of a random host other than `me`, in a random family.
static struct address some_peer(int me, int hosts, int port) {
    char text[64];
    sprintf(text, "%s11.0.0.%d", rand() % 2 ? "fd00::" : "::ffff:", 1 + (me + 1 + rand() % (hosts - 1)) % hosts);
    return ip(text, port);
}

// For a datagram: the peer, or now and then all hosts. Every host is in these two multicast groups.
static struct address or_a_group(struct address peer) {
    static const char *const groups[] = {"::ffff:224.0.0.1", "ff02::1", "::ffff:255.255.255.255"};
    return rand() % 8 ? peer : ip(groups[rand() % 3], PORT);
}

static int serve(int type) {
    int fd = socket(AF_INET6, type | SOCK_NONBLOCK, 0);
    struct address any = ip("::", PORT);
    MUST(set(fd, SOL_SOCKET, SO_REUSEADDR, 1) + bind(fd, ADDRESS(any)));
    set(fd, SOL_SOCKET, SO_BROADCAST, 1);
    return fd;
}

// Every start of the program draws differently, and each line is out before the program can be killed.
static void begin(void) {
    static char line[256];
    unsigned seed;
    MUST(getrandom(&seed, sizeof seed, 0));
    srand(seed), setvbuf(stdout, line, _IOLBF, sizeof line);
}
