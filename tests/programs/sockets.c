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

// Joins a group on both interfaces, sends to `target` with a hop limit, and tries to receive that.
static void cast(const char *target, int hops) {
    int fd = bound(strchr(target, ':') ? "::" : "0.0.0.0", SOCK_DGRAM);
    for (int interface = 1; interface <= 2; interface++) {
        struct ip_mreqn request = {{inet_addr("239.1.1.1")}, {0}, interface};
        MUST(setsockopt(fd, SOL_IP, IP_ADD_MEMBERSHIP, &request, sizeof request));
    }
    struct address to = ip(target, port_of(fd));
    set(fd, SOL_SOCKET, SO_BROADCAST, 1), set(fd, SOL_IP, IP_MULTICAST_TTL, hops);
    if (sendto(fd, "x", 1, 0, ADDRESS(to)) < 0) printf("sendto: %s\n", strerrorname_np(errno));
    else printf("heard %zd\n", recv(fd, NULL, 0, MSG_DONTWAIT | MSG_TRUNC));
}

static void by_wrong_interface(void) {
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    struct address far = ip("11.1.1.1", 9);
    set(fd, SOL_IP, IP_UNICAST_IF, htonl(1));
    TRY(sendto(fd, "x", 1, 0, ADDRESS(far)));
}

static void dial_far(int fd) {
    struct address far = ip("11.1.1.1", 9);
    TRY(connect(fd, ADDRESS(far)));
}

static void bound_to_lo(void) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(fd, SOL_SOCKET, SO_BINDTODEVICE, "lo", 3), dial_far(fd);
}

static void from_a_foreign_address(void) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    struct address foreign = ip("12.9.9.9", 0);
    set(fd, SOL_IP, IP_TRANSPARENT, 1), MUST(bind(fd, ADDRESS(foreign))), dial_far(fd);
}

static void stamp_of_sending_on_lo(void) {
    int fd = bound("127.0.0.1", SOCK_DGRAM);
    struct address own = name_of(fd);
    set(fd, SOL_SOCKET, SO_TIMESTAMPING, 2 /* SOF_TIMESTAMPING_TX_SOFTWARE */);
    TRY(sendto(fd, "x", 1, 0, ADDRESS(own)));
}

static void splice_at_the_mark(void) {
    int client, server, ends[2];
    tcp_pair(&client, &server), pipe(ends), send(client, "x", 1, MSG_OOB), send(client, "y", 1, 0);
    TRY(splice(server, NULL, ends[1], NULL, 9, 0));
}

static void two_users(void) {
    int first = socket(AF_INET, SOCK_DGRAM, 0), second = (setuid(1234), socket(AF_INET, SOCK_DGRAM, 0)), uid;
    struct address shared = ip("0.0.0.0", 7), own = ip("0.0.0.0", 8);
    set(first, SOL_SOCKET, SO_REUSEPORT, 1), set(second, SOL_SOCKET, SO_REUSEPORT, 1), bind(first, ADDRESS(shared));
    report("sharing with another user", bind(second, ADDRESS(shared)), 0), bind(second, ADDRESS(own));
    char line[256];
    for (FILE *list = fopen("/proc/net/udp", "r"); fgets(line, sizeof line, list);)
        if (sscanf(line, "%*s %*s %*s %*s %*s %*s %*s %d", &uid) == 1) printf("owner %d\n", uid);
}

static void stamps_on_a_stream(void) {
    int client, server;
    tcp_pair(&client, &server), set(server, SOL_SOCKET, SO_TIMESTAMP, 1);
    TRY(recvmsg(server, &(struct msghdr){.msg_control = (long[8]){0}, .msg_controllen = 64}, 0));
}

// Prints the buffers of a datagram socket and of a new stream, and whether a stream's have grown by use.
static void buffers(void) {
    static char bytes[1 << 16];
    int client, server, udp = socket(AF_INET, SOCK_DGRAM, 0), tcp = socket(AF_INET, SOCK_STREAM, 0);
    tcp_pair(&client, &server);
    for (int i = 0; i < 100; i++) send(client, bytes, sizeof bytes, MSG_DONTWAIT), recv(server, bytes, sizeof bytes, 0);
    for (int fd = udp; fd <= tcp; fd++) printf("%d %d, ", get(fd, SOL_SOCKET, SO_SNDBUF), get(fd, SOL_SOCKET, SO_RCVBUF));
    puts(get(client, SOL_SOCKET, SO_SNDBUF) > get(tcp, SOL_SOCKET, SO_SNDBUF) ? "grown" : "fixed");
}

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "ping")) ping(arguments[2]), ping(arguments[3]);
    if (!strcmp(arguments[1], "addresses")) list_addresses();
    if (!strcmp(arguments[1], "buffers")) buffers();
    if (!strcmp(arguments[1], "cast")) cast(arguments[2], atoi(arguments[3]));
    if (!strcmp(arguments[1], "interface")) by_wrong_interface();
    if (!strcmp(arguments[1], "device")) bound_to_lo();
    if (!strcmp(arguments[1], "foreign")) from_a_foreign_address();
    if (!strcmp(arguments[1], "stamped")) stamp_of_sending_on_lo();
    if (!strcmp(arguments[1], "mark")) splice_at_the_mark();
    if (!strcmp(arguments[1], "users")) two_users();
    if (!strcmp(arguments[1], "stamps")) stamps_on_a_stream();
    if (!strcmp(arguments[1], "labels")) TRY(set(socket(AF_INET6, SOCK_DGRAM, 0), SOL_IPV6, 33 /* IPV6_FLOWINFO_SEND */, 1));
    if (!strcmp(arguments[1], "family")) TRY(socket(AF_VSOCK, SOCK_STREAM, 0));
    if (!strcmp(arguments[1], "option")) TRY(set(socket(AF_INET, SOCK_STREAM, 0), SOL_TCP, TCP_MD5SIG, 0));
    if (!strcmp(arguments[1], "packets")) TRY(socket(AF_PACKET, SOCK_RAW, 0));
}
