// What /proc/net says of netlink sockets and of protocols.
#include <linux/netlink.h>

#include "sockets.h"

static char line[512];

static void show_netlink(unsigned long own_inode, unsigned own_port) {
    FILE *file = fopen("/proc/net/netlink", "r");
    unsigned protocol, port, groups;
    unsigned long inode;
    fputs(fgets(line, sizeof line, file), stdout);
    while (fgets(line, sizeof line, file))
        if (sscanf(line, "%*x %u %u %x %*d %*d %*d %*d %*u %lu", &protocol, &port, &groups, &inode) == 4 && inode == own_inode)
            printf("protocol %u, groups %x, its own port: %d\n", protocol, groups, port == own_port);
    fclose(file);
}

static int is_in_use(const char *wanted) {
    FILE *file = fopen("/proc/net/protocols", "r");
    char name[32];
    int sockets, found = 0;
    while (fgets(line, sizeof line, file))
        found |= sscanf(line, "%31s %*u %d", name, &sockets) == 2 && !strcmp(name, wanted) && sockets > 0;
    fclose(file);
    return found;
}

int main(void) {
    struct sockaddr_nl address = {.nl_family = AF_NETLINK, .nl_groups = 1};
    socklen_t length = sizeof address;
    struct stat status;
    int netlink = socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE), pair[2];
    fstat(netlink, &status);
    show_netlink(status.st_ino, 0);
    SHOW(bind(netlink, (void *)&address, length));
    getsockname(netlink, (void *)&address, &length);
    show_netlink(status.st_ino, address.nl_pid);
    SHOW(is_in_use("NETLINK"));
    close(netlink);
    show_netlink(status.st_ino, address.nl_pid);

    struct sockaddr_in loopback = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    SHOW(bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&loopback, sizeof loopback));
    SHOW(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    SHOW(is_in_use("UDP"));
    SHOW(is_in_use("UNIX-STREAM"));
}
