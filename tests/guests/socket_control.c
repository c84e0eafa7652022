// Control messages as QUIC stacks, resolvers and RPC libraries use them.
#include "sockets.h"
#include <linux/errqueue.h>
#include <linux/net_tstamp.h>
#include <netinet/udp.h>

static char buffer[4096];

static void show_control(struct cmsghdr *c) {
    printf("  level %d type %d length %zu:", c->cmsg_level, c->cmsg_type, c->cmsg_len);
    if (c->cmsg_level != SOL_SOCKET)
        for (size_t i = 0; i < c->cmsg_len - CMSG_LEN(0); i++) printf(" %02x", CMSG_DATA(c)[i]);
    puts("");
}

static void receive(int fd, size_t room, int flags) {
    long control[64];
    struct sockaddr_storage from;
    struct msghdr m = {&from, sizeof from, &(struct iovec){buffer, sizeof buffer}, 1, control, room};
    if (SHOW(recvmsg(fd, &m, flags)) < 0) return;
    show_address("  address", &from, m.msg_namelen);
    printf("  flags %#x, %zu bytes of control\n", m.msg_flags, m.msg_controllen);
    for (struct cmsghdr *c = CMSG_FIRSTHDR(&m); c; c = CMSG_NXTHDR(&m, c)) show_control(c);
}

static long send_with(int fd, struct address to, size_t bytes, int level, int type, void *data, size_t length) {
    long control[16] = {0};
    struct cmsghdr *c = (void *)control;
    *c = (struct cmsghdr){CMSG_LEN(length), level, type};
    memcpy(CMSG_DATA(c), data, length);
    struct iovec part = {buffer, bytes};
    return sendmsg(fd, &(struct msghdr){&to.storage, to.length, &part, 1, control, CMSG_SPACE(length)}, 0);
}

