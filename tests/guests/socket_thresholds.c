// When a socket hears, refuses or becomes ready, and what it says of an error.
#include "sockets.h"

#include <sys/epoll.h>

static char bytes[1 << 20];

static int join(int fd, int number) {
    struct ip_mreq request = {{htonl(0xef010100 + number)}, {htonl(INADDR_LOOPBACK)}};
    return setsockopt(fd, SOL_IP, IP_ADD_MEMBERSHIP, &request, sizeof request);
}

static void many_groups(void) {
    int fd = socket(AF_INET, SOCK_DGRAM, 0), joined = 0;
    while (joined < 30 && join(fd, joined) == 0) joined++;
    printf("joined %d, then %s\n", joined, strerrorname_np(errno));
    SHOW(join(fd, 0));
    close(fd);
}

static void overhearing(const char *any) {
    int member = socket(AF_INET, SOCK_DGRAM, 0), listener = bound(any, SOCK_DGRAM);
    struct address group = ip("239.1.1.1", port_of(listener)), direct = ip("127.0.0.1", port_of(listener));
    MUST(join(member, 1) + set(member, SOL_IP, IP_MULTICAST_IF, htonl(INADDR_LOOPBACK)));
    SHOW(get(listener, SOL_IP, IP_MULTICAST_ALL));
    sendto(member, "g", 1, 0, ADDRESS(group)), sendto(member, "d", 1, 0, ADDRESS(direct));
    do MUST(read(listener, bytes, 1)), printf("%s hears %c\n", any, *bytes);
    while (*bytes != 'd');
    MUST(join(listener, 1)), sendto(member, "g", 1, 0, ADDRESS(group));
    SHOW(read(listener, bytes, 1));
    close(member), close(listener);
}

static void low_water(int mark) {
    int client, server;
    tcp_pair(&client, &server);
    set(client, SOL_TCP, TCP_NODELAY, 1), set(server, SOL_SOCKET, SO_RCVLOWAT, mark);
    for (int sent = 0; sent < mark - 1;) {
        sent += MUST(write(client, bytes, mark - 1 - sent < 10000 ? mark - 1 - sent : 10000));
        while (count(client, TIOCOUTQ)) usleep(1000);
    }
    printf("one short of %d, ", mark), show_events(server);
    MUST(write(client, bytes, 1)), await(server, POLLIN);
    SHOW(recv(server, bytes, sizeof bytes, MSG_DONTWAIT));
    // A mark that can't be reached doesn't keep the reader waiting.
    set(server, SOL_SOCKET, SO_RCVLOWAT, 1 << 30), set(server, SOL_SOCKET, SO_RCVBUF, 100000);
    while (poll(&(struct pollfd){server, POLLIN}, 1, 1) == 0) send(client, bytes, sizeof bytes, MSG_DONTWAIT);
    close(client), close(server);
}

static void edges(void) {
    int sender = socket(AF_INET, SOCK_DGRAM, 0), poller = epoll_create1(0), sent = 0;
    struct address receiver = name_of(bound("127.0.0.1", SOCK_DGRAM));
    struct epoll_event event = {EPOLLOUT | EPOLLET};
    MUST(epoll_ctl(poller, EPOLL_CTL_ADD, sender, &event));
    while (sent < 10 && epoll_wait(poller, &event, 1, 5000) == 1) sent += sendto(sender, "x", 1, 0, ADDRESS(receiver));
    printf("%d edges\n", sent);
}

static void errors(const char *loopback) {
    // This holds the port, and takes no datagram from anybody else.
    int deaf = bound(loopback, SOCK_DGRAM), fd = bound(loopback, SOCK_DGRAM);
    struct address closed = name_of(deaf);
    MUST(connect(deaf, ADDRESS(closed)));
    set(fd, SOL_SOCKET, SO_TIMESTAMP, 1);
    set(fd, SOL_IP, IP_RECVERR, 1), set(fd, SOL_IP, IP_PKTINFO, 1), set(fd, SOL_IP, IP_RECVTTL, 1);
    set(fd, SOL_IPV6, IPV6_RECVERR, 1), set(fd, SOL_IPV6, IPV6_RECVPKTINFO, 1), set(fd, SOL_IPV6, IPV6_RECVHOPLIMIT, 1);
    MUST(sendto(fd, "x", 1, 0, ADDRESS(closed))), await(fd, POLLERR);
    struct msghdr message = {.msg_control = bytes, .msg_controllen = 999};
    MUST(recvmsg(fd, &message, MSG_ERRQUEUE));
    for (struct cmsghdr *part = CMSG_FIRSTHDR(&message); part; part = CMSG_NXTHDR(&message, part)) {
        printf("%s: level %d, type %d:", loopback, part->cmsg_level, part->cmsg_type);
        for (size_t i = 0; part->cmsg_level != SOL_SOCKET && i < part->cmsg_len - CMSG_LEN(0); i++) printf(" %x", CMSG_DATA(part)[i]);
        puts("");
    }
}

int main(void) {
    many_groups(), overhearing("0.0.0.0"), overhearing("::"), edges();
    low_water(100), low_water(50000), low_water(70000), low_water(200000);
    errors("127.0.0.1"), errors("::1"), errors("::ffff:127.0.0.1");
}
