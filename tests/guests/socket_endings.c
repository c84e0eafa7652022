// What is left of a stream when its peer has gone: all data comes first, and then the error.
#include <linux/sockios.h>

#include "sockets.h"

static char got[200000];
static int ends[2];

static void connected(int family, int *client, int *server) {
    int pair[2];
    if (family == AF_INET) return tcp_pair(client, server);
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    *client = pair[0], *server = pair[1];
}

// The server has input that it never reads, so closing it resets the connection.
static void doomed(int family, int *client, int *server) {
    connected(family, client, server);
    write(*client, "unread", 6), await(*server, POLLIN);
    set(*server, SOL_TCP, TCP_NODELAY, 1);
}

static long spliced(int fd, int bytes, int flags) {
    long moved = splice(fd, NULL, ends[1], NULL, bytes, flags);
    return moved > 0 ? read(ends[0], got, sizeof got) : moved;
}

static void resets(int family) {
    int client, server;
    SECTION("splice");
    doomed(family, &client, &server);
    write(server, "half", 4), close(server), await(client, 0);
    SHOW(spliced(client, 99, 0));
    SHOW(spliced(client, 99, 0));
    SHOW(spliced(client, 99, 0));

    SECTION("a batch gives the error first");
    doomed(family, &client, &server);
    write(server, "half", 4), close(server), await(client, 0);
    struct mmsghdr entry = {.msg_hdr = {.msg_iov = &(struct iovec){got, 9}, .msg_iovlen = 1}};
    SHOW(recvmmsg(client, &entry, 1, 0, NULL));
    SHOW(recvmmsg(client, &entry, 1, 0, NULL));
    SHOW(entry.msg_len);

    SECTION("but a batch that has begun keeps its bytes");
    doomed(family, &client, &server);
    write(server, "head", 4), await(client, POLLIN);
    if (MUST(fork()) == 0) {
        close(server);
        SHOW(recvmmsg(client, &entry, 1, MSG_WAITALL, NULL));
        SHOW(entry.msg_len);
        _exit(0);
    }
    while (count(client, FIONREAD) > 0) usleep(1000);
    write(server, "body", 4), close(server), wait(NULL);

    SECTION("a read that waits for all, and has its first part when the rest comes with a reset");
    doomed(family, &client, &server);
    write(server, "head", 4), await(client, POLLIN);
    if (MUST(fork()) == 0) {
        close(server);
        SHOW(recv(client, got, 8, MSG_WAITALL));
        _exit(0);
    }
    while (count(client, FIONREAD) > 0) usleep(1000);
    write(server, "body", 4), close(server), wait(NULL);
    SHOW(recv(client, got, 8, 0));

    SECTION("one that the reset cuts short");
    doomed(family, &client, &server);
    write(server, "head", 4), close(server), await(client, 0);
    SHOW(recv(client, got, 8, MSG_WAITALL));
    SHOW(recv(client, got, 8, 0));
}

static void owed_bytes(void) {
    int client, server;
    SECTION("what a reset leaves unsent");
    tcp_pair(&client, &server);
    while (send(client, got, sizeof got, MSG_DONTWAIT) > 0) {}
    await(server, POLLIN), close(server), await(client, 0);
    SHOW(count(client, SIOCOUTQ) > 0);
    SHOW(count(client, SIOCOUTQNSD) > 0);

    SECTION("a disconnect skips the peer's window, which is then owed");
    tcp_pair(&client, &server);
    MUST(connect(client, &(struct sockaddr){AF_UNSPEC}, 16));
    SHOW(count(client, SIOCOUTQ) > 30000);
    SHOW(count(client, SIOCOUTQNSD) > 30000);
    int fresh = socket(AF_INET, SOCK_STREAM, 0);
    for (int round = 0; round < 3; round++) {
        SHOW(count(fresh, SIOCOUTQ));
        SHOW(count(fresh, SIOCOUTQNSD));
        MUST(connect(fresh, &(struct sockaddr){AF_UNSPEC}, 16));
    }
    struct sockaddr_in nobody = {AF_INET, htons(1), {htonl(INADDR_LOOPBACK)}};
    for (int round = 0; round < 2; round++) {
        SHOW(connect(fresh, (void *)&nobody, sizeof nobody));
        SHOW(count(fresh, SIOCOUTQ));
        SHOW(count(fresh, SIOCOUTQNSD));
    }

    SECTION("a refused SYN is owed, and so is what a listener has skipped");
    int refused = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), listener = socket(AF_INET, SOCK_STREAM, 0);
    SHOW(connect(refused, (void *)&nobody, sizeof nobody)), await(refused, 0);
    SHOW(count(refused, SIOCOUTQ));
    for (int round = 0; round < 2; round++) MUST(listen(listener, 1)), MUST(connect(listener, &(struct sockaddr){AF_UNSPEC}, 16));
    SHOW(count(listener, SIOCOUTQ));
}

static void messages(void) {
    int pair[2];
    SECTION("splice takes one message, and all of it");
    MUST(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair));
    MUST(fcntl(ends[1], F_SETPIPE_SZ, 1 << 18));
    write(pair[1], "ab", 2), write(pair[1], got, 100000), write(pair[1], "cde", 3);
    for (int i = 0; i < 3; i++) SHOW(spliced(pair[0], sizeof got, 0));

    SECTION("the flag that keeps splice from waiting");
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    SHOW(spliced(pair[0], 9, SPLICE_F_NONBLOCK));

    SECTION("only a stream's writer gets SIGPIPE");
    for (int type = SOCK_STREAM; type <= SOCK_SEQPACKET; type += SOCK_SEQPACKET - SOCK_STREAM) {
        MUST(socketpair(AF_UNIX, type, 0, pair)), close(pair[1]);
        IN_CHILD(signal(SIGPIPE, SIG_DFL); SHOW(write(pair[0], "x", 1)));
    }
}

static void batch(void) {
    SECTION("an error that ends a batch is left for the next call");
    int near = bound("127.0.0.1", SOCK_DGRAM), far = bound("127.0.0.1", SOCK_DGRAM);
    struct address near_name = name_of(near), far_name = name_of(far);
    MUST(connect(near, ADDRESS(far_name))), MUST(sendto(far, "x", 1, 0, ADDRESS(near_name)));
    // The port stays ours, and refuses `near`.
    MUST(connect(far, ADDRESS(far_name))), await(near, POLLIN);
    if (MUST(fork()) == 0) {
        SHOW(recvmmsg(near, (struct mmsghdr[2]){0}, 2, 0, NULL));
        _exit(0);
    }
    while (count(near, FIONREAD) > 0) usleep(1000);
    usleep(1000), send(near, "x", 1, 0), wait(NULL);
    SHOW(recv(near, got, 9, MSG_DONTWAIT));
}

int main(void) {
    MUST(pipe(ends));
    resets(AF_INET), resets(AF_UNIX), owed_bytes(), messages(), batch();
}
