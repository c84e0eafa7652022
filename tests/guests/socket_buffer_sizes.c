// How large a socket's buffers may be made, and how much of one a Unix socket's message takes.
#include "sockets.h"

#include <linux/sockios.h>
#include <sys/utsname.h>

static char bytes[200000];

// Prints each length at which the charge for one message changes.
static void charges(int kind) {
    int ends[2], last = 0;
    MUST(socketpair(AF_UNIX, kind | SOCK_NONBLOCK, 0, ends));
    for (int length = 1; length < (int)sizeof bytes; length += length < 20000 ? 1 : 9973) {
        MUST(write(ends[0], bytes, length));
        int charge = count(ends[0], SIOCOUTQ);
        if (charge != last) printf(" %d:%d", length, last = charge);
        MUST(read(ends[1], bytes, sizeof bytes));
    }
    int taken = 0;
    while (write(ends[0], bytes, 1000) > 0) taken++;
    printf("\n%d messages fit\n", taken);
}

int main(void) {
    // Both differ from one version of Linux to the next.
    struct utsname system;
    NEEDS(uname(&system) == 0 && strncmp(system.release, "6.1.", 4) == 0);
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    for (int name = SO_SNDBUF; name <= SO_RCVBUF; name++) set(fd, SOL_SOCKET, name, 4 << 20), SHOW(get(fd, SOL_SOCKET, name));
    charges(SOCK_STREAM), charges(SOCK_DGRAM), charges(SOCK_SEQPACKET);
}
