// Short series of random calls on a few sockets of one kind: socket_random [SEED ROUNDS].
// None may block, and none sends enough to fill a buffer, whose size depends on the machine.
#include <netinet/udp.h>
#include <sys/epoll.h>

#include "../programs/random.h"
#include "sockets.h"

#include "corked.h"

enum { FIRST = 40, SLOTS = 5, EPOLL = FIRST + SLOTS, STEPS = 70, FIRST_PORT = 61000, PROBE = 0x10 };
static const struct kind { int family, type; } KINDS[] = {
    {AF_UNIX, SOCK_STREAM}, {AF_UNIX, SOCK_DGRAM}, {AF_UNIX, SOCK_SEQPACKET}, {AF_INET, SOCK_STREAM},
    {AF_INET, SOCK_DGRAM}, {AF_INET6, SOCK_STREAM}, {AF_INET6, SOCK_DGRAM}};
static struct kind kind;
static unsigned char bytes[400];
static int names, pid, asks_who_sent;
// What a step drew, besides its sockets.
static int size, flags;
// Linux's versions differ on whether one TCP socket may both listen and connect in its life.
static enum role { UNUSED, LISTENS, CONNECTS } roles[EPOLL + 1];

static long place(int fd, int slot) {
    if (fd < 0) return -1;
    // Otherwise a send would wait for a timer.
    set(fd, SOL_TCP, TCP_NODELAY, 1);
    if (kind.family == AF_UNIX) set(fd, SOL_SOCKET, SO_PASSCRED, asks_who_sent);
    return roles[slot] = CONNECTS, dup2(fd, slot), close(fd);
}

static long fresh(int slot) {
    long result = place(socket(kind.family, kind.type | SOCK_NONBLOCK, 0), slot);
    return roles[slot] = UNUSED, result;
}

static int is_tcp(void) { return kind.family != AF_UNIX && kind.type == SOCK_STREAM; }

static int is_udp(void) { return kind.family != AF_UNIX && kind.type == SOCK_DGRAM; }

static int takes(int fd, enum role role) { return !is_tcp() || (roles[fd] = roles[fd] ?: role) == role; }

static long serve(int fd) { return takes(fd, LISTENS) ? listen(fd, 50) : 0; }

static int has_peer(int fd) { return getpeername(fd, &(struct sockaddr){0}, &(socklen_t){0}) == 0; }

static long give_name(int fd) {
    // Datagrams go on to a port that has been closed, so theirs are at an address that is ours alone.
    char own[40];
    sprintf(own, "%s127.%d.%d.%d", kind.family == AF_INET ? "" : "::ffff:", 1 + (pid >> 16), pid >> 8 & 255, pid & 255);
    struct address name = is_tcp() ? ip(kind.family == AF_INET ? "127.0.0.1" : "::1", 0) : ip(own, FIRST_PORT + names++);
    struct sockaddr_un *local = (void *)&name.storage;
    if (kind.family == AF_UNIX) local->sun_family = AF_UNIX, name.length = 3 + sprintf(local->sun_path, "s%d", names - 1);
    return bind(fd, ADDRESS(name));
}

// Ports are the machine's, so nothing goes to one that isn't ours.
static int has_name(int fd) {
    return kind.family == AF_UNIX || (is_tcp() ? get(fd, SOL_SOCKET, SO_ACCEPTCONN) : port_of(fd) >= FIRST_PORT);
}

static long join(int fd, int other) {
    struct address name = name_of(other);
    return has_name(other) && takes(fd, CONNECTS) ? connect(fd, ADDRESS(name)) : 0;
}

static long pair(int fd, int other) {
    int ends[2];
    if (kind.family == AF_UNIX)
        return socketpair(AF_UNIX, kind.type | SOCK_NONBLOCK, 0, ends), place(ends[0], fd), place(ends[1], other);
    fresh(fd), fresh(other), give_name(other);
    if (kind.type == SOCK_DGRAM) return give_name(fd), join(fd, other), join(other, fd);
    return serve(other), join(fd, other), place(accept4(other, 0, 0, SOCK_NONBLOCK), other);
}

static long transmit(int fd, int other, int is_addressed, int encloses) {
    struct address name = name_of(other);
    struct { struct cmsghdr header; int fd; } control = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, 0};
    // Linux's versions differ on whether an empty message that is never read resets the connection.
    size += kind.type == SOCK_SEQPACKET;
    struct msghdr message = {.msg_iov = &(struct iovec){bytes + draw(100), size}, .msg_iovlen = 1};
    if (is_addressed && has_name(other)) message.msg_name = &name, message.msg_namelen = name.length;
    // They differ too on whether having nowhere to send is the first thing that is wrong.
    if (kind.family == AF_UNIX && kind.type == SOCK_DGRAM && !message.msg_name && !has_peer(fd)) return 0;
    if (encloses) message.msg_control = &control, message.msg_controllen = sizeof control;
    flags = kind.family != AF_UNIX && !draw(10) ? MSG_OOB : 0;
    if (is_udp() && !flags && !draw(4)) flags = draw(3) ? MSG_MORE : PROBE;
    return sendmsg(fd, &message, flags | MSG_NOSIGNAL);
}

