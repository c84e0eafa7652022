// Receives from TCP by requests that complete between its calls. With the argument `fork`, a child submits
// to the polling thread of its parent's ring instead. With `chain`, it closes a long chain of rings.
#include "../guests/io_uring.h"
#include <netinet/in.h>
#include <netinet/tcp.h>

// Each ring polls the one before it, and so keeps it open. The first keeps a pipe open.
static int close_a_chain(void) {
    int ends[2];
    MUST(pipe(ends));
    int last = ends[1];
    for (int count = 0; count < 10000; count++) {
        Ring ring = open_ring(1, 0);
        QUEUE(&ring, 1, POLL_ADD, .fd = last, .poll32_events = POLLIN);
        MUST(submit(&ring));
        MUST(dup2(ring.fd, last));
        close_ring(&ring);
    }
    close(last);
    return read(ends[0], &last, 1);
}

// Waits for all of `length` bytes, of which four come.
static int peek_at(int length) {
    Ring ring = open_ring(4, 0);
    int ends[2];
    char bytes[8];
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends)), MUST(write(ends[1], "half", 4));
    QUEUE(&ring, 1, RECV, .fd = ends[0], .addr = AT(bytes), .len = length, .msg_flags = MSG_PEEK | MSG_WAITALL);
    return expect(&ring, "peek", 1) != length;
}

// Each byte that is written serves one of many reads.
static int read_in_a_crowd(int count) {
    Ring ring = open_ring(4, 0);
    int ends[2];
    char byte;
    MUST(pipe(ends));
    for (int id = 0; id < count; id++) QUEUE(&ring, id, READ, .fd = ends[0], .addr = AT(&byte), .len = 1), MUST(submit(&ring));
    for (int id = 0; id < count; id++) {
        MUST(write(ends[1], "x", 1));
        Cqe cqe = take(&ring);
        if (cqe.res != 1 || cqe.user_data != (unsigned)id) return 1;
    }
    return 0;
}

int main(int count, char **arguments) {
    if (count > 1 && !strcmp(arguments[1], "crowd")) return read_in_a_crowd(atoi(arguments[2]));
    if (count > 1 && !strcmp(arguments[1], "chain")) return close_a_chain();
    if (count > 1 && !strcmp(arguments[1], "peek")) return peek_at(atoi(arguments[2]));
    Ring ring = open_ring(4, count > 1 ? IORING_SETUP_SQPOLL : 0);
    if (count > 1) {
        IN_CHILD(DO(&ring, NOP));
        return 0;
    }
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM, 0);
    MUST(bind(listener, (void *)&address, sizeof address));
    MUST(listen(listener, 1));
    // A read can be cut only between segments, so each write makes two.
    MUST(setsockopt(sender, IPPROTO_TCP, TCP_MAXSEG, &(int){88}, sizeof(int)));
    MUST(setsockopt(sender, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)));
    MUST(connect(sender, (void *)&address, sizeof address));
    int receiver = MUST(accept(listener, NULL, NULL));
    static char bytes[100];
    for (int round = 0; round < 1000; round++) {
        QUEUE(&ring, 1, RECV, .fd = receiver, .addr = AT(bytes), .len = sizeof bytes, .msg_flags = MSG_WAITALL);
        MUST(submit(&ring));
        MUST(write(sender, bytes, sizeof bytes));
        if (take(&ring).res != sizeof bytes) return 1;
        usleep(1000);
    }
}
