// `recvmmsg` returns the messages before a bad buffer, and keeps the error for the next call.
#include "guest.h"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

static void receive(int from, int to, int is_unix) {
    char byte;
    struct iovec ranges[] = {{&byte, 1}, {(void *)(1UL << 62), 1}};
    struct mmsghdr messages[] = {{{.msg_iov = ranges, .msg_iovlen = 1}}, {{.msg_iov = ranges + 1, .msg_iovlen = 1}}};
    struct pollfd ready = {to, POLLIN};
    for (int way = 0; way < 4; way++) {
        MUST(send(from, "a", 1, 0)), MUST(poll(&ready, 1, -1));
        SHOW(recvmmsg(to, messages, 2, MSG_DONTWAIT, 0));
        SHOW(poll(&ready, 1, 0)), SHOW(ready.revents);
        int error = 0;
        if (way == 0) SHOW(recvmmsg(to, messages, 1, MSG_DONTWAIT, 0));
        if (way == 1) SHOW(recv(to, &byte, 1, MSG_DONTWAIT));
        if (way == 3 && is_unix) SHOW(send(to, "", 0, 0)), SHOW(send(to, "b", 1, 0));
        SHOW(getsockopt(to, SOL_SOCKET, SO_ERROR, &error, &(socklen_t){sizeof error})), SHOW(error);
        SHOW(recv(to, &byte, 1, MSG_DONTWAIT));
    }
}

int main(void) {
    int pair[2], types[] = {SOCK_DGRAM, SOCK_STREAM, SOCK_SEQPACKET};
    for (int at = 0; at < 3; at++) MUST(socketpair(AF_UNIX, types[at], 0, pair)), receive(pair[0], pair[1], 1);
    for (int at = 0; at < 2; at++) {
        struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        int from = MUST(socket(AF_INET, types[at], 0)), to = MUST(socket(AF_INET, types[at], 0));
        MUST(bind(to, (void *)&address, sizeof address)), MUST(getsockname(to, (void *)&address, &(socklen_t){sizeof address}));
        if (at) MUST(listen(to, 1));
        MUST(connect(from, (void *)&address, sizeof address));
        receive(from, at ? MUST(accept(to, 0, 0)) : to, 0);
    }
}
