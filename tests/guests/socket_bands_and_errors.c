#include "guest.h"

#include <netinet/in.h>
#include <poll.h>

static int events(int fd, short wanted) {
    struct pollfd polled = {fd, wanted};
    MUST(poll(&polled, 1, 5000));
    return polled.revents;
}

static void set(int fd, int level, int name, int value) { MUST(setsockopt(fd, level, name, &value, sizeof value)); }

static int on_loopback(int type, struct sockaddr_in *address) {
    int fd = MUST(socket(AF_INET, type, 0));
    *address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    MUST(bind(fd, (void *)address, sizeof *address));
    MUST(getsockname(fd, (void *)address, &(socklen_t){sizeof *address}));
    return fd;
}

int main(void) {
    struct sockaddr_in6 six = {AF_INET6, htons(9), .sin6_addr = IN6ADDR_LOOPBACK_INIT};
    int udp6 = socket(AF_INET6, SOCK_DGRAM, 0);
    NEEDS(connect(udp6, (void *)&six, sizeof six) == 0);
    static char too_long[70000];
    set(udp6, SOL_IPV6, IPV6_RECVERR, 1);
    SHOW(send(udp6, too_long, sizeof too_long, 0));
    SHOW(events(udp6, POLLOUT | POLLWRBAND));

    int pair[2], priority;
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    SHOW(events(pair[0], POLLOUT | POLLWRBAND));

    struct sockaddr_in address;
    int listener = on_loopback(SOCK_STREAM, &address);
    set(listener, SOL_SOCKET, SO_PRIORITY, 3);
    MUST(listen(listener, 1));
    MUST(connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address));
    int accepted = MUST(accept(listener, 0, 0));
    MUST(getsockopt(accepted, SOL_SOCKET, SO_PRIORITY, &priority, &(socklen_t){sizeof priority}));
    SHOW(priority);
    SHOW(events(accepted, POLLOUT | POLLWRBAND));

    // A socket that is connected to itself refuses all others.
    int deaf = on_loopback(SOCK_DGRAM, &address), udp = MUST(socket(AF_INET, SOCK_DGRAM, 0));
    MUST(connect(deaf, (void *)&address, sizeof address));
    set(udp, SOL_IP, IP_RECVERR, 1), set(udp, SOL_IP, IP_RECVTOS, 1), set(udp, SOL_IP, IP_TOS, 0x30);
    MUST(sendto(udp, "", 1, 0, (void *)&address, sizeof address));
    SHOW(events(udp, 0));
    struct cmsghdr control[16];
    MUST(recvmsg(udp, &(struct msghdr){.msg_control = control, .msg_controllen = sizeof control}, MSG_ERRQUEUE));
    SHOW(control->cmsg_type);
    unsigned char type_of_service = *((unsigned char *)control + CMSG_LEN(0));
    SHOW(type_of_service);
}
