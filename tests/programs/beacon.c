// Sends a datagram to the host that is named every 5 ms, and prints for each one that comes in
// when it was sent and when it arrived, in microseconds. It looks the name up once a second.
#include "guest.h"

#include <netdb.h>
#include <time.h>

// By default, a run begins with the year 2027.
#define START_S 1798761600

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return (now.tv_sec - START_S) * 1000000 + now.tv_nsec / 1000;
}

int main(int count, char **arguments) {
    long message[125] = {0};
    struct addrinfo *peer = 0, hints = {.ai_family = AF_INET};
    struct sockaddr_in own = {AF_INET, htons(9)};
    int port = MUST(socket(AF_INET, SOCK_DGRAM, 0));
    MUST(bind(port, (void *)&own, sizeof own));
    if (fork()) {
        while (recv(port, message, sizeof message, 0) > 0) printf("%ld %ld\n", *message, now_us());
        return 1;
    }
    for (long round = 0;; round++, usleep(5000)) {
        struct addrinfo *found;
        if (round % 200 == 0 && getaddrinfo(arguments[1], "9", &hints, &found) == 0) peer = found;
        else if (round % 200 == 0) fprintf(stderr, "no name at %ld s\n", now_us() / 1000000);
        *message = now_us();
        if (peer) sendto(port, message, sizeof message, 0, peer->ai_addr, peer->ai_addrlen);
    }
}
