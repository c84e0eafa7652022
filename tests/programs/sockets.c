// What sockets do that can't be compared with the real machine: across hosts, and at our gaps.
#include "sockets.h"
#include <ifaddrs.h>
#include <time.h>

// Prints the round trip in whole milliseconds, and where the reply came from.
static void ping(const char *target) {
    struct address to = ip(target, 0), from = {.length = sizeof from.storage};
    int is_v6 = to.storage.ss_family == AF_INET6;
    int fd = MUST(socket(to.storage.ss_family, SOCK_DGRAM, is_v6 ? IPPROTO_ICMPV6 : IPPROTO_ICMP));
    unsigned char request[12] = {is_v6 ? 128 : 8, [7] = 41, 'e', 'c', 'h', 'o'}, reply[64];
    struct timespec start, end;
    clock_gettime(CLOCK_MONOTONIC, &start);
    MUST(sendto(fd, request, sizeof request, 0, ADDRESS(to)));
    long length = MUST(recvfrom(fd, reply, sizeof reply, 0, (struct sockaddr *)&from.storage, &from.length));
    clock_gettime(CLOCK_MONOTONIC, &end);
    printf("type %d, sequence %d, %.*s after %ld ms\n", reply[0], reply[7], (int)length - 8, reply + 8,
           (end.tv_nsec - start.tv_nsec) / 1000000);
    show_address("from", &from.storage, from.length);
}

static void list_addresses(void) {
    struct ifaddrs *all;
    MUST(getifaddrs(&all));
    for (struct ifaddrs *i = all; i; i = i->ifa_next)
        if (i->ifa_addr->sa_family != AF_PACKET) show_address(i->ifa_name, i->ifa_addr, 16);
}

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "ping")) ping(arguments[2]), ping(arguments[3]);
    if (!strcmp(arguments[1], "addresses")) list_addresses();
    if (!strcmp(arguments[1], "family")) TRY(socket(AF_VSOCK, SOCK_STREAM, 0));
    if (!strcmp(arguments[1], "option")) TRY(set(socket(AF_INET, SOCK_STREAM, 0), SOL_TCP, TCP_MD5SIG, 0));
    if (!strcmp(arguments[1], "packets")) TRY(socket(AF_PACKET, SOCK_RAW, 0));
}
