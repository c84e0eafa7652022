// Unix sockets of each type: names, connections, boundaries and endings.
#include "sockets.h"
#include <sys/stat.h>

static char buffer[1 << 16];

static struct address path(const char *text) {
    struct address a = {{AF_UNIX}, 2 + strlen(text)};
    strcpy(((struct sockaddr_un *)&a.storage)->sun_path, text);
    return a;
}

static void names(void) {
    SECTION("names");
    TRY(socket(AF_UNIX, SOCK_STREAM, 5));
    TRY(socket(AF_UNIX, SOCK_RDM, 0));
    SHOW(get(socket(AF_UNIX, SOCK_RAW, 0), SOL_SOCKET, SO_TYPE));
    int fd = socket(AF_UNIX, SOCK_STREAM, 0), other = socket(AF_UNIX, SOCK_STREAM, 0);
    struct address name = path("name"), missing = path("no/such"), folder = path("."), inet = ip("127.0.0.1", 0);
    show_names(fd), show_events(fd);
    SHOW(listen(fd, 1));
    SHOW(recv(fd, buffer, 1, 0));
    SHOW(send(fd, buffer, 1, 0));
    SHOW(bind(fd, ADDRESS(inet)));
    SHOW(bind(fd, ADDRESS(missing)));
    SHOW(bind(fd, (struct sockaddr *)&name.storage, 111));
    SHOW(bind(fd, ADDRESS(name)));
    show_names(fd);
    struct stat status;
    SHOW(stat("name", &status) ?: S_ISSOCK(status.st_mode));
    SHOW(fstat(fd, &status) ?: status.st_mode);
    SHOW(open("name", O_RDONLY));
    SHOW(bind(other, ADDRESS(name)));
    SHOW(connect(other, ADDRESS(name)));
    SHOW(connect(other, ADDRESS(missing)));
    SHOW(connect(other, ADDRESS(folder)));
    SHOW(connect(socket(AF_UNIX, SOCK_DGRAM, 0), ADDRESS(name)));
    struct address renamed = path("renamed");
    listen(fd, 1), rename("name", "renamed");
    SHOW(connect(other, ADDRESS(renamed)));
    show_names(other), close(fd);
    SHOW(recv(other, buffer, 1, 0));
    SHOW(connect(socket(AF_UNIX, SOCK_STREAM, 0), ADDRESS(renamed)));

    SECTION("abstract names");
    fd = socket(AF_UNIX, SOCK_DGRAM, 0), other = socket(AF_UNIX, SOCK_DGRAM, 0);
    SHOW(bind(fd, (struct sockaddr *)&name.storage, 2));
    name = name_of(fd);
    SHOW(name.length);
    SHOW(bind(other, ADDRESS(name)));
    SHOW(bind(socket(AF_UNIX, SOCK_STREAM, 0), ADDRESS(name)));
    close(fd);
    SHOW(connect(other, ADDRESS(name)));
    SHOW(bind(other, ADDRESS(name)));
}

static void connections(int type) {
    printf("-- connections of type %d\n", type);
    struct address name = path("server"), from = {.length = sizeof from.storage};
    int listener = socket(AF_UNIX, type | SOCK_NONBLOCK, 0), client = socket(AF_UNIX, type, 0);
    unlink("server"), bind(listener, ADDRESS(name));
    SHOW(accept(listener, NULL, NULL));
    SHOW(listen(listener, 0));
    show_events(listener);
    SHOW(accept(listener, NULL, NULL));
    SHOW(connect(client, ADDRESS(name)));
    SHOW(connect(socket(AF_UNIX, type | SOCK_NONBLOCK, 0), ADDRESS(name)));
    show_events(listener);
    SHOW(send(client, "early", 5, 0));
    int server = TRY(accept(listener, (struct sockaddr *)&from.storage, &from.length));
    show_address("accepted", &from.storage, from.length), show_names(server), show_names(client);
    SHOW(connect(client, ADDRESS(name)));
    SHOW(sendto(client, "x", 1, 0, ADDRESS(name)));
    SHOW(recv(server, buffer, 99, 0));
    SHOW(send(server, "reply", 5, 0));
    from.length = sizeof from.storage;
    SHOW(recvfrom(client, buffer, 99, 0, (struct sockaddr *)&from.storage, &from.length));
    show_address("from", &from.storage, from.length);
    close(server), show_names(client);
}

