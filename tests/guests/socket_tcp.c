// TCP through the socket calls: each state's errnos, readiness, flags and endings.
#include "sockets.h"
#include <linux/sockios.h>

static char buffer[256];
static volatile int broken_pipes;
static void on_broken_pipe(int signal) { broken_pipes++; }

static void creation(void) {
    SECTION("creation");
    TRY(socket(AF_INET, SOCK_STREAM, IPPROTO_UDP));
    TRY(socket(AF_INET, SOCK_DGRAM, IPPROTO_TCP));
    TRY(socket(AF_INET, SOCK_STREAM | 0x100000, 0));
    TRY(socket(AF_INET, 15, 0));
    TRY(socket(AF_INET, SOCK_RDM, 0));
    TRY(socket(AF_INET, SOCK_STREAM, -1));
    TRY(socket(AF_UNSPEC, SOCK_STREAM, 0));
    TRY(socket(1000, SOCK_STREAM, 0));
    SHOW(socketpair(AF_INET, SOCK_STREAM, 0, (int[2]){0}));
    int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), pipes[2];
    SHOW(fcntl(fd, F_GETFL));
    SHOW(fcntl(fd, F_GETFD));
    SHOW(lseek(fd, 0, SEEK_SET));
    SHOW(pipe(pipes));
    SHOW(listen(pipes[0], 1));
    SHOW(listen(999, 1));
}

static void unconnected(void) {
    SECTION("unconnected");
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    show_events(fd), show_names(fd);
    SHOW(recv(fd, buffer, 1, 0));
    SHOW(read(fd, buffer, 0));
    SHOW(send(fd, buffer, 1, MSG_NOSIGNAL));
    SHOW(accept(fd, NULL, NULL));
    SHOW(shutdown(fd, 7));
    struct address foreign = ip("203.0.113.9", 0), six = ip("::1", 0), local = ip("127.0.0.1", 0);
    SHOW(bind(fd, ADDRESS(foreign)));
    SHOW(bind(fd, ADDRESS(six)));
    SHOW(bind(fd, (struct sockaddr *)&local.storage, 8));
    SHOW(bind(fd, (struct sockaddr *)&local.storage, 129));
    SHOW(bind(fd, (struct sockaddr *)8, 16));
    SHOW(bind(fd, ADDRESS(local)));
    SHOW(bind(fd, ADDRESS(local)));
    SHOW(shutdown(fd, SHUT_RD));
    show_names(fd);
    socklen_t length = 4;
    SHOW(getsockname(fd, (struct sockaddr *)buffer, &length));
    SHOW(length);
    SHOW(getsockname(fd, (struct sockaddr *)buffer, &(socklen_t){-1}));
}

static void listening(void) {
    SECTION("listening");
    int listener = bound("127.0.0.1", SOCK_STREAM | SOCK_NONBLOCK), other = socket(AF_INET, SOCK_STREAM, 0);
    struct address a = name_of(listener), peer = {.length = sizeof peer.storage};
    SHOW(listen(listener, -1));
    SHOW(listen(listener, 5));
    show_events(listener);
    SHOW(bind(other, ADDRESS(a)));
    SHOW(accept(listener, NULL, NULL));
    SHOW(accept4(listener, NULL, NULL, 1));
    SHOW(recv(listener, buffer, 1, 0));
    SHOW(connect(listener, ADDRESS(a)));
    SHOW(count(listener, FIONREAD));
    int client = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    SHOW(connect(client, ADDRESS(a)));
    await(client, POLLOUT), await(listener, POLLIN);
    SHOW(connect(client, ADDRESS(a)));
    SHOW(connect(client, ADDRESS(a)));
    SHOW(listen(client, 1));
    int server = TRY(accept4(listener, (struct sockaddr *)&peer.storage, &peer.length, SOCK_CLOEXEC));
    show_address("accepted", &peer.storage, peer.length), show_names(server);
    SHOW(fcntl(server, F_GETFL));
    SHOW(fcntl(server, F_GETFD));
    SHOW(shutdown(listener, SHUT_RD));
    SHOW(accept(listener, NULL, NULL));
}

static void refused(void) {
    SECTION("refused");
    struct address a = name_of(bound("127.0.0.1", SOCK_STREAM));
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    SHOW(connect(fd, ADDRESS(a)));
    SHOW(connect(fd, ADDRESS(a)));
    fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    SHOW(connect(fd, ADDRESS(a)));
    await(fd, POLLOUT), show_events(fd);
    SHOW(get(fd, SOL_SOCKET, SO_ERROR));
    SHOW(get(fd, SOL_SOCKET, SO_ERROR));
    show_events(fd);
    SHOW(connect(fd, ADDRESS(a)));
}