static long receive(int fd) {
    const int all[] = {0, 0, 0, 0, 0, MSG_PEEK, MSG_PEEK, MSG_TRUNC, MSG_WAITALL, kind.family == AF_UNIX ? 0 : MSG_OOB};
    unsigned char got[300] = {0};
    long control[16];
    struct address from;
    struct msghdr message = {&from, sizeof from.storage, &(struct iovec){got, size}, 1, control, draw(4) ? sizeof control : 0};
    long count = recvmsg(fd, &message, flags = PICK(all));
    close_range(3, FIRST - 1, 0);
    if (count >= 0) printf("[%x %d %zu %d] ", message.msg_flags, !!message.msg_namelen, message.msg_controllen, got[0]);
    return count;
}

// The order of events from different files is not promised, so they are summed.
static long collect(void) {
    struct epoll_event events[64];
    long sum = 0;
    for (int i = epoll_wait(EPOLL, events, 64, 0); i-- > 0;) sum += (long)events[i].events << 4 * (events[i].data.fd - FIRST);
    return sum;
}

#define STEP(...) return *text = #__VA_ARGS__, (__VA_ARGS__)

static long step(int fd, int other, const char **text) {
    const uint32_t triggers[] = {0, 0, EPOLLONESHOT};
    struct epoll_event interest = {EPOLLIN | EPOLLRDHUP | draw(2) * EPOLLOUT | PICK(triggers), {.fd = fd}};
    struct pollfd entry = {fd, POLLIN | POLLOUT | POLLPRI | POLLRDHUP};
    switch (draw(60)) {
    case 0 ... 1: STEP(fresh(fd));
    case 2: STEP(pair(fd, other));
    case 3 ... 4: STEP(give_name(fd));
    case 5 ... 6: STEP(give_name(fd), serve(fd));
    case 7 ... 11: STEP(fd == other ? 0 : join(fd, other));
    case 12: STEP(connect(fd, &(struct sockaddr){AF_UNSPEC}, 16));
    case 13 ... 15: STEP(place(accept4(fd, 0, 0, SOCK_NONBLOCK), other));
    case 16 ... 17: STEP(shutdown(fd, flags = draw(3)));
    case 18: STEP(setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, 8));
    case 19: STEP(set(fd, SOL_SOCKET, SO_OOBINLINE, flags = draw(2)));
    case 20: STEP(is_tcp() ? count(fd, SIOCATMARK) : 0);
    case 21: STEP(get(fd, SOL_SOCKET, SO_ERROR));
    case 22 ... 23: STEP(has_peer(fd));
    case 24 ... 25: STEP(count(fd, FIONREAD));
    case 26 ... 27: STEP(epoll_ctl(EPOLL, flags = draw(2) ? EPOLL_CTL_ADD : 2 + draw(2), fd, &interest));
    case 28 ... 29: STEP(collect());
    case 30 ... 36: STEP(poll(&entry, 1, 0), entry.revents);
    case 37 ... 43: STEP(transmit(fd, other, 0, 0));
    case 44 ... 45: STEP(transmit(fd, other, 1, 0));
    case 46: STEP(transmit(fd, other, 0, 1));
    case 47: STEP(is_udp() ? set(fd, SOL_UDP, UDP_CORK, flags = draw(2)) : 0);
    default: STEP(receive(fd));
    }
}

int main(int count, char **arguments) {
    NEEDS(goes_to_peer(AF_INET, "127.0.0.1", MSG_MORE));
    static char output[BUFSIZ];
    setbuf(stdout, output), pid = getpid();
    for (size_t i = 0; i < sizeof bytes; i++) bytes[i] = i;
    for (long round = 0; round < (count > 2 ? atol(arguments[2]) : 200); round++) {
        state = (count > 2 ? atol(arguments[1]) : 1) + round;
        kind = KINDS[state % COUNT(KINDS)], asks_who_sent = !draw(3);
        printf("-- seed %lu, family %d, type %d\n", state, kind.family, kind.type);
        place(epoll_create1(0), EPOLL), pair(FIRST, FIRST + 1);
        for (int slot = FIRST + 2; slot < FIRST + SLOTS; slot++) fresh(slot);
        for (int i = 0; i < STEPS; i++) {
            int fd = FIRST + draw(draw(2) ? 2 : SLOTS), other = FIRST + draw(SLOTS);
            const char *text;
            size = draw(8) ? draw(300) : 0, flags = 0;
            long result = step(fd, other, &text);
            printf("%s: %d %d %d %x: %ld %s\n", text, fd, other, size, flags, result, result < 0 ? strerrorname_np(errno) : "");
        }
        close_range(FIRST, EPOLL, 0);
        while (names > 0) {
            char path[16];
            sprintf(path, "s%d", --names), unlink(path);
        }
    }
}
