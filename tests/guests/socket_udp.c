// UDP through the socket calls: addresses, truncation, errors and batches.
#include "sockets.h"

static char buffer[70000];

static void basics(const char *loopback) {
    SECTION(loopback);
    int receiver = bound(loopback, SOCK_DGRAM);
    struct address to = name_of(receiver), from = {.length = sizeof from.storage}, no_port = ip(loopback, 0);
    int sender = socket(to.storage.ss_family, SOCK_DGRAM, 0);
    show_events(sender), show_names(sender);
    SHOW(send(sender, "x", 1, 0));
    SHOW(listen(sender, 1));
    SHOW(accept(sender, NULL, NULL));
    SHOW(sendto(sender, "x", 1, 0, ADDRESS(no_port)));
    SHOW(sendto(sender, "x", 1, 0, (struct sockaddr *)&to.storage, 8));
    SHOW(sendto(sender, "x", 1, MSG_OOB, ADDRESS(to)) < 0 || recv(receiver, buffer, 1, 0));
    SHOW(sendto(sender, buffer, 65528, 0, ADDRESS(to)));
    SHOW(sendto(sender, "hello", 5, 0, ADDRESS(to)));
    show_names(sender), await(receiver, POLLIN);
    SHOW(count(receiver, FIONREAD));
    SHOW(recv(receiver, buffer, 2, MSG_PEEK | MSG_TRUNC));
    struct msghdr message = {&from.storage, from.length, &(struct iovec){buffer, 2}, 1};
    SHOW(recvmsg(receiver, &message, 0));
    SHOW(message.msg_flags);
    show_address("from", &from.storage, message.msg_namelen);
    SHOW(recv(receiver, buffer, 9, MSG_DONTWAIT));
    SHOW(sendto(sender, "", 0, 0, ADDRESS(to)));
    SHOW(recv(receiver, buffer, 9, 0));
    SHOW(sendto(sender, buffer, 65507, 0, ADDRESS(to)));
    SHOW(recv(receiver, buffer, sizeof buffer, 0));
    SHOW(connect(sender, ADDRESS(to)));
    show_names(sender);
    SHOW(send(sender, "one", 3, MSG_MORE));
    SHOW(send(sender, "two", 3, 0));
    SHOW(read(receiver, buffer, 99));
    SHOW(connect(sender, &(struct sockaddr){AF_UNSPEC}, 16));
    show_names(sender);
    SHOW(shutdown(sender, SHUT_RDWR));
    show_events(sender);
    SHOW(recv(sender, buffer, 9, 0));
    SHOW(recv(sender, buffer, 9, MSG_DONTWAIT));
}

static void unreachable(void) {
    SECTION("port unreachable");
    // Connected elsewhere, so it keeps its port from others and takes nothing from us.
    int deaf = bound("127.0.0.1", SOCK_DGRAM), fd = socket(AF_INET, SOCK_DGRAM, 0);
    struct address to = name_of(deaf);
    connect(deaf, ADDRESS(to)), connect(fd, ADDRESS(to));
    SHOW(send(fd, "x", 1, 0));
    await(fd, POLLERR), show_events(fd);
    SHOW(recv(fd, buffer, 1, 0));
    show_events(fd);
    SHOW(send(fd, "x", 1, 0));
    await(fd, POLLERR);
    SHOW(send(fd, "x", 1, 0));
    SHOW(shutdown(fd, SHUT_WR));
    SHOW(send(fd, "x", 1, MSG_NOSIGNAL));
}

static void batches(void) {
    SECTION("batches");
    int receiver = bound("127.0.0.1", SOCK_DGRAM), sender = socket(AF_INET, SOCK_DGRAM, 0);
    struct address to = name_of(receiver);
    struct iovec parts[4];
    struct mmsghdr messages[4];
    for (int i = 0; i < 4; i++) {
        parts[i] = (struct iovec){buffer, i == 3 ? sizeof buffer : i + 1};
        messages[i] = (struct mmsghdr){{&to.storage, to.length, &parts[i], 1}};
    }
    SHOW(sendmmsg(sender, messages, 0, 0));
    SHOW(sendmmsg(sender, messages, 4, 0));
    SHOW(sendmmsg(sender, messages + 3, 1, 0));
    SHOW(recvmmsg(receiver, messages, 3, 0, NULL));
    for (int i = 0; i < 3; i++) SHOW(messages[i].msg_len);
    SHOW(recvmmsg(receiver, messages, 4, MSG_DONTWAIT, NULL));
    SHOW(recvmmsg(receiver, messages, 4, 0, &(struct timespec){0, -1}));
    to = name_of(receiver);
    SHOW(sendto(sender, "x", 1, 0, ADDRESS(to)));
    SHOW(recvmmsg(receiver, messages, 4, MSG_WAITFORONE, NULL));
    SHOW(sendmsg(sender, &(struct msghdr){&to.storage, to.length, parts, 1025}, 0));
}

static void sharing(void) {
    SECTION("sharing a port");
    for (int option = 0; option < 3; option++) {
        int first = socket(AF_INET, SOCK_DGRAM, 0), second = socket(AF_INET, SOCK_DGRAM, 0);
        struct address a = ip("127.0.0.1", 0);
        bind(first, ADDRESS(a));
        a = name_of(first);
        if (option) set(first, SOL_SOCKET, option == 1 ? SO_REUSEADDR : SO_REUSEPORT, 1);
        set(second, SOL_SOCKET, option < 2 ? SO_REUSEADDR : SO_REUSEPORT, 1);
        SHOW(bind(second, ADDRESS(a)));
    }
}

static void dual_stack(void) {
    SECTION("dual stack");
    int four = bound("127.0.0.1", SOCK_DGRAM), six = socket(AF_INET6, SOCK_DGRAM, 0);
    struct address plain = name_of(four), mapped = ip("::ffff:127.0.0.1", port_of(four)), from = {.length = 128};
    SHOW(sendto(six, "x", 1, 0, ADDRESS(plain)));
    SHOW(sendto(six, "x", 1, 0, ADDRESS(mapped)));
    SHOW(sendto(four, "x", 1, 0, ADDRESS(mapped)));
    plain = ip("127.0.0.1", port_of(six));
    SHOW(sendto(four, "x", 1, 0, ADDRESS(plain)));
    SHOW(recvfrom(six, buffer, 9, 0, (struct sockaddr *)&from.storage, &from.length));
    show_address("from", &from.storage, from.length);
    six = socket(AF_INET6, SOCK_DGRAM, 0);
    set(six, IPPROTO_IPV6, IPV6_V6ONLY, 1);
    SHOW(sendto(six, "x", 1, 0, ADDRESS(mapped)));
    SHOW(connect(six, ADDRESS(mapped)));
}

static void small_packets(void) {
    SECTION("IPV6_MTU");
    int fd = bound("::1", SOCK_DGRAM);
    struct address self = name_of(fd);
    SHOW(set(fd, SOL_IPV6, IPV6_MTU, 1279));
    SHOW(set(fd, SOL_IPV6, IPV6_MTU, 1280));
    SHOW(sendto(fd, buffer, 3000, 0, ADDRESS(self)));
    SHOW(recv(fd, buffer, sizeof buffer, 0));
    set(fd, SOL_IPV6, IPV6_DONTFRAG, 1);
    SHOW(sendto(fd, buffer, 1232, 0, ADDRESS(self)));
    SHOW(sendto(fd, buffer, 1233, 0, ADDRESS(self)));
}

int main(void) {
    basics("127.0.0.1"), basics("::1"), unreachable(), batches(), sharing(), dual_stack(), small_packets();
}
