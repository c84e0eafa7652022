// Options and flags that change what becomes of a datagram. Nothing here leaves `lo`.
#include "sockets.h"
#include <linux/errqueue.h>
#include <netinet/udp.h>

enum { PROBE = 0x10 };
static char buffer[70000];

static long take(int fd) { return recv(fd, buffer, sizeof buffer, MSG_DONTWAIT); }

static long take_when_there(int fd) { return await(fd, POLLIN), take(fd); }

static void holding_back(const char *loopback) {
    SECTION("corks and probes");
    int fd = bound(loopback, SOCK_DGRAM);
    struct address self = name_of(fd);
    SHOW(send(fd, "x", 1, PROBE));
    MUST(connect(fd, ADDRESS(self)));
    SHOW(send(fd, "probe", 5, PROBE));
    SHOW(take(fd));
    set(fd, SOL_UDP, UDP_CORK, 1), send(fd, "a", 1, 0), send(fd, "probe", 5, PROBE), send(fd, "b", 1, 0);
    SHOW(take(fd));
    SHOW(set(fd, SOL_UDP, UDP_CORK, 0));
    SHOW(take_when_there(fd));
    send(fd, "more", 4, MSG_MORE), set(fd, SOL_UDP, UDP_CORK, 0);
    SHOW(take_when_there(fd));
    set(fd, SOL_UDP, UDP_SEGMENT, 3), send(fd, "abcde", 5, MSG_MORE), send(fd, "", 0, 0);
    SHOW(take_when_there(fd));
    SHOW(take_when_there(fd));
    set(fd, SOL_SOCKET, SO_NO_CHECK, 1);
    SHOW(send(fd, "abcde", 5, 0));
}

static int sharing(struct address *a) {
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    MUST(set(fd, SOL_SOCKET, SO_REUSEADDR, 1) + bind(fd, ADDRESS(*a)));
    return *a = name_of(fd), fd;
}

static void last_bound(void) {
    SECTION("the socket that was bound last receives");
    struct address a = ip("127.0.0.1", 0);
    int spare = socket(AF_INET, SOCK_DGRAM, 0), first = sharing(&a), second = sharing(&a);
    close(spare);
    int third = sharing(&a);
    sendto(first, "x", 1, 0, ADDRESS(a));
    SHOW(take_when_there(third));
    close(third), sendto(first, "xx", 2, 0, ADDRESS(a));
    SHOW(take_when_there(second));
    SHOW(take(first));
}

static void other_family(void) {
    SECTION("from a socket that is connected by IPv6 to an IPv4 address");
    int four = bound("127.0.0.1", SOCK_DGRAM), six = bound("::1", SOCK_DGRAM), fd = socket(AF_INET6, SOCK_DGRAM, 0);
    struct address to_four = name_of(four), to_six = name_of(six), mapped = ip("::ffff:127.0.0.1", port_of(four));
    MUST(connect(fd, ADDRESS(to_six)));
    SHOW(sendto(fd, "x", 1, 0, ADDRESS(to_four)));
    SHOW(sendto(fd, "xx", 2, 0, ADDRESS(mapped)));
    SHOW(take_when_there(four));
    SHOW(take_when_there(four));
    show_names(fd);
    SHOW(sendto(six, "x", 1, 0, ADDRESS(mapped)));
}

static void too_long(const char *loopback, int level, int option) {
    SECTION("a datagram that is too long leaves the MTU in the error queue");
    int fd = bound(loopback, SOCK_DGRAM);
    struct address self = name_of(fd), to;
    set(fd, level, option, 1), set(fd, SOL_IPV6, IPV6_MTU, 1280), set(fd, SOL_IPV6, IPV6_DONTFRAG, 1);
    SHOW(sendto(fd, buffer, 65520, 0, ADDRESS(self)));
    show_events(fd);
    SHOW(get(fd, SOL_SOCKET, SO_ERROR));
    struct { struct cmsghdr header; struct sock_extended_err error; struct sockaddr_in6 offender; } got = {0};
    struct msghdr message = {&to, sizeof to.storage, .msg_control = &got, .msg_controllen = sizeof got};
    SHOW(recvmsg(fd, &message, MSG_ERRQUEUE));
    show_address("to", &to, message.msg_namelen);
    printf("length %zu, errno %u, origin %u, MTU %u, offender %u\n", got.header.cmsg_len, got.error.ee_errno,
           got.error.ee_origin, got.error.ee_info, got.offender.sin6_family);
    sendto(fd, buffer, 65520, 0, ADDRESS(self)), set(fd, level, option, 0);
    show_events(fd);
}

static void multicast(void) {
    SECTION("multicast by lo");
    int fd = bound("0.0.0.0", SOCK_DGRAM), member = socket(AF_INET, SOCK_DGRAM, 0), sender = socket(AF_INET, SOCK_DGRAM, 0);
    struct address group = ip("239.7.7.7", port_of(fd));
    struct ip_mreqn on_lo = {{inet_addr("239.7.7.7")}, {inet_addr("127.0.0.1")}}, nowhere = {on_lo.imr_multiaddr, {0}, 9999};
    SHOW(setsockopt(member, SOL_IP, IP_ADD_MEMBERSHIP, &nowhere, sizeof nowhere));
    SHOW(setsockopt(sender, SOL_IP, IP_MULTICAST_IF, &nowhere, sizeof nowhere));
    MUST(setsockopt(sender, SOL_IP, IP_MULTICAST_IF, &on_lo.imr_address, 4));
    set(sender, SOL_IP, IP_MULTICAST_LOOP, 0), set(sender, SOL_IP, IP_MULTICAST_TTL, 7), set(fd, SOL_IP, IP_RECVTTL, 1);
    SHOW(sendto(sender, "x", 1, 0, ADDRESS(group)));
    SHOW(take(fd));
    SHOW(setsockopt(member, SOL_IP, IP_ADD_MEMBERSHIP, &on_lo, sizeof on_lo));
    SHOW(setsockopt(member, SOL_IP, IP_ADD_MEMBERSHIP, &on_lo, sizeof on_lo));
    SHOW(sendto(sender, "x", 1, 0, ADDRESS(group)));
    struct { struct cmsghdr header; int ttl; } got = {0};
    await(fd, POLLIN), recvmsg(fd, &(struct msghdr){.msg_control = &got, .msg_controllen = sizeof got}, MSG_DONTWAIT);
    SHOW(got.ttl);
    set(fd, SOL_IP, IP_MULTICAST_ALL, 0), sendto(sender, "x", 1, 0, ADDRESS(group));
    SHOW(take(fd));
    SHOW(setsockopt(member, SOL_IP, IP_DROP_MEMBERSHIP, &on_lo, sizeof on_lo));
    SHOW(setsockopt(member, SOL_IP, IP_DROP_MEMBERSHIP, &on_lo, sizeof on_lo));
}

int main(void) {
    holding_back("127.0.0.1"), holding_back("::1"), last_bound(), other_family(), multicast();
    too_long("127.0.0.1", SOL_IP, IP_RECVERR), too_long("::1", SOL_IPV6, IPV6_RECVERR);
}