static void pairs(int type) {
    printf("-- pairs of type %d\n", type);
    int fds[2];
    socketpair(AF_UNIX, type | SOCK_NONBLOCK, 0, fds);
    show_names(fds[0]);
    write(fds[0], "abc", 3), write(fds[0], "", 0), write(fds[0], "defg", 4);
    SHOW(count(fds[1], FIONREAD));
    SHOW(recv(fds[1], buffer, 99, MSG_PEEK));
    SHOW(recv(fds[1], buffer, 2, MSG_TRUNC));
    for (int i = 0; i < 3; i++) SHOW(recv(fds[1], buffer, 99, 0));
    long sent = 0, received = 0, bytes;
    while ((bytes = send(fds[0], buffer, 5000, 0)) > 0) sent += bytes;
    SHOW(bytes), show_events(fds[0]);
    while ((bytes = recv(fds[1], buffer, sizeof buffer, 0)) > 0) received += bytes;
    SHOW(sent == received), show_events(fds[0]);
    set(fds[0], SOL_SOCKET, SO_SNDBUF, 4000);
    if (type != SOCK_STREAM) SHOW(send(fds[0], buffer, 8000, 0));
    SHOW(shutdown(fds[0], SHUT_WR));
    show_events(fds[0]), show_events(fds[1]);
    SHOW(recv(fds[1], buffer, 9, 0));
    SHOW(send(fds[0], "x", 1, MSG_NOSIGNAL));
    SHOW(send(fds[1], "unread", 6, 0));
    close(fds[0]), show_events(fds[1]);
    for (int i = 0; i < 2; i++) SHOW(recv(fds[1], buffer, 9, 0));
    for (int i = 0; i < 2; i++) SHOW(send(fds[1], "x", 1, MSG_NOSIGNAL));
    socketpair(AF_UNIX, type, 0, fds);
    SHOW(shutdown(fds[0], SHUT_RD));
    SHOW(recv(fds[0], buffer, 9, 0));
    SHOW(send(fds[1], "x", 1, MSG_NOSIGNAL));
}

static void datagrams(void) {
    SECTION("datagrams");
    int a = socket(AF_UNIX, SOCK_DGRAM, 0), b = socket(AF_UNIX, SOCK_DGRAM, 0), stranger = socket(AF_UNIX, SOCK_DGRAM, 0);
    struct address to_a = path("a"), to_b = path("b"), from = {.length = sizeof from.storage};
    bind(a, ADDRESS(to_a)), bind(b, ADDRESS(to_b));
    SHOW(send(a, "x", 1, 0));
    SHOW(listen(a, 1));
    SHOW(sendto(a, "x", 1, 0, ADDRESS(to_b)));
    SHOW(sendto(stranger, "x", 1, 0, ADDRESS(to_b)));
    for (int i = 0; i < 2; i++) {
        SHOW(recvfrom(b, buffer, 9, 0, (struct sockaddr *)&from.storage, &from.length));
        show_address("from", &from.storage, from.length);
    }
    SHOW(connect(b, ADDRESS(to_a)));
    SHOW(sendto(stranger, "x", 1, 0, ADDRESS(to_b)));
    SHOW(connect(stranger, ADDRESS(to_b)));
    SHOW(connect(b, &(struct sockaddr){AF_UNSPEC}, 2));
    SHOW(sendto(stranger, "x", 1, 0, ADDRESS(to_b)));
}

static void blocking(int type) {
    printf("-- a blocked sender of type %d\n", type);
    int fds[2], status;
    long total = 0, bytes;
    socketpair(AF_UNIX, type, 0, fds);
    if (!fork()) {
        for (int i = 0; i < 50; i++)
            if (send(fds[0], buffer, sizeof buffer, 0) != sizeof buffer) _exit(1);
        _exit(0);
    }
    while (total < 50 * sizeof buffer && (bytes = recv(fds[1], buffer, sizeof buffer, 0)) > 0) total += bytes;
    wait(&status);
    SHOW(total), SHOW(status);
}

int main(void) {
    names(), connections(SOCK_STREAM), connections(SOCK_SEQPACKET);
    pairs(SOCK_STREAM), pairs(SOCK_SEQPACKET), pairs(SOCK_DGRAM), datagrams();
    blocking(SOCK_STREAM), blocking(SOCK_DGRAM);
}
