// Bulk TCP. `stream receive CLIENTS` checks each client's bytes, and prints how many came and in
// how many microseconds. `stream send HOST BYTES` is a client.
#include <netdb.h>
#include <pthread.h>
#include <sys/socket.h>
#include <time.h>

#include "guest.h"

enum { PERIOD = 65521, BLOCK = 128 << 10, MOST_CLIENTS = 16 };

static char pattern[PERIOD + BLOCK];

static long microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static struct addrinfo *resolve(const char *host, int family, int flags) {
    struct addrinfo *found, hints = {.ai_flags = flags, .ai_family = family, .ai_socktype = SOCK_STREAM};
    if (getaddrinfo(host, "7000", &hints, &found) != 0) abort();
    return found;
}

static void *drain(void *client) {
    char block[BLOCK];
    long total = 0, got, start = microseconds();
    while ((got = MUST(read((long)client, block, BLOCK))) > 0) {
        if (memcmp(block, pattern + total % PERIOD, got) != 0) abort();
        total += got;
    }
    printf("%ld %ld\n", total, microseconds() - start);
    MUST(close((long)client));
    return NULL;
}

static void receive(int clients) {
    struct addrinfo *any = resolve(NULL, AF_INET6, AI_PASSIVE);
    int listener = MUST(socket(AF_INET6, SOCK_STREAM, 0));
    MUST(bind(listener, any->ai_addr, any->ai_addrlen));
    MUST(listen(listener, MOST_CLIENTS));
    pthread_t threads[MOST_CLIENTS];
    for (int i = 0; i < clients; i++) {
        pthread_create(&threads[i], NULL, drain, (void *)(long)MUST(accept(listener, NULL, NULL)));
    }
    for (int i = 0; i < clients; i++) pthread_join(threads[i], NULL);
}

static void send_to(const char *host, long bytes) {
    struct addrinfo *server = resolve(host, AF_UNSPEC, 0);
    int connection = MUST(socket(server->ai_family, SOCK_STREAM, 0));
    MUST(connect(connection, server->ai_addr, server->ai_addrlen));
    for (long sent = 0; sent < bytes;) {
        sent += MUST(write(connection, pattern + sent % PERIOD, bytes - sent < BLOCK ? bytes - sent : BLOCK));
    }
}

int main(int count, char **arguments) {
    for (long i = 0; i < PERIOD + BLOCK; i++) pattern[i] = i * i % PERIOD;
    if (count == 3) {
        receive(atoi(arguments[2]));
    } else {
        send_to(arguments[2], atol(arguments[3]));
    }
}
