// Descriptors and credentials through Unix sockets.
#include "sockets.h"

static char buffer[64];
static int passed[8];

static long send_with(int fd, const char *text, int type, const void *data, size_t length) {
    long control[200] = {0};
    struct cmsghdr *c = (void *)control;
    *c = (struct cmsghdr){CMSG_LEN(length), SOL_SOCKET, type};
    memcpy(CMSG_DATA(c), data, length);
    struct iovec part = {(void *)text, strlen(text)};
    return sendmsg(fd, &(struct msghdr){NULL, 0, &part, 1, control, CMSG_SPACE(length)}, 0);
}

static int is_ours(const struct ucred *who) { return who->pid == getpid() && who->uid == getuid() && who->gid == getgid(); }

static void receive(int fd, size_t bytes, size_t room, int flags) {
    long control[32];
    struct msghdr m = {NULL, 0, &(struct iovec){buffer, bytes}, 1, control, room};
    if (SHOW(recvmsg(fd, &m, flags | MSG_DONTWAIT)) < 0) return;
    printf("  flags %#x, %zu bytes of control\n", m.msg_flags, m.msg_controllen);
    for (struct cmsghdr *c = CMSG_FIRSTHDR(&m); c; c = CMSG_NXTHDR(&m, c)) {
        size_t length = c->cmsg_len - CMSG_LEN(0);
        if (c->cmsg_type == SCM_CREDENTIALS) {
            printf("  credentials, ours: %d\n", is_ours((void *)CMSG_DATA(c)));
        } else {
            memcpy(passed, CMSG_DATA(c), length);
            printf("  %zu descriptors, close-on-exec %d\n", length / 4, fcntl(passed[0], F_GETFD));
        }
    }
}

static void descriptors(int type) {
    printf("-- descriptors, type %d\n", type);
    int fds[2], pipes[2], many[254] = {0};
    socketpair(AF_UNIX, type, 0, fds), pipe2(pipes, O_NONBLOCK);
    SHOW(send_with(fds[0], "x", SCM_RIGHTS, &(int){999}, 4));
    SHOW(send_with(fds[0], "x", SCM_RIGHTS, many, sizeof many));
    write(fds[0], "ab", 2), send_with(fds[0], "cde", SCM_RIGHTS, &pipes[1], 4), write(fds[0], "fg", 2);
    close(pipes[1]);
    SHOW(read(pipes[0], buffer, 1));
    for (int i = 0; i < 3; i++) receive(fds[1], 64, 256, MSG_CMSG_CLOEXEC);
    SHOW(write(passed[0], "through", 7));
    close(passed[0]);
    SHOW(read(pipes[0], buffer, 64));
    SHOW(read(pipes[0], buffer, 64));

    send_with(fds[0], "abc", SCM_RIGHTS, (int[]){pipes[0], pipes[0], pipes[0]}, 12);
    receive(fds[1], 1, 256, MSG_PEEK), receive(fds[1], 1, CMSG_LEN(8), 0), receive(fds[1], 64, 256, 0);
    send_with(fds[0], "abc", SCM_RIGHTS, pipes, 4), receive(fds[1], 64, 0, 0);
    send_with(fds[0], "", SCM_RIGHTS, pipes, 4), receive(fds[1], 64, 256, 0);

    pipe2(pipes, O_NONBLOCK), send_with(fds[0], "x", SCM_RIGHTS, &pipes[1], 4);
    close(pipes[1]), close(fds[1]);
    SHOW(read(pipes[0], buffer, 1));
}

static void credentials(int type) {
    printf("-- credentials, type %d\n", type);
    int fds[2], status;
    struct ucred who;
    socketpair(AF_UNIX, type, 0, fds);
    SHOW(getsockopt(fds[0], SOL_SOCKET, SO_PEERCRED, &who, &(socklen_t){sizeof who}) ?: is_ours(&who));
    SHOW(set(fds[1], SOL_SOCKET, SO_PASSCRED, 1));
    SHOW(send_with(fds[0], "x", SCM_CREDENTIALS, &who, 8));
    SHOW(send_with(fds[0], "ab", SCM_CREDENTIALS, &who, sizeof who));
    if (!fork()) _exit(write(fds[0], "child", 5) != 5);
    wait(&status);
    receive(fds[1], 64, 256, 0), receive(fds[1], 64, 256, 0);
    getsockopt(socket(AF_UNIX, type, 0), SOL_SOCKET, SO_PEERCRED, &who, &(socklen_t){sizeof who});
    printf("nobody is %d %d %d\n", who.pid, who.uid, who.gid);
}

int main(void) {
    descriptors(SOCK_STREAM), descriptors(SOCK_DGRAM), descriptors(SOCK_SEQPACKET);
    credentials(SOCK_STREAM), credentials(SOCK_DGRAM);
}
