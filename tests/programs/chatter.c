// Keeps a network busy in ways that depend on the order of everything: threads that exchange UDP
// with random peers, and a forked child that feeds a TCP stream to the next host.
//   chatter INDEX COUNT
#include <arpa/inet.h>
#include <netdb.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

static int count, datagrams;
static uint64_t history;

static uint32_t draw(uint32_t bound) {
    uint32_t value;
    if (getrandom(&value, sizeof value, 0) < 0) abort();
    return value % bound;
}

static struct sockaddr_in address_of(int peer) {
    char name[32];
    struct addrinfo *found, hints = {.ai_family = AF_INET};
    snprintf(name, sizeof name, "peer%d", peer);
    if (getaddrinfo(name, "7000", &hints, &found)) abort();
    struct sockaddr_in address = *(struct sockaddr_in *)found->ai_addr;
    freeaddrinfo(found);
    return address;
}

static void note(uint64_t event) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    history = history * 1000003 + event + now.tv_nsec;
}

static void *gossip(void *unused) {
    for (char buffer[4000];; usleep(draw(20000))) {
        struct sockaddr_in peer = address_of(draw(count));
        *(uint64_t *)buffer = history;
        note(sendto(datagrams, buffer, 8 + draw(3000), 0, (void *)&peer, sizeof peer));
        while (recv(datagrams, buffer, sizeof buffer, MSG_DONTWAIT) > 0) note(*(uint64_t *)buffer);
    }
    return unused;
}

static void feed(int peer) {
    static char buffer[20000];
    struct sockaddr_in address = address_of(peer);
    int stream = socket(AF_INET, SOCK_STREAM, 0);
    usleep(1000);
    if (connect(stream, (void *)&address, sizeof address)) abort();
    while (write(stream, buffer, 1 + draw(sizeof buffer)) > 0) usleep(draw(50000));
    abort();
}

int main(int argc, char **argv) {
    count = atoi(argv[2]);
    struct sockaddr_in any = {.sin_family = AF_INET, .sin_port = htons(7000)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    datagrams = socket(AF_INET, SOCK_DGRAM, 0);
    if (bind(listener, (void *)&any, sizeof any) || listen(listener, 1)) abort();
    if (bind(datagrams, (void *)&any, sizeof any)) abort();
    if (!fork()) feed((atoi(argv[1]) + 1) % count);
    for (int i = 0; i < 2; i++) pthread_create(&(pthread_t){0}, 0, gossip, 0);

    int stream = accept(listener, 0, 0);
    for (char buffer[8192];;) {
        note(read(stream, buffer, sizeof buffer));
        dprintf(1, "%016lx\n", history);
    }
}
