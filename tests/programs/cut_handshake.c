// Preloaded into a daemon of Ceph, this pauses a monitor in the middle of their handshake.
//
// The order is a file PROGRAM.cut in the daemon's folder, with a monitor's address and its process group.
// While that is there, every connection to a monitor breaks, except for new ones to that monitor. As soon
// as it has authenticated the daemon, its group is paused and the file is removed.
#include <arpa/inet.h>
#include <errno.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MONITOR_PORT = 3300, TAG_AUTH_DONE = 6, MAX_FILES = 1 << 20 };

struct order {
    char path[64];
    in_addr_t monitor;
    pid_t group;
};

static enum { OTHER, CHOSEN, AUTHENTICATED, CUT } states[MAX_FILES];

static bool is_monitor(const struct sockaddr_in *peer) {
    return peer->sin_family == AF_INET && peer->sin_port == htons(MONITOR_PORT);
}

static bool read_order(struct order *order) {
    char address[16];
    snprintf(order->path, sizeof order->path, "%s.cut", program_invocation_short_name);
    FILE *file = fopen(order->path, "re");
    if (!file) return false;
    bool is_whole = fscanf(file, "%15s %d", address, &order->group) == 2;
    fclose(file);
    return is_whole && inet_pton(AF_INET, address, &order->monitor) == 1;
}

int connect(int fd, __CONST_SOCKADDR_ARG address, socklen_t length) {
    const struct sockaddr_in *peer = address.__sockaddr_in__;
    struct order order;
    bool is_chosen = is_monitor(peer) && read_order(&order) && peer->sin_addr.s_addr == order.monitor;
    states[fd] = is_chosen ? CHOSEN : OTHER;
    return syscall(SYS_connect, fd, peer, length);
}

ssize_t read(int fd, void *buffer, size_t size) {
    struct sockaddr_in peer;
    socklen_t length = sizeof peer;
    struct order order;
    bool is_ordered = !getpeername(fd, &peer, &length) && is_monitor(&peer) && read_order(&order);
    if (is_ordered && states[fd] == OTHER) {
        errno = ECONNRESET;
        return -1;
    }
    ssize_t count = syscall(SYS_read, fd, buffer, size);
    // A frame begins with its tag, and until this one the two sides take turns, in the clear.
    if (is_ordered && count > 0 && *(char *)buffer == TAG_AUTH_DONE) states[fd] = AUTHENTICATED;
    return count;
}

// The daemon answers only once it has settled on this monitor, which never gets that answer.
ssize_t sendmsg(int fd, const struct msghdr *message, int flags) {
    struct order order;
    if (states[fd] == AUTHENTICATED && read_order(&order)) {
        kill(-order.group, SIGSTOP);
        unlink(order.path);
        states[fd] = CUT;
    }
    if (states[fd] != CUT) return syscall(SYS_sendmsg, fd, message, flags);
    ssize_t count = 0;
    for (size_t part = 0; part < message->msg_iovlen; part++) count += message->msg_iov[part].iov_len;
    return count;
}

int close(int fd) {
    if (fd >= 0 && fd < MAX_FILES) states[fd] = OTHER;
    return syscall(SYS_close, fd);
}
