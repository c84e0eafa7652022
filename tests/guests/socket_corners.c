// Small things that one option, call or listing of sockets does to another.
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <sys/stat.h>

#include "sockets.h"

static char got[256];

static void pushing(void) {
    int client, server;
    SECTION("setting a flag again sends what is held");
    tcp_pair(&client, &server);
    set(client, SOL_TCP, TCP_NODELAY, 1), set(client, SOL_TCP, TCP_CORK, 1), write(client, "x", 1);
    set(client, SOL_TCP, TCP_NODELAY, 1);
    SHOW(count(client, SIOCOUTQNSD));
    tcp_pair(&client, &server);
    send(client, "x", 1, MSG_MORE), set(client, SOL_TCP, TCP_CORK, 0);
    SHOW(count(client, SIOCOUTQNSD));
}

static int dial(int listener) {
    struct address name = name_of(listener);
    int fd = socket(name.storage.ss_family, SOCK_STREAM, 0);
    return MUST(connect(fd, ADDRESS(name))), fd;
}

static int unix_listener(void) {
    int fd = socket(AF_UNIX, SOCK_STREAM, 0);
    return MUST(bind(fd, &(struct sockaddr){AF_UNIX}, 2)), listen(fd, 9), fd;
}

static void inheriting(void) {
    SECTION("a connection has the options that its listener had at the handshake");
    int listener = bound("127.0.0.1", SOCK_STREAM);
    listen(listener, 9), dial(listener), await(listener, POLLIN);
    set(listener, SOL_SOCKET, SO_KEEPALIVE, 1), dial(listener);
    for (int i = 0; i < 2; i++) SHOW(get(accept(listener, NULL, NULL), SOL_SOCKET, SO_KEEPALIVE));
    listener = unix_listener();
    set(listener, SOL_SOCKET, SO_SNDBUF, 5000), set(listener, SOL_SOCKET, SO_PASSCRED, 1), dial(listener);
    int accepted = accept(listener, NULL, NULL);
    SHOW(get(accepted, SOL_SOCKET, SO_SNDBUF) == 10000);
    SHOW(get(accepted, SOL_SOCKET, SO_PASSCRED));
}

static void side_effects(void) {
    SECTION("options that something else sets");
    SHOW(get(bound("::1", SOCK_STREAM), SOL_IPV6, IPV6_V6ONLY));
    SHOW(get(bound("::ffff:127.0.0.1", SOCK_DGRAM), SOL_IPV6, IPV6_V6ONLY));
    int fd = socket(AF_INET6, SOCK_STREAM, 0);
    for (int class = 0x18; class >= 0; class -= 8) set(fd, SOL_IP, IP_TOS, class), SHOW(get(fd, SOL_SOCKET, SO_PRIORITY));
    struct address group = ip("ff05::1", 0);
    SHOW(bind(fd, ADDRESS(group)));
}

static void shut_too_early(void) {
    SECTION("shutdown before connect");
    int listener = bound("127.0.0.1", SOCK_STREAM);
    struct address name = name_of(listener);
    listen(listener, 9);
    for (int how = SHUT_RD; how <= SHUT_RDWR; how++) {
        int fd = socket(AF_INET, SOCK_STREAM, 0);
        SHOW(shutdown(fd, how)), show_events(fd), SHOW(recv(fd, got, 1, MSG_DONTWAIT));
        SHOW(connect(fd, ADDRESS(name))), show_events(fd), SHOW(recv(fd, got, 1, MSG_DONTWAIT));
        SHOW(send(fd, "x", 1, MSG_NOSIGNAL));
    }
    int deaf = socket(AF_UNIX, SOCK_STREAM, 0);
    listener = unix_listener(), name = name_of(listener);
    shutdown(deaf, SHUT_RD), MUST(connect(deaf, ADDRESS(name)));
    SHOW(send(accept(listener, NULL, NULL), "x", 1, MSG_NOSIGNAL));
}

static void time_wait(void) {
    SECTION("SO_REUSEPORT doesn't take the port of a plain socket in TIME_WAIT");
    int client, server, fd = socket(AF_INET, SOCK_STREAM, 0);
    tcp_pair(&client, &server);
    struct address name = name_of(server);
    shutdown(server, SHUT_WR), await(client, POLLIN), close(client), await(server, POLLIN), close(server);
    set(fd, SOL_SOCKET, SO_REUSEPORT, 1);
    SHOW(bind(fd, ADDRESS(name)));
}

static void urgency(void) {
    int client, server;
    SECTION("a read of nothing at the mark, and an urgent byte after shutdown");
    tcp_pair(&client, &server);
    send(server, "xy", 2, MSG_OOB), await(client, POLLPRI);
    SHOW(recv(client, got, 9, 0)), SHOW(recv(client, got, 0, MSG_DONTWAIT)), SHOW(count(client, SIOCATMARK));
    tcp_pair(&client, &server);
    shutdown(client, SHUT_RDWR), await(server, POLLIN), send(server, "xy", 2, MSG_OOB), await(server, 0);
    show_events(client), SHOW(recv(client, got, 1, MSG_OOB));
}

static void figures(void) {
    int client, server;
    uint64_t info[32] = {0};
    SECTION("what a connection says of itself");
    tcp_pair(&client, &server), write(client, got, sizeof got);
    while (count(client, TIOCOUTQ) > 0) usleep(1000);
    set(client, SOL_SOCKET, SO_KEEPALIVE, 1);
    getsockopt(client, SOL_TCP, TCP_INFO, info, &(socklen_t){sizeof info});
    printf("timestamps %d, a rate %d, delivered %d\n", (int)(info[0] >> 40 & 1), info[20] > 0, (int)info[24]);
    SHOW(get(client, SOL_TCP, TCP_WINDOW_CLAMP) > 0);
    struct stat status;
    unsigned timer, uid, inode = 0;
    fstat(client, &status);
    // A line can be missed while others' sockets come and go.
    while (inode != status.st_ino) {
        FILE *list = fopen("/proc/net/tcp", "r");
        while (inode != status.st_ino && fgets(got, sizeof got, list))
            sscanf(got, "%*s %*s %*s %*s %*s %x:%*s %*s %u %*s %u", &timer, &uid, &inode);
        fclose(list);
    }
    printf("timer %u, ours %d\n", timer, uid == geteuid());
}

