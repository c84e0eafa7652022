// What the socket guests share: making sockets on loopback, and showing their state.
#pragma once

#include "guest.h"

#include <arpa/inet.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stddef.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>

#define SECTION(name) printf("-- %s\n", name)
#define ADDRESS(a) (struct sockaddr *)&(a).storage, (a).length

struct address {
    struct sockaddr_storage storage;
    socklen_t length;
};

static inline struct address ip(const char *text, int port) {
    struct address a = {0};
    struct sockaddr_in *v4 = (void *)&a.storage;
    struct sockaddr_in6 *v6 = (void *)&a.storage;
    v4->sin_port = htons(port);
    if (strchr(text, ':')) {
        v6->sin6_family = AF_INET6, a.length = sizeof *v6;
        inet_pton(AF_INET6, text, &v6->sin6_addr);
    } else {
        v4->sin_family = AF_INET, a.length = sizeof *v4;
        inet_pton(AF_INET, text, &v4->sin_addr);
    }
    return a;
}

static inline struct address name_of(int fd) {
    struct address a = {.length = sizeof a.storage};
    getsockname(fd, (struct sockaddr *)&a.storage, &a.length);
    return a;
}

static inline int port_of(int fd) {
    struct address a = name_of(fd);
    return ntohs(((struct sockaddr_in *)&a.storage)->sin_port);
}

static inline void show_address(const char *what, const void *address, socklen_t length) {
    const struct sockaddr_in *v4 = address;
    const struct sockaddr_in6 *v6 = address;
    const struct sockaddr_un *local = address;
    char text[128] = "";
    printf("%s: length %u", what, length);
    if (length > 2 && v4->sin_family == AF_UNIX) {
        for (size_t i = 0; i < length - 2; i++) text[i] = local->sun_path[i] ?: '@';
        printf(" path %s", text);
    } else if (length > 2) {
        inet_ntop(v4->sin_family, v4->sin_family == AF_INET ? (void *)&v4->sin_addr : &v6->sin6_addr, text, 64);
        printf(" %s, %s", text, v4->sin_port ? "a port" : "no port");
    }
    puts("");
}

static inline void show_names(int fd) {
    struct address a = name_of(fd);
    show_address("name", &a.storage, a.length);
    a.length = sizeof a.storage;
    if (getpeername(fd, (struct sockaddr *)&a.storage, &a.length)) printf("peer: %s\n", strerrorname_np(errno));
    else show_address("peer", &a.storage, a.length);
}

static inline void show_events(int fd) {
    struct pollfd p = {fd, POLLIN | POLLOUT | POLLPRI | POLLRDHUP};
    poll(&p, 1, 0);
    printf("events:%s%s%s%s%s%s\n", p.revents & POLLIN ? " in" : "", p.revents & POLLOUT ? " out" : "",
           p.revents & POLLPRI ? " pri" : "", p.revents & POLLRDHUP ? " rdhup" : "",
           p.revents & POLLHUP ? " hup" : "", p.revents & POLLERR ? " err" : "");
}

static inline void await(int fd, short events) {
    if (poll(&(struct pollfd){fd, events}, 1, 10000) != 1) puts("waited in vain");
}

static inline int set(int fd, int level, int name, int value) {
    return setsockopt(fd, level, name, &value, sizeof value);
}

static inline int get(int fd, int level, int name) {
    int value = 0;
    return getsockopt(fd, level, name, &value, &(socklen_t){sizeof value}) ?: value;
}

static inline int count(int fd, unsigned long request) {
    int value = 0;
    return ioctl(fd, request, &value) ?: value;
}

static inline int bound(const char *text, int type) {
    struct address a = ip(text, 0);
    int fd = socket(a.storage.ss_family, type, 0);
    MUST(bind(fd, ADDRESS(a)));
    return fd;
}

static inline void tcp_pair(int *client, int *server) {
    int listener = bound("127.0.0.1", SOCK_STREAM);
    struct address a = name_of(listener);
    listen(listener, 1);
    *client = socket(AF_INET, SOCK_STREAM, 0);
    MUST(connect(*client, ADDRESS(a)));
    *server = accept(listener, NULL, NULL);
    close(listener);
}