static void data(void) {
    SECTION("data");
    int client, server;
    tcp_pair(&client, &server);
    SHOW(recv(server, buffer, 1, MSG_DONTWAIT));
    SHOW(send(client, buffer, 0, 0));
    SHOW(send(client, (void *)8, 5, 0));
    SHOW(writev(client, (struct iovec[]){{"hello", 5}, {NULL, 0}, {" world", 6}}, 3));
    await(server, POLLIN);
    SHOW(count(server, FIONREAD));
    SHOW(recv(server, (void *)8, 5, 0));
    SHOW(recv(server, buffer, 5, MSG_PEEK));
    SHOW(recv(server, NULL, 2, MSG_TRUNC));
    SHOW(recv(server, buffer, 0, 0));
    SHOW(recv(server, buffer, 1, MSG_OOB));
    socklen_t length = 16;
    SHOW(recvfrom(server, buffer, 99, MSG_WAITALL | MSG_DONTWAIT, (struct sockaddr *)(buffer + 100), &length));
    printf("%.9s, address of %u\n", buffer, length);
    SHOW(recv(server, buffer, 1, MSG_ERRQUEUE));
    SHOW(setsockopt(server, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 20000}, 16));
    SHOW(recv(server, buffer, 1, 0));
    SHOW(send(client, "abc", 3, 0));
    await(server, POLLIN);
    SHOW(recv(server, buffer, 9, MSG_WAITALL));
}

static void endings(void) {
    SECTION("half-close");
    int client, server;
    tcp_pair(&client, &server);
    SHOW(send(client, "abc", 3, 0));
    SHOW(shutdown(client, SHUT_WR));
    await(server, POLLRDHUP), show_events(server), show_events(client);
    SHOW(recv(server, buffer, 9, MSG_WAITALL));
    SHOW(recv(server, buffer, 9, 0));
    SHOW(send(client, "x", 1, MSG_NOSIGNAL));
    SHOW(broken_pipes);
    SHOW(write(client, "x", 1));
    SHOW(broken_pipes);
    close(server);
    await(client, POLLRDHUP), show_events(client);

    SECTION("closed with unread data");
    tcp_pair(&client, &server);
    SHOW(send(client, "abc", 3, 0));
    await(server, POLLIN), close(server), await(client, POLLIN), show_events(client), show_names(client);
    SHOW(recv(client, buffer, 9, 0));
    SHOW(recv(client, buffer, 9, 0));
    SHOW(send(client, "x", 1, MSG_NOSIGNAL));
    SHOW(shutdown(client, SHUT_RDWR));

    SECTION("written to after close");
    tcp_pair(&client, &server);
    close(server), await(client, POLLIN);
    SHOW(send(client, "x", 1, MSG_NOSIGNAL));
    await(client, POLLHUP);
    SHOW(send(client, "x", 1, MSG_NOSIGNAL));

    SECTION("zero linger");
    tcp_pair(&client, &server);
    setsockopt(server, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    close(server), await(client, POLLIN);
    SHOW(send(client, "x", 1, MSG_NOSIGNAL));

    SECTION("dissolved");
    tcp_pair(&client, &server);
    SHOW(connect(client, &(struct sockaddr){AF_UNSPEC}, 16));
    SHOW(recv(server, buffer, 1, 0));
}

static void large_transfer(void) {
    SECTION("a blocking send takes all, and MSG_WAITALL waits for all");
    static unsigned char sent[12 << 20], received[sizeof sent];
    for (size_t i = 0; i < sizeof sent; i += 97) sent[i] = i >> 8;
    int client, server, status;
    tcp_pair(&client, &server);
    if (!fork()) _exit(send(client, sent, sizeof sent, 0) != sizeof sent);
    SHOW(recv(server, received, sizeof received, MSG_WAITALL));
    SHOW(memcmp(sent, received, sizeof sent) == 0);
    wait(&status);
    SHOW(status);
}

static void dual_stack(void) {
    SECTION("dual stack");
    int listener = socket(AF_INET6, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
    struct address mapped = ip("::ffff:127.0.0.1", 0);
    set(listener, IPPROTO_IPV6, IPV6_V6ONLY, 1);
    SHOW(bind(listener, ADDRESS(mapped)));
    set(listener, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    SHOW(bind(listener, ADDRESS(mapped)));
    SHOW(set(listener, IPPROTO_IPV6, IPV6_V6ONLY, 1));
    listen(listener, 2);
    struct address four = ip("127.0.0.1", port_of(listener));
    SHOW(connect(client, ADDRESS(four)));
    show_names(accept(listener, NULL, NULL));
    client = socket(AF_INET6, SOCK_STREAM, 0);
    SHOW(connect(client, ADDRESS(four)));
    mapped = name_of(listener);
    SHOW(connect(client, ADDRESS(mapped)));
    show_names(client);
}

int main(void) {
    signal(SIGPIPE, on_broken_pipe);
    creation(), unconnected(), listening(), refused(), data(), endings(), large_transfer(), dual_stack();
}