static void credentials(void) {
    int pair[2];
    struct { struct cmsghdr header; struct ucred sender; } control;
    struct msghdr message = {.msg_iov = &(struct iovec){got, 9}, .msg_iovlen = 1, .msg_control = &control};
    SECTION("SO_PASSCRED tells only of what is sent afterwards");
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    write(pair[0], "x", 1), set(pair[1], SOL_SOCKET, SO_PASSCRED, 1), write(pair[0], "yz", 2);
    for (int i = 0; i < 2; i++) {
        message.msg_controllen = sizeof control;
        SHOW(recvmsg(pair[1], &message, MSG_DONTWAIT));
        printf("ours %d, nobody's %d\n", control.sender.pid == getpid(), control.sender.uid == 65534);
    }
}

static void send_file(int by, int fd) {
    struct { struct cmsghdr header; int fd; } control = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, fd};
    MUST(sendmsg(by, &(struct msghdr){NULL, 0, &(struct iovec){"x", 1}, 1, &control, sizeof control}, 0));
}

// Whether the pipe that a cycle of sockets holds gets closed within so many tries.
static int is_collected(int reader, int tries) {
    while (tries-- > 0) {
        close(socket(AF_UNIX, SOCK_STREAM, 0));
        if (poll(&(struct pollfd){reader, POLLIN}, 1, 10) == 1) return 1;
    }
    return 0;
}

static void cycles(void) {
    int pair[2], keeper[2], ends[2];
    SECTION("a socket in its own queue lives only while another queue leads to it");
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair), socketpair(AF_UNIX, SOCK_STREAM, 0, keeper), pipe(ends);
    send_file(pair[0], ends[1]), send_file(pair[0], pair[1]), send_file(keeper[0], pair[1]);
    close(ends[1]), close(pair[0]), close(pair[1]);
    SHOW(is_collected(ends[0], 5));
    close(keeper[1]);
    SHOW(is_collected(ends[0], 1000));

    SECTION("so does a listener in the queue of a connection that it hasn't accepted");
    int listener = unix_listener(), client = dial(listener);
    pipe(ends), send_file(client, ends[1]), send_file(client, listener), close(ends[1]);
    SHOW(is_collected(ends[0], 5));
    close(listener);
    SHOW(is_collected(ends[0], 1000));
}

static void mapped_sources(void) {
    SECTION("a socket with a mapped address reaches only IPv4");
    for (int type = SOCK_STREAM; type <= SOCK_DGRAM; type++) {
        int listener = bound("::", type), fd = bound("::ffff:127.0.0.1", type);
        struct address anywhere = name_of(listener), loopback = ip("::1", port_of(listener));
        listen(listener, 9);
        SHOW(connect(fd, ADDRESS(loopback)));
        fd = bound("::ffff:127.0.0.1", type);
        SHOW(connect(fd, ADDRESS(anywhere))), show_names(fd);
    }
}

static void unread_answers(void) {
    SECTION("netlink drops the answers that it has no room for");
    int fd = socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE);
    struct { struct nlmsghdr header; struct ifinfomsg link; } request = {{sizeof request, RTM_GETLINK, NLM_F_REQUEST}, {.ifi_index = 1}};
    set(fd, SOL_SOCKET, SO_RCVBUF, 9000);
    for (int i = 0; i < 200; i++) MUST(send(fd, &request, sizeof request, 0));
    show_events(fd), TRY(recv(fd, got, sizeof got, 0)), TRY(recv(fd, got, sizeof got, 0));
}

static void waiting(void) {
    int client, server, listener = bound("127.0.0.1", SOCK_STREAM), late = socket(AF_INET, SOCK_STREAM, 0);
    SECTION("a second connect that runs out of time");
    struct address name = name_of(listener);
    listen(listener, 0), dial(listener);
    setsockopt(late, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){0, 10000}, sizeof(struct timeval));
    SHOW(connect(late, ADDRESS(name)));
    SHOW(connect(late, ADDRESS(name)));

    SECTION("the low-water mark fits a buffer whose size is set");
    set(late, SOL_SOCKET, SO_RCVBUF, 10000), set(late, SOL_SOCKET, SO_RCVLOWAT, 50000);
    SHOW(get(late, SOL_SOCKET, SO_RCVLOWAT));

    SECTION("a FIN is one more byte to come back for, and one's own shutdown is none");
    for (int is_own = 0; is_own < 2; is_own++) {
        tcp_pair(&client, &server), set(server, SOL_TCP, TCP_INQ, 1), write(client, "abcd", 4), await(server, POLLIN);
        is_own ? shutdown(server, SHUT_RD) : shutdown(client, SHUT_WR), await(server, POLLRDHUP);
        for (int round = 0; round < 3; round++) {
            struct { struct cmsghdr header; int left; } control = {.left = -1};
            recvmsg(server, &(struct msghdr){0, 0, &(struct iovec){got, 2}, 1, &control, sizeof control}, 0);
            printf("left: %d\n", control.left);
        }
    }
}

int main(void) {
    pushing(), inheriting(), side_effects(), shut_too_early(), time_wait(), urgency(), figures(), credentials();
    cycles(), mapped_sources(), unread_answers(), waiting();
}