static void version_4(void) {
    SECTION("IPv4");
    int receiver = bound("127.0.0.1", SOCK_DGRAM), sender = socket(AF_INET, SOCK_DGRAM, 0);
    struct address to = name_of(receiver);
    set(receiver, SOL_IP, IP_PKTINFO, 1), set(receiver, SOL_IP, IP_RECVTOS, 1), set(receiver, SOL_IP, IP_RECVTTL, 1);
    set(receiver, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    SHOW(send_with(sender, to, 1, SOL_IP, IP_TOS, &(int){2}, 4));
    receive(receiver, 512, MSG_PEEK), receive(receiver, 56, MSG_PEEK), receive(receiver, 40, 0);
    set(receiver, SOL_SOCKET, SO_TIMESTAMPNS, 0);
    SHOW(send_with(sender, to, 1, SOL_IP, IP_TTL, &(int){9}, 4));
    receive(receiver, 512, 0);
    struct in_pktinfo source = {.ipi_spec_dst = {inet_addr("127.0.0.7")}};
    SHOW(send_with(sender, to, 1, SOL_IP, IP_PKTINFO, &source, sizeof source));
    receive(receiver, 0, 0);
    SHOW(send_with(sender, to, 1, SOL_IP, IP_TTL, &(int){0}, 4));
    SHOW(send_with(sender, to, 1, SOL_IP, IP_PKTINFO, &source, 4));
    SHOW(send_with(sender, to, 1, SOL_IP, 999, &source, 4));
    SHOW(send_with(sender, to, 1, SOL_SOCKET, 999, &source, 4));
    SHOW(send_with(sender, to, 1, 999, 999, &source, 4));
}

static void version_6(void) {
    SECTION("IPv6");
    int receiver = bound("::1", SOCK_DGRAM), sender = socket(AF_INET6, SOCK_DGRAM, 0);
    set(receiver, SOL_IPV6, IPV6_RECVPKTINFO, 1), set(receiver, SOL_IPV6, IPV6_RECVTCLASS, 1);
    set(receiver, SOL_IPV6, IPV6_RECVHOPLIMIT, 1);
    SHOW(send_with(sender, name_of(receiver), 1, SOL_IPV6, IPV6_TCLASS, &(int){1}, 4));
    receive(receiver, 512, 0);
    set(sender, SOL_IPV6, IPV6_TCLASS, 0x22);
    SHOW(send_with(sender, name_of(receiver), 1, SOL_IPV6, IPV6_HOPLIMIT, &(int){3}, 4));
    receive(receiver, 512, 0);

    SECTION("IPv4 to an IPv6 socket");
    receiver = bound("::ffff:127.0.0.1", SOCK_DGRAM), sender = socket(AF_INET, SOCK_DGRAM, 0);
    set(receiver, SOL_IPV6, IPV6_RECVPKTINFO, 1), set(receiver, SOL_IPV6, IPV6_RECVTCLASS, 1);
    set(receiver, SOL_IP, IP_RECVTOS, 1), set(receiver, SOL_IP, IP_PKTINFO, 1);
    SHOW(send_with(sender, ip("127.0.0.1", port_of(receiver)), 1, SOL_IP, IP_TOS, &(char){3}, 1));
    receive(receiver, 512, 0);
}

static void segmentation(void) {
    SECTION("segmentation");
    int receiver = bound("127.0.0.1", SOCK_DGRAM), sender = socket(AF_INET, SOCK_DGRAM, 0);
    struct address to = name_of(receiver);
    SHOW(send_with(sender, to, 2500, SOL_UDP, UDP_SEGMENT, &(short){1200}, 2));
    for (int i = 0; i < 3; i++) SHOW(recv(receiver, buffer, sizeof buffer, 0));
    SHOW(send_with(sender, to, 2500, SOL_UDP, UDP_SEGMENT, &(int){1200}, 4));
    SHOW(send_with(sender, to, 2500, SOL_UDP, UDP_SEGMENT, &(short){1}, 2));
    SHOW(set(sender, SOL_UDP, UDP_SEGMENT, 1000));
    SHOW(sendto(sender, buffer, 1001, 0, ADDRESS(to)));
    for (int i = 0; i < 2; i++) SHOW(recv(receiver, buffer, sizeof buffer, 0));
}

static void error_queue(const char *loopback, int level, int option) {
    SECTION("error queue");
    int deaf = bound(loopback, SOCK_DGRAM), fd = bound(loopback, SOCK_DGRAM);
    struct address to = name_of(deaf);
    connect(deaf, ADDRESS(to));
    SHOW(set(fd, level, option, 1));
    set(fd, SOL_SOCKET, SO_SELECT_ERR_QUEUE, level == SOL_IP);
    receive(fd, 512, MSG_ERRQUEUE);
    SHOW(sendto(fd, "lost", 4, 0, ADDRESS(to)));
    await(fd, POLLERR);
    SHOW(recv(fd, buffer, 1, MSG_DONTWAIT));
    show_events(fd), receive(fd, 512, MSG_ERRQUEUE), show_events(fd);
}

static void bytes_left(void) {
    SECTION("TCP_INQ");
    int client, server;
    tcp_pair(&client, &server), set(server, SOL_TCP, TCP_INQ, 1);
    send(client, buffer, sizeof buffer, MSG_MORE), send(client, buffer, 7, 0), await(server, POLLIN);
    receive(server, 512, 0), receive(server, 512, 0);
    close(client), receive(server, 512, 0);
}

static void connection_info(const char *loopback, int level, int option, int query) {
    SECTION("the interface that a connection came by");
    int listener = bound(loopback, SOCK_STREAM);
    struct address to = name_of(listener);
    set(listener, level, option, 1), listen(listener, 1);
    connect(socket(to.storage.ss_family, SOCK_STREAM, 0), ADDRESS(to));
    long control[16];
    socklen_t length = sizeof control;
    if (SHOW(getsockopt(accept(listener, NULL, NULL), level, query, control, &length) ?: length) > 0)
        show_control((void *)control);
}

// Linux starts stamping a little after the first socket asks, so early datagrams may have none.
static void stamping(void) {
    SECTION("SO_TIMESTAMPING");
    int fd = bound("127.0.0.1", SOCK_DGRAM);
    struct address self = name_of(fd);
    SHOW(set(fd, SOL_SOCKET, SO_TIMESTAMPING, 1 << 30));
    SHOW(set(fd, SOL_SOCKET, SO_TIMESTAMPING, SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_RX_SOFTWARE));
    for (;; recv(fd, buffer, 1, 0), usleep(1000)) {
        struct msghdr no_room = {0};
        sendto(fd, "x", 1, 0, ADDRESS(self)), recvmsg(fd, &no_room, MSG_PEEK);
        if (no_room.msg_flags & MSG_CTRUNC) break;
    }
    receive(fd, 512, 0);
}

int main(void) {
    connection_info("127.0.0.1", SOL_IP, IP_PKTINFO, IP_PKTOPTIONS);
    connection_info("::1", SOL_IPV6, IPV6_RECVPKTINFO, IPV6_2292PKTOPTIONS), stamping();
    version_4(), version_6(), segmentation(), bytes_left();
    error_queue("127.0.0.1", SOL_IP, IP_RECVERR), error_queue("::1", SOL_IPV6, IPV6_RECVERR);
}
