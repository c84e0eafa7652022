// Datagrams that are held back. Include it after sockets.h.
#include <netinet/udp.h>

// Returns whether the datagram went to the peer, and not to the address that it was begun for.
static int goes_to_peer(int family, const char *address, int flags) {
    struct pollfd receivers[2];
    struct address local = ip(address, 0);
    for (int i = 0; i < 2; i++) {
        receivers[i] = (struct pollfd){MUST(socket(family, SOCK_DGRAM, 0)), POLLIN};
        MUST(bind(receivers[i].fd, ADDRESS(local)));
    }
    struct address first = name_of(receivers[0].fd), peer = name_of(receivers[1].fd);
    int sender = MUST(socket(family, SOCK_DGRAM, 0));
    set(sender, SOL_UDP, UDP_CORK, !flags);
    MUST(sendto(sender, "held", 4, flags, ADDRESS(first)));
    MUST(connect(sender, ADDRESS(peer)));
    MUST(send(sender, "!", 1, 0));
    set(sender, SOL_UDP, UDP_CORK, 0);
    MUST(poll(receivers, 2, -1));
    close(sender), close(receivers[0].fd), close(receivers[1].fd);
    return receivers[1].revents != 0;
}
