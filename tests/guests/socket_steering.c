// Options that a program can tell from doing nothing.
#include "sockets.h"

static void devices(void) {
    SECTION("a socket that is bound to an interface");
    int on_loopback = bound("0.0.0.0", SOCK_STREAM), elsewhere = bound("0.0.0.0", SOCK_STREAM);
    SHOW(setsockopt(on_loopback, SOL_SOCKET, SO_BINDTODEVICE, "lo", 3));
    SHOW(set(elsewhere, SOL_SOCKET, SO_BINDTOIFINDEX, 2));
    for (int fd = on_loopback; fd <= elsewhere; fd++) {
        struct address a = ip("127.0.0.1", port_of(fd));
        MUST(listen(fd, 1));
        SHOW(connect(socket(AF_INET, SOCK_STREAM, 0), ADDRESS(a)));
    }
    int twin = socket(AF_INET, SOCK_STREAM, 0);
    struct address taken = name_of(elsewhere);
    SHOW(bind(twin, ADDRESS(taken)));
    MUST(set(twin, SOL_SOCKET, SO_BINDTOIFINDEX, 1));
    SHOW(bind(twin, ADDRESS(taken)));
}

static void overflow(void) {
    SECTION("counting drops");
    int fd = bound("127.0.0.1", SOCK_DGRAM), unread = 50;
    struct address a = name_of(fd);
    MUST(set(fd, SOL_SOCKET, SO_RXQ_OVFL, 1) + set(fd, SOL_SOCKET, SO_RCVBUF, 1));
    for (int i = 0; i < unread; i++) sendto(fd, "x", 1, 0, ADDRESS(a));
    while (recv(fd, NULL, 0, MSG_DONTWAIT) == 0) unread--;
    sendto(fd, "x", 1, 0, ADDRESS(a));
    struct { struct cmsghdr header; int dropped; } control = {0};
    MUST(recvmsg(fd, &(struct msghdr){.msg_control = &control, .msg_controllen = sizeof control}, 0));
    SHOW(control.header.cmsg_type == SO_RXQ_OVFL && control.dropped == unread);
}

static void fast_open(void) {
    SECTION("Fast Open, with no cookie");
    int listener = bound("127.0.0.1", SOCK_STREAM), fd = socket(AF_INET, SOCK_STREAM, 0);
    struct address a = name_of(listener);
    SHOW(sendto(socket(AF_INET, SOCK_STREAM, 0), "hello", 5, MSG_FASTOPEN, ADDRESS(a)));
    MUST(listen(listener, 5));
    SHOW(sendto(fd, "hello", 5, MSG_FASTOPEN, ADDRESS(a)));
    SHOW(sendto(fd, "hello", 5, MSG_FASTOPEN, ADDRESS(a)));
    SHOW(read(accept(listener, NULL, NULL), (char[9]){0}, 9));
    fd = socket(AF_INET, SOCK_STREAM, 0);
    SHOW(set(fd, SOL_TCP, TCP_FASTOPEN_CONNECT, 1));
    SHOW(connect(fd, ADDRESS(a)));
}

static void deferred_port(void) {
    SECTION("leaving the port to connect");
    int listener = bound("127.0.0.1", SOCK_STREAM), fd = socket(AF_INET, SOCK_STREAM, 0);
    struct address local = ip("127.0.0.9", 0), peer = name_of(listener);
    MUST(listen(listener, 1) + set(fd, SOL_IP, IP_BIND_ADDRESS_NO_PORT, 1) + bind(fd, ADDRESS(local)));
    show_names(fd);
    SHOW(connect(fd, ADDRESS(peer)));
    show_names(fd);
}

int main(void) {
    devices();
    deferred_port();
    overflow();
    fast_open();
}
