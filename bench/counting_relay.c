// A relay that never sleeps, and counts its rounds. It answers each datagram with that count.
// The argument is how it looks for one: `epoll`, `recv`, `poll`, or `clock`, which reads the clock and looks once a
// millisecond. With `ask HOST` it is the client instead, and asks every 700 ms.
#include <netdb.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

static long milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int ask(int udp, const char *host) {
    struct addrinfo *relay;
    if (getaddrinfo(host, "7", &(struct addrinfo){.ai_family = AF_INET}, &relay)) return 1;
    connect(udp, relay->ai_addr, relay->ai_addrlen);
    for (long rounds;;) {
        usleep(700000);
        if (send(udp, "?", 1, 0) < 0 || recv(udp, &rounds, sizeof rounds, 0) < 0) return 1;
        printf("%ld rounds\n", rounds), fflush(stdout);
    }
}

int main(int count, char **arguments) {
    int udp = socket(AF_INET, SOCK_DGRAM, 0), poller = epoll_create1(0);
    if (count > 2) return ask(udp, arguments[2]);
    const char way = arguments[1][0];
    struct sockaddr_in peer = {AF_INET, htons(7)};
    bind(udp, (void *)&peer, sizeof peer);
    epoll_ctl(poller, EPOLL_CTL_ADD, udp, &(struct epoll_event){EPOLLIN});
    for (long rounds = 0, last_ms = 0, now_ms;; rounds++) {
        struct epoll_event event;
        char byte;
        if (way == 'e' && epoll_wait(poller, &event, 1, 0) == 0) continue;
        if (way == 'r' && recv(udp, &byte, 1, MSG_DONTWAIT | MSG_PEEK) < 0) continue;
        if (way == 'p' && poll(&(struct pollfd){udp, POLLIN}, 1, 0) == 0) continue;
        if (way == 'c' && (now_ms = milliseconds()) == last_ms) continue;
        if (way == 'c') last_ms = now_ms;
        socklen_t length = sizeof peer;
        if (recvfrom(udp, &byte, 1, MSG_DONTWAIT, (void *)&peer, &length) > 0)
            sendto(udp, &rounds, sizeof rounds, 0, (void *)&peer, length);
    }
}
